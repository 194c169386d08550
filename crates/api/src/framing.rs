//! Appends and reads as length-prefixed messages on connections of their own. See
//! `FramedAppendResponse` and `FramedReadRequest`.

use std::io;
use std::marker::PhantomData;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use prost::encoding::{WireType, encode_key, encode_varint, key_len};
use prost::{Message, length_delimiter_len};
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio_util::codec::{Decoder, Encoder, LengthDelimitedCodec};
use tonic::Status;

pub use crate::proto::framed_read_request::Query;
pub use crate::proto::framed_read_response::Answer;
use crate::proto::{AppendResponse, FramedAppendResponse, FramedReadResponse};

pub const FRAMED_APPEND_PROTOCOL: &[u8] = b"nuvale-append/1";
pub const FRAMED_READ_PROTOCOL: &[u8] = b"nuvale-read/1";
pub const GRPC_PROTOCOL: &[u8] = b"h2";
/// The most requests without a response on one connection for framed reads.
pub const MAX_PIPELINED_READS: usize = 1024;
/// The longest request on such a connection. It is part of [`FRAMED_READ_PROTOCOL`], because a node
/// closes the connection at a longer one.
pub const MAX_FRAMED_QUERY_BYTES: usize = 1024;
/// The same for [`Query::LookUpKeys`], which has room for 512 keys. Every node with that method accepts it.
pub const MAX_FRAMED_LOOKUP_BYTES: usize = 9 << 10;

/// Of `AppendRequest::submissions`.
pub const SUBMISSIONS_FIELD_TAG: u32 = 2;

const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);

/// Detects a vanished peer, and keeps firewalls from dropping the connection of an idle writer.
pub fn enable_keepalive(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE_TIME)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

/// Decodes messages of type `Incoming`, and encodes messages of any type.
pub struct MessageCodec<Incoming>(LengthDelimitedCodec, PhantomData<Incoming>);

impl<Incoming> MessageCodec<Incoming> {
    pub fn new(max_incoming_bytes: usize) -> Self {
        let frames =
            LengthDelimitedCodec::builder().max_frame_length(max_incoming_bytes).new_codec();
        Self(frames, PhantomData)
    }
}

impl<Incoming: Message + Default> Decoder for MessageCodec<Incoming> {
    type Item = Incoming;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Incoming>> {
        Ok(self.0.decode(buffer)?.map(|frame| Incoming::decode(frame.freeze())).transpose()?)
    }
}

impl<Incoming, Outgoing: Message> Encoder<Outgoing> for MessageCodec<Incoming> {
    type Error = io::Error;

    fn encode(&mut self, message: Outgoing, buffer: &mut BytesMut) -> io::Result<()> {
        encode_frame(&message, buffer)
    }
}

/// Appends the length of `message` (`u32`, big-endian), and then `message`.
pub fn encode_frame(message: &impl Message, buffer: &mut BytesMut) -> io::Result<()> {
    let length = message.encoded_len();
    buffer.reserve(size_of::<u32>() + length);
    buffer.put_u32(length.try_into().map_err(io::Error::other)?);
    Ok(message.encode(buffer)?)
}

/// What precedes the submission in the frame of an `AppendRequest` with nothing else. A sender need not
/// copy the submission.
pub struct SubmissionPrefix {
    bytes: [u8; Self::MAX_BYTES],
    length: usize,
}

impl SubmissionPrefix {
    /// The frame's length, the field's key and its length.
    const MAX_BYTES: usize = size_of::<u32>() + 1 + 5;

    pub fn new(submission_bytes: usize) -> Self {
        let field_bytes = key_len(SUBMISSIONS_FIELD_TAG) + length_delimiter_len(submission_bytes);
        let mut bytes = [0; Self::MAX_BYTES];
        let mut buffer = &mut bytes[..];
        buffer.put_u32((field_bytes + submission_bytes).try_into().expect("a submission is short"));
        encode_key(SUBMISSIONS_FIELD_TAG, WireType::LengthDelimited, &mut buffer);
        encode_varint(submission_bytes as u64, &mut buffer);
        Self { bytes, length: size_of::<u32>() + field_bytes }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl From<Result<AppendResponse, Status>> for FramedAppendResponse {
    fn from(result: Result<AppendResponse, Status>) -> Self {
        match result {
            Ok(response) => Self { response: Some(response), ..Self::default() },
            Err(status) => Self {
                response: None,
                status_code: status.code().into(),
                status_message: status.message().into(),
            },
        }
    }
}

impl FramedAppendResponse {
    pub fn into_result(self) -> Result<AppendResponse, Status> {
        self.response.ok_or_else(|| Status::new(self.status_code.into(), self.status_message))
    }
}

impl Query {
    /// The longest frame that may carry this query.
    pub fn get_max_frame_bytes(&self) -> usize {
        match self {
            Self::LookUpKeys(_) => MAX_FRAMED_LOOKUP_BYTES,
            _ => MAX_FRAMED_QUERY_BYTES,
        }
    }
}

impl FramedReadResponse {
    pub fn new(request_id: u32, result: Result<Answer, Status>) -> Self {
        let (status_code, status_message) = (result.as_ref().err())
            .map_or_else(Default::default, |status| {
                (status.code().into(), status.message().into())
            });
        Self { request_id, answer: result.ok(), status_code, status_message }
    }

    pub fn into_result(self) -> Result<Answer, Status> {
        self.answer.ok_or_else(|| Status::new(self.status_code.into(), self.status_message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submission_after_its_prefix_is_the_frame_of_its_request() {
        for length in [1, 127, 128, 16_383, 16_384, 2 << 20] {
            let (submission, mut expected) = (vec![7; length], BytesMut::new());
            let submissions = vec![submission.clone().into()];
            let request = crate::proto::AppendRequest { start: None, submissions };
            encode_frame(&request, &mut expected).unwrap();
            assert_eq!([SubmissionPrefix::new(length).as_bytes(), &submission].concat(), expected);
        }
    }

    #[test]
    fn a_status_survives_framing_and_a_long_frame_is_refused() {
        let (mut codec, mut buffer) =
            (MessageCodec::<FramedAppendResponse>::new(64), BytesMut::new());
        let mut send_failure = |message: &str| {
            let frame = FramedAppendResponse::from(Err(Status::unavailable(message)));
            codec.encode(frame, &mut buffer).unwrap();
            codec.decode(&mut buffer)
        };
        let status = send_failure("recovering").unwrap().unwrap().into_result().unwrap_err();
        assert_eq!((status.code(), status.message()), (tonic::Code::Unavailable, "recovering"));
        assert!(send_failure(&"x".repeat(64)).is_err());
    }
}

//! One connection to the enclave, served by the calling runtime.

use std::io;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use nuvale_enclave::{MAX_FRAME_BYTES, Request, Response};
use nuvale_types::encoding::{decode, encode};
use tokio::net::UnixStream;
use tokio::sync::mpsc;
use tokio_util::codec::LengthDelimitedCodec;

/// Dropping it closes the connection.
pub struct Channel(mpsc::UnboundedSender<Bytes>);

impl Channel {
    /// Calls `deliver` with each response, and with `None` when the connection has ended.
    pub fn start(
        stream: std::os::unix::net::UnixStream,
        deliver: impl Fn(Option<Response>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        let (reader, writer) = UnixStream::from_std(stream)?.into_split();
        let codec =
            *LengthDelimitedCodec::builder().little_endian().max_frame_length(MAX_FRAME_BYTES);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let requests = futures::stream::poll_fn(move |task| receiver.poll_recv(task));
        tokio::spawn(async move {
            let responses = codec.new_read(reader).try_for_each(async |frame| {
                deliver(Some(decode(&frame).map_err(io::Error::other)?));
                Ok(())
            });
            tokio::select! {
                _ = requests.map(Ok).forward(codec.new_write(writer)) => {}
                _ = responses => {}
            }
            deliver(None);
        });
        Ok(Self(sender))
    }

    /// A failed write shows up as the end of the connection.
    pub fn send_request(&self, request: &Request) {
        let _ = self.0.send(encode(request).into());
    }
}

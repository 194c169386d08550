//! The request messages of one gRPC call.
//!
//! A client sends up to its HTTP/2 window without being asked. Those bytes are charged as they arrive,
//! and the window opens again only while the call waits for a message.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use h2::RecvStream;
use tokio::time::Sleep;
use tonic::Status;

use super::message::{TRANSFER_TIMEOUT, build_transfer_timeout_status, check_request_length};
use crate::budget::{Account, Charge};

/// A compression flag and a length.
pub const PREFIX_BYTES: usize = 5;
/// The fixed cost of a call covers this much, so a small request is never refused for its memory.
const UNCHARGED_BYTES: usize = 1024;

pub struct GrpcRequests {
    body: RecvStream,
    has_ended: bool,
    buffer: Vec<u8>,
    /// The index in `buffer` of the next message's prefix.
    start: usize,
    account: Arc<Account>,
    charge: Charge,
    /// Received bytes for which the window has not been opened again.
    unreleased_bytes: usize,
    /// Runs while the call waits for the rest of a message.
    transfer_timer: Option<Pin<Box<Sleep>>>,
}

impl GrpcRequests {
    pub fn new(body: RecvStream, account: &Arc<Account>) -> Self {
        Self {
            body,
            has_ended: false,
            buffer: Vec::new(),
            start: 0,
            account: account.clone(),
            charge: account.create_empty_charge(),
            unreleased_bytes: 0,
            transfer_timer: None,
        }
    }

    /// Takes over what HTTP/2 has received. The task is woken when more arrives.
    pub fn buffer_received_data(&mut self, task: &mut Context<'_>) -> Result<(), Status> {
        while !self.has_ended
            && let Poll::Ready(data) = self.body.poll_data(task)
        {
            self.has_ended = data.is_none();
            let data = data.transpose()?.unwrap_or_default();
            self.unreleased_bytes += data.len();
            self.buffer.extend_from_slice(&data);
            self.charge_buffer()?;
        }
        Ok(())
    }

    /// Yields the next message with its prefix, or `None` when the client has finished sending.
    pub fn poll_message(
        &mut self,
        task: &mut Context<'_>,
    ) -> Poll<Result<Option<(Bytes, Charge)>, Status>> {
        self.buffer_received_data(task)?;
        if let Some(length) = self.find_complete_length()? {
            self.transfer_timer = None;
            // A copy, because a slice would keep the whole buffer allocated.
            let message = Bytes::copy_from_slice(&self.buffer[self.start..][..length]);
            self.start += length;
            if self.start >= self.buffer.len() / 2 {
                self.buffer = self.buffer[std::mem::take(&mut self.start)..].to_vec();
                self.charge_buffer()?;
            }
            let charge = self.account.try_charge(length.saturating_sub(UNCHARGED_BYTES))?;
            return Poll::Ready(Ok(Some((message, charge))));
        }
        if self.has_ended {
            let truncation = || Status::internal("the request ends inside a message");
            return Poll::Ready(self.buffer.is_empty().then_some(None).ok_or_else(truncation));
        }
        self.body.flow_control().release_capacity(std::mem::take(&mut self.unreleased_bytes))?;
        if self.buffer.is_empty() {
            return Poll::Pending;
        }
        let start_timer = || Box::pin(tokio::time::sleep(TRANSFER_TIMEOUT));
        ready!(self.transfer_timer.get_or_insert_with(start_timer).as_mut().poll(task));
        Poll::Ready(Err(build_transfer_timeout_status()))
    }

    fn charge_buffer(&mut self) -> Result<(), Status> {
        Ok(self.charge.try_resize(self.buffer.capacity().saturating_sub(UNCHARGED_BYTES))?)
    }

    /// The length of the first message with its prefix, if all of it is buffered.
    fn find_complete_length(&self) -> Result<Option<usize>, Status> {
        let Some(mut prefix) = self.buffer[self.start..].get(..PREFIX_BYTES) else {
            return Ok(None);
        };
        if prefix.get_u8() != 0 {
            return Err(Status::unimplemented("the node accepts no compressed message"));
        }
        let length = PREFIX_BYTES + check_request_length(prefix.get_u32())?;
        Ok((self.start + length <= self.buffer.len()).then_some(length))
    }
}

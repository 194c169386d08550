//! Serves one `Append` call on a connection without HTTP/2. One task reads, answers and writes.
//!
//! A request stays in the socket until the caller's budget has room for it.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use futures::{FutureExt, StreamExt, TryFutureExt};
use nuvale_api::framing::encode_frame;
use nuvale_api::proto::{AppendRequest, AppendResponse, FramedAppendResponse};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tonic::Status;

use super::append::start_append;
use super::call::{Call, ServedLedger};
use super::connection::ClientConnection;
use super::message::{
    TRANSFER_TIMEOUT, build_transfer_timeout_status, check_request_length, decode_append_request,
};
use crate::budget::Account;
use crate::ingress::Ingress;

pub async fn serve_framed_append(
    served: Arc<ServedLedger>,
    ingress: Arc<Ingress>,
    mut connection: ClientConnection,
) -> Result<(), Status> {
    connection.move_to_current_runtime()?;
    let caller = connection.caller.clone();
    let call = Call::start_for_caller(&served, caller.clone());
    let (reader, mut writer) = tokio::io::split(connection);
    // In TLS 1.3 the client learns only from the first data that its key was accepted.
    write_response(&mut writer, Ok(AppendResponse::default()), &caller.responses).await?;
    let state = (reader, caller.requests.clone());
    let requests = futures::stream::try_unfold(state, async |(mut reader, account)| {
        let request = read_request(&mut reader, &account).await?;
        Ok(request.map(|request| (request, (reader, account))))
    });
    let mut responses =
        async { start_append(call?, ingress, requests.boxed()).await }.boxed().try_flatten_stream();
    while let Some(result) = responses.next().await {
        write_response(&mut writer, result, &caller.responses).await?;
    }
    Ok(timeout(TRANSFER_TIMEOUT, writer.shutdown()).await.map_err(io::Error::from)??)
}

/// Returns `None` when the client has finished sending.
async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    account: &Arc<Account>,
) -> Result<Option<AppendRequest>, Status> {
    let length = match reader.read_u32().await {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        length => check_request_length(length?)?,
    };
    let charge = account.wait_for_charge(length).await;
    let mut buffer = Vec::with_capacity(length).limit(length);
    let read_content = async {
        while buffer.has_remaining_mut() {
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof));
            }
        }
        Ok(())
    };
    timeout(TRANSFER_TIMEOUT, read_content)
        .await
        .map_err(|_| build_transfer_timeout_status())??;
    decode_append_request(buffer.into_inner().into(), charge).map(Some)
}

async fn write_response(
    writer: &mut (impl AsyncWrite + Unpin),
    result: Result<AppendResponse, Status>,
    account: &Arc<Account>,
) -> Result<(), Status> {
    let mut buffer = BytesMut::new();
    encode_frame(&FramedAppendResponse::from(result), &mut buffer)?;
    let _charge = account.try_charge(buffer.len())?;
    let write = async {
        writer.write_all(&buffer).await?;
        writer.flush().await
    };
    Ok(timeout(TRANSFER_TIMEOUT, write).await.map_err(io::Error::from)??)
}

//! Serves one `Append` call on a connection without HTTP/2. One task reads, answers and writes.

use std::io;
use std::sync::Arc;

use futures::{FutureExt, SinkExt, StreamExt, TryFutureExt, TryStreamExt};
use nuvale_api::framing::{MessageCodec, enable_keepalive};
use nuvale_api::proto::{AppendRequest, AppendResponse, FramedAppendResponse};
use tokio_util::codec::Framed;
use tonic::Status;
use tonic::transport::server::Connected;

use super::append::start_append;
use super::call::{Call, ServedLedger};
use super::connection::{ClientConnection, MAX_REQUEST_BYTES};
use crate::ingress::Ingress;

pub async fn serve_framed_append(
    served: Arc<ServedLedger>,
    ingress: Arc<Ingress>,
    connection: ClientConnection,
) -> io::Result<()> {
    enable_keepalive(connection.get_socket())?;
    let call = Call::start_for_caller(&served, connection.connect_info());
    let codec = MessageCodec::<AppendRequest>::new(MAX_REQUEST_BYTES);
    let (mut sink, requests) = Framed::new(connection, codec).split();
    // In TLS 1.3 the client learns only from the first data that its key was accepted.
    sink.send(Ok(AppendResponse::default()).into()).await?;
    let requests = requests.map_err(Status::from).boxed();
    let responses =
        async { start_append(call?, ingress, requests).await }.boxed().try_flatten_stream();
    responses.map(|result| Ok(FramedAppendResponse::from(result))).forward(sink).await
}

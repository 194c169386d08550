//! The socket through which another process asks a cluster's supervisor to kill, restart, pause or
//! resume nodes, or to shape their links. The supervisor resumes every node and restores every link
//! when that connection closes, even by a SIGKILL of the other process.
//!
//! A request is one line of JSON, and so is its response.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use futures::{SinkExt, StreamExt};
use nuvale_api::files::ClusterDirectory;
use nuvale_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::net::{UnixListener, UnixStream};
use tokio_util::codec::{Framed, LinesCodec};

use super::{LinkShape, LocalCluster, NodeExit};

/// Above the length of a request that names `MAX_NODES` nodes.
const MAX_LINE_BYTES: usize = 16 << 10;

type Connection = Framed<UnixStream, LinesCodec>;
type Request = (NodeAction, Vec<NodeId>);
type Response = Result<(), String>;

/// `Restart` applies to the named nodes that are down, and the signals to those that run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeAction {
    Kill,
    Restart,
    Pause,
    Resume,
    Partition,
    Heal,
    ShapeLink(LinkShape),
}

impl NodeAction {
    pub fn needs_link_proxy(self) -> bool {
        matches!(self, Self::Partition | Self::Heal | Self::ShapeLink(_))
    }
}

fn get_socket_path(directory: &ClusterDirectory) -> PathBuf {
    directory.path().join("control.socket")
}

fn frame_lines(stream: UnixStream) -> Connection {
    Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_BYTES))
}

/// The supervisor's end. It serves one connection at a time, and refuses others meanwhile.
pub struct ControlServer {
    listener: UnixListener,
    connection: Option<Connection>,
    path: PathBuf,
}

impl ControlServer {
    pub fn bind(cluster: &LocalCluster) -> anyhow::Result<Self> {
        let path = get_socket_path(&cluster.directory);
        // `cluster` holds the directory's lock, so an existing socket is of a dead supervisor.
        fs::remove_file(&path).ok();
        let listener =
            UnixListener::bind(&path).with_context(|| format!("cannot listen on {path:?}"))?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
        Ok(Self { listener, connection: None, path })
    }

    /// Serves requests until a node ends by itself.
    pub async fn serve_until_exit(&mut self, cluster: &mut LocalCluster) -> NodeExit {
        loop {
            let next_line = async { Some(self.connection.as_mut()?.next().await) };
            tokio::select! {
                biased;
                Some(line) = next_line => self.handle_line(cluster, line.and_then(Result::ok)).await,
                Ok((stream, _)) = self.listener.accept() => {
                    self.connection.get_or_insert_with(|| frame_lines(stream));
                }
                exit = cluster.wait_for_exit() => return exit,
            }
        }
    }

    /// `line` is `None` if the connection has closed.
    async fn handle_line(&mut self, cluster: &mut LocalCluster, line: Option<String>) {
        let (Some(line), Some(connection)) = (line, &mut self.connection) else {
            self.connection = None;
            // A signal to a child that has not been reaped cannot fail.
            apply_request(cluster, (NodeAction::Resume, cluster.list_running_nodes())).ok();
            cluster.link_proxy.iter().for_each(|links| links.restore_links());
            return;
        };
        let request = serde_json::from_str(&line).map_err(anyhow::Error::from);
        let response: Response = request
            .and_then(|request| apply_request(cluster, request))
            .map_err(|error| format!("{error:#}"));
        let line = serde_json::to_string(&response).expect("a response has no map");
        // After a failure, the next read finds the connection closed.
        connection.send(line).await.ok();
    }
}

impl Drop for ControlServer {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

fn apply_request(cluster: &mut LocalCluster, (action, node_ids): Request) -> anyhow::Result<()> {
    let (running, down): (Vec<_>, Vec<_>) =
        node_ids.iter().copied().partition(|node_id| cluster.processes.contains_key(node_id));
    match action {
        NodeAction::Kill => cluster.kill_nodes(&running),
        NodeAction::Restart => down.into_iter().try_for_each(|id| cluster.start_node(id)),
        NodeAction::Pause => running.into_iter().try_for_each(|id| cluster.pause_node(id)),
        NodeAction::Resume => running.into_iter().try_for_each(|id| cluster.resume_node(id)),
        NodeAction::Partition => cluster.get_links().map(|links| links.set_partition(&node_ids)),
        NodeAction::Heal => cluster.get_links().map(|links| links.set_partition(&[])),
        NodeAction::ShapeLink(shape) => node_ids
            .into_iter()
            .try_for_each(|id| cluster.get_links().map(|links| links.set_shape(id, shape))),
    }
}

/// Dropping it resumes all nodes and restores all links.
pub struct ControlClient(Connection);

impl ControlClient {
    pub async fn connect(directory: &ClusterDirectory) -> anyhow::Result<Self> {
        let path = get_socket_path(directory);
        let stream = UnixStream::connect(&path).await.with_context(|| {
            format!("cannot connect to {path:?}: `nuvale dev` must run this cluster")
        })?;
        let mut client = Self(frame_lines(stream));
        let result = client.apply_action(NodeAction::Resume, &[]).await;
        result.context("another process controls the nodes of this cluster").map(|()| client)
    }

    pub async fn apply_action(
        &mut self,
        action: NodeAction,
        node_ids: &[NodeId],
    ) -> anyhow::Result<()> {
        self.0.send(serde_json::to_string(&(action, node_ids))?).await?;
        let line = self.0.next().await.context("the supervisor closed the connection")??;
        serde_json::from_str::<Response>(&line)?.map_err(|message| anyhow!(message))
    }
}

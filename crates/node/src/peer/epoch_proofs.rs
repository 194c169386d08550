//! C10: fetches one epoch proof from a peer whose key this node may not know.
//!
//! The asker sends its newest epoch (`u64`, little-endian). The peer answers with the length (`u32`) and
//! the encoding of the proof that ends that epoch, or with the length 0.

use std::io;
use std::sync::Arc;

use anyhow::ensure;
use nuvale_api::tls::build_unpinned_client_config;
use nuvale_flow::limits::HANDSHAKE_TIMEOUT;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Epoch, EpochChain, EpochProof, NodeIdentity};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use super::connection::Connector;

pub const ALPN_PROTOCOL: &[u8] = b"nuvale-epochs";
/// Above any block, which bounds the configuration record.
const MAX_PROOF_BYTES: u32 = 9 << 20;

pub async fn serve_epoch_proof(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    epochs: EpochChain,
) -> io::Result<()> {
    let known_epoch = Epoch(stream.read_u64_le().await?);
    let proofs = epochs.list_required_proofs(known_epoch, epochs.current().epoch());
    let proof = proofs.first();
    stream.write_all(&encode(&proof.map(encode).unwrap_or_default())).await?;
    stream.shutdown().await
}

impl Connector {
    /// The caller must verify the proof, because any server may have sent it.
    pub async fn fetch_epoch_proof(
        &self,
        peer: &NodeIdentity,
        epoch: Epoch,
    ) -> anyhow::Result<Option<Arc<EpochProof>>> {
        let tls = build_unpinned_client_config(&self.host_key, &[ALPN_PROTOCOL]);
        let mut stream = self.connect_tls(peer, &TlsConnector::from(tls)).await?;
        let exchange = async {
            stream.write_u64_le(epoch.0).await?;
            stream.flush().await?;
            let length = stream.read_u32_le().await?;
            ensure!(
                length <= MAX_PROOF_BYTES,
                "its proof has {length} bytes, above {MAX_PROOF_BYTES}"
            );
            let mut bytes = vec![0; length as usize];
            stream.read_exact(&mut bytes).await?;
            Ok((length > 0).then(|| decode(&bytes)).transpose()?)
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, exchange).await?
    }
}

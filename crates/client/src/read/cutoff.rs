//! T5: collects the signatures that prove the ledger's size at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use nuvale_api::proto;
use nuvale_types::encoding::decode;
use nuvale_types::{BlockTime, Committee, Cutoff, CutoffProof, Epoch, NodeSignature};
use parking_lot::Mutex;

use super::times::{TimeRange, convert_to_timestamp_ms, require_size};
use crate::client::Node;
use crate::{Client, Error, NodeError};

impl Client {
    /// Proves the ledger's size at `time`, which is rounded up to a millisecond. Every call for one time
    /// proves the same size. The first one closes that time for good: no later entry gets an earlier block time.
    ///
    /// It waits for a `time` that is at most 5 s ahead, and returns [`Error::FutureCutoff`] for a later one.
    pub async fn prove_cutoff(&self, time: SystemTime) -> Result<CutoffProof, Error> {
        let times = TimeRange { since: None, until: Some(time) };
        let time = BlockTime::from_timestamp_ms(convert_to_timestamp_ms(time));
        if !times.has_ended() {
            return Err(Error::FutureCutoff(time));
        }
        tokio::time::sleep(times.get_remaining_duration()).await;
        loop {
            let epoch = self.cluster().get_committee().epoch();
            let answers = &Mutex::new(BTreeMap::new());
            let ask_node = |node: Node| async move {
                let (epoch, cutoff, signed) = node.fetch_cutoff(time).await?;
                answers.lock().insert(signed.node_id, (epoch, cutoff, signed));
                Ok((epoch, cutoff))
            };
            let agreement = self.ask_until_count_agrees(|quorums| quorums.quorum, ask_node);
            // A new epoch needs new signatures, also of the nodes that have answered.
            if let Some(agreed) = self.run_in_epoch(epoch, agreement).await.transpose()?
                && agreed.0 == epoch
            {
                let answers = std::mem::take(&mut *answers.lock()).into_values();
                let signatures =
                    answers.filter(|it| (it.0, it.1) == agreed).map(|it| it.2).collect();
                return Ok(CutoffProof { cutoff: agreed.1, epoch, signatures });
            }
        }
    }
}

impl Node {
    /// Fails unless `epoch`, in which this node has signed, is the newest known one.
    pub(super) async fn get_newest_committee(
        &self,
        epoch: Epoch,
    ) -> Result<Arc<Committee>, NodeError> {
        if epoch > self.client.cluster().get_committee().epoch() {
            self.clone().fetch_epochs().await?;
        }
        let committee = self.client.cluster().get_committee();
        if epoch != committee.epoch() {
            let expected = committee.epoch();
            return Err(NodeError::Unavailable(format!(
                "its epoch is {epoch}, expected {expected}"
            )));
        }
        Ok(committee)
    }

    /// Returns only a valid signature of the newest known epoch.
    async fn fetch_cutoff(
        mut self,
        time: BlockTime,
    ) -> Result<(Epoch, Cutoff, NodeSignature), NodeError> {
        let request = proto::GetCutoffRequest {
            freshness: require_size(0),
            time_ms: time.get_timestamp_ms(),
        };
        let response = self.rpc.get_cutoff(request).await?.into_inner();
        let epoch = Epoch(response.epoch);
        let committee = self.get_newest_committee(epoch).await?;
        let cutoff = Cutoff { time, checkpoint: decode(&response.checkpoint)? };
        let signed = NodeSignature { node_id: self.id, signature: decode(&response.signature)? };
        cutoff.verify_signature(&committee, &signed)?;
        Ok((epoch, cutoff, signed))
    }
}

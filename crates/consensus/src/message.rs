//! What nodes send each other, besides batches. The transport authenticates the sender, and may
//! lose, repeat or reorder any message.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_flow::peer::{Channel, Roles};
use nuvale_types::{
    Block, BlockId, Certificate, Digest, Epoch, EpochProof, Evidence, Height, Lock, NodeId,
    Signature, SignedStatement, Timeout, View,
};

use crate::{
    BlockPage, ClockAnnouncement, PageRequest, PollReply, Report, ShareCursor, StatementPage,
};

/// The most digests in a query, an acknowledgement or an offer of batches.
pub(crate) const MAX_LISTED_DIGESTS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub epoch: Epoch,
    pub message: Message,
}

/// A variant's index is its tag on the wire, so a variant stays as long as a supported protocol version has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// S1.
    Proposal {
        block: Arc<Block>,
        /// Where to fetch each of the block's batches first. Empty in a small cluster.
        origins: Vec<NodeId>,
    },
    /// S8: the sender's signatures on the leader's proposals.
    Echoes(Vec<Vote>),
    /// S8: a lock that the recipient may lack.
    Lock(Arc<Lock>),
    /// S2: the sender's votes.
    Votes(Vec<Vote>),
    /// A commit certificate that the recipient may lack.
    Certificate(Arc<Certificate>),
    /// S5: the leader's last proposal and highest commit certificate.
    Heartbeat {
        proposal: BlockId,
        /// The proposal lacks a quorum of votes at the leader, so some may have been lost.
        needs_votes: bool,
        certificate: Option<Arc<Certificate>>,
    },

    /// The leader's choice in `view`.
    Roles {
        view: View,
        roles: Roles,
    },
    /// Answers [`Message::Roles`] with the sender's mean time from a block's being ready to its vote.
    VoteLatency {
        latency_us: u32,
    },

    /// V1: the sender's timeout, or the quorum of timeouts on which it entered its view.
    Timeouts(Vec<Timeout>),
    /// V2.
    Report(Box<Report>),
    /// V5: the reports from which the leader selected the base.
    NewView {
        view: View,
        reports: Vec<Report>,
    },
    /// V5.
    ViewStart(SignedStatement),

    /// Asks for a block and its ancestors above `committed_height`.
    FetchBlocks {
        height: Height,
        digest: Digest,
        committed_height: Height,
    },
    /// The requested block, then its ancestors.
    Blocks(Vec<Arc<Block>>),
    FetchBatches(Vec<Digest>),
    /// For the origin's transport: the sender has had to fetch this batch, and no relay has delivered it since.
    LostBatch(Digest),
    /// The leader asks which of these batches the recipient holds.
    QueryBatches(Vec<Digest>),
    /// Answers a query, or confirms the last batch of an offer (V1).
    HaveBatches(Vec<Digest>),
    /// V1: batches that the sender is timing. The recipient fetches those that it lacks.
    OfferBatches(Vec<Digest>),
    /// V1: tells an origin that its batch has arrived.
    BatchReceived(Acknowledgement),
    /// V1: announces a slow write before format version 3, because release 0.8.0 measures none by probes.
    SlowWrite {
        delay_us: u32,
    },

    /// Asks for committed blocks of the envelope's epoch, which may have ended.
    FetchCommitted(PageRequest),
    CommittedPage(BlockPage),
    /// Asks for the recipient's highest certificate of the envelope's epoch, which may have ended.
    FetchCertificate,
    /// Release 0.8.0 sends it during catch-up, and keeps its rate without an answer. It is ignored.
    FetchCommitLatency,
    /// Release 0.8.0 answers [`Message::FetchCommitLatency`] with it. It is ignored.
    CommitLatency {
        latency_us: u32,
    },
    /// For the recipient's transport: while this is set, the sender is catching up and has no use for
    /// new batches or for [live traffic](Message::is_live_traffic). A new connection resets it.
    PauseLiveTraffic(bool),
    /// Answers a message of an earlier epoch.
    EpochEnded,

    /// R1.
    Poll {
        nonce: Digest,
    },
    /// R1: has the sender's highest certificate and the newest statements that it holds from the asker.
    PollReply {
        reply: PollReply,
        certificate: Option<Arc<Certificate>>,
        statements: Vec<SignedStatement>,
    },

    /// Statements that are not on the sender's committed chain. The recipient may hold one that
    /// conflicts.
    Statements(StatementPage),
    /// Answers a page with how much of the recipient's statements the sender has stored.
    HaveStatements(ShareCursor),
    /// B1.
    Clock(ClockAnnouncement),
    /// T1: a client of the sender waits for a close record.
    RequestCloseSignature {
        until_ms: u64,
    },
    /// T1: the sender's time has reached `until_ms`.
    CloseSignature {
        until_ms: u64,
        signature: Signature,
    },
    Evidence(Box<Evidence>),
    /// Asks for all evidence, after the sender has reached the epoch of some that it was sent.
    FetchEvidence,

    /// C5: answers [`Message::FetchCertificate`] for an epoch that the operators ended.
    RecoveryProof(Arc<EpochProof>),

    /// Measures the round trip and the free capacity of the sender's link or, if the highest bit of `id` is
    /// set, the recipient's response time (V1).
    Probe {
        id: u64,
        padding_bytes: u32,
    },
    ProbeReply {
        id: u64,
        padding: Vec<u8>,
    },
}

impl Message {
    /// Whether only a node that is current can use the message. Each is repeated or can be fetched.
    pub fn is_live_traffic(&self) -> bool {
        matches!(
            self,
            Self::Proposal { .. }
                | Self::Heartbeat { .. }
                | Self::Echoes(_)
                | Self::Lock(_)
                | Self::Votes(_)
                | Self::Report(_)
                | Self::NewView { .. }
                | Self::QueryBatches(_)
                | Self::OfferBatches(_)
        )
    }

    /// An offer follows the batches that it names, and a probe's reply those that were requested before.
    pub fn get_channel(&self) -> Channel {
        match self {
            Self::OfferBatches(_) | Self::ProbeReply { .. } => Channel::Payload,
            Self::CommittedPage(_) | Self::RecoveryProof(_) | Self::Statements(_) => {
                Channel::CatchUp
            }
            _ => Channel::Control,
        }
    }
}

/// A vote or an echo. It carries the proposal signature, so that nodes that were sent different blocks expose the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub block: BlockId,
    pub signature: Signature,
    pub proposal_signature: Signature,
}

/// What an origin needs to judge the leader, and to know which nodes are well placed to lead (V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub digest: Digest,
    /// How long the sender takes from validating a block to voting for it.
    pub vote_latency_us: u32,
    /// The round trip within which the sender reaches a quorum, if it has measured that.
    pub distance_us: Option<u32>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In the order of their tags in protocol version 5, which release 0.8.0 speaks.
    const VARIANT_NAMES: &str = "Proposal Echoes Lock Votes Certificate Heartbeat Roles VoteLatency Timeouts Report \
        NewView ViewStart FetchBlocks Blocks FetchBatches LostBatch QueryBatches HaveBatches \
        OfferBatches BatchReceived SlowWrite FetchCommitted CommittedPage FetchCertificate \
        FetchCommitLatency CommitLatency PauseLiveTraffic EpochEnded Poll PollReply Statements \
        HaveStatements Clock RequestCloseSignature CloseSignature Evidence FetchEvidence \
        RecoveryProof Probe ProbeReply";

    /// Zeros are a valid body of most variants. The others are between them, so a shifted tag still shows.
    #[test]
    fn each_variant_keeps_its_tag_of_protocol_version_5() {
        let mut decoded_count = 0;
        for (tag, expected) in (0..).zip(VARIANT_NAMES.split_whitespace()) {
            let bytes = [&[tag][..], &[0; 4096]].concat();
            if let Ok(message) = Message::deserialize(&mut &bytes[..]) {
                let text = format!("{message:?}");
                assert_eq!(text.split([' ', '(']).next(), Some(expected), "tag is {tag}");
                decoded_count += 1;
            }
        }
        assert!(decoded_count >= 30, "decoded_count is {decoded_count}");
    }
}

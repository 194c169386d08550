use crate::{ConfigurationError, Digest, Epoch, Height, LedgerId, MemberId, NodeId, OperatorId};

/// Why bytes from a peer, a client or a disk were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("malformed encoding: {0}")]
    Malformed(String),
    #[error("{what} is {actual}, above the limit of {limit}")]
    TooLarge { what: &'static str, actual: usize, limit: usize },
    #[error("an entry or submission is empty")]
    Empty,
    #[error("format version {0} is not supported")]
    UnsupportedVersion(u8),
    #[error("the ledger ID is {actual}, expected {expected}")]
    WrongLedger { actual: LedgerId, expected: LedgerId },
    #[error("the epoch is {actual}, expected {expected}")]
    WrongEpoch { actual: Epoch, expected: Epoch },
    #[error("epoch {0} is unknown: its epoch proof is missing")]
    UnknownEpoch(Epoch),
    #[error("node {0} is not a voting node of this epoch")]
    UnknownNode(NodeId),
    #[error("member {0} is not registered")]
    UnknownMember(MemberId),
    #[error("operator {0} is not registered")]
    UnknownOperator(OperatorId),
    #[error("the public key is not a valid Ed25519 point of large order")]
    InvalidPublicKey,
    #[error("a signature is invalid")]
    InvalidSignature,
    #[error("signers are not in strictly ascending order")]
    UnorderedSigners,
    #[error("there are {actual} signatures, expected {required}")]
    WrongSignatureCount { actual: usize, required: usize },
    #[error("invalid Merkle proof: {0}")]
    InvalidProof(&'static str),
    #[error("invalid block: {0}")]
    InvalidBlock(&'static str),
    #[error("the ancestor at height {0} is unknown")]
    UnknownAncestor(Height),
    #[error("batch {0} appends less than a quarter of its bytes, or may not be proposed")]
    UselessBatch(Digest),
    #[error("invalid block: execution does not give its skip list")]
    WrongSkipList,
    #[error("the epoch's recent keys are unknown, so the block's skip list cannot be checked")]
    UnknownKeyWindow,
    #[error("invalid keyed submission: {0}")]
    InvalidKeyedSubmission(&'static str),
    #[error("the submission needs a read version of the current epoch")]
    WrongReadEpoch,
    #[error("invalid report: {0}")]
    InvalidReport(&'static str),
    #[error("invalid evidence: {0}")]
    InvalidEvidence(&'static str),
    #[error("invalid epoch change: {0}")]
    InvalidEpochChange(&'static str),
    #[error(
        "the certificate covers entries that a disaster recovery may have lost: the operators have signed \
         that acknowledged entries of epoch {epoch} from position {position} on may be lost"
    )]
    LostTail { epoch: Epoch, position: u64 },
    #[error("{cause}; {loss}")]
    InvalidOrDropped { cause: Box<VerifyError>, loss: PossiblyDroppedEpoch },
    #[error("invalid configuration: {0}")]
    InvalidConfiguration(ConfigurationError),
}

/// `#[from]` would also make `error` the source, so a printed chain would repeat it.
impl From<ConfigurationError> for VerifyError {
    fn from(error: ConfigurationError) -> Self {
        Self::InvalidConfiguration(error)
    }
}

/// C6: the unproved tail that may explain why a document of a later epoch does not verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it may be of an epoch that a disaster recovery has dropped, whose own epoch proofs would verify it: \
     the operators have signed that acknowledged entries of epoch {epoch} from position {position} on may be lost"
)]
pub struct PossiblyDroppedEpoch {
    pub epoch: Epoch,
    pub position: u64,
}

impl VerifyError {
    /// Returns [`VerifyError::TooLarge`] if `actual` exceeds `limit`.
    pub fn check_limit(what: &'static str, actual: usize, limit: usize) -> Result<(), Self> {
        if actual > limit { Err(Self::TooLarge { what, actual, limit }) } else { Ok(()) }
    }
}

impl From<std::io::Error> for VerifyError {
    fn from(error: std::io::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

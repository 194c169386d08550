//! The state that all committed blocks produce.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nuvale_types::encoding::{decode_prefix, encode, encode_into};
use nuvale_types::envelope::KEYED_STREAM_ID;
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    BlockRef, Certificate, Committee, Epoch, EpochChain, EpochProof, Height, KeyedStreams,
    MemberId, ProofOrigin, StreamHead, StreamKey, VerifiedCertificate, VerifyError,
};

use crate::{AppendedKeys, CloseState, ExecutedBlock, Execution, KeyWindow, StreamMap};

/// Blocks that one certificate newly commits, lowest first. `blocks` is empty only for the first
/// certificate of an epoch, if that commits the genesis block.
#[derive(Clone, Debug)]
pub struct Commit {
    pub blocks: Vec<Arc<ExecutedBlock>>,
    pub certificate: VerifiedCertificate,
}

impl Commit {
    pub fn ends_epoch(&self) -> bool {
        self.blocks.last().is_some_and(|block| block.execution.seal.is_some())
    }

    /// C3: the proof of the next epoch, if this commit ends the current one.
    pub fn build_epoch_proof(&self) -> Option<EpochProof> {
        let seal = self.blocks.last()?.execution.seal.as_ref()?;
        Some(EpochProof {
            record: seal.record.clone(),
            inclusion_proof: seal.inclusion_proof.clone(),
            certificate: self.certificate.as_shared().clone(),
        })
    }
}

/// The head of every stream. Its size is bounded by `max_streams_per_member` and the keyed streams,
/// and a clone copies no idle stream.
#[derive(Clone, Debug, Default, Eq)]
pub struct StreamTable {
    heads: StreamMap<StreamHead>,
    stream_counts: HashMap<MemberId, usize>,
    /// I2: the streams that `stream_counts` omits. [`CommittedState`] sets it.
    keyed_streams: Option<KeyedStreams>,
}

impl PartialEq for StreamTable {
    fn eq(&self, other: &Self) -> bool {
        self.heads == other.heads
    }
}

impl StreamTable {
    pub fn get_head(&self, stream: StreamKey) -> StreamHead {
        self.heads.get(stream).copied().unwrap_or(StreamHead::EMPTY)
    }

    /// The streams that count toward `max_streams_per_member`.
    pub fn get_stream_count(&self, member_id: MemberId) -> usize {
        self.stream_counts.get(&member_id).copied().unwrap_or(0)
    }

    /// In ascending order.
    pub fn iter_heads(&self) -> impl Iterator<Item = (StreamKey, StreamHead)> + '_ {
        self.heads.iter().map(|(stream, head)| (stream, *head))
    }

    /// Whether an entry is on a stream whose idempotency keys count or have counted. `committee` is the newest.
    pub fn may_have_keys(&self, committee: &Committee) -> bool {
        let mut stream_ids = self.iter_heads().map(|(stream, _)| stream.stream_id);
        stream_ids.any(|id| id == KEYED_STREAM_ID || committee.is_keyed_stream(id))
    }

    pub fn apply_block(&mut self, block: &ExecutedBlock) {
        for (stream, head) in &block.execution.changed_heads {
            self.set_head(*stream, *head);
        }
    }

    pub(crate) fn set_head(&mut self, stream: StreamKey, head: StreamHead) {
        let is_keyed = self.keyed_streams.is_some_and(|it| it.contains(stream.stream_id));
        if self.heads.insert(stream, head) && !is_keyed {
            *self.stream_counts.entry(stream.member_id).or_default() += 1;
        }
    }

    fn has_keyed_stream(&self) -> bool {
        self.stream_counts.values().sum::<usize>() < self.heads.count_streams()
    }

    /// Removes the keyed streams of `committee` from the counts, unless that has been done.
    pub fn exclude_keyed_streams(&mut self, committee: &Committee) {
        let (None, Some(keyed_streams)) = (self.keyed_streams, committee.find_keyed_streams())
        else {
            return;
        };
        self.keyed_streams = Some(keyed_streams);
        for (stream, _) in self.heads.iter().filter(|it| keyed_streams.contains(it.0.stream_id)) {
            self.stream_counts.entry(stream.member_id).and_modify(|count| *count -= 1);
        }
    }
}

impl FromIterator<(StreamKey, StreamHead)> for StreamTable {
    fn from_iter<I: IntoIterator<Item = (StreamKey, StreamHead)>>(heads: I) -> Self {
        let mut table = Self { heads: heads.into_iter().collect(), ..Self::default() };
        for (stream, _) in table.heads.iter() {
            *table.stream_counts.entry(stream.member_id).or_default() += 1;
        }
        table
    }
}

/// Like a vector of the heads in ascending order.
impl BorshSerialize for StreamTable {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.heads.count_streams() as u32).serialize(writer)?;
        self.heads.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for StreamTable {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        (0..u32::deserialize_reader(reader)?)
            .map(|_| BorshDeserialize::deserialize_reader(reader))
            .collect()
    }
}

/// Everything that executing the next block needs. It does not grow with the number of entries.
#[derive(Clone, Debug)]
pub struct CommittedState {
    epochs: EpochChain,
    certificate: Option<VerifiedCertificate>,
    pub(crate) tip: BlockRef,
    pub(crate) frontier: Frontier,
    pub(crate) streams: StreamTable,
    pub(crate) close_state: CloseState,
    pub(crate) key_window: Option<KeyWindow>,
}

/// [`EpochChain::encode_proofs`] precedes it, and [`CloseState::encode_suffix`] follows it.
/// From format version 3 on, the optional [`KeyWindow`] precedes that suffix.
#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedState {
    certificate: Option<Arc<Certificate>>,
    frontier: Frontier,
    heads: StreamTable,
}

impl CommittedState {
    /// The empty ledger whose epoch 0 has the committee `genesis`.
    pub fn new(genesis: Committee) -> Self {
        Self {
            streams: StreamTable {
                keyed_streams: genesis.find_keyed_streams(),
                ..Default::default()
            },
            tip: genesis.genesis_block(),
            epochs: EpochChain::from_committee(genesis),
            certificate: None,
            frontier: Frontier::default(),
            close_state: CloseState::default(),
            key_window: Some(KeyWindow::default()),
        }
    }

    /// The state after the block `tip` of `epoch`, without a certificate. `epochs` may continue beyond it.
    /// It has a key window only if that must be empty.
    pub fn from_parts(
        epochs: &EpochChain,
        epoch: Epoch,
        tip: BlockRef,
        frontier: Frontier,
        heads: Vec<(StreamKey, StreamHead)>,
        close_state: CloseState,
    ) -> Result<Self, VerifyError> {
        epochs.get_committee(epoch)?;
        let state =
            EncodedState { certificate: None, frontier, heads: heads.into_iter().collect() };
        Self::from_encoded(epochs.truncate_after(epoch), state, close_state, Some(tip))
    }

    pub fn epochs(&self) -> &EpochChain {
        &self.epochs
    }

    pub fn committee(&self) -> &Arc<Committee> {
        self.epochs.current()
    }

    /// The highest committed block of the current epoch.
    pub fn tip(&self) -> BlockRef {
        self.tip
    }

    /// Orders the states of one ledger.
    pub fn get_epoch_and_height(&self) -> (Epoch, Height) {
        (self.committee().epoch(), self.tip.height)
    }

    /// Commits the checkpoint of the tip. After an epoch change it is of the previous epoch. The empty
    /// ledger has none, and neither has a [`crate::JoinSnapshot`].
    pub fn certificate(&self) -> Option<&VerifiedCertificate> {
        self.certificate.as_ref()
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn streams(&self) -> &StreamTable {
        &self.streams
    }

    /// For a reader that stores the stream heads separately.
    #[must_use]
    pub fn with_streams(self, mut streams: StreamTable) -> Self {
        streams.exclude_keyed_streams(self.committee());
        Self { streams, ..self }
    }

    /// I3. It is empty before format version 3, and `None` if blocks of this epoch were unavailable, as after a loss.
    pub fn key_window(&self) -> Option<&KeyWindow> {
        self.key_window.as_ref()
    }

    /// For a reader that stores the window separately.
    #[must_use]
    pub fn with_key_window(self, key_window: Option<KeyWindow>) -> Self {
        Self { key_window, ..self }
    }

    /// For a state from which no node votes. A window that must be empty stays.
    #[must_use]
    pub fn without_key_window(self) -> Self {
        let has_no_keys = !self.streams.has_keyed_stream() || self.tip.height == Height(0);
        self.with_key_window(has_no_keys.then(KeyWindow::default))
    }

    pub(crate) fn get_generation_length(&self) -> u32 {
        self.committee().configuration().keyed_streams.generation_length
    }

    pub(crate) fn apply_keys(&mut self, keys: &AppendedKeys) {
        let generation_length = self.get_generation_length();
        if let Some(window) = &mut self.key_window {
            window.apply_keys(keys, generation_length);
        }
    }

    pub fn close_state(&self) -> CloseState {
        self.close_state
    }

    /// Applies a commit whose blocks extend the tip, and enters the next epoch if they seal this one.
    pub fn apply_commit(&mut self, commit: &Commit) {
        let mut digest = self.tip.digest;
        for block in &commit.blocks {
            assert_eq!(
                block.full_block.block.header.parent, digest,
                "a commit must extend the tip"
            );
            digest = block.full_block.id.digest;
            self.streams.apply_block(block);
            self.apply_keys(&block.execution.keys);
        }
        self.tip = commit.certificate.committed_block();
        assert_eq!(self.tip.digest, digest, "a commit must end at its certificate's block");
        self.certificate = Some(commit.certificate.clone());

        let Some(last) = commit.blocks.last() else { return };
        self.frontier.clone_from(&last.execution.frontier);
        self.close_state = last.execution.close_state;
        if let Some(proof) = commit.build_epoch_proof() {
            self.epochs
                .extend(Arc::new(proof))
                .expect("a committed record was verified with its batch");
            self.tip = self.committee().genesis_block();
            self.key_window = Some(KeyWindow::default());
            self.streams.exclude_keyed_streams(self.epochs.current());
        }
    }

    /// The state after `blocks`, which start a commit and do not seal the epoch. It has no certificate.
    pub fn apply_uncertified(mut self, blocks: &[Arc<ExecutedBlock>]) -> Self {
        for block in blocks {
            self.streams.apply_block(block);
            self.apply_keys(&block.execution.keys);
        }
        if let Some(last) = blocks.last() {
            self.tip = last.full_block.block.header.compute_ref();
            self.frontier.clone_from(&last.execution.frontier);
            self.close_state = last.execution.close_state;
        }
        Self { certificate: None, ..self }
    }

    /// Applies the combined execution of the blocks up to `tip`.
    pub(crate) fn advance_tip(
        &mut self,
        execution: Execution,
        tip: BlockRef,
        certificate: Option<VerifiedCertificate>,
    ) {
        self.apply_keys(&execution.keys);
        for (stream, head) in execution.changed_heads {
            self.streams.set_head(stream, head);
        }
        (self.frontier, self.close_state) = (execution.frontier, execution.close_state);
        (self.tip, self.certificate) = (tip, certificate);
    }

    /// A copy with only the heads of `streams`, the stream counts of their members, and the other
    /// streams of `heads`.
    pub(crate) fn extract_part(
        &self,
        heads: HashMap<StreamKey, StreamHead>,
        streams: impl Iterator<Item = StreamKey>,
    ) -> Self {
        let keyed_streams = self.streams.keyed_streams;
        let mut table = StreamTable { keyed_streams, ..StreamTable::default() };
        heads.into_iter().for_each(|(stream, head)| _ = table.heads.insert(stream, head));
        for stream @ StreamKey { member_id, .. } in streams {
            if let Some(head) = self.streams.heads.get(stream) {
                table.heads.insert(stream, *head);
            }
            table.stream_counts.extend(self.streams.stream_counts.get_key_value(&member_id));
        }
        Self {
            epochs: self.epochs.clone(),
            certificate: self.certificate.clone(),
            tip: self.tip,
            frontier: self.frontier.clone(),
            streams: table,
            close_state: self.close_state,
            key_window: self.key_window.clone(),
        }
    }

    /// Becomes `part`, and keeps the streams that it lacks.
    pub(crate) fn merge_part(&mut self, part: Self) {
        let mut streams = std::mem::take(&mut self.streams);
        part.streams.iter_heads().for_each(|(stream, head)| _ = streams.heads.insert(stream, head));
        streams.stream_counts.extend(&part.streams.stream_counts);
        streams.keyed_streams = part.streams.keyed_streams;
        *self = Self { streams, ..part };
    }

    pub fn encode(&self) -> Vec<u8> {
        self.encode_after(self.epochs.encode_proofs())
    }

    /// Has no epoch proof, so [`CommittedState::decode_with_tip`] needs all epochs.
    pub fn encode_without_proofs(&self) -> Vec<u8> {
        self.encode_after(encode(&Vec::<EpochProof>::new()))
    }

    fn encode_after(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let certificate = self.certificate.as_ref().map(|it| it.as_shared().clone());
        let (frontier, heads) = (self.frontier.clone(), self.streams.clone());
        encode_into(&mut bytes, &EncodedState { certificate, frontier, heads });
        if self.committee().format_version().has_key_conflicts() {
            encode_into(&mut bytes, &self.key_window);
        }
        bytes.extend(self.close_state.encode_suffix());
        bytes
    }

    /// The inverse of [`CommittedState::encode`]. Verifies the epoch proofs and the certificate.
    pub fn decode(genesis: Committee, bytes: &[u8]) -> Result<Self, VerifyError> {
        Self::decode_with_tip(
            EpochChain::from_committee(genesis),
            ProofOrigin::Untrusted,
            bytes,
            None,
        )
    }

    /// Without a certificate of its epoch, the state's tip is `tip`, or else the genesis block.
    /// The epoch proofs in `bytes` follow `epochs`.
    pub fn decode_with_tip(
        mut epochs: EpochChain,
        origin: ProofOrigin<'_>,
        mut bytes: &[u8],
        tip: Option<BlockRef>,
    ) -> Result<Self, VerifyError> {
        epochs.decode_proofs(&mut bytes, origin)?;
        let encoded = decode_prefix(&mut bytes)?;
        let key_window = match epochs.current().format_version().has_key_conflicts() {
            true => decode_prefix(&mut bytes)?,
            false => Some(KeyWindow::default()),
        };
        Self::from_encoded(epochs, encoded, CloseState::decode_suffix(bytes)?, tip)
            .map(|state| state.with_key_window(key_window))
    }

    fn from_encoded(
        epochs: EpochChain,
        EncodedState { certificate, frontier, mut heads }: EncodedState,
        close_state: CloseState,
        tip: Option<BlockRef>,
    ) -> Result<Self, VerifyError> {
        let certificate = certificate.map(|it| epochs.verify_certificate(Arc::unwrap_or_clone(it)));
        let (certificate, committee) = (certificate.transpose()?, epochs.current());
        let current = certificate.as_ref().filter(|it| it.header.epoch == committee.epoch());
        let tip =
            current.map(|it| it.committed_block()).or(tip).unwrap_or(committee.genesis_block());
        if frontier.compute_checkpoint() != tip.checkpoint {
            return Err(VerifyError::InvalidProof("the frontier does not match the certificate"));
        }
        heads.exclude_keyed_streams(committee);
        Ok(Self {
            epochs,
            certificate,
            tip,
            frontier,
            streams: heads,
            close_state,
            key_window: None,
        }
        .without_key_window())
    }
}

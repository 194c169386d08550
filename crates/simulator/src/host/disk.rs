//! A node's data directory.

use std::collections::VecDeque;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nuvale_consensus::{
    CommittedBlocks, CounterWitness, HistoryFetcher, MemoryStore, SpooledVote, Timestamp,
};
use nuvale_execution::{
    Commit, CommittedState, ExecutedBlock, FullBlock, JoinSnapshot, LogRecord, RECENT_BLOCK_COUNT,
    Recovered, Replay,
};
use nuvale_types::{
    Block, Certificate, Committee, Digest, Epoch, Header, Height, Position, VerifiedEvidence,
    VerifyError,
};

use crate::checker::Observation;

#[derive(Clone, Debug, Default)]
struct EpochBlocks {
    /// The block of height `h` is at index `h - 1`. It is `None` in missing history.
    blocks: Vec<Option<Arc<FullBlock>>>,
    certificate: Option<Arc<Certificate>>,
}

/// What storage derives from commits.
#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    epochs: BTreeMap<Epoch, EpochBlocks>,
    /// The first position of each appended submission, by its digest.
    pub positions: BTreeMap<Digest, Position>,
}

impl Index {
    pub fn apply_commit(&mut self, commit: &Commit) {
        let epoch = self.epochs.entry(commit.certificate.header.epoch).or_default();
        epoch.certificate = Some(commit.certificate.as_shared().clone());
        self.insert_blocks(&commit.blocks);
    }

    /// Adds the part of `commit` that precedes `snapshot`.
    fn apply_history(&mut self, commit: &Commit, snapshot: &JoinSnapshot) {
        let (epoch, height) = snapshot.state().get_epoch_and_height();
        if commit.ends_epoch() && commit.certificate.header.epoch < epoch {
            return self.apply_commit(commit);
        }
        let count = commit.blocks.partition_point(|block| {
            (commit.certificate.header.epoch, block.full_block.id.height) <= (epoch, height)
        });
        self.insert_blocks(&commit.blocks[..count]);
    }

    fn insert_blocks(&mut self, blocks: &[Arc<ExecutedBlock>]) {
        for block in blocks {
            let Header { epoch, height, .. } = block.full_block.block.header;
            let stored = &mut self.epochs.entry(epoch).or_default().blocks;
            stored.resize(stored.len().max(height.0 as usize), None);
            stored[height.0 as usize - 1] = Some(block.full_block.clone());
            let appended = block.iter_appended();
            self.positions.extend(appended.map(|(position, entries)| (entries.digest(), position)));
        }
    }

    /// Frees `positions`, and the batches of the blocks below `height`.
    pub fn release_blocks(&mut self, height: Height) {
        self.positions.clear();
        let blocks = self.epochs.values_mut().flat_map(|epoch| &mut epoch.blocks).flatten();
        for stored in blocks.filter(|block| block.id.height < height && !block.batches.is_empty()) {
            let (id, block) = (stored.id, stored.block.clone());
            *stored = Arc::new(FullBlock { id, block, batches: Vec::new() });
        }
    }

    /// The last `count` committed blocks that leaders proposed, lowest first.
    pub fn list_last_blocks(&self, count: usize) -> Vec<Arc<FullBlock>> {
        let blocks = self.epochs.values().flat_map(|epoch| &epoch.blocks).flatten();
        let blocks: Vec<_> =
            blocks.filter(|block| !block.block.header.is_recovery()).cloned().collect();
        blocks[blocks.len().saturating_sub(count)..].to_vec()
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = Header> {
        self.epochs
            .values()
            .flat_map(|epoch| &epoch.blocks)
            .flatten()
            .map(|block| block.block.header)
    }

    /// Up to `block_count` committed blocks, and the epoch's last certificate if they reach its block.
    pub fn read_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
        block_count: usize,
    ) -> (Vec<Arc<FullBlock>>, Option<Arc<Certificate>>) {
        let Some(EpochBlocks { blocks, certificate }) = self.epochs.get(&epoch) else {
            return (Vec::new(), None);
        };
        let start = (from_height.0.saturating_sub(1) as usize).min(blocks.len());
        let stored = blocks[start..].iter().map_while(Clone::clone);
        let page: Vec<_> = stored.take(block_count).collect();
        let certificate = certificate.clone().filter(|_| start + page.len() == blocks.len());
        (page, certificate)
    }
}

impl CommittedBlocks for Index {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        let blocks = &self.epochs.get(&epoch)?.blocks;
        Some(blocks.get(height.0.checked_sub(1)? as usize)?.as_ref()?.block.clone())
    }
}

#[derive(Clone, Debug)]
struct Snapshot {
    encoded_state: Vec<u8>,
    index: Index,
    /// The snapshot is durable once this many records are.
    record_count: usize,
    /// A replay from the snapshot reads no lower block.
    first_needed_height: Height,
}

/// The part of the log that precedes a snapshot from which the host has joined.
#[derive(Clone, Debug)]
struct History {
    snapshot: JoinSnapshot,
    records: Vec<LogRecord>,
    is_complete: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    /// Oldest first. Only the last can be incomplete.
    history: Vec<History>,
    /// The number of records that were removed from `records`.
    released_count: usize,
    records: Vec<LogRecord>,
    durable_count: usize,
    durable_blocks: BTreeSet<Digest>,
    snapshots: Vec<Snapshot>,
    pub evidence: Vec<VerifiedEvidence>,
    pub store: MemoryStore,
    /// Each group of votes with the time at which it is durable, oldest first.
    pub spool: VecDeque<(Timestamp, Vec<SpooledVote>)>,
    /// Its writes take no time.
    pub witness: Option<CounterWitness>,
    /// For the checker: the statements that the host has had time to store.
    pub observations: Vec<Observation>,
}

impl Disk {
    pub fn get_records(&self) -> &[LogRecord] {
        &self.records
    }

    /// The certificate records whose headers have one of `heights`, also those of the history.
    pub fn iter_certificates(
        &self,
        epoch: Epoch,
        heights: Range<Height>,
    ) -> impl Iterator<Item = Arc<Certificate>> {
        let records = self.history.iter().flat_map(|it| &it.records).chain(&self.records);
        records.filter_map(move |record| match record {
            LogRecord::Certificate(it)
                if it.header.epoch == epoch && heights.contains(&it.header.height) =>
            {
                Some(it.clone())
            }
            _ => None,
        })
    }

    pub fn get_record_count(&self) -> usize {
        self.released_count + self.records.len()
    }

    pub fn get_unsynced_records(&self) -> &[LogRecord] {
        &self.records[self.durable_count..]
    }

    pub fn durable_count(&self) -> usize {
        self.durable_count
    }

    pub fn is_block_durable(&self, digest: &Digest) -> bool {
        self.durable_blocks.contains(digest)
    }

    pub fn append_record(&mut self, record: LogRecord) {
        self.records.push(record);
    }

    /// Makes the next `record_count` records durable.
    pub fn sync_records(&mut self, record_count: usize) {
        for record in &self.records[self.durable_count..][..record_count] {
            if let LogRecord::Block(block) = record {
                self.durable_blocks.insert(block.id.digest);
            }
        }
        self.durable_count += record_count;
    }

    pub fn write_snapshot(&mut self, state: &CommittedState, index: &Index) {
        self.snapshots.push(Snapshot {
            encoded_state: state.encode(),
            index: index.clone(),
            record_count: self.records.len(),
            first_needed_height: Height(state.tip().height.0.saturating_sub(RECENT_BLOCK_COUNT)),
        });
    }

    /// The host never fetches a lower block.
    pub fn get_first_needed_height(&self) -> Height {
        self.find_durable_snapshot()
            .map_or(Height(0), |index| self.snapshots[index].first_needed_height)
    }

    fn find_durable_snapshot(&self) -> Option<usize> {
        self.snapshots.iter().rposition(|snapshot| snapshot.record_count <= self.durable_count)
    }

    /// Removes what a replay from the newest durable snapshot does not read. The log must have one epoch.
    pub fn release_records(&mut self) {
        let Some(index) = self.find_durable_snapshot() else { return };
        self.snapshots.drain(..index);
        let Snapshot { record_count, first_needed_height, .. } = self.snapshots[0];
        let is_released = |record: &mut LogRecord| match record {
            LogRecord::Block(block) => block.id.height < first_needed_height,
            LogRecord::Certificate(certificate) => certificate.header.height < first_needed_height,
            LogRecord::LastVote(_) => false,
        };
        let count = self.records.extract_if(..record_count, is_released).count();
        self.released_count += count;
        self.durable_count -= count;
        self.snapshots.iter_mut().for_each(|snapshot| snapshot.record_count -= count);
    }

    pub fn discard_unsynced(&mut self) {
        self.records.truncate(self.durable_count);
        self.snapshots.retain(|snapshot| snapshot.record_count <= self.durable_count);
    }

    pub fn lacks_history(&self) -> bool {
        self.history.last().is_some_and(|history| !history.is_complete)
    }

    /// The log so far becomes the start of the history.
    pub fn install_join_snapshot(&mut self, snapshot: JoinSnapshot) {
        let records = std::mem::take(&mut self.records);
        self.history.push(History { snapshot, records, is_complete: false });
        (self.durable_count, self.snapshots) = (0, Vec::new());
    }

    /// The state that the log's part at `part_index` continues.
    fn get_initial_state(&self, part_index: usize, genesis: &Committee) -> CommittedState {
        match self.history[..part_index].last() {
            Some(history) => history.snapshot.state().clone(),
            None => CommittedState::new(genesis.clone()),
        }
    }

    pub fn build_history_fetcher(&self, genesis: &Committee) -> Option<HistoryFetcher> {
        let History { snapshot, records, .. } = self.history.last()?;
        let state = self.get_initial_state(self.history.len() - 1, genesis);
        let (recovered, _) = replay_records(state, records).ok()?;
        Some(HistoryFetcher::new(&recovered, snapshot.state().compute_history_id()))
    }

    pub fn append_history(&mut self, commit: &Commit, index: &mut Index) {
        let History { snapshot, records, is_complete } =
            self.history.last_mut().expect("it has joined");
        records.extend(commit.iter_records());
        index.apply_history(commit, snapshot);
        let end = match (commit.certificate.header.epoch, commit.ends_epoch()) {
            (epoch, true) => (epoch.next(), Height(0)),
            (epoch, false) => (epoch, commit.certificate.committed_block().height),
        };
        *is_complete = end >= snapshot.state().get_epoch_and_height();
    }

    /// Replays the log on top of the newest snapshot. Also returns the commits that this repeats.
    pub fn replay_log(
        &self,
        genesis: &Committee,
    ) -> Result<(Recovered, Index, Vec<Commit>), VerifyError> {
        let (state, mut index) = match self.snapshots.last() {
            Some(Snapshot { encoded_state, index, .. }) => {
                (CommittedState::decode(genesis.clone(), encoded_state)?, index.clone())
            }
            None => (self.get_initial_state(self.history.len(), genesis), Index::default()),
        };
        let (mut recovered, commits) = replay_records(state, &self.records)?;
        commits.iter().for_each(|commit| index.apply_commit(commit));
        if let Some(history) = self.history.last() {
            history.snapshot.add_recent_blocks(&mut recovered);
        }
        for (part_index, History { snapshot, records, .. }) in self.history.iter().enumerate() {
            let (_, history) =
                replay_records(self.get_initial_state(part_index, genesis), records)?;
            history.iter().for_each(|commit| index.apply_history(commit, snapshot));
        }
        Ok((recovered, index, commits))
    }
}

fn replay_records(
    state: CommittedState,
    records: &[LogRecord],
) -> Result<(Recovered, Vec<Commit>), VerifyError> {
    let (mut replay, mut commits) = (Replay::new(state), Vec::new());
    for record in records {
        commits.extend(replay.push_record(record.clone())?);
    }
    Ok((replay.finish(), commits))
}

//! A data directory with the metadata of an old ledger, and none of its content.

use std::fs::File;
use std::path::Path;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, CommittedState};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{build_certificate, sign_configuration_record};
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Committee, ControlRecord, Digest, Header, Height, StreamHead, StreamId, StreamKey,
};

use crate::file::{self, PAGE_BYTES};
use crate::file_id::{FileId, get_file_pages, split_by_file};
use crate::index::{IndexFiles, IndexState, TableId};
use crate::layout::LogPart;
pub use crate::ledger::GeneratedKeyIndex;
use crate::log::SegmentDirectory;
use crate::snapshot::{SEGMENTS_PER_SNAPSHOT, Snapshot, SnapshotWriter};
use crate::{LogOffset, StorageOptions};

/// Of 4 TB of payload that arrives evenly, in 500 blocks a second.
const ENTRIES_PER_MONTH: u64 = 8_100_000_001;
const BLOCKS_PER_MONTH: u64 = 1_300_000_000;
const SEGMENTS_PER_MONTH: u64 = 24_300;
const STREAMS_PER_MEMBER: u32 = 10;

/// A ledger with one configuration change a month.
pub struct AgedLedger {
    genesis: Committee,
    month_count: u64,
    pub state: CommittedState,
}

impl AgedLedger {
    /// `genesis` has the keys of `nuvale_types::fixtures`.
    /// All entries and all but `month_count` blocks are in one epoch.
    pub fn new(genesis: Committee, month_count: u64) -> Self {
        let mut builder = ChainBuilder::new(genesis.clone());
        (0..month_count).for_each(|_| drop(end_epoch(&mut builder)));
        let size = month_count * ENTRIES_PER_MONTH;
        let hashes = vec![Digest::ZERO; size.count_ones() as usize];
        let frontier = Frontier::from_hashes(size, hashes).unwrap();
        let first = builder.commit_batches(Vec::new()).certificate.header;
        let height = Height(month_count * BLOCKS_PER_MONTH);
        let mut header = Header { height, checkpoint: frontier.compute_checkpoint(), ..first };
        header.prepared.height = Height(height.0 - 1);
        let committee = builder.state.committee();
        let certificate = build_certificate(committee, header, committee.quorums().fast_quorum);
        let head = StreamHead { next_sequence: 1, ..StreamHead::EMPTY };
        let heads = Vec::from_iter(genesis.configuration().members.iter().flat_map(|member| {
            let stream_ids = (1..=STREAMS_PER_MEMBER).map(StreamId);
            stream_ids.map(|stream_id| (StreamKey { member_id: member.id, stream_id }, head))
        }));
        let proofs = builder.state.epochs().proofs();
        let bytes =
            encode(&(proofs, Some(certificate), frontier, heads, builder.state.key_window()));
        Self {
            state: CommittedState::decode(genesis.clone(), &bytes).unwrap(),
            genesis,
            month_count,
        }
    }

    /// The manifest lists every full file, and the archive of `options` has no object. The newest
    /// `local_file_count` segments, and a quarter as many files of each table, are local holes.
    pub fn write_directory(
        &self,
        directory: &Path,
        options: &StorageOptions,
        local_file_count: u64,
    ) {
        let (segments, writer) =
            SegmentDirectory::open(directory, LogPart::First, self.genesis.ledger_id(), options)
                .unwrap();
        let files = IndexFiles::open(&segments).unwrap();
        let create_hole = |file: FileId, length: u64| {
            File::create(segments.tiers.get_path(file)).unwrap().set_len(length).unwrap();
        };
        let end = LogOffset::from_segment((self.month_count * SEGMENTS_PER_MONTH) as u32);
        for index in end.segment - local_file_count as u32..end.segment {
            create_hole(FileId::Segment(index), options.segment_bytes.into());
        }
        segments.open_for_writing(end.segment).unwrap();
        let last = end.segment - 1;
        let mut last_files =
            vec![FileId::Segment(last), FileId::Snapshot(last / SEGMENTS_PER_SNAPSHOT)];
        let index = IndexState::from_zero_rows(&self.state, end);
        for id in TableId::iter_all() {
            let page_count = index.get_page_count(id);
            let open_pages = get_file_pages(page_count);
            let local_page_count = local_file_count / 4 * (open_pages.end - open_pages.start);
            for pages in
                split_by_file(open_pages.start.saturating_sub(local_page_count)..page_count)
            {
                let length = (pages.end - pages.start) * PAGE_BYTES as u64;
                create_hole(FileId::from_page(id, pages.start), length);
            }
            last_files.extend(open_pages.start.checked_sub(1).map(|it| FileId::from_page(id, it)));
        }
        let mut manifest = writer.expect("the options name an archive").manifest().clone();
        manifest.files = crate::archive::FileSet::from_last_files(last_files);
        manifest.archived_bytes = u64::from(end.segment) * u64::from(options.segment_bytes);
        manifest.write(directory).unwrap();

        let (state, log_id) = (self.state.clone(), segments.log_id);
        let snapshot = Snapshot {
            replay_offset: end,
            log_end: end,
            last_votes: Default::default(),
            index,
            state,
        };
        SnapshotWriter::new(log_id, Default::default()).write_snapshot(&files, &snapshot).unwrap();
        let last_heights = (0..self.month_count).map(|_| 1).chain([self.state.tip().height.0]);
        let runs = (0u64..).zip(last_heights).map(|(epoch, last)| (epoch, 1..last + 1, [0u64; 2]));
        let times =
            crate::envelope::FileKind::new(b"NUVALTIM", 1).encode(&(log_id, Vec::from_iter(runs)));
        file::write_atomically(&files.directory.join("times"), &times).unwrap();
        self.log_epoch_end(directory);
    }

    /// The current epoch then has no signature, so the nodes can start with new counters.
    fn log_epoch_end(&self, directory: &Path) {
        let options = StorageOptions { scrub_bytes_per_second: Some(0), ..Default::default() };
        let mut storage = crate::open(directory, self.genesis.clone(), options, drop).unwrap();
        let mut builder = ChainBuilder { state: self.state.clone(), timestamp_ms: 0 };
        storage.log.append(end_epoch(&mut builder).iter_records().collect());
    }
}

fn end_epoch(builder: &mut ChainBuilder) -> Commit {
    let committee = builder.state.committee();
    let record = sign_configuration_record(committee, committee.configuration().clone());
    let records = vec![ControlRecord::Configuration(record.into())];
    builder.commit_batches(vec![builder.build_batch(Vec::new(), records)])
}

/// Writes `log.end` as a release does whose log has reached a format version after the latest.
pub fn write_future_end_file(data_directory: &Path) {
    let version = u32::from(nuvale_types::FormatVersion::LATEST.0) + 1;
    let bytes = crate::envelope::FileKind::new(b"NUVALEND", version).encode(&());
    std::fs::write(data_directory.join("log.end"), bytes).expect("the directory is writable");
}

//! One log with its indexes. A data directory has two once its node has joined from a snapshot.

use std::path::Path;
use std::sync::Arc;

use nuvale_execution::Recovered;
use nuvale_types::Committee;

use crate::file::DirectoryLock;
use crate::ledger::History;
use crate::log::{Log, SegmentDirectory};
use crate::{DiskSpace, Ledger, LedgerWriter, LogWriter, StorageError, StorageOptions, recovery};

/// The fields are those of [`crate::Storage`].
pub(crate) struct Store {
    pub recovered: Recovered,
    pub has_lost_records: bool,
    pub log: LogWriter,
    pub ledger_writer: LedgerWriter,
    pub ledger: Arc<Ledger>,
}

impl Store {
    /// The log continues the snapshot of `history`, or else starts at `genesis`.
    pub fn open(
        directory: &Path,
        lock: DirectoryLock,
        genesis: &Committee,
        history: Option<History>,
        options: &StorageOptions,
        on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
    ) -> Result<Self, StorageError> {
        let (segments, archive_writer) =
            SegmentDirectory::open(directory, genesis.ledger_id(), options)?;
        let initial_state = History::get_initial_state(history.as_ref(), genesis);
        let mut recovery = recovery::recover(&segments, &initial_state, &options.replay_progress)?;
        if let Some(writer) = &archive_writer {
            writer.manifest().check_block_rows(&recovery.index.first_block_rows)?;
        }
        if let Some(History { snapshot, .. }) = &history {
            snapshot.add_recent_blocks(&mut recovery.recovered);
        }

        let space = DiskSpace::new(directory, options);
        let log = Arc::new(Log::open(segments, recovery.log_end, recovery.catalog, space, lock)?);
        let ledger = Arc::new(Ledger::new(
            log.clone(),
            history,
            recovery.index,
            recovery.index_files,
            recovery.snapshot_bounds,
        ));
        for damage in &recovery.damage {
            match ledger.contain_damage(damage) {
                // The scrubber finds the damage again once the index is readable.
                Err(StorageError::DamagedIndex { .. } | StorageError::Archive(_)) => {}
                result => result?,
            }
        }
        let state = recovery.recovered.state.clone();
        Ok(Self {
            recovered: recovery.recovered,
            has_lost_records: recovery.has_lost_records,
            log: LogWriter::start(log, options, on_durable),
            ledger_writer: LedgerWriter::start(
                ledger.clone(),
                state,
                recovery.replay_cost,
                archive_writer,
                options,
            ),
            ledger,
        })
    }
}

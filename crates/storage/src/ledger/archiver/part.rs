//! The archive of one part of the log, before its background threads start.

use std::sync::Arc;

use crate::StorageOptions;
use crate::archive::{Archive, ArchiveWriter};
use crate::ledger::Ledger;

pub(crate) struct ArchivedPart {
    pub ledger: Arc<Ledger>,
    pub archive: Arc<Archive>,
    /// Absent on a node that only reads its archive.
    pub writer: Option<ArchiveWriter>,
    pub options: StorageOptions,
}

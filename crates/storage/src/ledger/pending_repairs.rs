//! Lists found damage durably, so that a node is no complete copy until that damage is repaired.
//!
//! A read lists the block or page that it has found damaged. Anything larger is listed as a whole
//! file, before its repair begins, and stays listed until a check finds all of that file intact.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Epoch, Height};

use super::Ledger;
use crate::envelope::FileKind;
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::{StorageError, file};

const FILE_NAME: &str = "pending.repairs";
const REPAIRS_FILE_KIND: FileKind = FileKind::new(b"NUVALREP", 1);
/// A longer list takes a further block or page as its whole file.
const MAX_ITEMIZED_REPAIRS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum PendingRepair {
    Block(Epoch, Height),
    Page(TableId, u64),
    File(FileId),
}

#[derive(Default)]
pub(super) struct RepairList {
    /// How often each was reported, so that a check which began before a report cannot clear it.
    report_counts: BTreeMap<PendingRepair, u64>,
    has_unstored_reports: bool,
    has_unstored_removals: bool,
}

impl RepairList {
    pub fn is_long(&self) -> bool {
        self.report_counts.len() >= MAX_ITEMIZED_REPAIRS
    }

    pub fn contains_file(&self, file: FileId) -> bool {
        self.report_counts.contains_key(&PendingRepair::File(file))
    }

    /// With the count of their reports.
    pub fn iter_files(&self) -> impl Iterator<Item = (FileId, u64)> {
        self.report_counts.iter().filter_map(|(repair, report_count)| match repair {
            PendingRepair::File(file) => Some((*file, *report_count)),
            _ => None,
        })
    }

    pub fn insert_reports(&mut self, repairs: impl IntoIterator<Item = PendingRepair>) {
        for repair in repairs {
            let report_count = self.report_counts.entry(repair).or_default();
            self.has_unstored_reports |= *report_count == 0;
            *report_count += 1;
        }
    }

    pub fn remove_file(&mut self, file: FileId, report_count: u64) {
        if self.report_counts.get(&PendingRepair::File(file)) == Some(&report_count) {
            self.report_counts.remove(&PendingRepair::File(file));
            self.has_unstored_removals = true;
        }
    }
}

/// Versions up to 0.3.0 appended each repair, without a checksum or a sync. Returns `None` for an empty
/// or a torn list.
fn decode_appended_repairs(mut bytes: &[u8]) -> Option<Vec<PendingRepair>> {
    let mut repairs = Vec::new();
    while repairs.is_empty() || !bytes.is_empty() {
        repairs.push(PendingRepair::deserialize(&mut bytes).ok()?);
    }
    Some(repairs).filter(|it| !it.contains(&PendingRepair::Block(Epoch(0), Height(0))))
}

impl Ledger {
    /// After an error the repairs are listed in memory, and the repairer repeats the write.
    pub(super) fn store_pending_repairs(
        &self,
        repairs: impl IntoIterator<Item = PendingRepair>,
    ) -> Result<(), StorageError> {
        self.repair_list.lock().insert_reports(repairs);
        self.write_repair_list(|list| list.has_unstored_reports)
    }

    pub(super) fn store_damaged_segment(&self, index: u32) -> Result<(), StorageError> {
        self.store_pending_repairs([PendingRepair::File(FileId::Segment(index))])
    }

    /// Writes any change of the list, and of the archive's.
    pub(super) fn flush_repair_list(&self) -> Result<(), StorageError> {
        self.remove_completed_repairs()?;
        self.write_repair_list(|list| list.has_unstored_reports || list.has_unstored_removals)?;
        let Some(archive) = &self.tiers().archive else { return Ok(()) };
        if !archive.damaged_files.lock().is_empty() {
            self.remove_saved_verifications()?;
        }
        archive.flush_damage_list()
    }

    /// Unlists the blocks and pages that are no longer queued, and removes the file once nothing awaits repair.
    pub(super) fn remove_completed_repairs(&self) -> Result<(), StorageError> {
        let mut list = self.repair_list.lock();
        let items = ..PendingRepair::File(FileId::Segment(0));
        let is_completed = |repair: &PendingRepair, _: &mut u64| match *repair {
            PendingRepair::Block(epoch, height) => {
                !self.damaged_blocks.lock().contains(&(epoch, height))
            }
            PendingRepair::Page(id, page) => !self.damaged_pages.lock().contains(&(id, page)),
            PendingRepair::File(_) => false,
        };
        list.has_unstored_removals |=
            list.report_counts.extract_if(items, is_completed).count() > 0;
        drop(list);
        self.write_repair_list(|list| list.has_unstored_removals && list.report_counts.is_empty())
    }

    fn write_repair_list(&self, is_due: impl Fn(&RepairList) -> bool) -> Result<(), StorageError> {
        let (_guard, mut list) = (self.pending_repairs_lock.lock(), self.repair_list.lock());
        if !is_due(&list) {
            return Ok(());
        }
        let repairs: Vec<_> = list.report_counts.keys().copied().collect();
        (list.has_unstored_reports, list.has_unstored_removals) = (false, false);
        drop(list);
        let path = self.tiers().get_path(FILE_NAME);
        let result = match repairs.is_empty() {
            true => file::remove_file(&path),
            false => (self.remove_saved_verifications())
                .and_then(|()| file::write_atomically(&path, &REPAIRS_FILE_KIND.encode(&repairs))),
        };
        result.inspect_err(|_| self.repair_list.lock().has_unstored_reports = true)
    }

    /// Queues the listed blocks and pages, unless a read shows that they are intact.
    pub(crate) fn resume_pending_repairs(&self) -> Result<(), StorageError> {
        let path = self.tiers().get_path(FILE_NAME);
        let Some(bytes) = file::find_envelope_file(&path)? else { return Ok(()) };
        let repairs = REPAIRS_FILE_KIND.decode(&bytes, &path)?;
        let mut repairs =
            repairs.or_else(|| decode_appended_repairs(&bytes)).unwrap_or_else(|| {
                tracing::error!(
                    ?path,
                    "the list of found damage is damaged: checking every local file"
                );
                self.list_unarchived_files().iter_files().map(PendingRepair::File).collect()
            });
        repairs.retain(|repair| self.is_indexed(*repair));
        // A read below may write the list, which must be complete by then.
        let mut list = self.repair_list.lock();
        list.insert_reports(repairs.iter().copied());
        (list.has_unstored_reports, list.has_unstored_removals) = (false, true);
        drop(list);
        let mut is_archive_failing = false;
        for repair in &repairs {
            // Each further read of an unreachable archive would delay the start by a timeout.
            let is_damaged = is_archive_failing
                || self.recheck_damage(*repair).unwrap_or_else(|error| {
                    is_archive_failing = matches!(error, StorageError::Archive(_));
                    true
                });
            match *repair {
                _ if !is_damaged => continue,
                PendingRepair::Block(epoch, height) => {
                    _ = self.damaged_blocks.lock().insert((epoch, height))
                }
                PendingRepair::Page(id, page) => _ = self.damaged_pages.lock().insert((id, page)),
                PendingRepair::File(_) => {}
            }
        }
        Ok(())
    }

    /// False for what has been removed with the end of the log.
    fn is_indexed(&self, repair: PendingRepair) -> bool {
        match repair {
            PendingRepair::Block(epoch, height) => self.find_row_index(epoch, height).is_some(),
            PendingRepair::Page(id, page)
            | PendingRepair::File(FileId::Table { id, first_page: page }) => {
                TableId::iter_all().any(|known_id| known_id == id)
                    && page < self.index.read().get_table(id).written_page_count
            }
            PendingRepair::File(file) => {
                file.as_segment().is_some_and(|index| index <= self.log.get_durable_end().segment)
            }
        }
    }

    /// Returns whether the damage may remain.
    pub(super) fn recheck_damage(&self, repair: PendingRepair) -> Result<bool, StorageError> {
        Ok(match repair {
            PendingRepair::Block(epoch, height) => {
                let row = self.find_row_index(epoch, height).expect("the block is indexed");
                let row: BlockRow = self.get_reader().read_row(TableId::Blocks, row)?;
                self.parse_block(&row, &self.log.read_extent(row.extent)?).is_none()
            }
            PendingRepair::Page(id, page) => {
                self.files.read_pages(id, page..page + 1)?.contains(&None)
            }
            PendingRepair::File(_) => true,
        })
    }
}

//! Finds the earliest certificate in the log that commits an entry, which proves when it was recorded.

use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{BlockKey, get_next_key};
use nuvale_types::encoding::decode;
use nuvale_types::{Block, Certificate, Header, Height, Justification, Position};

use super::block_search::search_range;
use super::{BlockPage, Ledger, LedgerReader};
use crate::file::PAGE_BYTES;
use crate::file_id::FileId;
use crate::log::LogScanner;
use crate::{LogItem, LogOffset, RecordKind, StorageError};

/// Entries whose blocks are of one view and at most this far apart share a certificate.
const MAX_GROUP_DURATION_MS: u64 = 250;
const MAX_ANCESTOR_COUNT: u64 = 8;
const MAX_PREPARED_HEADER_COUNT: usize = 64;
/// A node adds a vote and a few batch digests to a block. The header is as long as four such shares.
const PREFIX_BYTES_PER_NODE: u32 = 192;

#[derive(Clone, Debug)]
pub struct CertifiedGroup {
    pub entry_count: usize,
    /// The reader verifies it.
    pub certificate: Arc<Certificate>,
    /// Of the checkpoint that the certificate commits.
    pub size: u64,
    /// Of the block that appended the first entry.
    pub first_header: Header,
}

/// Whether a read of a lost block can fail with `error`.
fn is_unreadable(error: &StorageError) -> bool {
    matches!(error, StorageError::MissingHistory | StorageError::DamagedBlock { .. })
        || error.is_archive_damage()
}

impl LedgerReader<'_> {
    /// Certifies the first of the ascending `positions`, and those that were appended shortly after.
    pub fn certify_first_entries(
        self,
        positions: &[Position],
    ) -> Result<CertifiedGroup, StorageError> {
        let read_header = |index: u64| {
            let header = self.iter_headers_from(positions[index as usize].0)?.next();
            header.expect("an entry has a block")
        };
        let first_header @ Header { epoch, view, timestamp_ms: first_ms, .. } = read_header(0)?;
        // A misdated header gets no vote, so it ends its view. It may have the time of any later one.
        let is_late = |index| {
            let header = read_header(index)?;
            Ok((header.epoch, header.view) != (epoch, view)
                || header.timestamp_ms.abs_diff(first_ms) > MAX_GROUP_DURATION_MS)
        };
        // A header may cost a request to the archive, so a group of one entry reads only two.
        let (mut end, count) = (1, positions.len() as u64);
        while end < count && !is_late(end)? {
            end *= 2;
        }
        let entry_count = search_range(end / 2 + 1..end.min(count), is_late)? as usize;
        let last_header =
            if entry_count == 1 { first_header } else { read_header(entry_count as u64 - 1)? };
        let certificate =
            self.find_earliest_certificate(positions[entry_count - 1].0, &last_header)?;
        // An outage has delayed the last entry's commit. The first may have committed before it.
        if entry_count > 1
            && certificate.header.timestamp_ms > first_ms.saturating_add(2 * MAX_GROUP_DURATION_MS)
        {
            let certificate = self.find_earliest_certificate(positions[0].0, &first_header)?;
            let size = self.get_claimed_size(&certificate);
            let entry_count =
                positions[..entry_count].partition_point(|position| position.0 < size);
            return Ok(CertifiedGroup { entry_count, size, certificate, first_header });
        }
        Ok(CertifiedGroup {
            entry_count,
            size: self.get_claimed_size(&certificate),
            certificate,
            first_header,
        })
    }

    /// The committed headers below `header`, descending to the parent of `first`. Empty if they are many,
    /// or if one is lost.
    pub fn list_ancestor_headers(
        self,
        header: &Header,
        first: &Header,
    ) -> Result<Vec<Header>, StorageError> {
        let distance = header.height.0.saturating_sub(first.height.0);
        if first.epoch != header.epoch || first.height.0 == 1 || distance >= MAX_ANCESTOR_COUNT {
            return Ok(Vec::new());
        }
        let parent = self.get_first_header(first.epoch, first.height.0 - 1..first.height.0);
        let headers = std::iter::once(parent)
            .chain(self.iter_headers_at(first.epoch, first.height))
            .take(distance as usize + 1);
        let is_lost = |height| self.is_block_lost((first.epoch, Height(height)));
        let mut headers = match headers.collect::<Result<Vec<_>, _>>() {
            Err(error)
                if is_unreadable(&error) && (first.height.0 - 1..header.height.0).any(is_lost) =>
            {
                Vec::new()
            }
            headers => headers?,
        };
        headers.reverse();
        Ok(headers)
    }

    /// The header of `block`, and then the `prepared` one of each while that is of the epoch and has `position`.
    pub fn list_prepared_headers(
        self,
        (epoch, mut height): BlockKey,
        position: Position,
    ) -> Result<Vec<Header>, StorageError> {
        let mut headers = Vec::new();
        loop {
            let header = self.get_first_header(epoch, height.0..height.0.saturating_add(1))?;
            headers.push(header);
            height = header.prepared.height;
            if height == Height(0)
                || header.prepared.checkpoint.size <= position.0
                || headers.len() == MAX_PREPARED_HEADER_COUNT
            {
                return Ok(headers);
            }
        }
    }

    /// `block` has appended `position`.
    fn find_earliest_certificate(
        self,
        position: u64,
        block: &Header,
    ) -> Result<Arc<Certificate>, StorageError> {
        let covers_position = |certificate: &Arc<Certificate>| {
            !certificate.header.is_recovery() && self.get_claimed_size(certificate) > position
        };
        // Taken first, so that the search below passes every block before it.
        let newest = self.ledger.get_certificate().expect("an entry is committed");
        let (mut previous, mut headers) = (None, self.iter_headers_at(block.epoch, block.height));
        while let Some(header) = headers.next() {
            let result = header.and_then(|header| {
                let is_new = previous
                    .replace(header)
                    .is_none_or(|it: Header| it.prepared != header.prepared);
                self.find_certificate_at(
                    &header,
                    is_new && header.prepared.checkpoint.size > position,
                    covers_position,
                )
            });
            match result {
                Ok(None) => {}
                Ok(Some(certificate)) => return Ok(certificate),
                // J7: no node has the certificates in a signed loss, so the first one after it is the earliest.
                Err(error) if is_unreadable(&error) => {
                    let loss_end = previous.take().and_then(|last| self.find_loss_end(&last));
                    let (epoch, height) = loss_end.ok_or(error)?;
                    headers = self.iter_headers_at(epoch, height);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(newest.as_shared().clone())
    }

    /// The first that `covers_position` of the block's justification, if it `reads_justification`, and of the
    /// certificate records after the block.
    fn find_certificate_at(
        self,
        header: &Header,
        reads_justification: bool,
        covers_position: impl Fn(&Arc<Certificate>) -> bool,
    ) -> Result<Option<Arc<Certificate>>, StorageError> {
        if reads_justification {
            match self.read_justification(header) {
                Ok(Some(certificate)) if covers_position(&certificate) => {
                    return Ok(Some(certificate));
                }
                Err(error)
                    if !is_unreadable(&error)
                        || !self.is_block_lost((header.epoch, header.prepared.height)) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
        let certificates = self.read_certificates_after(header)?.into_iter();
        Ok(certificates
            .chain(self.ledger.find_history_end_certificate(header))
            .find(covers_position))
    }

    fn is_block_lost(self, block: BlockKey) -> bool {
        self.ledger.get_lost_ranges().contains_block(block)
    }

    /// The first block after the signed loss that has the block of `header` or the next one.
    fn find_loss_end(self, header: &Header) -> Option<BlockKey> {
        let (lost, block) = (self.ledger.get_lost_ranges(), (header.epoch, header.height));
        let mut ranges = lost.get_blocks().iter();
        ranges.find(|it| it.start <= get_next_key(block) && block < it.end).map(|it| it.end)
    }

    fn get_claimed_size(self, certificate: &Certificate) -> u64 {
        let epochs = self.ledger.get_epochs();
        let claim =
            epochs.get_committee(certificate.header.epoch).and_then(|it| certificate.get_claim(it));
        claim.map_or(0, |(_, block)| block.checkpoint.size)
    }

    /// S4: the certificate that the block's justification forms with its `prepared` header.
    fn read_justification(self, header: &Header) -> Result<Option<Arc<Certificate>>, StorageError> {
        self.check_disk_access()?;
        let build_certificate = |block: &Block| {
            let Some(Justification::Votes(votes)) = block.justification.clone() else {
                return Ok(None);
            };
            let height = header.prepared.height.0;
            let header = self.get_first_header(header.epoch, height..height + 1)?;
            Ok(Some(Arc::new(Certificate { header, votes })))
        };
        // The record's checksum also covers the batches, so the signatures take its place.
        let epochs = self.ledger.get_epochs();
        let committee = epochs.get_committee(header.epoch).expect("the epoch has a block");
        let prefix_bytes = PREFIX_BYTES_PER_NODE * (committee.quorums().node_count as u32 + 4);
        if let Some(block) =
            self.ledger.read_unchecked_block(header.epoch, header.height, prefix_bytes)?
        {
            let is_intact =
                |it: &Arc<Certificate>| Certificate::clone(it).verify(committee).is_ok();
            if let Some(certificate) = build_certificate(&block)?.filter(is_intact) {
                return Ok(Some(certificate));
            }
        }
        let page = self.ledger.read_limited_blocks(header.epoch, header.height, 1, 0)?;
        page.blocks.first().map_or(Ok(None), |stored| build_certificate(&stored.block))
    }

    /// The certificate records between the block and the next committed one.
    pub fn read_certificates_after(
        self,
        header: &Header,
    ) -> Result<Vec<Arc<Certificate>>, StorageError> {
        let Some((store, offsets)) = self.ledger.locate_gap_after(header.epoch, header.height)?
        else {
            return Ok(Vec::new());
        };
        self.check_disk_access()?;
        store.log.wait_until_durable(offsets.end)?;
        store.collect_certificates(header, store.scan_gap(offsets))
    }

    /// The same for the block at `index` of `page`, which usually needs no further read.
    pub fn read_certificates_in_page(
        self,
        page: &BlockPage,
        index: usize,
    ) -> Result<Vec<Arc<Certificate>>, StorageError> {
        let header = &page.blocks[index].block.header;
        let Some((extent, bytes)) = page.gaps[index].clone() else {
            return self.read_certificates_after(header);
        };
        let store = self.ledger.find_store_of(header.epoch, header.height)?;
        let scanner = store.scan_gap(extent.offset..extent.get_end()).with_first_bytes(bytes);
        store.collect_certificates(header, scanner)
    }
}

impl Ledger {
    fn scan_gap(&self, offsets: Range<LogOffset>) -> LogScanner {
        let scanner = LogScanner::new(self.log.segments.clone(), offsets.start);
        scanner.stop_at(offsets.end).with_durable_end(offsets.end).with_read_bytes(2 * PAGE_BYTES)
    }

    /// `scanner` covers the gap after the block of `header`.
    fn collect_certificates(
        &self,
        header: &Header,
        scanner: LogScanner,
    ) -> Result<Vec<Arc<Certificate>>, StorageError> {
        let mut certificates = Vec::new();
        for item in scanner {
            match item? {
                LogItem::Record(record) if record.kind == RecordKind::Certificate => {
                    certificates.extend(decode(&record.body).ok());
                }
                LogItem::Record(_) | LogItem::TornTail(_) => {}
                // A later certificate would give the entries a later time.
                LogItem::Damage(damage) => {
                    self.store_found_damage(None, FileId::Segment(damage.start.segment));
                    return Err(StorageError::DamagedBlock {
                        epoch: header.epoch,
                        height: header.height,
                    });
                }
            }
        }
        Ok(certificates)
    }
}

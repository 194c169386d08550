//! Reads a counter file that may have unreadable pages.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use nuvale_files::is_media_error;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use crate::counter_content::has_record_in_each_slot;
use crate::counter_record::{Layout, PAGE_BYTES};
use crate::counter_writer::Slot;

/// Like [`read_pages`], with direct I/O if the file system allows it. The page cache may read many pages
/// as one unit, and then fails them all for one unreadable page.
pub(crate) fn read_file_pages(file: &File) -> io::Result<Vec<u8>> {
    let flags = fcntl_getfl(file)?;
    fcntl_setfl(file, flags | OFlags::DIRECT).ok();
    let result = read_pages(file);
    fcntl_setfl(file, flags)?;
    match result {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => read_pages(file),
        result => result,
    }
}

/// Returns zeros for an unreadable page, or its error if it may have the newest record (R2).
fn read_pages(file: &impl FileExt) -> io::Result<Vec<u8>> {
    let (mut bytes, mut media_error) = (vec![0; Layout::LONG.get_mirror_range().end], None);
    let mut unreadable_offsets = Vec::new();
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        match read_page(file, page, offset).or_else(|_| read_page(file, page, offset)) {
            Err(error) if is_media_error(&error) => {
                page.fill(0);
                unreadable_offsets.push(offset as usize);
                media_error = Some(error);
            }
            result => result?,
        }
    }
    media_error
        .filter(|_| !has_record_in_each_slot(&bytes, &unreadable_offsets))
        .map_or(Ok(bytes), Err)
}

/// Fills `page` up to the end of `file`.
fn read_page(file: &impl FileExt, page: &mut [u8], offset: u64) -> io::Result<()> {
    let (mut aligned, mut filled_bytes) = (Slot([0; _]), 0);
    while filled_bytes < page.len() {
        match file
            .read_at(&mut aligned.0[filled_bytes..page.len()], offset + filled_bytes as u64)?
        {
            0 => break,
            byte_count => filled_bytes += byte_count,
        }
    }
    page.copy_from_slice(&aligned.0[..page.len()]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use nuvale_types::limits::MAX_LOCK_SIGNATURES;
    use nuvale_types::{
        BlockId, Digest, Height, Lock, LockKind, NodeId, NodeSignature, Signature, View,
    };

    use super::*;
    use crate::Counter;
    use crate::counter_content::Content;
    use crate::counter_file::{CounterFile, FILE_NAME};
    use crate::counter_record::{MIRROR_START, Owner, RING_START, SLOT_BYTES, SLOTS_START};

    /// Fails the reads that start in the range with the error number.
    struct FaultyFile(File, Range<usize>, Errno);

    impl FileExt for FaultyFile {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            match self.1.contains(&(offset as usize)) {
                true => Err(self.2.into()),
                false => self.0.read_at(bytes, offset),
            }
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            self.0.write_at(bytes, offset)
        }
    }

    #[test]
    fn unreadable_pages_lose_the_counter_only_if_they_may_hide_the_newest_record() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = CounterFile::open(directory.path()).unwrap();
        let owner = Owner { key: Digest::ZERO, ledger_id: Digest::ZERO };
        for view in (1..=3).map(View) {
            file.write_slot((Counter { view, ..Counter::default() }, owner)).unwrap();
        }
        let read_view = |start: usize, length: usize, errno| {
            let file = File::open(directory.path().join(FILE_NAME)).unwrap();
            let bytes = read_pages(&FaultyFile(file, start..start + length, errno)).ok()?;
            Some(Content::decode(&bytes).unwrap().newest.counter.view)
        };
        let slot_pages = (SLOTS_START..SLOTS_START + 2 * SLOT_BYTES).step_by(PAGE_BYTES);
        for start in slot_pages.chain([RING_START, MIRROR_START]) {
            for errno in [Errno::IO, Errno::BADMSG, Errno::NODATA, Errno::ILSEQ] {
                let view = read_view(start, PAGE_BYTES, errno);
                assert_eq!(view, Some(View(3)), "start is {start}, errno is {errno}");
            }
        }
        for start in [0, SLOTS_START, SLOTS_START + SLOT_BYTES] {
            assert_eq!(read_view(start, SLOT_BYTES, Errno::IO), None, "start is {start}");
        }
    }

    fn build_locked_counter(view: u64, signature_count: usize) -> Counter {
        let block = BlockId { view: View(view), height: Height(1), digest: Digest::ZERO };
        let signed = NodeSignature { node_id: NodeId(1), signature: Signature([7; 64]) };
        let lock =
            Lock { block, kind: LockKind::Echoes, signatures: vec![signed; signature_count] };
        Counter { view: View(view), lock: Some(lock.into()), ..Counter::default() }
    }

    #[test]
    fn a_lock_of_any_size_survives_a_restart_and_the_loss_of_any_page() {
        let directory = tempfile::tempdir().unwrap();
        let (path, owner) = (
            directory.path().join(FILE_NAME),
            Owner { key: Digest::ZERO, ledger_id: Digest::ZERO },
        );
        for (view, signature_count) in (1..).zip([5, 53, 54, MAX_LOCK_SIGNATURES, 67, 5]) {
            let expected = build_locked_counter(view, signature_count);
            let mut file = CounterFile::open(directory.path()).unwrap();
            file.write_slot((expected.clone(), owner)).unwrap();
            let mut bytes = read_pages(&File::open(&path).unwrap()).unwrap();
            for start in (SLOTS_START..bytes.len()).step_by(PAGE_BYTES) {
                bytes[start + 100] ^= 1;
                assert_eq!(
                    Content::decode(&bytes).unwrap().newest.counter,
                    expected,
                    "start is {start}"
                );
                bytes[start + 100] ^= 1;
            }
        }
    }

    #[test]
    fn no_counter_returns_from_the_other_layout_once_the_slots_and_the_mirror_are_erased() {
        let owner = Owner { key: Digest::ZERO, ledger_id: Digest::ZERO };
        for (signature_counts, layout) in
            [([5, 5, 67, 67], Layout::LONG), ([67, 67, 5, 5], Layout::SHORT)]
        {
            for writes_per_start in [1, 4] {
                let directory = tempfile::tempdir().unwrap();
                let counters = Vec::from_iter(
                    (1..).zip(signature_counts).map(|(view, it)| build_locked_counter(view, it)),
                );
                for chunk in counters.chunks(writes_per_start) {
                    let mut file = CounterFile::open(directory.path()).unwrap();
                    chunk.iter().for_each(|it| file.write_slot((it.clone(), owner)).unwrap());
                }
                let file = File::open(directory.path().join(FILE_NAME)).unwrap();
                let mut bytes = read_pages(&file).unwrap();
                bytes[layout.get_slot_range(0).start..layout.get_slot_range(1).end].fill(0);
                bytes[layout.get_mirror_range()].fill(0);
                let view = Content::decode(&bytes).map(|it| it.newest.counter.view);
                assert_eq!(view, None, "signature_counts is {signature_counts:?}");
            }
        }
    }

    #[test]
    fn a_torn_lock_leaves_the_previous_counter_and_an_unreadable_long_slot_loses_it() {
        let directory = tempfile::tempdir().unwrap();
        let (path, owner) = (
            directory.path().join(FILE_NAME),
            Owner { key: Digest::ZERO, ledger_id: Digest::ZERO },
        );
        let mut file = CounterFile::open(directory.path()).unwrap();
        let counters =
            [(1, 5), (2, 67), (3, 67)].map(|(view, count)| build_locked_counter(view, count));
        counters.iter().for_each(|counter| file.write_slot((counter.clone(), owner)).unwrap());
        let mut bytes = read_pages(&File::open(&path).unwrap()).unwrap();
        let slot = Layout::LONG.get_slot_range(Content::decode(&bytes).unwrap().newest_slot_index);
        for start in
            slot.clone().step_by(Layout::LONG.copy_bytes).chain([Layout::LONG.mirror_start])
        {
            bytes[start + PAGE_BYTES..][..PAGE_BYTES].fill(0);
        }
        assert_eq!(Content::decode(&bytes).unwrap().newest.counter, counters[1]);
        read_pages(&FaultyFile(File::open(&path).unwrap(), slot, Errno::IO)).unwrap_err();
    }

    #[test]
    fn a_mirror_from_before_a_lost_counter_does_not_hide_the_current_mirror() {
        for old_signature_count in [5, 67] {
            let directory = tempfile::tempdir().unwrap();
            let (path, owner) = (
                directory.path().join(FILE_NAME),
                Owner { key: Digest::ZERO, ledger_id: Digest::ZERO },
            );
            let mut file = CounterFile::open(directory.path()).unwrap();
            (1..=20).for_each(|view| {
                file.write_slot((build_locked_counter(view, old_signature_count), owner)).unwrap()
            });
            drop(file);
            let writer = File::options().write(true).open(&path).unwrap();
            for layout in Layout::ALL {
                for index in 0..2 {
                    let range = layout.get_slot_range(index);
                    writer.write_all_at(&vec![0; range.len()], range.start as u64).unwrap();
                }
            }
            let mut file = CounterFile::open(directory.path()).unwrap();
            assert!(file.stored.is_none());
            (30..=33)
                .for_each(|view| file.write_slot((build_locked_counter(view, 5), owner)).unwrap());
            let mut bytes = read_pages(&File::open(&path).unwrap()).unwrap();
            let slot =
                Layout::SHORT.get_slot_range(Content::decode(&bytes).unwrap().newest_slot_index);
            bytes[slot].fill(0);
            let counter = Content::decode(&bytes).unwrap().newest.counter;
            assert_eq!(
                (counter.view, counter.has_lost_state),
                (View(33), false),
                "old_signature_count is {old_signature_count}"
            );
        }
    }
}

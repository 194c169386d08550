//! Reads objects that have timed out on another thread, so that the archiver does not wait for them again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crate::ArchiveFault;
use crate::archive::Archive;
use crate::file_id::FileId;

#[derive(Default)]
pub(super) struct SlowObjects {
    files: VecDeque<FileId>,
    /// Returns whether a read of the first of `files` has timed out. A stop does not wait for it.
    probe: Option<JoinHandle<bool>>,
}

impl SlowObjects {
    pub fn contains_file(&self, file: FileId) -> bool {
        self.files.contains(&file)
    }

    /// Adds `file` if `fault` is a timeout.
    pub fn record_fault(&mut self, file: FileId, fault: Option<ArchiveFault>) {
        if fault == Some(ArchiveFault::Slow) && !self.contains_file(file) {
            self.files.push_back(file);
        }
    }

    /// Removes a file whose probe has got any response, and starts the next probe. Does not block.
    pub fn advance_probe(&mut self, archive: &Arc<Archive>) {
        if let Some(probe) = self.probe.take_if(|probe| probe.is_finished()) {
            let file = self.files.pop_front();
            self.files.extend(file.filter(|_| probe.join().unwrap_or(false)));
        }
        let Some(&file) = self.files.front().filter(|_| self.probe.is_none()) else { return };
        let (offset, archive) = (archive.damaged_files.lock().get(&file).copied(), archive.clone());
        let is_slow = move || {
            let error = offset.and_then(|offset| archive.open_file(file).read(offset, 0).err());
            error.is_some_and(|error| error.fault == ArchiveFault::Slow)
        };
        // After a failed spawn, the next call tries again.
        self.probe = thread::Builder::new().name("archive-probe".into()).spawn(is_slow).ok();
    }
}

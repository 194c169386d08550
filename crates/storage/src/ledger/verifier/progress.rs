//! J5: the files that a verification has read. They are saved, so that a restart does not repeat days of reading.
//!
//! A saved file counts only if it is still the same file: a local one has the same inode and change time, and an
//! object the same archive and branch. A wipe, a join and a restore therefore each leave nothing that counts.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::Digest;

use crate::archive::{Branch, FileSet};
use crate::envelope::FileKind;
use crate::file_id::FileId;
use crate::{Ledger, StorageError, file};

const DIRECTORY_NAME: &str = "index/verifications";
const FILE_KIND: FileKind = FileKind::new(b"NUVALVER", 1);

/// The inode of a local segment, and the seconds and nanoseconds of its last change, which no program can set.
type Fingerprint = (u64, i64, i64);

/// What identifies a file in both tiers before it is read.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct FileIdentity {
    fingerprint: Option<Fingerprint>,
    branch: Branch,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct PartProgress {
    archive_url: Option<String>,
    files: FileSet,
    /// By segment.
    fingerprints: HashMap<u32, Fingerprint>,
}

/// By log ID.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VerifiedFiles(HashMap<u64, PartProgress>);

impl Ledger {
    pub(super) fn identify_file(&self, file: FileId) -> Result<FileIdentity, StorageError> {
        let path = file.as_segment().map(|_| self.tiers().get_path(file));
        let metadata = path.map_or(Ok(None), |path| file::find_metadata(&path))?;
        Ok(FileIdentity {
            fingerprint: metadata.map(|it| (it.ino(), it.ctime(), it.ctime_nsec())),
            branch: self.tiers().get_archived_files().find_branch(file).unwrap_or(Branch::ROOT),
        })
    }

    /// Damage suggests more that nothing has read, and a restart forgets damage that is repaired.
    pub(in crate::ledger) fn remove_saved_verifications(&self) -> Result<(), StorageError> {
        file::remove_directory(&self.space().directory.join(DIRECTORY_NAME))
    }

    fn find_archive_url(&self) -> Option<String> {
        self.tiers().archive.as_ref().map(|archive| archive.get_url())
    }
}

fn get_path(ledger: &Ledger, name: &str) -> PathBuf {
    ledger.space().directory.join(DIRECTORY_NAME).join(name)
}

impl VerifiedFiles {
    pub fn contains_file(&self, store: &Ledger, file: FileId) -> bool {
        self.0.get(&store.log.segments.log_id.0).is_some_and(|part| part.files.contains(file))
    }

    pub fn insert_file(&mut self, store: &Ledger, file: FileId, identity: FileIdentity) {
        let part = self.0.entry(store.log.segments.log_id.0).or_default();
        part.archive_url = store.find_archive_url();
        part.files.insert(file, identity.branch);
        part.fingerprints.extend(file.as_segment().zip(identity.fingerprint));
    }

    pub fn replace_if_empty(&mut self, saved: Self) {
        if self.0.is_empty() {
            *self = saved;
        }
    }

    pub fn save(&self, ledger: &Ledger, name: &str, nonce: Digest) -> Result<(), StorageError> {
        let path = get_path(ledger, name);
        file::create_directory(path.parent().expect("the path has a directory"))?;
        file::write_atomically(&path, &FILE_KIND.encode(&(nonce, self)))
    }

    /// The saved files of the verification `nonce` that are unchanged. An unusable list is empty.
    pub fn load(ledger: &Ledger, name: &str, nonce: Digest) -> Result<Self, StorageError> {
        let path = get_path(ledger, name);
        let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
        let saved = FILE_KIND.decode::<(Digest, Self)>(&bytes, &path).ok().flatten();
        let Some((_, saved)) = saved.filter(|(saved_nonce, _)| *saved_nonce == nonce) else {
            return Ok(Self::default());
        };
        let mut unchanged = Self::default();
        for store in ledger.iter_stores() {
            let part = saved.0.get(&store.log.segments.log_id.0);
            let Some(part) = part.filter(|it| it.archive_url == store.find_archive_url()) else {
                continue;
            };
            for file in part.files.iter_files() {
                let identity = FileIdentity {
                    fingerprint: file
                        .as_segment()
                        .and_then(|it| part.fingerprints.get(&it).copied()),
                    branch: part.files.find_branch(file).expect("the set has the file"),
                };
                if store.identify_file(file)? == identity {
                    unchanged.insert_file(store, file, identity);
                }
            }
        }
        Ok(unchanged)
    }
}

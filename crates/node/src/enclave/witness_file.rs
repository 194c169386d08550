//! R2: stores the [`CounterWitness`] in the data directory, on a thread of its own.
//!
//! The file has two slots that are overwritten in turn, so a torn write leaves the previous witness.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use nuvale_api::files::{is_out_of_space, sync_parent};
use nuvale_consensus::CounterWitness;
use nuvale_types::Digest;
use nuvale_types::encoding::{decode, decode_prefix, encode};
use parking_lot::{Condvar, Mutex};

const FILE_NAME: &str = "counter.witness";
const MAGIC: [u8; 8] = *b"NUVALWI1";
const SLOT_BYTES: usize = CounterWitness::MAX_BYTES.next_multiple_of(4096);
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The newest intact slot of the file.
#[derive(Clone)]
pub struct StoredWitness {
    path: PathBuf,
    write_count: u64,
    pub witness: Option<CounterWitness>,
}

impl StoredWitness {
    /// A missing or damaged file has no witness, like a new data directory.
    pub fn read_file(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let bytes = fs::read(&path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {path:?}, so it shows no old counter");
            }
            Vec::new()
        });
        let newest = bytes.chunks(SLOT_BYTES).filter_map(decode_slot).max_by_key(|slot| slot.0);
        let (write_count, witness) = newest.unzip();
        Self { path, write_count: write_count.unwrap_or(0), witness }
    }
}

fn encode_slot(write_count: u64, witness: &CounterWitness) -> Vec<u8> {
    let content = encode(&(MAGIC, write_count, witness));
    encode(&(Digest::hash_parts(&[&content]), content))
}

fn decode_slot(mut bytes: &[u8]) -> Option<(u64, CounterWitness)> {
    let (digest, content): (Digest, Vec<u8>) = decode_prefix(&mut bytes).ok()?;
    (digest == Digest::hash_parts(&[&content])).then_some(())?;
    let (magic, write_count, witness): ([u8; 8], _, _) = decode(&content).ok()?;
    (magic == MAGIC).then_some((write_count, witness))
}

/// Numbers the witnesses that a [`WitnessWriter`] has taken, from 1.
pub type WitnessVersion = u64;

#[derive(Default)]
struct WriteQueue {
    /// A witness replaces an earlier one that is not being written yet.
    unwritten: Option<CounterWitness>,
    newest_version: WitnessVersion,
    durable_version: WitnessVersion,
    /// Whether the end of the next write must wake the consensus thread.
    is_awaited: bool,
    is_closed: bool,
}

pub struct WitnessWriter(Arc<(Mutex<WriteQueue>, Condvar)>);

impl WitnessWriter {
    /// `on_stored` gets a failure, and the end of each awaited write.
    pub fn start(
        stored: StoredWitness,
        on_stored: impl Fn(anyhow::Result<()>) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let shared = Arc::<(Mutex<WriteQueue>, Condvar)>::default();
        let writer = Self(shared.clone());
        let write_until_failure = move || {
            let result = write_witnesses(&stored, &shared, &on_stored);
            if let Err(error) = result.with_context(|| format!("cannot write {:?}", stored.path)) {
                on_stored(Err(error));
            }
        };
        (std::thread::Builder::new().name("counter-witness".into()).spawn(write_until_failure))
            .context("cannot start the thread that writes the counter's witness")?;
        Ok(writer)
    }

    pub fn store_witness(&self, witness: &CounterWitness) -> WitnessVersion {
        let mut queue = self.0.0.lock();
        queue.unwritten = Some(witness.clone());
        queue.newest_version += 1;
        let version = queue.newest_version;
        drop(queue);
        self.0.1.notify_one();
        version
    }

    /// If it returns false, a call of `on_stored` follows.
    pub fn poll_durability(&self, version: WitnessVersion) -> bool {
        let mut queue = self.0.0.lock();
        let is_durable = queue.durable_version >= version;
        queue.is_awaited |= !is_durable;
        is_durable
    }
}

impl Drop for WitnessWriter {
    fn drop(&mut self) {
        self.0.0.lock().is_closed = true;
        self.0.1.notify_one();
    }
}

fn write_witnesses(
    stored: &StoredWitness,
    (queue, changed): &(Mutex<WriteQueue>, Condvar),
    on_stored: &impl Fn(anyhow::Result<()>),
) -> io::Result<()> {
    let (mut file, mut write_count) = (None, stored.write_count);
    loop {
        let mut state = queue.lock();
        changed.wait_while(&mut state, |it| it.unwritten.is_none() && !it.is_closed);
        let Some(witness) = state.unwritten.take().filter(|_| !state.is_closed) else {
            return Ok(());
        };
        let version = state.newest_version;
        drop(state);
        match write_slot(&mut file, &stored.path, write_count + 1, &witness) {
            // R5.
            Err(error) if is_out_of_space(&error) => {
                queue.lock().unwritten.get_or_insert(witness);
                std::thread::sleep(FULL_DISK_RETRY_INTERVAL);
                continue;
            }
            result => result?,
        }
        write_count += 1;
        let mut state = queue.lock();
        state.durable_version = version;
        if std::mem::take(&mut state.is_awaited) {
            drop(state);
            on_stored(Ok(()));
        }
    }
}

fn write_slot(
    file: &mut Option<File>,
    path: &Path,
    write_count: u64,
    witness: &CounterWitness,
) -> io::Result<()> {
    let file = match file {
        Some(file) => file,
        None => file.insert(open_allocated_file(path)?),
    };
    file.write_all_at(&encode_slot(write_count, witness), write_count % 2 * SLOT_BYTES as u64)?;
    file.sync_data()
}

/// Writes both slots of a new file, so that later writes need no space and no update of its metadata.
fn open_allocated_file(path: &Path) -> io::Result<File> {
    nuvale_storage::check_data_directory();
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let length = file.metadata()?.len();
    file.write_all_at(&vec![0; (2 * SLOT_BYTES).saturating_sub(length as usize)], length)?;
    // The next write overwrites the older slot, and a killed process may have left the newer one in the page cache.
    file.sync_all()?;
    sync_parent(path)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use nuvale_types::NodeId;
    use nuvale_types::fixtures::derive_enclave_key;

    use super::*;

    #[test]
    fn the_newest_witness_survives_a_restart_and_a_torn_write_leaves_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        let witnesses = [0, 1, 2].map(|id| {
            CounterWitness::from_stored(None, derive_enclave_key(NodeId(id)).public_key())
        });
        for witness in &witnesses {
            let (sender, receiver) = crossbeam_channel::unbounded();
            let on_stored = move |result| drop(sender.send(result));
            let writer =
                WitnessWriter::start(StoredWitness::read_file(directory.path()), on_stored);
            let writer = writer.unwrap();
            if !writer.poll_durability(writer.store_witness(witness)) {
                receiver.recv().unwrap().unwrap();
            }
            assert_eq!(StoredWitness::read_file(directory.path()).witness.as_ref(), Some(witness));
        }
        let file = File::options().write(true).open(directory.path().join(FILE_NAME)).unwrap();
        file.write_all_at(b"torn", SLOT_BYTES as u64 + 50).unwrap();
        assert_eq!(
            StoredWitness::read_file(directory.path()).witness.as_ref(),
            Some(&witnesses[1])
        );
    }
}

//! Serves the signing rules over sockets, and makes the counter durable before each response.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;

use nuvale_types::{Digest, Epoch, LedgerId, SigningKey, View};
use parking_lot::Mutex;

use crate::counter_file::{CounterFile, FILE_NAME, Owner};
use crate::{Counter, Request, Response, Signer, read_frame, write_frame};

/// Connections may be served concurrently, so that a proposal never waits for a vote's fsync.
pub struct Enclave {
    signer: Mutex<Signer>,
    /// The file and the counter in it. Locked before `signer`.
    storage: Mutex<(CounterFile, Option<(Counter, Owner)>)>,
    durable_view: Mutex<Option<(Epoch, View)>>,
    owner: Owner,
}

impl Enclave {
    /// A counter of another key or ledger is an error of kind `InvalidData`.
    pub fn open(
        key: SigningKey,
        ledger_id: LedgerId,
        is_test_ledger: bool,
        counter_directory: &Path,
    ) -> io::Result<Self> {
        let (file, stored) = CounterFile::open(counter_directory)?;
        let owner = Owner::new(key.public_key(), ledger_id);
        if let Some(mismatch) = stored.and_then(|stored| describe_mismatch(stored, owner)) {
            let message = format!("{} {mismatch}", counter_directory.join(FILE_NAME).display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let stored_counter = stored.map(|(counter, _)| counter);
        Ok(Self {
            signer: Mutex::new(Signer::new(key, ledger_id, is_test_ledger, stored_counter)),
            storage: Mutex::new((file, stored)),
            durable_view: Mutex::new(None),
            owner,
        })
    }

    /// True for a counter of version 0.1.0 until it first moves.
    pub fn is_counter_unowned(&self) -> bool {
        self.storage.lock().1.is_some_and(|(_, owner)| owner.key == Digest::ZERO)
    }

    pub fn disable_direct_io(&self) -> io::Result<()> {
        self.storage.lock().0.disable_direct_io()
    }

    /// Answers requests until the host disconnects or sends a malformed frame. An error is a failed
    /// write of the counter, after which the process must exit (R5).
    pub fn serve_connection(&self, stream: &UnixStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        while let Ok(request) = read_frame(&mut reader) {
            if write_frame(stream, &self.handle_request(&request)?).is_err() {
                break;
            }
        }
        Ok(())
    }

    fn handle_request(&self, request: &Request) -> io::Result<Response> {
        let response = self.signer.lock().handle_request(request);
        let is_covered = match request {
            // E4: a proposal needs only its view on disk.
            Request::Propose(header) => {
                *self.durable_view.lock() >= Some((header.epoch, header.view))
            }
            // E6: the test switch does not move the counter.
            Request::SignAnything(_) => true,
            _ => false,
        };
        if !is_covered {
            self.persist_counter()?;
        }
        Ok(response)
    }

    fn persist_counter(&self) -> io::Result<()> {
        let (file, stored) = &mut *self.storage.lock();
        let counter = *self.signer.lock().counter();
        if stored.is_none_or(|(stored_counter, _)| stored_counter != counter) {
            file.write(&counter, &self.owner)?;
            *stored = Some((counter, self.owner));
        }
        *self.durable_view.lock() = Some((counter.epoch, counter.view));
        Ok(())
    }
}

/// A counter that has signed nothing may change its ledger, as after a correction of the genesis.
fn describe_mismatch((counter, stored): (Counter, Owner), actual: Owner) -> Option<String> {
    let is_other = |stored, actual| stored != Digest::ZERO && stored != actual;
    let has_signed =
        counter.last_vote.is_some() || (counter.epoch, counter.view) != Default::default();
    if is_other(stored.key, actual.key) {
        return Some(format!(
            "belongs to the public key {}, and the enclave has {}",
            stored.key, actual.key
        ));
    }
    (has_signed && is_other(stored.ledger_id, actual.ledger_id)).then(|| {
        format!(
            "belongs to ledger {}, and the enclave has ledger {}",
            stored.ledger_id, actual.ledger_id
        )
    })
}

//! E8: a vote and its attachment are durable together, or not at all.

use std::fs;
use std::os::unix::net::UnixStream;

use nuvale_enclave::{
    ATTACHMENT_OVERHEAD_BYTES, Enclave, MAX_ATTACHMENT_BYTES, RETAINED_ATTACHMENT_BYTES, Request,
    Response, create_counter, read_counter, read_frame, write_frame,
};
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::{
    BlockRef, Checkpoint, Digest, Epoch, FORMAT_VERSION, Header, Height, NodeId, View,
};
use tempfile::TempDir;

struct CounterDirectory(TempDir);

impl CounterDirectory {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        create_counter(directory.path(), derive_enclave_key(NodeId(0)).public_key()).unwrap();
        Self(directory)
    }

    /// Starts an enclave for one vote. Returns whether it signs.
    fn cast_vote(&self, view: u64, attachment: &[u8]) -> bool {
        let (digest, checkpoint) = (Digest::ZERO, Checkpoint::empty());
        let header = Header {
            format_version: FORMAT_VERSION,
            ledger_id: digest,
            epoch: Epoch(0),
            view: View(view),
            height: Height(1),
            parent: digest,
            batch_list_digest: digest,
            checkpoint,
            prepared: BlockRef { height: Height(0), digest, checkpoint },
            timestamp_ms: 0,
        };
        let enclave =
            Enclave::open(derive_enclave_key(NodeId(0)), digest, false, self.0.path()).unwrap();
        let (host, server) = UnixStream::pair().unwrap();
        let thread = std::thread::spawn(move || enclave.serve_connection(&server));
        write_frame(&host, &Request::Vote { headers: vec![header], vote_count: 1 }).unwrap();
        let response = borsh::to_writer(&host, attachment).and_then(|()| read_frame(host));
        thread.join().unwrap().unwrap();
        matches!(response, Ok(Response::Signed { .. }))
    }

    /// The counter's view and the attachments.
    fn read_state(&self) -> (u64, Vec<Vec<u8>>) {
        let (counter, attachments) = read_counter(self.0.path()).unwrap().unwrap();
        (counter.view.0, attachments)
    }

    fn edit_file(&self, edit: impl FnOnce(&mut Vec<u8>)) {
        let path = self.0.path().join("counter");
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn the_newest_attachments_outlast_restarts_in_a_file_of_bounded_length() {
    let (directory, mut sent) = (CounterDirectory::new(), Vec::new());
    for (view, length) in (1..50).zip([MAX_ATTACHMENT_BYTES, 1, 700_000, 3584].into_iter().cycle())
    {
        sent.push(vec![view as u8; length]);
        assert!(directory.cast_vote(view, &sent[sent.len() - 1]));
        let mut total_bytes = 0;
        let retained = sent.iter().rev().take_while(|attachment| {
            total_bytes += attachment.len() + ATTACHMENT_OVERHEAD_BYTES;
            total_bytes <= RETAINED_ATTACHMENT_BYTES
        });
        let (stored_view, attachments) = directory.read_state();
        assert!(
            stored_view == view && attachments.ends_with(&sent[sent.len() - retained.count()..]),
            "view {view}"
        );
    }
    directory.edit_file(|bytes| assert!(bytes.len() < 7 << 20));
}

#[test]
fn a_torn_attachment_takes_its_vote_with_it_for_good() {
    let directory = CounterDirectory::new();
    assert!(directory.cast_vote(1, b"first") && directory.cast_vote(3, &[7; 10_000]));
    let flip_bit = || directory.edit_file(|bytes| bytes[5 * 4096] ^= 1);
    flip_bit();
    assert_eq!(directory.read_state(), (1, vec![b"first".to_vec()]));
    assert!(directory.cast_vote(2, b""));
    flip_bit();
    assert_eq!(directory.read_state().0, 2);
}

#[test]
fn a_refused_or_oversized_request_stores_nothing() {
    let directory = CounterDirectory::new();
    assert!(directory.cast_vote(2, b"kept"));
    assert!(!directory.cast_vote(1, b"stale view"));
    assert!(!directory.cast_vote(3, &vec![0; MAX_ATTACHMENT_BYTES + 1]));
    assert_eq!(directory.read_state(), (2, vec![b"kept".to_vec()]));
}

#[test]
fn an_attachment_cannot_imitate_a_record() {
    let [directory, forger] = [(); 2].map(|()| CounterDirectory::new());
    (0..20).for_each(|_| assert!(forger.cast_vote(1, b"old")));
    forger.edit_file(|bytes| assert!(directory.cast_vote(9, &bytes[512..])));
    assert_eq!(directory.read_state().0, 9);
}

#[test]
fn either_slot_leads_to_the_ring() {
    for slot_index in 0..2 {
        let directory = CounterDirectory::new();
        assert!(directory.cast_vote(1, b"block"));
        directory.edit_file(|bytes| bytes[slot_index * 4096 + 20] ^= 1);
        assert_eq!(directory.read_state(), (1, vec![b"block".to_vec()]));
    }
}

#[test]
fn the_first_write_leaves_no_old_counter_for_an_earlier_release() {
    for attachment in [&b""[..], b"block"] {
        let directory = CounterDirectory::new();
        directory.edit_file(|bytes| {
            bytes[..8].copy_from_slice(b"nuvcnt01");
            bytes[376..416].fill(0);
            let digest = Digest::hash_parts(&[&bytes[..480]]);
            bytes[480..512].copy_from_slice(&digest.0);
            bytes.extend_from_within(..4096);
        });
        assert!(directory.cast_vote(1, attachment));
        assert_eq!(directory.read_state().0, 1);
        directory.edit_file(|bytes| {
            assert!(bytes.chunks(4096).take(2).all(|slot| slot.starts_with(b"nuvcnt02")))
        });
    }
}

//! The counter files of earlier releases, and the attachments that release 0.3.0 left in them (E8).

use std::fs;
use std::os::unix::net::UnixStream;

use nuvale_enclave::fixtures::{encode_first_slot, encode_ring_file};
use nuvale_enclave::{Counter, Enclave, Request, Response, read_counter, read_frame, write_frame};
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::{Digest, Epoch, NodeId, View};
use tempfile::TempDir;

const PAGE_BYTES: usize = 4096;
const SECRET: Digest = Digest([1; 32]);

struct CounterDirectory(TempDir);

impl CounterDirectory {
    fn new(bytes: &[u8]) -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("counter"), bytes).unwrap();
        Self(directory)
    }

    /// Starts an enclave for one request, and returns the file's bytes afterward.
    fn apply_request(&self, request: &Request) -> Vec<u8> {
        let enclave =
            Enclave::open(derive_enclave_key(NodeId(0)), Digest::ZERO, false, self.0.path())
                .unwrap();
        let (host, server) = UnixStream::pair().unwrap();
        let thread = std::thread::spawn(move || enclave.serve_connection(&server));
        write_frame(&host, request).unwrap();
        assert!(!matches!(read_frame(host).unwrap(), Response::Refused(_)));
        thread.join().unwrap().unwrap();
        fs::read(self.0.path().join("counter")).unwrap()
    }

    fn read_state(&self) -> (Counter, Vec<Vec<u8>>) {
        read_counter(self.0.path()).unwrap().unwrap()
    }
}

fn build_counter(view: u64) -> Counter {
    Counter { view: View(view), ..Counter::default() }
}

#[test]
fn a_conversion_keeps_the_counter_and_the_attachments_wherever_it_is_interrupted() {
    let old = encode_ring_file(SECRET, &[(build_counter(1), b"a"), (build_counter(2), b"b")]);
    let expected = (build_counter(2), vec![b"a".to_vec(), b"b".to_vec()]);
    let directory = CounterDirectory::new(&old);
    assert_eq!(directory.read_state(), expected);
    let new = directory.apply_request(&Request::CheckWrite { max_age_ms: 0 });
    // The older legacy slot is the first one, so the guards are written in the order of their offsets.
    for written_bytes in [0, 100, PAGE_BYTES, PAGE_BYTES + 100, 2 * PAGE_BYTES] {
        let (mut bytes, unwritten) = (new.clone(), written_bytes..2 * PAGE_BYTES);
        bytes[unwritten.clone()].copy_from_slice(&old[unwritten]);
        assert_eq!(CounterDirectory::new(&bytes).read_state(), expected, "{written_bytes} bytes");
    }
}

#[test]
fn the_activation_of_new_keys_keeps_the_attachments() {
    let old = encode_ring_file(SECRET, &[(build_counter(1), b"a"), (build_counter(2), b"b")]);
    let (directory, key) = (CounterDirectory::new(&old), derive_enclave_key(NodeId(1)));
    nuvale_enclave::reset_counter(directory.0.path(), key.public_key(), || Ok(())).unwrap();
    assert_eq!(directory.read_state(), (Counter::default(), vec![b"a".to_vec(), b"b".to_vec()]));
}

#[test]
fn a_torn_attachment_takes_its_vote_with_it_for_good() {
    let votes = [(build_counter(1), &b"first"[..]), (build_counter(3), &[7; 10_000])];
    let mut bytes = encode_ring_file(SECRET, &votes);
    bytes[5 * PAGE_BYTES] ^= 1;
    let directory = CounterDirectory::new(&bytes);
    assert_eq!(directory.read_state(), (build_counter(1), vec![b"first".to_vec()]));
    let mut bytes = directory.apply_request(&Request::Report { epoch: Epoch(0), view: View(2) });
    bytes[5 * PAGE_BYTES] ^= 1;
    let (counter, _) = CounterDirectory::new(&bytes).read_state();
    assert_eq!((counter.view, counter.has_lost_state), (View(2), false));
}

#[test]
fn an_attachment_cannot_imitate_a_record() {
    let forged = encode_ring_file(Digest([2; 32]), &vec![(build_counter(1), &b"old"[..]); 20]);
    let bytes = encode_ring_file(SECRET, &[(build_counter(9), &forged[512..])]);
    assert_eq!(CounterDirectory::new(&bytes).read_state().0, build_counter(9));
}

#[test]
fn either_slot_leads_to_the_ring() {
    for slot_index in 0..2 {
        let mut bytes = encode_ring_file(SECRET, &[(build_counter(1), b"block")]);
        bytes[slot_index * PAGE_BYTES + 20] ^= 1;
        let expected = (build_counter(1), vec![b"block".to_vec()]);
        assert_eq!(CounterDirectory::new(&bytes).read_state(), expected);
    }
}

#[test]
fn the_first_write_leaves_no_old_counter_for_an_earlier_release() {
    let first_file = [1, 2].map(|count| encode_first_slot(count, build_counter(count))).concat();
    for old in [first_file, encode_ring_file(SECRET, &[(build_counter(2), b"block")])] {
        let directory = CounterDirectory::new(&old);
        let bytes = directory.apply_request(&Request::Report { epoch: Epoch(0), view: View(3) });
        assert_eq!(directory.read_state().0.view, View(3));
        for slot in bytes.chunks(PAGE_BYTES).take(2) {
            let counter: Counter = borsh::BorshDeserialize::deserialize(&mut &slot[16..]).unwrap();
            assert!(slot.starts_with(b"nuvcnt01") && counter.has_lost_state);
            assert_eq!(slot[416..448], [0xff; 32], "the owner's key");
        }
    }
}

#[test]
fn a_counter_that_an_earlier_release_has_overwritten_is_lost_state() {
    let ring_file = encode_ring_file(SECRET, &[(build_counter(2), b"block")]);
    let converted =
        CounterDirectory::new(&ring_file).apply_request(&Request::CheckWrite { max_age_ms: 0 });
    for mut bytes in [ring_file, converted] {
        let counter = Counter { has_lost_state: true, ..build_counter(5) };
        bytes[..PAGE_BYTES].copy_from_slice(&encode_first_slot(1, counter));
        assert!(CounterDirectory::new(&bytes).read_state().0.has_lost_state);
    }
}

#[test]
fn an_interrupted_conversion_by_release_0_3_0_is_no_lost_state() {
    let mut bytes = encode_ring_file(SECRET, &[]);
    bytes[..PAGE_BYTES].copy_from_slice(&encode_first_slot(1, Counter::default()));
    assert_eq!(CounterDirectory::new(&bytes).read_state().0, Counter::default());
}

//! What the counter file holds after a restart, observed through the enclave's socket.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::Path;

use nuvale_enclave::{
    Counter, Enclave, Request, Response, create_counter, read_frame, write_frame,
};
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::{Digest, Epoch, NodeId, View};
use tempfile::TempDir;

const PAGE_BYTES: usize = 4096;

fn open_enclave(directory: &Path) -> std::io::Result<Enclave> {
    Enclave::open(derive_enclave_key(NodeId(0)), Digest::ZERO, false, directory)
}

/// Starts an enclave, has it serve the bytes that `write_request` sends, and stops it.
fn run_enclave(
    directory: &Path,
    write_request: impl FnOnce(&UnixStream),
) -> std::io::Result<Response> {
    let (host, server) = UnixStream::pair()?;
    write_request(&host);
    host.shutdown(Shutdown::Write)?;
    open_enclave(directory)?.serve_connection(&server)?;
    drop(server);
    read_frame(host)
}

fn call_enclave(directory: &Path, request: Request) -> Response {
    run_enclave(directory, |host| write_frame(host, &request).unwrap()).unwrap()
}

fn read_counter(directory: &Path) -> Counter {
    match call_enclave(directory, Request::GetCounter) {
        Response::Counter(counter) => *counter,
        response => panic!("{response:?}"),
    }
}

/// A counter that was created, and then written once for each view up to `last_view`.
fn build_counter(last_view: u64) -> TempDir {
    let directory = TempDir::new().unwrap();
    create_counter(directory.path(), derive_enclave_key(NodeId(0)).public_key()).unwrap();
    for view in (1..=last_view).map(View) {
        call_enclave(directory.path(), Request::Report { epoch: Epoch(0), view });
    }
    directory
}

/// The file before and after the write of `view`, and the slot that the write has changed.
fn record_write(view: u64) -> (Vec<u8>, Vec<u8>, Range<usize>) {
    let directory = build_counter(view - 1);
    let read_file = || fs::read(directory.path().join("counter")).unwrap();
    let before = read_file();
    call_enclave(directory.path(), Request::Report { epoch: Epoch(0), view: View(view) });
    let after = read_file();
    let pages = || before.chunks(PAGE_BYTES).zip(after.chunks(PAGE_BYTES));
    let first_page = pages().position(|(old, new)| old != new).unwrap();
    let page_count = pages().skip(first_page).take_while(|(old, new)| old != new).count();
    (before, after, first_page * PAGE_BYTES..(first_page + page_count) * PAGE_BYTES)
}

/// The view of the counter in `bytes`, and whether it has lost state.
fn decode_file(bytes: &[u8]) -> (u64, bool) {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("counter"), bytes).unwrap();
    let counter = read_counter(directory.path());
    (counter.view.0, counter.has_lost_state)
}

#[test]
fn the_newest_counter_survives_a_restart() {
    for last_view in 0..4 {
        let counter = read_counter(build_counter(last_view).path());
        assert_eq!((counter.view, counter.has_lost_state), (View(last_view), false));
    }
}

#[test]
fn a_torn_write_leaves_the_previous_counter() {
    for view in [2, 3] {
        let (mut bytes, after, written) = record_write(view);
        let prefix = written.start..written.start + 100;
        bytes[prefix.clone()].copy_from_slice(&after[prefix]);
        assert_eq!(decode_file(&bytes), (view - 1, false));
        bytes[written].fill(0xa5);
        assert_eq!(decode_file(&bytes), (view - 1, false));
    }
}

#[test]
fn damage_to_any_page_of_a_completed_write_leaves_the_newest_counter() {
    for view in [2, 3] {
        let (before, mut after, written) = record_write(view);
        // The mirror lags, as release 0.4.0 could leave it, so only the slot has the newest counter.
        after[written.end..].copy_from_slice(&before[written.end..]);
        for offset in written.step_by(PAGE_BYTES) {
            let mut bytes = after.clone();
            bytes[offset + 20] ^= 1;
            assert_eq!(decode_file(&bytes), (view, false));
            bytes[offset..][..PAGE_BYTES].fill(0);
            assert_eq!(decode_file(&bytes), (view, false));
        }
    }
}

#[test]
fn damage_to_a_whole_slot_leaves_the_newest_counter() {
    for view in [2, 3] {
        let (_, mut bytes, written) = record_write(view);
        bytes[written].fill(0);
        assert_eq!(decode_file(&bytes), (view, false));
    }
}

#[test]
fn a_refused_request_leaves_the_stored_counter_unchanged() {
    let directory = build_counter(2);
    let expected = read_counter(directory.path());
    let request = Request::Report { epoch: Epoch(0), view: View(1) };
    let response = call_enclave(directory.path(), request);
    assert!(matches!(response, Response::Refused(_)), "{response:?}");
    assert_eq!(read_counter(directory.path()), expected);
}

/// The file reverts after the start, as the cached pages of a failed write do at a power loss.
#[test]
fn a_counter_that_a_start_has_read_is_written_again_before_a_signature() {
    let (durable, cached, _) = record_write(2);
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("counter"), cached).unwrap();
    let enclave = open_enclave(directory.path()).unwrap();
    fs::write(directory.path().join("counter"), durable).unwrap();
    let (host, server) = UnixStream::pair().unwrap();
    write_frame(&host, &Request::Report { epoch: Epoch(0), view: View(2) }).unwrap();
    host.shutdown(Shutdown::Write).unwrap();
    enclave.serve_connection(&server).unwrap();
    assert!(matches!(read_frame(host).unwrap(), Response::Signed { .. }));
    drop(enclave);
    assert_eq!(read_counter(directory.path()).view, View(2));
}

#[test]
fn a_missing_or_unreadable_counter_is_lost_state() {
    let [missing, unreadable] = [(); 2].map(|()| build_counter(3));
    fs::remove_file(missing.path().join("counter")).unwrap();
    let mut bytes = fs::read(unreadable.path().join("counter")).unwrap();
    bytes.chunks_mut(PAGE_BYTES).for_each(|page| page[20] ^= 1);
    fs::write(unreadable.path().join("counter"), bytes).unwrap();
    for directory in [missing, unreadable] {
        // The second start reads what the first one wrote.
        assert!(read_counter(directory.path()).has_lost_state);
        assert!(read_counter(directory.path()).has_lost_state);
    }
}

#[test]
fn an_existing_counter_is_never_replaced() {
    let directory = build_counter(2);
    assert_eq!(
        create_counter(directory.path(), derive_enclave_key(NodeId(0)).public_key())
            .unwrap_err()
            .kind(),
        ErrorKind::AlreadyExists
    );
    assert_eq!(read_counter(directory.path()).view, View(2));
}

#[test]
fn two_enclaves_cannot_share_a_counter() {
    let directory = build_counter(0);
    let _first = open_enclave(directory.path()).unwrap();
    let error = open_enclave(directory.path()).err().expect("the file is locked");
    assert!(error.to_string().contains("another enclave process"), "{error}");
}

#[test]
fn an_oversized_frame_closes_the_connection() {
    let directory = build_counter(0);
    let result = run_enclave(directory.path(), |mut host| host.write_all(&[0xff; 4]).unwrap());
    assert_eq!(result.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn the_highest_timeout_is_durable_and_restricts_no_signature() {
    let directory = build_counter(1);
    for (epoch, view) in [(0, 9), (1, 4), (1, 3), (0, 12)] {
        let request = Request::RecordTimeout { epoch: Epoch(epoch), view: View(view) };
        call_enclave(directory.path(), request);
    }
    let report = call_enclave(directory.path(), Request::Report { epoch: Epoch(0), view: View(2) });
    assert!(matches!(report, Response::Signed { .. }), "{report:?}");
    let counter = read_counter(directory.path());
    assert_eq!((counter.view, counter.timeout), (View(2), (Epoch(1), View(4))));
    assert_eq!([0, 1].map(|epoch| counter.find_timeout_view(Epoch(epoch))), [None, Some(View(4))]);
}

fn report_view(enclave: &Enclave, view: u64) -> std::io::Result<()> {
    let (host, server) = UnixStream::pair()?;
    write_frame(&host, &Request::Report { epoch: Epoch(0), view: View(view) })?;
    host.shutdown(Shutdown::Write)?;
    enclave.serve_connection(&server)
}

#[test]
fn a_running_enclave_rewrites_a_counter_that_was_deleted_or_replaced_by_an_earlier_copy() {
    for is_replaced in [false, true] {
        let directory = build_counter(1);
        let [path, copy_path] = ["counter", "copy"].map(|name| directory.path().join(name));
        fs::copy(&path, &copy_path).unwrap();
        let enclave = open_enclave(directory.path()).unwrap();
        report_view(&enclave, 2).unwrap();
        if is_replaced { fs::rename(&copy_path, &path) } else { fs::remove_file(&path) }.unwrap();
        report_view(&enclave, 3).unwrap();
        assert_eq!(decode_file(&fs::read(&path).unwrap_or_default()), (3, false));
        assert!(fs::File::open(&path).unwrap().try_lock().is_err());
    }
}

#[test]
fn a_running_enclave_fails_if_its_directory_is_deleted_or_has_another_counter() {
    for has_other_counter in [false, true] {
        let (directory, other_directory) = (build_counter(1), build_counter(7));
        let enclave = open_enclave(directory.path()).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        if has_other_counter {
            fs::rename(&other_directory, &directory).unwrap();
        }
        report_view(&enclave, 2).unwrap_err();
        drop(enclave);
        match has_other_counter {
            true => assert_eq!(read_counter(directory.path()).view, View(7)),
            false => assert!(!directory.path().exists()),
        }
    }
}

#[test]
fn a_running_enclave_keeps_its_counter_in_a_moved_directory() {
    let (directory, moved_directory) = (build_counter(1), TempDir::new().unwrap());
    let enclave = open_enclave(directory.path()).unwrap();
    fs::rename(&directory, &moved_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    report_view(&enclave, 2).unwrap();
    drop(enclave);
    assert_eq!(read_counter(moved_directory.path()).view, View(2));
    assert!(!directory.path().join("counter").exists());
}

#[test]
fn a_repeated_reset_keeps_the_counter_of_its_key() {
    let (directory, key) = (build_counter(3), derive_enclave_key(NodeId(0)).public_key());
    nuvale_enclave::reset_counter(directory.path(), key, || Ok(())).unwrap();
    assert_eq!(read_counter(directory.path()).view, View(3));
}

#[test]
fn a_running_enclave_rewrites_the_initial_counter_of_its_key() {
    let (directory, initial_directory) = (build_counter(1), build_counter(0));
    let enclave = open_enclave(directory.path()).unwrap();
    fs::rename(initial_directory.path().join("counter"), directory.path().join("counter")).unwrap();
    report_view(&enclave, 2).unwrap();
    drop(enclave);
    assert_eq!(read_counter(directory.path()).view, View(2));
}

#[test]
fn a_running_enclave_keeps_a_renamed_counter_current_under_both_names() {
    let directory = build_counter(1);
    let paths = ["counter", "renamed"].map(|name| directory.path().join(name));
    let enclave = open_enclave(directory.path()).unwrap();
    fs::rename(&paths[0], &paths[1]).unwrap();
    report_view(&enclave, 2).unwrap();
    assert_eq!(paths.map(|path| decode_file(&fs::read(path).unwrap())), [(2, false); 2]);
}

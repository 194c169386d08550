//! Tests of the README's known issues of archives, each of which is expected to fail.

use std::io::Write;

use object_store::memory::InMemory;

use super::backups::commit_missing_blocks;
use super::*;

/// Prints the outcome of `test`, and passes with any. `test` returns whether the product behaved correctly.
fn expect_failure(test: fn() -> bool) {
    let outcome = match std::panic::catch_unwind(test) {
        Ok(false) => "XFAIL",
        Ok(true) => "XPASS",
        Err(_) => "SETUP FAILED",
    };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    io::stderr().write_all(line.as_bytes()).unwrap();
}

/// The challenge before a removal uses this ID alone.
#[test]
fn separate_stores_with_equal_names_have_different_ids() {
    expect_failure(|| {
        let [first_id, second_id] = [(); 2].map(|()| {
            let tiers = Tiers::new();
            let mut node = tiers.open(tiers.change_options(|archive| {
                archive.url = "s3://ledger/archive".into();
                archive.store = Some(Arc::new(InMemory::new()));
            }));
            commit_missing_blocks(&mut node, &History::with_blocks(400));
            tiers.wait_until_evicted(&[SEGMENT]);
            node.storage.ledger.find_archive_id().unwrap().unwrap()
        });
        first_id != second_id
    });
}

#[test]
fn the_two_newest_segments_are_restored_from_local_files() {
    expect_failure(|| {
        let (tiers, history) = (Tiers::new(), History::with_blocks(600));
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let options = enable_scrubber(tiers.change_options(|it| it.max_local_bytes = u64::MAX));
        let node = tiers.open(options.clone());
        wait_until("the backlog is uploaded", || {
            let status = get_status(&node);
            status.archived_bytes > 0 && status.backlog_bytes == 0
        });
        drop(node);
        let names = (0..).map(|index| format!("log/{index:010}.segment"));
        let names = Vec::from_iter(names.take_while(|name| tiers.get_object_path(name).exists()));
        for name in &names[names.len() - 2..] {
            fs::remove_file(tiers.get_object_path(name)).unwrap();
            fs::remove_file(tiers.get_object_path(&format!("{name}.tags"))).unwrap();
        }
        let node = tiers.open(options);
        let is_restored = || get_status(&node).restored_file_total >= 2;
        wait_until("several rounds end", || {
            is_restored() || get_status(&node).get_error_total(ArchiveFault::Foreign) > 5
        });
        let is_correct = is_restored();
        // The workaround.
        let name = names.last().unwrap();
        fs::copy(tiers.get_data_path(name), tiers.get_object_path(name)).unwrap();
        wait_until("both segments are restored", is_restored);
        is_correct
    });
}

#[test]
fn a_rebuild_ends_the_log_before_an_object_that_gives_only_server_errors() {
    expect_failure(|| {
        let tiers = Tiers::with_history();
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        // The object becomes readable after this many errors, so that a waiting start ends.
        let mut remaining_errors = 0..8;
        tiers.store.set_hook(move |_, path| {
            match path.ends_with(SEGMENT) && remaining_errors.next().is_some() {
                true => Response::Error("500 Internal Server Error"),
                false => Response::Normal,
            }
        });
        tiers.open(tiers.build_options()).storage.has_lost_records
    });
}

#[test]
fn an_object_that_a_rebuild_finds_lost_is_restored() {
    expect_failure(|| {
        let tiers = Tiers::with_history();
        fs::remove_file(tiers.get_object_path(SEGMENT)).unwrap();
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        let mut node = tiers.open(enable_scrubber(tiers.build_options()));
        commit_missing_blocks(&mut node, &HISTORY);
        tiers.wait_until_evicted(&[SEGMENT]);
        let pass_total = get_status(&node).scrub_pass_total;
        wait_until("a whole pass finds no damage", || {
            node.repair_from(&HISTORY);
            let status = get_status(&node);
            status.scrub_pass_total > pass_total + 1 && status.damaged_file_count == 0
        });
        tiers.get_object_path(SEGMENT).exists()
    });
}

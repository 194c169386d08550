use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use proptest::prelude::*;
use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use tempfile::TempDir;

use super::generations::{MAX_ACTIVE_BYTES, list_sealed_paths};
use super::*;

const VALUE: &[u8] = b"a value that occurs nowhere else in the file";
/// Written by a node of version 0.2.0, which was killed after a leader change.
const VERSION_2_FILE: &[u8] = include_bytes!("../../tests/fixtures/statements-0.2.0.redb");

struct Store {
    file: StatementFile,
    directory: TempDir,
}

impl Store {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { file: StatementFile::new(directory.path()), directory }
    }

    fn close_files(&mut self) {
        self.file = StatementFile::new(self.directory.path());
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.file.run_transaction(|table| table.set_value(key, value)).unwrap();
    }

    fn merge_journal(&mut self) {
        self.file.run_transaction(|table| table.merge_journal()).unwrap().unwrap();
    }

    /// Extends the active file sparsely.
    fn set_active_length(&mut self, length: u64) {
        self.close_files();
        let file = fs::File::options().write(true).open(&self.file.active_path).unwrap();
        file.set_len(length).unwrap();
    }

    fn seal_active_file(&mut self) {
        self.merge_journal();
        self.set_active_length(MAX_ACTIVE_BYTES);
    }

    fn list_entries(&mut self) -> Vec<KeyValue> {
        let list = |table: &mut StatementTable| {
            let find_from = |start: &[u8]| table.find_first(start..&[u8::MAX]);
            let find_next = |(key, _): &KeyValue| find_from(&get_next_key(key));
            std::iter::successors(find_from(&[]), find_next).collect()
        };
        self.file.run_transaction(list).unwrap()
    }

    fn list_keys(&mut self) -> Vec<u8> {
        self.list_entries().into_iter().map(|(key, _)| key[0]).collect()
    }
}

/// The bytes that `action` reads and writes in system calls.
fn count_io_bytes(action: impl FnOnce()) -> u64 {
    let read_total = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        let values = counters.lines().filter_map(|line| line.split_once("char: "));
        values.map(|(_, value)| value.parse::<u64>().unwrap()).sum()
    };
    let initial_bytes = read_total();
    action();
    read_total() - initial_bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn the_files_equal_an_ordered_map_across_merges_seals_and_restarts(
        steps in proptest::collection::vec((0..20u8, 0..12u8, 0..12u8), 150),
    ) {
        let (mut store, mut expected) = (Store::new(), BTreeMap::new());
        for (step_index, (operation, key, other_key)) in (0u8..).zip(steps) {
            match operation {
                0 => store.close_files(),
                1 => store.seal_active_file(),
                2 | 3 => store.merge_journal(),
                4..12 => {
                    store.set_value(&[key], None);
                    expected.remove(&key);
                }
                _ => {
                    store.set_value(&[key], Some(&[step_index]));
                    expected.insert(key, step_index);
                }
            }
            let (start, end) = (key.min(other_key), key.max(other_key));
            let find_ends = |table: &mut StatementTable| {
                [table.find_first(&[start][..]..&[end]), table.find_last(&[start][..]..&[end])]
            };
            let entries = expected.range(start..end).map(|(key, value)| (vec![*key], vec![*value]));
            let expected_ends = [entries.clone().min(), entries.max()];
            prop_assert_eq!(store.file.run_transaction(find_ends).unwrap(), expected_ends);
        }
    }
}

#[test]
fn a_full_journal_is_merged() {
    let mut store = Store::new();
    (0..5).for_each(|key| store.set_value(&[key], Some(&vec![1; MAX_JOURNAL_BYTES as usize / 4])));
    let journal_path = store.file.active_path.with_extension("journal");
    assert!(fs::metadata(journal_path).unwrap().len() < MAX_JOURNAL_BYTES / 2);
    store.close_files();
    assert_eq!(store.list_keys(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_start_and_its_transactions_cost_the_same_after_any_number_of_sealed_files() {
    // As a node does, each transaction reads the last key of several series and appends one.
    let append_keys = |table: &mut StatementTable| {
        for series in 0..8 {
            let last = table.find_last(&[series][..]..&[series + 1]);
            table.set_value(&[series, last.map_or(0, |(key, _)| key[1] + 1)], Some(VALUE));
        }
    };
    let mut store = Store::new();
    let costs = [(); 12].map(|()| {
        store.seal_active_file();
        [(); 2].map(|()| count_io_bytes(|| store.file.run_transaction(append_keys).unwrap()))
    });
    let ([early_start_bytes, _], [late_start_bytes, transaction_bytes]) = (costs[2], costs[11]);
    assert!(late_start_bytes < early_start_bytes + 4096 && transaction_bytes < 1024, "{costs:?}");
    assert_eq!(store.list_entries().len(), 8 * 2 * 12);
}

#[test]
fn a_file_of_version_0_2_0_opens_whole_at_a_cost_that_does_not_depend_on_its_length() {
    let create_store = || {
        let store = Store::new();
        fs::write(&store.file.active_path, VERSION_2_FILE).unwrap();
        store
    };
    let reference = create_store();
    let database = redb::Database::open(&reference.file.active_path).unwrap();
    let definition = TableDefinition::<&[u8], &[u8]>::new("statements-1");
    let table = database.begin_read().unwrap().open_table(definition).unwrap();
    let expected: Vec<KeyValue> = (table.iter().unwrap().map(Result::unwrap))
        .map(|(key, value)| (key.value().into(), value.value()[..value.value().len() - 4].into()))
        .collect();
    assert!(expected.len() > 20);

    assert_eq!(create_store().list_entries(), expected);
    let mut ten_year_store = create_store();
    ten_year_store.set_active_length(1_560_000_000_000);
    assert!(count_io_bytes(|| ten_year_store.set_value(&[u8::MAX], Some(VALUE))) < 1 << 20);
    assert_eq!(ten_year_store.list_entries(), expected);
}

#[test]
fn a_torn_transaction_is_discarded_whole() {
    let mut store = Store::new();
    let path = store.file.active_path.with_extension("journal");
    store.set_value(&[0], Some(VALUE));
    let first_length = fs::read(&path).unwrap().len();
    let insert_values =
        |table: &mut StatementTable| (1..3).for_each(|key| table.set_value(&[key], Some(VALUE)));
    store.file.run_transaction(insert_values).unwrap();
    let intact = fs::read(&path).unwrap();
    for written_length in (first_length..intact.len()).step_by(23) {
        for file_length in [written_length, intact.len()] {
            store.close_files();
            let mut torn = intact[..written_length].to_vec();
            torn.resize(file_length, 0);
            fs::write(&path, torn).unwrap();
            store.set_value(&[3], Some(VALUE));
            store.close_files();
            assert_eq!(store.list_keys(), [0, 3]);
        }
    }
}

#[test]
fn a_damaged_or_missing_file_returns_the_map_to_its_state_before_that_file() {
    let mut store = Store::new();
    for key in 0..3 {
        store.set_value(&[key], Some(VALUE));
        store.seal_active_file();
    }
    store.set_value(&[3], Some(VALUE));
    store.close_files();
    fs::remove_file(&store.file.active_path).unwrap();
    assert_eq!(store.list_keys(), [0, 1, 2]);
    store.close_files();
    fs::write(&list_sealed_paths(&store.file.active_path).unwrap()[1], [0x55; 4096]).unwrap();
    assert_eq!(store.list_keys(), [0]);
}

#[test]
fn a_damaged_page_gives_every_value_or_an_empty_file() {
    let mut store = Store::new();
    let insert_values =
        |table: &mut StatementTable| (0..200).for_each(|key| table.set_value(&[key], Some(VALUE)));
    store.file.run_transaction(insert_values).unwrap();
    store.merge_journal();
    store.close_files();
    let path = store.file.active_path.clone();
    let intact = fs::read(&path).unwrap();
    let used_pages =
        intact.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|byte| *byte != 0));
    let mut counts = BTreeSet::new();
    for (page_index, _) in used_pages {
        for offset in [0, 2000] {
            let mut damaged = intact.clone();
            damaged[page_index * 4096 + offset..][..64].fill(0x55);
            fs::write(&path, damaged).unwrap();
            let entries = store.list_entries();
            assert!(entries.iter().all(|(_, value)| value == VALUE));
            counts.insert(entries.len());
            store.close_files();
        }
    }
    assert_eq!(counts, [0, 200].into());
    assert!(path.with_extension("damaged").exists());
}

#[test]
fn no_inverted_bit_in_a_page_header_aborts_a_start_or_a_merge() {
    // The test harness replaces the panic hook at its end, so a child process runs the test and exits.
    const CHILD_VARIABLE: &str = "NUVALE_TEST_IS_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        install_statement_panic_hook();
        std::process::exit(if catch_unwind(write_to_damaged_files).is_ok() { 42 } else { 1 });
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    child.args(["--nocapture", "no_inverted_bit_in_a_page_header"]).env(CHILD_VARIABLE, "1");
    let output = child.output().unwrap();
    assert_eq!(output.status.code(), Some(42), "{}", String::from_utf8_lossy(&output.stderr));
}

fn write_to_damaged_files() {
    let mut store = Store::new();
    (0..3).for_each(|key| store.set_value(&[key], Some(VALUE)));
    store.merge_journal();
    let path = store.file.active_path.clone();
    // As a killed node leaves it.
    let intact = fs::read(&path).unwrap();
    let used_pages = intact.chunks(4096).enumerate().filter(|(_, page)| page[0] != 0);
    for (page_index, _) in used_pages {
        for (offset, mask) in [(2, 2), (3, 2), (4, 64), (6, 2), (7, 64), (8, 64)] {
            store.close_files();
            let mut damaged = intact.clone();
            damaged[page_index * 4096 + offset] ^= mask;
            fs::write(&path, damaged).unwrap();
            store.set_value(&[3], Some(VALUE));
            let merged = store.file.run_transaction(|table| table.merge_journal()).unwrap();
            assert!(merged.as_ref().err().is_none_or(is_damage), "{merged:?}");
            store.close_files();
            assert!(store.list_entries().iter().all(|(_, value)| value == VALUE));
        }
    }
}

#[test]
fn a_panic_of_the_caller_sets_no_file_aside() {
    let mut store = Store::new();
    store.set_value(&[0], Some(VALUE));
    let run = || store.file.run_transaction::<()>(|_| panic!("the caller fails"));
    assert!(catch_unwind(AssertUnwindSafe(run)).is_err());
    assert_eq!(store.list_keys(), [0]);
}

#[test]
fn repeated_searches_skip_removed_keys_once() {
    let (mut store, keys) = (Store::new(), Vec::from_iter((0..2000u16).map(u16::to_be_bytes)));
    // These values exceed redb's cache, so each scan reads the file.
    let set_values =
        |table: &mut StatementTable, value| keys.iter().for_each(|key| table.set_value(key, value));
    store.file.run_transaction(|table| set_values(table, Some(&[1; 3000]))).unwrap();
    store.file.run_transaction(|table| set_values(table, None)).unwrap();
    let find_ends = |table: &mut StatementTable| {
        [End::First, End::Last].map(|end| Some(table.find_entry(&[][..]..&[u8::MAX], end)?.0))
    };
    assert_eq!(store.file.run_transaction(find_ends).unwrap(), [None, None]);
    assert!(count_io_bytes(|| drop(store.file.run_transaction(find_ends))) < 4096);
    [700, 1200].into_iter().for_each(|index| store.set_value(&keys[index], Some(VALUE)));
    let expected = [700, 1200].map(|index| Some(keys[index].to_vec()));
    assert_eq!(store.file.run_transaction(find_ends).unwrap(), expected);
}

#[test]
fn the_records_from_a_damaged_one_on_are_kept_in_a_file() {
    let mut store = Store::new();
    (0..3).for_each(|key| store.set_value(&[key], Some(VALUE)));
    store.close_files();
    let path = store.file.active_path.with_extension("journal");
    let mut bytes = fs::read(&path).unwrap();
    let record_length = bytes.len() / 3;
    bytes[record_length + 30] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_eq!(store.list_keys(), [0]);
    assert_eq!(fs::read(path.with_added_extension("damaged")).unwrap(), bytes[record_length..]);
}

#[test]
fn a_page_that_is_its_own_child_counts_as_damage() {
    const BRANCH_PAGE_TYPE: u8 = 2;
    let mut store = Store::new();
    let insert_values =
        |table: &mut StatementTable| (0..200).for_each(|key| table.set_value(&[key], Some(VALUE)));
    store.file.run_transaction(insert_values).unwrap();
    store.merge_journal();
    store.set_value(&[0], Some(VALUE));
    store.close_files();
    let mut bytes = fs::read(&store.file.active_path).unwrap();
    let find_page = |number: usize| bytes.chunks(4096).nth(number + 1);
    // A branch page has a header of 8 bytes, a checksum of 16 per child, and then their page numbers.
    let find_pointer = |number: usize| {
        let page = find_page(number).filter(|page| page[0] == BRANCH_PAGE_TYPE)?;
        let offset = 8 + 16 * (usize::from(page[2]) + 1);
        let has_entries =
            find_page(page[offset].into())?.windows(VALUE.len()).any(|it| it == VALUE);
        has_entries.then_some((4096 * (number + 1) + offset, number as u8))
    };
    let (offset, page_number) = (0..256).find_map(find_pointer).unwrap();
    bytes[offset] = page_number;
    fs::write(&store.file.active_path, bytes).unwrap();
    let merged = store.file.run_transaction(|table| table.merge_journal()).unwrap();
    assert!(is_damage(&merged.unwrap_err()));
}

/// The pages of redb's own trees are among them, which no lookup of this crate reads.
#[test]
fn a_cycle_at_any_page_aborts_no_merge() {
    const PAGE_BYTES: usize = 4096;
    let mut store = Store::new();
    for key in 0..3 {
        store.set_value(&[key], Some(VALUE));
        store.merge_journal();
    }
    store.set_value(&[3], Some(VALUE));
    // A crash leaves the trees of freed pages filled.
    let paths = [store.file.active_path.clone(), store.file.active_path.with_extension("journal")];
    let [crashed, journal] = paths.clone().map(|path| fs::read(path).unwrap());
    store.close_files();
    let closed = fs::read(&paths[0]).unwrap();
    let mut damaged_count = 0;
    // The first write to the last one adds a table, and so inserts into such a tree before it reads it.
    for intact in [crashed, closed, VERSION_2_FILE.to_vec()] {
        for (number, page) in intact.chunks(PAGE_BYTES).skip(1).enumerate() {
            if page[0] == 0 {
                continue;
            }
            // A branch page with one key: the header, two checksums, two page numbers, and the key's end.
            let (child, key_end) = ((number as u64).to_le_bytes(), 128_u32.to_le_bytes());
            let branch =
                [&[2, 0, 1, 0, 0, 0, 0, 0][..], &[0; 32], &child, &child, &key_end].concat();
            let mut bytes = intact.clone();
            let page = &mut bytes[PAGE_BYTES * (number + 1)..][..PAGE_BYTES];
            page.fill(0);
            page[..branch.len()].copy_from_slice(&branch);
            fs::write(&paths[0], bytes).unwrap();
            fs::write(&paths[1], &journal).unwrap();
            let merged = store.file.run_transaction(|table| table.merge_journal()).unwrap();
            assert!(merged.as_ref().err().is_none_or(is_damage), "page {number}: {merged:?}");
            store.close_files();
            let is_set_aside = fs::remove_file(paths[0].with_extension("damaged")).is_ok();
            damaged_count += usize::from(is_set_aside || merged.is_err());
        }
    }
    assert!(damaged_count >= 6, "damaged_count is {damaged_count}");
}

#[test]
fn a_read_without_writes_finds_the_entries_of_every_file() {
    let mut store = Store::new();
    store.set_value(&[1], Some(VALUE));
    store.set_value(&[2], Some(VALUE));
    store.seal_active_file();
    store.set_value(&[2], None);
    store.set_value(&[3], Some(VALUE));
    store.merge_journal();
    store.set_value(&[4], Some(VALUE));
    store.close_files();
    let expected_bytes = fs::read(&store.file.active_path).unwrap();
    let find_keys =
        |table: &mut StatementTable| [1, 2, 3, 4].map(|key| table.get_value(&[key]).is_some());
    assert_eq!(store.file.read_without_writes(find_keys), Some([true, false, true, true]));
    assert!(fs::read(&store.file.active_path).unwrap() == expected_bytes);
}

//! The files of the security log: `security.jsonl`, and the older `security.1.jsonl`, `security.2.jsonl` and so on.
//!
//! A full log deletes the oldest records of the keys that have the most, so no key can displace another's.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Deserialize;

/// `security.jsonl` is rotated at this fraction of the log's size.
const FILE_COUNT: u64 = 8;
/// A rotation reads the whole log. If it fails, as on a full disk, the next waits this many times its duration.
const RETRY_DELAY_FACTOR: u32 = 20;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const FILE_MODE: u32 = 0o640;

/// The key that a record is charged to. Those without a proved key share `None`.
type Owner = Option<String>;

fn find_owner(line: &[u8]) -> Owner {
    #[derive(Deserialize)]
    struct Record<'line> {
        event: &'line str,
        key: Owner,
    }
    let record: Record = serde_json::from_slice(line).ok()?;
    record.key.filter(|_| record.event != "handshake_refused")
}

/// `handle_line` gets each line without its end.
fn read_lines(path: &Path, mut handle_line: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    BufReader::new(File::open(path)?).split(b'\n').try_for_each(|line| handle_line(&line?))
}

/// The bytes that each owner must lose, so that at most `max_bytes` remain and the owners that lose any keep equally many.
fn compute_excess_bytes(usages: BTreeMap<Owner, u64>, max_bytes: u64) -> BTreeMap<Owner, u64> {
    let mut usages = Vec::from_iter(usages);
    usages.sort_by_key(|(_, bytes)| *bytes);
    let (mut free_bytes, mut owner_count) = (max_bytes, usages.len() as u64);
    let limit_usage = |(owner, bytes): (Owner, u64)| {
        let kept_bytes = bytes.min(free_bytes / owner_count);
        (free_bytes, owner_count) = (free_bytes - kept_bytes, owner_count - 1);
        (owner, bytes - kept_bytes)
    };
    usages.into_iter().map(limit_usage).collect()
}

pub(super) struct LogFiles {
    pub directory: PathBuf,
    /// Of all files together.
    pub max_bytes: u64,
    /// After a failed rotation, when the next may start, and the kind of its error.
    retry: Cell<Option<(Instant, ErrorKind)>>,
}

impl LogFiles {
    pub fn new(directory: PathBuf, max_bytes: u64) -> Self {
        Self { directory, max_bytes, retry: Cell::new(None) }
    }

    fn get_path(&self, index: u64) -> PathBuf {
        self.directory.join(match index {
            0 => "security.jsonl".to_owned(),
            _ => format!("security.{index}.jsonl"),
        })
    }

    /// Highest first. An operator may have moved any file away.
    fn list_indexes(&self) -> io::Result<Vec<u64>> {
        let mut indexes = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let index = path.file_stem().map(Path::new).and_then(Path::extension);
            let index = index.and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0);
            indexes.extend((path == self.get_path(index)).then_some(index));
        }
        indexes.sort_unstable_by(|left, right| right.cmp(left));
        Ok(indexes)
    }

    /// Frees the space of one file, and the name `security.jsonl`.
    fn rotate_files(&self) -> io::Result<()> {
        let (indexes, file_bytes) = (self.list_indexes()?, self.max_bytes / FILE_COUNT);
        let paths = Vec::from_iter(indexes.into_iter().map(|index| self.get_path(index)));
        let (mut usages, mut file_owners) = (BTreeMap::<_, u64>::new(), Vec::new());
        for path in &paths {
            let mut file_usages = BTreeMap::<_, u64>::new();
            read_lines(path, |line| {
                *file_usages.entry(find_owner(line)).or_default() += line.len() as u64 + 1;
                Ok(())
            })?;
            file_owners.push(Vec::from_iter(file_usages.keys().cloned()));
            file_usages.into_iter().for_each(|(it, bytes)| *usages.entry(it).or_default() += bytes);
        }
        let mut excess_bytes = compute_excess_bytes(usages, self.max_bytes - file_bytes);
        let mut kept_paths: Vec<&Path> = Vec::new();
        for (path, owners) in paths.iter().zip(file_owners) {
            if owners.iter().any(|owner| excess_bytes[owner] > 0) {
                self.delete_lines(path, &mut excess_bytes)?;
            }
            // Files that have shrunk are joined, so their number stays below twice `FILE_COUNT`.
            let length = fs::metadata(path)?.len();
            match kept_paths.last() {
                _ if length == 0 => fs::remove_file(path)?,
                Some(older) if fs::metadata(older)?.len() + length <= file_bytes => {
                    let mut older = open_for_appending(older)?;
                    io::copy(&mut File::open(path)?, &mut older)?;
                    older.sync_data()?;
                    fs::remove_file(path)?;
                }
                _ => kept_paths.push(path),
            }
        }
        // Closing the gaps first leaves each later rename a free target.
        for (index, path) in (0..).zip(kept_paths.iter().rev()) {
            fs::rename(path, self.get_path(index))?;
        }
        (0..kept_paths.len() as u64)
            .rev()
            .try_for_each(|index| fs::rename(self.get_path(index), self.get_path(index + 1)))
    }

    /// Deletes each owner's first lines until its `excess_bytes` are zero.
    fn delete_lines(&self, path: &Path, excess_bytes: &mut BTreeMap<Owner, u64>) -> io::Result<()> {
        let temporary_path = self.directory.join("security.tmp");
        let file = open_for_appending(&temporary_path)?;
        file.set_len(0)?;
        let mut writer = BufWriter::new(&file);
        let result = read_lines(path, |line| {
            match excess_bytes.get_mut(&find_owner(line)).filter(|bytes| **bytes > 0) {
                Some(bytes) => *bytes = bytes.saturating_sub(line.len() as u64 + 1),
                None => writer.write_all(&[line, b"\n"].concat())?,
            }
            Ok(())
        });
        (result.and_then(|()| writer.flush()).and_then(|()| file.sync_data()))
            .and_then(|()| fs::rename(&temporary_path, path))
            .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
    }

    /// Opens the file each time, so that an operator may move it. It does not wait for the disk, whose flushes
    /// would delay those of the ledger.
    pub fn append_lines(&self, lines: &[u8]) -> io::Result<()> {
        nuvale_storage::check_data_directory();
        match fs::create_dir(&self.directory) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let length = fs::metadata(self.get_path(0)).map_or(0, |metadata| metadata.len());
        if length > 0 && length + lines.len() as u64 > self.max_bytes / FILE_COUNT {
            let start_time = Instant::now();
            if let Some((_, kind)) = self.retry.get().filter(|(time, _)| start_time < *time) {
                return Err(kind.into());
            }
            self.rotate_files().inspect_err(|error| {
                let retry_time =
                    Instant::now() + MAX_RETRY_DELAY.min(RETRY_DELAY_FACTOR * start_time.elapsed());
                self.retry.set(Some((retry_time, error.kind())));
            })?;
        }
        open_for_appending(&self.get_path(0))?.write_all(lines)
    }
}

fn open_for_appending(path: &Path) -> io::Result<File> {
    let mut file =
        OpenOptions::new().read(true).append(true).create(true).mode(FILE_MODE).open(path)?;
    // A full disk or a power loss may have truncated the last line.
    let mut last_byte = [b'\n'];
    file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
    if last_byte != [b'\n'] {
        file.write_all(b"\n")?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_keep_the_newest_whole_lines_within_max_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().join("security"), 800);
        for index in 0..1000 {
            files.append_lines(format!("{index:09}\n").as_bytes()).unwrap();
        }
        let texts =
            (0..FILE_COUNT).rev().map(|index| fs::read_to_string(files.get_path(index)).unwrap());
        let expected = String::from_iter((920..1000).map(|index| format!("{index:09}\n")));
        assert_eq!(String::from_iter(texts), expected);

        fs::write(files.get_path(0), "trunc").unwrap();
        files.append_lines(b"next\n").unwrap();
        assert_eq!(fs::read_to_string(files.get_path(0)).unwrap(), "trunc\nnext\n");
    }

    #[test]
    fn a_failed_rotation_is_not_repeated_before_its_retry_time() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().to_owned(), 80);
        (0..8).for_each(|_| files.append_lines(b"123456789\n").unwrap());
        let temporary_path = directory.path().join("security.tmp");
        fs::create_dir(&temporary_path).unwrap();
        let kind = files.append_lines(b"next\n").unwrap_err().kind();
        fs::remove_dir(&temporary_path).unwrap();
        let (retry_time, _) = files.retry.get().unwrap();
        files.retry.set(Some((retry_time + Duration::from_secs(3600), kind)));
        assert_eq!(files.append_lines(b"next\n").unwrap_err().kind(), kind);
        files.retry.set(Some((Instant::now(), kind)));
        files.append_lines(b"next\n").unwrap();
    }

    #[test]
    fn floods_displace_only_the_records_of_their_own_keys() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().join("security"), 16_000);
        let format_line = |event: &str, key: &str, index: usize| {
            format!("{}\n", serde_json::json!({ "event": event, "key": key, "index": index }))
        };
        let mut expected = Vec::new();
        for index in 0..3000 {
            // Anybody can claim the quiet key in a handshake.
            let floods = [("connected", "a"), ("read", "b"), ("handshake_refused", "quiet")];
            let mut lines = String::from_iter(floods.map(|(it, key)| format_line(it, key, index)));
            if index % 50 == 0 {
                expected.push(format_line("read", "quiet", index));
                lines += &expected[expected.len() - 1];
            }
            files.append_lines(lines.as_bytes()).unwrap();
        }
        let indexes = files.list_indexes().unwrap();
        assert!(indexes.len() < 2 * FILE_COUNT as usize);
        assert_eq!(indexes, Vec::from_iter((0..indexes.len() as u64).rev()));
        let text = String::from_iter(
            indexes.iter().map(|it| fs::read_to_string(files.get_path(*it)).unwrap()),
        );
        assert!((12_000..=16_000).contains(&text.len()), "{} bytes", text.len());
        let is_quiet = |line: &&str| find_owner(line.as_bytes()).as_deref() == Some("quiet");
        assert_eq!(Vec::from_iter(text.split_inclusive('\n').filter(is_quiet)), expected);
        assert!((2950..3000).all(|index| text.contains(&format_line("connected", "a", index))));
    }
}

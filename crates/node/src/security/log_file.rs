//! The files of the security log: `security.jsonl`, and the older `security.1.jsonl` to `security.7.jsonl`.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

const FILE_COUNT: u64 = 8;

pub(super) struct LogFiles {
    pub directory: PathBuf,
    /// Of all files together.
    pub max_bytes: u64,
}

impl LogFiles {
    fn get_path(&self, index: u64) -> PathBuf {
        self.directory.join(match index {
            0 => "security.jsonl".to_owned(),
            _ => format!("security.{index}.jsonl"),
        })
    }

    /// Opens the file each time, so that an operator may move it. It does not wait for the disk, whose flushes
    /// would delay those of the ledger.
    pub fn append_lines(&self, lines: &[u8]) -> io::Result<()> {
        match fs::create_dir(&self.directory) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let length = fs::metadata(self.get_path(0)).map_or(0, |metadata| metadata.len());
        if length > 0 && length + lines.len() as u64 > self.max_bytes / FILE_COUNT {
            for index in (1..FILE_COUNT).rev() {
                match fs::rename(self.get_path(index - 1), self.get_path(index)) {
                    Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
        }
        let mut file = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .mode(0o640)
            .open(self.get_path(0))?;
        // A full disk or a power loss may have truncated the last line.
        let mut last_byte = [b'\n'];
        file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
        if last_byte != [b'\n'] {
            file.write_all(b"\n")?;
        }
        file.write_all(lines)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_keep_the_newest_whole_lines_within_max_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles { directory: directory.path().join("security"), max_bytes: 800 };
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
}

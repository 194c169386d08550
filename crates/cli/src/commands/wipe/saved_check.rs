//! J5: lets a repeated wipe continue the other nodes' reads, which the nonce of its check identifies.
//!
//! An old read misses later damage. So all pauses of a check together are no longer than its running time,
//! and no read is more than twice as old as in a command without a pause.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use nuvale_api::files::{read_json_file, replace_json_file};
use nuvale_types::{Digest, generate_random_bytes};
use serde::{Deserialize, Serialize};

use crate::output::print_progress;

const SAVE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct SavedCheck {
    pub nonce: Digest,
    started_at: SystemTime,
    running_time: Duration,
}

/// In the data directory that is to be erased.
pub fn get_check_file(data_directory: &Path) -> PathBuf {
    data_directory.join("wipe-check.json")
}

impl SavedCheck {
    /// Starts a new check unless `path` has one that may continue at `now`.
    pub fn resume_or_start(path: &Path, now: SystemTime) -> Self {
        let may_continue = |saved: &Self| {
            now.duration_since(saved.started_at).is_ok_and(|age| age / 2 <= saved.running_time)
        };
        read_json_file(path).ok().filter(may_continue).unwrap_or_else(|| Self {
            nonce: Digest(generate_random_bytes()),
            started_at: now,
            running_time: Duration::ZERO,
        })
    }

    /// Must run only while the other nodes read.
    pub async fn save_periodically(mut self, path: &Path) -> Infallible {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            self.running_time += SAVE_INTERVAL;
            if let Err(error) = replace_json_file(path, &self) {
                print_progress(format_args!(
                    "warning: a repeated command would begin again: {error}"
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Returns the nonce of a command that starts after `start_hours`, and is killed after `running_hours`.
    async fn run_command(path: &Path, start_hours: u32, running_hours: u32) -> Digest {
        let check = SavedCheck::resume_or_start(path, SystemTime::UNIX_EPOCH + start_hours * HOUR);
        let (nonce, timeout) = (check.nonce, running_hours * HOUR + SAVE_INTERVAL / 2);
        tokio::time::timeout(timeout, check.save_periodically(path)).await.unwrap_err();
        nonce
    }

    #[tokio::test(start_paused = true)]
    async fn a_check_continues_until_its_pauses_exceed_its_running_time() {
        let directory = tempfile::tempdir().unwrap();
        let path = &get_check_file(directory.path());
        let nonce = run_command(path, 100, 1).await;
        assert_ne!(run_command(path, 99, 0).await, nonce, "the clock has stepped back");
        assert_eq!(run_command(path, 102, 1).await, nonce);
        assert_eq!(run_command(path, 104, 0).await, nonce);
        assert_ne!(run_command(path, 105, 0).await, nonce);
    }
}

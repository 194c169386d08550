//! `--since` and `--until`.

use anyhow::anyhow;
use nuvale_client::{TimeBound, TimeRange};

use crate::exit::ClassifyError;

#[derive(clap::Args)]
pub struct TimeOptions {
    /// Only entries from this time on: 2027-01-08T09:30:00+01:00, or a date in UTC
    #[arg(long, value_name = "TIME")]
    pub since: Option<TimeBound>,
    /// Only entries before this time. The result is complete, or the command fails
    #[arg(long, value_name = "TIME")]
    pub until: Option<TimeBound>,
}

impl TimeOptions {
    pub fn get_range(&self) -> anyhow::Result<TimeRange> {
        self.get_range_to_follow(false)
    }

    /// A command that follows the ledger waits until the range is complete. Any other would print a part of it.
    pub fn get_range_to_follow(&self, is_following: bool) -> anyhow::Result<TimeRange> {
        let times = TimeRange::from_bounds(self.since, self.until).or_usage_error()?;
        if times.until.is_some() && !times.has_ended() && !is_following {
            return Err(anyhow!(
                "the time range is open, because --until is in the future: omit --until for the entries so far, or repeat the command after that time"
            ))
            .or_usage_error();
        }
        Ok(times)
    }
}

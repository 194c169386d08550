//! `--since` and `--until`.

use nuvale_client::{TimeBound, TimeRange};

use crate::exit::ClassifyError;

#[derive(clap::Args)]
pub struct TimeOptions {
    /// Only entries from this time on: 2027-01-08T09:30:00+01:00, or a date in UTC
    #[arg(long, value_name = "TIME")]
    pub since: Option<TimeBound>,
    /// Only entries before this time
    #[arg(long, value_name = "TIME")]
    pub until: Option<TimeBound>,
}

impl TimeOptions {
    pub fn get_range(&self) -> anyhow::Result<TimeRange> {
        TimeRange::from_bounds(self.since, self.until).or_usage_error()
    }
}

//! `--since` and `--until`.

use std::time::SystemTime;

use anyhow::anyhow;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use nuvale_client::TimeRange;

use crate::exit::ClassifyError;

#[derive(clap::Args)]
pub struct TimeOptions {
    /// Only entries from this time on: 2027-01-08T09:30:00+01:00, or a date in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only entries before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
}

impl TimeOptions {
    pub fn get_range(&self) -> anyhow::Result<TimeRange> {
        match self.since.zip(self.until) {
            Some((since, until)) if since > until => {
                Err(anyhow!("--since {since} is after --until {until}")).or_usage_error()
            }
            _ => Ok(TimeRange {
                since: self.since.map(SystemTime::from),
                until: self.until.map(SystemTime::from),
            }),
        }
    }
}

fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    let text = text.trim();
    match Date::strptime("%Y-%m-%d", text) {
        // The format also takes a year of fewer digits, which may be a day.
        Ok(date) if text.find('-') == Some(4) => Ok(date.to_zoned(TimeZone::UTC)?.timestamp()),
        _ => text.parse().map_err(|error| {
            anyhow!("expected a date such as 2027-01-08, or a time with an offset such as 2027-01-08T09:30:00Z ({error})")
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_a_date_in_utc_or_has_an_offset() {
        for text in ["2027-01-08", "2027-01-08t00:00:00z", " 2027-01-08 01:00:00.000+01:00"] {
            assert_eq!(parse_time(text).unwrap().to_string(), "2027-01-08T00:00:00Z");
        }
        for text in ["2027-01-08T00:00:00", "08-01-27", "2027-02-30", "1799366400", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}

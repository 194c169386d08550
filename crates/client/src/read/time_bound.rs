//! Parses `since` and `until` as users type them.

use std::str::FromStr;
use std::time::SystemTime;

use anyhow::anyhow;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

use super::times::TimeRange;

impl TimeRange {
    pub fn from_bounds(since: Option<TimeBound>, until: Option<TimeBound>) -> anyhow::Result<Self> {
        match [since, until].map(|bound| bound.map(|bound| bound.0)) {
            [Some(since), Some(until)] if since > until => {
                Err(anyhow!("since is {since}, which is after until, {until}"))
            }
            [since, until] => {
                Ok(Self { since: since.map(SystemTime::from), until: until.map(SystemTime::from) })
            }
        }
    }
}

/// A date in UTC, or a time with an offset.
#[derive(Clone, Copy, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct TimeBound(Timestamp);

impl From<TimeBound> for SystemTime {
    fn from(bound: TimeBound) -> Self {
        bound.0.into()
    }
}

impl FromStr for TimeBound {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        parse_time(text).map(Self)
    }
}

impl TryFrom<String> for TimeBound {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    let text = text.trim();
    match Date::strptime("%Y-%m-%d", text) {
        // The customary open end lies just beyond the library's range.
        _ if is_valid_on_last_day(text) => Ok(Timestamp::MAX),
        // The format also takes a year of fewer digits, which may be a day.
        Ok(date) if text.find('-') == Some(4) => Ok(date.to_zoned(TimeZone::UTC)?.timestamp()),
        _ => text.parse().map_err(|error| {
            anyhow!("expected a date such as 2027-01-08, or a time with an offset ({error})")
        }),
    }
}

/// Checks the time and offset on an earlier day, which the library can represent.
fn is_valid_on_last_day(text: &str) -> bool {
    let suffix = text.strip_prefix("9999-12-31");
    suffix.is_some_and(|suffix| parse_time(&format!("2000-12-31{suffix}")).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_a_date_in_utc_or_has_an_offset() {
        for text in ["2027-01-08", "2027-01-08t00:00:00z", " 2027-01-08 01:00:00.000+01:00"] {
            assert_eq!(parse_time(text).unwrap().to_string(), "2027-01-08T00:00:00Z");
        }
        assert_eq!(parse_time("9999-12-31").unwrap(), Timestamp::MAX);
        assert_eq!(parse_time("9999-12-31T23:59:59Z").unwrap(), Timestamp::MAX);
        for text in
            ["9999-12-31junk", "2027-01-08T00:00:00", "08-01-27", "2027-02-30", "1799366400", ""]
        {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}

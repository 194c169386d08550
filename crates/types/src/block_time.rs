//! The time in a header.

use std::fmt;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The end of the year 9999, beyond which RFC 3339 has no notation.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_999;

/// As text it is RFC 3339, in UTC and with milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockTime(SystemTime);

impl BlockTime {
    pub fn from_timestamp_ms(timestamp_ms: u64) -> Self {
        Self(SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS)))
    }

    pub fn get_timestamp_ms(self) -> u64 {
        self.0.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }
}

impl From<BlockTime> for SystemTime {
    fn from(time: BlockTime) -> Self {
        time.0
    }
}

impl fmt::Display for BlockTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_millis(self.0).fmt(formatter)
    }
}

impl Serialize for BlockTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for BlockTime {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        humantime::parse_rfc3339(&String::deserialize(deserializer)?)
            .map(Self)
            .map_err(de::Error::custom)
    }
}

//! A time of day, which people and JSON see in the form of RFC 3339.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use crate::ApiError;

/// The end of the year 9999, after which RFC 3339 has no form.
const LAST_UNIX_MS: u64 = 253_402_300_799_999;

/// A time in UTC, as in RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, format = DateTime)]
pub struct Timestamp(u64);

impl Timestamp {
    pub fn now() -> Self {
        Self::of(SystemTime::now())
    }

    fn of(time: SystemTime) -> Self {
        Self(0).after(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }

    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self(unix_ms.min(LAST_UNIX_MS))
    }

    pub fn unix_ms(self) -> u64 {
        self.0
    }

    #[must_use]
    pub fn after(self, span: Duration) -> Self {
        Self::from_unix_ms(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// As in `2027-01-08`.
    pub fn date(self) -> String {
        self.to_string()[.."YYYY-MM-DD".len()].to_owned()
    }
}

/// Reads a span of time such as `90d`, which must be above zero.
pub fn parse_lifetime(text: &str) -> Result<Duration, ApiError> {
    humantime::parse_duration(text).ok().filter(|span| span.as_millis() > 0).ok_or_else(|| {
        ApiError::invalid("that is no span of time above zero").cure("give one such as 90d or 12h")
    })
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.0);
        humantime::format_rfc3339_seconds(time).fmt(f)
    }
}

impl FromStr for Timestamp {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        humantime::parse_rfc3339_weak(text)
            .or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")))
            .map(Self::of)
            .map_err(|_| "give a time in UTC, such as 2026-11-30 or 2026-11-30T14:05:00Z".into())
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => serializer.serialize_u64(self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
            false => u64::deserialize(deserializer).map(Self::from_unix_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_utc_or_refused() {
        for text in ["1970-01-02", "1970-01-02T00:00:00Z", "1970-01-02 00:00:00"] {
            assert_eq!(text.parse(), Ok(Timestamp(86_400_000)));
        }
        for text in ["", "yesterday", "2026-02-30", "2026-11-30T14:05:00+02:00"] {
            assert!(text.parse::<Timestamp>().is_err(), "{text}");
        }
        assert_eq!(Timestamp::now().after(Duration::MAX).date(), "9999-12-31");
    }
}

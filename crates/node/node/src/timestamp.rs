//! Reads the times that users type.

use std::time::SystemTime;

use serde::{Deserialize, Deserializer, de::Error};

/// Parses an RFC 3339 time with any offset. One without an offset is in UTC.
pub fn parse_timestamp(text: &str) -> Result<SystemTime, String> {
    let text = text.trim();
    let time = text
        .parse::<jiff::Timestamp>()
        .or_else(|error| format!("{text}Z").parse().map_err(|_| error));
    match time {
        Ok(time) if time >= jiff::Timestamp::UNIX_EPOCH => {
            Ok(SystemTime::UNIX_EPOCH + time.as_duration().unsigned_abs())
        }
        Ok(_) => Err("expected a time from the year 1970 on".into()),
        Err(error) => Err(format!(
            "expected a time such as 2027-01-08T09:00:00Z or 2027-01-08T11:00:00+02:00: {error}"
        )),
    }
}

/// Reads a TOML time, with or without quotes.
pub(crate) fn deserialize_timestamp<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<SystemTime>, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        value => value.to_string(),
    };
    parse_timestamp(&text).map(Some).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_offset_gives_the_same_instant() {
        let expected = Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(1_740_819_600));
        for text in [
            "2025-03-01T09:00:00Z",
            "2025-03-01T11:00:00+02:00",
            "2025-03-01 03:30:00-05:30",
            "2025-03-01T11:00:00,000000000+0200",
            " 2025-03-01 09:00:00\n",
        ] {
            assert_eq!(parse_timestamp(text), expected, "{text}");
        }
        for value in ["'2025-03-01T11:00:00+02:00'", "2025-03-01T11:00:00+02:00"] {
            let text = format!(
                "version = 1\ngenesis_file = 'a'\ndata_directory = 'b'\n[trusted_checkpoint]\nheight = 1\nhash = '0x{}'\nconfirmed_at = {value}",
                "00".repeat(32)
            );
            let config = crate::NodeConfig::parse_toml(&text).unwrap();
            assert_eq!(config.trusted_checkpoint.unwrap().confirmed_at, expected.clone().ok());
        }
        for text in ["01/03/2025", "1969-12-31T00:00:00Z", ""] {
            assert!(parse_timestamp(text).is_err(), "{text}");
        }
    }
}

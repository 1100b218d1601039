//! Rates and sizes as people type them. `docs/viewing.md` lists the forms.

mod number;
mod unit;

use tollbridge_proto::Bitrate;

use number::parse_number;
use unit::{BaseUnit, Unit, parse_unit};

const KILO: f64 = 1e3;
const MEGA: f64 = 1e6;
const BITS_PER_BYTE: f64 = 8.0;

/// Text that is not a rate or a size, or that has two readings.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} {reason}")]
pub struct InvalidQuantity {
    text: String,
    reason: String,
}

/// Selects the reading of a number with a point.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Notation {
    /// Text from a form, in the user's locale: `1.500 MB` and a fraction without a unit are errors.
    Localized,
    /// A flag, a variable or a configuration value: a point always precedes decimals, as in TOML.
    Setting,
}

/// What differs between reading a rate and reading a size.
struct Dimension {
    description: &'static str,
    /// The unit of a number that has none.
    default_unit: &'static str,
    usual_unit: &'static str,
    /// The largest prefix with which thousands are usual, so that `1.500` could mean 1500.
    max_grouped_prefix: f64,
}

const RATE: Dimension = Dimension {
    description: "a rate, such as 800kbit or 2.5Mbit",
    default_unit: "kbit/s",
    usual_unit: "Mbit/s",
    max_grouped_prefix: 1024.0,
};
const SIZE: Dimension = Dimension {
    description: "a size, such as 500MB or 5GB",
    default_unit: "bytes",
    usual_unit: "GB",
    max_grouped_prefix: 1024.0 * 1024.0,
};

/// Parses a rate such as `2 Mbit`, `2Mb/s`, `1,5 Mbps`, `250 kB/s` or `800`, which is in kbit/s.
/// The result is rounded down to whole kbit/s, and is at least 1 kbit/s.
pub fn parse_rate(text: &str) -> Result<Bitrate, InvalidQuantity> {
    parse_rate_in(text, Notation::Localized)
}

/// Parses a rate in a flag or a configuration file. Unlike [`parse_rate`], it reads every single
/// point as a decimal point, as in `1.500 kbit` and `800.5`.
pub fn parse_rate_setting(text: &str) -> Result<Bitrate, InvalidQuantity> {
    parse_rate_in(text, Notation::Setting)
}

/// Parses a size such as `5 GB`, `1,5 GiB`, `500M` or `1000`, which is in bytes. The result is
/// rounded down to whole bytes.
pub fn parse_size(text: &str) -> Result<u64, InvalidQuantity> {
    parse_size_in(text, Notation::Localized)
}

/// Parses a size in a flag or a configuration file. Unlike [`parse_size`], it reads every single
/// point as a decimal point, as in `1.500 MB` and `1000.5`.
pub fn parse_size_setting(text: &str) -> Result<u64, InvalidQuantity> {
    parse_size_in(text, Notation::Setting)
}

fn parse_rate_in(text: &str, notation: Notation) -> Result<Bitrate, InvalidQuantity> {
    let kbps = RATE.parse_quantity(text, notation, |value, unit| {
        let bps = value * unit.prefix_factor.unwrap_or(1.0);
        let bps = match (unit.base, unit.per_second_suffix) {
            _ if unit == Unit::default() => value * KILO,
            (Some(BaseUnit::Bit | BaseUnit::LowercaseB), _) => bps,
            (Some(BaseUnit::UppercaseB), None | Some("ps" | "ps/s")) | (None, _) => {
                let (as_bits, as_bytes) = (bps / MEGA, bps * BITS_PER_BYTE / MEGA);
                return Err(format!(
                    "could count bits or bytes; write {as_bits} Mbit/s or {as_bytes} Mbit/s"
                ));
            }
            (Some(BaseUnit::Byte), None) => return Err(format!("is a size; expected {RATE}")),
            (Some(BaseUnit::Byte | BaseUnit::UppercaseB), Some(_)) => bps * BITS_PER_BYTE,
        };
        if bps.round() < KILO {
            return Err("is too low: it rounds down to 0 kbit/s".into());
        }
        Ok(bps.round() / KILO)
    })?;
    Ok(Bitrate::from_kbps(kbps))
}

fn parse_size_in(text: &str, notation: Notation) -> Result<u64, InvalidQuantity> {
    SIZE.parse_quantity(text, notation, |value, unit| {
        let count = value * unit.prefix_factor.unwrap_or(1.0);
        // The product can be one rounding error below a whole number, as for `2.01 kB`.
        let count = if count.fract() == 0.0 { count } else { count.next_up().next_up() };
        match (unit.base, unit.per_second_suffix) {
            (_, Some(_)) => Err(format!("is a rate; expected {SIZE}")),
            (Some(BaseUnit::Bit), None) => Ok(count / BITS_PER_BYTE),
            // Data allowances are not stated in bits, so `5Gb` is 5 GB.
            (_, None) => Ok(count),
        }
    })
}

impl Dimension {
    /// Passes the number and the unit in `text` to `convert`, and rounds its result down.
    fn parse_quantity(
        &self,
        text: &str,
        notation: Notation,
        convert: impl FnOnce(f64, Unit) -> Result<f64, String>,
    ) -> Result<u64, InvalidQuantity> {
        (self.split_quantity(text, notation).and_then(|(value, unit)| convert(value, unit)))
            .map(|result| result as u64)
            .map_err(|reason| InvalidQuantity { text: text.into(), reason })
    }

    fn split_quantity(&self, text: &str, notation: Notation) -> Result<(f64, Unit), String> {
        let (digits, name) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let (digits, name) = (digits.trim(), name.trim());
        let number = parse_number(digits).ok_or_else(|| format!("is not {self}"))?;
        let unit = parse_unit(name)
            .ok_or_else(|| format!("has the unknown unit {name:?}; expected {self}"))?;
        if notation == Notation::Setting && !digits.contains(',') {
            return Ok((number.value, unit));
        }
        if let Some(separator) = number.ambiguous_separator
            && (separator == ',' || unit.prefix_factor.unwrap_or(1.0) <= self.max_grouped_prefix)
        {
            let (grouped, decimal) = (digits.replace(separator, ""), number.value);
            // A fourth decimal place cannot be part of a group.
            let decimal =
                if digits.ends_with('0') { decimal.to_string() } else { format!("{decimal}0") };
            return Err(format!(
                "is ambiguous: '{separator}' could separate thousands or decimals; write the \
                 number as {grouped} or {decimal}"
            ));
        }
        if name.is_empty() && number.value.fract() != 0.0 {
            let Self { usual_unit, default_unit, .. } = self;
            return Err(format!(
                "has no unit; write {digits} {usual_unit}, or a whole number of {default_unit}"
            ));
        }
        Ok((number.value, unit))
    }
}

impl std::fmt::Display for Dimension {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.description)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn rates_are_read_in_their_usual_spellings() {
        for (texts, kbps) in [
            ("2000|2000.0|2 000|2000kbit|2000 Kbps|2 Mbit|2Mb/s|2 Mbps|2mb|2 MBIT/S", 2000),
            (" 2\u{a0}MBit / s |2 megabits per second|2 Mbits/sec|0.002gbit|2,000,000 bps", 2000),
            ("250 kB/s|250 KB/s|0,25 MByte/s|250000 B/s", 2000),
            ("1,5 Mbit/s|1.5Mbit|1.5Mbps/s|1.500 Mbit|1500.9 kbit", 1500),
            ("1 MiB/s|8 Mibit", 8388),
            ("1.001Mbit", 1001),
        ] {
            for text in texts.split('|') {
                assert_eq!(parse_rate(text), Ok(Bitrate::from_kbps(kbps)), "{text}");
            }
        }
    }

    #[test]
    fn sizes_are_read_in_their_usual_spellings() {
        for (texts, bytes) in [
            ("5 GB|5gb|5Gb|5G|5000 MB|5 gigabytes|5000000000|5,000,000,000|40 Gbit", 5_000_000_000),
            ("1,5 GB|1.5GB|1.500 GB|1 500 MB|0.0015 TB", 1_500_000_000),
            ("2 GiB|2gi|2048 mebibytes", 2 << 30),
            ("0|0 B|0 GB", 0),
        ] {
            for text in texts.split('|') {
                assert_eq!(parse_size(text), Ok(bytes), "{text}");
            }
        }
    }

    #[test]
    fn rate_errors_name_the_ambiguity() {
        for (texts, expected) in [
            ("2MB|2MBps|2 MBPS|2M|2 M/s", "bits or bytes; write 2 Mbit/s or 16 Mbit/s"),
            (
                "1,500 Mbit|1.500 kbit|1,500",
                "thousands or decimals; write the number as 1500 or 1.5",
            ),
            ("1,125 Mbit", "1125 or 1.1250"),
            ("1,5", "has no unit; write 1,5 Mbit/s"),
            ("2 megabytes", "is a size"),
            ("0|0 Mbit|999 bps", "rounds down to 0 kbit/s"),
            ("2 Mbit/h|2 apples|1e3|2 Mbit 5", "unknown unit"),
            ("|abc|-5|inf|NaN|Mbit|1.2.3|50%", "is not a rate"),
        ] {
            for text in texts.split('|') {
                let message = parse_rate(text).unwrap_err().to_string();
                assert!(message.contains(expected), "{message}");
            }
        }
    }

    #[test]
    fn size_errors_name_the_ambiguity() {
        for (text, expected) in [
            ("1,500 GB", "1500 or 1.5"),
            ("1.500 MB", "1500 or 1.5"),
            ("1,5", "write 1,5 GB"),
            ("5 GB/s", "is a rate"),
            ("5 GB/month", "unknown unit"),
            ("-1", "is not a size"),
        ] {
            let message = parse_size(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn point_in_a_setting_always_precedes_decimals() {
        for (text, kbps) in [("1.500 kbit", 1), ("800.5", 800), ("512.000", 512), ("1,5Mbit", 1500)]
        {
            assert_eq!(parse_rate_setting(text), Ok(Bitrate::from_kbps(kbps)), "{text}");
        }
        for (text, bytes) in [("1.500 MB", 1_500_000), ("1000.9", 1000), ("1.125KiB", 1152)] {
            assert_eq!(parse_size_setting(text), Ok(bytes), "{text}");
        }
        for text in ["1,500 kbit", "1,5"] {
            assert!(
                parse_rate_setting(text).is_err() && parse_size_setting(text).is_err(),
                "{text}"
            );
        }
    }

    proptest! {
        #[test]
        fn size_setting_is_exact(count in 0..10_000_000u64, power in 1..4u32) {
            let prefix = ["k", "M", "G"][power as usize - 1];
            let text = format!("{}.{:03} {prefix}B", count / 1000, count % 1000);
            prop_assert_eq!(parse_size_setting(&text), Ok(count * 1000u64.pow(power - 1)));
        }

        #[test]
        fn rate_in_decimal_megabits_is_exact(kbps in 1..100_000_000u64) {
            let text = format!("{} Mbit/s", kbps as f64 / KILO);
            prop_assert_eq!(parse_rate(&text), Ok(Bitrate::from_kbps(kbps)));
        }

        #[test]
        fn any_accepted_rate_is_positive(text in "[0-9., ’]{0,9}[kMbBitps/ é]{0,6}") {
            prop_assert!(parse_rate(&text).map_or(true, |rate| rate.as_kbps() > 0));
        }
    }
}

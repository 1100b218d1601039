//! Units of data and of data rates.

/// The symbol, the decimal name and the binary name of each prefix, in ascending order.
const PREFIXES: [(&str, &str, &str); 6] = [
    ("k", "kilo", "kibi"),
    ("m", "mega", "mebi"),
    ("g", "giga", "gibi"),
    ("t", "tera", "tebi"),
    ("p", "peta", "pebi"),
    ("e", "exa", "exbi"),
];
/// `ps/s` is the redundant ending of `Mbps/s`.
const PER_SECOND_SUFFIXES: [&str; 6] = ["ps/s", "/s", "/sec", "/second", "persecond", "ps"];

/// A unit as it was typed. The default is the absence of a unit.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(super) struct Unit {
    /// The factor of the prefix, if there is one.
    pub prefix_factor: Option<f64>,
    pub base: Option<BaseUnit>,
    /// The suffix that makes this the unit of a rate, in lower case.
    pub per_second_suffix: Option<&'static str>,
}

/// What follows the prefix. People mix up the two letters, so their meaning depends on the context.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum BaseUnit {
    Bit,
    Byte,
    LowercaseB,
    UppercaseB,
}

/// Parses `Mbit/s`, `Mbps`, `GiB`, `M` or `megabits per second`.
pub(super) fn parse_unit(text: &str) -> Option<Unit> {
    let lowercase = text.split_whitespace().collect::<String>().to_ascii_lowercase();
    let per_second_suffix = PER_SECOND_SUFFIXES.into_iter().find(|end| lowercase.ends_with(end));
    let name = &lowercase[..lowercase.len() - per_second_suffix.map_or(0, str::len)];
    let letter = if text.contains('B') { BaseUnit::UppercaseB } else { BaseUnit::LowercaseB };
    let bases = [
        ("bit", BaseUnit::Bit),
        ("bits", BaseUnit::Bit),
        ("byte", BaseUnit::Byte),
        ("bytes", BaseUnit::Byte),
        ("b", letter),
    ];
    let (prefix, base) = (bases.into_iter())
        .find_map(|(end, base)| Some((name.strip_suffix(end)?, Some(base))))
        .unwrap_or((name, None));
    let prefix_factor = if prefix.is_empty() { None } else { Some(parse_prefix(prefix)?) };
    Some(Unit { prefix_factor, base, per_second_suffix })
}

fn parse_prefix(text: &str) -> Option<f64> {
    PREFIXES.into_iter().zip(1..).find_map(|((symbol, decimal_name, binary_name), power)| {
        let is_decimal = text == symbol || text == decimal_name;
        let is_binary = text.strip_suffix('i') == Some(symbol) || text == binary_name;
        (is_decimal || is_binary).then(|| f64::powi(if is_binary { 1024.0 } else { 1e3 }, power))
    })
}

//! Decimal numbers, with either decimal separator and with grouped digits.

const DECIMAL_SEPARATORS: [char; 2] = ['.', ','];
const GROUP_DIGIT_COUNT: usize = 3;

/// A non-negative number as it was typed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Number {
    pub value: f64,
    /// The separator of a number such as `1,500`, if it could also be a thousands separator.
    pub ambiguous_separator: Option<char>,
}

/// Parses `1500`, `1.5`, `1,5`, `1 500`, `1,500,000` or `1.500,5`.
pub(super) fn parse_number(text: &str) -> Option<Number> {
    let text = text.strip_prefix('+').unwrap_or(text);
    // A separator that occurs twice groups digits.
    let decimal_separator = (text.chars().rfind(|c| DECIMAL_SEPARATORS.contains(c)))
        .filter(|&separator| text.matches(separator).count() == 1);
    let (whole, fraction) =
        decimal_separator.and_then(|c| text.split_once(c)).unwrap_or((text, ""));

    let groups: Vec<_> = whole.split(is_group_separator).collect();
    let can_lead = (1..=GROUP_DIGIT_COUNT).contains(&groups[0].len()) && !whole.starts_with('0');
    let is_grouping_valid = groups.len() == 1
        || can_lead && groups[1..].iter().all(|group| group.len() == GROUP_DIGIT_COUNT);
    let digits = groups.concat();
    if !is_grouping_valid || !digits.bytes().chain(fraction.bytes()).all(|b| b.is_ascii_digit()) {
        return None;
    }
    let is_ambiguous = groups.len() == 1 && can_lead && fraction.len() == GROUP_DIGIT_COUNT;
    Some(Number {
        value: format!("{digits}.{fraction}").parse().ok()?,
        ambiguous_separator: decimal_separator.filter(|_| is_ambiguous),
    })
}

fn is_group_separator(character: char) -> bool {
    character.is_whitespace() || ".,_'’".contains(character)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separators_are_read_by_their_position() {
        for (texts, value) in [
            (&["1.5", "1,5", "1,50", "+1.5", "1,5000"][..], 1.5),
            (&["0,125", ".125", ",125"], 0.125),
            (&["1500", "1500.", "1 500", "1\u{202f}500", "1_500", "1'500", "1500,000"], 1500.0),
            (&["1,500.25", "1.500,25", "1 500,250"], 1500.25),
            (&["1,500,000", "1.500.000"], 1.5e6),
        ] {
            for text in texts {
                let expected = Number { value, ambiguous_separator: None };
                assert_eq!(parse_number(text), Some(expected), "{text}");
            }
        }
        assert_eq!(parse_number("12,500").unwrap().ambiguous_separator, Some(','));
    }

    #[test]
    fn malformed_numbers_are_refused() {
        for text in ["", ".", "-1", "1 5", "1.2.3", "1,,5", "1234,567,890", "1-2", "1/2", "٣"] {
            assert_eq!(parse_number(text), None, "{text}");
        }
    }
}

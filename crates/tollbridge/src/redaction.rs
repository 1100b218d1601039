//! Removes secrets from error messages, which quote paths and rejected values.

use regex_lite::Regex;

/// A viewer token, a relay credential, the 64 hexadecimal digits of a key, or PEM text.
const SECRET_PATTERN: &str = r"tb[tr]1_[\w-]+|[[:xdigit:]]{64,}|(?s:-----BEGIN .*-----)";
/// A whole token or key, with whitespace anywhere after the token's prefix.
const SPLIT_SECRET_PATTERN: &str = r"tb[tr]1_(?:\s*[\w-]){139}|(?:[[:xdigit:]]\s*){64}";
/// A shorter part reveals little, and may occur in the message by chance.
const MIN_PART_LENGTH: usize = 6;
const REPLACEMENT: &str = "<redacted secret>";

/// Replaces each secret in `message`, and each part of one that whitespace has split on the
/// command line.
pub fn redact_secrets(message: &str) -> String {
    let [pattern, split_pattern] = [SECRET_PATTERN, SPLIT_SECRET_PATTERN]
        .map(|pattern| Regex::new(pattern).expect("the pattern is valid"));
    let command_line = std::env::args_os().collect::<Vec<_>>().join(" ".as_ref());
    (split_pattern.find_iter(&command_line.to_string_lossy()))
        .flat_map(|secret| secret.as_str().split_whitespace())
        .filter(|part| part.len() >= MIN_PART_LENGTH)
        .fold(pattern.replace_all(message, REPLACEMENT).into_owned(), |message, part| {
            message.replace(part, REPLACEMENT)
        })
}

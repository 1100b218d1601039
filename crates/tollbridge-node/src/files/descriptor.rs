//! The stream descriptor, as a TOML file and as a `tollbridge://` URL.

use std::ops::RangeInclusive;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::update::{SignedUpdate, UpdateError};
use tollbridge_proto::{Duration, StandardSuite, StreamDescriptor};

use super::{
    FileError, InvalidAddress, OriginAddress, normalize_pasted_text, parse_toml, read_text_file,
};
use crate::OriginResolver;

const CHECKSUM_BYTES: usize = 4;
/// The least `playout_delay_ms` that files and URLs of format version 1 can hold.
const MIN_STORED_PLAYOUT_DELAY_MS: u64 = 1_000;

/// What the broadcaster hands to origins and viewers. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    /// The format version, [`Self::VERSION`].
    pub version: u32,
    /// Verifies chunk signatures, and identifies the stream.
    pub verifying_key: KeyBytes,
    /// The publisher's public session key.
    pub feed_key: KeyBytes,
    /// Verifies viewer tokens, for a stream that requires them.
    pub token_key: Option<KeyBytes>,
    /// Time from the publication of a chunk to its playout.
    pub playout_delay_ms: u32,
    /// The text of the signed update that `origins` come from. A URL has only its number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update: Option<String>,
    /// The number of that update, or 0.
    #[serde(skip)]
    pub update_number: u64,
    /// The origins. One that has several addresses has an entry for each.
    #[serde(rename = "origin")]
    pub origins: Vec<Origin>,
}

/// The fields of a URL, in the order of [`Descriptor`]. A nonzero update number follows them.
type UrlFields = (u32, KeyBytes, KeyBytes, Option<KeyBytes>, u32, Vec<Origin>);

/// One address of one origin.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    /// Where viewers reach the origin.
    pub address: OriginAddress,
    /// The origin's public session key.
    pub key: KeyBytes,
}

/// A public key: hexadecimal digits in a file, and raw bytes in a URL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeyBytes(pub [u8; 32]);

/// Why a descriptor cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum DescriptorError {
    /// The file cannot be read, or its contents are invalid.
    #[error(transparent)]
    File(#[from] FileError),
    /// The URL fails its checksum.
    #[error("the stream URL is incomplete or mistyped; copy all of it again")]
    DamagedUrl,
    /// The descriptor has another format version.
    #[error("version: {0} is not supported; this program reads version {v}", v = Descriptor::VERSION)]
    UnsupportedVersion(u32),
    /// A field is out of its range.
    #[error("{field}: expected {} to {}, found {value}", range.start(), range.end())]
    OutOfRange {
        /// The name of the field.
        field: &'static str,
        /// Its value.
        value: u64,
        /// The valid values.
        range: RangeInclusive<u64>,
    },
    /// The signed update is damaged, or belongs to another stream.
    #[error("update: {0}")]
    Update(#[from] UpdateError),
    /// An origin of the signed update has an invalid address.
    #[error("update: {0}")]
    UpdatedAddress(#[from] InvalidAddress),
    /// DNS gave an address for none of the origins.
    #[error("no origin's host name can be resolved")]
    Unresolved,
}

impl Descriptor {
    /// The format version that this library reads and writes.
    pub const VERSION: u32 = 1;
    /// The start of every stream URL.
    pub const URL_PREFIX: &str = "tollbridge://";
    /// The valid values of `playout_delay_ms`. A shorter delay cannot absorb the queues that
    /// keyframes build at each saturated hop.
    pub const PLAYOUT_DELAY_RANGE_MS: RangeInclusive<u64> = 2_000..=10_000;
    /// The valid numbers of origin entries.
    pub const ORIGIN_COUNT_RANGE: RangeInclusive<u64> = 1..=64;

    /// Reads `location`: a stream URL, or the path of a file that holds a descriptor or a URL.
    pub fn load(location: &str) -> Result<Self, DescriptorError> {
        if let Some(body) = extract_url_body(location) {
            return Self::parse_url_body(&body);
        }
        let path = Path::new(location);
        let text = read_text_file(path)?;
        let result = match extract_url_body(&text) {
            Some(body) => Self::parse_url_body(&body),
            None => Self::parse_file(path, &text),
        };
        result.map_err(|error| match error {
            DescriptorError::File(_) => error,
            _ => FileError::from_contents(path, error).into(),
        })
    }

    /// Returns whether `location` is a stream URL and not a path.
    pub fn is_url(location: &str) -> bool {
        extract_url_body(location).is_some()
    }

    /// Checks the fields against their ranges.
    pub fn validate_fields(&self) -> Result<(), DescriptorError> {
        check_version(self.version)?;
        Self::validate_playout_delay(self.playout_delay_ms.into())?;
        check_range("number of origins", self.origins.len() as u64, Self::ORIGIN_COUNT_RANGE)
    }

    /// Checks `playout_delay_ms` against [`Self::PLAYOUT_DELAY_RANGE_MS`].
    pub fn validate_playout_delay(playout_delay_ms: u64) -> Result<(), DescriptorError> {
        check_range("playout_delay_ms", playout_delay_ms, Self::PLAYOUT_DELAY_RANGE_MS)
    }

    /// Returns the delay to run with for the `playout_delay_ms` of a file or URL. A delay that only
    /// earlier releases accepted is raised to the least valid one, with a warning in the log.
    pub fn upgrade_playout_delay(playout_delay_ms: u64) -> Result<u64, DescriptorError> {
        let min_delay_ms = *Self::PLAYOUT_DELAY_RANGE_MS.start();
        if (MIN_STORED_PLAYOUT_DELAY_MS..min_delay_ms).contains(&playout_delay_ms) {
            tracing::warn!(
                "playout_delay_ms: {playout_delay_ms} is below the minimum; using {min_delay_ms}"
            );
            return Ok(min_delay_ms);
        }
        Self::validate_playout_delay(playout_delay_ms).map(|()| playout_delay_ms)
    }

    /// Returns the contents of the descriptor file.
    pub fn format_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML representation")
    }

    /// Returns the stream URL, which needs no quoting in a shell.
    pub fn format_url(&self) -> String {
        let Self { version, verifying_key, feed_key, token_key, playout_delay_ms, .. } = *self;
        let fields: UrlFields =
            (version, verifying_key, feed_key, token_key, playout_delay_ms, self.origins.clone());
        let bytes = match self.update_number {
            0 => postcard::to_stdvec(&fields),
            number => postcard::to_stdvec(&(fields, number)),
        };
        let mut bytes = bytes.expect("every field has a known length");
        bytes.extend(compute_checksum(&bytes));
        format!("{}{}", Self::URL_PREFIX, URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Returns the signed update, if the descriptor has one.
    pub fn verify_update(&self) -> Result<Option<SignedUpdate>, UpdateError> {
        let stream_key = VerifyingKey(self.verifying_key.0);
        let parse_text = |text| SignedUpdate::parse_text::<StandardSuite>(text, &stream_key);
        self.update.as_deref().map(parse_text).transpose()
    }

    /// Takes the origins of `update` if it is newer, and returns whether it was.
    pub fn apply_update(&mut self, update: &SignedUpdate) -> Result<bool, DescriptorError> {
        let content = update.get_content();
        if content.number <= self.update_number {
            return Ok(false);
        }
        check_range("number of origins", content.origins.len() as u64, Self::ORIGIN_COUNT_RANGE)?;
        let origins = content.origins.iter().map(|origin| {
            origin.address.parse().map(|address| Origin { address, key: KeyBytes(origin.key.0) })
        });
        self.origins = origins.collect::<Result<_, _>>()?;
        (self.update, self.update_number) = (Some(update.to_string()), content.number);
        Ok(true)
    }

    /// Resolves the origins' host names once. A node needs an [`OriginResolver`] instead.
    pub fn resolve_origins(&self) -> Result<StreamDescriptor, DescriptorError> {
        Some(OriginResolver::start(self).get_stream_descriptor())
            .filter(|descriptor| {
                descriptor.origins.iter().any(|origin| origin.locator.is_resolved())
            })
            .ok_or(DescriptorError::Unresolved)
    }

    pub(crate) fn build_stream_descriptor(&self, origins: Vec<Contact>) -> StreamDescriptor {
        StreamDescriptor {
            verifying_key: VerifyingKey(self.verifying_key.0),
            feed_key: PublicKey(self.feed_key.0),
            origins,
            playout_delay: Duration::from_millis(self.playout_delay_ms.into()),
            token_key: self.token_key.map(|key| VerifyingKey(key.0)),
        }
    }

    /// Returns a stored descriptor with the values to run with, if they are valid.
    fn upgrade_fields(mut self) -> Result<Self, DescriptorError> {
        self.playout_delay_ms = Self::upgrade_playout_delay(self.playout_delay_ms.into())? as u32;
        self.validate_fields().map(|()| self)
    }

    fn parse_file(path: &Path, text: &str) -> Result<Self, DescriptorError> {
        /// Read first, because another version may have other fields.
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        check_version(parse_toml::<Header>(path, text)?.version)?;
        let mut descriptor: Self = parse_toml(path, text)?;
        descriptor.update_number =
            descriptor.verify_update()?.map_or(0, |update| update.get_content().number);
        descriptor.upgrade_fields()
    }

    fn parse_url_body(body: &str) -> Result<Self, DescriptorError> {
        use DescriptorError::DamagedUrl;
        // Browsers append a slash.
        let encoded = body.trim_end_matches('/');
        let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| DamagedUrl)?;
        let (fields, checksum) = bytes.split_last_chunk().ok_or(DamagedUrl)?;
        if *checksum != compute_checksum(fields) {
            return Err(DamagedUrl);
        }
        check_version(postcard::from_bytes(fields).map_err(|_| DamagedUrl)?)?;
        let ((version, verifying_key, feed_key, token_key, playout_delay_ms, origins), rest) =
            postcard::take_from_bytes::<UrlFields>(fields).map_err(|_| DamagedUrl)?;
        let update_number = match rest {
            [] => 0,
            _ => postcard::from_bytes(rest).map_err(|_| DamagedUrl)?,
        };
        let descriptor = Self {
            version,
            verifying_key,
            feed_key,
            token_key,
            playout_delay_ms,
            update: None,
            update_number,
            origins,
        };
        descriptor.upgrade_fields()
    }
}

impl Serialize for KeyBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(self.0, serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for KeyBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        hex::FromHex::from_hex(String::deserialize(deserializer)?.trim())
            .map(Self)
            .map_err(|_| serde::de::Error::custom("expected 64 hexadecimal digits"))
    }
}

/// Returns the text after [`Descriptor::URL_PREFIX`], or `None` if `text` is not a stream URL.
/// The scheme is case-insensitive (RFC 3986, section 3.1).
fn extract_url_body(text: &str) -> Option<String> {
    let url = normalize_pasted_text(text);
    let (prefix, body) = url.split_at_checked(Descriptor::URL_PREFIX.len())?;
    prefix.eq_ignore_ascii_case(Descriptor::URL_PREFIX).then(|| body.to_owned())
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = Sha256::digest(bytes);
    std::array::from_fn(|index| hash[index])
}

fn check_version(version: u32) -> Result<(), DescriptorError> {
    match version {
        Descriptor::VERSION => Ok(()),
        _ => Err(DescriptorError::UnsupportedVersion(version)),
    }
}

fn check_range(
    field: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), DescriptorError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(DescriptorError::OutOfRange { field, value, range })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_and_url_round_trip_as_editors_and_mail_programs_save_them() {
        let descriptor = create_descriptor();
        let (toml, url) = (descriptor.format_toml(), descriptor.format_url());
        assert_eq!(Descriptor::load(&url).unwrap(), descriptor);
        let windows_toml = format!("\u{feff}{}", toml.replace('\n', " \r\n"));
        let wrapped_url = format!("\u{feff} {}\r\n{}/\r\n", &url[..70], &url[70..]);
        for text in [toml, windows_toml, wrapped_url] {
            assert_eq!(load_text(&text).unwrap(), descriptor);
        }
    }

    #[test]
    fn url_may_have_its_scheme_in_any_case_and_be_enclosed_in_quotes() {
        let descriptor = create_descriptor();
        let url = descriptor.format_url();
        for text in [
            url.replace("tollbridge:", "TOLLBRIDGE:"),
            url.replace("tollbridge:", "Tollbridge:"),
            format!("\"{url}\" \r\n"),
            format!("'{url}'"),
            format!("“{url}”"),
            format!("<{url}/>"),
        ] {
            assert!(Descriptor::is_url(&text), "{text}");
            assert_eq!(Descriptor::load(&text).unwrap(), descriptor);
            assert_eq!(load_text(&text).unwrap(), descriptor);
        }
    }

    #[test]
    fn every_truncation_and_changed_character_of_a_url_is_detected() {
        let url = create_descriptor().format_url();
        for index in Descriptor::URL_PREFIX.len()..url.len() {
            let other = if &url[index..=index] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &url[..index], &url[index + 1..]);
            for damaged in [&url[..index], &changed] {
                assert!(matches!(Descriptor::load(damaged), Err(DescriptorError::DamagedUrl)));
            }
        }
    }

    #[test]
    fn stored_playout_delay_below_the_minimum_is_raised_in_files_and_urls() {
        for (playout_delay_ms, expected_ms) in [
            (999, None),
            (1_000, Some(2_000)),
            (1_999, Some(2_000)),
            (2_001, Some(2_001)),
            (10_001, None),
        ] {
            let descriptor = Descriptor { playout_delay_ms, ..create_descriptor() };
            for text in [descriptor.format_toml(), descriptor.format_url()] {
                let delay_ms = load_text(&text).ok().map(|loaded| loaded.playout_delay_ms);
                assert_eq!(delay_ms, expected_ms, "{text}");
            }
        }
    }

    #[test]
    fn errors_name_the_file_and_the_field() {
        let toml = create_descriptor().format_toml();
        for (from, to, expected) in [
            ("version = 1", "version = 2\nadded = 1", "version: 2 is not supported"),
            ("= 3000", "= 30", "playout_delay_ms: expected 2000 to 10000, found 30"),
            ("playout_delay_ms", "playout_delay", "unknown field `playout_delay`"),
            ("feed_key = \"02", "feed_key = \"", "feed_key"),
            ("[::1]:7401", "::1", "origin[1].address"),
        ] {
            let message = load_text(&toml.replace(from, to)).unwrap_err().to_string();
            assert!(message.contains("stream.toml") && message.contains(expected), "{message}");
        }
    }

    fn load_text(text: &str) -> Result<Descriptor, DescriptorError> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("stream.toml");
        std::fs::write(&path, text).unwrap();
        Descriptor::load(path.to_str().unwrap())
    }

    fn create_descriptor() -> Descriptor {
        let create_origin =
            |address: &str| Origin { address: address.parse().unwrap(), key: KeyBytes([4; 32]) };
        Descriptor {
            version: Descriptor::VERSION,
            verifying_key: KeyBytes([1; 32]),
            feed_key: KeyBytes([2; 32]),
            token_key: Some(KeyBytes([3; 32])),
            playout_delay_ms: 3000,
            update: None,
            update_number: 0,
            origins: ["localhost:7400", "[::1]:7401"].map(create_origin).into(),
        }
    }
}

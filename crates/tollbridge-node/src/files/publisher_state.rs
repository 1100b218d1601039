//! The stream clock that a publisher proposes when no origin has one.
//!
//! The file ties one stream time to the wall clock, so that chunk numbers run on after every origin
//! and publisher has restarted. Publishers only read it, and any copy of any age will do: epochs,
//! not this file, keep two contents from sharing an identity. See `journal/several-publishers.md`.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tollbridge_proto::Duration;
use tollbridge_proto::stream::{VerifyingKey, get_chunk_time};

use super::{FileError, KeyBytes, parse_toml, read_text_file};
use crate::clock::read_unix_time;

/// A proposed clock wraps at this chunk, 13 years in, so that a broadcast has numbers left
/// whatever the wall clock says.
const WRAP_CHUNK: u32 = 1 << 31;

/// The contents of the file: the stream clock and the wall clock at one moment.
///
/// Other fields are ignored, because files of version 0.1.0 have more.
#[derive(Debug, Serialize, Deserialize)]
pub struct PublisherState {
    verifying_key: KeyBytes,
    stream_time_us: u64,
    unix_time_us: u64,
}

impl PublisherState {
    /// Returns the contents of the state file of a new stream, whose stream time 0 is now.
    pub fn format_initial_file(verifying_key: VerifyingKey) -> String {
        toml::to_string(&Self::new(verifying_key)).expect("every field has a TOML representation")
    }

    /// Reads the state of the stream that `verifying_key` identifies.
    pub fn load(path: &Path, verifying_key: VerifyingKey) -> Result<Self, FileError> {
        let state: Self = parse_toml(path, &read_text_file(path)?)?;
        if state.verifying_key.0 != verifying_key.0 {
            let message = "verifying_key: this is the state of another stream";
            return Err(FileError::from_contents(path, message));
        }
        Ok(state)
    }

    /// Returns the stream time at the wall clock reading `unix_time`. A wall clock that is earlier
    /// than the file's counts as no elapsed time.
    pub fn get_stream_time(&self, unix_time: Duration) -> Duration {
        let elapsed = unix_time - Duration::from_micros(self.unix_time_us);
        let stream_time = Duration::from_micros(self.stream_time_us) + elapsed;
        Duration::from_micros(stream_time.as_micros() % get_chunk_time(WRAP_CHUNK).as_micros())
    }

    /// Creates the state of a stream whose stream time 0 is now.
    pub fn new(verifying_key: VerifyingKey) -> Self {
        Self {
            verifying_key: KeyBytes(verifying_key.0),
            stream_time_us: 0,
            unix_time_us: read_unix_time().as_micros(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;
    use tollbridge_proto::stream::get_chunk_at;

    use super::*;

    const KEY: VerifyingKey = VerifyingKey([7; 32]);

    fn load_text(text: &str, key: VerifyingKey) -> Result<PublisherState, FileError> {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(file.path(), text).unwrap();
        PublisherState::load(file.path(), key)
    }

    #[test]
    fn released_file_gives_a_usable_stream_time_for_any_wall_clock() {
        let text = format!(
            "# Written by the publisher. Do not edit or copy.\nverifying_key = \"{}\"\n\
             first_unreserved_chunk = 60\nstream_time_us = 10000000\nunix_time_us = 500000000\n\
             boot_time_us = 7\nboot_id = \"a\"\n    \n",
            "07".repeat(32)
        );
        let state = load_text(&text, KEY).unwrap();
        for (unix_time_s, expected_s) in [(500, 10), (530, 40), (0, 10)] {
            let stream_time = state.get_stream_time(Duration::from_secs(unix_time_s));
            assert_eq!(stream_time, Duration::from_secs(expected_s));
        }
        assert!(get_chunk_at(state.get_stream_time(Duration::MAX)) < WRAP_CHUNK);
    }

    #[test]
    fn empty_and_foreign_files_are_refused() {
        let text = PublisherState::format_initial_file(KEY);
        assert!(load_text(&text, KEY).is_ok());
        let error = load_text(&text, VerifyingKey([8; 32])).unwrap_err();
        assert!(error.to_string().contains("another stream"), "{error}");
        assert!(load_text("", KEY).unwrap_err().to_string().contains("verifying_key"));
    }
}

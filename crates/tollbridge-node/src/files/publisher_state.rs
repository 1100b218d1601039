//! What keeps the publisher from signing two contents under one chunk number.
//!
//! A number is reserved on disk before it is signed, and a restart begins above the reservation.
//! That alone gives safety. The clocks only decide how far above, so that the stream clock of the
//! origins and viewers runs on without a step. See `journal/publisher-state.md`.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{CHUNK_DURATION, Duration, Instant};

use super::{FileError, KeyBytes, parse_toml, read_text_file};
use crate::clock::{read_clock, read_unix_time};

/// Numbers reserved by one write: a crash forfeits at most 2 s.
const RESERVATION_CHUNK_COUNT: u32 = 10;
/// The record fills one disk sector and is overwritten in place, which power loss cannot tear.
const RECORD_BYTES: usize = 512;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The exclusive, durable right to number the chunks of one stream.
#[derive(Debug)]
pub struct PublisherState {
    path: PathBuf,
    /// Holds the lock.
    file: File,
    verifying_key: VerifyingKey,
    opened_at: ClockReading,
    stream_time_at_open: Duration,
    /// The lowest number that cannot have been signed.
    next_chunk: u32,
    /// The value of `first_unreserved_chunk` on disk.
    first_unreserved_chunk: u32,
}

/// Why the publisher must not sign.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StateError {
    /// The state cannot be read or written, or it is invalid.
    #[error(transparent)]
    File(#[from] FileError),
    /// The state file does not exist.
    #[error(
        "{0}: the publisher state is missing, so the chunk numbers already signed are unknown; \
         restore it, or create a new stream with `tollbridge keygen`"
    )]
    Missing(PathBuf),
    /// Another process holds the lock.
    #[error("{0}: another publisher is running with this state")]
    Locked(PathBuf),
    /// The number may have been signed before.
    #[error("chunk {chunk} may be signed already; the next unused number is {next_chunk}")]
    ChunkReused {
        /// The refused number.
        chunk: u32,
        /// The lowest number that can be claimed.
        next_chunk: u32,
    },
    /// The stream clock is beyond the last chunk number.
    #[error("{0}: no chunk numbers are left; check the system clock")]
    Exhausted(PathBuf),
}

/// The contents of the file: the reservation, and three clocks read at one moment.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    verifying_key: KeyBytes,
    first_unreserved_chunk: u32,
    stream_time_us: u64,
    unix_time_us: u64,
    boot_time_us: u64,
    boot_id: Option<String>,
}

#[derive(Debug, Clone)]
struct ClockReading {
    now: Instant,
    unix_time: Duration,
    boot_id: Option<String>,
}

impl PublisherState {
    /// Returns the contents of the state file of a new stream, whose stream time 0 is now.
    pub fn format_initial_file(verifying_key: VerifyingKey) -> String {
        Record::new(verifying_key, 0, Duration::ZERO, ClockReading::read_clocks()).format_sector()
    }

    /// Locks and reads the state of the stream that `verifying_key` identifies.
    pub fn open(path: &Path, verifying_key: VerifyingKey) -> Result<Self, StateError> {
        let file = File::options().write(true).open(path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => StateError::Missing(path.into()),
            _ => FileError::new(path, cause).into(),
        })?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StateError::Locked(path.into()),
            TryLockError::Error(cause) => FileError::new(path, cause).into(),
        })?;
        let record: Record = parse_toml(path, &read_text_file(path)?)?;
        if record.verifying_key.0 != verifying_key.0 {
            let message = "verifying_key: this is the state of another stream";
            return Err(FileError::from_contents(path, message).into());
        }
        let opened_at = ClockReading::read_clocks();
        let stream_time_at_open = record.estimate_stream_time(&opened_at);
        let due_chunk = stream_time_at_open.as_micros().div_ceil(CHUNK_DURATION.as_micros());
        let due_chunk = u32::try_from(due_chunk).map_err(|_| StateError::Exhausted(path.into()))?;
        Ok(Self {
            path: path.into(),
            file,
            verifying_key,
            opened_at,
            stream_time_at_open,
            next_chunk: due_chunk.max(record.first_unreserved_chunk),
            first_unreserved_chunk: record.first_unreserved_chunk,
        })
    }

    /// Returns the stream time at `now`, a reading of [`read_clock`].
    pub fn get_stream_time(&self, now: Instant) -> Duration {
        self.stream_time_at_open + (now - self.opened_at.now)
    }

    /// Returns the lowest number that [`claim_chunk`](Self::claim_chunk) accepts.
    pub fn get_next_chunk(&self) -> u32 {
        self.next_chunk
    }

    /// Grants the right to sign `chunk` once, and gives up all lower numbers.
    pub fn claim_chunk(&mut self, chunk: u32) -> Result<(), StateError> {
        if chunk < self.next_chunk {
            return Err(StateError::ChunkReused { chunk, next_chunk: self.next_chunk });
        }
        self.next_chunk = chunk;
        self.renew_reservation()?;
        self.next_chunk += 1;
        Ok(())
    }

    /// Reserves the next number if it is not reserved yet. Calling this after publishing a chunk
    /// keeps the disk flush out of the next [`claim_chunk`](Self::claim_chunk).
    pub fn renew_reservation(&mut self) -> Result<(), StateError> {
        if self.next_chunk < self.first_unreserved_chunk {
            return Ok(());
        }
        let limit = self.next_chunk.checked_add(RESERVATION_CHUNK_COUNT);
        self.write_record(limit.ok_or_else(|| StateError::Exhausted(self.path.clone()))?)
    }

    /// Returns the unused part of the reservation, so that a restart can continue at once.
    pub fn close(mut self) -> Result<(), StateError> {
        self.write_record(self.next_chunk)
    }

    fn write_record(&mut self, first_unreserved_chunk: u32) -> Result<(), StateError> {
        let (now, unix_time) = (read_clock(), read_unix_time());
        let clocks = ClockReading { now, unix_time, boot_id: self.opened_at.boot_id.clone() };
        let stream_time = self.get_stream_time(now);
        let record = Record::new(self.verifying_key, first_unreserved_chunk, stream_time, clocks);
        self.file
            .write_all_at(record.format_sector().as_bytes(), 0)
            .and_then(|()| self.file.set_len(RECORD_BYTES as u64))
            .and_then(|()| self.file.sync_data())
            .map_err(|cause| FileError::new(&self.path, cause))?;
        self.first_unreserved_chunk = first_unreserved_chunk;
        Ok(())
    }
}

impl Record {
    fn new(
        verifying_key: VerifyingKey,
        first_unreserved_chunk: u32,
        stream_time: Duration,
        clocks: ClockReading,
    ) -> Self {
        Self {
            verifying_key: KeyBytes(verifying_key.0),
            first_unreserved_chunk,
            stream_time_us: stream_time.as_micros(),
            unix_time_us: clocks.unix_time.as_micros(),
            boot_time_us: clocks.now.as_micros(),
            boot_id: clocks.boot_id,
        }
    }

    /// Within one boot the monotonic clock gives the elapsed time exactly. After a reboot the wall
    /// clock gives it, and counts as no time at all if it was set back.
    fn estimate_stream_time(&self, clocks: &ClockReading) -> Duration {
        let elapsed = if self.boot_id.is_some() && self.boot_id == clocks.boot_id {
            clocks.now - Instant::from_micros(self.boot_time_us)
        } else {
            clocks.unix_time - Duration::from_micros(self.unix_time_us)
        };
        Duration::from_micros(self.stream_time_us) + elapsed
    }

    fn format_sector(&self) -> String {
        let fields = toml::to_string(self).expect("every field has a TOML representation");
        let text = format!("# Written by the publisher. Do not edit or copy.\n{fields}");
        format!("{text:<width$}\n", width = RECORD_BYTES - 1)
    }
}

impl ClockReading {
    fn read_clocks() -> Self {
        let boot_id = std::fs::read_to_string(BOOT_ID_PATH).ok().map(|id| id.trim().to_owned());
        Self { now: read_clock(), unix_time: read_unix_time(), boot_id }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    const KEY: VerifyingKey = VerifyingKey([7; 32]);
    const HOUR_US: u64 = 3_600_000_000;

    #[test]
    fn number_is_on_disk_before_it_is_granted_and_is_never_granted_again() {
        let file = create_state_file();
        for step in [0, 1, 9, 10, 1000] {
            let mut state = PublisherState::open(file.path(), KEY).unwrap();
            let first_chunk = state.get_next_chunk();
            for chunk in first_chunk..=first_chunk + step {
                state.claim_chunk(chunk).unwrap();
                assert!(read_record(&file).first_unreserved_chunk > chunk);
                assert!(matches!(state.claim_chunk(chunk), Err(StateError::ChunkReused { .. })));
            }
            drop(state);
            let mut state = PublisherState::open(file.path(), KEY).unwrap();
            assert!(state.claim_chunk(first_chunk + step).is_err());
        }
        assert_eq!(file.path().metadata().unwrap().len(), RECORD_BYTES as u64);
    }

    #[test]
    fn close_returns_the_unused_reservation() {
        let file = create_state_file();
        let mut state = PublisherState::open(file.path(), KEY).unwrap();
        state.claim_chunk(100_000).unwrap();
        state.close().unwrap();
        assert_eq!(PublisherState::open(file.path(), KEY).unwrap().get_next_chunk(), 100_001);
    }

    #[test]
    fn wall_clock_counts_only_after_a_reboot_and_only_forward() {
        let at = |boot_hours: u64, unix_hours: u64, boot_id: &str| ClockReading {
            now: Instant::from_micros(boot_hours * HOUR_US),
            unix_time: Duration::from_micros(unix_hours * HOUR_US),
            boot_id: Some(boot_id.into()),
        };
        let record = Record::new(KEY, 0, Duration::from_micros(10 * HOUR_US), at(5, 100, "a"));
        for (clocks, expected_hours) in [
            (at(6, 50, "a"), 11),
            (at(6, 900, "a"), 11),
            (at(0, 102, "b"), 12),
            (at(0, 50, "b"), 10),
        ] {
            assert_eq!(record.estimate_stream_time(&clocks).as_micros(), expected_hours * HOUR_US);
        }
    }

    #[test]
    fn locked_missing_empty_and_foreign_states_are_refused() {
        let file = create_state_file();
        let open_state = |key| PublisherState::open(file.path(), key);
        let first = open_state(KEY).unwrap();
        assert!(matches!(open_state(KEY), Err(StateError::Locked(_))));
        drop(first);
        assert!(open_state(VerifyingKey([8; 32])).unwrap_err().to_string().contains("another"));
        std::fs::write(file.path(), "").unwrap();
        assert!(matches!(open_state(KEY), Err(StateError::File(_))));
        std::fs::remove_file(file.path()).unwrap();
        assert!(matches!(open_state(KEY), Err(StateError::Missing(_))));
    }

    fn create_state_file() -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(file.path(), PublisherState::format_initial_file(KEY)).unwrap();
        file
    }

    fn read_record(file: &NamedTempFile) -> Record {
        parse_toml(file.path(), &read_text_file(file.path()).unwrap()).unwrap()
    }
}

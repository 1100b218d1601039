//! The file in which an origin keeps the ends of broadcasts across restarts.
//!
//! An end applies by its timeline and stream time, which need no clock. Its age, for processes on
//! other timelines, is exact during the same boot, and an estimate afterwards.

use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tollbridge_proto::stream::Timeline;
use tollbridge_proto::{Duration, EndReport, Instant};

use super::{
    FileError, SECRET_FILE_MODE, create_parent_directory, is_absent, parse_toml, read_text_file,
    replace_file,
};
use crate::clock::{read_clock, read_unix_time};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Reads and writes an origin's ends.
#[derive(Debug)]
pub struct EndStore {
    path: PathBuf,
}

/// The contents of the file.
#[derive(Debug, Serialize, Deserialize)]
struct EndFile {
    /// The first format has this age of its only end, in place of `ends`.
    age_us: Option<u64>,
    saved_at: HostTime,
    ends: Option<Vec<EndRecord>>,
}

/// The stored form of an [`EndReport`].
#[derive(Debug, Default, Serialize, Deserialize)]
struct EndRecord {
    number: u64,
    previous_number: u64,
    timeline: Option<u32>,
    stream_time_us: u64,
    /// If it is absent, `number` is the Unix time.
    unix_time_us: Option<u64>,
    last_chunk: u32,
    max_last_chunk: Option<u32>,
    uptime_us: u64,
    delivery_delay_us: u64,
    age_us: Option<u64>,
    estimated_age_us: Option<u64>,
}

/// A reading of the host's clocks.
#[derive(Debug, Serialize, Deserialize)]
struct HostTime {
    /// `None` if the operating system does not provide it.
    boot_id: Option<String>,
    boot_time_us: u64,
    unix_time_us: u64,
}

impl EndStore {
    /// Creates a store for the file `path`, without accessing the disk.
    pub fn open(path: PathBuf) -> Self {
        Self { path }
    }

    /// Returns the stored ends with their current ages. It logs a file that cannot be read.
    pub(crate) fn load_ends(&self) -> Vec<EndReport> {
        self.read_ends(&HostTime::read_clocks()).unwrap_or_else(|error| {
            tracing::error!(%error, "ignoring the stored end; another origin's copy or the next end replaces the file");
            Vec::new()
        })
    }

    /// Returns whether a restart would read each of `ends` from the file.
    pub(crate) fn has_ends(&self, ends: &[EndReport]) -> bool {
        let get_key = |end: &EndReport| (end.number, end.stream_time);
        ends.is_empty()
            || self.read_ends(&HostTime::read_clocks()).is_ok_and(|stored| {
                ends.iter().all(|end| stored.iter().any(|other| get_key(other) == get_key(end)))
            })
    }

    /// Creates the file's directory, and returns an error if it is not writable.
    pub(crate) fn check_directory(&self) -> Result<(), FileError> {
        let file = create_parent_directory(&self.path).and_then(tempfile::tempfile_in);
        file.map(drop).map_err(|cause| FileError::new(&self.path, cause))
    }

    /// Writes `ends`, which had their ages at `made_at`, and blocks until they are on disk.
    pub(crate) fn save_ends(&self, made_at: Instant, ends: &[EndReport]) -> Result<(), FileError> {
        let saved_at = HostTime::read_clocks();
        let elapsed = Instant::from_micros(saved_at.boot_time_us) - made_at;
        self.write_ends(ends.iter().map(|end| end.add_elapsed_time(elapsed)), saved_at)
    }

    /// Returns the ends with their ages at `now`.
    fn read_ends(&self, now: &HostTime) -> Result<Vec<EndReport>, FileError> {
        if is_absent(&self.path) {
            return Ok(Vec::new());
        }
        let EndFile { age_us, saved_at, ends } =
            parse_toml(&self.path, &read_text_file(&self.path)?)?;
        let first_format = age_us.map(|own_age_us| {
            let number = saved_at.unix_time_us.saturating_sub(own_age_us).max(1);
            vec![EndRecord { number, age_us, ..EndRecord::default() }]
        });
        let records = (ends.or(first_format))
            .ok_or_else(|| FileError::from_contents(&self.path, "missing field `ends`"))?;
        let update_age = |end: EndReport| match now.get_boot_time_since(&saved_at) {
            Some(elapsed) => end.add_elapsed_time(elapsed),
            None => end.add_reboot_time(now.get_wall_time_since(&saved_at)),
        };
        Ok(records.into_iter().map(EndReport::from).map(update_age).collect())
    }

    fn write_ends(
        &self,
        ends: impl IntoIterator<Item = EndReport>,
        saved_at: HostTime,
    ) -> Result<(), FileError> {
        let ends = Some(ends.into_iter().map(EndRecord::from).collect());
        let text = toml::to_string(&EndFile { age_us: None, saved_at, ends })
            .map_err(|error| FileError::from_contents(&self.path, error))?;
        create_parent_directory(&self.path).map_err(|cause| FileError::new(&self.path, cause))?;
        replace_file(&self.path, &text, SECRET_FILE_MODE)
    }
}

impl From<EndReport> for EndRecord {
    fn from(end: EndReport) -> Self {
        Self {
            number: end.number,
            previous_number: end.previous_number,
            timeline: end.timeline.map(|timeline| timeline.0),
            stream_time_us: end.stream_time.as_micros(),
            unix_time_us: Some(end.unix_time.as_micros()),
            last_chunk: end.last_chunk,
            max_last_chunk: end.max_last_chunk,
            uptime_us: end.uptime.as_micros(),
            delivery_delay_us: end.delivery_delay.as_micros(),
            age_us: end.age.map(Duration::as_micros),
            estimated_age_us: end.estimated_age.map(Duration::as_micros),
        }
    }
}

impl From<EndRecord> for EndReport {
    fn from(record: EndRecord) -> Self {
        Self {
            number: record.number,
            previous_number: record.previous_number,
            timeline: record.timeline.map(Timeline),
            stream_time: Duration::from_micros(record.stream_time_us),
            unix_time: Duration::from_micros(record.unix_time_us.unwrap_or(record.number)),
            last_chunk: record.last_chunk,
            max_last_chunk: record.max_last_chunk,
            uptime: Duration::from_micros(record.uptime_us),
            delivery_delay: Duration::from_micros(record.delivery_delay_us),
            age: record.age_us.map(Duration::from_micros),
            estimated_age: record.estimated_age_us.map(Duration::from_micros),
        }
    }
}

impl HostTime {
    fn read_clocks() -> Self {
        Self {
            boot_time_us: read_clock().as_micros(),
            unix_time_us: read_unix_time().as_micros(),
            boot_id: fs::read_to_string(BOOT_ID_PATH).ok().map(|text| text.trim().to_owned()),
        }
    }

    /// Returns `None` after a reboot. The boot clock omits the pauses of a virtual machine, so the
    /// wall clock counts if it has advanced further.
    fn get_boot_time_since(&self, earlier: &Self) -> Option<Duration> {
        let is_same_boot = self.boot_id.is_some() && self.boot_id == earlier.boot_id;
        let elapsed_us = self.boot_time_us.checked_sub(earlier.boot_time_us);
        let wall_time_us = self.unix_time_us.saturating_sub(earlier.unix_time_us);
        elapsed_us.filter(|_| is_same_boot).map(|us| Duration::from_micros(us.max(wall_time_us)))
    }

    /// Returns `None` if the wall clock has been set before `earlier`.
    fn get_wall_time_since(&self, earlier: &Self) -> Option<Duration> {
        self.unix_time_us.checked_sub(earlier.unix_time_us).map(Duration::from_micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: EndReport = EndReport {
        number: 7,
        previous_number: 6,
        timeline: Some(Timeline(5)),
        stream_time: Duration::from_secs(4),
        unix_time: Duration::from_secs(999),
        last_chunk: 23,
        max_last_chunk: Some(31),
        uptime: Duration::from_secs(2),
        delivery_delay: Duration::from_millis(1),
        age: Some(Duration::from_millis(30)),
        estimated_age: None,
    };

    fn create_time(boot_id: Option<&str>, boot_time_s: u64, unix_time_s: u64) -> HostTime {
        HostTime {
            boot_id: boot_id.map(String::from),
            boot_time_us: boot_time_s * 1_000_000,
            unix_time_us: unix_time_s * 1_000_000,
        }
    }

    #[test]
    fn reboot_loses_only_the_age_whatever_the_wall_clock_says() {
        let directory = tempfile::tempdir().unwrap();
        let store = EndStore::open(directory.path().join("state/end.toml"));
        for (saved_boot_id, now, expected_s, estimate_ms) in [
            (Some("a"), create_time(Some("a"), 105, 0), Some(5), None),
            (Some("a"), create_time(Some("a"), 105, 9_000), Some(8_000), None),
            (Some("a"), create_time(Some("b"), 20, 1_060), None, Some(70_030)),
            (Some("a"), create_time(Some("b"), 105, 4_600), None, Some(3_610_030)),
            (None, create_time(None, 105, 1_060), None, Some(70_030)),
            (Some("a"), create_time(Some("b"), 105, 999), None, None),
        ] {
            store.write_ends([END], create_time(saved_boot_id, 100, 1_000)).unwrap();
            let age = expected_s
                .and_then(|seconds| END.add_elapsed_time(Duration::from_secs(seconds)).age);
            let expected =
                EndReport { age, estimated_age: estimate_ms.map(Duration::from_millis), ..END };
            assert_eq!(store.read_ends(&now).unwrap(), [expected], "{now:?}");
        }
    }

    #[test]
    fn file_of_the_first_format_gives_an_end_with_an_age() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "id = 7\nage_us = 30000\n\n[saved_at]\nboot_id = \"a\"\n\
                    boot_time_us = 100000000\nunix_time_us = 1000000000\n";
        fs::write(file.path(), text).unwrap();
        for (now, expected_s) in [
            (create_time(Some("a"), 105, 0), Some(5)),
            (create_time(Some("b"), 20, 1_060), Some(70)),
            (create_time(Some("b"), 105, 999), None),
        ] {
            let ends = EndStore::open(file.path().into()).read_ends(&now).unwrap();
            let ages_s: Vec<_> = ends
                .iter()
                .map(|end| Some(end.age.or(end.estimated_age)?.as_millis() / 1_000))
                .collect();
            assert_eq!(ages_s, [expected_s], "{now:?}");
        }
    }

    #[test]
    fn file_of_release_767cf0d_names_its_broadcast() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../tollbridge/tests/released/767cf0d/tollbridge/end-5887d5ba9732e7ee-8b155cb3ce0ad322.toml"
        );
        let ends = EndStore::open(path.into()).read_ends(&HostTime::read_clocks()).unwrap();
        let fields: Vec<_> = (ends.iter())
            .map(|end| (end.number, end.timeline, end.stream_time.as_micros(), end.last_chunk))
            .collect();
        let timeline = Some(Timeline(2_981_927_935));
        assert_eq!(fields, [(1_799_584_527_902_801, timeline, 177_910_565_176, 889_554)]);
    }

    #[test]
    fn corrupt_file_is_ignored_until_a_save_replaces_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("end.toml");
        let store = EndStore::open(path.clone());
        assert_eq!(store.read_ends(&HostTime::read_clocks()).unwrap(), []);
        for text in ["id = ", "[saved_at]\nboot_time_us = 1\nunix_time_us = 1\n"] {
            fs::write(&path, text).unwrap();
            assert_eq!(store.read_ends(&HostTime::read_clocks()).unwrap_err().path, path);
            assert_eq!(store.load_ends(), []);
        }
        for number in [7, 8] {
            store.save_ends(read_clock(), &[EndReport { number, ..END }]).unwrap();
            assert_eq!(store.load_ends()[0].number, number);
        }
    }
}

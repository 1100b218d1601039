//! The file in which an origin keeps the latest end of a broadcast across restarts.
//!
//! An end applies by its age, so the file records that age with a reading of two clocks: the
//! monotonic clock, which is valid during the same boot, and the wall clock for any other boot.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Duration, EndReport};

use super::{FileError, SECRET_FILE_MODE, parse_toml, read_text_file, replace_file};
use crate::clock::{read_clock, read_unix_time};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The tolerated backward error of the wall clock after a reboot. It is added to the age, because
/// an age that is too low would end a later broadcast.
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_secs(10);

/// Stores an origin's latest end. It logs every failure, and the origin then keeps the end in
/// memory only.
#[derive(Debug)]
pub struct EndStore {
    path: PathBuf,
    /// The end that was last loaded, or for which a write was last attempted.
    end_id: Option<u32>,
}

/// The contents of the file.
#[derive(Debug, Serialize, Deserialize)]
struct EndRecord {
    id: u32,
    age_us: u64,
    saved_at: HostTime,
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
    /// Creates the directory of the file `path`, and logs an error now if it is not writable.
    pub fn open(path: PathBuf) -> Self {
        if let Err(cause) = create_parent_directory(&path).and_then(tempfile::tempfile_in) {
            log_write_error(&FileError::new(&path, cause));
        }
        Self { path, end_id: None }
    }

    /// Returns the stored end with its current age.
    pub(crate) fn load_end(&mut self) -> Option<EndReport> {
        let stored = self.read_end(&HostTime::read_clocks()).unwrap_or_else(|error| {
            tracing::error!(%error, "ignoring the stored end; the next end replaces the file");
            None
        });
        self.end_id = stored.map(|(end, _)| end.id);
        stored.map(|(end, elapsed)| end.add_elapsed_time(elapsed))
    }

    /// Writes `end`, whose age is current, and blocks until it is on disk. It makes one attempt for
    /// each `end.id`.
    pub(crate) fn save_end(&mut self, end: EndReport) {
        if self.end_id.replace(end.id) != Some(end.id)
            && let Err(error) = self.write_end(end, HostTime::read_clocks())
        {
            log_write_error(&error);
        }
    }

    /// Returns the end with its age when it was saved, and the time from then to `now`.
    fn read_end(&self, now: &HostTime) -> Result<Option<(EndReport, Duration)>, FileError> {
        let record: EndRecord = match read_text_file(&self.path) {
            Err(error) if error.cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => parse_toml(&self.path, &text?)?,
        };
        let elapsed = now.get_time_since(&record.saved_at).ok_or_else(|| {
            let (saved, current) = (record.saved_at.unix_time_us, now.unix_time_us);
            let message = format!("unix_time_us = {saved} is later than the wall clock, {current}");
            FileError::from_contents(&self.path, message)
        })?;
        Ok(Some((EndReport { id: record.id, age: Duration::from_micros(record.age_us) }, elapsed)))
    }

    fn write_end(&self, end: EndReport, saved_at: HostTime) -> Result<(), FileError> {
        let record = EndRecord { id: end.id, age_us: end.age.as_micros(), saved_at };
        let text = toml::to_string(&record)
            .map_err(|error| FileError::from_contents(&self.path, error))?;
        create_parent_directory(&self.path).map_err(|cause| FileError::new(&self.path, cause))?;
        replace_file(&self.path, &text, SECRET_FILE_MODE)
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

    /// Returns `None` if only the wall clock is comparable, and it has been set before `earlier`.
    fn get_time_since(&self, earlier: &Self) -> Option<Duration> {
        let is_same_boot = self.boot_id.is_some() && self.boot_id == earlier.boot_id;
        match self.boot_time_us.checked_sub(earlier.boot_time_us).filter(|_| is_same_boot) {
            Some(elapsed_us) => Some(Duration::from_micros(elapsed_us)),
            None => (self.unix_time_us.checked_sub(earlier.unix_time_us))
                .map(|elapsed_us| Duration::from_micros(elapsed_us) + WALL_CLOCK_TOLERANCE),
        }
    }
}

/// The XDG Base Directory Specification prescribes mode 0700.
fn create_parent_directory(path: &Path) -> io::Result<&Path> {
    let directory = path.parent().unwrap_or(path);
    DirBuilder::new().recursive(true).mode(0o700).create(directory).map(|()| directory)
}

fn log_write_error(error: &FileError) {
    tracing::error!(
        %error,
        "cannot store the end of a broadcast, so a restart loses it; \
         set XDG_STATE_HOME to a writable directory"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: EndReport = EndReport { id: 7, age: Duration::from_millis(30) };

    fn create_time(boot_id: Option<&str>, boot_time_s: u64, unix_time_s: u64) -> HostTime {
        HostTime {
            boot_id: boot_id.map(String::from),
            boot_time_us: boot_time_s * 1_000_000,
            unix_time_us: unix_time_s * 1_000_000,
        }
    }

    #[test]
    fn elapsed_time_uses_the_wall_clock_only_after_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let store = EndStore::open(directory.path().join("state/end.toml"));
        for (saved_boot_id, now, expected_s) in [
            (Some("a"), create_time(Some("a"), 105, 0), Some(5)),
            (Some("a"), create_time(Some("a"), 105, 9_000), Some(5)),
            (Some("a"), create_time(Some("b"), 20, 1_060), Some(70)),
            (Some("a"), create_time(Some("b"), 105, 4_600), Some(3_610)),
            (None, create_time(None, 105, 1_060), Some(70)),
            (Some("a"), create_time(Some("b"), 105, 999), None),
        ] {
            store.write_end(END, create_time(saved_boot_id, 100, 1_000)).unwrap();
            let expected = expected_s.map(|seconds| Some((END, Duration::from_secs(seconds))));
            assert_eq!(store.read_end(&now).ok(), expected, "{now:?}");
        }
    }

    #[test]
    fn corrupt_file_is_ignored_and_each_end_is_written_once() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("end.toml");
        let mut store = EndStore::open(path.clone());
        assert_eq!(store.read_end(&HostTime::read_clocks()).unwrap(), None);
        fs::write(&path, "id = ").unwrap();
        assert_eq!(store.read_end(&HostTime::read_clocks()).unwrap_err().path, path);
        assert_eq!(store.load_end(), None);
        store.save_end(END);
        store.save_end(EndReport { age: Duration::from_secs(1), ..END });
        assert_eq!(store.read_end(&HostTime::read_clocks()).unwrap().unwrap().0, END);
        store.save_end(EndReport { id: 8, ..END });
        assert_eq!(EndStore::open(path).load_end().unwrap().id, 8);
    }
}

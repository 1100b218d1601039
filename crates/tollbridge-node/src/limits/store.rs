//! The files of the limits that the user changed while a viewer ran, and of the quota's count.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tollbridge_proto::ViewerLimits;

use super::{LimitSet, LimitsLocation, LimitsPatch, raise_upload_limit};
use crate::files::{
    FileError, SECRET_FILE_MODE, is_absent, parse_toml, read_text_file, replace_file,
};

const FILE_HEADER: &str = "\
# The limits set on the player's page or with PATCH /limits. Delete this file to reset them.
# [configured] holds the flag that was in force when each limit was saved.

";
const COUNT_FILE_HEADER: &str = "# The bytes that count against the upload quota.\n";

/// Saves the changes to a viewer's limits and its quota's count, and restores them at its next start.
#[derive(Debug)]
pub struct LimitsStore {
    location: LimitsLocation,
    configured: LimitSet,
    record: Record,
    count: CountRecord,
    /// The changes that the file lacks.
    unsaved_patch: Option<LimitsPatch>,
    /// The count of a file that was selected after the start, which the node's count excludes.
    inherited_bytes: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    saved: LimitSet,
    #[serde(default)]
    configured: LimitSet,
}

/// It has a file of its own, so that the viewer does not keep rewriting one that users edit.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CountRecord {
    used_bytes: u64,
}

impl LimitsStore {
    /// Reads the saved limits, if there are any. `configured` holds the limits of this start's
    /// flags. A file that cannot be used is an error, so that no limit is dropped unnoticed.
    pub fn open(location: LimitsLocation, configured: LimitSet) -> Result<Self, FileError> {
        let (mut record, mut count) = Default::default();
        if let Some(path) = location.get_path() {
            record = read_limits(path)?;
            count = read_record(&build_count_path(path))?.unwrap_or_default();
        }
        Ok(Self { location, configured, record, count, unsaved_patch: None, inherited_bytes: 0 })
    }

    /// Returns the limits to start with. For each limit, a flag that has changed since the limit
    /// was saved applies; otherwise the stricter of the flag and the saved value does.
    pub fn get_initial_limits(&self) -> ViewerLimits {
        let limits = LimitSet {
            relay: self.select_limit(|limits| limits.relay),
            max_upload_kbps: self.select_limit(|limits| limits.max_upload_kbps),
            max_layer: self.select_limit(|limits| limits.max_layer),
            upload_quota_bytes: self.select_limit(|limits| limits.upload_quota_bytes),
        };
        let quota_offset_bytes = 0_i64.saturating_add_unsigned(self.count.used_bytes);
        ViewerLimits { quota_offset_bytes, ..limits.into() }
    }

    /// Saves the fields of `patch`. After an error, the next call saves them too.
    pub(crate) fn save_patch(&mut self, patch: LimitsPatch) -> Result<(), FileError> {
        let patch = self.unsaved_patch.unwrap_or_default().append_patch(patch);
        self.unsaved_patch = Some(patch);
        let path = self.prepare_path()?;
        let Record { saved, configured } = &mut self.record;
        *saved = saved.apply_patch(patch);
        *configured = configured.apply_patch(patch.replace_values(self.configured));
        write_record(&path, FILE_HEADER, &self.record)?;
        self.unsaved_patch = None;
        Ok(())
    }

    pub(crate) fn has_unsaved_patch(&self) -> bool {
        self.unsaved_patch.is_some()
    }

    /// Returns the quota's count as it was last read or saved.
    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.count.used_bytes
    }

    pub(crate) fn save_used_bytes(&mut self, used_bytes: u64) -> Result<(), FileError> {
        let path = build_count_path(&self.prepare_path()?);
        let total = CountRecord { used_bytes: used_bytes.saturating_add(self.inherited_bytes) };
        write_record(&path, COUNT_FILE_HEADER, &total)?;
        self.count = CountRecord { used_bytes };
        Ok(())
    }

    pub(crate) fn reset_used_bytes(&mut self) -> Result<(), FileError> {
        self.prepare_path()?;
        self.inherited_bytes = 0;
        self.save_used_bytes(0)
    }

    /// A file that is selected only now keeps what the viewer that has released it saved.
    fn prepare_path(&mut self) -> Result<PathBuf, FileError> {
        let was_selected = self.location.get_path().is_some();
        let path = self.location.prepare_path()?;
        if !was_selected {
            self.record = read_limits(&path)?;
            let count: CountRecord = read_record(&build_count_path(&path))?.unwrap_or_default();
            self.inherited_bytes = count.used_bytes;
        }
        Ok(path)
    }

    fn select_limit<T: Ord + Copy>(&self, get_field: fn(&LimitSet) -> Option<T>) -> Option<T> {
        let configured = get_field(&self.configured);
        if configured.is_some() && configured != get_field(&self.record.configured) {
            return configured;
        }
        configured.into_iter().chain(get_field(&self.record.saved)).min()
    }
}

/// An upload limit that is too low is raised, because the page that could correct it needs a
/// running viewer.
fn read_limits(path: &Path) -> Result<Record, FileError> {
    let Some(mut record): Option<Record> = read_record(path)? else { return Ok(Record::default()) };
    record.saved.max_upload_kbps =
        record.saved.max_upload_kbps.map(|kbps| raise_upload_limit(kbps, path.display()));
    (record.saved.validate_fields())
        .map_err(|reason| FileError::from_contents(path, format!("saved.{reason}")))?;
    tracing::info!(path = %path.display(), "read the saved limits");
    Ok(record)
}

fn read_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, FileError> {
    if is_absent(path) { Ok(None) } else { parse_toml(path, &read_text_file(path)?).map(Some) }
}

fn write_record(path: &Path, header: &str, record: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(record).map_err(|error| FileError::from_contents(path, error))?;
    replace_file(path, &format!("{header}{text}"), SECRET_FILE_MODE)
}

fn build_count_path(limits_path: &Path) -> PathBuf {
    let mut path = limits_path.as_os_str().to_owned();
    path.push(".count");
    path.into()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn changed_flag_applies_and_otherwise_the_stricter_limit() {
        for (first_flag, saved, second_flag, expected) in [
            (None, Some(500), None, Some(500)),
            (Some(2000), Some(500), Some(2000), Some(500)),
            (Some(2000), Some(500), None, Some(500)),
            (Some(2000), Some(9000), Some(2000), Some(2000)),
            (Some(2000), None, Some(2000), Some(2000)),
            (Some(2000), None, None, None),
            (Some(2000), Some(500), Some(3000), Some(3000)),
            (None, Some(500), Some(3000), Some(3000)),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("limits.toml");
            let patch = LimitsPatch { max_upload_kbps: Some(saved), ..LimitsPatch::default() };
            open_store(&path, first_flag).unwrap().save_patch(patch).unwrap();
            let limits =
                LimitSet::from(open_store(&path, second_flag).unwrap().get_initial_limits());
            assert_eq!(
                limits.max_upload_kbps, expected,
                "{first_flag:?} {saved:?} {second_flag:?}"
            );
        }
    }

    #[test]
    fn patch_saves_no_flag_and_keeps_earlier_patches() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("limits.toml");
        for patch in [
            LimitsPatch { relay: Some(Some(false)), ..LimitsPatch::default() },
            LimitsPatch { upload_quota_bytes: Some(Some(u64::MAX)), ..LimitsPatch::default() },
        ] {
            open_store(&path, Some(2000)).unwrap().save_patch(patch).unwrap();
        }
        let expected = LimitSet {
            relay: Some(false),
            upload_quota_bytes: Some(u64::MAX),
            ..LimitSet::default()
        };
        assert_eq!(open_store(&path, None).unwrap().get_initial_limits(), expected.into());
    }

    #[test]
    fn damaged_file_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, expected) in [
            ("", "missing field `saved`"),
            ("[saved]\nrelay = 'no'", "saved.relay"),
            ("[saved]\nmax_layer = 5", "saved.max_layer"),
        ] {
            std::fs::write(&file, text).unwrap();
            let message = open_store(file.path(), None).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn file_that_may_exist_and_cannot_be_reached_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let build_path = |name| directory.path().join(name);
        // Unlike a permission, a loop of links stops the search of a directory for root too.
        symlink("loop", build_path("loop")).unwrap();
        symlink("unmounted/limits.toml", build_path("link.toml")).unwrap();
        for name in ["loop/limits.toml", "link.toml"] {
            assert_eq!(open_store(&build_path(name), None).unwrap_err().path, build_path(name));
        }
        assert!(open_store(&build_path("absent/limits.toml"), None).is_ok());
    }

    #[test]
    fn count_is_restored_without_saved_limits_and_a_damaged_one_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("limits.toml");
        open_store(&path, None).unwrap().save_used_bytes(700).unwrap();
        assert_eq!(open_store(&path, None).unwrap().get_initial_limits().quota_offset_bytes, 700);
        assert!(!path.exists());
        for text in ["", "used_bytes = -1"] {
            std::fs::write(build_count_path(&path), text).unwrap();
            let message = open_store(&path, None).unwrap_err().to_string();
            assert!(message.contains("limits.toml.count") && message.contains("used_bytes"));
        }
    }

    #[test]
    fn viewer_that_overlaps_its_predecessor_saves_to_the_file_that_a_restart_reads() {
        let directory = tempfile::tempdir().unwrap();
        let open_unused_store = || {
            let location = LimitsLocation::select_unused_file(directory.path().join("viewer"));
            LimitsStore::open(location.unwrap(), LimitSet::default()).unwrap()
        };
        let mut first = open_unused_store();
        first.save_patch(LimitsPatch { max_layer: Some(Some(1)), ..Default::default() }).unwrap();
        first.save_used_bytes(700).unwrap();
        let mut second = open_unused_store();
        drop(first);
        second.save_patch(LimitsPatch { relay: Some(Some(false)), ..Default::default() }).unwrap();
        second.save_used_bytes(50).unwrap();
        drop(second);
        let limits = open_unused_store().get_initial_limits();
        assert_eq!(
            (limits.relay, limits.max_layer_count, limits.quota_offset_bytes),
            (false, 2, 750)
        );
    }

    fn open_store(path: &Path, max_upload_kbps: Option<u64>) -> Result<LimitsStore, FileError> {
        let configured = LimitSet { max_upload_kbps, ..LimitSet::default() };
        LimitsStore::open(LimitsLocation::select_file(path.into()), configured)
    }
}

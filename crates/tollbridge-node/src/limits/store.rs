//! The file of the limits that the user changed while a viewer ran.

use serde::{Deserialize, Serialize};

use super::{LimitSet, LimitsLocation, LimitsPatch};
use crate::files::{FileError, SECRET_FILE_MODE, parse_toml, read_text_file, replace_file};

const FILE_HEADER: &str = "\
# The limits set on the player's page or with PATCH /limits. Delete this file to reset them.
# [configured] holds the flag that was in force when each limit was saved.

";

/// Saves the changes to a viewer's limits, and restores them at its next start.
#[derive(Debug)]
pub struct LimitsStore {
    location: LimitsLocation,
    configured: LimitSet,
    record: Record,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    saved: LimitSet,
    #[serde(default)]
    configured: LimitSet,
}

impl LimitsStore {
    /// Reads the saved limits, if there are any. `configured` holds the limits of this start's
    /// flags. A file that cannot be used is an error, so that no limit is dropped unnoticed.
    pub fn open(location: LimitsLocation, configured: LimitSet) -> Result<Self, FileError> {
        let mut record = Record::default();
        if let Some(path) = location.get_path().filter(|path| path.exists()) {
            record = parse_toml(path, &read_text_file(path)?)?;
            (record.saved.validate_fields())
                .map_err(|reason| FileError::from_contents(path, format!("saved.{reason}")))?;
            tracing::info!(path = %path.display(), "read the saved limits");
        }
        Ok(Self { location, configured, record })
    }

    /// Returns the limits to start with. For each limit, a flag that has changed since the limit
    /// was saved applies; otherwise the stricter of the flag and the saved value does.
    pub fn get_initial_limits(&self) -> LimitSet {
        LimitSet {
            relay: self.select_limit(|limits| limits.relay),
            max_upload_kbps: self.select_limit(|limits| limits.max_upload_kbps),
            max_layer: self.select_limit(|limits| limits.max_layer),
            upload_quota_bytes: self.select_limit(|limits| limits.upload_quota_bytes),
        }
    }

    /// Saves the fields of `patch`. After an error, the next call saves them too.
    pub(crate) fn save_patch(&mut self, patch: LimitsPatch) -> Result<(), FileError> {
        let Record { saved, configured } = &mut self.record;
        *saved = saved.apply_patch(patch);
        *configured = configured.apply_patch(patch.replace_values(self.configured));
        let path = self.location.prepare_path()?;
        let text = toml::to_string(&self.record)
            .map_err(|error| FileError::from_contents(&path, error))?;
        replace_file(&path, &format!("{FILE_HEADER}{text}"), SECRET_FILE_MODE)
    }

    fn select_limit<T: Ord + Copy>(&self, get_field: fn(&LimitSet) -> Option<T>) -> Option<T> {
        let configured = get_field(&self.configured);
        if configured.is_some() && configured != get_field(&self.record.configured) {
            return configured;
        }
        configured.into_iter().chain(get_field(&self.record.saved)).min()
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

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
            let limits = open_store(&path, second_flag).unwrap().get_initial_limits();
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
        assert_eq!(open_store(&path, None).unwrap().get_initial_limits(), expected);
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

    fn open_store(path: &Path, max_upload_kbps: Option<u64>) -> Result<LimitsStore, FileError> {
        let configured = LimitSet { max_upload_kbps, ..LimitSet::default() };
        LimitsStore::open(LimitsLocation::select_file(path.into()), configured)
    }
}

//! Which file holds a viewer's saved limits.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::files::{FileError, create_parent_directory, is_absent, means_absence};

/// Where a viewer saves its limits. Nothing is created before the first change.
#[derive(Debug)]
pub struct LimitsLocation(State);

#[derive(Debug)]
enum State {
    Selected {
        path: PathBuf,
        _lock: Option<File>,
    },
    /// Every existing file of the series belongs to a running viewer.
    Unselected {
        stem: PathBuf,
    },
}

impl LimitsLocation {
    /// Selects the file `path`.
    pub fn select_file(path: PathBuf) -> Self {
        Self(State::Selected { path, _lock: None })
    }

    /// Selects the first of `STEM-0.toml`, `STEM-1.toml` and so on that no running viewer holds,
    /// for viewers that nothing else tells apart. It fails if the series cannot be searched.
    pub fn select_unused_file(stem: PathBuf) -> Result<Self, FileError> {
        // The lock of an existing file is created again, in case a user has deleted it.
        let open_lock = |lock_path: &Path| match is_absent(&lock_path.with_extension("toml")) {
            false if is_absent(lock_path) => File::create(lock_path),
            _ => File::open(lock_path),
        };
        match lock_first_unused(&stem, open_lock) {
            Ok(state) => Ok(Self(state)),
            Err(error) if means_absence(&error) => Ok(Self(State::Unselected { stem })),
            Err(error) => Err(FileError::new(stem.parent().unwrap_or(&stem), error)),
        }
    }

    /// Returns the selected file, which need not exist.
    pub(super) fn get_path(&self) -> Option<&Path> {
        match &self.0 {
            State::Selected { path, .. } => Some(path),
            State::Unselected { .. } => None,
        }
    }

    /// Creates the directory, selects the first unused file if none is selected, and returns its path.
    pub(super) fn prepare_path(&mut self) -> Result<PathBuf, FileError> {
        let (State::Selected { path, .. } | State::Unselected { stem: path }) = &self.0;
        let convert_error = |cause| FileError::new(path, cause);
        create_parent_directory(path).map_err(convert_error)?;
        if self.get_path().is_some() {
            return Ok(path.clone());
        }
        self.0 = lock_first_unused(path, |path| File::create(path)).map_err(convert_error)?;
        self.prepare_path()
    }
}

/// The lock is on a separate file, because saving replaces the file of limits.
fn lock_first_unused(stem: &Path, open: fn(&Path) -> io::Result<File>) -> io::Result<State> {
    for index in 0..u32::MAX {
        let build_path = |extension| {
            let mut path = stem.as_os_str().to_owned();
            path.push(format!("-{index}.{extension}"));
            PathBuf::from(path)
        };
        let lock = open(&build_path("lock"))?;
        match lock.try_lock() {
            Ok(()) => return Ok(State::Selected { path: build_path("toml"), _lock: Some(lock) }),
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn concurrent_viewers_get_different_files_and_a_restarted_one_gets_its_own() {
        let directory = tempfile::tempdir().unwrap();
        let stem = directory.path().join("state/viewer-127.0.0.1");
        let select = || LimitsLocation::select_unused_file(stem.clone()).unwrap();
        let (mut first, mut second) = (select(), select());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
        let paths = [first.prepare_path().unwrap(), second.prepare_path().unwrap()];
        assert_ne!(paths[0], paths[1]);
        assert_eq!(select().get_path(), None);
        drop(second);
        assert_eq!(select().get_path(), Some(&*paths[1]));
    }

    #[test]
    fn file_is_found_without_its_lock_and_an_unsearchable_series_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let select = |stem| LimitsLocation::select_unused_file(directory.path().join(stem));
        let path = directory.path().join("viewer-0.toml");
        fs::write(&path, "").unwrap();
        assert_eq!(select("viewer").unwrap().get_path(), Some(&*path));
        std::os::unix::fs::symlink("loop", directory.path().join("loop")).unwrap();
        assert_eq!(select("loop/viewer").unwrap_err().path, directory.path().join("loop"));
    }
}

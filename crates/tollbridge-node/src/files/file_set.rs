//! Creates a set of files as one transaction.
//!
//! The files are written to a staging directory, beside a manifest of their digests, and are then
//! renamed into the output directory. The last rename is the commit: a staging directory that holds
//! more than the manifest belongs to an incomplete set, which the next call rolls back.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};

use super::writing::{replace_file, stage_file, sync_directory};
use super::{FileError, SECRET_FILE_MODE};

const STAGING_DIRECTORY: &str = ".tollbridge-staging";
/// Each line is a file's SHA-256 digest, a space and its name.
const MANIFEST_FILE: &str = ".manifest";

/// A file for [`create_files`] to write.
#[derive(Debug)]
pub struct NewFile {
    /// Its name in the directory.
    pub name: String,
    /// Its text.
    pub contents: String,
    /// Its permissions, before the umask.
    pub mode: u32,
}

/// Files that exist on disk, and are removed again unless they are kept.
#[derive(Debug)]
#[must_use = "the files are removed when this value is dropped"]
pub struct CreatedFiles {
    directory: PathBuf,
    names: Vec<String>,
    /// Locks `directory`, so that no other process rolls this set back.
    _lock: File,
}

impl CreatedFiles {
    /// Makes the files permanent.
    pub fn keep_files(mut self) {
        self.names.clear();
    }
}

impl Drop for CreatedFiles {
    fn drop(&mut self) {
        // Renaming marks the set as incomplete, in case the process is killed in this loop.
        let staging = self.directory.join(STAGING_DIRECTORY);
        let remove_file = |name: &String| {
            let path = self.directory.join(name);
            fs::rename(&path, staging.join(name)).or_else(|_| fs::remove_file(&path))
        };
        let result = self.names.iter().rev().try_for_each(remove_file);
        if let Err(error) = result.and_then(|()| fs::remove_dir_all(&staging)) {
            tracing::warn!(%error, path = %self.directory.display(), "cannot remove unused files");
        }
    }
}

/// Creates all of `files` in `directory`, or none of them. If one of them exists, the error has the
/// kind [`ErrorKind::AlreadyExists`].
///
/// It first removes the files of an earlier call that was killed before its set was complete.
pub fn create_files(directory: &Path, files: &[NewFile]) -> Result<CreatedFiles, FileError> {
    let convert_error = |cause| FileError::new(directory, cause);
    let _lock = lock_directory(directory).map_err(convert_error)?;
    roll_back_incomplete_set(directory).map_err(convert_error)?;
    let mut paths = files.iter().map(|file| directory.join(&file.name));
    if let Some(path) = paths.find(|path| path.symlink_metadata().is_ok()) {
        return Err(FileError::new(
            &path,
            io::Error::new(ErrorKind::AlreadyExists, "already exists"),
        ));
    }

    let staging = directory.join(STAGING_DIRECTORY);
    fs::create_dir(&staging).map_err(convert_error)?;
    let mut created = CreatedFiles { directory: directory.into(), names: Vec::new(), _lock };
    let (mut staged_files, mut manifest) = (Vec::new(), String::new());
    for NewFile { name, contents, mode } in files {
        let staged = stage_file(&staging, contents, *mode);
        staged_files.push(staged.map_err(|cause| FileError::new(&directory.join(name), cause))?);
        manifest += &format!("{} {name}\n", compute_digest(contents.as_bytes()));
    }
    replace_file(&staging.join(MANIFEST_FILE), &manifest, SECRET_FILE_MODE)?;
    sync_directory(directory).map_err(convert_error)?;
    for (staged, NewFile { name, .. }) in staged_files.into_iter().zip(files) {
        let path = directory.join(name);
        staged.persist_noclobber(&path).map_err(|error| FileError::new(&path, error.error))?;
        created.names.push(name.clone());
    }
    sync_directory(directory).and_then(|()| sync_directory(&staging)).map_err(convert_error)?;
    Ok(created)
}

fn lock_directory(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let handle = File::open(directory)?;
    // NFS cannot lock a directory. No file is replaced there either.
    if let Err(error) = handle.lock() {
        tracing::debug!(%error, path = %directory.display(), "cannot lock the directory");
    }
    Ok(handle)
}

/// Removes the staging directory and, if its set is incomplete, the unchanged files of that set.
fn roll_back_incomplete_set(directory: &Path) -> io::Result<()> {
    let staging = directory.join(STAGING_DIRECTORY);
    let entry_count = match fs::read_dir(&staging) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?.count(),
    };
    let manifest_path = staging.join(MANIFEST_FILE);
    if entry_count > 1 && manifest_path.try_exists()? {
        let manifest = fs::read_to_string(manifest_path)?;
        for (digest, name) in manifest.lines().filter_map(|line| line.split_once(' ')) {
            let path = directory.join(name);
            if fs::read(&path).is_ok_and(|contents| compute_digest(&contents) == digest) {
                fs::remove_file(path)?;
            }
        }
    }
    fs::remove_dir_all(staging)
}

fn compute_digest(contents: &[u8]) -> String {
    hex::encode(Sha256::digest(contents))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflict_on_the_last_file_creates_no_other_and_keeps_the_existing_one() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("c"), "old").unwrap();
        let error = create_files(directory.path(), &build_files()).unwrap_err();
        assert_eq!(error.cause.kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        assert_eq!(fs::read_to_string(error.path).unwrap(), "old");
    }

    #[test]
    fn files_stay_only_if_they_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        drop(create_files(directory.path(), &build_files()).unwrap());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
        create_files(directory.path(), &build_files()).unwrap().keep_files();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
    }

    #[test]
    fn rollback_removes_only_the_unchanged_files_of_an_incomplete_set() {
        for is_complete in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let get_path = |name: &str| directory.path().join(name);
            // A killed process runs no destructor.
            std::mem::forget(create_files(directory.path(), &build_files()).unwrap());
            if !is_complete {
                fs::rename(get_path("c"), get_path(STAGING_DIRECTORY).join("c")).unwrap();
            }
            fs::write(get_path("b"), "edited").unwrap();
            roll_back_incomplete_set(directory.path()).unwrap();
            let exists = ["a", "b", "c", STAGING_DIRECTORY].map(|name| get_path(name).exists());
            assert_eq!(exists, [is_complete, true, is_complete, false]);
        }
    }

    fn build_files() -> [NewFile; 3] {
        let build_file =
            |name: &str| NewFile { name: name.into(), contents: "new".into(), mode: 0o600 };
        ["a", "b", "c"].map(build_file)
    }
}

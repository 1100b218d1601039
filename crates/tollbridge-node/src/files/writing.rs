//! Writes that either complete or leave the directory as it was.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::FileError;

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
#[derive(Debug, Default)]
#[must_use = "the files are removed when this value is dropped"]
pub struct CreatedFiles(Vec<PathBuf>);

impl CreatedFiles {
    /// Makes the files permanent.
    pub fn keep_files(mut self) {
        self.0.clear();
    }
}

impl Drop for CreatedFiles {
    fn drop(&mut self) {
        for path in &self.0 {
            if let Err(error) = fs::remove_file(path) {
                tracing::warn!(%error, path = %path.display(), "cannot remove an unused file");
            }
        }
    }
}

/// Creates all of `files` in `directory`, or none of them. It never replaces a file.
///
/// No file gets its name until all contents are on disk, so a process that is killed while it
/// writes leaves only temporary files.
pub fn create_files(directory: &Path, files: &[NewFile]) -> Result<CreatedFiles, FileError> {
    fs::create_dir_all(directory).map_err(|cause| FileError::new(directory, cause))?;
    let mut staged_files = Vec::new();
    for NewFile { name, contents, mode } in files {
        let path = directory.join(name);
        let staged = stage_file(directory, contents, *mode);
        staged_files.push((staged.map_err(|cause| FileError::new(&path, cause))?, path));
    }
    let mut created = CreatedFiles::default();
    for (staged, path) in staged_files {
        staged.persist_noclobber(&path).map_err(|error| FileError::new(&path, error.error))?;
        created.0.push(path);
    }
    sync_directory(directory).map_err(|cause| FileError::new(directory, cause))?;
    Ok(created)
}

/// Replaces the contents of `path` atomically, or creates it with the permissions `mode`. It
/// follows a symbolic link, and writes directly to a device or a pipe.
pub fn replace_file(path: &Path, contents: &str, mode: u32) -> Result<(), FileError> {
    let write_file = || {
        let (target, mode) = match path.metadata() {
            Ok(metadata) if !metadata.is_file() => return fs::write(path, contents),
            Ok(metadata) => (path.canonicalize()?, metadata.permissions().mode()),
            Err(_) => (std::path::absolute(path)?, mode),
        };
        let directory = target.parent().unwrap_or(&target);
        stage_file(directory, contents, mode)?.persist(&target)?;
        sync_directory(directory)
    };
    write_file().map_err(|cause| FileError::new(path, cause))
}

fn stage_file(directory: &Path, contents: &str, mode: u32) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(mode);
    let file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.as_file().write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{PUBLIC_FILE_MODE, SECRET_FILE_MODE};

    #[test]
    fn conflict_on_the_last_file_removes_the_others_and_keeps_the_existing_one() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("c"), "old").unwrap();
        let error = create_files(directory.path(), &build_files()).unwrap_err();
        assert_eq!(error.cause.kind(), io::ErrorKind::AlreadyExists);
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
    fn replacement_follows_a_link_and_keeps_the_permissions() {
        let directory = tempfile::tempdir().unwrap();
        let (target, link) = (directory.path().join("target"), directory.path().join("link"));
        replace_file(&target, "old", SECRET_FILE_MODE).unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        replace_file(&link, "new", PUBLIC_FILE_MODE).unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "new");
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, SECRET_FILE_MODE);
    }

    fn build_files() -> [NewFile; 3] {
        let build_file =
            |name: &str| NewFile { name: name.into(), contents: "new".into(), mode: 0o600 };
        ["a", "b", "c"].map(build_file)
    }
}

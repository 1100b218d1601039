//! Writes of one file that either complete or leave it as it was.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::{FileError, is_absent, means_absence};

/// Replaces the contents of `path` atomically, or creates it with the permissions `mode`. It
/// follows a symbolic link, and writes directly to a device or a pipe.
pub fn replace_file(path: &Path, contents: &str, mode: u32) -> Result<(), FileError> {
    let write_file = || {
        let (target, mode) = match path.metadata() {
            Ok(metadata) if !metadata.is_file() => return fs::write(path, contents),
            Ok(metadata) => (path.canonicalize()?, metadata.permissions().mode()),
            Err(error) if means_absence(&error) => (std::path::absolute(path)?, mode),
            Err(error) => return Err(error),
        };
        let directory = target.parent().unwrap_or(&target);
        stage_file(directory, contents, mode)?.persist(&target)?;
        sync_directory(directory)
    };
    write_file().map_err(|cause| FileError::new(path, cause))
}

/// Creates and returns the directory of the file `path`. Each new directory survives a power failure.
pub(crate) fn create_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    let new_count = directory.ancestors().take_while(|ancestor| is_absent(ancestor)).count();
    fs::create_dir_all(&directory)?;
    directory.ancestors().skip(1).take(new_count).try_for_each(sync_directory)?;
    Ok(directory)
}

pub(super) fn stage_file(directory: &Path, contents: &str, mode: u32) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(mode);
    let file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.as_file().write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{PUBLIC_FILE_MODE, SECRET_FILE_MODE};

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
}

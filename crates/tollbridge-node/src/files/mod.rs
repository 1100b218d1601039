//! The files of a broadcast: its descriptor, its secret keys and the servers' state.

mod address;
mod descriptor;
mod end_store;
mod file_set;
mod host_port;
mod publisher_state;
mod update_store;
mod writing;

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;

pub use address::{InvalidAddress, OriginAddress};
pub use descriptor::{Descriptor, DescriptorError, KeyBytes, Origin};
pub use end_store::EndStore;
pub use file_set::{CreatedFiles, NewFile, create_files};
pub use host_port::{HostPort, InvalidHostPort};
pub use publisher_state::PublisherState;
pub use update_store::UpdateStore;
pub(crate) use writing::create_parent_directory;
pub use writing::replace_file;

/// The permissions of a file that only its owner may read.
pub const SECRET_FILE_MODE: u32 = 0o600;
/// The permissions of a file that anyone may read.
pub const PUBLIC_FILE_MODE: u32 = 0o644;

/// The longest wait of a request or an exit for the disk. It is below the timeout of a request.
pub(crate) const SAVE_TIMEOUT: Duration = Duration::from_secs(4);

const MAX_FILE_BYTES: u64 = 64 << 10;
/// The characters that enclose a URL in running text (RFC 3986, appendix C), and other quotes.
const QUOTE_CHARACTERS: [char; 9] = ['"', '<', '>', '\'', '`', '“', '”', '‘', '’'];

/// A file that cannot be used, and why.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it. Invalid contents have the kind [`io::ErrorKind::InvalidData`].
    pub cause: io::Error,
}

impl FileError {
    pub(crate) fn new(path: &Path, cause: io::Error) -> Self {
        Self { path: path.into(), cause }
    }

    pub(crate) fn from_contents(path: &Path, message: impl ToString) -> Self {
        Self::new(path, io::Error::new(io::ErrorKind::InvalidData, message.to_string()))
    }
}

/// Returns whether `path` is known to name nothing. A dangling link names something, and so may a
/// path below one, or in a directory that cannot be searched.
pub fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| means_absence(&error))
        && !path.ancestors().any(|ancestor| ancestor.is_symlink() && !ancestor.exists())
}

pub(crate) fn means_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

/// Returns the result of `save`, or an error after [`SAVE_TIMEOUT`].
pub(crate) async fn wait_for_save(save: impl Future<Output = io::Result<()>>) -> io::Result<()> {
    tokio::time::timeout(SAVE_TIMEOUT, save).await.unwrap_or_else(|_| {
        let message = format!("the disk has not completed the write within {SAVE_TIMEOUT:?}");
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    })
}

/// Reads a UTF-8 file of at most 64 KiB, without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|cause| FileError::new(path, cause))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::from_contents(path, format!("larger than {MAX_FILE_BYTES} bytes")));
    }
    let text = str::from_utf8(&bytes)
        .map_err(|_| FileError::from_contents(path, "not valid UTF-8 text"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Returns a URL or a token without whitespace, which mail programs insert when they wrap a line,
/// and without enclosing quotes.
pub fn normalize_pasted_text(text: &str) -> String {
    text.split_whitespace().collect::<String>().trim_matches(QUOTE_CHARACTERS).to_owned()
}

/// Parses `text`, the contents of `path`, as TOML. An error names the field and the line number.
/// It does not quote the line, which may hold a token, or a secret key if the path is mistaken.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    let convert_error = |field: &str, error: &toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        FileError::from_contents(path, format!("line {line_number}: {field}{}", error.message()))
    };
    let document = toml::Deserializer::parse(text).map_err(|error| convert_error("", &error))?;
    serde_path_to_error::deserialize(document).map_err(|error| match error.path().iter().len() {
        0 => convert_error("", error.inner()),
        _ => convert_error(&format!("{}: ", error.path()), error.inner()),
    })
}

/// Reads a secret key, stored as 64 hexadecimal digits.
pub fn read_key_file(path: &Path) -> Result<[u8; 32], FileError> {
    let mut key = [0; 32];
    // The decoder's own message would quote a character of the secret.
    hex::decode_to_slice(read_text_file(path)?.trim(), &mut key).map_err(|_| {
        FileError::from_contents(path, "not a key file: expected 64 hexadecimal digits")
    })?;
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o004 != 0) {
        tracing::warn!(path = %path.display(), "all users can read this secret key; use mode 0600");
    }
    Ok(key)
}

/// Returns the contents of the file that stores `key`.
pub fn format_key_file(key: &[u8; 32]) -> String {
    hex::encode(key) + "\n"
}

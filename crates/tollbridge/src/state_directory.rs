//! The directory of the files that a node keeps across restarts.

use std::path::PathBuf;

/// The XDG Base Directory Specification says to ignore a relative `XDG_STATE_HOME`.
pub fn get_state_directory() -> PathBuf {
    (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute()))
        .unwrap_or_else(|| std::env::home_dir().unwrap_or_default().join(".local/state"))
        .join("tollbridge")
}

/// Returns the 16 hexadecimal digits that identify `public_key` in a file name.
pub fn format_key_prefix(public_key: [u8; 32]) -> String {
    format!("{:016x}", u64::from_be_bytes(std::array::from_fn(|index| public_key[index])))
}

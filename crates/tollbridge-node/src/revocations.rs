//! The file in which an origin or a publisher keeps the revoked tokens across restarts.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pollster::block_on;
use tokio::sync::Mutex;
use tollbridge_proto::session::TokenId;

use crate::NodeHandle;
use crate::files::{FileError, SECRET_FILE_MODE, create_parent_directory, is_absent, replace_file};

/// The interval at which the file is compared with the ledger.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the open descriptors of replaced files. Each save of another server can add one.
const MAX_FOREIGN_FILE_COUNT: usize = 32;

/// A file with the identifier of one revoked token per line, in hexadecimal, from the oldest.
///
/// Publishers on one host share it, and an operator may restore or delete it at any time. A save
/// therefore gives both the file and the ledger their union.
#[derive(Debug, Clone)]
pub(crate) struct RevocationStore {
    /// The lock orders this process's writes.
    file: Arc<Mutex<RevocationFile>>,
    /// The ledger's revocations when the node stopped.
    final_tokens: Arc<OnceLock<Vec<TokenId>>>,
}

#[derive(Debug)]
struct RevocationFile {
    path: PathBuf,
    /// The number of the ledger's revocations that the file held at `versions`.
    saved_count: usize,
    /// The version of the file at `path`, and then those of `foreign_files`.
    versions: Vec<Option<FileVersion>>,
    /// The version that this process last wrote.
    own_version: Option<FileVersion>,
    /// The files that another program has changed and a save has then replaced. A slow copy still
    /// writes to one.
    foreign_files: Vec<File>,
}

/// The inode, the size and the change time.
type FileVersion = (u64, u64, i64, i64);

impl RevocationStore {
    /// Returns the store and its tokens. A missing file has none. A damaged or unreachable one is an
    /// error, since ignoring it would admit revoked tokens.
    pub(crate) fn open(path: PathBuf) -> Result<(Self, Vec<TokenId>), FileError> {
        let versions = vec![path.metadata().ok().map(get_version)];
        let text = (open_file(&path).and_then(|file| file.as_ref().map(read_text).transpose()))
            .map_err(|cause| FileError::new(&path, cause))?;
        if text.as_ref().is_some_and(|text| !text.ends_with('\n')) {
            let line_number = text.iter().flat_map(|text| text.split('\n')).count();
            let message =
                format!("line {line_number}: no line break, so the file may be truncated");
            return Err(FileError::from_contents(&path, message));
        }
        let tokens: Vec<_> =
            parse_lines(&text.unwrap_or_default()).collect::<Result<_, _>>().map_err(|number| {
                FileError::from_contents(
                    &path,
                    format!("line {number}: expected 16 hexadecimal digits"),
                )
            })?;
        let saved_count = BTreeSet::from_iter(&tokens).len();
        let file = Arc::new(Mutex::new(RevocationFile {
            path,
            saved_count,
            versions,
            own_version: None,
            foreign_files: Vec::new(),
        }));
        Ok((Self { file, final_tokens: Arc::default() }, tokens))
    }

    /// Keeps the `tokens` of a node that stops for the last save.
    pub(crate) fn set_final_tokens(&self, tokens: &[TokenId]) {
        self.final_tokens.get_or_init(|| tokens.to_vec());
    }

    /// Returns once the synced file has every revocation of `node`. The write completes even if the
    /// caller is cancelled.
    pub(crate) async fn save_revocations(&self, node: &NodeHandle) -> io::Result<()> {
        let mut file = self.file.clone().lock_owned().await;
        let (node, final_tokens) = (node.clone(), self.final_tokens.clone());
        let save = move || {
            let is_unchanged = file.read_versions() == file.versions;
            let saved_count = is_unchanged.then_some(file.saved_count);
            let select_unsaved =
                move |tokens: &[_]| (Some(tokens.len()) != saved_count).then(|| tokens.to_vec());
            let tokens = block_on(node.access_peer(move |peer, _| {
                select_unsaved(peer.get_token_ledger_mut()?.list_revocations())
            }));
            let Some(tokens) = tokens.unwrap_or_else(|_| select_unsaved(final_tokens.get()?))
            else {
                return Ok(());
            };
            let unknown_tokens = file.merge_tokens(&tokens)?;
            // A node that has stopped reads them at its next start.
            let _ = block_on(node.access_peer(|peer, _| {
                if let Some(ledger) = peer.get_token_ledger_mut() {
                    unknown_tokens.into_iter().for_each(|token| ledger.revoke_token(token));
                }
            }));
            Ok::<_, FileError>(())
        };
        tokio::task::spawn_blocking(save).await?.map_err(io::Error::other)
    }

    /// Saves each change, retries after an error, and saves a last time after the node has stopped.
    pub(crate) async fn save_until_stopped(self, node: NodeHandle) {
        let (mut is_stopped, mut has_failed) = (false, false);
        while !is_stopped {
            is_stopped =
                tokio::time::timeout(SAVE_INTERVAL, node.wait_until_stopped()).await.is_ok();
            let result = self.save_revocations(&node).await;
            if let Err(error) = &result
                && (is_stopped || !has_failed)
            {
                tracing::error!(%error, "cannot save the revoked tokens");
            }
            has_failed = result.is_err();
        }
    }
}

impl RevocationFile {
    /// Adds `tokens` to the file, drops its damaged lines, and returns its other tokens.
    fn merge_tokens(&mut self, tokens: &[TokenId]) -> Result<Vec<TokenId>, FileError> {
        let convert_error = |cause| FileError::new(&self.path, cause);
        let directory = create_parent_directory(&self.path).map_err(convert_error)?;
        let _lock = self.lock_file(&directory)?;
        let file = open_file(&self.path).map_err(convert_error)?;
        let mut versions = self.read_versions();
        let stored_text = file.as_ref().map(read_text).transpose().map_err(convert_error)?;
        // A replaced file may be on a disk that has failed since, and must not prevent the save.
        let foreign_texts: Vec<_> = self.foreign_files.iter().flat_map(read_text).collect();
        let texts = stored_text.iter().chain(&foreign_texts);
        let mut stored: Vec<_> = texts.flat_map(|text| parse_lines(text)).flatten().collect();
        let mut unique = BTreeSet::new();
        let merged = stored.iter().chain(tokens).filter(|token| unique.insert(**token));
        let text = merged.map(|token| hex::encode(token.0)).collect::<Vec<_>>().join("\n") + "\n";
        // Two processes that replaced a complete file would take turns forever.
        if stored_text.as_ref() == Some(&text) {
            for path in [&self.path, &directory] {
                File::open(path).and_then(|file| file.sync_all()).map_err(convert_error)?;
            }
        } else {
            replace_file(&self.path, &text, SECRET_FILE_MODE)?;
            if let Some(file) = file.filter(|_| versions[0] != self.own_version) {
                if let Some(index) = self.find_evicted_index() {
                    self.foreign_files.remove(index);
                    versions.remove(1 + index);
                }
                self.foreign_files.push(file);
                versions.push(versions[0]);
            }
            self.own_version = self.read_versions()[0];
            versions[0] = self.own_version;
        }
        (self.saved_count, self.versions) = (tokens.len(), versions);
        let known = BTreeSet::from_iter(tokens);
        stored.retain(|token| !known.contains(token));
        Ok(stored)
    }

    /// The lock is on a separate file, because a save replaces the list.
    fn lock_file(&self, directory: &Path) -> Result<File, FileError> {
        let name = format!(".{}.lock", self.path.file_name().unwrap_or_default().display());
        let path = directory.join(name);
        // Only NFS needs write access for a lock, and a restore may have changed this file's owner.
        let lock = File::create(&path).or_else(|error| File::open(&path).map_err(|_| error));
        (lock.and_then(|lock| lock.lock().map(|()| lock)))
            .map_err(|cause| FileError::new(&path, cause))
    }

    fn read_versions(&self) -> Vec<Option<FileVersion>> {
        let foreign_metadata = self.foreign_files.iter().map(File::metadata);
        let metadata = std::iter::once(self.path.metadata()).chain(foreign_metadata);
        metadata.map(|metadata| metadata.ok().map(get_version)).collect()
    }

    /// Returns the index of the least recently changed of `foreign_files`, if no further one fits.
    fn find_evicted_index(&self) -> Option<usize> {
        let read_change_time = |&index: &usize| {
            let metadata = self.foreign_files[index].metadata().ok()?;
            Some((metadata.ctime(), metadata.ctime_nsec()))
        };
        let is_full = self.foreign_files.len() == MAX_FOREIGN_FILE_COUNT;
        is_full.then(|| (0..MAX_FOREIGN_FILE_COUNT).min_by_key(read_change_time))?
    }
}

fn get_version(metadata: Metadata) -> FileVersion {
    (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec())
}

fn open_file(path: &Path) -> io::Result<Option<File>> {
    (!is_absent(path)).then(|| File::open(path)).transpose()
}

fn read_text(mut file: &File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the token of each line that is not blank, or the number of a line that has none.
fn parse_lines(text: &str) -> impl Iterator<Item = Result<TokenId, usize>> {
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    (lines.filter(|(_, line)| !line.is_empty()))
        .map(|(number, line)| parse_token_id(line).ok_or(number))
}

fn parse_token_id(text: &str) -> Option<TokenId> {
    hex::FromHex::from_hex(text).ok().map(TokenId)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_store(directory: &Path) -> RevocationStore {
        RevocationStore::open(directory.join("revoked")).unwrap().0
    }

    fn assert_save_succeeds(store: &RevocationStore) {
        let (mut file, expected) = (store.file.blocking_lock(), [TokenId([1; 8])]);
        file.merge_tokens(&expected).unwrap();
        assert_eq!(RevocationStore::open(file.path.clone()).unwrap().1, expected);
    }

    #[test]
    fn unreadable_replaced_file_does_not_prevent_a_save() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        let write_only_file = File::create(directory.path().join("replaced")).unwrap();
        store.file.blocking_lock().foreign_files.push(write_only_file);
        assert_save_succeeds(&store);
    }

    #[test]
    fn unwritable_lock_file_does_not_prevent_a_save() {
        let directory = tempfile::tempdir().unwrap();
        // Unlike a permission, a directory denies write access to root too.
        std::fs::create_dir(directory.path().join(".revoked.lock")).unwrap();
        assert_save_succeeds(&open_store(directory.path()));
    }
}

//! The file in which an origin or a publisher keeps the revoked tokens across restarts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tokio::sync::Mutex;
use tollbridge_proto::session::TokenId;

use crate::NodeHandle;
use crate::files::{FileError, SECRET_FILE_MODE, replace_file};

/// The interval at which revocations from other servers are saved.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// A file with the identifier of one revoked token per line, in hexadecimal.
#[derive(Debug, Clone)]
pub(crate) struct RevocationStore {
    path: PathBuf,
    /// The number of the ledger's revocations that the file holds. The lock orders the writes.
    saved_count: Arc<Mutex<usize>>,
}

impl RevocationStore {
    /// Returns the store and its tokens. A missing file has none. A damaged one is an error, since
    /// ignoring it would admit revoked tokens.
    pub(crate) fn open(path: PathBuf) -> Result<(Self, Vec<TokenId>), FileError> {
        let text = match fs::read_to_string(&path) {
            Err(_) if !path.exists() => String::new(),
            result => result.map_err(|cause| FileError::new(&path, cause))?,
        };
        let parse_line = |(line_number, line)| {
            let message = || format!("line {line_number}: expected 16 hexadecimal digits");
            parse_token_id(line).ok_or_else(|| FileError::from_contents(&path, message()))
        };
        let mut tokens = (1..).zip(text.lines()).map(parse_line).collect::<Result<Vec<_>, _>>()?;
        tokens.sort_unstable();
        tokens.dedup();
        Ok((Self { path, saved_count: Arc::new(Mutex::new(tokens.len())) }, tokens))
    }

    /// Writes and syncs the revocations of `node`, unless the file has them all.
    pub(crate) async fn save_revocations(&self, node: &NodeHandle) -> io::Result<()> {
        let mut saved_count = self.saved_count.clone().lock_owned().await;
        let previous_count = *saved_count;
        let tokens = node.access_peer(move |peer, _| {
            let tokens = peer.get_token_ledger_mut()?.list_revocations();
            (tokens.len() > previous_count).then(|| tokens.to_vec())
        });
        let Some(tokens) = tokens.await.map_err(io::Error::other)? else { return Ok(()) };
        let path = self.path.clone();
        let write_file = move || {
            let text: String = tokens.iter().map(|token| hex::encode(token.0) + "\n").collect();
            (path.parent().map_or(Ok(()), fs::create_dir_all))
                .map_err(|cause| FileError::new(&path, cause))?;
            replace_file(&path, &text, SECRET_FILE_MODE).map(|()| *saved_count = tokens.len())
        };
        tokio::task::spawn_blocking(write_file).await?.map_err(io::Error::other)
    }

    pub(crate) async fn save_until_stopped(self, node: NodeHandle) {
        let mut has_failed = false;
        while !node.is_stopped() {
            let result = self.save_revocations(&node).await;
            if let Err(error) = &result
                && !has_failed
                && !node.is_stopped()
            {
                tracing::error!(%error, "cannot save the revoked tokens");
            }
            has_failed = result.is_err();
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }
}

fn parse_token_id(text: &str) -> Option<TokenId> {
    hex::FromHex::from_hex(text).ok().map(TokenId)
}

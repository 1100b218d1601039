//! Keeps the newest signed update of one stream across restarts.

use std::path::PathBuf;

use tollbridge_proto::StandardSuite;
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::update::SignedUpdate;

use super::{
    FileError, PUBLIC_FILE_MODE, create_parent_directory, is_absent, read_text_file, replace_file,
};

/// The file of one stream's update. The processes of one host may share it.
#[derive(Debug)]
pub struct UpdateStore {
    path: PathBuf,
    stream_key: VerifyingKey,
}

impl UpdateStore {
    /// Names the file `path`, which need not exist.
    pub fn new(path: PathBuf, stream_key: VerifyingKey) -> Self {
        Self { path, stream_key }
    }

    /// Returns the stored update. A damaged file is logged, since the node's neighbours restore it.
    pub fn load_update(&self) -> Option<SignedUpdate> {
        let parse_file = || {
            SignedUpdate::parse_text::<StandardSuite>(
                &read_text_file(&self.path)?,
                &self.stream_key,
            )
            .map_err(|error| FileError::from_contents(&self.path, error))
        };
        let result = (!is_absent(&self.path)).then(parse_file)?;
        result.inspect_err(|error| tracing::error!(%error, "ignoring the stored update")).ok()
    }

    /// Stores `update`, unless the file has a newer one.
    pub fn save_update(&self, update: &SignedUpdate) -> Result<(), FileError> {
        let number = update.get_content().number;
        if self.load_update().is_some_and(|stored| stored.get_content().number >= number) {
            return Ok(());
        }
        create_parent_directory(&self.path).map_err(|cause| FileError::new(&self.path, cause))?;
        replace_file(&self.path, &format!("{update}\n"), PUBLIC_FILE_MODE)
    }
}

//! Plays a file or the test pattern. The buffer's backpressure paces ffmpeg.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use super::command::Input;
use super::decoder::Decoder;
use super::{Feed, RESTART_INTERVAL};
use crate::encoder::{EncoderError, sleep_until};

/// Number of consecutive times that ffmpeg may be killed before it decodes a picture.
const MAX_FAILED_START_COUNT: u32 = 3;

/// Plays `path`, or the test pattern for `None`. A killed ffmpeg resumes at its last picture.
pub(super) fn play_file(
    feed: &Arc<Feed>,
    path: Option<&Path>,
    is_looping: bool,
) -> Result<(), EncoderError> {
    let (mut start_ms, mut failed_start_count) = (0, 0);
    loop {
        let start_time = Instant::now();
        let input = path.map_or(Input::TestPattern, |path| Input::File { path, start_ms });
        let exit = Decoder::spawn(feed, input)?.wait_for_exit(feed)?;
        if feed.is_stopping() {
            return Ok(());
        }
        failed_start_count = exit.last_picture_ms.map_or(failed_start_count + 1, |_| 0);
        // ffmpeg exits with 255 after SIGTERM or SIGINT.
        let was_killed = matches!(exit.status.code(), None | Some(255));
        if was_killed && failed_start_count < MAX_FAILED_START_COUNT {
            tracing::warn!("ffmpeg ended with {}; restarting it", exit.status);
            start_ms += exit.last_picture_ms.map_or(0, |time_ms| time_ms + 1);
            sleep_until(start_time + RESTART_INTERVAL);
        } else if !exit.status.success() || (start_ms == 0 && exit.last_picture_ms.is_none()) {
            let name = feed.source.to_string();
            return Err(EncoderError::UnreadableFeed { name, cause: exit.describe_cause() });
        } else if is_looping {
            start_ms = 0;
        } else {
            return Ok(());
        }
    }
}

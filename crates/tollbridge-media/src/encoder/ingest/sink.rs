//! Pipes one sender's bytes to ffmpeg, and restarts ffmpeg without disconnecting the sender.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use super::command::Input;
use super::decoder::Decoder;
use super::{Feed, RESTART_INTERVAL};
use crate::encoder::EncoderError;

pub(super) struct FeedSink {
    feed: Arc<Feed>,
    input: Input<'static>,
    sender: SocketAddr,
    decoder: Option<Decoder>,
    next_start_time: Instant,
}

impl FeedSink {
    pub(super) fn new(feed: &Arc<Feed>, input: Input<'static>, sender: SocketAddr) -> Self {
        tracing::info!(%sender, "an encoder has connected");
        let feed = Arc::clone(feed);
        Self { feed, input, sender, decoder: None, next_start_time: Instant::now() }
    }

    pub(super) fn get_sender(&self) -> SocketAddr {
        self.sender
    }

    /// Writes `bytes`, preceded by `preamble` if they are the first that an ffmpeg process gets.
    pub(super) fn write_bytes(
        &mut self,
        preamble: &[u8],
        bytes: &[u8],
    ) -> Result<(), EncoderError> {
        let result = match &mut self.decoder {
            Some(decoder) => decoder.write_input(bytes),
            None if Instant::now() < self.next_start_time => return Ok(()),
            None => {
                self.next_start_time = Instant::now() + RESTART_INTERVAL;
                let decoder = self.decoder.insert(Decoder::spawn(&self.feed, self.input)?);
                decoder.write_input(&[preamble, bytes].concat())
            }
        };
        if let Some(decoder) = self.decoder.take_if(|_| result.is_err()) {
            let cause = decoder.wait_for_exit(&self.feed)?.describe_cause();
            tracing::error!(sender = %self.sender, "cannot decode the feed: {cause}; retrying");
        }
        Ok(())
    }
}

impl Drop for FeedSink {
    /// Lets ffmpeg decode what it still holds.
    fn drop(&mut self) {
        let exit = self.decoder.take().and_then(|decoder| decoder.wait_for_exit(&self.feed).ok());
        if self.feed.is_stopping() {
            return;
        }
        if let Some(exit) = exit.filter(|exit| exit.last_picture_ms.is_none()) {
            let cause = exit.describe_cause();
            tracing::error!(sender = %self.sender, "cannot decode the feed: {cause}");
        }
        tracing::warn!(sender = %self.sender, "the encoder has disconnected");
    }
}

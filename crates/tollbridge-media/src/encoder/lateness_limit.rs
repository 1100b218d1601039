//! Bounds how long after it is due a chunk is published. The playout delay absorbs that time.

use std::time::{Duration, Instant};

use tollbridge_proto::CHUNK_DURATION;
use tollbridge_proto::EPOCH_TIMEOUT;

/// A slow chunk is published up to this long after it is due, before any picture is repeated.
const MAX_ENCODING_LATENESS: Duration = Duration::from_millis(300);
/// The encoder makes up at least this much of a wait for media with each chunk.
const RECOVERY_STEP: Duration = Duration::from_millis(20);
/// The margin is the time to finish one picture and to sign the chunk.
const MAX_OUTPUT_INTERVAL: Duration = Duration::from_micros(EPOCH_TIMEOUT.as_micros() - 80_000);

#[derive(Default)]
pub(super) struct LatenessLimit {
    /// The part of the last wait for media that the encoder may not have made up yet.
    media_delay: Duration,
    last_output_time: Option<Instant>,
}

impl LatenessLimit {
    /// Returns the lateness beyond which a chunk is not encoded.
    pub(super) fn get_duration(&self) -> Duration {
        MAX_ENCODING_LATENESS + self.media_delay
    }

    /// Records that the wait for a chunk's media has delayed its encoding by `delay`.
    pub(super) fn record_media_delay(&mut self, delay: Duration) {
        self.media_delay = self.media_delay.saturating_sub(RECOVERY_STEP).max(delay);
    }

    pub(super) fn record_output(&mut self, now: Instant) {
        self.last_output_time = Some(now);
    }

    /// Returns the time from which the pictures of the chunk that is due at `due_time` are repeats.
    pub(super) fn get_deadline(&self, due_time: Instant) -> Instant {
        let previous_due_time = due_time - Duration::from(CHUNK_DURATION);
        let previous_time =
            self.last_output_time.unwrap_or(previous_due_time).max(previous_due_time);
        (due_time + self.get_duration()).min(previous_time + MAX_OUTPUT_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_media_extends_the_deadline_within_the_epoch_timeout_until_it_is_made_up() {
        let (mut limit, start_time) = (LatenessLimit::default(), Instant::now());
        let mut lateness_ms = Vec::new();
        for index in 1..40 {
            let due_time = start_time + Duration::from_millis(200) * index;
            limit.record_media_delay(Duration::from_millis(if index == 2 { 480 } else { 0 }));
            let deadline = limit.get_deadline(due_time);
            lateness_ms.push((deadline - due_time).as_millis());
            limit.record_output(if index == 1 { due_time } else { deadline });
        }
        assert_eq!((&lateness_ms[..4], lateness_ms[26]), (&[300, 520, 760, 740][..], 300));
    }
}

//! Holds the downloads of `/watch` and its files to what the upload limit leaves them.
//!
//! No request is refused, because a browser does not repeat that of a script.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::{Body, Bytes};
use futures_util::stream;
use tollbridge_proto::{Bitrate, Duration, Egress, FileAllowance, Instant};

use crate::hls::{SMOOTHING_TIME, add_packet_headers};
use crate::read_clock;

/// The size of a response's head, with the acknowledgements of its request.
pub(crate) const HEAD_BYTES: usize = 800;
/// A part takes about this time, within `PART_BYTES`.
const PART_DURATION: Duration = Duration::from_millis(10);
const PART_BYTES: [usize; 2] = [1_400, 16 << 10];
/// A part may leave this early, which covers the resolution of the timer.
const MAX_BURST: Duration = Duration::from_millis(5);

/// Sends the parts of all downloads in turn.
#[derive(Default)]
pub(crate) struct FilePacer {
    /// When the sent bytes are paid for. Its waiters are served in order.
    paid_at: tokio::sync::Mutex<Instant>,
    state: Mutex<PacerState>,
}

#[derive(Default)]
struct PacerState {
    /// Absent without an upload limit.
    allowance: Option<FileAllowance>,
    unmeasured_bytes: u64,
    measured_at: Instant,
    rate: Bitrate,
}

impl FilePacer {
    pub fn set_allowance(&self, allowance: Option<FileAllowance>) {
        self.lock_state().allowance = allowance;
    }

    /// Returns `egress` with the downloads. Their reserved rate displaces no child.
    pub fn add_egress(&self, now: Instant, egress: Egress) -> Egress {
        let state = &mut *self.lock_state();
        let elapsed = now - std::mem::replace(&mut state.measured_at, now);
        let new_bytes = std::mem::take(&mut state.unmeasured_bytes);
        let retained_bytes = state.rate.get_transfer_bytes(SMOOTHING_TIME - elapsed);
        state.rate = Bitrate::from_transfer(retained_bytes + new_bytes, SMOOTHING_TIME);
        let Some(FileAllowance { rate, reserved_rate }) = state.allowance else { return egress };
        Egress {
            rate: egress.rate + (state.rate.min(rate) - reserved_rate),
            current_rate: egress.current_rate + Bitrate::from_transfer(new_bytes, elapsed),
            ..egress
        }
    }

    /// Waits until `byte_count` bytes may leave. Dropping the future costs no other download time.
    pub async fn wait_for_turn(&self, byte_count: usize) {
        let mut paid_at = self.paid_at.lock().await;
        let delay = *paid_at - read_clock() - MAX_BURST;
        if delay > Duration::ZERO {
            tokio::time::sleep(std::time::Duration::from_micros(delay.as_micros())).await;
        }
        let (mut state, wire_bytes) = (self.lock_state(), add_packet_headers(byte_count as u64));
        if let Some(allowance) = state.allowance {
            *paid_at = paid_at.max(read_clock()) + allowance.rate.get_transfer_time(wire_bytes);
            state.unmeasured_bytes += wire_bytes;
        }
    }

    /// Counts `byte_count` bytes that leave without a turn.
    pub fn count_bytes(&self, byte_count: usize) {
        let mut state = self.lock_state();
        if state.allowance.is_some() {
            state.unmeasured_bytes += add_packet_headers(byte_count as u64);
        }
    }

    pub fn pace_body(self: Arc<Self>, contents: Bytes) -> Body {
        Body::from_stream(stream::unfold((self, contents), |(pacer, mut rest)| async {
            let part = Some(rest.split_to(rest.len().min(pacer.get_part_bytes())))
                .filter(|part| !part.is_empty())?;
            pacer.wait_for_turn(part.len()).await;
            Some((Ok::<_, Infallible>(part), (pacer, rest)))
        }))
    }

    fn get_part_bytes(&self) -> usize {
        self.lock_state().allowance.map_or(usize::MAX, |allowance| {
            (allowance.rate.get_transfer_bytes(PART_DURATION) as usize)
                .clamp(PART_BYTES[0], PART_BYTES[1])
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, PacerState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

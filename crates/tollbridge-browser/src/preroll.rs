//! Starts the picture before the playout does.
//!
//! The playout starts at a keyframe that is not yet due. HTTP also delivers the base layer from the
//! keyframe before it, so the player can decode forward to the live position at once.

use std::sync::Arc;

use tollbridge_proto::stream::{Segment, get_chunk_at, get_chunk_time};
use tollbridge_proto::{Duration, Instant, Peer, StandardSuite};

/// The player starts to move once it has this many chunks.
const MIN_CHUNK_COUNT: u32 = 2;

pub struct Preroll {
    playout_delay: Duration,
    /// The last chunk that was returned.
    last_chunk: Option<u32>,
    due_at: Instant,
}

impl Preroll {
    pub fn new(playout_delay: Duration) -> Self {
        Self { playout_delay, last_chunk: None, due_at: Instant::NEVER }
    }

    /// Returns when the next segment is due.
    pub fn poll_timeout(&self) -> Instant {
        self.due_at
    }

    /// Returns the verified base segments that have become due, from a keyframe up to the playout's
    /// first chunk. Without such a run, it returns that first chunk early, as a still picture.
    pub fn poll_segments(&mut self, now: Instant, peer: &Peer<StandardSuite>) -> Vec<Arc<Segment>> {
        self.due_at = Instant::NEVER;
        let Some((start, stream_time)) = peer.find_start_segment().zip(peer.get_stream_time(now))
        else {
            return Vec::new();
        };
        let due_chunk = get_chunk_at(stream_time - self.playout_delay);
        let find_base = |chunk| peer.list_complete_segments(chunk).into_iter().next();
        let earlier = (0..start.get_chunk()).rev().map_while(find_base);
        let mut run: Vec<_> =
            earlier.take_while(|own| own.get_header().epoch == start.get_header().epoch).collect();
        run.reverse();
        let first_index = match self.last_chunk {
            Some(last_chunk) => run.iter().position(|own| own.get_chunk() == last_chunk + 1),
            None => find_keyframe(&run, due_chunk),
        };
        let mut segments = match (first_index, self.last_chunk) {
            (Some(index), _) => run.split_off(index),
            (None, Some(_)) => return Vec::new(),
            (None, None) => {
                self.last_chunk = Some(start.get_chunk());
                return vec![start.clone()];
            }
        };
        segments.retain(|segment| segment.get_chunk() <= due_chunk);
        self.last_chunk = segments.last().map(|last| last.get_chunk()).or(self.last_chunk);
        self.due_at = now + (get_chunk_time(due_chunk + 1) + self.playout_delay - stream_time);
        segments
    }
}

/// Returns the index of the last keyframe from which the player can move at once, or else of the first.
fn find_keyframe(run: &[Arc<Segment>], due_chunk: u32) -> Option<usize> {
    let is_keyframe = |segment: &Arc<Segment>| segment.get_header().is_keyframe();
    (run.iter())
        .rposition(|own| is_keyframe(own) && own.get_chunk() + MIN_CHUNK_COUNT <= due_chunk + 1)
        .or_else(|| run.iter().position(is_keyframe))
}

//! An origin's recent segments and state, by the names of the resources.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

use super::body::MAX_SEGMENT_COUNT;
use super::{HttpState, ResourceName, SegmentRange, encode_segments};
use crate::session::{PublicKey, SecretKey};
use crate::stream::{Segment, Timeline, get_chunk_at, get_chunk_time};
use crate::{Duration, Instant, Suite};

/// A request waits only for a chunk whose publication is due within this time.
pub(super) const MAX_LEAD: Duration = Duration::from_secs(2);
/// A request waits for its last chunk until this long after that is due to be published.
pub(super) const MAX_SEGMENT_DELAY: Duration = Duration::from_secs(1);
/// Chunks are kept for this long after their playout, so that `start` begins with a keyframe.
const RETENTION: Duration = Duration::from_secs(3);
/// An older state shows that the origin's event loop has stopped.
const MAX_STATE_AGE: Duration = Duration::from_secs(1);

/// The result of [`Catalog::look_up`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    /// The body.
    Ready(Vec<u8>),
    /// The request must wait. Look it up again after a change of the catalog, or at `until`.
    Pending {
        /// The end of the wait.
        until: Instant,
    },
    /// This origin cannot answer. Another one may.
    Absent,
}

/// Answers requests independently of the [`Peer`](crate::Peer), and so on any thread.
#[derive(Clone)]
pub struct Catalog<S> {
    secret_key: SecretKey,
    public_key: PublicKey,
    playout_delay: Duration,
    /// By chunk and stripe.
    segments: BTreeMap<(u32, usize), Arc<Segment>>,
    state: Option<(Instant, HttpState)>,
    suite: PhantomData<fn() -> S>,
}

impl<S: Suite> Catalog<S> {
    /// Creates the empty catalog of the origin with the session key `secret_key`.
    pub(crate) fn new(secret_key: SecretKey, playout_delay: Duration) -> Self {
        Self {
            public_key: S::derive_public_key(&secret_key),
            secret_key,
            playout_delay,
            segments: BTreeMap::new(),
            state: None,
            suite: PhantomData,
        }
    }

    /// Stores a verified segment, and returns whether it is new.
    pub(crate) fn insert_segment(&mut self, segment: &Arc<Segment>) -> bool {
        let key = (segment.get_chunk(), segment.get_stripe());
        let is_new = self.segments.get(&key).is_none_or(|stored| !Arc::ptr_eq(stored, segment));
        if is_new {
            self.segments.insert(key, Arc::clone(segment));
        }
        is_new
    }

    /// Returns the timeline, and the chunk that is being published at `now`.
    pub fn get_clock(&self, now: Instant) -> Option<(Timeline, u32)> {
        let (set_at, state) = self.state.as_ref()?;
        let clock = state.pong.clock?;
        Some((clock.timeline, get_chunk_at(clock.stream_time + (now - *set_at))))
    }

    /// Stores the origin's `state` at `now`, and drops the segments that no viewer can play.
    pub(crate) fn set_state(&mut self, now: Instant, state: HttpState) {
        let timeline = state.pong.clock.map(|clock| clock.timeline);
        let stream_time = state.pong.clock.map_or(Duration::ZERO, |clock| clock.stream_time);
        let chunks = get_chunk_at(stream_time - self.playout_delay - RETENTION)
            ..=get_chunk_at(stream_time + MAX_LEAD);
        self.segments.retain(|(chunk, _), segment| {
            chunks.contains(chunk) && Some(get_timeline(segment)) == timeline
        });
        self.state = Some((now, state));
    }

    /// Returns the body of `name`, or whether to wait for it.
    pub fn look_up(&self, now: Instant, name: &ResourceName) -> Lookup {
        let Some((set_at, state)) = self.state.as_ref().filter(|(at, _)| now - *at < MAX_STATE_AGE)
        else {
            return Lookup::Absent;
        };
        let stream_time = state.pong.clock.map(|clock| clock.stream_time + (now - *set_at));
        let get_lead =
            |chunk| stream_time.map_or(Duration::ZERO, |time| get_chunk_time(chunk) - time);
        match (name, stream_time) {
            (&ResourceName::State { chunk }, _)
                if get_lead(chunk) > Duration::ZERO && get_lead(chunk) <= MAX_LEAD =>
            {
                Lookup::Pending { until: now + get_lead(chunk) }
            }
            (ResourceName::State { .. } | ResourceName::Clock { .. }, _) => {
                let keys = (&self.secret_key, &self.public_key);
                Lookup::Ready(state.add_elapsed_time(now - *set_at).sign_body::<S>(keys, name))
            }
            (ResourceName::Start, _) => {
                Lookup::Ready(encode_segments(&self.list_start_segments(stream_time)))
            }
            (ResourceName::Segments(range), Some(time)) => self.look_up_range(now, time, range),
            (ResourceName::Segments(_), None) => Lookup::Absent,
        }
    }

    fn look_up_range(&self, now: Instant, stream_time: Duration, range: &SegmentRange) -> Lookup {
        let (mut segments, mut is_complete) = (Vec::new(), true);
        for chunk in range.get_chunks() {
            let held = self.segments.range((chunk, 0)..=(chunk, usize::MAX));
            let Some(header) = held.map(|(_, segment)| segment.get_header()).next() else {
                is_complete = false;
                continue;
            };
            for stripe in range.part.get_stripes(&header.layout) {
                match self.segments.get(&(chunk, stripe)) {
                    Some(segment) if segment.get_header().epoch.number == range.epoch => {
                        segments.push(&**segment)
                    }
                    None if header.epoch.number == range.epoch => is_complete = false,
                    _ => return Lookup::Absent,
                }
            }
        }
        let due_time = get_chunk_time(range.get_last_chunk());
        let wait = due_time + MAX_SEGMENT_DELAY - stream_time;
        if is_complete {
            Lookup::Ready(encode_segments(&segments))
        } else if wait > Duration::ZERO && due_time - stream_time <= MAX_LEAD {
            Lookup::Pending { until: now + wait }
        } else {
            Lookup::Absent
        }
    }

    /// Returns the base segments from the last keyframe that is due, or else from the first.
    fn list_start_segments(&self, stream_time: Option<Duration>) -> Vec<&Segment> {
        let due_chunk = get_chunk_at(stream_time.unwrap_or_default() - self.playout_delay);
        let base: Vec<&Segment> = (self.segments.values().map(|segment| &**segment))
            .filter(|segment| segment.get_stripe() == 0)
            .collect();
        let is_keyframe = |segment: &&Segment| segment.get_header().is_keyframe();
        let start = (base.iter())
            .rposition(|segment| is_keyframe(segment) && segment.get_chunk() <= due_chunk)
            .or_else(|| base.iter().position(is_keyframe));
        base.into_iter().skip(start.unwrap_or(usize::MAX)).take(MAX_SEGMENT_COUNT).collect()
    }
}

fn get_timeline(segment: &Segment) -> Timeline {
    segment.get_header().epoch.timeline
}

//! The order of a busy peer's work: the feed, media for children, control of existing sessions, and
//! last new sessions.
//!
//! A driver handles datagrams as they arrive for one [`INPUT_SLICE`]. After that it handles only
//! those of [`InputClass::Feed`], and puts the rest in an [`Inbox`], which gets one more slice in
//! each iteration. It then sends for [`get_send_slice`].

use std::collections::VecDeque;

use crate::session::{MAX_INITIATION_AGE, SessionId};
use crate::{Duration, Instant, Locator};

/// The time for which one iteration of a driver handles datagrams other than the feed's.
pub const INPUT_SLICE: Duration = Duration::from_millis(2);
/// The datagrams that one iteration reads from its socket. Queueing them takes about one slice.
/// With fewer, a saturated driver leaves the excess to the kernel, which drops it without priorities.
pub const MAX_READ_COUNT: usize = 1_024;
/// The datagrams that an [`Inbox`] of a real node holds: at most 20 MB.
pub const INBOX_CAPACITY: usize = 16_384;

/// The datagrams of one session that may wait.
const SESSION_CAPACITY: usize = 64;
/// The inverse of the share of the capacity, and of the turns, that unknown senders have.
pub const UNKNOWN_DIVISOR: usize = 8;
/// A session's datagram that has waited for this long has been repeated or superseded.
const MAX_SESSION_AGE: Duration = Duration::from_secs(1);
/// The peer is overloaded while a session waits this long for its turn.
pub const MAX_TURN_DELAY: Duration = Duration::from_millis(100);
/// Bounds the time for which the socket is not read.
const MAX_SEND_SLICE: Duration = Duration::from_millis(8);
/// It exceeds the work that a shard reports between two iterations of a busier event loop.
const MAX_LEAD: Duration = Duration::from_millis(20);

/// Returns for how long an iteration may send after `input_time` of receiving and timers. Sending
/// thus has two thirds of a saturated thread.
pub fn get_send_slice(input_time: Duration) -> Duration {
    (input_time * 2).min(MAX_SEND_SLICE)
}

/// Turns the work of an event loop and of its mean shard into that of the busier one, for
/// [`Peer::record_busy_time`](crate::Peer::record_busy_time).
#[derive(Debug, Default)]
pub struct BusiestThread {
    shard_totals: [Duration; 2],
    /// By how much the event loop has recently worked longer.
    leads: [Duration; 2],
}

impl BusiestThread {
    /// Each pair is a busy time, and its part for sending. `loop_times` are those of one iteration,
    /// and `shard_totals` those since the start.
    pub fn record_times(
        &mut self,
        loop_times: [Duration; 2],
        shard_totals: [Duration; 2],
    ) -> [Duration; 2] {
        let previous_totals = std::mem::replace(&mut self.shard_totals, shard_totals);
        std::array::from_fn(|index| {
            let shard_time = shard_totals[index] - previous_totals[index];
            let lead = self.leads[index] + loop_times[index];
            self.leads[index] = (lead - shard_time).min(MAX_LEAD);
            loop_times[index] + (shard_time - lead)
        })
    }
}

/// The priority of a datagram, judged before it is authenticated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InputClass {
    /// From a peer that supplies this one with media. It never waits.
    Feed,
    /// From any other session.
    Session(SessionId),
    /// An initiation, a probe, or a packet of no session.
    Unknown,
}

/// A datagram that has waited in an [`Inbox`].
#[derive(Debug)]
pub struct QueuedInput {
    /// When it reached the socket.
    pub arrival: Instant,
    /// Its sender.
    pub source: Locator,
    /// Its contents.
    pub datagram: Vec<u8>,
}

/// Bounded queues that are served round-robin, so that a session's flood delays only that session.
#[derive(Debug)]
pub struct Inbox {
    capacity: usize,
    /// By session index.
    queues: Vec<VecDeque<QueuedInput>>,
    queued_count: usize,
    /// The index of each queue that is not empty, with the time since which it waits for its turn.
    turns: VecDeque<(Instant, usize)>,
    unknown: VecDeque<QueuedInput>,
    turn_count: usize,
    dropped_count: u64,
}

impl Inbox {
    /// Creates an inbox for `capacity` datagrams of sessions, and an eighth as many others.
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            queues: Vec::new(),
            queued_count: 0,
            turns: VecDeque::new(),
            unknown: VecDeque::new(),
            turn_count: 0,
            dropped_count: 0,
        }
    }

    /// Returns whether no datagram waits.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty() && self.unknown.is_empty()
    }

    /// Returns the value for [`Peer::set_overloaded`](crate::Peer::set_overloaded).
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.turns.front().is_some_and(|(queued_at, _)| now - *queued_at > MAX_TURN_DELAY)
    }

    /// Returns the number of datagrams that were dropped for their age or for lack of capacity.
    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Queues `input` of `session`, or of an unknown sender. A full queue drops its oldest datagram.
    /// A session always has room for one.
    pub fn push_input(&mut self, now: Instant, session: Option<SessionId>, input: QueuedInput) {
        let (queue, is_full) = match session.map(SessionId::get_index) {
            Some(index) => {
                if self.queues.len() <= index {
                    self.queues.resize_with(index + 1, VecDeque::new);
                }
                let length = self.queues[index].len();
                if length == 0 {
                    self.turns.push_back((now, index));
                }
                let is_full = length >= SESSION_CAPACITY
                    || (length > 0 && self.queued_count >= self.capacity);
                self.queued_count += usize::from(!is_full);
                (&mut self.queues[index], is_full)
            }
            None => {
                let is_full = self.unknown.len() > self.capacity / UNKNOWN_DIVISOR;
                (&mut self.unknown, is_full)
            }
        };
        if is_full {
            queue.pop_front();
            self.dropped_count += 1;
        }
        queue.push_back(input);
    }

    /// Returns the next datagram to handle. Unknown senders have a few turns even under overload,
    /// in which they are told when to return.
    pub fn pop_input(&mut self, now: Instant) -> Option<QueuedInput> {
        self.turn_count += 1;
        if self.turn_count.is_multiple_of(UNKNOWN_DIVISOR) {
            self.pop_unknown(now).or_else(|| self.pop_session(now))
        } else {
            self.pop_session(now).or_else(|| self.pop_unknown(now))
        }
    }

    fn pop_unknown(&mut self, now: Instant) -> Option<QueuedInput> {
        self.dropped_count += drop_older(&mut self.unknown, now - MAX_INITIATION_AGE) as u64;
        self.unknown.pop_front()
    }

    fn pop_session(&mut self, now: Instant) -> Option<QueuedInput> {
        loop {
            let (_, index) = self.turns.pop_front()?;
            let queue = &mut self.queues[index];
            let stale_count = drop_older(queue, now - MAX_SESSION_AGE);
            let input = queue.pop_front();
            self.dropped_count += stale_count as u64;
            self.queued_count -= stale_count + usize::from(input.is_some());
            if queue.is_empty() {
                queue.shrink_to_fit();
            } else {
                self.turns.push_back((now, index));
            }
            if input.is_some() {
                return input;
            }
        }
    }
}

/// Returns the number of dropped datagrams.
fn drop_older(queue: &mut VecDeque<QueuedInput>, min_arrival: Instant) -> usize {
    std::iter::from_fn(|| queue.pop_front_if(|input| input.arrival < min_arrival)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNKNOWN: u16 = u16::MAX;

    fn push_inputs(inbox: &mut Inbox, millis: u64, sender: u16, count: u8) {
        let arrival = Instant::from_test_millis(millis);
        for number in 0..count {
            let source = ([192, 0, 2, 1], sender).into();
            let session = (sender != UNKNOWN).then_some(SessionId::from_index(sender));
            inbox.push_input(
                arrival,
                session,
                QueuedInput { arrival, source, datagram: vec![number] },
            );
        }
    }

    /// Returns each datagram's sender and number.
    fn pop_inputs(inbox: &mut Inbox, millis: u64, count: usize) -> Vec<(u16, u8)> {
        let inputs = std::iter::from_fn(|| inbox.pop_input(Instant::from_test_millis(millis)));
        inputs
            .take(count)
            .map(|input| (input.source.get_address().port(), input.datagram[0]))
            .collect()
    }

    #[test]
    fn reported_time_is_that_of_the_busier_thread_although_their_work_alternates() {
        let mut busiest = BusiestThread::default();
        let mut sums_ms = [0; 2];
        for step in 1..=100 {
            let loop_times = [3, 1].map(Duration::from_millis);
            let shard_totals = [8, 8].map(|millis| Duration::from_millis(step / 4 * millis));
            let times = busiest.record_times(loop_times, shard_totals);
            sums_ms = [0, 1].map(|index| sums_ms[index] + times[index].as_millis());
        }
        assert_eq!(sums_ms, [300, 200]);
    }

    #[test]
    fn flood_of_one_session_neither_delays_nor_displaces_another() {
        let mut inbox = Inbox::new(50);
        push_inputs(&mut inbox, 0, 0, 200);
        push_inputs(&mut inbox, 0, 1, 1);
        assert_eq!(pop_inputs(&mut inbox, 90, 3), [(0, 150), (1, 0), (0, 151)]);
        assert!(!inbox.is_overloaded(Instant::from_test_millis(180)));
        assert_eq!(pop_inputs(&mut inbox, 180, 999).len(), 48);
        assert_eq!((inbox.is_empty(), inbox.get_dropped_count()), (true, 150));
    }

    #[test]
    fn unknown_senders_have_one_turn_in_eight_and_a_bounded_queue() {
        let mut inbox = Inbox::new(80);
        push_inputs(&mut inbox, 0, UNKNOWN, 100);
        push_inputs(&mut inbox, 0, 0, 60);
        let mut inputs = pop_inputs(&mut inbox, 0, 24);
        inputs.retain(|input| input.0 == UNKNOWN);
        assert_eq!(inputs, [89, 90, 91].map(|number| (UNKNOWN, number)));
    }

    #[test]
    fn late_turn_is_an_overload_and_stale_datagrams_are_dropped() {
        let mut inbox = Inbox::new(80);
        push_inputs(&mut inbox, 0, 0, 5);
        push_inputs(&mut inbox, 800, UNKNOWN, 5);
        push_inputs(&mut inbox, 800, 1, 1);
        push_inputs(&mut inbox, 900, UNKNOWN, 1);
        assert!(inbox.is_overloaded(Instant::from_test_millis(900)));
        assert_eq!(pop_inputs(&mut inbox, 1_050, 99), [(1, 0), (UNKNOWN, 0)]);
        assert_eq!((inbox.queued_count, inbox.get_dropped_count()), (0, 10));
        assert!(!inbox.is_overloaded(Instant::from_test_millis(1_050)));
    }
}

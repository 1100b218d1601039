//! The recent history of sent bytes, with the delays that neighbours reported for some of them.

use std::collections::VecDeque;

use super::model::{Model, convert_to_millis};
use crate::{Duration, Instant};

/// Packets this close to the start of an entry join it.
const MERGE_INTERVAL: Duration = Duration::from_millis(5);
/// The same for packets that are too small to matter to the queue.
const SMALL_PACKET_MERGE_INTERVAL: Duration = Duration::from_millis(30);
const SMALL_PACKET_BYTES: u32 = 200;
/// History that is kept before the newest observation.
const FIT_WINDOW: Duration = Duration::from_millis(1_200);
/// A report that takes longer than this is ignored.
const MAX_AGE: Duration = Duration::from_millis(2_500);
/// A delay up to this is attributed to the packets of the preceding `BATCH_DURATION`.
const MAX_BATCH_DELAY_MS: f32 = 100.0;
const BATCH_DURATION: Duration = Duration::from_millis(200);
const MAX_LONE_COUNT: usize = 4;
const MAX_ENTRY_COUNT: usize = 768;

/// Bytes that were sent at about one time.
#[derive(Debug, Clone, Copy)]
pub struct Entry {
    pub time: Instant,
    pub bytes: u32,
    /// Present if the last packet of the entry asked for a report.
    pub probe: Option<Probe>,
}

/// A packet that asked for a report.
#[derive(Debug, Clone, Copy)]
pub struct Probe {
    pub path_id: u16,
    pub sequence: u8,
    pub predicted_ms: f32,
    pub observation: Option<Observation>,
}

/// The reported uplink delay of a probe, which lies between two bounds up to noise.
#[derive(Debug, Clone, Copy)]
pub struct Observation {
    pub lower_ms: f32,
    pub upper_ms: f32,
    /// The scale of the noise.
    pub noise_ms: f32,
    /// The estimator's prior already contains this observation.
    pub is_consumed: bool,
}

/// The queue before the first entry of a replay: `bytes`, and `delay_ms` at the replayed rate.
#[derive(Debug, Clone, Copy, Default)]
pub struct InitialQueue {
    pub bytes: f32,
    pub delay_ms: f32,
}

/// The send history, oldest entry first.
#[derive(Debug, Clone, Default)]
pub struct SendLog {
    pub entries: VecDeque<Entry>,
    pub initial_queue: InitialQueue,
}

impl Entry {
    pub fn get_observation(&self) -> Option<Observation> {
        self.probe?.observation
    }
}

impl SendLog {
    pub fn record_packet(&mut self, now: Instant, bytes: u32, probe: Option<Probe>) {
        let merge_interval = match probe {
            Some(_) => Duration::ZERO,
            None if bytes <= SMALL_PACKET_BYTES => SMALL_PACKET_MERGE_INTERVAL,
            None => MERGE_INTERVAL,
        };
        let is_full = self.entries.len() >= MAX_ENTRY_COUNT;
        match self.entries.back_mut() {
            Some(last) if is_full => last.bytes = last.bytes.saturating_add(bytes),
            Some(last) if last.probe.is_none() && now <= last.time + merge_interval => {
                last.bytes = last.bytes.saturating_add(bytes);
                last.probe = probe;
            }
            _ => self.entries.push_back(Entry { time: now, bytes, probe }),
        }
    }

    /// Returns the index of the newest unanswered probe with this path and sequence number.
    pub fn find_probe(&self, path_id: u16, sequence: u8) -> Option<usize> {
        self.entries.iter().rposition(|entry| {
            entry.probe.is_some_and(|probe| {
                (probe.path_id, probe.sequence) == (path_id, sequence)
                    && probe.observation.is_none()
            })
        })
    }

    /// Returns the index of the first observation if there are only a few, and the newest met
    /// almost none of a long predicted queue. So few cannot pass the change test.
    pub fn find_lone_overestimate(&self) -> Option<usize> {
        let mut observed =
            self.entries.iter().enumerate().filter(|(_, entry)| entry.get_observation().is_some());
        let probe = observed.clone().next_back()?.1.probe?;
        let observation = probe.observation?;
        let is_overestimate = !observation.is_consumed
            && probe.predicted_ms > MAX_BATCH_DELAY_MS.max(4.0 * observation.upper_ms);
        let (index, _) = observed.next()?;
        (is_overestimate && observed.count() < MAX_LONE_COUNT).then_some(index)
    }

    /// Returns whether the unconsumed observations from `start_time` on show no queue, although
    /// several should. A large shortfall counts twice.
    pub fn lacks_predicted_queue(&self, start_time: Instant) -> bool {
        let (mut present_count, mut missing_count) = (0, 0);
        let recent = self.entries.iter().filter(|entry| entry.time >= start_time);
        for probe in recent.filter_map(|entry| entry.probe) {
            let Some(observation) =
                probe.observation.filter(|observation| !observation.is_consumed)
            else {
                continue;
            };
            let margin_ms = 2.5 * observation.noise_ms;
            if observation.lower_ms > margin_ms {
                present_count += 1;
            } else if probe.predicted_ms > observation.upper_ms + margin_ms {
                missing_count +=
                    if probe.predicted_ms > observation.upper_ms + 2.0 * margin_ms { 2 } else { 1 };
            }
        }
        missing_count >= 3 + 4 * present_count
    }

    /// Returns the bytes that `model` holds at `time`, before the entries from `end_index` on.
    pub fn replay_backlog(&self, model: Model, end_index: usize, time: Instant) -> f32 {
        let mut backlog = self.initial_queue.bytes + self.initial_queue.delay_ms * model.rate;
        let mut previous_time = self.entries.front().map_or(time, |entry| entry.time);
        for entry in self.entries.range(..end_index) {
            backlog = model.drain(backlog, convert_to_millis(entry.time - previous_time));
            backlog += entry.bytes as f32;
            previous_time = entry.time;
        }
        model.drain(backlog, convert_to_millis(time - previous_time))
    }

    /// Drops the entries that no fit or report needs, and folds them into the initial queue.
    pub fn trim(&mut self, now: Instant, model: Model, newest_observation_time: Instant) {
        let start_time = (newest_observation_time - FIT_WINDOW).max(now - MAX_AGE);
        let index = self.entries.partition_point(|entry| entry.time < start_time);
        let index = index.min(self.entries.len().saturating_sub(1));
        if index > 0 {
            let bytes = self.replay_backlog(model, index, self.entries[index].time);
            self.truncate_front(index, InitialQueue { bytes, delay_ms: 0.0 });
        }
    }

    /// Returns a start for a replay that reaches the observation at `index` with the observed
    /// queue, whatever the model said: the start of its batch of packets, or the observation
    /// itself.
    pub fn find_start(&self, index: usize, depth: f32) -> (usize, InitialQueue) {
        let entry = self.entries[index];
        let delay_ms = entry.get_observation().map_or(0.0, |observation| observation.upper_ms);
        if delay_ms > MAX_BATCH_DELAY_MS {
            return (index, InitialQueue { bytes: depth - entry.bytes as f32, delay_ms });
        }
        let start_time = entry.time - BATCH_DURATION;
        (self.entries.partition_point(|entry| entry.time < start_time), InitialQueue::default())
    }

    /// Makes the entry at `index` the first, with `initial_queue` before it.
    pub fn truncate_front(&mut self, index: usize, initial_queue: InitialQueue) {
        self.entries.drain(..index);
        self.initial_queue = initial_queue;
    }
}

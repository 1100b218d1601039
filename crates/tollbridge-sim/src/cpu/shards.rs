//! The threads between an origin's socket and its event loop: the receive thread, and the shards
//! that serve the WebRTC connections.

use tollbridge_proto::inbox::MAX_TURN_DELAY;
use tollbridge_proto::{Duration, Instant};

use super::OriginCpu;
use super::thread::Thread;

/// The work for which the kernel's buffer holds datagrams while the receive thread is behind.
const MAX_RECEIVE_BACKLOG: Duration = Duration::from_millis(20);
/// The share of a saturated shard's time for input.
const INPUT_SHARE: f64 = 1.0 / 3.0;

/// Each cost is a time of the simulated origin, and so includes the datagram's weight.
#[derive(Debug)]
pub struct Shards {
    receiver: Thread,
    shard_count: f64,
    /// The mean shard's work for input and for sending, in microseconds: what waits, and what is done.
    backlogs_us: [f64; 2],
    totals_us: [f64; 2],
    updated_at: Instant,
    reported_us: f64,
}

impl Shards {
    pub fn new(cpu: &OriginCpu) -> Self {
        Self {
            receiver: Thread::new(cpu.factor),
            shard_count: cpu.worker_count.into(),
            backlogs_us: [0.0; 2],
            totals_us: [0.0; 2],
            updated_at: Instant::ZERO,
            reported_us: 0.0,
        }
    }

    /// Returns whether the receive thread reads a datagram that arrives at `now`, for `cost_us`.
    pub fn read_datagram(&mut self, now: Instant, cost_us: f64) -> bool {
        let has_room = self.receiver.get_resume_time() - now < MAX_RECEIVE_BACKLOG;
        if has_room {
            self.receiver.charge_work(now, cost_us);
        }
        has_room
    }

    /// Returns whether the shards are behind with their input, and drop what arrives at `now`.
    pub fn is_behind(&mut self, now: Instant) -> bool {
        self.advance_time(now);
        let max_backlog = self.receiver.get_max_unpaid_time() + MAX_TURN_DELAY;
        self.backlogs_us[0] > max_backlog.as_micros() as f64
    }

    /// Charges the receive thread and a shard for packets that have arrived.
    pub fn charge_input(&mut self, now: Instant, costs_us: [f64; 2]) {
        self.charge_work(now, 0, costs_us);
    }

    /// The same for a datagram that is sent, and the packets that it makes the browser return.
    /// Returns from when the event loop may send the next one.
    pub fn charge_output(&mut self, now: Instant, costs_us: [f64; 2]) -> Instant {
        self.charge_work(now, 1, costs_us);
        now + (Duration::from_micros(self.backlogs_us[1] as u64)
            - self.receiver.get_max_unpaid_time())
    }

    /// Returns the mean shard's busy time and send time since the start.
    pub fn get_totals(&mut self, now: Instant) -> [Duration; 2] {
        self.advance_time(now);
        let [input_us, send_us] = self.totals_us;
        [input_us + send_us, send_us].map(|total_us| Duration::from_micros(total_us as u64))
    }

    /// Returns the time that the receive thread or the mean shard, whichever is busier, has worked
    /// between the previous call and `now`.
    pub fn take_busy_time(&mut self, now: Instant) -> Duration {
        self.advance_time(now);
        let total_us: f64 = self.totals_us.iter().sum();
        let busy_us = total_us - std::mem::replace(&mut self.reported_us, total_us);
        self.receiver.take_busy_time(now).max(Duration::from_micros(busy_us as u64))
    }

    fn charge_work(&mut self, now: Instant, index: usize, [receiver_us, shard_us]: [f64; 2]) {
        self.advance_time(now);
        self.receiver.charge_work(now, receiver_us);
        self.backlogs_us[index] += shard_us / self.shard_count;
    }

    fn advance_time(&mut self, now: Instant) {
        let elapsed_us = (now - self.updated_at).as_micros() as f64;
        self.updated_at = self.updated_at.max(now);
        let [input_us, send_us] = self.backlogs_us;
        let sent_us = send_us.min(elapsed_us - input_us.min(elapsed_us * INPUT_SHARE));
        let done_us = [input_us.min(elapsed_us - sent_us), sent_us];
        self.backlogs_us = [0, 1].map(|index| self.backlogs_us[index] - done_us[index]);
        self.totals_us = [0, 1].map(|index| self.totals_us[index] + done_us[index]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CpuCosts;

    #[test]
    fn input_has_a_third_of_shards_that_sending_saturates_at_any_scale() {
        for factor in [1.0, 0.02] {
            let cpu = OriginCpu { costs: CpuCosts::default(), factor, worker_count: 4 };
            let (mut shards, costs_us) = (Shards::new(&cpu), [0.0, 40.0 / factor]);
            let mut resume_time = Instant::ZERO;
            for now in (0..10_000_000).step_by(5).map(Instant::from_micros) {
                while resume_time <= now {
                    resume_time = shards.charge_output(now, costs_us);
                }
                if !shards.is_behind(now) {
                    shards.charge_input(now, costs_us);
                }
            }
            let [busy_s, send_s] = shards
                .get_totals(Instant::from_micros(10_000_000))
                .map(|total| total.as_secs_f64());
            assert!(
                (busy_s - 10.0).abs() < 0.2 && (send_s - 6.67).abs() < 0.2,
                "{busy_s} {send_s}"
            );
        }
    }
}

//! The one-way delay of a path with empty queues, which follows clock drift and route changes.

use crate::{Duration, Instant};

/// The baseline may rise once per window.
const BASELINE_WINDOW: Duration = Duration::from_secs(4);
/// The rise per window that follows a clock drift of 250 ppm.
const DRIFT_TICKS: u16 = 4;
/// A window whose least delay is above this shows a clock jump, not a queue.
const CLOCK_JUMP_TICKS: u16 = 8_000;
/// The floor is the least delay of an interval of at least this length.
const FLOOR_INTERVAL: Duration = Duration::from_millis(250);
/// A floor of 8 ms above the least predicted sender delay is a route change or another flow's queue.
const MIN_STEP_TICKS: u16 = 32;
/// A floor is constant while it varies by at most 2 ms plus 1/64 of its value.
const FLOOR_TOLERANCE_TICKS: u16 = 8;
/// The intervals of constant floor that show a route change. Each interval in which a raised floor
/// has varied adds to the minimum, because CUBIC holds a queue constant for seconds between its ramps.
const MIN_CONSTANT_COUNT: u8 = 10;
const MAX_CONSTANT_COUNT: u8 = 80;
const VARIATION_PENALTY_COUNT: u8 = 6;

/// The one-way delay of a path with empty queues, including the offset between the two clocks.
#[derive(Debug, Clone, Copy)]
pub struct Baseline {
    /// The least one-way delay, modulo 2^16.
    minimum_ticks: u16,
    /// The least predicted sender delay, which `minimum_ticks` still contains.
    sender_ticks: u16,
    /// The least unexplained delay of the current window.
    window_ticks: u16,
    window_count: u8,
    window_end: Instant,
    step_detector: StepDetector,
}

/// The least delay and the least predicted sender delay of some packets. They are separate minima,
/// so a sender that takes the path's delay for its own queue cannot explain it with one stamp.
#[derive(Debug, Clone, Copy, Default)]
struct Floor {
    delay_ticks: u16,
    sender_ticks: u16,
}

/// Distinguishes a longer route, whose floor is constant, from a standing queue, whose floor varies.
#[derive(Debug, Clone, Copy, Default)]
struct StepDetector {
    floor: Floor,
    interval_end: Instant,
    /// The least and the largest floor of the last `constant_count` intervals.
    range_ticks: (u16, u16),
    constant_count: u8,
    penalty_count: u8,
}

impl Baseline {
    /// Starts from the first packet of a path.
    pub fn new(now: Instant, one_way_ticks: u16, sender_ticks: u16) -> Self {
        Self {
            minimum_ticks: one_way_ticks,
            sender_ticks,
            window_ticks: 0,
            window_count: 0,
            window_end: now + BASELINE_WINDOW,
            step_detector: StepDetector::default(),
        }
    }

    /// Returns whether it is from few packets, and may contain a queue.
    pub fn is_new(&self) -> bool {
        self.window_count < 2
    }

    /// Returns the ticks by which a packet's delay is below the baseline.
    pub fn measure_fall(&self, one_way_ticks: u16) -> u16 {
        (self.minimum_ticks.wrapping_sub(one_way_ticks) as i16).max(0) as u16
    }

    /// Returns the queueing delay of a packet in ticks, and updates the baseline.
    pub fn measure_delay(&mut self, now: Instant, one_way_ticks: u16, sender_ticks: u16) -> u16 {
        if let Some(step_ticks) = self.step_detector.detect_step(now) {
            self.minimum_ticks = self.minimum_ticks.wrapping_add(step_ticks);
            self.window_ticks = 0;
        }
        if now >= self.window_end {
            // A slow rise follows drift without absorbing a standing queue.
            let rise_ticks = match self.window_ticks {
                CLOCK_JUMP_TICKS.. => self.window_ticks,
                ticks => ticks.min(DRIFT_TICKS + ticks / 16),
            };
            self.minimum_ticks = self.minimum_ticks.wrapping_add(rise_ticks);
            self.step_detector.subtract_rise(rise_ticks);
            self.window_ticks = u16::MAX;
            self.window_count = self.window_count.saturating_add(1);
            self.window_end = now + BASELINE_WINDOW;
        }
        if (one_way_ticks.wrapping_sub(self.minimum_ticks) as i16) < 0 {
            self.minimum_ticks = one_way_ticks;
        }
        self.sender_ticks = self.sender_ticks.min(sender_ticks);
        let measured_ticks = one_way_ticks.wrapping_sub(self.minimum_ticks);
        self.step_detector.floor.record_packet(measured_ticks, sender_ticks);
        let delay_ticks = measured_ticks + self.sender_ticks;
        self.window_ticks = self.window_ticks.min(delay_ticks.saturating_sub(sender_ticks));
        delay_ticks
    }
}

impl Floor {
    const EMPTY: Self = Self { delay_ticks: u16::MAX, sender_ticks: u16::MAX };

    fn record_packet(&mut self, delay_ticks: u16, sender_ticks: u16) {
        self.delay_ticks = self.delay_ticks.min(delay_ticks);
        self.sender_ticks = self.sender_ticks.min(sender_ticks);
    }
}

impl StepDetector {
    /// At the end of an interval, returns the floor in ticks if it shows a route change.
    fn detect_step(&mut self, now: Instant) -> Option<u16> {
        if now < self.interval_end {
            return None;
        }
        self.interval_end = now + FLOOR_INTERVAL;
        let Floor { delay_ticks, sender_ticks } = std::mem::replace(&mut self.floor, Floor::EMPTY);
        if delay_ticks.saturating_sub(sender_ticks) < MIN_STEP_TICKS {
            (self.constant_count, self.penalty_count) = (0, 0);
            return None;
        }
        let (least, largest) =
            (self.range_ticks.0.min(delay_ticks), self.range_ticks.1.max(delay_ticks));
        if self.constant_count > 0 && largest - least > FLOOR_TOLERANCE_TICKS + least / 64 {
            self.penalty_count = self.penalty_count.saturating_add(VARIATION_PENALTY_COUNT);
            self.constant_count = 0;
        }
        self.range_ticks =
            if self.constant_count == 0 { (delay_ticks, delay_ticks) } else { (least, largest) };
        self.constant_count += 1;
        let required_count = MIN_CONSTANT_COUNT.saturating_add(self.penalty_count);
        (self.constant_count >= required_count.min(MAX_CONSTANT_COUNT)).then(|| {
            (self.constant_count, self.penalty_count) = (0, 0);
            least
        })
    }

    /// Keeps the floors relative to a baseline that has risen by `rise_ticks`.
    fn subtract_rise(&mut self, rise_ticks: u16) {
        for ticks in [&mut self.floor.delay_ticks, &mut self.range_ticks.0, &mut self.range_ticks.1]
        {
            *ticks = ticks.saturating_sub(rise_ticks);
        }
    }
}

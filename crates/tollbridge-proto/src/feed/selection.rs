//! The common order of the operator's selections, and the numbers that provide it.

use crate::{Duration, Instant};

/// A hybrid logical clock. Its numbers follow every known one whatever the wall clock says, and
/// order the events on two sides of a partition by the wall clocks.
#[derive(Debug)]
pub struct HybridClock {
    unix_time: Duration,
    random: fastrand::Rng,
}

impl HybridClock {
    /// `seed` must differ between processes.
    pub fn new(seed: u64) -> Self {
        Self { unix_time: Duration::ZERO, random: fastrand::Rng::with_seed(seed) }
    }

    pub fn get_unix_time(&self) -> Duration {
        self.unix_time
    }

    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.unix_time = unix_time;
    }

    /// Returns a number above `known_number`. A random step separates concurrent ones.
    pub fn generate_number(&mut self, known_number: u64) -> u64 {
        let unix_time_us = self.unix_time.as_micros();
        match unix_time_us > known_number {
            true => unix_time_us.saturating_add(self.random.u8(1..).into()),
            false => known_number.saturating_add(self.random.u16(1..).into()),
        }
    }
}

/// Whether this publisher is the one that the operator selected last.
#[derive(Debug, Default)]
pub struct Selection {
    /// The number of this publisher's last selection, or 0.
    own_number: u64,
    /// The greatest number of any publisher's selection, or 0.
    max_number: u64,
    /// When the operator selected this publisher, until an origin has answered a later status.
    unconfirmed_since: Option<Instant>,
}

impl Selection {
    /// Returns the number of this publisher's selection, or 0 if it has none or a later one exists.
    pub fn get_own_number(&self) -> u64 {
        if self.own_number == self.max_number { self.own_number } else { 0 }
    }

    pub fn get_max_number(&self) -> u64 {
        self.max_number
    }

    /// Returns whether an origin has this publisher's last selection.
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed_since.is_none()
    }

    /// Records the operator's request. The caller sends a status to each origin at `now`.
    pub fn record_request(&mut self, now: Instant, clock: &mut HybridClock) {
        self.own_number = clock.generate_number(self.max_number);
        (self.max_number, self.unconfirmed_since) = (self.own_number, Some(now));
    }

    /// Records an origin's `max_number`, from its answer to a status that was sent at `asked_at`.
    pub fn record_answer(&mut self, asked_at: Instant, max_number: u64, clock: &mut HybridClock) {
        let is_greater = max_number > self.max_number;
        self.max_number = self.max_number.max(max_number);
        match self.unconfirmed_since {
            // That selection reached the origin before this one, which must therefore exceed it.
            Some(requested_at) if is_greater && asked_at <= requested_at => {
                self.record_request(requested_at, clock);
            }
            _ if max_number >= self.own_number => self.unconfirmed_since = None,
            _ => {}
        }
    }
}

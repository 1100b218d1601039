//! The capacity of a link, as tokens that accrue at a constant rate or as a trace delivers them.

use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::trace::{OPPORTUNITY_BYTES, TraceCursor};

/// Tokens are in bit/s times microseconds, so that the rate is exact in integer arithmetic.
const TOKENS_PER_BYTE: u64 = 8_000_000;

#[derive(Debug)]
pub struct TokenBucket {
    tokens: u64,
    /// The time up to which tokens have accrued.
    time: Instant,
    rate: Bitrate,
    /// The tokens of each opportunity of `trace`. With 0, `rate` applies.
    opportunity_tokens: u64,
    trace: Option<Box<TraceCursor>>,
    burst_bytes: u32,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub fn new(burst_bytes: u32) -> Self {
        Self {
            tokens: u64::from(burst_bytes) * TOKENS_PER_BYTE,
            time: Instant::ZERO,
            rate: Bitrate::from_bps(1),
            opportunity_tokens: 0,
            trace: None,
            burst_bytes,
        }
    }

    pub fn set_trace(&mut self, trace: Option<TraceCursor>) {
        self.trace = trace.map(Box::new);
    }

    /// From now on, tokens follow the trace times `trace_factor`, or `rate` without either.
    pub fn set_rate(&mut self, rate: Bitrate, trace_factor: Option<f64>) {
        self.rate = rate.max(Bitrate::from_bps(1));
        let convert_factor =
            |factor| (factor * (OPPORTUNITY_BYTES * TOKENS_PER_BYTE) as f64) as u64;
        self.opportunity_tokens = trace_factor.map_or(0, convert_factor);
    }

    /// Tokens accrue without a cap while a packet waits for them, which serializes that packet.
    #[inline]
    pub fn add_tokens(&mut self, now: Instant, is_queue_empty: bool) {
        let now = self.time.max(now);
        let added_tokens = match self.get_active_trace() {
            None => self.rate.as_bps().saturating_mul((now - self.time).as_micros()),
            Some(trace) => (trace.count_opportunities(now) - trace.count_opportunities(self.time))
                .saturating_mul(self.opportunity_tokens),
        };
        self.tokens = self.tokens.saturating_add(added_tokens);
        if is_queue_empty {
            self.tokens = self.tokens.min(u64::from(self.burst_bytes) * TOKENS_PER_BYTE);
        }
        self.time = now;
    }

    #[inline]
    pub fn take_tokens(&mut self, byte_count: u64) {
        self.tokens -= byte_count * TOKENS_PER_BYTE;
    }

    /// Returns when the bucket has the tokens for `byte_count`, unless the rate changes.
    #[inline]
    pub fn get_ready_time(&self, byte_count: u64) -> Instant {
        let missing_tokens = (byte_count * TOKENS_PER_BYTE).saturating_sub(self.tokens);
        match self.get_active_trace() {
            Some(trace) if missing_tokens > 0 => trace.get_opportunity_time(
                trace.count_opportunities(self.time)
                    + missing_tokens.div_ceil(self.opportunity_tokens),
            ),
            _ => self.time + Duration::from_micros(missing_tokens.div_ceil(self.rate.as_bps())),
        }
    }

    #[inline]
    fn get_active_trace(&self) -> Option<&TraceCursor> {
        self.trace.as_deref().filter(|_| self.opportunity_tokens > 0)
    }
}

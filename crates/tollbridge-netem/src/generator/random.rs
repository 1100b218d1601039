//! Random draws that stay the same for a seed, whatever the versions of the dependencies.
//!
//! The generator is MT19937, and each draw consumes its output as Python's `random.Random` does, so
//! a script can reproduce a scenario from the seed.

use std::ops::RangeInclusive;

use rand_mt::Mt;

pub struct Random(Mt);

impl Random {
    pub fn new(key: &[u32]) -> Self {
        Self(Mt::new_with_key(key.iter().copied()))
    }

    /// Returns a value in [0, 1) with 53 random bits.
    pub fn draw_unit(&mut self) -> f64 {
        let (high_bits, low_bits) = (self.0.next_u32() >> 5, self.0.next_u32() >> 6);
        (u64::from(high_bits) << 26 | u64::from(low_bits)) as f64 / (1u64 << 53) as f64
    }

    pub fn draw_uniform(&mut self, [minimum, maximum]: [f64; 2]) -> f64 {
        minimum + (maximum - minimum) * self.draw_unit()
    }

    pub fn draw_log_uniform(&mut self, range: [f64; 2]) -> f64 {
        self.draw_uniform(range.map(f64::ln)).exp()
    }

    /// Returns a value of the exponential distribution with mean 1.
    pub fn draw_exponential(&mut self) -> f64 {
        -(1.0 - self.draw_unit()).ln()
    }

    /// Rejection sampling makes every value of `range` equally likely.
    pub fn draw_integer(&mut self, range: RangeInclusive<u32>) -> u32 {
        let value_count = range.end() - range.start() + 1;
        loop {
            let offset = self.0.next_u32() >> value_count.leading_zeros();
            if offset < value_count {
                return range.start() + offset;
            }
        }
    }

    pub fn choose_item<T: Clone>(&mut self, items: impl AsRef<[T]>) -> T {
        let items = items.as_ref();
        items[self.draw_integer(0..=items.len() as u32 - 1) as usize].clone()
    }
}

/// Rounds the exact binary value to `digit_count` decimals.
pub fn round_decimals(value: f64, digit_count: usize) -> f64 {
    format!("{value:.digit_count$}").parse().unwrap_or(value)
}

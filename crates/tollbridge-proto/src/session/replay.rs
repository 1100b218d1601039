//! The anti-replay window of RFC 6479: a ring of bitmap words.

const WORD_COUNT: u32 = 4;
const WORD_BITS: u32 = u64::BITS;
/// A counter this far below the highest one is still accepted.
const WINDOW_SIZE: u32 = (WORD_COUNT - 1) * WORD_BITS;

/// The packet counters that one key has accepted.
#[derive(Default)]
pub struct ReplayWindow {
    highest_counter: u32,
    words: [u64; WORD_COUNT as usize],
}

impl ReplayWindow {
    /// Returns whether `counter` is inside or above the window, and not yet recorded.
    #[inline]
    pub fn is_fresh(&self, counter: u32) -> bool {
        counter > self.highest_counter
            || (self.highest_counter - counter <= WINDOW_SIZE
                && self.words[get_word_index(counter / WORD_BITS)] & get_mask(counter) == 0)
    }

    /// Records a fresh, authenticated `counter`, and returns whether it is the highest so far.
    #[inline]
    pub fn record_counter(&mut self, counter: u32) -> bool {
        let is_highest = counter >= self.highest_counter;
        if is_highest {
            let top_word = self.highest_counter / WORD_BITS;
            for offset in 0..(counter / WORD_BITS - top_word).min(WORD_COUNT) {
                self.words[get_word_index(top_word + 1 + offset)] = 0;
            }
            self.highest_counter = counter;
        }
        self.words[get_word_index(counter / WORD_BITS)] |= get_mask(counter);
        is_highest
    }
}

#[inline]
fn get_word_index(word_number: u32) -> usize {
    (word_number % WORD_COUNT) as usize
}

#[inline]
fn get_mask(counter: u32) -> u64 {
    1 << (counter % WORD_BITS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn window_matches_set_model(steps in prop::collection::vec(-250..300_i32, 1..500)) {
            let mut window = ReplayWindow::default();
            let mut accepted = BTreeSet::new();
            for step in steps {
                let highest = accepted.last().copied().unwrap_or(0_u32);
                let counter = highest.saturating_add_signed(step);
                let expected = counter + WINDOW_SIZE >= highest && !accepted.contains(&counter);
                prop_assert_eq!(window.is_fresh(counter), expected);
                if expected {
                    prop_assert_eq!(window.record_counter(counter), counter >= highest);
                    prop_assert!(!window.is_fresh(counter));
                    accepted.insert(counter);
                }
            }
        }
    }
}

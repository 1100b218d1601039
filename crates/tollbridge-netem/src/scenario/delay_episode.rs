//! The `[[delay_episode]]` table: delay in the core that comes and goes, without loss or reordering.

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tollbridge_proto::{Duration, Instant};

use super::validation::{KeyError, MAX_SECONDS, check_between, check_condition};
use super::{Range, get_one};
use crate::{LinkId, SeedPurpose, derive_seed};

/// The packets that share an episode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpisodeScope {
    /// Those from one link to one other link.
    Path,
    /// All that leave one link.
    Sender,
    /// All that go to one link.
    Receiver,
}

/// A series of episodes on each path or link. They do not depend on the traffic.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DelayEpisode {
    /// The packets that share an episode.
    pub scope: EpisodeScope,
    /// The share of the paths or links that have episodes.
    #[serde(default = "get_one")]
    pub share: f64,
    /// Each interval of this length has one episode, at a random time.
    pub interval_s: f64,
    /// The extra delay of an episode, drawn log-uniformly.
    pub delay_ms: Range,
    /// The time for which that delay lasts, drawn uniformly. The packets of the following
    /// `delay_ms` arrive together, so a duration of 0 is a stall.
    #[serde(default)]
    pub duration_ms: Range,
}

impl DelayEpisode {
    pub(super) fn validate_values(&self) -> Result<(), KeyError> {
        check_between("share", self.share, 0.0, 1.0)?;
        self.delay_ms.check_bounds("delay_ms", 0.1, 10_000.0)?;
        self.duration_ms.check_bounds("duration_ms", 0.0, MAX_SECONDS * 1e3)?;
        check_between("interval_s", self.interval_s, 0.001, MAX_SECONDS)?;
        let longest_ms = self.delay_ms.maximum + self.duration_ms.maximum;
        check_condition("interval_s", longest_ms <= self.interval_s * 1e3, || {
            format!("must hold the longest episode of {longest_ms} ms, but is {}", self.interval_s)
        })
    }

    /// Returns when a packet from `source` to `destination` that enters at `time` is released. The
    /// result does not decrease with `time`. `seed` determines the episodes.
    pub fn get_release_time(
        &self,
        seed: u64,
        time: Instant,
        source: LinkId,
        destination: LinkId,
    ) -> Instant {
        let key = match self.scope {
            EpisodeScope::Path => u64::from(source.0) << 32 | u64::from(destination.0),
            EpisodeScope::Sender => source.0.into(),
            EpisodeScope::Receiver => destination.0.into(),
        };
        let series_seed = derive_seed(seed, SeedPurpose::CoreDelay, key);
        let mut rng = Rng::with_seed(series_seed);
        if rng.f64() >= self.share {
            return time;
        }
        let interval_micros = (self.interval_s * 1e6) as u64;
        let shifted_micros = time.as_micros() + rng.u64(..interval_micros);
        let index = shifted_micros / interval_micros;
        let mut rng = Rng::with_seed(derive_seed(series_seed, SeedPurpose::CoreDelay, index));
        let delay_micros = (self.delay_ms.draw_log_uniform(&mut rng) * 1e3) as u64;
        let length_micros = delay_micros + (self.duration_ms.draw_uniform(&mut rng) * 1e3) as u64;
        let start_micros = rng.u64(..=interval_micros.saturating_sub(length_micros));
        let remaining_micros = (shifted_micros % interval_micros)
            .checked_sub(start_micros)
            .map_or(0, |elapsed_micros| length_micros.saturating_sub(elapsed_micros));
        time + Duration::from_micros(remaining_micros.min(delay_micros))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_COUNT: u64 = 200_000;

    /// Returns the extra delay in milliseconds of one packet per millisecond.
    fn sample_delays(scope: EpisodeScope, source: u32, destination: u32) -> Vec<u64> {
        let (delay_ms, duration_ms) = ([40.0; 2].into(), [100.0; 2].into());
        let episode = DelayEpisode { scope, share: 1.0, interval_s: 1.0, delay_ms, duration_ms };
        let measure_delay = |time| {
            (episode.get_release_time(7, time, LinkId(source), LinkId(destination)) - time)
                .as_millis()
        };
        (0..SAMPLE_COUNT)
            .map(|ms| measure_delay(Instant::ZERO + Duration::from_millis(ms)))
            .collect()
    }

    #[test]
    fn episodes_have_their_delay_and_duration_and_keep_the_order() {
        let delays = sample_delays(EpisodeScope::Path, 1, 2);
        assert!(delays.windows(2).all(|pair| pair[0] <= pair[1] + 1));
        assert_eq!(delays.iter().max(), Some(&40));
        let full_count = delays.iter().filter(|&&delay| delay == 40).count() as u64;
        assert!(full_count.abs_diff(SAMPLE_COUNT / 10) <= 300, "{full_count}");
    }

    #[test]
    fn scope_selects_the_packets_that_share_an_episode() {
        for (scope, expected) in [
            (EpisodeScope::Path, [false, false]),
            (EpisodeScope::Sender, [true, false]),
            (EpisodeScope::Receiver, [false, true]),
        ] {
            let delays = sample_delays(scope, 1, 2);
            let is_shared = [(1, 3), (3, 2)]
                .map(|(source, destination)| sample_delays(scope, source, destination) == delays);
            assert_eq!(is_shared, expected, "{scope:?}");
        }
    }
}

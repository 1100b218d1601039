//! Which of a viewer's neighbours carry another epoch than its base layer.

use smallvec::SmallVec;

use crate::parameters::BASE_SILENCE_TIMEOUT;
use crate::stream::EpochTag;
use crate::{Duration, Instant};

/// In a takeover, neighbours advertise two epochs for less than this: the lag of the deepest relay,
/// plus the interval between its advertisements.
const TAKEOVER_DURATION: Duration = Duration::from_millis(2_500);
/// The other epochs that are tracked. A split has one for each further publisher.
const MAX_RIVAL_COUNT: usize = 8;

/// Tells a lasting split from a takeover. Only in a split is another epoch's stripe useless.
///
/// A neighbour that advertises a false epoch excludes only itself.
#[derive(Debug, Default)]
pub struct EpochFilter {
    own: Option<EpochTag>,
    rivals: SmallVec<[Rival; 2]>,
}

#[derive(Debug)]
struct Rival {
    epoch: EpochTag,
    first_seen_at: Instant,
    last_seen_at: Instant,
}

impl EpochFilter {
    /// Records the epoch of the newest base segment, which arrived `base_age` ago. A viewer whose
    /// base layer has stopped has no epoch, and takes any.
    pub fn set_base_epoch(&mut self, epoch: Option<EpochTag>, base_age: Duration) {
        let own = epoch.filter(|_| base_age < BASE_SILENCE_TIMEOUT);
        if std::mem::replace(&mut self.own, own) != own {
            self.rivals.clear();
        }
    }

    /// Returns whether a neighbour that advertises `epoch` may supply the viewer, and records it.
    pub fn admit_supplier(&mut self, now: Instant, epoch: EpochTag) -> bool {
        if epoch == EpochTag::default() || self.own.is_none_or(|own| own == epoch) {
            return true;
        }
        if let Some(rival) = self.rivals.iter_mut().find(|rival| rival.epoch == epoch) {
            rival.last_seen_at = now;
            return now - rival.first_seen_at < TAKEOVER_DURATION;
        }
        // Epochs that were advertised for the shortest time make room, so false ones displace no rival.
        self.rivals
            .sort_by_key(|rival| std::cmp::Reverse(rival.last_seen_at - rival.first_seen_at));
        self.rivals.truncate(MAX_RIVAL_COUNT - 1);
        self.rivals.push(Rival { epoch, first_seen_at: now, last_seen_at: now });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: EpochTag = EpochTag(1);
    const OTHER: EpochTag = EpochTag(2);
    const SPLIT_AT: Instant = Instant::from_micros(TAKEOVER_DURATION.as_micros());

    fn create_split_filter() -> EpochFilter {
        let mut filter = EpochFilter::default();
        filter.set_base_epoch(Some(OWN), Duration::ZERO);
        assert!(filter.admit_supplier(Instant::ZERO, OTHER));
        assert!(filter.admit_supplier(SPLIT_AT - Duration::from_millis(1), OTHER));
        assert!(!filter.admit_supplier(SPLIT_AT, OTHER));
        filter
    }

    #[test]
    fn only_an_epoch_that_outlasts_a_takeover_is_excluded() {
        let mut filter = create_split_filter();
        assert!(filter.admit_supplier(SPLIT_AT, OWN));
        assert!(filter.admit_supplier(SPLIT_AT, EpochTag(3)));
    }

    #[test]
    fn stopped_base_layer_takes_any_epoch() {
        let mut filter = create_split_filter();
        filter.set_base_epoch(Some(OWN), BASE_SILENCE_TIMEOUT);
        assert!(filter.admit_supplier(SPLIT_AT, OTHER));
    }

    #[test]
    fn previous_epoch_is_excluded_only_after_a_takeover_duration() {
        let mut filter = create_split_filter();
        filter.set_base_epoch(Some(OTHER), Duration::ZERO);
        assert!(filter.admit_supplier(SPLIT_AT, OTHER) && filter.admit_supplier(SPLIT_AT, OWN));
        assert!(!filter.admit_supplier(SPLIT_AT + TAKEOVER_DURATION, OWN));
    }

    #[test]
    fn false_epochs_neither_grow_the_table_nor_displace_a_rival() {
        let mut filter = create_split_filter();
        (10..1_000).for_each(|tag| assert!(filter.admit_supplier(SPLIT_AT, EpochTag(tag))));
        assert!(!filter.admit_supplier(SPLIT_AT, OTHER));
        assert_eq!(filter.rivals.len(), MAX_RIVAL_COUNT);
    }
}

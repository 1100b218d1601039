//! The bounded set of possible parents that a viewer has no session with.

use std::collections::VecDeque;

use crate::session::{Contact, PublicKey, SessionId};
use crate::wire::Advertisement;
use crate::{Duration, Instant};

const CANDIDATE_CAPACITY: usize = 24;
const EXCLUSION_CAPACITY: usize = 64;

/// A peer that a neighbour offered.
#[derive(Debug, Clone)]
pub struct Candidate {
    pub contact: Contact,
    pub advertisement: Advertisement,
    pub offered_at: Instant,
    /// The neighbour that has a session with the candidate, and can ask it to open its NAT.
    pub introducer: SessionId,
}

/// The newest offers, and the peers that are not to be used as parents.
#[derive(Debug, Default)]
pub struct View {
    candidates: VecDeque<Candidate>,
    exclusions: VecDeque<(PublicKey, Instant)>,
}

impl View {
    /// An older advertisement says little about spare uplink.
    pub const OFFER_LIFETIME: Duration = Duration::from_secs(3);

    /// Returns the candidates whose offer is still current.
    pub fn iter_candidates(&self, now: Instant) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(move |c| now - c.offered_at < Self::OFFER_LIFETIME)
    }

    /// Adds `candidate` in place of its earlier offer, or of the oldest one. An introducer that
    /// holds half of the view replaces its own oldest offer, so it cannot evict all others.
    pub fn insert_candidate(&mut self, candidate: Candidate) {
        self.remove_candidate(&candidate.contact.key);
        if self.candidates.len() == CANDIDATE_CAPACITY {
            let mut own_indices = (0..CANDIDATE_CAPACITY)
                .filter(|&index| self.candidates[index].introducer == candidate.introducer);
            let is_dominant = own_indices.clone().count() >= CANDIDATE_CAPACITY / 2;
            let index = own_indices.next().filter(|_| is_dominant);
            self.candidates.remove(index.unwrap_or(0));
        }
        self.candidates.push_back(candidate);
    }

    pub fn remove_candidate(&mut self, key: &PublicKey) -> Option<Candidate> {
        let index = self.candidates.iter().position(|c| c.contact.key == *key)?;
        self.candidates.remove(index)
    }

    /// Keeps `key` from becoming a parent before `until`.
    pub fn exclude_peer(&mut self, key: PublicKey, until: Instant) {
        if self.exclusions.len() == EXCLUSION_CAPACITY {
            let soonest = (0..EXCLUSION_CAPACITY).min_by_key(|&index| self.exclusions[index].1);
            self.exclusions.remove(soonest.unwrap_or(0));
        }
        self.exclusions.push_back((key, until));
    }

    /// Returns the time before which `key` is not to become a parent.
    pub fn get_exclusion_end(&self, key: &PublicKey) -> Instant {
        let ends = self.exclusions.iter().filter(|(other, _)| other == key).map(|(_, end)| *end);
        ends.max().unwrap_or(Instant::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_introducer_cannot_evict_all_offers_of_another() {
        let mut view = View::default();
        for number in 0..200 {
            let address = "203.0.113.1:7000".parse().unwrap();
            view.insert_candidate(Candidate {
                contact: Contact { key: PublicKey([number; 32]), address },
                advertisement: Advertisement::default(),
                offered_at: Instant::ZERO,
                introducer: SessionId::from_index((number >= 4).into()),
            });
        }
        let numbers: Vec<u8> =
            view.iter_candidates(Instant::ZERO).map(|c| c.contact.key.0[0]).collect();
        assert_eq!(numbers, (0..4).chain(180..200).collect::<Vec<u8>>());
    }
}

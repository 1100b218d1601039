//! The relay servers that have proved their credentials to an origin.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::audience::AudienceSummary;
use crate::session::{SessionId, TokenId};
use crate::wire::{RelayLoad, RelayReport};
use crate::{Duration, Instant};

/// A relay that has not reported for this long is neither offered nor listed.
const REPORT_LIFETIME: Duration = Duration::from_millis(3_500);
/// The relays that one origin admits. Each costs it a packet a second in each direction.
const CAPACITY: usize = 1_024;
/// The relays that one query considers. Each query takes the next ones.
const SAMPLE_COUNT: usize = 4;

/// A relay that none of this many viewers has dialled after an offer is offered once per interval, since
/// a firewall would make each offer cost its asker a dial. The relay's next report may end that.
const MAX_UNCONFIRMED_COUNT: usize = 16;
const UNCONFIRMED_OFFER_INTERVAL: Duration = Duration::from_secs(1);
/// The time for the last of those dials, and for the report of it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// One admitted relay.
#[derive(Debug)]
pub struct AdmittedRelay {
    pub credential: TokenId,
    /// The Unix time at which the credential expires.
    pub expiry: Duration,
    pub is_primary: bool,
    pub load: RelayLoad,
    reported_at: Instant,
    /// `None` once the relay has been dialled.
    trial: Option<Trial>,
}

/// The offers of a relay that no viewer has dialled yet.
#[derive(Debug, Default)]
struct Trial {
    askers: Vec<SessionId>,
    /// When the last asker was added, and when the relay may next be offered.
    added_at: Instant,
    offer_at: Instant,
}

impl AdmittedRelay {
    /// Returns whether the viewers that were offered the relay have all failed to reach it.
    pub fn is_unreachable(&self, now: Instant) -> bool {
        self.trial.as_ref().is_some_and(|trial| {
            trial.askers.len() == MAX_UNCONFIRMED_COUNT
                && now - trial.added_at >= CONFIRMATION_TIMEOUT
        })
    }
}

#[derive(Debug, Default)]
pub struct RelayTable {
    relays: BTreeMap<SessionId, AdmittedRelay>,
    last_sampled: Option<SessionId>,
    revoked: Vec<TokenId>,
}

impl RelayTable {
    pub fn get_relay(&self, id: SessionId) -> Option<&AdmittedRelay> {
        self.relays.get(&id)
    }

    pub fn iter_relays(&self) -> impl Iterator<Item = (SessionId, &AdmittedRelay)> {
        self.relays.iter().map(|(&id, relay)| (id, relay))
    }

    /// Records the `report` of `id`, whose credential is authentic. Returns false if that is revoked,
    /// or the table is full.
    pub fn record_report(
        &mut self,
        now: Instant,
        id: SessionId,
        (credential, expiry): (TokenId, Duration),
        &RelayReport { is_primary, has_been_dialled, load, .. }: &RelayReport,
    ) -> bool {
        let is_admitted = (self.relays.len() < CAPACITY || self.relays.contains_key(&id))
            && !self.revoked.contains(&credential);
        if is_admitted {
            let previous = self.relays.remove(&id).and_then(|relay| relay.trial);
            let trial = (!has_been_dialled).then(|| previous.unwrap_or_default());
            let relay =
                AdmittedRelay { credential, expiry, is_primary, load, reported_at: now, trial };
            self.relays.insert(id, relay);
        }
        is_admitted
    }

    pub fn set_revoked(&mut self, credentials: &[TokenId]) {
        self.relays.retain(|_, relay| !credentials.contains(&relay.credential));
        self.revoked = credentials.to_vec();
    }

    pub fn remove_relay(&mut self, id: SessionId) {
        self.relays.remove(&id);
    }

    pub fn remove_silent_relays(&mut self, now: Instant) {
        self.relays.retain(|_, relay| now - relay.reported_at < REPORT_LIFETIME);
    }

    /// Records that `asker` has been offered the neighbour `id`.
    pub fn record_offer(&mut self, now: Instant, id: SessionId, asker: SessionId) {
        let Some(trial) = self.relays.get_mut(&id).and_then(|relay| relay.trial.as_mut()) else {
            return;
        };
        if trial.askers.len() == MAX_UNCONFIRMED_COUNT {
            trial.offer_at = now + UNCONFIRMED_OFFER_INTERVAL;
        } else if !trial.askers.contains(&asker) {
            trial.askers.push(asker);
            trial.added_at = now;
        }
    }

    /// Returns the relays to offer that follow those of the previous call.
    pub fn take_sample(&mut self, now: Instant) -> SmallVec<[SessionId; SAMPLE_COUNT]> {
        let Some(last) = self.last_sampled.or(self.relays.keys().next_back().copied()) else {
            return SmallVec::new();
        };
        let later = self.relays.range(last..).filter(|(id, _)| **id != last);
        let sample: SmallVec<_> = later
            .chain(self.relays.range(..=last))
            .filter(|(_, relay)| relay.trial.as_ref().is_none_or(|trial| now >= trial.offer_at))
            .map(|(&id, _)| id)
            .take(SAMPLE_COUNT)
            .collect();
        self.last_sampled = sample.last().copied();
        sample
    }

    /// Returns the uplink of the relays that this origin counts. It is the operator's, like an origin's.
    pub fn sum_uplinks(&self) -> AudienceSummary {
        let mut sum = AudienceSummary::default();
        for AdmittedRelay { load, .. } in self.relays.values().filter(|relay| relay.is_primary) {
            sum.origin_budget_kbps += u64::from(load.budget_kbps);
            sum.origin_granted_kbps += u64::from(load.granted_kbps);
            sum.origin_media_kbps += u64::from(load.media_kbps);
            sum.origin_sent_kbps += u64::from(load.sent_kbps);
        }
        sum
    }
}

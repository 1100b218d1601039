//! Keeps a publisher's session with every origin, at a listed address that answers.

use std::collections::BTreeMap;

use super::origin_dialer::PROBE_INTERVAL;
use crate::connection::{Connection, Endpoint};
use crate::session::{Contact, PublicKey, SessionId};
use crate::{Duration, Instant, Suite};

/// The publisher redials an origin that has been silent for this long, if its address is outdated
/// or another one answers.
const MOVED_ORIGIN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// An origin's new address belongs to a second process if the challenges of this time, plus a round
/// trip, have no answer.
const CHALLENGE_DURATION: Duration = Duration::from_millis(800);

/// Dials an origin's addresses in turn, and probes the others meanwhile, because a key has one
/// handshake at a time. An overloaded origin may drop probes, but not a publisher's initiation.
///
/// A process at an outdated address keeps the feed beside its successor for as long as it answers,
/// since viewers' resolvers may cache that address.
#[derive(Debug, Default)]
pub struct FeedDialer {
    dials: BTreeMap<PublicKey, Dial>,
}

/// The latest dial of one origin.
#[derive(Debug)]
struct Dial {
    contact: Contact,
    /// Whether `contact` has answered a probe. No other answer replaces such a handshake.
    is_reachable: bool,
    probe_at: Instant,
    /// The listed address that has answered since `contact` became outdated, and when it first did.
    successor: Option<(Contact, Instant)>,
}

impl FeedDialer {
    pub fn maintain_sessions<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        let origins = endpoint.get_directory().get_origins().to_vec();
        for origin in &origins {
            let contacts: Vec<_> =
                origins.iter().copied().filter(|other| other.key == origin.key).collect();
            if contacts[0] == *origin {
                self.maintain_session(endpoint, now, &contacts);
            }
        }
        let ids: Vec<_> = endpoint.get_connections().iter().map(Connection::get_id).collect();
        ids.into_iter().for_each(|id| endpoint.renew_lease(now, id));
    }

    /// Dials `contact`, which has answered a probe, unless its origin has a better session.
    pub fn handle_probe_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        contact: Contact,
    ) {
        let Some(dial) = (self.dials.get_mut(&contact.key))
            .filter(|dial| is_listed(endpoint, contact) && dial.is_replaceable(endpoint, now))
        else {
            return;
        };
        if let Some(id) = endpoint.find_connection(&contact.key)
            && endpoint.get_connections()[id].is_established()
            && !is_silent(endpoint, now, id)
        {
            if !dial.confirm_successor(endpoint, now, id, contact) {
                return;
            }
            // An origin costs the uplink at most two feeds.
            endpoint.close_connections(now, |other| {
                *other.get_key() == contact.key && other.get_id() != id
            });
            endpoint.get_sessions_mut().detach_session(id);
        }
        self.dial_origin(endpoint, now, contact, true);
    }

    /// Maintains the session with the origin whose addresses are `contacts`.
    fn maintain_session<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        contacts: &[Contact],
    ) {
        let key = contacts[0].key;
        let Some(dial) = self.dials.get_mut(&key) else {
            return self.dial_origin(endpoint, now, contacts[0], false);
        };
        let index = contacts.iter().rposition(|contact| *contact == dial.contact);
        // A silent origin may only be slow, and a new handshake would add to its load. One that has
        // restarted answers with a reset, and any other session expires.
        let has_session = endpoint.find_connection(&key).is_some_and(|id| {
            endpoint.get_contact(id).is_some_and(|own| contacts.contains(&own))
                || !is_silent(endpoint, now, id)
        });
        if !has_session {
            let next_index = index.map_or(0, |index| (index + 1) % contacts.len());
            return self.dial_origin(endpoint, now, contacts[next_index], false);
        }
        if now >= dial.probe_at && dial.is_replaceable(endpoint, now) {
            dial.probe_at = now + PROBE_INTERVAL;
            for &contact in contacts.iter().filter(|contact| **contact != dial.contact) {
                endpoint.probe_origin(now, contact);
            }
        }
    }

    fn dial_origin<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        contact: Contact,
        is_reachable: bool,
    ) {
        if let Some(id) = endpoint.find_connection(&contact.key) {
            endpoint.remove_connection(id);
        }
        endpoint.connect(now, contact);
        self.dials
            .insert(contact.key, Dial { contact, is_reachable, probe_at: now, successor: None });
    }
}

impl Dial {
    /// Challenges `contact`, and returns whether it has proved to be another process than that of
    /// the session `id`. The same process needs no second session.
    fn confirm_successor<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        contact: Contact,
    ) -> bool {
        self.successor.take_if(|(other, _)| !is_listed(endpoint, *other));
        let timeout =
            CHALLENGE_DURATION + endpoint.get_connections()[id].get_round_trip().get_timeout();
        match self.successor {
            Some(_) if !endpoint.get_sessions().has_pending_challenge(id) => {
                (self.contact, self.successor) = (contact, None);
            }
            Some((_, answered_at)) if now - answered_at >= timeout => return true,
            _ => {
                self.successor.get_or_insert((contact, now));
                endpoint.get_sessions_mut().send_challenge(id, contact.locator);
            }
        }
        false
    }

    /// Returns whether the dialled address is outdated, has answered nothing, or has become silent.
    fn is_replaceable<S: Suite>(&self, endpoint: &Endpoint<S>, now: Instant) -> bool {
        let has_answered = endpoint.find_connection(&self.contact.key).is_some_and(|id| {
            match endpoint.get_connections()[id].is_established() {
                true => !is_silent(endpoint, now, id),
                false => self.is_reachable,
            }
        });
        !has_answered || !is_listed(endpoint, self.contact)
    }
}

fn is_listed<S: Suite>(endpoint: &Endpoint<S>, contact: Contact) -> bool {
    endpoint.get_directory().get_origins().contains(&contact)
}

fn is_silent<S: Suite>(endpoint: &Endpoint<S>, now: Instant, id: SessionId) -> bool {
    endpoint.get_connections()[id].get_silence(now) > MOVED_ORIGIN_TIMEOUT
}

//! Opens sessions to other viewers through their NATs, and tests the own one.

use super::Membership;
use crate::connection::{Endpoint, PeerKind};
use crate::receive::Receiver;
use crate::role::relay::Relay;
use crate::session::{ALTERNATE_CLAIM_INTERVAL, Contact, SessionId};
use crate::transport::{AddressPolicy, Locator, Signal, SignalError};
use crate::wire::{Advertisement, Message, Reachability};
use crate::{Instant, Suite};

/// The offers that one query follows.
const MAX_PENDING_SETUP_COUNT: usize = 2;

impl Membership {
    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        relay: &mut Relay,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
    ) {
        let connection = &endpoint.get_connections()[id];
        let (observer, is_origin) =
            (connection.get_key().0, connection.get_kind() == PeerKind::Origin);
        match message {
            Message::Offer { contact, advertisement }
                if (is_dialable_viewer(endpoint, relay, contact)
                    || (endpoint.is_servers_only()
                        && is_origin
                        && advertisement.is_relay_server
                        && is_dialable_stranger(endpoint, relay, contact)))
                    && self.discovery.accept_offer(id, advertisement.spare_kbps > 600) =>
            {
                self.follow_offer(endpoint, relay, now, id, (contact, advertisement));
            }
            Message::Introduction { contact, signal }
                if contact.locator.needs_signalling()
                    && (self.signalling.has_route(contact, id)
                        || is_dialable_viewer(endpoint, relay, contact)) =>
            {
                self.signalling.receive_signal(contact, id, signal);
            }
            Message::Introduction { contact, .. }
                if is_dialable_viewer(endpoint, relay, contact) =>
            {
                self.tester.record_contact(now, contact.locator);
                // A symmetric NAT maps a new port, which the other side learns only from a handshake.
                match self.tester.get_reachability(now) {
                    Reachability::Symmetric => drop(endpoint.connect(now, contact)),
                    Reachability::Open | Reachability::Cone => {
                        endpoint.send_punch(now, contact.locator)
                    }
                }
            }
            Message::DialBack(contact)
                if is_origin && is_dialable_viewer(endpoint, relay, contact) =>
            {
                if let Some(id) = self.connect(endpoint, now, contact) {
                    endpoint.stop_retransmission(id);
                }
            }
            Message::ObservedAddress(locator) => {
                if is_origin {
                    self.address.record_observation(now, id, locator);
                }
                self.tester.record_observation(observer, locator, is_origin)
            }
            _ => {}
        }
    }

    /// Sends the transport's `signal` to `destination`, through their introducer.
    pub fn send_signal<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        destination: Locator,
        signal: &[u8],
    ) -> Result<(), SignalError> {
        let (introducer, key) = self.signalling.find_route(destination, signal)?;
        let transport = destination.get_transport();
        endpoint.send_message(now, introducer, &Message::Introduce { key, transport, signal });
        Ok(())
    }

    pub fn poll_signal(&mut self) -> Option<Signal> {
        self.signalling.poll_signal()
    }

    pub(super) fn test_reachability<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        // The test gives the viewer's address to the viewers that dial it back.
        if !endpoint.is_servers_only()
            && let Some(primary) = self.origins.get_primary().filter(|_| self.tester.poll_test(now))
        {
            for connection in endpoint.get_connections().iter() {
                if let Some(contact) = endpoint.get_contact(connection.get_id()) {
                    self.tester.record_contact(now, contact.locator);
                }
            }
            endpoint.send_message(now, primary, &Message::DialBackRequest);
        }
    }

    /// Shows the primary origin this viewer's address in the other family, if both have one.
    pub(super) fn claim_alternate_address<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        random: &mut fastrand::Rng,
    ) {
        let is_claimed = |id| {
            (self.alternate_claim)
                .is_some_and(|(origin, at)| origin == id && now - at < ALTERNATE_CLAIM_INTERVAL)
        };
        let Some(id) = self.origins.get_primary().filter(|&id| !is_claimed(id)) else { return };
        self.alternate_claim = Some((id, now));
        let contact = endpoint.get_contact(id).filter(|own| !own.locator.needs_signalling());
        let Some(own) = contact else { return };
        let destinations: Vec<_> = (endpoint.get_directory().get_origins().iter())
            .filter(|other| other.key == own.key && !other.locator.is_same_family(own.locator))
            .map(|other| other.locator)
            .collect();
        if let Some(destination) = random.choice(destinations) {
            self.tester.record_contact(now, destination);
            endpoint.get_sessions_mut().claim_alternate_address(id, destination);
        }
    }

    pub(super) fn connect<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        contact: Contact,
    ) -> Option<SessionId> {
        self.tester.record_contact(now, contact.locator);
        endpoint.connect(now, contact)
    }

    /// Returns whether the viewer may look for offers to dial. Its budget does not apply while it
    /// `lacks_suppliers`, or a parent for a stripe that it receives. Nor does it to an open viewer,
    /// since only such viewers can use the relays behind symmetric NATs.
    pub(super) fn may_dial<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        receiver: &Receiver,
        now: Instant,
        lacks_suppliers: bool,
    ) -> bool {
        let parents = receiver.list_parents();
        self.dial_budget.refund_dials(|id| parents.contains(&id));
        let lacks_parent = (receiver.get_state().unmet_need)
            .is_some_and(|need| receiver.get_received_stripes().contains(need.stripe));
        self.dial_budget.record_layer_count(receiver.get_state().layer_count);
        let is_open = self.tester.get_reachability(now) == Reachability::Open;
        (lacks_suppliers || lacks_parent || is_open || self.dial_budget.has_dial(now))
            && !has_pending_setups(endpoint, now)
    }

    /// Opens a session to an offered peer, and has its `introducer` open that peer's NAT.
    fn follow_offer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        relay: &mut Relay,
        now: Instant,
        introducer: SessionId,
        (contact, advertisement): (Contact, Advertisement),
    ) {
        let Some(id) = self.connect(endpoint, now, contact) else { return };
        if advertisement.is_relay_server {
            endpoint.mark_relay_server(id);
        } else if contact.locator.needs_signalling() {
            self.signalling.add_route(contact, introducer);
            self.dial_budget.record_dial(now, id);
        } else if advertisement.reachability != Reachability::Open {
            let (key, transport) = (contact.key, contact.locator.get_transport());
            endpoint.send_message(
                now,
                introducer,
                &Message::Introduce { key, transport, signal: &[] },
            );
        }
        relay.neighbours.set_advertisement(now, id, advertisement);
    }
}

/// Returns whether a `contact` that a neighbour supplied is a viewer that this one may connect to.
fn is_dialable_viewer<S: Suite>(endpoint: &Endpoint<S>, relay: &Relay, contact: Contact) -> bool {
    endpoint.get_viewer_transports().contains(contact.locator.get_transport())
        && is_dialable_stranger(endpoint, relay, contact)
}

/// Returns whether `contact` has an allowed address and a new key. Only the descriptor and its updates
/// name origins: a handshake with a false address would block the true one.
fn is_dialable_stranger<S: Suite>(endpoint: &Endpoint<S>, relay: &Relay, contact: Contact) -> bool {
    let origins = endpoint.get_directory().get_origins();
    AddressPolicy::new(origins.iter().map(|origin| origin.locator)).is_allowed(contact.locator)
        && endpoint.get_directory().classify_key(&contact.key) == PeerKind::Viewer
        && endpoint.find_connection(&contact.key).is_none()
        && !relay.neighbours.is_banned(&contact.key)
}

/// Returns whether the WebRTC dials of an earlier query may still succeed. They take several query
/// intervals, and each further one costs the introducer its signals.
fn has_pending_setups<S: Suite>(endpoint: &Endpoint<S>, now: Instant) -> bool {
    let pending = endpoint.get_connections().iter().filter(|other| {
        !other.is_established()
            && other.get_kind() == PeerKind::Viewer
            && (endpoint.get_contact(other.get_id())).is_some_and(|contact| {
                now - other.get_opened_at() < endpoint.get_setup_time(contact.locator) * 2
            })
    });
    pending.count() >= MAX_PENDING_SETUP_COUNT
}

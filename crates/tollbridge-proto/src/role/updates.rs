//! Applies [signed updates](crate::update) in front of the peer's role. The driver changes the origins,
//! since only it can resolve their names and choose their transport.

use super::{Peer, RoleState};
use crate::connection::PeerKind;
use crate::membership::UpdateExchange;
use crate::session::{SessionId, TokenId};
use crate::update::SignedUpdate;
use crate::wire::Message;
use crate::{Duration, Instant, PeerConfig, Role, Suite};

/// A removed origin serves this much longer, so that each of its viewers learns the update from it.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);
/// The others trust it for as long, and for its drain.
const REMOVED_SESSION_LIFETIME: Duration = Duration::from_secs(8);

pub(super) struct Updates {
    pub exchange: UpdateExchange,
    /// The number of the last update that the peer has applied, and of the last that the driver has polled.
    applied_number: u64,
    polled_number: u64,
    /// When the sessions with removed origins end.
    removal_at: Option<Instant>,
    /// When this server starts its drain, because it is removed or revoked.
    retirement_at: Option<Instant>,
    own_credential: Option<TokenId>,
}

impl Updates {
    pub fn new<S: Suite>(config: &PeerConfig) -> Self {
        let credential = config.token.as_ref().filter(|_| config.role == Role::Relay);
        Self {
            exchange: UpdateExchange::new(config.descriptor.verifying_key),
            applied_number: 0,
            polled_number: 0,
            removal_at: None,
            retirement_at: None,
            own_credential: credential.map(|credential| credential.get_id::<S>()),
        }
    }
}

impl<S: Suite> Peer<S> {
    /// Sets the `number` of the update that the peer's origins come from, so that it takes no older one.
    /// With the `update` itself, the peer passes it on.
    pub fn restore_update(&mut self, now: Instant, number: u64, update: Option<SignedUpdate>) {
        self.updates.exchange.raise_min_number(number);
        self.updates.polled_number = self.updates.polled_number.max(number);
        update.into_iter().for_each(|update| self.updates.exchange.offer_update(update));
        self.apply_update(now);
    }

    /// Returns the newest update that the peer holds.
    pub fn get_update(&self) -> Option<&SignedUpdate> {
        self.updates.exchange.get_update()
    }

    /// Returns each newer update once. Pass its origins to [`set_origins`](Self::set_origins).
    pub fn poll_update(&mut self) -> Option<SignedUpdate> {
        let number = self.updates.exchange.get_number();
        (number > self.updates.polled_number).then(|| {
            self.updates.polled_number = number;
            self.get_update().cloned()
        })?
    }

    /// Returns whether the peer drains because an update has removed this origin or revoked this relay.
    pub fn is_retired(&self, now: Instant) -> bool {
        self.updates.retirement_at.is_some_and(|time| now >= time)
    }

    /// Handles `message` if it concerns updates. Returns whether the role may handle it, which it may
    /// not for a revoked relay.
    pub(super) fn filter_update(
        &mut self,
        now: Instant,
        id: SessionId,
        message: &Message<'_>,
    ) -> bool {
        let Message::Update(message) = *message else {
            return self.get_update().is_none_or(|update| {
                let credential = self.endpoint.get_sessions().get_relay_id(id);
                credential.is_none_or(|own| !update.get_content().revoked_relays.contains(&own))
            });
        };
        let is_server = self.endpoint.get_connections()[id].get_kind() != PeerKind::Viewer;
        if let Some(answer) = self.updates.exchange.handle_message::<S>((id, is_server), message) {
            self.endpoint.send_message(now, id, &Message::Update(answer));
        }
        self.apply_update(now);
        false
    }

    /// Runs after the last message of a packet from `id`.
    pub(super) fn announce_update(&mut self, now: Instant, id: SessionId) {
        if self.get_update().is_some()
            && self.endpoint.get_connections().get(id).is_some_and(|other| other.is_established())
            && let Some(announcement) = self.updates.exchange.poll_announcement(now, id)
        {
            self.endpoint.send_message(now, id, &Message::Update(announcement));
        }
    }

    pub(super) fn run_update_tick(&mut self, now: Instant) {
        if self.is_retired(now) {
            self.start_drain(now);
        }
        if self.updates.removal_at.take_if(|time| now >= *time).is_some()
            && let Some(update) = self.updates.exchange.get_update()
        {
            self.endpoint.close_connections(now, |other| {
                other.get_kind() == PeerKind::Origin
                    && !update.get_content().has_origin(other.get_key())
            });
        }
    }

    fn apply_update(&mut self, now: Instant) {
        let updates = &mut self.updates;
        let Some(update) = updates.exchange.get_update().map(SignedUpdate::get_content) else {
            return;
        };
        if std::mem::replace(&mut updates.applied_number, update.number) == update.number {
            return;
        }
        updates.removal_at = Some(now + REMOVED_SESSION_LIFETIME);
        if let RoleState::Origin(origin) = &mut self.role {
            origin.set_revoked_relays(&update.revoked_relays);
            if !update.has_origin(&self.endpoint.get_local_key())
                && update.number > updates.polled_number
            {
                updates.retirement_at.get_or_insert(now + REMOVAL_DELAY);
            }
        } else if updates.own_credential.is_some_and(|own| update.revoked_relays.contains(&own)) {
            updates.retirement_at = Some(now);
        }
    }
}

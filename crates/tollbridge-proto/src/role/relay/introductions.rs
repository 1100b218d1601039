//! Introduces a peer's neighbours to each other.

use super::Relay;
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::membership::OfferContext;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Message, Query};
use crate::{Instant, Suite};

/// The strangers that dial a viewer back.
const DIAL_BACK_COUNT: usize = 2;

impl Relay {
    pub(super) fn handle_query<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        query: &Query,
    ) {
        let Some(asker) = endpoint.get_contact(id) else { return };
        let is_eligible = |supplier| {
            endpoint
                .get_contact(supplier)
                .is_some_and(|other| other.locator.is_same_family(asker.locator))
        };
        let context = OfferContext {
            now,
            connections: endpoint.get_connections(),
            layout: stream.get_layout(),
            horizon: stream.get_horizon(),
            is_eligible: &is_eligible,
        };
        let offers = self.introducer.select_offers(&context, &mut self.neighbours, id, query);
        for (supplier, advertisement) in offers {
            if let Some(contact) = endpoint.get_contact(supplier) {
                endpoint.send_message(now, id, &Message::Offer { contact, advertisement });
            }
        }
    }
}

/// Tells the neighbour `key` that `id` is about to connect to it.
pub(super) fn forward_introduction<S: Suite>(
    endpoint: &mut Endpoint<S>,
    now: Instant,
    id: SessionId,
    key: &PublicKey,
) {
    if let Some((target, contact)) = endpoint.find_connection(key).zip(endpoint.get_contact(id)) {
        endpoint.send_message(now, target, &Message::Punch(contact));
    }
}

/// Has random viewers connect to `id`. They get through only if its NAT has no filter.
pub fn request_dial_backs<S: Suite>(
    endpoint: &mut Endpoint<S>,
    now: Instant,
    id: SessionId,
    random: &mut fastrand::Rng,
) {
    let Some(contact) = endpoint.get_contact(id) else { return };
    let strangers: Vec<_> = (endpoint.get_connections().sample(random, 4 * DIAL_BACK_COUNT))
        .filter(|other| other.get_kind() == PeerKind::Viewer && other.get_id() != id)
        .map(|other| other.get_id())
        .take(DIAL_BACK_COUNT)
        .collect();
    for stranger in strangers {
        endpoint.send_message(now, stranger, &Message::DialBack(contact));
    }
}

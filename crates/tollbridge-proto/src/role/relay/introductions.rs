//! Introduces a peer's neighbours to each other.

use super::Relay;
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::membership::{Offer, OfferContext};
use crate::session::{Contact, PublicKey, SessionId};
use crate::transport::{Locator, TransportId};
use crate::wire::{Advertisement, Message, Query};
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
        let own = self.neighbours.get_advertisement(id);
        let transports = own.map(|own| own.transports).unwrap_or_default();
        let is_relay_server = own.is_some_and(|own| own.is_relay_server);
        let (is_servers_only, servers) =
            (self.neighbours.is_servers_only(id), self.servers.take_sample(now));
        let find_contact = |supplier, advertisement: &Advertisement| {
            let (asker, contact) = select_contacts(endpoint, now, id, supplier)?;
            let (dialler, target) =
                ((asker.locator, transports), (contact.locator, advertisement.transports));
            let locator = match is_servers_only {
                // Only a credential shows that a neighbour is the operator's.
                true if !servers.contains(&supplier) => None,
                // The asker may be confined to servers by the time that the offer arrives.
                false
                    if self.is_origin
                        && advertisement.is_relay_server
                        && !servers.contains(&supplier) =>
                {
                    None
                }
                true => {
                    let transports = [asker.locator.get_transport()].into_iter().collect();
                    Locator::select_server_route((asker.locator, transports), target)
                }
                false if advertisement.is_relay_server => {
                    Locator::select_server_route(dialler, target)
                }
                false => Locator::select_route(dialler, target),
            };
            // A server accepts WebRTC connections, and opens none.
            let locator = locator.filter(|route| !(is_relay_server && route.needs_signalling()))?;
            Some(Contact { locator, ..contact })
        };
        let context = OfferContext {
            now,
            connections: endpoint.get_connections(),
            layout: stream.get_layout(),
            horizon: stream.get_horizon(),
            servers: &servers,
            find_contact: &find_contact,
        };
        let offers = self.introducer.select_offers(&context, &mut self.neighbours, id, query);
        for Offer { id: supplier, contact, advertisement } in offers {
            self.servers.record_offer(now, supplier, id);
            endpoint.send_message(now, id, &Message::Offer { contact, advertisement });
        }
    }

    /// Passes the `signal` of `id` to the neighbour `key`.
    pub(super) fn forward_introduction<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        key: &PublicKey,
        transport: TransportId,
        signal: &[u8],
    ) {
        if let Some(target) = endpoint.find_connection(key)
            && !self.neighbours.is_servers_only(id)
            && !self.neighbours.is_servers_only(target)
            && let Some((sender, _)) = select_contacts(endpoint, now, id, target)
            && let Some(locator) = sender.locator.convert_to(transport)
        {
            let contact = Contact { locator, ..sender };
            endpoint.send_message(now, target, &Message::Introduction { contact, signal });
        }
    }

    /// Has random viewers connect to `id`. They get through only if its NAT has no filter.
    pub fn request_dial_backs<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        random: &mut fastrand::Rng,
    ) {
        let contact = endpoint.get_contact(id).filter(|own| !own.locator.needs_signalling());
        let Some(mut contact) = contact.filter(|_| !self.neighbours.is_servers_only(id)) else {
            return;
        };
        // A viewer advertises the result for IPv4.
        let alternate = endpoint.get_sessions().get_alternate_locator(now, id);
        contact.locator =
            alternate.filter(|own| own.get_address().is_ipv4()).unwrap_or(contact.locator);
        let strangers: Vec<_> = (endpoint.get_connections().sample(random, 4 * DIAL_BACK_COUNT))
            .filter(|other| other.get_kind() == PeerKind::Viewer && other.get_id() != id)
            .map(|other| other.get_id())
            .filter(|&other| !self.neighbours.is_servers_only(other))
            .take(DIAL_BACK_COUNT)
            .collect();
        for stranger in strangers {
            endpoint.send_message(now, stranger, &Message::DialBack(contact));
        }
    }
}

/// Returns the contacts of two neighbours, in one address family if they share one. The order of
/// the two does not change the choice.
fn select_contacts<S: Suite>(
    endpoint: &Endpoint<S>,
    now: Instant,
    first_id: SessionId,
    second_id: SessionId,
) -> Option<(Contact, Contact)> {
    let (mut first, mut second) =
        (endpoint.get_contact(first_id)?, endpoint.get_contact(second_id)?);
    if !first.locator.is_same_family(second.locator) {
        let find_alternate = |id| endpoint.get_sessions().get_alternate_locator(now, id);
        match (find_alternate(first_id), find_alternate(second_id)) {
            (Some(locator), other) if other.is_none() || locator.get_address().is_ipv4() => {
                first.locator = locator
            }
            (_, Some(locator)) => second.locator = locator,
            (_, None) => {}
        }
    }
    Some((first, second))
}

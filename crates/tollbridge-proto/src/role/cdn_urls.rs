//! Tells native viewers the CDN's URLs, which a page reads in the manifest.
//!
//! An origin answers each ping of a session with them, until the viewer has confirmed them.

use std::collections::BTreeSet;

use super::{Peer, RoleState};
use crate::connection::PeerKind;
use crate::session::SessionId;
use crate::transport::TransportId;
use crate::wire::Message;
use crate::{Instant, Suite};

#[derive(Debug, Default)]
pub(super) struct CdnUrls {
    /// Only the drivers read it.
    text: Option<Box<str>>,
    /// At an origin, the sessions that have confirmed `text`.
    confirmed: BTreeSet<SessionId>,
}

impl CdnUrls {
    pub fn remove_session(&mut self, id: SessionId) {
        self.confirmed.remove(&id);
    }
}

impl<S: Suite> Peer<S> {
    /// At an origin, sets the URLs for its viewers. `text` must fit a datagram beside a pong.
    pub fn set_cdn_urls(&mut self, text: &str) {
        self.cdn_urls = CdnUrls { text: Some(text.into()), confirmed: BTreeSet::new() };
    }

    /// At a viewer, returns the URLs that an origin has sent last.
    pub fn get_cdn_urls(&self) -> Option<&str> {
        self.cdn_urls.text.as_deref()
    }

    pub(super) fn exchange_cdn_urls(&mut self, now: Instant, id: SessionId, message: &Message<'_>) {
        let urls = &mut self.cdn_urls;
        let get_kind = || self.endpoint.get_connections()[id].get_kind();
        match (message, &self.role, &urls.text) {
            (Message::Ping { .. }, RoleState::Origin(_), Some(text)) => {
                let transport =
                    self.endpoint.get_contact(id).map(|own| own.locator.get_transport());
                if get_kind() == PeerKind::Viewer
                    && transport == Some(TransportId::UDP)
                    && !urls.confirmed.contains(&id)
                {
                    self.endpoint.send_message(now, id, &Message::CdnUrls(text));
                }
            }
            (Message::CdnUrls(_), RoleState::Origin(_), Some(_)) => drop(urls.confirmed.insert(id)),
            (&Message::CdnUrls(text), RoleState::Viewer(_), _)
                if get_kind() == PeerKind::Origin =>
            {
                urls.text = Some(text.into());
                self.endpoint.send_message(now, id, &Message::CdnUrls(""));
            }
            _ => {}
        }
    }
}

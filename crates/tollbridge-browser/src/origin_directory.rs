//! The origins' addresses and listeners.

use std::net::SocketAddr;

use serde::Deserialize;
use tollbridge_proto::session::PublicKey;
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::update::{StreamUpdate, UpdatedOrigin};
use tollbridge_proto::{
    Duration, Instant, Locator, ManifestOrigin, StreamDescriptor, StreamManifest,
};

use crate::address_families::select_addresses;
use crate::connection_table::Route;

/// The manifests may be out of date if no origin has sent a datagram this long after a dial.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval between requests for the manifests while no origin answers on any path.
const UNANSWERED_FETCH_INTERVAL: Duration = Duration::from_secs(3);
/// The same while only HTTP works.
const HTTP_FETCH_INTERVAL: Duration = Duration::from_secs(30);
/// For each address family. A second server covers a lost answer and a failed origin, and shows
/// whether the NAT is symmetric.
const STUN_SERVER_COUNT: usize = 2;

/// An origin's public listener, with its answer to `GET /stream.json`.
#[derive(Deserialize)]
pub struct Listener {
    pub url: String,
    pub manifest: StreamManifest,
}

pub struct OriginDirectory {
    manifest: StreamManifest,
    /// The listeners that the page names.
    page_urls: Vec<String>,
    /// The last request for the manifests.
    refreshed_at: Instant,
    /// The first dial of an origin since the last datagram from one.
    unanswered_since: Option<Instant>,
    /// The origins' addresses, the one that has answered last at the front.
    addresses: Vec<SocketAddr>,
}

impl OriginDirectory {
    /// `page_urls` are the listeners that the page names.
    pub fn new(now: Instant, listener: &Listener, page_urls: &[String]) -> Self {
        let mut directory = Self {
            manifest: listener.manifest.clone(),
            page_urls: [std::slice::from_ref(&listener.url), page_urls].concat(),
            refreshed_at: now,
            unanswered_since: None,
            addresses: Vec::new(),
        };
        directory.add_manifest(&listener.manifest);
        directory
    }

    pub fn set_page_urls(&mut self, page_urls: Vec<String>) {
        self.page_urls = page_urls;
    }

    /// Returns the base URLs of the listeners, the page's first. Some may be repeated.
    pub fn iter_listener_urls(&self) -> impl Iterator<Item = &String> {
        self.page_urls.iter().chain(&self.manifest.listener_urls)
    }

    pub fn get_cdn_urls(&self) -> &[String] {
        &self.manifest.cdn_urls
    }

    /// Takes the URLs in `manifest` and the addresses that its origin has resolved, unless it is of
    /// another stream.
    pub fn add_manifest(&mut self, manifest: &StreamManifest) {
        if manifest.verifying_key != self.manifest.verifying_key {
            return;
        }
        for (own_urls, urls) in [
            (&mut self.manifest.listener_urls, &manifest.listener_urls),
            (&mut self.manifest.cdn_urls, &manifest.cdn_urls),
        ] {
            if !urls.is_empty() {
                own_urls.clone_from(urls);
            }
        }
        let mut resolved = manifest.origins.clone();
        if manifest.update_number > self.manifest.update_number {
            self.manifest.update_number = manifest.update_number;
            self.manifest.origins.retain(|own| resolved.iter().any(|new| new.key == own.key));
        } else if manifest.update_number < self.manifest.update_number {
            resolved.retain(|new| self.manifest.origins.iter().any(|own| own.key == new.key));
        }
        resolved.retain(|origin| !origin.address.ip().is_unspecified());
        resolved.sort_by_key(|origin| origin.key != manifest.listener_key);
        self.merge_addresses(resolved);
    }

    /// Takes the origins of `update`. Those that the page knows keep their addresses, which a listener
    /// may have resolved later.
    pub fn apply_update(&mut self, update: &StreamUpdate) {
        self.manifest.update_number = update.number;
        self.manifest.origins.retain(|own| update.has_origin(&PublicKey(own.key)));
        let is_added = |origin: &&UpdatedOrigin| {
            self.manifest.origins.iter().all(|own| own.key != origin.key.0)
        };
        let added = update.origins.iter().filter(is_added).flat_map(|origin| {
            origin.resolved.iter().map(|&address| ManifestOrigin { key: origin.key.0, address })
        });
        self.merge_addresses(added.collect());
    }

    /// Returns the number of the update that the origins come from.
    pub fn get_update_number(&self) -> u64 {
        self.manifest.update_number
    }

    /// Replaces the addresses of the origins that `resolved` names.
    fn merge_addresses(&mut self, resolved: Vec<ManifestOrigin>) {
        let origins = &mut self.manifest.origins;
        origins
            .retain(|own| resolved.contains(own) || resolved.iter().all(|new| new.key != own.key));
        for origin in resolved {
            if !self.addresses.contains(&origin.address) {
                self.addresses.push(origin.address);
            }
            if !origins.contains(&origin) {
                origins.push(origin);
            }
        }
        self.addresses.retain(|address| origins.iter().any(|own| own.address == *address));
    }

    /// Returns whether to request the manifests now.
    pub fn poll_refresh(&mut self, now: Instant, is_http_working: bool) -> bool {
        let interval =
            if is_http_working { HTTP_FETCH_INTERVAL } else { UNANSWERED_FETCH_INTERVAL };
        let is_due = self.unanswered_since.is_some_and(|since| now - since >= ANSWER_TIMEOUT)
            && now - self.refreshed_at >= interval;
        if is_due {
            self.refreshed_at = now;
        }
        is_due
    }

    /// Records that a connection to an origin is being opened.
    pub fn record_dial(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Records a datagram from an origin. A connection also opens to an origin with another key.
    pub fn record_datagram(&mut self) {
        self.unanswered_since = None;
    }

    pub fn find_origin(&self, address: SocketAddr) -> Option<&ManifestOrigin> {
        self.manifest.origins.iter().find(|origin| origin.address == address)
    }

    pub fn build_descriptor(&self) -> StreamDescriptor {
        self.manifest.build_descriptor(TransportId::WEBRTC)
    }

    /// Returns the route to a relay server, which has the origins' certificate.
    pub fn get_relay_route(&self) -> Route {
        Route::Origin(self.manifest.fingerprint)
    }

    pub fn find_route(&self, locator: Locator) -> Route {
        let origin = self.find_origin(locator.get_address());
        origin.map_or(Route::Viewer, |_| Route::Origin(self.manifest.fingerprint))
    }

    /// Records an arrival from `address`, if that is an origin's.
    pub fn record_arrival(&mut self, address: SocketAddr) {
        if let Some(index) = self.addresses.iter().position(|own| *own == address) {
            self.addresses[..=index].rotate_right(1);
        }
    }

    /// Returns the addresses of the origins that have answered last. A browser hides its own
    /// addresses, so it has an IPv6 candidate only from an IPv6 STUN server.
    pub fn list_stun_addresses(&self) -> Vec<SocketAddr> {
        select_addresses(&self.addresses, STUN_SERVER_COUNT)
    }
}

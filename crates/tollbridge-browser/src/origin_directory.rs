//! The origins, as each transport reaches them.

use std::collections::BTreeMap;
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
/// The interval between requests for the manifests while no origin answers.
const UNANSWERED_FETCH_INTERVAL: Duration = Duration::from_secs(3);
/// The interval between requests for the manifest of a listener that has not answered.
const UNKNOWN_FETCH_INTERVAL: Duration = Duration::from_secs(10);
/// The interval between requests for the manifests while only a WebSocket reaches an origin.
const FALLBACK_FETCH_INTERVAL: Duration = Duration::from_secs(30);
/// No WebSocket is opened once neither an origin nor a listener has answered for this long. Firefox
/// delays each attempt after a failure by a time that grows to 60 s, which a request does not add to.
const MAX_SILENCE: Duration = Duration::from_secs(4);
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
    /// The base URL of each listener, with its origin's key once that is known.
    listeners: BTreeMap<String, Option<[u8; 32]>>,
    /// The last request for all manifests.
    refreshed_at: Instant,
    /// The last request for those of the listeners without a key.
    fetched_at: Instant,
    /// The last arrival of a manifest.
    answered_at: Instant,
    /// The first dial of an origin since the last datagram from one.
    unanswered_since: Option<Instant>,
    /// The origins' addresses, the one that has answered last at the front.
    addresses: Vec<SocketAddr>,
}

impl OriginDirectory {
    /// `page_urls` are the listeners that the page names.
    pub fn new(now: Instant, listener: &Listener, page_urls: &[String]) -> Self {
        let manifest = listener.manifest.clone();
        let urls = page_urls.iter().chain(&manifest.listener_urls);
        let mut directory = Self {
            listeners: urls.map(|url| (normalize_url(url), None)).collect(),
            refreshed_at: now,
            fetched_at: Instant::ZERO,
            answered_at: now,
            unanswered_since: None,
            addresses: Vec::new(),
            manifest,
        };
        directory.add_listener(now, listener);
        directory
    }

    /// Records which origin is behind `listener`, and the addresses that it has resolved, unless it
    /// serves another stream.
    pub fn add_listener(&mut self, now: Instant, Listener { url, manifest }: &Listener) {
        if manifest.verifying_key != self.manifest.verifying_key {
            return;
        }
        self.answered_at = now;
        self.listeners.insert(normalize_url(url), Some(manifest.websocket_key));
        let mut resolved = manifest.origins.clone();
        if manifest.update_number > self.manifest.update_number {
            self.manifest.update_number = manifest.update_number;
            self.manifest.origins.retain(|own| resolved.iter().any(|new| new.key == own.key));
        } else if manifest.update_number < self.manifest.update_number {
            resolved.retain(|new| self.manifest.origins.iter().any(|own| own.key == new.key));
        }
        resolved.retain(|origin| !origin.address.ip().is_unspecified());
        resolved.sort_by_key(|origin| origin.key != manifest.websocket_key);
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

    /// Returns the listeners whose manifest is to be requested now.
    pub fn poll_due_listeners(&mut self, now: Instant, is_websocket: bool) -> Vec<String> {
        let is_unanswered =
            self.unanswered_since.is_some_and(|since| now - since >= ANSWER_TIMEOUT);
        let age = now - self.refreshed_at;
        let is_refresh_due = (is_unanswered && age >= UNANSWERED_FETCH_INTERVAL)
            || (is_websocket && age >= FALLBACK_FETCH_INTERVAL);
        // Only the WebSocket depends on the key behind a listener.
        if is_refresh_due {
            self.refreshed_at = now;
        } else if !is_websocket || now - self.fetched_at < UNKNOWN_FETCH_INTERVAL {
            return Vec::new();
        }
        self.fetched_at = now;
        let due = self.listeners.iter().filter(|(_, key)| is_refresh_due || key.is_none());
        due.map(|(url, _)| url.clone()).collect()
    }

    /// Returns whether the origins and their listeners have been silent for [`MAX_SILENCE`].
    pub fn is_silent(&self, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|since| now - since.max(self.answered_at) >= MAX_SILENCE)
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

    /// Returns the descriptor with the origins that `transport` reaches.
    pub fn build_descriptor(&self, transport: TransportId) -> StreamDescriptor {
        let mut descriptor = self.manifest.build_descriptor(transport);
        descriptor.origins.retain(|origin| self.find_route(origin.locator).is_some());
        descriptor
    }

    /// Returns the route to a relay server, which has the origins' certificate.
    pub fn get_relay_route(&self) -> Route {
        Route::Origin(self.manifest.fingerprint)
    }

    pub fn find_route(&self, locator: Locator) -> Option<Route> {
        let origin = self.find_origin(locator.get_address());
        if locator.get_transport() == TransportId::WEBRTC {
            return Some(
                origin.map_or(Route::Viewer, |_| Route::Origin(self.manifest.fingerprint)),
            );
        }
        let key = Some(origin?.key);
        let (url, _) = self.listeners.iter().find(|(_, own)| **own == key)?;
        Some(Route::WebSocket(format!("ws{}ws", url.strip_prefix("http")?)))
    }

    /// Records an arrival from `address`, if that is an origin's.
    pub fn record_arrival(&mut self, address: SocketAddr) {
        if let Some(index) = self.addresses.iter().position(|own| *own == address) {
            self.addresses[..=index].rotate_right(1);
        }
    }

    /// Returns every address of the origin that has answered last. A WebSocket does not show which
    /// of them the network can reach.
    pub fn list_test_addresses(&self) -> Vec<SocketAddr> {
        let find_key = |address: &SocketAddr| self.find_origin(*address).map(|origin| origin.key);
        let key = self.addresses.first().and_then(find_key);
        self.addresses.iter().copied().filter(|address| find_key(address) == key).collect()
    }

    /// Returns the addresses of the origins that have answered last. A browser hides its own
    /// addresses, so it has an IPv6 candidate only from an IPv6 STUN server.
    pub fn list_stun_addresses(&self) -> Vec<SocketAddr> {
        select_addresses(&self.addresses, STUN_SERVER_COUNT)
    }
}

fn normalize_url(url: &str) -> String {
    format!("{}/", url.trim_end_matches('/'))
}

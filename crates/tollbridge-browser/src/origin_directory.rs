//! The origins, as each transport reaches them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::Deserialize;
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::{Duration, Instant, Locator, StreamDescriptor, StreamManifest};

use crate::connection_table::Route;

/// The interval between requests for the manifest of a listener that has not answered.
const FETCH_INTERVAL: Duration = Duration::from_secs(10);
/// A second STUN server covers a lost answer and a failed origin.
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
    fetch_at: Instant,
    /// The origins' addresses, the one that has answered last at the front.
    addresses: Vec<SocketAddr>,
}

impl OriginDirectory {
    /// `page_urls` are the listeners that the page names.
    pub fn new(listener: &Listener, page_urls: &[String]) -> Self {
        let manifest = listener.manifest.clone();
        let urls = page_urls.iter().chain(&manifest.listener_urls);
        let mut origins = manifest.origins.clone();
        origins.retain(|origin| !origin.address.ip().is_unspecified());
        origins.sort_by_key(|origin| origin.key != manifest.websocket_key);
        let mut directory = Self {
            listeners: urls.map(|url| (normalize_url(url), None)).collect(),
            fetch_at: Instant::ZERO,
            addresses: origins.iter().map(|origin| origin.address).collect(),
            manifest,
        };
        directory.add_listener(listener);
        directory
    }

    /// Records which origin is behind `listener`, unless that serves another stream.
    pub fn add_listener(&mut self, Listener { url, manifest }: &Listener) {
        if manifest.verifying_key == self.manifest.verifying_key {
            self.listeners.insert(normalize_url(url), Some(manifest.websocket_key));
        }
    }

    /// Returns the listeners whose manifest is to be requested now.
    pub fn poll_unknown_listeners(&mut self, now: Instant) -> Vec<String> {
        if now < self.fetch_at {
            return Vec::new();
        }
        self.fetch_at = now + FETCH_INTERVAL;
        self.listeners.iter().filter(|(_, key)| key.is_none()).map(|(url, _)| url.clone()).collect()
    }

    /// Returns the descriptor with the origins that `transport` reaches.
    pub fn build_descriptor(&self, transport: TransportId) -> StreamDescriptor {
        let mut descriptor = self.manifest.build_descriptor(transport);
        descriptor.origins.retain(|origin| self.find_route(origin.locator).is_some());
        descriptor
    }

    pub fn find_route(&self, locator: Locator) -> Option<Route> {
        let origin = self.manifest.origins.iter().find(|own| own.address == locator.get_address());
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

    /// Returns the addresses of the origins that have answered last.
    pub fn get_recent_addresses(&self) -> &[SocketAddr] {
        &self.addresses[..self.addresses.len().min(STUN_SERVER_COUNT)]
    }
}

fn normalize_url(url: &str) -> String {
    format!("{}/", url.trim_end_matches('/'))
}

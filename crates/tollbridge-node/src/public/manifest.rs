//! `GET /stream.json`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::sync::Once;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Json, Router};
use tollbridge_proto::session::{Contact, WIRE_VERSION};
use tollbridge_proto::transport::is_in_scope;
use tollbridge_proto::{ManifestOrigin, StreamManifest};

use super::{PublicClient, PublicConfig};
use crate::NodeHandle;
use crate::transport::Certificate;

pub(super) fn build_router(node: NodeHandle, config: &PublicConfig) -> Router {
    let keys = node.get_public_keys();
    let manifest = StreamManifest {
        version: StreamManifest::VERSION,
        protocol_version: WIRE_VERSION,
        verifying_key: keys.verifying_key.0,
        feed_key: keys.feed_key.0,
        token_key: keys.token_key.map(|key| key.0),
        playout_delay_ms: node.get_playout_delay().as_millis() as u32,
        origins: config
            .sole_origin_address
            .map(|address| ManifestOrigin { key: keys.session_key.0, address })
            .into_iter()
            .collect(),
        update_number: 0,
        fingerprint: Certificate::derive(keys.verifying_key).get_fingerprint(),
        listener_key: keys.session_key.0,
        listener_urls: config.listener_urls.iter().map(|url| url.as_str().into()).collect(),
        cdn_urls: config
            .cdn
            .iter()
            .flat_map(|cdn| &cdn.urls)
            .map(|url| url.as_str().into())
            .collect(),
        rtp_platforms: config.rtp_platforms.clone(),
    };
    Router::new().route("/stream.json", get(get_manifest)).with_state((node, manifest))
}

async fn get_manifest(
    State((node, manifest)): State<(NodeHandle, StreamManifest)>,
    Extension(client): Extension<PublicClient>,
) -> Result<Json<StreamManifest>, StatusCode> {
    if !manifest.origins.is_empty() {
        return Ok(Json(manifest));
    }
    let build_origin = |contact: &Contact| ManifestOrigin {
        key: contact.key.0,
        address: contact.locator.get_address(),
    };
    // The resolver raises the number after it has changed the origins.
    let update_number = node.get_update_number();
    let origins =
        node.access_peer(move |peer, _| peer.get_origins().iter().map(build_origin).collect());
    let origins = origins.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    let mut manifest = StreamManifest { origins, update_number, ..manifest };
    replace_local_addresses(&mut manifest, client.ip, find_source_ip);
    Ok(Json(manifest))
}

/// A host often resolves its own name to a loopback or private address. For a client outside that
/// scope, this origin's entries get the source address of the route to it, if its scope is wider.
fn replace_local_addresses(
    manifest: &mut StreamManifest,
    client_ip: IpAddr,
    find_source_ip: impl Fn(IpAddr) -> Option<IpAddr>,
) {
    static WARNING: Once = Once::new();
    let is_local = |origin: &ManifestOrigin| !is_in_scope(origin.address.ip(), client_ip);
    let own_origins = manifest.origins.iter_mut().filter(|own| own.key == manifest.listener_key);
    let mut own_origins: Vec<_> = own_origins.collect();
    own_origins.retain(|origin| !origin.address.ip().is_unspecified());
    if !own_origins.iter().all(|origin| is_local(origin)) {
        return;
    }
    for origin in own_origins {
        let resolved_ip = origin.address.ip();
        match find_source_ip(client_ip) {
            // The client runs on this host.
            Some(ip) if ip == client_ip => continue,
            Some(ip) if !is_in_scope(resolved_ip, ip) => origin.address.set_ip(ip),
            _ => {}
        }
        if is_local(origin) {
            WARNING.call_once(|| {
                tracing::warn!(
                    %resolved_ip, %client_ip,
                    "this host resolves the origin to a local address, so browsers reach it only \
                     over HTTP; make it resolve to the public address"
                );
            });
        }
    }
    manifest.origins.dedup();
}

/// Returns the source address of the route to `ip`. Connecting a UDP socket sends nothing.
fn find_source_ip(ip: IpAddr) -> Option<IpAddr> {
    let any_ip: IpAddr =
        if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_ip, 0)).ok()?;
    socket.connect((ip, 9)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the address that a client at `client_ip` gets for the origin that answers it.
    fn get_listed_address(resolved_ip: &str, source_ip: &str, client_ip: &str) -> String {
        let address = (resolved_ip.parse::<IpAddr>().unwrap(), 7400).into();
        let mut manifest = StreamManifest {
            update_number: 0,
            version: StreamManifest::VERSION,
            protocol_version: WIRE_VERSION,
            verifying_key: [7; 32],
            feed_key: [8; 32],
            token_key: None,
            playout_delay_ms: 3_000,
            origins: [1, 2].map(|key| ManifestOrigin { key: [key; 32], address }).into(),
            fingerprint: [9; 32],
            listener_key: [2; 32],
            listener_urls: Vec::new(),
            cdn_urls: Vec::new(),
            rtp_platforms: Vec::new(),
        };
        let client_ip = client_ip.parse().unwrap();
        replace_local_addresses(&mut manifest, client_ip, |_| source_ip.parse().ok());
        assert_eq!(manifest.origins[0].address, address, "another origin's address has changed");
        manifest.origins[1].address.to_string()
    }

    #[test]
    fn manifest_has_only_addresses_that_its_client_can_reach() {
        for (resolved_ip, source_ip, client_ip, expected) in [
            ("127.0.1.1", "203.0.113.1", "192.0.2.1", "203.0.113.1:7400"),
            ("10.0.0.1", "203.0.113.1", "192.0.2.1", "203.0.113.1:7400"),
            ("127.0.1.1", "10.0.0.1", "10.2.0.2", "10.0.0.1:7400"),
            // The resolved address is a NAT's, or is in the client's scope.
            ("203.0.113.1", "10.0.0.1", "192.0.2.1", "203.0.113.1:7400"),
            ("10.0.0.1", "10.3.0.1", "10.2.0.2", "10.0.0.1:7400"),
            ("127.0.0.1", "10.0.0.1", "10.0.0.1", "127.0.0.1:7400"),
        ] {
            assert_eq!(get_listed_address(resolved_ip, source_ip, client_ip), expected);
        }
        assert_eq!(find_source_ip(Ipv4Addr::LOCALHOST.into()), Some(Ipv4Addr::LOCALHOST.into()));
    }

    /// Known issue: neither the resolver nor an interface has the public address.
    #[test]
    #[should_panic(expected = "a public client gets a private address")]
    fn origin_behind_a_nat_with_a_local_name_lists_its_public_address() {
        let address = get_listed_address("127.0.1.1", "10.0.0.1", "192.0.2.1");
        assert_ne!(address, "10.0.0.1:7400", "a public client gets a private address");
    }
}

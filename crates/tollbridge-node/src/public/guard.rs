//! What applies to every request and response of the public listener.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::admission::{Admission, CLIENT_REQUEST_RATE};

/// A route may override them. Any site may embed the stream: no route reads a cookie.
const RESPONSE_HEADERS: [(&str, &str); 4] = [
    ("access-control-allow-origin", "*"),
    ("cross-origin-resource-policy", "cross-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];
const PREFLIGHT_HEADERS: [(&str, &str); 2] =
    [("access-control-allow-headers", "authorization, *"), ("access-control-max-age", "86400")];
/// The routes of which a fan needs many requests.
const SHARED_RATE_PATHS: [&str; 5] = ["/watch", "/player/", "/peer/", "/media/", "/hls/"];

/// The other end of a request to the public listener. Every request has it as an extension.
#[derive(Debug, Clone)]
pub struct PublicClient {
    /// The client's address, as the nearest untrusted entry of a proxy's `X-Forwarded-For`.
    pub ip: IpAddr,
}

/// Names the client, refuses requests beyond the limits, and adds the common headers.
pub(super) async fn guard_request(
    State(admission): State<Arc<Admission>>,
    Extension(mut client): Extension<PublicClient>,
    mut request: Request,
    next: Next,
) -> Response {
    client.ip = find_client_ip(&admission, client.ip, request.headers());
    let may_share = SHARED_RATE_PATHS.iter().any(|path| request.uri().path().starts_with(path));
    let mut response = if !admission.admit_request(client.ip, may_share) {
        let reason = format!("over {CLIENT_REQUEST_RATE} requests per second from one address\n");
        (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")], reason).into_response()
    } else if !request.body().is_end_stream() {
        (StatusCode::PAYLOAD_TOO_LARGE, "a request must have no body\n").into_response()
    } else if request.uri().path().contains(['%', '\\']) {
        // A cache may decode such a path and resolve `..`, and store the answer under another route.
        (StatusCode::BAD_REQUEST, "a path must contain neither % nor \\\n").into_response()
    } else if request.method() == Method::OPTIONS {
        (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response()
    } else {
        request.extensions_mut().insert(client);
        next.run(request).await
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

/// Each proxy appends the address that it sees, and the client can write any entry before those.
fn find_client_ip(admission: &Admission, remote_ip: IpAddr, headers: &HeaderMap) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter().rev();
    let mut entries = (lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b',')))
        .map_while(|entry| parse_forwarded_ip(str::from_utf8(entry).ok()?.trim()));
    let mut ip = remote_ip;
    while admission.is_proxy(ip)
        && let Some(entry) = entries.next()
    {
        ip = entry.to_canonical();
    }
    ip
}

/// Some proxies append the client's port, or enclose an IPv6 address in brackets.
pub(crate) fn parse_forwarded_ip(entry: &str) -> Option<IpAddr> {
    let address = entry.parse().map(|address: SocketAddr| address.ip());
    address.or_else(|_| entry.trim_matches(['[', ']']).parse()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_trusted_proxy_can_name_the_client() {
        let admission = Admission::start(1, vec!["192.0.2.1".parse().unwrap()]);
        for (remote_ip, header, expected) in [
            ("203.0.113.5", "198.51.100.1", "203.0.113.5"),
            ("127.0.0.1", "198.51.100.1, 203.0.113.5", "203.0.113.5"),
            ("127.0.0.1", "198.51.100.1, 203.0.113.5, 192.0.2.1", "203.0.113.5"),
            ("127.0.0.1", "198.51.100.1, 203.0.113.5:4711", "203.0.113.5"),
            ("127.0.0.1", "[2001:db8::1]:4711, 192.0.2.1:80", "2001:db8::1"),
            ("127.0.0.1", "[2001:db8::1]", "2001:db8::1"),
            ("192.0.2.1", "198.51.100.1, unknown", "192.0.2.1"),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", HeaderValue::from_static(header));
            let ip = find_client_ip(&admission, remote_ip.parse().unwrap(), &headers);
            assert_eq!(ip.to_string(), expected, "{header}");
        }
    }
}

//! Keeps other web sites, and other hosts, from using the interface through a browser.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{Method, StatusCode, Version};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::{Client, EXIT_PATH, REQUEST_TIMEOUT};

const RESPONSE_HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'self'; media-src 'self' blob:; img-src 'self' data:; object-src 'none'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("cross-origin-opener-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "same-origin"),
    ("cache-control", "no-store"),
];
/// The headers by which proxies name a client or themselves, besides `X-Forwarded-*`.
const PROXY_HEADERS: [&str; 5] =
    ["forwarded", "via", "x-real-ip", "cf-connecting-ip", "true-client-ip"];

/// Refuses foreign requests, bounds the time to a response's head, and adds the security headers.
pub(super) async fn guard_request(
    State(host_names): State<Arc<[String]>>,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Response {
    let response = match check_request(&request, client.is_on_this_host, &host_names) {
        Ok(()) if request.uri().path() == EXIT_PATH => next.run(request).await,
        Ok(()) => (tokio::time::timeout(REQUEST_TIMEOUT, next.run(request)).await)
            .unwrap_or_else(|_| StatusCode::REQUEST_TIMEOUT.into_response()),
        Err(reason) => (StatusCode::FORBIDDEN, reason).into_response(),
    };
    (RESPONSE_HEADERS, response).into_response()
}

fn check_request(
    request: &Request,
    is_from_this_host: bool,
    host_names: &[String],
) -> Result<(), &'static str> {
    let get_header = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or(""));

    // DNS rebinding gives a foreign page this server's origin, but only under the page's own name.
    let host = get_header("host").filter(|host| is_trusted_host(host, host_names));
    let host =
        host.ok_or("Host must be localhost, an IP address or a name given to --http-host\n")?;

    let origin_host = get_header("origin").map(|origin| origin.split_once("://").unzip().1);
    if origin_host.is_some_and(|origin_host| origin_host != Some(host)) {
        return Err("Origin must be this server\n");
    }

    // A link may open the page in its own window, which the linking site cannot read.
    let opens_page = request.method() == Method::GET
        && request.uri().path() == "/"
        && get_header("sec-fetch-dest") == Some("document");
    if !opens_page && !matches!(get_header("sec-fetch-site"), None | Some("same-origin" | "none")) {
        return Err("requests from other sites are not allowed\n");
    }

    if !request.method().is_safe() && !is_from_this_host {
        return Err("changes are accepted only from the node's own host\n");
    }
    if !request.method().is_safe() && is_forwarded(request) {
        return Err(
            "changes are not accepted through a proxy: the request has a proxy's header, or is HTTP/1.0\n",
        );
    }
    Ok(())
}

/// A local proxy connects from this host on behalf of any client. The values of its headers are not
/// read, because a client can supply them. By default, nginx adds no header and sends HTTP/1.0.
fn is_forwarded(request: &Request) -> bool {
    let is_proxy_header =
        |name: &str| PROXY_HEADERS.contains(&name) || name.starts_with("x-forwarded-");
    request.version() < Version::HTTP_11
        || request.headers().keys().any(|name| is_proxy_header(name.as_str()))
}

fn is_trusted_host(host: &str, host_names: &[String]) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || host_names.iter().any(|trusted| name.eq_ignore_ascii_case(trusted))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIS_HOST: bool = true;
    const OTHER_HOST: bool = false;
    const HOST: (&str, &str) = ("host", "127.0.0.1:8080");

    #[test]
    fn host_must_be_an_address_or_a_trusted_name() {
        for host in ["127.0.0.1:8080", "[::1]:8080", "LocalHost", "origin.example:9100"] {
            assert!(is_allowed("GET /status", &[("host", host)], THIS_HOST), "{host}");
        }
        for host in ["other.example:8080", "127.0.0.1.other.example", "localhost.example", ""] {
            assert!(!is_allowed("GET /status", &[("host", host)], THIS_HOST), "{host}");
        }
        assert!(!is_allowed("GET /status", &[], THIS_HOST));
    }

    #[test]
    fn origin_must_match_the_host_and_port() {
        let check = |origin| is_allowed("PATCH /limits", &[HOST, ("origin", origin)], THIS_HOST);
        assert!(check("http://127.0.0.1:8080"));
        assert!(!check("http://127.0.0.1:8081") && !check("null") && !check("https://a.example"));
    }

    #[test]
    fn another_site_can_only_link_to_the_page() {
        let check = |line, site, destination| {
            let headers = [HOST, ("sec-fetch-site", site), ("sec-fetch-dest", destination)];
            is_allowed(line, &headers, THIS_HOST)
        };
        assert!(check("GET /", "cross-site", "document"));
        assert!(check("GET /live.webm", "same-origin", "video"));
        assert!(!check("GET /", "cross-site", "iframe"));
        assert!(!check("GET /live.webm", "same-site", "video"));
        assert!(!check("GET /chunks", "cross-site", "document"));
        assert!(!check("POST /end", "cross-site", "document"));
    }

    #[test]
    fn another_host_can_read_but_not_change() {
        assert!(is_allowed("GET /metrics", &[HOST], OTHER_HOST));
        assert!(!is_allowed("POST /end", &[HOST], OTHER_HOST));
    }

    #[test]
    fn local_proxy_can_read_but_not_change() {
        for header in [
            ("Forwarded", "for=192.0.2.7"),
            ("X-Forwarded-For", "127.0.0.1"),
            ("X-Forwarded-Proto", "https"),
            ("X-Real-IP", ""),
            ("Via", "1.1 proxy"),
        ] {
            assert!(is_allowed("GET /metrics", &[HOST, header], THIS_HOST), "{header:?}");
            for line in ["POST /end", "PATCH /limits", "DELETE /limits/count"] {
                assert!(is_allowed(line, &[HOST], THIS_HOST), "{line}");
                assert!(!is_allowed(line, &[HOST, header], THIS_HOST), "{line} {header:?}");
            }
        }
        for (method, expected) in [(Method::GET, true), (Method::POST, false)] {
            let builder = Request::builder().method(method).version(Version::HTTP_10);
            let request = builder.header(HOST.0, HOST.1).body(axum::body::Body::empty()).unwrap();
            assert_eq!(check_request(&request, THIS_HOST, &[]).is_ok(), expected);
        }
    }

    fn is_allowed(request_line: &str, headers: &[(&str, &str)], is_from_this_host: bool) -> bool {
        let (method, path) = request_line.split_once(' ').unwrap();
        let builder = Request::builder().method(method).uri(path);
        let builder = headers.iter().fold(builder, |builder, (k, v)| builder.header(*k, *v));
        let request = builder.body(axum::body::Body::empty()).unwrap();
        check_request(&request, is_from_this_host, &["origin.example".into()]).is_ok()
    }
}

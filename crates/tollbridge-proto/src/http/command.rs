//! What a viewer and its HTTP client exchange.

use serde::{Deserialize, Serialize};

use super::ResourceName;
use crate::Duration;

/// The kinds of server that a viewer's HTTP client has URLs for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HttpSources {
    /// Whether the stream has a CDN.
    pub has_cdn: bool,
    /// Whether the client knows an origin's public listener.
    pub has_origin: bool,
    /// Whether the viewer uses HTTP from its start, since its sessions take long to open.
    pub is_immediate: bool,
}

/// The kind of server for a request. The client chooses among its URLs of that kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HttpSource {
    /// A cache that the operator pays for.
    Cdn,
    /// An origin's public listener, which serves only viewers without another path.
    Origin,
}

/// Identifies one request of one viewer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u32);

/// An instruction for the HTTP client. The viewer owns all timeouts and retries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HttpCommand {
    /// Sends a `GET` request, and passes its result to
    /// [`Peer::handle_http_response`](crate::Peer::handle_http_response).
    Fetch {
        /// Identifies the response.
        id: RequestId,
        /// The kind of server.
        source: HttpSource,
        /// The path, relative to that server's base URL.
        name: ResourceName,
    },
    /// Aborts a request.
    Cancel {
        /// The request.
        id: RequestId,
    },
    /// Uses the next URL of `source` from now on, since the current one was slow, wrong or failed.
    ChangeServer {
        /// The kind of server.
        source: HttpSource,
    },
}

/// Why a request has no body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HttpFailure {
    /// Status 404.
    NotFound,
    /// The server is busy.
    Unavailable {
        /// The least time before the next request to this source.
        retry_after: Duration,
    },
    /// Any other status, an oversized body, or an error of the connection.
    Failed,
}

/// A viewer's totals of HTTP since its start. Bytes are those of complete bodies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpCounters {
    /// Bytes from the CDN.
    pub cdn_bytes: u64,
    /// Bytes from the origins' listeners.
    pub origin_bytes: u64,
    /// Requests sent.
    pub request_count: u64,
    /// Requests that failed, timed out, or had a wrong or stale answer.
    pub failure_count: u64,
}

//! The URLs of public listeners and CDNs.

use std::str::FromStr;

use axum::http::Uri;
use tollbridge_proto::http_client::normalize_base_url;

/// The base URL of a public listener or of a cache in front of one, as fans reach it. It ends with a
/// slash.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListenerUrl(String);

impl ListenerUrl {
    /// Returns the URL.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for ListenerUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.trim().parse::<Uri>().ok())
            .filter(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
            .filter(|uri| uri.query().is_none())
            .map(|uri| Self(normalize_base_url(&uri.to_string())))
            .ok_or("expected an HTTP or HTTPS URL without a query, such as https://a.example/")
    }
}

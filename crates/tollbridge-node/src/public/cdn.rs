//! What the operator pays a CDN for.

use tollbridge_proto::http::HttpTerms;
use tollbridge_proto::{Bitrate, LAYER_COUNT};

use crate::ListenerUrl;

/// A cache in front of the origins' public listeners, and the limits on its use.
#[derive(Debug, Clone)]
pub struct CdnConfig {
    /// In the order in which a viewer tries them. They must have at most
    /// [`MAX_URL_BYTES`](Self::MAX_URL_BYTES) in all.
    pub urls: Vec<ListenerUrl>,
    /// The paid quality: the layers that the CDN may supply, from 1 to 5.
    pub layer_count: u8,
    /// The highest mean rate of enhancements that one viewer may fetch. The base layer is exempt.
    pub budget: Option<Bitrate>,
}

impl CdnConfig {
    /// The largest size of the URLs with a space between them, which must fit one datagram.
    pub const MAX_URL_BYTES: usize = 512;

    /// Returns the configuration in which viewers may fetch every layer from `urls`.
    pub fn new(urls: Vec<ListenerUrl>) -> Self {
        Self { urls, layer_count: LAYER_COUNT as u8, budget: None }
    }

    /// Returns the URLs with a space between them.
    pub fn join_urls(&self) -> String {
        self.urls.iter().map(ListenerUrl::as_str).collect::<Vec<_>>().join(" ")
    }

    pub(super) fn build_terms(&self) -> HttpTerms {
        let budget_kbps = self.budget.and_then(|budget| budget.as_kbps().try_into().ok());
        HttpTerms {
            cdn_layer_count: self.layer_count,
            cdn_budget_kbps: budget_kbps.unwrap_or(u16::MAX),
            ..HttpTerms::default()
        }
    }
}

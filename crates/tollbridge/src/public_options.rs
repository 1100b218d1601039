//! The flags of an origin's public listener.

use std::path::PathBuf;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use tollbridge_node::files::HostPort;
use tollbridge_node::quantity::parse_rate_setting;
use tollbridge_node::{
    CdnConfig, ListenerUrl, Node, ProxyNetwork, PublicConfig, PublicListener, TlsFiles,
};
use tollbridge_proto::{Bitrate, LAYER_COUNT, RtpPlatform};

use crate::output::print_line_with_timeout;

/// Where and how an origin serves fans' browsers.
#[derive(Debug, clap::Args)]
pub struct PublicOptions {
    /// Serve the /watch page to fans on this TCP address, such as 0.0.0.0:443 [default: off]
    #[arg(long, env = "TOLLBRIDGE_PUBLIC", value_name = "HOST:PORT")]
    public: Option<HostPort>,
    /// A PEM certificate chain, with which --public serves HTTPS
    #[arg(long, env = "TOLLBRIDGE_TLS_CERTIFICATE", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate
    #[arg(long, env = "TOLLBRIDGE_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// The URL of each origin's public listener, for pages that lose this one
    #[arg(long, env = "TOLLBRIDGE_PUBLIC_URL", value_name = "URL", value_delimiter = ',')]
    public_url: Vec<ListenerUrl>,
    /// A CDN or cache in front of the public listeners, which supplies what the overlay cannot in time
    #[arg(long, env = "TOLLBRIDGE_CDN_URL", value_name = "URL", value_delimiter = ',')]
    cdn_url: Vec<ListenerUrl>,
    /// The paid quality: the layers that the CDN may supply, where 1 is the base layer alone
    #[arg(long, env = "TOLLBRIDGE_CDN_LAYERS", value_name = "COUNT")]
    #[arg(default_value_t = LAYER_COUNT as u8)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=LAYER_COUNT as i64))]
    cdn_layers: u8,
    /// The highest mean rate that one viewer may take from the CDN beyond the base layer, such as
    /// 1Mbit [default: no limit]
    #[arg(long, env = "TOLLBRIDGE_CDN_BUDGET", value_name = "RATE")]
    #[arg(value_parser = parse_rate_setting)]
    cdn_budget: Option<Bitrate>,
    /// Let pages use RTP on these platforms too, once /device-test has passed on them: android, ios, safari
    #[arg(long, env = "TOLLBRIDGE_RTP_PLATFORMS", value_name = "PLATFORM", value_delimiter = ',')]
    rtp_platforms: Vec<RtpPlatform>,
    /// A reverse proxy or CDN whose X-Forwarded-For names the client, besides those on loopback
    #[arg(long, env = "TOLLBRIDGE_PUBLIC_PROXY", value_name = "CIDR", value_delimiter = ',')]
    public_proxy: Vec<ProxyNetwork>,
    /// The largest number of connections to --public
    #[arg(long, env = "TOLLBRIDGE_PUBLIC_CONNECTIONS", value_name = "COUNT")]
    #[arg(default_value_t = PublicConfig::DEFAULT_CONNECTION_COUNT as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    public_connections: u32,
    /// You have the fans' consent to upload and to show their IP address to each other, so /watch
    /// does not ask for it
    #[arg(long, env = "TOLLBRIDGE_SHARING_CONSENT", value_parser = BoolishValueParser::new())]
    sharing_consent: bool,
}

impl PublicOptions {
    /// Returns the listener's configuration, or `None` without `--public`.
    pub fn build_config(self) -> anyhow::Result<Option<PublicConfig>> {
        let tls_files = match (self.tls_certificate, self.tls_key) {
            (Some(certificate_path), Some(key_path)) => {
                Some(TlsFiles { certificate_path, key_path })
            }
            (None, None) => None,
            _ => anyhow::bail!("set both --tls-certificate and --tls-key, or neither"),
        };
        let Some(public) = self.public else {
            anyhow::ensure!(tls_files.is_none(), "--tls-certificate needs --public");
            anyhow::ensure!(self.cdn_url.is_empty(), "--cdn-url needs --public");
            return Ok(None);
        };
        let cdn =
            CdnConfig { urls: self.cdn_url, layer_count: self.cdn_layers, budget: self.cdn_budget };
        let (url_bytes, max_bytes) = (cdn.join_urls().len(), CdnConfig::MAX_URL_BYTES);
        anyhow::ensure!(
            url_bytes <= max_bytes,
            "--cdn-url: the URLs have {url_bytes} bytes in all, and may have {max_bytes}"
        );
        let has_limit = cdn.budget.is_some() || usize::from(cdn.layer_count) < LAYER_COUNT;
        anyhow::ensure!(
            url_bytes > 0 || !has_limit,
            "--cdn-layers and --cdn-budget need --cdn-url"
        );
        let address = (public.find_local_address())
            .with_context(|| format!("--public: cannot listen on {public}"))?;
        Ok(Some(PublicConfig {
            tls_files,
            listener_urls: self.public_url,
            cdn: (url_bytes > 0).then_some(cdn),
            rtp_platforms: self.rtp_platforms,
            proxies: self.public_proxy,
            max_connection_count: self.public_connections as usize,
            has_sharing_consent: self.sharing_consent,
            ..PublicConfig::new(address)
        }))
    }
}

/// Starts the public listener of the origin `node`, and prints the URL of its page.
pub fn start_public_listener(node: &mut Node, config: PublicConfig) -> anyhow::Result<()> {
    let address = config.address;
    let listener = PublicListener::start(node, config)
        .with_context(|| format!("--public: cannot serve on {address}"))?;
    print_line_with_timeout(format!("{}watch", listener.get_url()));
    Ok(())
}

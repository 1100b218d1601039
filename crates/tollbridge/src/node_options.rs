//! What `publish`, `origin` and `view` have in common.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use tollbridge_node::files::Descriptor;
use tollbridge_node::{Node, Service, ServiceConfig, UdpSocket};
use tollbridge_proto::{Bitrate, PeerConfig, Role};

use crate::output::print_line;

/// The flags of every node.
#[derive(Debug, clap::Args)]
pub struct NodeOptions {
    /// The stream: a descriptor file or a tollbridge:// URL
    #[arg(env = "TOLLBRIDGE_STREAM", value_hint = clap::ValueHint::FilePath, hide_env_values = true)]
    pub stream: String,
    /// A TOML file of settings, which flags and environment variables override
    #[arg(long, env = "TOLLBRIDGE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The UDP address [default: all addresses, on an origin's port in the descriptor or any port]
    #[arg(long, env = "TOLLBRIDGE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The HTTP address; port 0 is any port [default: 127.0.0.1, on port 7480 for a viewer, 7481
    /// for an origin and 7482 for the publisher]
    #[arg(long, env = "TOLLBRIDGE_HTTP", value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// A host name that HTTP clients may use, besides localhost and IP addresses
    #[arg(long, env = "TOLLBRIDGE_HTTP_HOST", value_name = "NAME", value_delimiter = ',')]
    http_host: Vec<String>,
}

impl NodeOptions {
    /// Reads the descriptor.
    pub fn load_descriptor(&self) -> anyhow::Result<Descriptor> {
        Ok(Descriptor::load(&self.stream)?)
    }

    /// Binds the sockets, starts the service thread, and prints the URL of the node's page.
    pub fn start_node(
        &self,
        config: PeerConfig,
        default_udp_port: u16,
    ) -> anyhow::Result<(Node, Service)> {
        let listen = self.listen.unwrap_or((Ipv6Addr::UNSPECIFIED, default_udp_port).into());
        let socket = UdpSocket::bind(listen)
            .with_context(|| format!("cannot bind UDP address {listen}; set --listen"))?;
        if config.role == Role::Origin && !socket.has_large_buffers() {
            tracing::warn!(
                "set net.core.rmem_max and wmem_max to 4194304 to avoid loss under load"
            );
        }
        let udp_address = socket.get_local_address();
        let http = self.http.unwrap_or((Ipv4Addr::LOCALHOST, get_http_port(config.role)).into());
        let node = Node::new(config, socket).context("cannot create the node")?;

        let service_config = ServiceConfig {
            http_address: Some(http),
            http_host_names: self.http_host.clone(),
            drain_on_signal: true,
        };
        let service = Service::start(node.get_handle(), service_config)
            .with_context(|| format!("cannot serve HTTP on {http}; set --http"))?;
        let http_address = service.get_http_address().unwrap_or(http);
        if !http.ip().is_loopback() {
            tracing::warn!(%http_address, "other hosts can read the HTTP interface");
        }
        tracing::info!(%udp_address, %http_address, "started");
        print_line(format_args!("http://{http_address}/"))?;
        Ok((node, service))
    }

    /// Runs an origin or a viewer until it stops.
    pub fn run_node(&self, config: PeerConfig, default_udp_port: u16) -> anyhow::Result<()> {
        let (node, service) = self.start_node(config, default_udp_port)?;
        let result = node.run();
        service.wait_until_finished();
        result.context("the socket failed")
    }
}

fn get_http_port(role: Role) -> u16 {
    match role {
        Role::Viewer => 7480,
        Role::Origin => 7481,
        Role::Publisher { .. } => 7482,
    }
}

/// Parses a rate such as `800`, which is in kbit/s, `800kbit`, `2.5Mbit/s` or `1gbps`.
pub fn parse_rate(text: &str) -> Result<Bitrate, &'static str> {
    let unit_start = text.find(char::is_alphabetic).unwrap_or(text.len());
    let (number, unit) = text.split_at(unit_start);
    // A capital B stands for bytes, except in `Bit`, so the case of that letter is significant.
    let unit =
        unit.trim().replace("Bit", "bit").replace('K', "k").replace('M', "m").replace('G', "g");
    let unit_bps = match unit.trim_end_matches("/s") {
        "" | "kbit" | "kbps" => Some(1e3),
        "mbit" | "mbps" => Some(1e6),
        "gbit" | "gbps" => Some(1e9),
        _ => None,
    };
    (number.trim().parse::<f64>().ok().zip(unit_bps))
        .map(|(number, unit_bps)| Bitrate::from_bps((number * unit_bps).round() as u64))
        .filter(|rate| rate.as_kbps() > 0)
        .ok_or("expected a rate of at least 1 kbit/s, such as 800kbit or 2.5Mbit")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_in_bits_and_ambiguous_units_are_refused() {
        for text in ["2500", "2500kbit", "2.5Mbit/s", "2.5 MBit/s", " 2.5 Mbps ", "0.0025gbit"] {
            assert_eq!(parse_rate(text), Ok(Bitrate::from_kbps(2500)), "{text}");
        }
        for text in ["", "0", "-5", "2MB", "2MBps", "2M", "2,5mbit", "inf", "NaN"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }
}

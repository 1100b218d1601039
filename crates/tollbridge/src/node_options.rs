//! What `publish`, `origin`, `relay` and `view` have in common.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use tollbridge_node::files::{Descriptor, HostPort, UpdateStore};
use tollbridge_node::{
    ControlCredential, Node, OriginResolver, ServerNames, Service, ServiceConfig, UdpSocket,
};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{PeerConfig, Role};

use crate::output::print_line_with_timeout;
use crate::state_directory::{format_key_prefix, get_state_directory};
use crate::stream_files::derive_session_key;

/// The flags of every node.
#[derive(Debug, clap::Args)]
pub struct NodeOptions {
    /// The stream: a descriptor file or a tollbridge:// URL
    #[arg(env = "TOLLBRIDGE_STREAM", value_hint = clap::ValueHint::FilePath, hide_env_values = true)]
    pub stream: String,
    /// A TOML file of settings, which flags and environment variables override
    #[arg(long, env = "TOLLBRIDGE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The UDP address [default: all addresses, on an origin's port in the descriptor, 7410 for a
    /// relay, or any port]
    #[arg(long, env = "TOLLBRIDGE_LISTEN", value_name = "HOST:PORT")]
    listen: Option<HostPort>,
    /// The HTTP address; port 0 is any port [default: 127.0.0.1, on port 7480 for a viewer, 7481
    /// for an origin, 7482 for the publisher and 7484 for a relay]
    #[arg(long, env = "TOLLBRIDGE_HTTP", value_name = "HOST:PORT")]
    http: Option<HostPort>,
    /// A host name that HTTP clients may use, besides localhost and IP addresses
    #[arg(long, env = "TOLLBRIDGE_HTTP_HOST", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = parse_host_name)]
    http_host: Vec<String>,
}

impl NodeOptions {
    /// Reads the descriptor, and applies the stored update if that is newer.
    pub fn load_descriptor(&self) -> anyhow::Result<Descriptor> {
        let mut descriptor = Descriptor::load(&self.stream)?;
        if let Some(update) = open_update_store(&descriptor).load_update() {
            descriptor.apply_update(&update)?;
        }
        Ok(descriptor)
    }

    /// Returns the address to serve HTTP on.
    pub fn find_http_address(&self, role: Role) -> anyhow::Result<SocketAddr> {
        let default = (Ipv4Addr::LOCALHOST, get_http_port(role)).into();
        find_local_address(self.http.as_ref(), default).context("--http")
    }

    /// Returns the UDP address to bind.
    pub fn find_listen_address(&self, default_port: u16) -> anyhow::Result<SocketAddr> {
        let default = (Ipv6Addr::UNSPECIFIED, default_port).into();
        find_local_address(self.listen.as_ref(), default).context("--listen")
    }

    /// Binds the sockets, starts the service thread, and prints the URL of the node's page.
    pub fn start_node(
        &self,
        config: PeerConfig,
        default_udp_port: u16,
        server_names: ServerNames,
    ) -> anyhow::Result<(Node, Service)> {
        self.start_node_with_service(
            config,
            default_udp_port,
            ServiceConfig { server_names, ..Default::default() },
        )
    }

    /// Like [`start_node`](Self::start_node), with the names, the limits' store and any control
    /// credential of `service`.
    pub fn start_node_with_service(
        &self,
        config: PeerConfig,
        default_udp_port: u16,
        service: ServiceConfig,
    ) -> anyhow::Result<(Node, Service)> {
        let listen = self.find_listen_address(default_udp_port)?;
        let socket = UdpSocket::bind(listen)
            .with_context(|| format!("cannot bind UDP address {listen}; set --listen"))?;
        if config.role.is_open_server() && !socket.has_large_buffers() {
            tracing::warn!(
                "set net.core.rmem_max and wmem_max to 4194304 to avoid loss under load"
            );
        }
        let udp_address = socket.get_local_address();
        let http = self.find_http_address(config.role)?;
        let keys = [config.descriptor.verifying_key.0, derive_session_key(config.secret_key.0).0];
        let file_name = format!("revoked-{}.txt", keys.map(format_key_prefix).join("-"));
        let credential = ControlCredential::derive_from_key(&config.secret_key);
        let mut node = Node::new(config, socket).context("cannot create the node")?;
        node.open_revocation_store(get_state_directory().join(file_name))?;

        let own_name = self.http.as_ref().and_then(HostPort::get_host_name).map(String::from);
        let service_config = ServiceConfig {
            http_address: Some(http),
            http_host_names: self.http_host.iter().cloned().chain(own_name).collect(),
            control_credential: service.control_credential.or(Some(credential)),
            drain_on_signal: true,
            ..service
        };
        let service = Service::start(node.get_handle(), service_config)
            .with_context(|| format!("cannot serve HTTP on {http}; set --http"))?;
        let http_address = service.get_http_address().unwrap_or(http);
        if !http.ip().is_loopback() {
            tracing::warn!(%http_address, "other hosts can read the HTTP interface");
        }
        tracing::info!(%udp_address, %http_address, "started");
        print_line_with_timeout(format!("http://{http_address}/"));
        Ok((node, service))
    }
}

/// Starts to resolve the origins of `descriptor`, and to save the updates that replace them.
pub fn start_resolver(descriptor: &Descriptor) -> OriginResolver {
    let mut resolver = OriginResolver::start(descriptor);
    resolver.set_update_store(open_update_store(descriptor));
    resolver
}

/// Returns the store in which this host's nodes keep the stream's newest update.
pub fn open_update_store(descriptor: &Descriptor) -> UpdateStore {
    let key = descriptor.verifying_key.0;
    let path = get_state_directory().join(format!("update-{}.txt", format_key_prefix(key)));
    UpdateStore::new(path, VerifyingKey(key))
}

/// Runs an origin, a relay or a viewer until it stops.
pub fn run_node(node: Node, service: Service, resolver: OriginResolver) -> anyhow::Result<()> {
    resolver.forward_changes(node.get_handle())?;
    let result = node.run();
    service.wait_until_finished();
    result.context("the socket failed")
}

/// Accepts a scraper's target too. Its port is dropped, since only the name of `Host` is compared.
fn parse_host_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim();
    let is_literal = name.trim_matches(['[', ']']).parse::<Ipv6Addr>().is_ok();
    match name.parse() {
        Ok(HostPort::Named(name, _)) => Ok(name),
        Err(_) if !is_literal && name.contains([' ', ':', '/', '*']) => {
            Err("expected a host name, such as origin.example")
        }
        _ => Ok(name.into()),
    }
}

fn find_local_address(flag: Option<&HostPort>, default: SocketAddr) -> anyhow::Result<SocketAddr> {
    flag.map_or(Ok(default), |address| {
        address.find_local_address().with_context(|| format!("cannot listen on {address}"))
    })
}

/// Returns the default HTTP port of `role`.
pub fn get_http_port(role: Role) -> u16 {
    match role {
        Role::Viewer => 7480,
        Role::Origin => 7481,
        Role::Publisher { .. } => 7482,
        Role::Relay => 7484,
    }
}

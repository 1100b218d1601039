//! `tollbridge max-upload`.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use tollbridge_node::files::HostPort;
use tollbridge_node::quantity::parse_rate_setting;

use crate::node_options::get_http_port;
use crate::output::print_line;
use crate::stream_files::read_control_credential;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const NO_LIMIT: &str = "none";
const EXAMPLES: &str = "\
Examples:
  tollbridge max-upload 900Mbit --key match/origin-0.key
  tollbridge max-upload none --key relay.credential --http 127.0.0.1:7484";

/// Change the --max-upload of a running origin or relay on this host, until its next start
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The highest rate to send at, such as 900Mbit, or `none` for the measured uplink
    rate: String,
    /// The origin's secret key, or the relay's credential file
    #[arg(long, env = "TOLLBRIDGE_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The server's --http address [default: 127.0.0.1, on port 7481 for an origin and 7484 for a relay]
    #[arg(long, env = "TOLLBRIDGE_HTTP", value_name = "HOST:PORT")]
    http: Option<HostPort>,
}

/// Sends the limit, and prints the one that the server has applied.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let rate = (arguments.rate != NO_LIMIT).then(|| parse_rate_setting(&arguments.rate));
    let kbps = rate.transpose().context("<RATE>")?.map(|rate| rate.as_kbps());
    let (credential, role) = read_control_credential(&arguments.key)?;
    let address = arguments
        .http
        .unwrap_or(HostPort::Literal((Ipv4Addr::LOCALHOST, get_http_port(role)).into()));
    // A proxy from the environment must not see the credential.
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent = config.timeout_global(Some(REQUEST_TIMEOUT)).build().new_agent();
    let mut response = (agent.patch(format!("http://{address}/limits")))
        .header("Authorization", credential.format_header_value())
        .content_type("application/json")
        .send(serde_json::json!({ "max_upload_kbps": kbps }).to_string())
        .with_context(|| format!("no origin or relay answers at {address}; set --http"))?;
    let (status, body) = (response.status(), response.body_mut().read_to_string()?);
    ensure!(status.is_success(), "{address} answered {status}: {}", body.trim());
    print_line(
        kbps.map_or("max_upload: none".into(), |kbps| format!("max_upload: {kbps} kbit/s")),
    )?;
    Ok(ExitCode::SUCCESS)
}

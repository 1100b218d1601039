//! Where a feed comes from, and who may send it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;

use subtle::ConstantTimeEq;

use super::EncoderError;

/// The lengths that libsrt accepts for a passphrase. They apply to stream keys too.
const SECRET_LENGTHS: RangeInclusive<usize> = 10..=79;
const DEFAULT_RTMP_PORT: u16 = 1935;
const SENDER_OPTION: &str = "sender=";

/// The origin of a feed. It parses from `test`, a file path, or `SCHEME://[ADDRESS]:PORT`, where
/// the address defaults to 127.0.0.1. The URL that the sender is given also parses, unless it holds
/// a secret.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Source {
    /// A generated moving picture with a clock, and a flash and a beep every second.
    TestPattern,
    /// A media file, played in real time.
    File(PathBuf),
    /// An SRT listener for MPEG-TS.
    Srt(SocketAddr),
    /// An RTMP server, for any application name: `rtmp://ADDRESS[:PORT][/APPLICATION]`.
    Rtmp(SocketAddr),
    /// A listener for MPEG-TS in plain UDP datagrams: `udp://ADDRESS:PORT[?sender=ADDRESS]`.
    Udp {
        /// The local address.
        address: SocketAddr,
        /// The only address to accept datagrams from.
        sender: Option<IpAddr>,
    },
}

impl Source {
    /// Refuses a listener that an unauthenticated host could send a feed to.
    pub(super) fn validate_access(&self, secret: Option<&Secret>) -> Result<(), EncoderError> {
        let problem = match (self, secret) {
            (Self::Srt(address) | Self::Rtmp(address), None) if !address.ip().is_loopback() => {
                "is not on loopback, so it requires a passphrase or stream key"
            }
            (Self::Srt(_) | Self::Rtmp(_), Some(secret))
                if !SECRET_LENGTHS.contains(&secret.0.len()) =>
            {
                "requires a passphrase or stream key of 10 to 79 bytes"
            }
            (Self::Udp { .. }, Some(_)) => "cannot check a passphrase; use srt:// instead",
            (Self::Udp { address, sender }, None) if !is_trusted_udp(address.ip(), *sender) => {
                "cannot authenticate its sender: use srt://, or a private unicast address with \
                 ?sender=ADDRESS on a trusted network"
            }
            _ => return Ok(()),
        };
        Err(EncoderError::InvalidSource(format!("{self} {problem}")))
    }
}

fn is_trusted_udp(address: IpAddr, sender: Option<IpAddr>) -> bool {
    address.is_loopback() || (is_private(address) && sender.is_some_and(is_private))
}

fn is_private(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_private() || address.is_link_local(),
        IpAddr::V6(address) => address.is_unique_local() || address.is_unicast_link_local(),
    }
}

impl FromStr for Source {
    type Err = EncoderError;

    /// The errors do not quote `text`, because a URL copied from an encoder may hold a secret.
    fn from_str(text: &str) -> Result<Self, EncoderError> {
        let build_error = |problem: &str| EncoderError::InvalidSource(problem.into());
        let Some((scheme, location)) = text.trim().split_once("://") else {
            return Ok(if text == "test" { Self::TestPattern } else { Self::File(text.into()) });
        };
        let (location, query) = location.split_once('?').unwrap_or((location, ""));
        let (authority, path) = location.split_once('/').unwrap_or((location, ""));
        let path = path.trim_end_matches('/');
        let scheme = scheme.to_ascii_lowercase();
        let default_port = (scheme == "rtmp").then_some(DEFAULT_RTMP_PORT);
        let address = parse_address(authority, default_port)
            .ok_or_else(|| build_error("expected SCHEME://IP_ADDRESS:PORT"));
        // The packet size is a setting of the sender, and a listener accepts any.
        let options: Vec<_> = (query.split('&'))
            .filter(|option| !option.is_empty() && !option.starts_with("pkt_size="))
            .collect();
        match (scheme.as_str(), path, options.as_slice()) {
            // One path segment is the application name. A second one would be the stream key.
            ("rtmp", _, []) if !path.contains('/') => Ok(Self::Rtmp(address?)),
            ("rtmp", ..) => Err(build_error(
                "an rtmp:// URL must end with the application name, as in /live; the stream key \
                 belongs in the ingest secret file, since other users can read a command line",
            )),
            ("srt", "", [] | ["mode=listener" | "mode=caller"]) => Ok(Self::Srt(address?)),
            ("srt", ..) => Err(build_error(
                "an srt:// URL takes no path, and only the options mode and pkt_size; the \
                 passphrase belongs in the ingest secret file, and other options in the sender's URL",
            )),
            ("udp", "", []) => Ok(Self::Udp { address: address?, sender: None }),
            ("udp", "", [option]) if option.starts_with(SENDER_OPTION) => {
                let sender = option[SENDER_OPTION.len()..]
                    .parse()
                    .map_err(|_| build_error("the value of ?sender= must be an IP address"))?;
                Ok(Self::Udp { address: address?, sender: Some(sender) })
            }
            ("udp", ..) => Err(build_error(
                "a udp:// URL takes no path, and only the options sender and pkt_size",
            )),
            _ => Err(build_error("the URL scheme must be srt, rtmp or udp")),
        }
    }
}

fn parse_address(text: &str, default_port: Option<u16>) -> Option<SocketAddr> {
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok()?),
        None => (text, default_port?),
    };
    if host.is_empty() || host.eq_ignore_ascii_case("localhost") {
        return Some((Ipv4Addr::LOCALHOST, port).into());
    }
    format!("{host}:{port}").parse().ok()
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::TestPattern => write!(formatter, "test"),
            Self::File(path) => write!(formatter, "{}", path.display()),
            Self::Srt(address) => write!(formatter, "srt://{address}"),
            Self::Rtmp(address) => write!(formatter, "rtmp://{address}"),
            Self::Udp { address, sender: None } => write!(formatter, "udp://{address}"),
            Self::Udp { address, sender: Some(sender) } => {
                write!(formatter, "udp://{address}?sender={sender}")
            }
        }
    }
}

/// An SRT passphrase or RTMP stream key. It is never logged or passed to a child process.
#[derive(Clone)]
pub struct Secret(String);

impl Secret {
    /// Takes `text` without a byte order mark or surrounding whitespace, as a file may have.
    pub fn new(text: String) -> Self {
        Self(text.trim_start_matches('\u{feff}').trim().to_owned())
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// Compares in constant time.
    pub(super) fn is_equal_to(&self, candidate: &str) -> bool {
        self.as_bytes().ct_eq(candidate.as_bytes()).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn validate_url(url: &str, secret: Option<&str>) -> Result<(), EncoderError> {
        url.parse::<Source>()?.validate_access(secret.map(|text| Secret::new(text.into())).as_ref())
    }

    #[test]
    fn address_defaults_to_loopback() {
        for url in ["srt://:9000", "SRT://localhost:9000/", " srt://127.0.0.1:9000\r\n"] {
            assert_eq!(url.parse::<Source>().unwrap().to_string(), "srt://127.0.0.1:9000");
        }
    }

    #[test]
    fn url_of_the_sender_parses_to_the_listener() {
        for (url, expected) in [
            ("rtmp://127.0.0.1:1935/live", "rtmp://127.0.0.1:1935"),
            ("RTMP://LOCALHOST/live/", "rtmp://127.0.0.1:1935"),
            ("rtmp://[::1]/app", "rtmp://[::1]:1935"),
            ("rtmp://:1936", "rtmp://127.0.0.1:1936"),
            ("srt://127.0.0.1:9000?mode=caller&pkt_size=1316", "srt://127.0.0.1:9000"),
            ("udp://127.0.0.1:5000?pkt_size=1316", "udp://127.0.0.1:5000"),
            ("udp://:5000/?pkt_size=188&sender=10.0.0.2", "udp://127.0.0.1:5000?sender=10.0.0.2"),
        ] {
            assert_eq!(url.parse::<Source>().unwrap().to_string(), expected);
        }
        for url in
            ["srt://127.0.0.1", "rtmp://:x/live", "udp://:5000?sender=x", "srt://:1?latency=9"]
        {
            assert!(url.parse::<Source>().is_err(), "{url}");
        }
    }

    #[test]
    fn non_loopback_listener_requires_a_secret() {
        for url in ["srt://0.0.0.0:9000", "rtmp://[::]:1935", "rtmp://192.0.2.1/0123456789"] {
            assert!(validate_url(url, None).is_err(), "{url}");
            assert!(validate_url(url, Some("short")).is_err(), "{url}");
            assert!(validate_url(url, Some("0123456789")).is_ok(), "{url}");
        }
    }

    #[test]
    fn udp_requires_loopback_or_a_private_sender() {
        assert!(validate_url("udp://:5000", None).is_ok());
        assert!(validate_url("udp://10.0.0.1:5000?sender=10.0.0.2", None).is_ok());
        assert!(validate_url("udp://:5000", Some("0123456789")).is_err());
        for url in [
            "udp://10.0.0.1:5000",
            "udp://0.0.0.0:5000?sender=10.0.0.2",
            "udp://10.0.0.1:5000?sender=192.0.2.1",
        ] {
            assert!(validate_url(url, None).is_err(), "{url}");
        }
    }

    #[test]
    fn errors_and_debug_output_omit_secrets() {
        for url in [
            "srt://:9000?passphrase=0123456789",
            "rtmp://:1935/live/0123456789",
            "rtmp://:1935/live?key=0123456789",
            "rtmp://user:0123456789@127.0.0.1/live",
        ] {
            let message = url.parse::<Source>().unwrap_err().to_string();
            assert!(!message.contains("0123456789"), "{message}");
        }
        let secret = Secret::new("\u{feff}0123456789\r\n".into());
        assert!(secret.is_equal_to("0123456789"));
        assert!(!format!("{secret:?}").contains("0123456789"));
    }
}

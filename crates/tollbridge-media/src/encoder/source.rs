//! Where a feed comes from, and who may send it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;

use subtle::ConstantTimeEq;

use super::EncoderError;

/// The lengths that libsrt accepts for a passphrase. They apply to stream keys too.
const SECRET_LENGTHS: RangeInclusive<usize> = 10..=79;
const DEFAULT_RTMP_PORT: u16 = 1935;
const LATENCIES_MS: RangeInclusive<u32> = 20..=8000;
const MAX_STREAM_ID_BYTES: usize = 512;

/// The origin of a feed. It parses from `test`, a file path, or `SCHEME://[ADDRESS]:PORT`, where
/// the address defaults to 127.0.0.1. The URL that the sender is given also parses, unless it holds
/// a secret.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Source {
    /// A generated moving picture with a clock, and a flash and a beep every second.
    TestPattern,
    /// A media file, played in real time.
    File(PathBuf),
    /// An SRT listener for MPEG-TS: `srt://ADDRESS:PORT[?latency_ms=MS]`.
    Srt {
        /// The local address.
        address: SocketAddr,
        /// The least latency. A sender can ask for more.
        latency_ms: Option<u32>,
    },
    /// An SRT caller for MPEG-TS: `srt-caller://HOST:PORT[?latency_ms=MS][&streamid=ID]`.
    SrtCaller {
        /// The `HOST:PORT` on which the sender listens.
        authority: String,
        /// The least latency. A sender can ask for more.
        latency_ms: Option<u32>,
        /// The stream to ask the sender for.
        stream_id: Option<String>,
    },
    /// An RTMP server, for any application name: `rtmp://ADDRESS[:PORT][/APPLICATION]`.
    Rtmp(SocketAddr),
    /// A receiver of MPEG-TS in UDP datagrams.
    Udp(DatagramSource),
}

/// `udp://ADDRESS:PORT[?sender=ADDRESS][&interface=ADDRESS]`, or the same with `rtp://`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatagramSource {
    /// The local address, or a multicast group.
    pub address: SocketAddr,
    /// The only address to accept datagrams from.
    pub sender: Option<IpAddr>,
    /// The address of the interface on which to join an IPv4 group. By default, it is the interface
    /// with the route to `sender`.
    pub interface: Option<Ipv4Addr>,
    /// Whether datagrams without an RTP header are ignored.
    pub requires_rtp: bool,
}

impl DatagramSource {
    fn is_trusted(&self) -> bool {
        let address = self.address.ip();
        address.is_loopback()
            || self.sender.is_some_and(|sender| {
                address.is_multicast() || (is_private(address) && is_private(sender))
            })
    }
}

impl Source {
    /// Refuses a listener that an unauthenticated host could send a feed to.
    pub(super) fn validate_access(&self, secret: Option<&Secret>) -> Result<(), EncoderError> {
        let problem = match (self, secret) {
            (Self::Srt { address, .. }, None) if !address.ip().is_loopback() => {
                "is not on loopback, so it requires a passphrase; to call a sender at that \
                 address, use srt-caller://"
            }
            (Self::Rtmp(address), None) if !address.ip().is_loopback() => {
                "is not on loopback, so it requires a stream key"
            }
            (Self::Srt { .. } | Self::SrtCaller { .. } | Self::Rtmp(_), Some(secret))
                if !SECRET_LENGTHS.contains(&secret.0.len()) =>
            {
                "requires a passphrase or stream key of 10 to 79 bytes"
            }
            (Self::Udp(_), Some(_)) => "cannot check a passphrase; use srt:// instead",
            (Self::Udp(source), None) if !source.is_trusted() => {
                "cannot authenticate its sender: use srt://, or a private address or a multicast \
                 group with ?sender=ADDRESS on a trusted network"
            }
            _ => return Ok(()),
        };
        Err(EncoderError::InvalidSource(format!("{self} {problem}")))
    }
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
        let Some((scheme, location)) = text.trim().split_once("://") else {
            return Ok(if text == "test" { Self::TestPattern } else { Self::File(text.into()) });
        };
        let (location, query) = location.split_once('?').unwrap_or((location, ""));
        let (authority, path) = location.split_once('/').unwrap_or((location, ""));
        // The packet size is a setting of the sender, and a receiver accepts any.
        let options = query
            .split('&')
            .filter(|option| !option.is_empty() && !option.starts_with("pkt_size="));
        let url = Url {
            authority,
            path: path.trim_end_matches('/'),
            options: options.map(|option| option.split_once('=').unwrap_or((option, ""))).collect(),
        };
        let result = match scheme.to_ascii_lowercase().as_str() {
            "rtmp" => url.parse_rtmp(),
            "srt" => url.parse_srt_listener(),
            "srt-caller" => url.parse_srt_caller(),
            "udp" => url.parse_datagram_source(false),
            "rtp" => url.parse_datagram_source(true),
            _ => Err("the URL scheme must be srt, srt-caller, rtmp, udp or rtp"),
        };
        result.map_err(|problem| EncoderError::InvalidSource(problem.into()))
    }
}

/// The parts of a URL after its scheme.
struct Url<'a> {
    authority: &'a str,
    path: &'a str,
    options: Vec<(&'a str, &'a str)>,
}

type ParseResult<T> = Result<T, &'static str>;

impl<'a> Url<'a> {
    fn parse_rtmp(self) -> ParseResult<Source> {
        // One path segment is the application name. A second one would be the stream key.
        if self.path.contains('/') || !self.options.is_empty() {
            return Err(
                "an rtmp:// URL must end with the application name, as in /live; the stream \
                        key belongs in the ingest secret file, since other users can read a command line",
            );
        }
        Ok(Source::Rtmp(self.parse_address(Some(DEFAULT_RTMP_PORT))?))
    }

    fn parse_srt_listener(mut self) -> ParseResult<Source> {
        // The sender's URL, with the sender's mode, also names this listener.
        self.options.retain(|option| !matches!(option, ("mode", "listener" | "caller")));
        let latency_ms = self.take_latency()?;
        self.check_remainder(
            "an srt:// URL takes no path, and only the options latency_ms, mode and pkt_size; the \
             passphrase belongs in the ingest secret file, and other options in the sender's URL",
        )?;
        Ok(Source::Srt { address: self.parse_address(None)?, latency_ms })
    }

    fn parse_srt_caller(mut self) -> ParseResult<Source> {
        let (latency_ms, stream_id) = (self.take_latency()?, self.take_option("streamid"));
        self.check_remainder(
            "an srt-caller:// URL takes no path, and only the options latency_ms and streamid; the \
             passphrase belongs in the ingest secret file",
        )?;
        if stream_id.is_some_and(|id| id.len() > MAX_STREAM_ID_BYTES) {
            return Err("the value of streamid must have at most 512 bytes");
        }
        (self.authority.rsplit_once(':'))
            .filter(|(host, port)| {
                !host.is_empty() && !host.contains('@') && port.parse::<NonZeroU16>().is_ok()
            })
            .ok_or("expected srt-caller://HOST:PORT")?;
        let stream_id = stream_id.map(String::from);
        Ok(Source::SrtCaller { authority: self.authority.into(), latency_ms, stream_id })
    }

    fn parse_datagram_source(mut self, requires_rtp: bool) -> ParseResult<Source> {
        // VLC and ffmpeg write a group as `@ADDRESS`.
        self.authority = self.authority.trim_start_matches('@');
        let sender = self.take_option("sender").map(str::parse::<IpAddr>).transpose();
        let interface = self.take_option("interface").map(str::parse).transpose();
        self.check_remainder(
            "a udp:// or rtp:// URL takes no path, and only the options sender, interface and pkt_size",
        )?;
        let address = self.parse_address(None)?;
        let is_valid_sender = |sender: IpAddr| {
            sender.is_ipv4() == address.is_ipv4()
                && !sender.is_multicast()
                && !sender.is_unspecified()
        };
        let sender = (sender.ok().filter(|sender| sender.is_none_or(is_valid_sender))).ok_or(
            "the value of sender must be a host's IP address, in the family of the source",
        )?;
        let is_ipv4_group = address.is_ipv4() && address.ip().is_multicast();
        let interface = (interface.ok().filter(|interface| interface.is_none() || is_ipv4_group))
            .ok_or(
            "the value of interface must be a local IPv4 address, and the source an IPv4 group",
        )?;
        Ok(Source::Udp(DatagramSource { address, sender, interface, requires_rtp }))
    }

    fn take_option(&mut self, name: &str) -> Option<&'a str> {
        let index = self.options.iter().position(|option| option.0 == name)?;
        Some(self.options.remove(index).1)
    }

    fn take_latency(&mut self) -> ParseResult<Option<u32>> {
        let parse_latency = |text: &str| {
            (text.parse().ok().filter(|latency_ms| LATENCIES_MS.contains(latency_ms)))
                .ok_or("the value of latency_ms must be from 20 to 8000")
        };
        self.take_option("latency_ms").map(parse_latency).transpose()
    }

    /// Fails with `problem` if there is a path, or an option that has not been taken.
    fn check_remainder(&self, problem: &'static str) -> ParseResult<()> {
        (self.path.is_empty() && self.options.is_empty()).then_some(()).ok_or(problem)
    }

    fn parse_address(&self, default_port: Option<u16>) -> ParseResult<SocketAddr> {
        parse_address(self.authority, default_port).ok_or("expected SCHEME://IP_ADDRESS:PORT")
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
            Self::Srt { address, .. } => write!(formatter, "srt://{address}"),
            Self::SrtCaller { authority, .. } => write!(formatter, "srt-caller://{authority}"),
            Self::Rtmp(address) => write!(formatter, "rtmp://{address}"),
            Self::Udp(DatagramSource { address, sender, requires_rtp, .. }) => {
                write!(formatter, "{}://{address}", if *requires_rtp { "rtp" } else { "udp" })?;
                sender.map_or(Ok(()), |sender| write!(formatter, "?sender={sender}"))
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
    fn options_of_the_contribution_paths_are_parsed_and_checked() {
        let expected = Source::SrtCaller {
            authority: "venue.example:9000".into(),
            latency_ms: Some(2000),
            stream_id: Some("#!::r=live/match,m=request".into()),
        };
        let url =
            "srt-caller://venue.example:9000?streamid=#!::r=live/match,m=request&latency_ms=2000";
        assert_eq!(url.parse::<Source>().unwrap(), expected);
        let source = "srt://:9000?latency_ms=500".parse().unwrap();
        assert!(matches!(source, Source::Srt { latency_ms: Some(500), .. }));
        let source = "rtp://@232.1.1.1:5000?interface=10.0.0.1&sender=192.0.2.1".parse().unwrap();
        let Source::Udp(source) = source else { panic!("{source:?}") };
        assert!(source.requires_rtp && source.is_trusted());
        assert_eq!(source.interface, Some(Ipv4Addr::new(10, 0, 0, 1)));
        for url in [
            "srt://:9000?latency_ms=2000000",
            "srt-caller://:9000",
            "srt-caller://venue.example",
            "udp://232.1.1.1:5000",
            "udp://232.1.1.1:5000?sender=::1",
            "udp://232.1.1.1:5000?sender=0.0.0.0",
            "udp://:5000?interface=10.0.0.1",
        ] {
            assert!(validate_url(url, None).is_err(), "{url}");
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
            "srt-caller://venue.example:9000?passphrase=0123456789",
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

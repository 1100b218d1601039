//! Authenticated, encrypted sessions over one UDP socket.
//!
//! [`Sessions`] runs Noise IK handshakes, seals and opens datagrams, replaces keys, follows address
//! changes and checks viewer tokens. It does not retransmit the caller's data or detect idle
//! peers. `docs/sessions.md` specifies the wire format and the timers.

mod access;
mod alternate_address;
mod binding;
mod budget;
mod config;
mod crypto;
mod event;
mod eviction;
mod guard;
mod handshake;
mod handshake_timeout;
mod key_exchange;
mod key_signature;
mod keys;
mod noise;
mod packet;
mod probe;
mod refusal;
mod relay_credential;
mod relocation;
mod replay;
mod responder;
mod sessions;
mod table;
mod timers;
mod token;
mod transport;
mod version;

pub(crate) use access::CREDENTIAL_BYTES;
pub(crate) use alternate_address::ALTERNATE_CLAIM_INTERVAL;
pub use config::{InboundPolicy, MAX_WORKER_COUNT, SessionConfig, SessionLimits};
pub use crypto::{INITIATION_OVERHEAD_BYTES, Mac, RESPONSE_OVERHEAD_BYTES, SessionCrypto};
pub use event::{CloseReason, DropReason, HandshakeCounters, SessionEvent};
pub use key_exchange::{KeyExchange, KeyExchangeResult, MAX_INITIATION_AGE};
pub use keys::{Contact, PublicKey, SecretKey};
pub use packet::BOUND_TYPE;
pub use probe::ProbeAnswer;
pub use refusal::{FeedTime, OriginRefusal};
pub(crate) use relay_credential::verify_relay_proof;
pub use relay_credential::{ParseCredentialError, RelayCredential};
pub use replay::ReplayWindow;
pub use sessions::{Sender, Sessions};
pub use table::SessionId;
pub(crate) use token::verify_statement;
pub use token::{ParseTokenError, TokenId, ViewerToken};

/// Bytes before the plaintext of a transport packet.
pub const HEADER_BYTES: usize = 8;
/// Bytes after the plaintext of a transport packet.
pub const TAG_BYTES: usize = 16;
/// Bytes that a session adds to each datagram.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
pub use version::WIRE_VERSION;

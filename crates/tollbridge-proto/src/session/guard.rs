//! Defences that keep no state per remote peer: `mac1`, cookies, rate limits and reset tokens.

use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::packet::Initiation;
use super::{DropReason, Mac, PublicKey, SessionConfig, SessionCrypto, SessionLimits};
use crate::stream::VerifyingKey;
use crate::{Duration, Instant};

/// A cookie is valid in the epoch of its creation and in the next one.
const COOKIE_EPOCH: Duration = Duration::from_secs(5);
/// The interval over which initiations are counted.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// A burst of packets for one unknown index gets one reset in this interval.
const RESET_INTERVAL: Duration = Duration::from_millis(100);
const RECENT_RESET_COUNT: usize = 8;

/// The decision on an initiation, made before any public-key operation.
pub(super) enum Admission {
    Accept,
    RequireCookie(Mac),
}

/// Filters packets from unknown senders.
pub(super) struct Guard<S> {
    local_key: PublicKey,
    stream_key: VerifyingKey,
    limits: SessionLimits,
    cookie_key: Zeroizing<[u8; 32]>,
    /// Derived from the static key, so that it is the same after a restart.
    reset_key: Zeroizing<Mac>,
    rate_interval_end: Instant,
    initiation_count: u32,
    /// A direct-mapped cache of reset tokens, each with the earliest time to send it again.
    recent_resets: [(u64, Instant); RECENT_RESET_COUNT],
    suite: PhantomData<S>,
}

impl<S: SessionCrypto> Guard<S> {
    pub fn new(config: &SessionConfig, local_key: PublicKey, cookie_key: [u8; 32]) -> Self {
        let reset_key =
            S::compute_mac(&config.secret_key.0, &[b"tollbridge reset 1", &config.stream_key.0]);
        Self {
            local_key,
            stream_key: config.stream_key,
            limits: config.limits,
            cookie_key: cookie_key.into(),
            reset_key: reset_key.into(),
            rate_interval_end: Instant::ZERO,
            initiation_count: 0,
            recent_resets: Default::default(),
            suite: PhantomData,
        }
    }

    /// Returns `mac1`, which proves that the sender knows the stream and `responder_key`.
    pub fn compute_mac1(&self, responder_key: &PublicKey, authenticated_bytes: &[u8]) -> Mac {
        let label = b"tollbridge mac1 1";
        S::compute_mac(&responder_key.0, &[label, &self.stream_key.0, authenticated_bytes])
    }

    /// Returns `mac2`, which proves that the sender received `cookie`.
    pub fn compute_mac2(cookie: &Mac, mac1: &Mac) -> Mac {
        S::compute_mac(cookie, &[mac1])
    }

    pub fn verify_mac1(&self, initiation: &Initiation<'_>) -> Result<(), DropReason> {
        let expected = self.compute_mac1(&self.local_key, initiation.authenticated_bytes);
        let is_valid = bool::from(expected.ct_eq(&initiation.reference.mac1));
        is_valid.then_some(()).ok_or(DropReason::AuthenticationFailed)
    }

    /// Applies the rate limits. They ignore the IP address, which many viewers may share.
    pub fn admit_initiation(
        &mut self,
        now: Instant,
        source: SocketAddr,
        initiation: &Initiation<'_>,
    ) -> Result<Admission, DropReason> {
        if now >= self.rate_interval_end {
            self.rate_interval_end = now + RATE_INTERVAL;
            self.initiation_count = 0;
        }
        if self.initiation_count >= self.limits.cookie_threshold {
            let epoch = now.as_micros() / COOKIE_EPOCH.as_micros();
            let cookie = compute_address_mac::<S>(&*self.cookie_key, epoch, source);
            let is_proven = |cookie: &Mac| -> bool {
                Self::compute_mac2(cookie, &initiation.reference.mac1)
                    .ct_eq(&initiation.mac2)
                    .into()
            };
            let previous_epoch = epoch.wrapping_sub(1);
            if !is_proven(&cookie)
                && !is_proven(&compute_address_mac::<S>(&*self.cookie_key, previous_epoch, source))
            {
                return Ok(Admission::RequireCookie(cookie));
            }
        }
        if self.initiation_count >= self.limits.max_initiation_rate {
            return Err(DropReason::Overloaded);
        }
        self.initiation_count += 1;
        Ok(Admission::Accept)
    }

    /// Returns the token that resets the session of `remote_address` with `local_index`.
    ///
    /// Indices are guessable and reused. Without the address in the MAC, anyone could collect the
    /// token of an index while it is unused, and reset its next session.
    pub fn compute_reset_token(&self, local_index: u32, remote_address: SocketAddr) -> u64 {
        let mac = compute_address_mac::<S>(&*self.reset_key, local_index.into(), remote_address);
        (u128::from_be_bytes(mac) >> 64) as u64
    }

    /// Returns whether a reset with `token` may be sent at `now`, and records it if so.
    pub fn admit_reset(&mut self, now: Instant, token: u64) -> bool {
        let entry = &mut self.recent_resets[token as usize % RECENT_RESET_COUNT];
        let is_admitted = entry.0 != token || now >= entry.1;
        if is_admitted {
            *entry = (token, now + RESET_INTERVAL);
        }
        is_admitted
    }
}

fn compute_address_mac<S: SessionCrypto>(key: &[u8], number: u64, address: SocketAddr) -> Mac {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    };
    S::compute_mac(key, &[&number.to_be_bytes(), &octets, &address.port().to_be_bytes()])
}

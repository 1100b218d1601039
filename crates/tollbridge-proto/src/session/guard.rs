//! Defences that keep no state per remote peer: `mac1`, cookies and reset tokens.

use std::marker::PhantomData;

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::budget::Proof;
use super::packet::Initiation;
use super::{DropReason, Mac, PublicKey, SecretKey, SessionConfig, SessionCrypto};
use crate::stream::VerifyingKey;
use crate::{Duration, Instant, Locator};

/// A cookie is valid in the epoch of its creation and in the next one.
pub(super) const COOKIE_EPOCH: Duration = Duration::from_secs(5);
/// A burst of packets for one unknown index gets one reset in this interval.
const RESET_INTERVAL: Duration = Duration::from_millis(100);
const RECENT_RESET_COUNT: usize = 8;

/// Filters packets from unknown senders.
pub(super) struct Guard<S> {
    local_key: PublicKey,
    stream_key: VerifyingKey,
    /// At a publisher, the feed key.
    feed_key: Option<SecretKey>,
    /// At an origin, the cookie that only it and the publishers can compute.
    feed_cookie: Option<Zeroizing<Mac>>,
    cookie_key: Zeroizing<[u8; 32]>,
    /// Derived from the static key, so that it is the same after a restart.
    reset_key: Zeroizing<Mac>,
    /// A direct-mapped cache of reset tokens, each with the earliest time to send it again.
    recent_resets: [(u64, Instant); RECENT_RESET_COUNT],
    suite: PhantomData<S>,
}

impl<S: SessionCrypto> Guard<S> {
    pub fn new(config: &SessionConfig, local_key: PublicKey, cookie_key: [u8; 32]) -> Self {
        let reset_key =
            S::compute_mac(&config.secret_key.0, &[b"tollbridge reset 1", &config.stream_key.0]);
        let is_publisher = config.shared_key == Some(local_key);
        let feed_cookie = (config.shared_key)
            .filter(|_| !is_publisher && config.exempt_keys.contains(&local_key))
            .and_then(|feed_key| derive_feed_cookie::<S>(&config.secret_key, &feed_key));
        Self {
            local_key,
            stream_key: config.stream_key,
            feed_key: is_publisher.then(|| config.secret_key.clone()),
            feed_cookie: feed_cookie.map(Zeroizing::new),
            cookie_key: cookie_key.into(),
            reset_key: reset_key.into(),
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

    pub fn verify_mac1(&self, authenticated_bytes: &[u8], mac1: &Mac) -> Result<(), DropReason> {
        let expected = self.compute_mac1(&self.local_key, authenticated_bytes);
        bool::from(expected.ct_eq(mac1)).then_some(()).ok_or(DropReason::AuthenticationFailed)
    }

    /// Returns the cookie that proves that its holder receives at `locator`.
    pub fn compute_cookie(&self, now: Instant, locator: Locator) -> Mac {
        let epoch = now.as_micros() / COOKIE_EPOCH.as_micros();
        compute_locator_mac::<S>(&*self.cookie_key, epoch, locator)
    }

    /// At a publisher, returns the cookie that proves the feed key to the origin `origin_key`.
    pub fn compute_feed_cookie(&self, origin_key: &PublicKey) -> Option<Mac> {
        derive_feed_cookie::<S>(self.feed_key.as_ref()?, origin_key)
    }

    pub fn is_publisher(&self) -> bool {
        self.feed_key.is_some()
    }

    /// Returns whether `initiation` has the `mac2` of a publisher.
    pub fn has_feed_cookie(&self, initiation: &Initiation<'_>) -> bool {
        self.feed_cookie.as_ref().is_some_and(|cookie| Self::has_cookie(initiation, cookie))
    }

    pub fn verify_mac2(&self, now: Instant, source: Locator, initiation: &Initiation<'_>) -> Proof {
        let is_proven_at = |time| Self::has_cookie(initiation, &self.compute_cookie(time, source));
        if initiation.mac2 == Mac::default() {
            Proof::None
        } else if self.has_feed_cookie(initiation) {
            Proof::Feed
        } else if is_proven_at(now) || is_proven_at(now - COOKIE_EPOCH) {
            Proof::Address
        } else {
            Proof::None
        }
    }

    fn has_cookie(initiation: &Initiation<'_>, cookie: &Mac) -> bool {
        Self::compute_mac2(cookie, &initiation.reference.mac1).ct_eq(&initiation.mac2).into()
    }

    /// Returns the token that resets the session of `remote_locator` with `local_index`.
    ///
    /// Indices are guessable and reused. Without the address in the MAC, anyone could collect the
    /// token of an index while it is unused, and reset its next session.
    pub fn compute_reset_token(&self, local_index: u32, remote_locator: Locator) -> u64 {
        let mac = compute_locator_mac::<S>(&*self.reset_key, local_index.into(), remote_locator);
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

/// Noise encrypts the initiator's key, so a publisher needs another proof to skip the queue.
fn derive_feed_cookie<S: SessionCrypto>(
    secret_key: &SecretKey,
    remote_key: &PublicKey,
) -> Option<Mac> {
    let secret = Zeroizing::new(S::derive_shared_secret(secret_key, remote_key)?);
    Some(S::compute_mac(&*secret, &[b"tollbridge feed cookie 1"]))
}

fn compute_locator_mac<S: SessionCrypto>(key: &[u8], number: u64, locator: Locator) -> Mac {
    S::compute_mac(key, &[&number.to_be_bytes(), &locator.to_bytes()])
}

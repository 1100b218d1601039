//! Decides which remote keys may have a session, and until when.

use super::token::verify_credential;
use super::{PublicKey, SessionConfig};
use crate::stream::{StreamCrypto, VerifyingKey};
use crate::{Duration, Instant};

/// The holder's public key, the expiry, the issuer's signature and the holder's signature.
pub(super) const CREDENTIAL_BYTES: usize = 32 + 8 + 64 + 64;

/// A smaller correction of the Unix time is ignored, because a correction reschedules every timer.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// The access policy of one stream.
pub(super) struct AccessControl {
    stream_key: VerifyingKey,
    token_key: Option<VerifyingKey>,
    exempt_keys: Vec<PublicKey>,
    /// Empty on an open stream. All zero for a node without a token, so that initiations and
    /// responses have payloads of one size.
    local_credential: Vec<u8>,
    /// An instant and the Unix time at that instant.
    clock: Option<(Instant, Duration)>,
}

impl AccessControl {
    pub fn new<S: StreamCrypto>(config: &SessionConfig, local_key: &PublicKey) -> Self {
        let local_credential = match (&config.token_key, &config.token) {
            (None, _) => Vec::new(),
            (Some(_), None) => vec![0; CREDENTIAL_BYTES],
            (Some(_), Some(token)) => token.create_credential::<S>(local_key),
        };
        Self {
            stream_key: config.stream_key,
            token_key: config.token_key,
            exempt_keys: config.exempt_keys.clone(),
            local_credential,
            clock: None,
        }
    }

    pub fn set_exempt_keys(&mut self, exempt_keys: Vec<PublicKey>) {
        self.exempt_keys = exempt_keys;
    }

    pub fn is_exempt(&self, remote_key: &PublicKey) -> bool {
        self.exempt_keys.contains(remote_key)
    }

    pub fn get_local_credential(&self) -> &[u8] {
        &self.local_credential
    }

    /// Sets the clock, and returns whether deadlines changed.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) -> bool {
        let is_accurate = self.clock.is_some_and(|(instant, reference)| {
            let predicted = reference + (now - instant);
            predicted.max(unix_time) - predicted.min(unix_time) < CLOCK_TOLERANCE
        });
        if !is_accurate {
            self.clock = Some((now, unix_time));
        }
        !is_accurate && self.token_key.is_some()
    }

    /// Returns whether a decision on `remote_key` is possible: it is exempt, or the time is known.
    pub fn can_decide(&self, remote_key: &PublicKey) -> bool {
        self.clock.is_some() || self.get_required_token_key(remote_key).is_none()
    }

    /// Returns the Unix time until which `remote_key` is authorized, if that is after `now`.
    pub fn authorize_key<S: StreamCrypto>(
        &self,
        now: Instant,
        remote_key: &PublicKey,
        credential: &[u8],
    ) -> Option<Duration> {
        let Some(token_key) = self.get_required_token_key(remote_key) else {
            return Some(Duration::MAX);
        };
        verify_credential::<S>(credential, token_key, &self.stream_key, remote_key)
            .filter(|&expiry| now < self.get_deadline(expiry))
    }

    /// Converts `expiry` from Unix time. A finite expiry has passed while the time is unknown.
    pub fn get_deadline(&self, expiry: Duration) -> Instant {
        match self.clock {
            _ if expiry == Duration::MAX => Instant::NEVER,
            Some((instant, unix_time)) => instant + (expiry - unix_time),
            None => Instant::ZERO,
        }
    }

    fn get_required_token_key(&self, remote_key: &PublicKey) -> Option<&VerifyingKey> {
        self.token_key.as_ref().filter(|_| !self.is_exempt(remote_key))
    }
}

//! Decides which remote keys may have a session, and until when.

use super::relay_credential::verify_relay_proof;
use super::token::verify_credential;
use super::{PublicKey, SessionConfig, TokenId, ViewerToken};
use crate::stream::{StreamCrypto, VerifyingKey};
use crate::{Duration, Instant};

/// The holder's public key, the expiry, the issuer's signature and the holder's signature.
pub(crate) const CREDENTIAL_BYTES: usize = 32 + 8 + 64 + 64;

/// A smaller correction of the Unix time is ignored, because a correction reschedules every timer.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// The token by which a remote key has a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Authorization {
    pub token: Option<TokenId>,
    /// A relay's credential, which no device claims.
    pub relay: Option<TokenId>,
    /// The Unix time at which the session ends.
    pub expiry: Duration,
}

impl Authorization {
    /// That of a key which needs no token.
    pub const EXEMPT: Self = Self { token: None, relay: None, expiry: Duration::MAX };
}

/// Checks the signatures of credentials. It is `Copy`, so that a worker thread can do so.
#[derive(Clone, Copy)]
pub(super) struct CredentialVerifier {
    stream_key: VerifyingKey,
    token_key: Option<VerifyingKey>,
}

impl CredentialVerifier {
    /// Returns the token of `credential`, if it is valid for `remote_key`.
    pub fn verify_credential<S: StreamCrypto>(
        &self,
        remote_key: &PublicKey,
        credential: &[u8],
    ) -> Option<Authorization> {
        verify_credential::<S>(credential, self.token_key.as_ref()?, &self.stream_key, remote_key)
            .or_else(|| {
                let (id, expiry) =
                    verify_relay_proof::<S>(credential, &self.stream_key, remote_key)?;
                Some(Authorization { token: None, relay: Some(id), expiry })
            })
    }
}

/// The access policy of one stream.
pub(super) struct AccessControl {
    verifier: CredentialVerifier,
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
            verifier: CredentialVerifier {
                stream_key: config.stream_key,
                token_key: config.token_key,
            },
            exempt_keys: config.exempt_keys.clone(),
            local_credential,
            clock: None,
        }
    }

    pub fn set_token<S: StreamCrypto>(&mut self, token: &ViewerToken, local_key: &PublicKey) {
        self.local_credential = token.create_credential::<S>(local_key);
    }

    pub fn set_exempt_keys(&mut self, exempt_keys: Vec<PublicKey>) {
        self.exempt_keys = exempt_keys;
    }

    pub fn is_exempt(&self, remote_key: &PublicKey) -> bool {
        self.exempt_keys.contains(remote_key)
    }

    pub fn get_verifier(&self) -> CredentialVerifier {
        self.verifier
    }

    pub fn get_local_credential(&self) -> &[u8] {
        &self.local_credential
    }

    pub fn get_unix_time(&self, now: Instant) -> Option<Duration> {
        self.clock.map(|(instant, unix_time)| unix_time + (now - instant))
    }

    /// Sets the clock, and returns whether deadlines changed.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) -> bool {
        let is_accurate = self.get_unix_time(now).is_some_and(|predicted| {
            predicted.max(unix_time) - predicted.min(unix_time) < CLOCK_TOLERANCE
        });
        if !is_accurate {
            self.clock = Some((now, unix_time));
        }
        !is_accurate && self.verifier.token_key.is_some()
    }

    /// Returns whether a decision on `remote_key` is possible: it is exempt, or the time is known.
    pub fn can_decide(&self, remote_key: &PublicKey) -> bool {
        self.clock.is_some() || !self.is_token_required(remote_key)
    }

    /// Returns the authorization of `remote_key`, if it expires after `now`.
    /// `credential` is the result of [`CredentialVerifier::verify_credential`].
    pub fn authorize_key(
        &self,
        now: Instant,
        remote_key: &PublicKey,
        credential: Option<Authorization>,
    ) -> Option<Authorization> {
        if !self.is_token_required(remote_key) {
            return Some(Authorization::EXEMPT);
        }
        credential.filter(|credential| now < self.get_deadline(credential.expiry))
    }

    /// Converts `expiry` from Unix time. A finite expiry has passed while the time is unknown.
    pub fn get_deadline(&self, expiry: Duration) -> Instant {
        match self.clock {
            _ if expiry == Duration::MAX => Instant::NEVER,
            Some((instant, unix_time)) => instant + (expiry - unix_time),
            None => Instant::ZERO,
        }
    }

    fn is_token_required(&self, remote_key: &PublicKey) -> bool {
        self.verifier.token_key.is_some() && !self.is_exempt(remote_key)
    }
}

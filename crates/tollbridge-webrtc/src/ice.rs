//! Which remote addresses belong to a connection (RFC 8445, RFC 7675).

use std::net::SocketAddr;
use std::sync::Arc;

use tollbridge_proto::{Duration, Instant};

use crate::stun::{self, Message, Password};

/// The interval between a full agent's checks while it has no path, and afterwards. Chromium checks a
/// stable path at the second.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CONSENT_INTERVAL: Duration = Duration::from_millis(2_500);
const MAX_CANDIDATE_COUNT: usize = 8;

/// One end's username fragment and password.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct IceCredentials {
    /// The username fragment.
    pub ufrag: String,
    /// The password.
    pub password: String,
}

/// The ICE agent of one connection, on a socket with one local candidate.
///
/// A lite agent only answers checks. A full one also sends them, to every candidate until one is
/// answered, and then to that one.
pub struct IceAgent {
    password: Arc<Password>,
    remote_address: Option<SocketAddr>,
    checker: Option<Box<Checker>>,
}

struct Checker {
    local_ufrag: String,
    remote_ufrag: String,
    remote_password: Password,
    is_controlling: bool,
    candidates: Vec<SocketAddr>,
    check_at: Instant,
}

impl IceCredentials {
    /// Returns random credentials.
    pub fn generate() -> Self {
        let encode_digits = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        let [ufrag, password] = [(); 2].map(|()| stun::generate_transaction_id());
        Self { ufrag: encode_digits(&ufrag[..6]), password: encode_digits(&password) }
    }
}

impl IceAgent {
    /// Creates a lite agent with the local `password`.
    pub fn new(password: Arc<Password>) -> Self {
        Self { password, remote_address: None, checker: None }
    }

    /// Makes it a full agent, without candidates.
    pub fn start_checks(
        &mut self,
        local_ufrag: &str,
        remote: &IceCredentials,
        is_controlling: bool,
    ) {
        self.checker = Some(Box::new(Checker {
            local_ufrag: local_ufrag.into(),
            remote_ufrag: remote.ufrag.clone(),
            remote_password: Password::new(&remote.password),
            is_controlling,
            candidates: Vec::new(),
            check_at: Instant::NEVER,
        }));
    }

    /// Returns where the connection's packets go.
    pub fn get_remote_address(&self) -> Option<SocketAddr> {
        self.remote_address
    }

    /// Follows the remote end to `address`, which has passed a check and from which it now sends. A
    /// browser nominates several paths, so a nomination does not say which one it uses.
    pub fn set_remote_address(&mut self, address: SocketAddr) {
        self.remote_address = Some(address);
    }

    /// Returns the response to `check`, if that has the local password.
    pub fn handle_check(&mut self, source: SocketAddr, check: &Message<'_>) -> Option<Vec<u8>> {
        if !check.is_signed_with(&self.password) {
            return None;
        }
        match self.checker {
            None => _ = self.remote_address.get_or_insert(source),
            Some(_) => self.add_candidate(source),
        }
        Some(stun::encode_response(check.transaction_id, source, Some(&self.password)))
    }

    /// Returns whether `response` answers one of this agent's checks.
    pub fn handle_response(
        &mut self,
        now: Instant,
        source: SocketAddr,
        response: &Message<'_>,
    ) -> bool {
        let Some(checker) = &mut self.checker else { return false };
        let is_valid = response.is_signed_with(&checker.remote_password);
        if is_valid && self.remote_address.is_none() {
            (self.remote_address, checker.check_at) = (Some(source), now + CONSENT_INTERVAL);
        }
        is_valid
    }

    /// Makes a full agent that has no path yet check `address`, at once and from then on.
    pub fn add_candidate(&mut self, address: SocketAddr) {
        if let Some(checker) = self.checker.as_mut().filter(|_| self.remote_address.is_none()) {
            if !checker.candidates.contains(&address)
                && checker.candidates.len() < MAX_CANDIDATE_COUNT
            {
                checker.candidates.push(address);
            }
            checker.check_at = Instant::ZERO;
        }
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Instant {
        self.checker.as_ref().map_or(Instant::NEVER, |checker| checker.check_at)
    }

    /// Passes the checks that are due to `send`.
    pub fn handle_timeout(&mut self, now: Instant, mut send: impl FnMut(SocketAddr, Vec<u8>)) {
        let Some(checker) = self.checker.as_mut().filter(|own| own.check_at <= now) else { return };
        let (destinations, interval) = match &self.remote_address {
            Some(address) => (std::slice::from_ref(address), CONSENT_INTERVAL),
            None => (&checker.candidates[..], CHECK_INTERVAL),
        };
        for &destination in destinations {
            let ufrags = (checker.remote_ufrag.as_str(), checker.local_ufrag.as_str());
            let (id, password) = (stun::generate_transaction_id(), &checker.remote_password);
            send(destination, stun::encode_check(id, ufrags, password, checker.is_controlling));
        }
        checker.check_at = now + interval;
    }
}

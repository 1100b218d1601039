//! The responder's public-key operations, as jobs that any thread can run.
//!
//! A handshake is two jobs. The first reveals the initiator's key. The session table then decides
//! on the payload of the response, which the second one writes.

use std::sync::Arc;

use super::access::{Authorization, CredentialVerifier};
use super::packet::{InitiationReference, Parameters};
use super::{DropReason, INITIATION_OVERHEAD_BYTES, PublicKey, RESPONSE_OVERHEAD_BYTES, SessionId};
use crate::{Duration, Instant, Locator, Suite};

/// An initiation that has waited for this long gets no key exchange. Its sender has retransmitted
/// it by then, or has given up.
pub const MAX_INITIATION_AGE: Duration = Duration::from_millis(200);

/// One half of a responder's key exchange. Every job must be run, and its result returned.
pub struct KeyExchange<S: Suite> {
    pub(super) request: Request,
    pub(super) step: Step<S>,
}

/// The output of a [`KeyExchange`].
pub struct KeyExchangeResult<S: Suite> {
    pub(super) request: Request,
    pub(super) outcome: Result<Outcome<S>, DropReason>,
}

/// The admitted initiation that a job belongs to.
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub source: Locator,
    pub reference: InitiationReference,
    /// `None` in an initiation of an earlier wire version.
    pub transmission: Option<u8>,
    pub received_at: Instant,
    pub is_feed: bool,
    /// Whether the initiation had the cookie of `source`.
    pub is_address_proven: bool,
}

pub(super) enum Step<S: Suite> {
    ReadInitiation {
        identity: Arc<S::Identity>,
        verifier: CredentialVerifier,
        seed: [u8; 32],
        message: Vec<u8>,
    },
    /// Without a `grant`, the response is a refusal.
    WriteResponse { responder: Box<S::Responder>, payload: Vec<u8>, grant: Option<Grant> },
}

pub(super) enum Outcome<S: Suite> {
    Initiation(AuthenticInitiation<S>),
    Response { keys: S::TransportKeys, message: Vec<u8>, grant: Option<Grant> },
}

pub(super) struct AuthenticInitiation<S: Suite> {
    pub responder: Box<S::Responder>,
    pub remote_key: PublicKey,
    pub remote: Parameters,
    /// The initiator's token, if it has an authentic one.
    pub credential: Option<Authorization>,
}

/// The session that a response is for.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub id: SessionId,
    /// Tells the session from a later one with the same `id`.
    pub local_incarnation: u64,
    pub local_index: u32,
    pub remote: Parameters,
    pub authorization: Authorization,
}

impl<S: Suite> KeyExchange<S> {
    /// Returns whether the job goes before the others: it is a publisher's, or it completes a
    /// handshake that is half paid for.
    pub fn is_urgent(&self) -> bool {
        self.request.is_feed || matches!(self.step, Step::WriteResponse { .. })
    }

    /// Runs the job. One that is not urgent costs nothing if it is older than
    /// [`MAX_INITIATION_AGE`] at `now`.
    pub fn run(self, now: Instant) -> KeyExchangeResult<S> {
        let is_expired = !self.is_urgent() && now - self.request.received_at > MAX_INITIATION_AGE;
        let outcome = match is_expired {
            true => Err(DropReason::Overloaded),
            false => self.step.run().ok_or(DropReason::AuthenticationFailed),
        };
        KeyExchangeResult { request: self.request, outcome }
    }
}

impl<S: Suite> Step<S> {
    fn run(self) -> Option<Outcome<S>> {
        match self {
            Self::ReadInitiation { identity, verifier, seed, message } => {
                let mut payload = vec![0; message.len() - INITIATION_OVERHEAD_BYTES];
                let (responder, remote_key) =
                    S::read_initiation(&identity, seed, &message, &mut payload)?;
                let (remote, credential) = Parameters::parse(&payload)?;
                Some(Outcome::Initiation(AuthenticInitiation {
                    responder: Box::new(responder),
                    remote_key,
                    remote,
                    credential: verifier.verify_credential::<S>(&remote_key, credential),
                }))
            }
            Self::WriteResponse { responder, payload, grant } => {
                let mut message = vec![0; RESPONSE_OVERHEAD_BYTES + payload.len()];
                let keys = S::write_response(*responder, &payload, &mut message)?;
                Some(Outcome::Response { keys, message, grant })
            }
        }
    }
}

//! Connects the components of [`crate::tokens`] to the endpoint, in front of the peer's role.

mod server;
mod viewer;

use self::server::ServerTokens;
use self::viewer::ViewerTokens;
use super::{Peer, RoleState};
use crate::connection::{ConnectionEvent, Endpoint};
use crate::session::{SessionId, TokenId, ViewerToken};
use crate::tokens::{
    AccessProof, AccessSecret, ClaimVerifier, Refusal, TokenLedger, TokenMessage, TokenUse,
};
use crate::wire::Message;
use crate::{Instant, PeerConfig, Phase, Role, Status, Suite};

/// The token state of a peer.
pub enum Tokens {
    /// The stream requires no token.
    Disabled,
    Server(Box<ServerTokens>),
    Viewer(Box<ViewerTokens>),
}

impl Tokens {
    pub fn new<S: Suite>(config: &PeerConfig) -> Self {
        let Some(token_key) = config.descriptor.token_key else { return Self::Disabled };
        let verifier = ClaimVerifier { token_key, stream_key: config.descriptor.verifying_key };
        match config.role {
            Role::Viewer | Role::Relay => {
                Self::Viewer(Box::new(ViewerTokens::new(config.token.clone(), verifier)))
            }
            role => {
                let is_publisher = matches!(role, Role::Publisher { .. });
                let secret = is_publisher.then(|| AccessSecret::derive::<S>(&config.secret_key));
                let ledger = TokenLedger::new(secret);
                Self::Server(Box::new(ServerTokens::new(is_publisher, verifier, ledger)))
            }
        }
    }

    /// Handles `message` if it concerns tokens. Returns whether the role may handle it.
    pub fn filter_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        id: SessionId,
        message: &Message<'_>,
    ) -> bool {
        match (self, message) {
            (Self::Server(server), Message::Token(message)) => {
                server.handle_message(endpoint, now, id, message)
            }
            (Self::Viewer(viewer), Message::Token(message)) => {
                viewer.handle_message(endpoint, now, id, message)
            }
            (Self::Server(server), _) => return server.admit_message(endpoint, now, id, message),
            (Self::Viewer(viewer), _) => return viewer.admit_message(endpoint, now, id, message),
            (Self::Disabled, _) => return true,
        }
        false
    }

    /// Runs after the last message of a packet.
    pub fn finish_packet<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        if let Self::Viewer(viewer) = self {
            viewer.send_due_claim(endpoint, now);
        }
    }

    /// Runs before the role handles `event`, so that a claim precedes the role's first messages.
    pub fn handle_connection_event<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        event: ConnectionEvent,
    ) {
        match (self, event) {
            (Self::Server(server), _) => server.handle_connection_event(endpoint, now, event),
            (Self::Viewer(viewer), ConnectionEvent::Established { id, .. }) => {
                viewer.add_session(endpoint, now, id)
            }
            (Self::Viewer(viewer), ConnectionEvent::Removed { id, .. }) => {
                viewer.remove_session(id)
            }
            (Self::Disabled, _) => {}
        }
    }

    pub fn complete_status(&self, status: &mut Status) {
        match self {
            Self::Disabled => {}
            Self::Server(server) => status.tokens = Some(server.ledger.get_status()),
            Self::Viewer(viewer) => match viewer.get_refusal() {
                Some(Refusal::Displaced) => status.phase = Phase::Displaced,
                Some(Refusal::Revoked) => status.phase = Phase::Revoked,
                None => {}
            },
        }
    }
}

impl<S: Suite> Peer<S> {
    /// At an origin or a publisher of a stream with tokens, returns the claims and revocations.
    pub fn get_token_ledger_mut(&mut self) -> Option<&mut TokenLedger> {
        let Tokens::Server(server) = &mut self.tokens else { return None };
        Some(&mut server.ledger)
    }

    /// At a server that is still receiving the others' revocations, asks them about `token`. Returns
    /// whether its admission must wait for their answer, which it does for at most 2 s.
    pub fn query_token(&mut self, now: Instant, token: TokenId) -> bool {
        let Tokens::Server(server) = &mut self.tokens else { return false };
        server.query_token(now, token)
    }

    /// At a viewer that is not displaced or revoked, replaces its token. Every session is rekeyed with
    /// the new one, so no parent or child is lost.
    pub fn set_token(&mut self, now: Instant, token: ViewerToken) {
        if let Tokens::Viewer(tokens) = &mut self.tokens {
            self.endpoint.get_sessions_mut().set_token(now, &token);
            tokens.set_token(now, token);
        }
    }

    /// At a viewer with a token, returns what it presents to an origin's public listener.
    pub fn create_access_proof(&self, now: Instant) -> Option<AccessProof> {
        let Tokens::Viewer(tokens) = &self.tokens else { return None };
        tokens.create_access_proof::<S>(now, (&self.endpoint.get_local_key()).into())
    }

    /// At a viewer, handles the `refusal` of its [proof](Self::create_access_proof), which is final.
    pub fn refuse_token(&mut self, refusal: Refusal) {
        if let Tokens::Viewer(tokens) = &mut self.tokens {
            tokens.set_refusal(refusal);
        }
    }

    /// Returns whether this viewer is displaced or revoked.
    pub(crate) fn is_token_refusal_final(&self) -> bool {
        matches!(&self.tokens, Tokens::Viewer(tokens) if tokens.get_refusal().is_some())
    }

    /// Returns whether this viewer is displaced or revoked, or has no origin that accepts its token.
    pub fn is_token_refused(&self) -> bool {
        let (Tokens::Viewer(tokens), RoleState::Viewer(viewer)) = (&self.tokens, &self.role) else {
            return false;
        };
        tokens.get_refusal().is_some()
            || (viewer.membership.is_unauthorized()
                && viewer.membership.get_primary_origin().is_none())
    }

    pub(super) fn run_token_tick(&mut self, now: Instant) {
        match (&mut self.tokens, &mut self.role) {
            (Tokens::Server(server), _) => server.send_updates(&mut self.endpoint, now),
            // A drained peer opens no session, so a refusal is final.
            (Tokens::Viewer(tokens), _) if tokens.get_refusal().is_some() => self.start_drain(now),
            (Tokens::Viewer(tokens), RoleState::Viewer(viewer)) => {
                tokens.record_start(now);
                tokens.send_checks(&mut self.endpoint, now, viewer)
            }
            _ => {}
        }
    }
}

/// Returns the token and the device of the viewer `id`, once its session is established.
fn get_token_use<S: Suite>(endpoint: &Endpoint<S>, id: SessionId) -> Option<TokenUse> {
    let connection = endpoint.get_connections().get(id).filter(|other| other.is_established())?;
    Some((endpoint.get_sessions().get_token_id(id)?, connection.get_key().into()))
}

fn send_message<S: Suite>(
    endpoint: &mut Endpoint<S>,
    deadline: Instant,
    id: SessionId,
    message: TokenMessage,
) {
    endpoint.send_message(deadline, id, &Message::Token(Box::new(message)));
}

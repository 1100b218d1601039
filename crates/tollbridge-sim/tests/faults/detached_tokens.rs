//! Revoked and expired tokens in a large audience, most of which has no session with an origin.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use tollbridge_gate::{Checks, SEEDS, check_seeds_and_summary};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::{LinkId, convert_seconds};
use tollbridge_proto::session::{TokenId, ViewerToken};
use tollbridge_proto::stream::{Segment, SigningKey, StreamCrypto};
use tollbridge_proto::{
    Duration, Event, Instant, Locator, PacketBuffer, Peer, PeerConfig, Phase, Role, SigningState,
    SourceState, Status, Transmit,
};
use tollbridge_sim::{SimulatedPeer, SimulatedSuite, Simulation};

use crate::detachment::{ORIGIN_COUNT, SAMPLE_SIZE, VIEWER_COUNT, build_large_audience};
use crate::harness::{build_options, check_links};
use crate::logged_peer::get_link;

const TOKEN_KEY: SigningKey = SigningKey([7; 32]);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const REVOCATION_S: f64 = 18.0;
const EXPIRY_S: f64 = 55.0;

/// The real peer, in a stream that requires tokens.
struct TicketedPeer {
    peer: RefCell<Peer<SimulatedSuite>>,
    token: Option<TokenId>,
    /// Whether the token expires at [`EXPIRY_S`].
    is_expiring: bool,
    /// A viewer that hears no origin is never told of its refusal, like one that ignores it.
    ignores_origins: Cell<bool>,
}

impl SimulatedPeer for TicketedPeer {
    fn new(mut config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        let (role, is_expiring) = (config.role, seed[0] < 12);
        let lifetime = Duration::from_secs_f64(if is_expiring { EXPIRY_S } else { 1e4 });
        let stream_key = config.descriptor.verifying_key;
        config.limits.max_layer_count = 1;
        config.descriptor.token_key = Some(SimulatedSuite::derive_verifying_key(&TOKEN_KEY));
        config.token = (role == Role::Viewer).then(|| {
            ViewerToken::issue::<SimulatedSuite>(
                &TOKEN_KEY,
                &stream_key,
                START_TIME + lifetime,
                seed,
            )
        });
        let token = config.token.as_ref().map(ViewerToken::get_id::<SimulatedSuite>);
        let mut peer = Peer::new(config, seed, now);
        peer.set_sample_size(SAMPLE_SIZE);
        if role != Role::Viewer {
            peer.set_unix_time(now, START_TIME);
        }
        Self { peer: peer.into(), token, is_expiring, ignores_origins: Cell::default() }
    }

    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        if !self.ignores_origins.get() || get_link(source.get_address()).0 >= ORIGIN_COUNT {
            self.peer.get_mut().handle_datagram(now, source, datagram);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.peer.get_mut().handle_timeout(now);
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        self.peer.get_mut().poll_transmit(now, buffer)
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.peer.get_mut().poll_event()
    }

    fn poll_timeout(&self) -> Instant {
        self.peer.borrow().poll_timeout()
    }

    fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) {
        self.peer.get_mut().publish_chunk(now, segments);
    }

    fn get_status(&self, now: Instant) -> Status {
        self.peer.borrow().get_status(now)
    }

    fn get_signing_state(&self, now: Instant) -> Option<SigningState> {
        self.peer.borrow().get_signing_state(now)
    }

    fn record_source(&mut self, now: Instant, source: SourceState) {
        self.peer.get_mut().record_source(now, source);
    }
}

type TicketedRun = Simulation<TicketedPeer>;

fn get_status(run: &TicketedRun, link: LinkId) -> Status {
    run.get_status(link).unwrap()
}

fn revoke_tokens(run: &TicketedRun, viewers: &[LinkId]) {
    for &link in viewers {
        let token = run.inspect_peer(link, |own| own.token).flatten().unwrap();
        run.inspect_peer(LinkId(0), |origin| {
            origin.peer.borrow_mut().get_token_ledger_mut().unwrap().revoke_token(token);
        });
    }
}

#[test]
fn detached_viewers_lose_the_stream_with_their_token() {
    check_seeds_and_summary(&SEEDS, check_refusals, |shares, checks| {
        // The others reach each new relay before its check is answered, as in a small audience.
        let mean_share = shares.iter().sum::<f64>() / shares.len() as f64;
        checks.check_value("share of the modified viewers without media", mean_share, 0.5..);
    });
}

/// Returns the share of the revoked viewers without media, among those that hear no origin.
fn check_refusals(seed: u64, checks: &mut Checks) -> f64 {
    let scenario = build_large_audience(seed, VIEWER_COUNT, 100.0);
    let mut run = TicketedRun::with_peer_type(&scenario, build_options()).unwrap();
    run.run_until(convert_seconds(REVOCATION_S)).unwrap();
    let viewers = run.list_states().filter(|own| own.role == PeerRole::Viewer).map(|own| own.link);
    let (expiring, mut others): (Vec<_>, Vec<_>) =
        viewers.partition(|&link| run.inspect_peer(link, |own| own.is_expiring).unwrap());
    others.sort_by_key(|&link| !get_status(&run, link).is_detached);
    let ((revoked, modified), admitted) = (others[..10].split_at(7), &others[10..]);
    check_links(checks, "precondition: is detached", &others[..others.len() / 2], |link| {
        get_status(&run, link).is_detached
    });

    for &link in modified {
        run.inspect_peer(link, |own| own.ignores_origins.set(true));
    }
    revoke_tokens(&run, &others[..10]);
    // Some neighbour checks each viewer within 2 s times the sampling interval.
    let interval = get_status(&run, LinkId::PUBLISHER).audience.sampling_interval;
    run.run_until(convert_seconds(REVOCATION_S + f64::from(2 * interval + 3))).unwrap();
    check_links(checks, "has the phase Revoked", revoked, |link| {
        get_status(&run, link).phase == Phase::Revoked
    });

    run.run_until(convert_seconds(EXPIRY_S + 8.0)).unwrap();
    check_links(checks, "an expired token is refused", &expiring, |link| {
        let status = get_status(&run, link);
        status.phase == Phase::Unauthorized && status.base_age_ms > Some(7_000)
    });
    check_links(checks, "an admitted viewer skips nothing", admitted, |link| {
        get_status(&run, link).counters.skipped_chunk_count == 0
    });
    let lacks_media = |link: &&LinkId| get_status(&run, **link).base_age_ms > Some(2_000);
    modified.iter().filter(lacks_media).count() as f64 / modified.len() as f64
}

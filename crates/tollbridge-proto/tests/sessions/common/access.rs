//! Viewer tokens. Node 0 is an origin, and the other nodes are viewers.

use tollbridge_proto::session::{
    CloseReason, DropReason, ParseTokenError, SessionConfig, SessionCrypto, SessionEvent,
    ViewerToken,
};
use tollbridge_proto::stream::{SigningKey, StreamCrypto, VerifyingKey};
use tollbridge_proto::{Duration, Instant};

use super::network::{Network, STREAM_KEY, create_config};
use crate::TestSuite;

const ISSUER_KEY: SigningKey = SigningKey([3; 32]);
const START_SECONDS: u64 = 1_800_000_000;

fn issue_token(issuer_key: &SigningKey, stream_key: &VerifyingKey, lifetime: u64) -> ViewerToken {
    let expiry = Duration::from_secs(START_SECONDS + lifetime);
    ViewerToken::issue::<TestSuite>(issuer_key, stream_key, expiry, [4; 32])
}

fn issue_valid_token(lifetime_seconds: u64) -> Option<ViewerToken> {
    Some(issue_token(&ISSUER_KEY, &STREAM_KEY, lifetime_seconds))
}

fn create_network(tokens: [Option<ViewerToken>; 2], synchronized_nodes: &[usize]) -> Network {
    let configs =
        [None].into_iter().chain(tokens).enumerate().map(|(number, token)| SessionConfig {
            token_key: Some(TestSuite::derive_verifying_key(&ISSUER_KEY)),
            token,
            exempt_keys: vec![TestSuite::derive_public_key(&create_config(0).secret_key)],
            ..create_config(number)
        });
    let mut network = Network::new(configs);
    for &number in synchronized_nodes {
        let sessions = &mut network.nodes[number].sessions;
        sessions.set_unix_time(Instant::ZERO, Duration::from_secs(START_SECONDS));
    }
    network
}

fn list_invalid_tokens() -> [Option<ViewerToken>; 5] {
    let mut other_holder = issue_token(&ISSUER_KEY, &STREAM_KEY, 60).to_string();
    other_holder.replace_range(10..11, "z");
    [
        None,
        issue_valid_token(0),
        Some(issue_token(&SigningKey([9; 32]), &STREAM_KEY, 60)),
        Some(issue_token(&ISSUER_KEY, &VerifyingKey([9; 32]), 60)),
        Some(other_holder.parse().expect("the text is valid base64url")),
    ]
}

#[test]
fn valid_tokens_open_sessions() {
    let mut network = create_network([issue_valid_token(60), issue_valid_token(60)], &[0, 1, 2]);
    let pairs = [(1, 0), (0, 2), (1, 2)];
    for (local, remote) in pairs {
        network.connect(local, remote);
    }
    network.run_for_millis(100);
    for (local, remote) in pairs {
        assert!(network.nodes[remote].sessions.is_established(network.get_id(remote, local)));
    }
    assert_eq!(network.list_sizes()[..6], [326, 326, 326, 262, 262, 262]);
}

#[test]
fn initiator_with_invalid_token_is_refused_and_leaves_no_state() {
    for token in list_invalid_tokens() {
        for responder in [0, 2] {
            let mut network = create_network([token.clone(), issue_valid_token(60)], &[0, 1, 2]);
            let id = network.connect(1, responder);
            network.run_for_millis(100);
            assert_eq!(network.nodes[1].events, [SessionEvent::Unauthorized { id }]);
            assert_eq!(network.nodes[responder].drops, [DropReason::Unauthorized]);
            assert_eq!(network.nodes[responder].sessions.get_session_count(), 0);
            assert_eq!(network.list_sizes(), [326, 262]);
        }
    }
}

#[test]
fn responder_with_invalid_token_gets_no_data() {
    for token in list_invalid_tokens() {
        for initiator in [0, 2] {
            let mut network = create_network([token.clone(), issue_valid_token(60)], &[0, 1, 2]);
            let id = network.connect(initiator, 1);
            network.run_for_millis(100);
            assert_eq!(network.nodes[initiator].events, [SessionEvent::ConnectFailed { id }]);
            assert!(network.nodes[1].received.is_empty());
        }
    }
}

#[test]
fn viewer_without_time_has_sessions_only_with_exempt_keys() {
    let mut network = create_network([issue_valid_token(60), issue_valid_token(60)], &[0, 2]);
    assert_eq!(network.try_connect(1, 2), None);
    let origin_id = network.connect(1, 0);
    let id = network.connect(2, 1);
    network.run_for_millis(200);
    assert!(network.nodes[1].sessions.is_established(origin_id));
    assert_eq!(network.nodes[2].events, []);

    network.nodes[1].sessions.set_unix_time(network.now, Duration::from_secs(START_SECONDS));
    network.run_for_millis(300);
    assert_eq!(network.nodes[2].events, [SessionEvent::Established { id, is_initiator: true }]);
}

#[test]
fn session_ends_when_token_expires() {
    let mut network = create_network([issue_valid_token(300), None], &[0]);
    network.connect(1, 0);
    network.run_for_millis(299_999);
    let id = network.get_id(0, 1);
    network.clear_records();
    network.run_for_millis(1);
    let expected = SessionEvent::Closed { id, reason: CloseReason::TokenExpired };
    assert_eq!(network.nodes[0].events, [expected]);
}

#[test]
fn clock_correction_moves_token_deadline() {
    let mut network = create_network([issue_valid_token(3_600), None], &[0]);
    network.connect(1, 0);
    network.run_for_millis(100);
    let id = network.get_id(0, 1);
    let corrected_time = Duration::from_secs(START_SECONDS + 3_599);
    network.nodes[0].sessions.set_unix_time(network.now, corrected_time);
    network.run_for_millis(999);
    assert!(network.nodes[0].sessions.is_established(id));
    network.run_for_millis(1);
    assert!(!network.nodes[0].sessions.is_established(id));
}

#[test]
fn token_text_round_trips_and_errors_name_the_cause() {
    let token = issue_token(&ISSUER_KEY, &STREAM_KEY, 60);
    let text = token.to_string();
    let parsed: ViewerToken = format!("\u{feff} {text} \r\n").parse().unwrap();
    assert_eq!((parsed.to_string(), parsed.get_expiry()), (text.clone(), token.get_expiry()));
    let get_error = |text: &str| text.parse::<ViewerToken>().unwrap_err();
    assert_eq!(get_error(""), ParseTokenError::MissingPrefix);
    assert_eq!(get_error(&text[..100]), ParseTokenError::InvalidLength(95));
    assert_eq!(get_error(&format!("{}é", &text[..143])), ParseTokenError::InvalidEncoding);
}

#[test]
fn debug_output_omits_secrets() {
    let token = issue_token(&ISSUER_KEY, &STREAM_KEY, 60);
    assert_eq!(format!("{token:?}"), "ViewerToken { expiry_seconds: 1800000060, .. }");
    assert_eq!(format!("{:?}", create_config(0).secret_key), "SecretKey(..)");
}

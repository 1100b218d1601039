use super::*;
use crate::session::{Contact, PublicKey, SecretKey, ViewerToken};
use crate::stream::{SigningKey, StreamCrypto, Timeline};
use crate::tokens::{AccessProof, AccessSecret};
use crate::{Mechanisms, PeerConfig, Role, StandardSuite, StreamDescriptor, ViewerLimits};

const NOW: Instant = Instant::from_micros(3_600_000_000);

/// A viewer with a token, whose request for `start` waits for a key.
struct Viewer {
    client: HttpClient,
    peer: Peer<StandardSuite>,
    access_id: u32,
}

impl Viewer {
    fn start() -> Self {
        let signing_key = SigningKey([1; 32]);
        let key = StandardSuite::derive_verifying_key(&signing_key);
        let token = ViewerToken::issue::<StandardSuite>(&signing_key, &key, Duration::MAX, [2; 32]);
        let address = std::net::SocketAddr::from(([192, 0, 2, 1], 7_400));
        let config = PeerConfig {
            role: Role::Viewer,
            descriptor: StreamDescriptor {
                verifying_key: key,
                feed_key: PublicKey([3; 32]),
                origins: vec![Contact { key: PublicKey([4; 32]), locator: address.into() }],
                playout_delay: Duration::from_secs(3),
                token_key: Some(key),
            },
            secret_key: SecretKey([5; 32]),
            token: Some(token.clone()),
            limits: ViewerLimits::default(),
            mechanisms: Mechanisms::default(),
        };
        let (mut client, mut peer) =
            (HttpClient::new(true, true, 0), Peer::new(config, [6; 32], NOW));
        client.set_base_urls(
            &mut peer,
            HttpSource::Cdn,
            ["https://a.example", "https://b.example/"],
        );
        peer.handle_timeout(NOW);
        let mut viewer = Self { client, peer, access_id: 0 };
        let Some(ClientCommand::Send { id, url, authorization }) = viewer.poll_command() else {
            panic!("the viewer sends no request")
        };
        assert!(url.starts_with("https://a.example/media/access/"), "{url}");
        let proof: AccessProof = authorization.unwrap().parse().unwrap();
        let verified = proof.verify_token::<StandardSuite>(&key, &key);
        assert_eq!(verified.map(|(id, _)| id), Some(token.get_id::<StandardSuite>()));
        let mut other_device = proof;
        other_device.device.0[0] ^= 1;
        assert_eq!(other_device.verify_token::<StandardSuite>(&key, &key), None);
        Self { access_id: id, ..viewer }
    }

    fn poll_command(&mut self) -> Option<ClientCommand> {
        self.client.poll_command(NOW, &mut self.peer)
    }

    fn answer_access(&mut self, status: u16, body: &[u8]) {
        let response = Some(ClientResponse { status, body });
        self.client.handle_response(NOW, &mut self.peer, self.access_id, response);
    }
}

#[test]
fn request_for_media_waits_for_its_key() {
    let mut viewer = Viewer::start();
    let secret = AccessSecret::derive::<StandardSuite>(&SecretKey([7; 32]));
    viewer.answer_access(200, &secret.create_grant::<StandardSuite>(Timeline(1), 70, 100).encode());
    let key = secret.derive_key::<StandardSuite>(Timeline(1), 100);
    let expected = format!("https://a.example/media/keys/{key}/start");
    let mut commands = std::iter::from_fn(|| viewer.poll_command());
    assert!(commands.any(|own| matches!(own, ClientCommand::Send { url, .. } if url == expected)));
}

#[test]
fn grant_ends_within_12_s_and_opens_no_other_timeline() {
    let secret = AccessSecret::derive::<StandardSuite>(&SecretKey([7; 32]));
    for live_chunk in 100..140 {
        let [grant, other] = [1, 2].map(|timeline| {
            secret.create_grant::<StandardSuite>(Timeline(timeline), live_chunk - 30, live_chunk)
        });
        let last_lead = RENEWAL_LEAD_CHUNK_COUNTS.end + 10;
        assert!(
            (live_chunk - 30..=live_chunk + last_lead).all(|chunk| grant.find_key(chunk).is_some())
        );
        assert_eq!(grant.find_key(live_chunk + 60), None);
        assert_ne!(grant.find_key(live_chunk), other.find_key(live_chunk));
    }
}

#[test]
fn only_an_origins_own_refusal_ends_the_viewer() {
    for (status, body, expected) in [
        (401, String::new(), Phase::Unauthorized),
        (403, format!("{}\n", Refusal::Revoked), Phase::Revoked),
        (409, format!("{}\n", Refusal::Displaced), Phase::Displaced),
        (403, "<h1>Blocked in your region</h1>".into(), Phase::Joining),
        (200, "<h1>Sign in to this Wi-Fi</h1>".into(), Phase::Joining),
    ] {
        let mut viewer = Viewer::start();
        viewer.answer_access(status, body.as_bytes());
        let mut actual = viewer.peer.get_status(NOW);
        viewer.client.complete_status(&mut actual);
        assert_eq!(actual.phase, expected, "{status} {body}");
    }
}

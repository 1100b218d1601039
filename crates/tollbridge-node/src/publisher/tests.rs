//! A signer with a scripted source, and an origin on loopback.

use std::fs;

use tollbridge_proto::session::{Contact, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{ALL_SWITCH_POINTS, StreamCrypto, SyntheticSource, get_chunk_time};
use tollbridge_proto::{PeerConfig, Phase, Role, StandardSuite, StreamDescriptor};

use super::*;
use crate::{UdpSocket, create_viewer_config, read_clock, sleep_until};

const SIGNING_KEY: SigningKey = SigningKey([1; 32]);
const FEED_KEY: SecretKey = SecretKey([2; 32]);
const ORIGIN_KEY: SecretKey = SecretKey([3; 32]);
const FIRST_CHUNK: u32 = 1_000;

/// Yields keyframe chunks with the given numbers, none before its publication time.
struct ScriptedSource {
    chunks: std::vec::IntoIter<u32>,
    schedule: Schedule,
}

impl ChunkSource for ScriptedSource {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        let Some(chunk) = self.chunks.next() else { return Ok(SourceOutput::End) };
        sleep_until(self.schedule.get_publication_time(chunk));
        let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
        let header = source.build_header(chunk, Layout::default());
        Ok(SourceOutput::Chunk(
            ChunkHeader { switch_mask: ALL_SWITCH_POINTS, ..header },
            Box::default(),
        ))
    }

    fn set_layout(&mut self, _: Layout) -> Result<(), SourceError> {
        Ok(())
    }

    fn set_schedule(&mut self, _: Schedule) {}

    fn request_keyframe(&mut self) {}

    fn request_end(&mut self) {}
}

/// Publishes `chunks` on a clock that starts at [`FIRST_CHUNK`], and returns the signer's log.
fn run_signer(chunks: Vec<u32>) -> String {
    let [origin_socket, socket] =
        [(); 2].map(|()| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let key = StandardSuite::derive_public_key(&ORIGIN_KEY);
    let descriptor = StreamDescriptor {
        verifying_key: StandardSuite::derive_verifying_key(&SIGNING_KEY),
        feed_key: StandardSuite::derive_public_key(&FEED_KEY),
        origins: vec![Contact { key, locator: origin_socket.get_local_address().into() }],
        playout_delay: Duration::from_secs(2),
        token_key: None,
    };
    let create_node = |role, secret_key, socket| {
        let config = create_viewer_config(descriptor.clone()).unwrap();
        Node::new(PeerConfig { role, secret_key, ..config }, socket).unwrap()
    };
    let origin = create_node(Role::Origin, ORIGIN_KEY, origin_socket);
    let schedule = Schedule { first_chunk: FIRST_CHUNK, first_chunk_at: read_clock() };
    let node =
        create_node(Role::Publisher { stream_time: get_chunk_time(FIRST_CHUNK) }, FEED_KEY, socket);
    let publisher = Publisher {
        signing_key: SIGNING_KEY,
        schedule,
        layout: Layout::default(),
        adapts_layer_rates: false,
        duration: None,
    };
    let (handles, log) =
        ([origin.get_handle(), node.get_handle()], tempfile::NamedTempFile::new().unwrap());
    std::thread::scope(|scope| {
        let _drains = handles.each_ref().map(DrainOnDrop);
        scope.spawn(|| origin.run().unwrap());
        scope.spawn(|| node.run().unwrap());
        while block_on(handles[1].get_status()).phase != Phase::Waiting {
            std::thread::yield_now();
        }
        let subscriber =
            tracing_subscriber::fmt().with_ansi(false).with_writer(log.reopen().unwrap());
        let source = &mut ScriptedSource { chunks: chunks.into_iter(), schedule };
        tracing::subscriber::with_default(subscriber.finish(), || {
            Signer::new(publisher, &handles[1], source).run().unwrap();
        });
    });
    fs::read_to_string(log.path()).unwrap()
}

/// Returns the part of each line of `log` about dropped chunks, without the lateness.
fn list_drop_lines(log: &str) -> Vec<String> {
    let lines = log.lines().filter_map(|line| line.split_once("signer: ").unzip().1);
    let join_words = |line: &str| {
        line.split(' ')
            .filter(|word| !word.starts_with("lateness_ms="))
            .collect::<Vec<_>>()
            .join(" ")
    };
    lines.filter(|line| line.contains("drop")).map(join_words).collect()
}

#[test]
fn late_chunks_are_dropped_with_one_log_line_and_the_broadcast_continues() {
    let log = run_signer((900..950).chain(1_005..1_008).collect());
    let expected = [
        r#"dropping chunks chunk=900 reason="the source is behind its schedule""#,
        "publishing again dropped_count=50 chunk=1005",
    ];
    assert_eq!(list_drop_lines(&log), expected, "{log}");
}

#[test]
fn repeated_number_is_dropped_with_a_log_line_and_the_broadcast_continues() {
    let log = run_signer(vec![1_005, 1_006, 1_006, 1_005, 1_007]);
    let expected = [
        r#"dropping chunks chunk=1006 reason="the source has repeated its number""#,
        "publishing again dropped_count=2 chunk=1007",
    ];
    assert_eq!(list_drop_lines(&log), expected, "{log}");
}

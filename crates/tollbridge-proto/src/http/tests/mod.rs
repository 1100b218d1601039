mod viewer;

use std::sync::Arc;

use proptest::prelude::*;

use super::*;
use crate::clock::ClockReport;
use crate::feed::Pong;
use crate::session::{SecretKey, SessionCrypto};
use crate::stream::{
    Epoch, Layout, Segment, SigningKey, StreamCrypto, SyntheticSource, Timeline, VerifyingKey,
    get_chunk_time,
};
use crate::{Duration, Instant, StandardSuite};

const SIGNING_KEY: SigningKey = SigningKey([1; 32]);
const ORIGIN_SECRET: [u8; 32] = [2; 32];
const TIMELINE: Timeline = Timeline(3);
const PLAYOUT_DELAY: Duration = Duration::from_secs(3);

fn get_stream_key() -> VerifyingKey {
    StandardSuite::derive_verifying_key(&SIGNING_KEY)
}

/// The origin's clock and the viewer's both read the stream time.
fn get_instant(chunk: u32) -> Instant {
    Instant::ZERO + get_chunk_time(chunk)
}

fn generate_segments(epoch: u64, chunk: u32) -> Vec<Arc<Segment>> {
    let source = SyntheticSource::<StandardSuite>::new(epoch, Duration::from_secs(1), 1.0);
    let mut header = source.build_header(chunk, Layout::default());
    header.epoch = Epoch { number: epoch, timeline: TIMELINE };
    source.generate_segments(&SIGNING_KEY, &header).unwrap()
}

fn build_state(chunk: u32) -> HttpState {
    let (stream_time, feed_age) = (get_chunk_time(chunk), Duration::ZERO);
    let clock = ClockReport {
        timeline: TIMELINE,
        stream_time,
        feed_age,
        age: stream_time,
        is_settled: true,
    };
    HttpState {
        stream_key: get_stream_key().0,
        pong: Pong { clock: Some(clock), newest_chunk: chunk, ..Pong::default() },
        terms: HttpTerms::default(),
        runs: vec![EpochRun { epoch: 7, first_chunk: 0, last_chunk: chunk }],
        delivered_layer_count: 5,
    }
}

/// Returns a catalog at the publication of chunk 41, with epoch 7 from chunk 20 on.
fn build_catalog() -> Catalog<StandardSuite> {
    let mut catalog = Catalog::new(SecretKey(ORIGIN_SECRET), PLAYOUT_DELAY);
    for segment in (20..=41).flat_map(|chunk| generate_segments(7, chunk)) {
        catalog.insert_segment(&segment);
    }
    catalog.set_state(get_instant(41), build_state(41));
    catalog
}

fn look_up(catalog: &Catalog<StandardSuite>, chunk: u32, name: &str) -> Lookup {
    catalog.look_up(get_instant(chunk), &name.parse().unwrap())
}

fn get_body(catalog: &Catalog<StandardSuite>, name: &str) -> Vec<u8> {
    match look_up(catalog, 41, name) {
        Lookup::Ready(body) => body,
        other => panic!("{name} is {other:?}"),
    }
}

fn list_segments(name: &str, body: &[u8]) -> Option<Vec<(u32, usize)>> {
    let segments = body::parse_body::<StandardSuite>(&name.parse().unwrap(), body)?;
    Some(segments.iter().map(|segment| (segment.get_chunk(), segment.get_stripe())).collect())
}

#[test]
fn name_has_one_spelling() {
    for text in [
        "start",
        "state/0",
        "clock/00000000000000ff",
        "segments/0000000000000007/4294967292-4/l0-4",
        "segments/0000000000000007/3-1/s31",
    ] {
        assert_eq!(text.parse::<ResourceName>().unwrap().to_string(), text);
    }
    for text in ["", "start/", "state/01", "state/+1", "clock/ff", "clock/00000000000000FF"] {
        assert_eq!(text.parse::<ResourceName>(), Err(ParseNameError), "{text}");
    }
    for suffix in ["2-4/l0-0", "3-3/l0-0", "0-0/l0-0", "0-1/l1-0", "0-1/l0-5", "0-1/s0", "0-1/s32"]
    {
        let text = format!("segments/0000000000000007/{suffix}");
        assert_eq!(text.parse::<ResourceName>(), Err(ParseNameError), "{text}");
    }
}

#[test]
fn body_answers_only_its_own_name() {
    let name = "segments/0000000000000007/40-2/l0-1";
    let body = get_body(&build_catalog(), name);
    let expected = [(40, 0), (40, 1), (40, 2), (41, 0), (41, 1), (41, 2)];
    assert_eq!(list_segments(name, &body), Some(expected.to_vec()));
    for other in ["7/40-2/l0-2", "7/40-2/l0-0", "7/40-4/l0-1", "7/38-2/l0-1", "8/40-2/l0-1"] {
        assert_eq!(list_segments(&format!("segments/000000000000000{other}"), &body), None);
    }
    assert_eq!(list_segments("start", &body), None);
    assert_eq!(list_segments(name, &body[..body.len() - 1]), None);
}

#[test]
fn request_waits_only_for_chunks_that_may_still_arrive() {
    let mut catalog = build_catalog();
    let name = "segments/0000000000000007/42-2/l0-0";
    assert_eq!(look_up(&catalog, 41, name), Lookup::Pending { until: get_instant(48) });
    for absent in ["7/60-1/l0-0", "7/19-1/l0-0", "8/41-1/l0-0"] {
        let name = format!("segments/000000000000000{absent}");
        assert_eq!(look_up(&catalog, 41, &name), Lookup::Absent, "{name}");
    }
    assert_eq!(look_up(&catalog, 41, "state/45"), Lookup::Pending { until: get_instant(45) });
    catalog.insert_segment(&generate_segments(8, 42)[0]);
    assert_eq!(look_up(&catalog, 42, name), Lookup::Absent);
}

#[test]
fn start_begins_at_the_last_keyframe_that_is_due() {
    let body = get_body(&build_catalog(), "start");
    assert_eq!(list_segments("start", &body), Some((25..=41).map(|chunk| (chunk, 0)).collect()));
}

#[test]
fn state_verifies_only_for_its_name_stream_and_origin() {
    let body = get_body(&build_catalog(), "clock/0000000000000001");
    let origin = StandardSuite::derive_public_key(&SecretKey(ORIGIN_SECRET));
    let verify = |nonce, body: &[u8], stream_key, is_origin: bool| {
        let name = ResourceName::Clock { nonce };
        HttpState::verify_body::<StandardSuite>(&name, body, &stream_key, |key| {
            is_origin && *key == origin
        })
    };
    assert_eq!(verify(1, &body, get_stream_key(), true), Some(build_state(41)));
    assert_eq!(verify(2, &body, get_stream_key(), true), None);
    assert_eq!(verify(1, &body, get_stream_key(), false), None);
    assert_eq!(verify(1, &body, VerifyingKey([0; 32]), true), None);
    for index in 0..body.len() {
        let mut changed = body.clone();
        changed[index] ^= 1;
        assert_eq!(verify(1, &changed, get_stream_key(), true), None, "byte {index}");
    }
}

proptest! {
    #[test]
    fn changed_body_never_panics(index: prop::sample::Index, byte: u8, length: prop::sample::Index) {
        let segments = generate_segments(7, 0);
        let mut body = encode_segments(&[&segments[0], &segments[0]]);
        body[index.index(200)] = byte;
        body.truncate(length.index(body.len() + 1));
        is_valid_body::<StandardSuite>(&ResourceName::Start, &body);
    }
}

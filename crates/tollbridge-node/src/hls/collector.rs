//! Copies verified chunks from the origin's store to the window, and exchanges the uplink's figures.

use std::sync::Arc;

use tollbridge_proto::stream::{get_chunk_at, get_chunk_time};
use tollbridge_proto::{Duration, Instant, Peer, StandardSuite};

use super::Hls;
use super::isolation::{ANSWER_WINDOW, MIN_FEED_AGE};
use super::window::Chunk;
use crate::{HlsStatus, NodeStopped, read_clock, read_unix_time};

const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);
/// The age in chunks up to which an incomplete chunk waits for repairs.
const MAX_REPAIR_AGE: u32 = 10;
/// The distance in chunks from the stream clock beyond which the clock has jumped.
const MAX_CLOCK_DISTANCE: u32 = 900;

/// What the event loop returns for one poll.
struct Snapshot {
    unix_offset: Duration,
    first_chunk: u32,
    chunks: Vec<Chunk>,
    /// The last chunk of a broadcast that has ended.
    last_chunk: Option<u32>,
    is_feed_stalled: bool,
}

/// Runs until the node stops.
pub(super) async fn collect_chunks(hls: Arc<Hls>) -> Result<(), NodeStopped> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let next_chunk = hls.lock_state().window.get_next_chunk();
        let egress = hls.lock_state().pacer.measure_egress(read_clock());
        let (allowance, snapshot) = (hls.node)
            .access_peer(move |peer, now| {
                (peer.update_egress(egress), read_chunks(peer, now, next_chunk))
            })
            .await?;
        if let Some(snapshot) = snapshot {
            let is_interrupted = snapshot.is_feed_stalled && snapshot.last_chunk.is_none();
            store_chunks(&hls, snapshot);
            update_isolation(&hls, is_interrupted).await?;
        }
        let mut state = hls.lock_state();
        state.pacer.set_allowance(allowance);
        hls.node.set_hls_status(HlsStatus {
            viewer_count: state.audience.count_viewers(read_clock()),
            sent_byte_count: state.pacer.get_sent_byte_count(),
        });
    }
}

async fn update_isolation(hls: &Hls, is_interrupted: bool) -> Result<(), NodeStopped> {
    if !is_interrupted {
        let state = &mut *hls.lock_state();
        state.isolation.record_feed(read_clock(), state.window.has_recent_gap());
        if !state.window.is_live() {
            return Ok(());
        }
    }
    if hls.lock_state().isolation.poll_probe(read_clock(), is_interrupted) {
        let is_global = (hls.node)
            .access_peer(|peer, now| peer.probe_feed_outage(now, now - ANSWER_WINDOW))
            .await?;
        hls.lock_state().isolation.record_probe(read_clock(), is_interrupted, is_global);
    }
    Ok(())
}

fn read_chunks(
    peer: &Peer<StandardSuite>,
    now: Instant,
    next_chunk: Option<u32>,
) -> Option<Snapshot> {
    let (stream_time, newest_chunk) = (peer.get_stream_time(now)?, peer.get_newest_header()?.chunk);
    let live_chunk = get_chunk_at(stream_time);
    let first_chunk = next_chunk
        .filter(|&chunk| {
            chunk <= live_chunk + MAX_REPAIR_AGE && live_chunk <= chunk + MAX_CLOCK_DISTANCE
        })
        .unwrap_or(live_chunk.saturating_sub(MAX_REPAIR_AGE));
    let read_chunk = |number| {
        let chunk = peer.list_complete_segments(number);
        let stripe_count = chunk.first().map(|base| base.get_header().layout.get_stripe_count());
        (stripe_count == Some(chunk.len()) || number + MAX_REPAIR_AGE <= live_chunk)
            .then_some(chunk)
    };
    Some(Snapshot {
        unix_offset: read_unix_time() - (read_clock() - now) - stream_time,
        first_chunk,
        chunks: (first_chunk..).map_while(read_chunk).collect(),
        last_chunk: peer.has_feed_ended(now).then_some(newest_chunk),
        is_feed_stalled: stream_time - get_chunk_time(newest_chunk) >= MIN_FEED_AGE,
    })
}

fn store_chunks(hls: &Arc<Hls>, snapshot: Snapshot) {
    let mut state = hls.lock_state();
    state.window.set_unix_offset(snapshot.unix_offset);
    for (number, chunk) in (snapshot.first_chunk..).zip(snapshot.chunks) {
        if snapshot.last_chunk.is_some_and(|last_chunk| number > last_chunk) {
            state.window.end_playlist();
        }
        if let Some(segment) = state.window.push_chunk(number, chunk)
            && !segment.input.is_empty()
        {
            for rendition in state.audience.iter_watched_renditions(read_clock()) {
                drop(hls.transcoder.start_job(segment.clone(), rendition, true));
            }
        }
    }
}

//! Copies verified chunks from the origin's store to the window, and exchanges the uplink's figures.

use std::sync::Arc;

use tokio::time::MissedTickBehavior;
use tollbridge_proto::stream::{get_chunk_at, get_chunk_time};
use tollbridge_proto::{Duration, Instant, Peer, StandardSuite};

use super::window::Chunk;
use super::{Hls, HlsState};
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
    stream_time: Duration,
}

/// Runs until the node stops.
pub(super) async fn collect_chunks(hls: Arc<Hls>) -> Result<(), NodeStopped> {
    let mut outage_age = Duration::ZERO;
    let mut polls = tokio::time::interval(POLL_INTERVAL);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        polls.tick().await;
        let next_chunk = hls.lock_state().window.get_next_chunk();
        let hls_egress = hls.lock_state().pacer.measure_egress(read_clock());
        let media_egress = hls.media_pacer.add_egress(read_clock(), hls_egress);
        let egress = hls.file_pacer.add_egress(read_clock(), media_egress);
        // No other origin must yield to a playlist that this one has no uplink to serve.
        let is_available = hls.lock_state().pacer.is_available();
        let playlist = hls.lock_state().window.build_report().filter(|_| is_available);
        let (allowances, mesh, snapshot) = (hls.node)
            .access_peer(move |peer, now| {
                let mesh = peer.exchange_playlist_report(now, playlist);
                let allowances = (
                    peer.update_egress(egress),
                    peer.get_media_allowance(hls_egress.current_rate),
                    peer.get_file_allowance(media_egress.current_rate),
                );
                (allowances, mesh, read_chunks(peer, now, next_chunk))
            })
            .await?;
        let (allowance, media_allowance, file_allowance) = allowances;
        hls.media_pacer.set_allowance(media_allowance);
        hls.file_pacer.set_allowance(file_allowance);
        hls.client_changes.retain_recent();
        // One lock covers both updates, so that no request sees a gap that was not yet compared.
        let mut guard = hls.lock_state();
        let (previous_ends, state) = (guard.window.get_live_ends(), &mut *guard);
        if let Some(snapshot) = snapshot {
            let stream_time = snapshot.stream_time;
            store_chunks(&hls, state, snapshot);
            outage_age = stream_time - get_chunk_time(state.window.get_outage_chunk());
        }
        for other in mesh.origins.iter().filter_map(|origin| origin.playlist) {
            state.window.adopt_discontinuity_sequence(other);
        }
        state.isolation.update_state(read_clock(), &state.window, outage_age, &mesh);
        state.pacer.set_allowance(allowance);
        hls.node.set_hls_status(HlsStatus {
            viewer_count: state.audience.count_viewers(read_clock()),
            sent_byte_count: state.pacer.get_sent_byte_count(),
        });
        let has_changed = state.window.get_live_ends() != previous_ends;
        drop(guard);
        if has_changed {
            hls.updates.send_replace(());
        }
    }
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
        stream_time,
    })
}

fn store_chunks(hls: &Arc<Hls>, state: &mut HlsState, snapshot: Snapshot) {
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

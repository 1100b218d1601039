//! What a driver needs to fetch or to serve the stream over HTTP.

use super::{Peer, RoleState};
use crate::http::{
    Catalog, EpochRun, HttpCommand, HttpFailure, HttpSources, HttpState, HttpTerms, RequestId,
};
use crate::stream::{MAX_STRIPE_COUNT, SegmentStore};
use crate::{Duration, Instant, Suite};

/// The newest held chunks, of which the most complete gives the delivered layers.
const RECENT_CHUNK_COUNT: usize = 5;
/// A page decodes `start` from a keyframe that may be overdue by this many chunks.
const START_HISTORY_CHUNK_COUNT: u32 = 11;

impl<S: Suite> Peer<S> {
    /// At a viewer, sets the servers that its HTTP client can reach. At first there are none.
    pub fn set_http_sources(&mut self, sources: HttpSources) {
        if let RoleState::Viewer(viewer) = &mut self.role {
            viewer.fetcher.set_sources(sources);
            if sources.is_immediate {
                self.stream.extend_history(START_HISTORY_CHUNK_COUNT);
            }
        }
    }

    /// Returns the next instruction for a viewer's HTTP client.
    pub fn poll_http_command(&mut self) -> Option<HttpCommand> {
        let RoleState::Viewer(viewer) = &mut self.role else { return None };
        viewer.fetcher.poll_command()
    }

    /// Processes the whole body or the failure of the request `id`, unless that was cancelled.
    pub fn handle_http_response(
        &mut self,
        now: Instant,
        id: RequestId,
        response: Result<&[u8], HttpFailure>,
    ) {
        if let RoleState::Viewer(viewer) = &mut self.role {
            viewer.handle_http_response(&mut self.endpoint, &mut self.stream, now, (id, response));
            self.process_connection_events(now);
        }
    }

    pub(crate) fn get_http_counters(&self) -> crate::http::HttpCounters {
        self.endpoint.get_counters().http
    }

    /// At a viewer, returns the terms of the last state.
    pub(crate) fn get_http_terms(&self) -> Option<HttpTerms> {
        let RoleState::Viewer(viewer) = &self.role else { return None };
        viewer.fetcher.get_terms()
    }

    /// At an origin, sets what viewers may fetch.
    pub fn set_http_terms(&mut self, terms: HttpTerms) {
        if let RoleState::Origin(origin) = &mut self.role {
            origin.http_terms = terms;
        }
    }

    fn build_http_state(&self, now: Instant) -> Option<HttpState> {
        let RoleState::Origin(origin) = &self.role else { return None };
        let (store, pong) = (
            self.stream.get_store(),
            origin.feed.build_viewer_pong(&self.stream, now, Duration::ZERO),
        );
        let count_layers = |chunk| {
            let layout = store.get_header(chunk)?.layout;
            Some(layout.count_complete_layers(store.get_playable_mask(chunk)) as u8)
        };
        let recent_counts =
            store.get_window().rev().filter_map(count_layers).take(RECENT_CHUNK_COUNT);
        Some(HttpState {
            stream_key: store.get_verifying_key().0,
            pong,
            terms: origin.http_terms,
            runs: list_epoch_runs(store),
            delivered_layer_count: recent_counts.max().unwrap_or(0),
        })
    }

    /// At an origin, returns an empty catalog for [`update_catalog`](Self::update_catalog).
    pub fn create_catalog(&self) -> Option<Catalog<S>> {
        let RoleState::Origin(origin) = &self.role else { return None };
        Some(Catalog::new(origin.secret_key.clone(), self.stream.get_playout_delay()))
    }

    /// At an origin, copies its state and its new segments to `catalog`, and returns whether there
    /// were any new ones. Call it at least every 100 ms.
    pub fn update_catalog(&self, now: Instant, catalog: &mut Catalog<S>) -> bool {
        let Some(state) = self.build_http_state(now) else { return false };
        let (store, mut has_changed) = (self.stream.get_store(), false);
        for chunk in store.get_window() {
            for stripe in 0..MAX_STRIPE_COUNT {
                let segment = store.get_segment(chunk, stripe);
                has_changed |= segment.is_some_and(|segment| catalog.insert_segment(segment));
            }
        }
        catalog.set_state(now, state);
        has_changed
    }
}

fn list_epoch_runs<S: Suite>(store: &SegmentStore<S>) -> Vec<EpochRun> {
    let mut runs: Vec<EpochRun> = Vec::new();
    for segment in store.get_window().filter_map(|chunk| store.get_segment(chunk, 0)) {
        let (chunk, epoch) = (segment.get_chunk(), segment.get_header().epoch.number);
        match runs.last_mut() {
            Some(run) if run.epoch == epoch && run.last_chunk + 1 == chunk => {
                run.last_chunk = chunk
            }
            _ => runs.push(EpochRun { epoch, first_chunk: chunk, last_chunk: chunk }),
        }
    }
    runs
}

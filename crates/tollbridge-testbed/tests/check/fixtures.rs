//! Builds records as a runner does: through the recorder.

use tollbridge_netem::records::{
    LayerDigest, PeerRole, PeerState, PlayerRecorder, PublishedRow, RunInfo, RunRecords, Runner,
    TimelineRow, TrafficRow,
};

/// Number of viewers in [`build_run`]; the origin is peer 0.
pub const VIEWER_COUNT: u32 = 4;
/// The viewer whose lines [`build_run`] lets a test edit.
pub const EDITED_PEER: u32 = 2;

/// One line of the player interface. Without digests, it is a skip.
#[derive(Debug, Clone)]
pub struct Line {
    pub chunk: u32,
    pub digests: Option<Vec<LayerDigest>>,
    pub lateness_s: f64,
    pub base_lag_s: f64,
}

impl Line {
    pub fn new(chunk: u32, layer_count: usize) -> Self {
        let digests = (layer_count > 0).then(|| get_digests(chunk)[..layer_count].to_vec());
        Self { chunk, digests, lateness_s: 0.0, base_lag_s: 0.1 }
    }
}

pub fn get_digests(chunk: u32) -> Vec<LayerDigest> {
    let mut rng = fastrand::Rng::with_seed(chunk.into());
    (0..5).map(|_| LayerDigest(rng.u64(..))).collect()
}

/// Returns records in which every chunk is published and no peer has started.
pub fn create_records(run: RunInfo) -> RunRecords {
    let mut records = RunRecords::new(RunInfo { runner: Some(Runner::Simulator), ..run });
    let chunks = 0..records.run.get_chunk_count() as u32;
    records.published =
        chunks.map(|chunk| PublishedRow { chunk, digests: get_digests(chunk) }).collect();
    records
}

pub fn create_viewer_row(peer: u32) -> TimelineRow {
    TimelineRow {
        peer,
        class: "cable".into(),
        relay: true,
        state: PeerState::Running,
        uplink_kbps: 10_000.0,
        downlink_kbps: 20_000.0,
        ..TimelineRow::default()
    }
}

pub fn create_origin_row(peer: u32) -> TimelineRow {
    let (role, class) = (PeerRole::Origin, "origin".into());
    TimelineRow { role, class, downlink_kbps: f64::INFINITY, ..create_viewer_row(peer) }
}

pub fn record_lines(records: &mut RunRecords, peer: u32, lines: &[Line], end_s: f64) {
    let mut recorder = PlayerRecorder::new(&records.run, peer);
    for line in lines {
        let now_s = records.run.get_due_s(line.chunk) + line.lateness_s;
        let base_received_s = f64::from(line.chunk) * records.run.get_chunk_s() + line.base_lag_s;
        match &line.digests {
            Some(digests) => recorder.record_played(now_s, line.chunk, digests, base_received_s),
            None => recorder.record_skip(line.chunk),
        }
    }
    records.add_player(recorder.finish(end_s));
}

/// Returns a steady run of 60 s in which every viewer plays all five layers of every chunk, except
/// as `edit_lines` changes it. Before the edit, line `n` holds chunk `n`.
pub fn build_run(edit_lines: impl Fn(&mut Vec<Line>)) -> RunRecords {
    let mut records = create_records(RunInfo::default());
    records.timeline.push(create_origin_row(0));
    records.traffic.push(TrafficRow { peer: 0, sent_bytes: 40_000_000 });
    for peer in 1..=VIEWER_COUNT {
        let mut lines = (0..285).map(|chunk| Line::new(chunk, 5)).collect();
        if peer == EDITED_PEER {
            edit_lines(&mut lines);
        }
        records.timeline.push(create_viewer_row(peer));
        records.traffic.push(TrafficRow { peer, sent_bytes: 25_000_000 });
        record_lines(&mut records, peer, &lines, 60.0);
    }
    records
}

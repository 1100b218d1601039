//! The verdict on each promise, with the first viewers that break it.

use std::collections::BTreeMap;

use serde::Serialize;
use tollbridge_netem::records::{RunRecords, TimelineRow};

use super::metrics::round_to;
use super::replay::Replay;
use super::roster::Roster;

const MAX_OFFENDER_COUNT: usize = 8;

/// One way to break a promise. Layers are numbered from 0.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the message of each variant describes it and its fields")]
pub enum Violation {
    #[error("layer {layer} of chunk {chunk} differs from the published bytes")]
    WrongBytes { chunk: u32, layer: usize },
    #[error("layer {layer} of several chunks differs from the published bytes")]
    WrongBytesInSeveralChunks { layer: usize },
    #[error("chunk {chunk} lacks layer {layer}, but holds a higher layer")]
    MissingLowerLayer { chunk: u32, layer: usize },
    #[error("chunk {chunk} holds layers that were not published, or published with two contents")]
    UnpublishedChunk { chunk: u32 },
    #[error("chunk {chunk} was delivered twice")]
    RepeatedChunk { chunk: u32 },
    #[error("chunk {chunk} was delivered after a later chunk")]
    MisorderedChunk { chunk: u32 },
    #[error("playback.csv differs from the lines in deliveries.csv")]
    UnverifiedPlayback,
    #[error("layer {layer} of chunk {chunk} holds the bytes of chunk {source_chunk}")]
    SilentFill { chunk: u32, layer: usize, source_chunk: u32 },
    #[error("{count} chunks from chunk {chunk} were neither played nor reported as skips")]
    SilentGap { chunk: u32, count: u32 },
    #[error("no chunk from chunk {chunk} on was reported, although the viewer ran")]
    SilentEnd { chunk: u32 },
    #[error("no chunk was ever reported, although the viewer ran and was eligible")]
    SilentViewer,
    #[error("the line of chunk {chunk} holds neither a layer nor a skip")]
    EmptyLine { chunk: u32 },
    #[error("no base chunk arrived for {length_s} s")]
    BaseGap { length_s: f64 },
    #[error("{skipped_s} s of skips in the preceding 10 s")]
    Skips { skipped_s: f64 },
    #[error(
        "played {layer_count} layers of a fair {fair_layer_count}; more than one layer below in \
         {miss_count} of {chunk_count} chunks"
    )]
    BelowFairLayer {
        layer_count: usize,
        fair_layer_count: usize,
        miss_count: u32,
        chunk_count: u32,
    },
}

impl Violation {
    /// Returns the first chunk that is affected, if it is known.
    pub(super) fn get_chunk(self) -> Option<u32> {
        match self {
            Self::WrongBytes { chunk, .. }
            | Self::MissingLowerLayer { chunk, .. }
            | Self::UnpublishedChunk { chunk }
            | Self::RepeatedChunk { chunk }
            | Self::MisorderedChunk { chunk }
            | Self::SilentFill { chunk, .. }
            | Self::SilentGap { chunk, .. }
            | Self::SilentEnd { chunk }
            | Self::EmptyLine { chunk } => Some(chunk),
            Self::WrongBytesInSeveralChunks { .. }
            | Self::UnverifiedPlayback
            | Self::SilentViewer
            | Self::BaseGap { .. }
            | Self::Skips { .. }
            | Self::BelowFairLayer { .. } => None,
        }
    }

    fn get_broken_promises(self) -> &'static [u8] {
        match self {
            Self::WrongBytes { .. }
            | Self::WrongBytesInSeveralChunks { .. }
            | Self::MissingLowerLayer { .. }
            | Self::UnpublishedChunk { .. }
            | Self::RepeatedChunk { .. }
            | Self::MisorderedChunk { .. } => &[1],
            Self::UnverifiedPlayback | Self::SilentFill { .. } => &[1, 2],
            Self::SilentGap { .. }
            | Self::SilentEnd { .. }
            | Self::SilentViewer
            | Self::EmptyLine { .. } => &[2],
            Self::BaseGap { .. } | Self::Skips { .. } => &[3],
            Self::BelowFairLayer { .. } => &[4],
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Finding {
    pub peer: u32,
    pub time_s: f64,
    pub violation: Violation,
}

/// A viewer at which a promise is broken.
#[derive(Debug, Clone, Serialize)]
pub struct Offender {
    /// The viewer's number.
    pub peer: u32,
    /// When it happened.
    pub time_s: f64,
    /// What happened.
    #[serde(flatten)]
    pub violation: Violation,
    /// The viewer's start.
    pub start_s: f64,
    /// The viewer's true state at `time_s`.
    pub state: TimelineRow,
}

/// Whether a promise holds, and why.
#[derive(Debug, Clone, Serialize)]
pub struct Verdict {
    /// `None` if the records hold no evidence.
    pub holds: Option<bool>,
    /// One sentence that gives the reason.
    pub reason: String,
    /// Number of viewers at which the promise is broken.
    pub offender_count: usize,
    /// The earliest violation of each of the first few viewers.
    pub offenders: Vec<Offender>,
}

impl Verdict {
    fn new(holds: Option<bool>, reason: &str) -> Self {
        Self { holds, reason: reason.to_owned(), offender_count: 0, offenders: Vec::new() }
    }

    /// Returns a verdict that holds for `reason` if there are no `findings`.
    fn from_findings(records: &RunRecords, mut findings: Vec<Finding>, reason: &str) -> Self {
        if findings.is_empty() {
            return Self::new(Some(true), reason);
        }
        findings.sort_by(|a, b| a.peer.cmp(&b.peer).then(a.time_s.total_cmp(&b.time_s)));
        findings.dedup_by_key(|finding| finding.peer);
        let mut class_counts = BTreeMap::new();
        let mut rows_by_peer: BTreeMap<_, _> =
            findings.iter().map(|f| (f.peer, Vec::new())).collect();
        for row in &records.timeline {
            if let Some(rows) = rows_by_peer.get_mut(&row.peer) {
                *class_counts.entry(&row.class).or_insert(0) += usize::from(rows.is_empty());
                rows.push(row);
            }
        }
        let classes: Vec<_> =
            class_counts.iter().map(|(class, count)| format!("{count} {class}")).collect();
        let reason = format!("Viewers affected: {} ({}).", findings.len(), classes.join(", "));
        findings.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
        let offenders = findings.iter().take(MAX_OFFENDER_COUNT).filter_map(|finding| {
            let rows = rows_by_peer.get(&finding.peer)?;
            let state = rows.iter().rfind(|row| row.time_s <= finding.time_s).or(rows.first())?;
            Some(Offender {
                peer: finding.peer,
                time_s: round_to(finding.time_s, 3),
                violation: finding.violation,
                start_s: round_to(rows.first()?.time_s, 3),
                state: (*state).clone(),
            })
        });
        Self {
            holds: Some(false),
            reason,
            offender_count: findings.len(),
            offenders: offenders.collect(),
        }
    }
}

/// Judges `promise` 1 or 2.
pub(super) fn judge_integrity(
    records: &RunRecords,
    findings: Option<&[Finding]>,
    promise: u8,
) -> Verdict {
    let Some(findings) = findings else {
        return Verdict::new(None, "The run has no deliveries.csv.");
    };
    let count_lines = |is_skip: bool| -> u64 {
        let runs = records.deliveries.iter().flat_map(|row| &row.runs);
        let runs = runs.filter(|run| run.outcome.get_layer_count().is_none() == is_skip);
        runs.map(|run| u64::from(run.last_chunk - run.first_chunk) + 1).sum()
    };
    let reason = if promise == 1 {
        format!("All {} played chunks equal the published ones, in order.", count_lines(false))
    } else {
        format!("No chunk is unreported; {} are explicit skips.", count_lines(true))
    };
    let is_relevant =
        |finding: &&Finding| finding.violation.get_broken_promises().contains(&promise);
    Verdict::from_findings(records, findings.iter().filter(is_relevant).copied().collect(), &reason)
}

/// Judges promise 3.
pub(super) fn judge_base_layer(records: &RunRecords, findings: &[Finding]) -> Verdict {
    let reason = "No eligible viewer was without the base layer for over 3 s.";
    Verdict::from_findings(records, findings.to_vec(), reason)
}

/// Judges promise 4. It is conditional, so it holds in a run that was never meant to be steady.
pub(super) fn judge_steady_periods(
    records: &RunRecords,
    roster: &Roster,
    replay: &Replay,
) -> Verdict {
    let windows = &replay.steady_windows;
    if windows.is_empty() && records.run.events.iter().any(|event| event.action == "steady") {
        let reason =
            "The scenario has a steady event, but no 35 s without a change could be scored.";
        return Verdict::new(Some(false), reason);
    }
    if windows.is_empty() {
        return Verdict::new(Some(true), "Not exercised: the run has no 35 s without a change.");
    }
    let findings = windows.iter().flat_map(|window| {
        window.iter_violators().map(|viewer| Finding {
            peer: roster.peers[viewer.first_miss.peer_index].number,
            time_s: viewer.first_miss.time_s,
            violation: Violation::BelowFairLayer {
                layer_count: viewer.first_miss.layer_count,
                fair_layer_count: viewer.first_miss.fair_layer_count,
                miss_count: viewer.miss_count,
                chunk_count: window.chunk_count - viewer.stalled_count,
            },
        })
    });
    let findings: Vec<_> = findings.collect();
    if findings.is_empty() && !replay.stall_summary.is_valid {
        return Verdict::new(None, "Frozen hosts left too few steady chunks to score.");
    }
    let reason = "After 30 steady seconds, every viewer was within one layer of its fair layer.";
    Verdict::from_findings(records, findings, reason)
}

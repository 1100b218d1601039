//! Promises 1 and 2: compares what each player received with what was published.

use std::collections::BTreeMap;

use tollbridge_netem::records::{
    DeliveryRow, LayerChecksum, LayerDigest, MAX_CHUNK_COUNT, PlaybackRow, RunInfo, RunRecords,
};
use tollbridge_proto::LAYER_COUNT;

use super::replay::Replay;
use super::roster::Roster;
use super::verdict::Finding;
use super::{CheckError, Violation};

/// A viewer's last line may precede its exit by this long: it may have been killed with lines
/// still in its socket.
const MAX_SILENCE_S: f64 = 2.0;

/// Returns the violations, or `None` for the records of another tool that hold no evidence.
pub(super) fn find_violations(
    records: &RunRecords,
    roster: &Roster,
    replay: &Replay,
) -> Result<Option<Vec<Finding>>, CheckError> {
    if records.deliveries.is_empty() && records.run.runner.is_none() {
        return Ok(None);
    }
    let run = &records.run;
    let published = Published::new(records);
    let observed_until_s = find_observation_ends(run, roster);
    let mut playback: BTreeMap<_, _> = records.playback.iter().map(|row| (row.peer, row)).collect();
    let mut findings = Vec::new();
    for row in &records.deliveries {
        let index = roster.get_index::<DeliveryRow>(row.peer)?;
        let until_s = observed_until_s[index];
        let mut violations = find_sequence_violations(row);
        violations.extend(find_silence(run, row, until_s, replay.viewers[index].counted_count));
        violations.extend(published.compare_content(row));
        if row.to_playback(run.get_chunk_count()).as_ref() != playback.remove(&row.peer) {
            violations.push(Violation::UnverifiedPlayback);
        }
        findings.extend(violations.into_iter().map(|violation| {
            let time_s = violation.get_chunk().map_or(until_s, |chunk| run.get_due_s(chunk));
            Finding { peer: row.peer, time_s, violation }
        }));
    }
    findings.extend(playback.into_values().map(|&PlaybackRow { peer, first_chunk, .. }| Finding {
        peer,
        time_s: run.get_due_s(first_chunk),
        violation: Violation::UnverifiedPlayback,
    }));
    Ok(Some(findings))
}

/// Returns, by peer, the end of its last interval of running that is longer than `MAX_SILENCE_S`.
fn find_observation_ends(run: &RunInfo, roster: &Roster) -> Vec<f64> {
    let mut running_since_s = vec![None; roster.peers.len()];
    let mut ends_s = vec![0.0; roster.peers.len()];
    let changes = roster.changes.iter().map(|&(index, row)| (index, row.time_s, row.is_running()));
    let exits = (0..roster.peers.len()).map(|index| (index, run.duration_s, false));
    for (index, time_s, is_running) in changes.chain(exits) {
        let time_s = time_s.min(run.duration_s);
        if is_running {
            running_since_s[index].get_or_insert(time_s);
        } else if running_since_s[index]
            .take()
            .is_some_and(|since_s| time_s - since_s > MAX_SILENCE_S)
        {
            ends_s[index] = time_s;
        }
    }
    ends_s
}

fn find_sequence_violations(row: &DeliveryRow) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut highest_chunk: Option<u32> = None;
    for (index, run) in row.runs.iter().enumerate() {
        let chunk = run.first_chunk;
        let is_repeated = || {
            row.runs[..index].iter().any(|run| (run.first_chunk..=run.last_chunk).contains(&chunk))
        };
        match highest_chunk {
            Some(highest) if chunk <= highest && is_repeated() => {
                violations.push(Violation::RepeatedChunk { chunk });
            }
            Some(highest) if chunk <= highest => {
                violations.push(Violation::MisorderedChunk { chunk })
            }
            Some(highest) if chunk - highest > 1 => {
                violations
                    .push(Violation::SilentGap { chunk: highest + 1, count: chunk - highest - 1 });
            }
            _ => {}
        }
        if run.outcome.get_layer_count() == Some(0) {
            violations.push(Violation::EmptyLine { chunk });
        }
        highest_chunk = highest_chunk.max(Some(run.last_chunk));
    }
    violations
}

/// Finds a viewer that stopped reporting chunks while it still ran, or never began to.
/// `counted_count` is the number of chunks for which its skips count.
fn find_silence(
    run: &RunInfo,
    row: &DeliveryRow,
    until_s: f64,
    counted_count: u32,
) -> Option<Violation> {
    if row.runs.is_empty() {
        // A viewer without a live path knows no chunk number, and the first chunk that one with a
        // path receives is due up to a playout delay later.
        let silence_s = f64::from(counted_count) * run.get_chunk_s() - run.get_due_s(0);
        return (silence_s > MAX_SILENCE_S).then_some(Violation::SilentViewer);
    }
    let chunk = row.runs.iter().map(|run| run.last_chunk).max()?.checked_add(1)?;
    (until_s - run.get_due_s(chunk) > MAX_SILENCE_S).then_some(Violation::SilentEnd { chunk })
}

/// The published digests by chunk and layer.
struct Published<'a>(Vec<&'a [LayerDigest]>);

impl<'a> Published<'a> {
    /// A chunk number with two contents has no digests, so that playing it is a violation.
    fn new(records: &'a RunRecords) -> Self {
        let mut chunks = Vec::new();
        for row in records.published.iter().filter(|row| row.chunk <= 2 * MAX_CHUNK_COUNT) {
            chunks.resize(chunks.len().max(row.chunk as usize + 1), None);
            let digests = chunks[row.chunk as usize].get_or_insert(row.digests.as_slice());
            if *digests != row.digests {
                *digests = &[];
            }
        }
        Self(chunks.into_iter().map(Option::unwrap_or_default).collect())
    }

    fn get_digests(&self, chunk: u32) -> &[LayerDigest] {
        self.0.get(chunk as usize).copied().unwrap_or_default()
    }

    /// Recomputes the checksums of `row`, and explains the lowest layer that differs.
    fn compare_content(&self, row: &DeliveryRow) -> Option<Violation> {
        let mut expected = [LayerChecksum::default(); LAYER_COUNT];
        for (chunk, layer_count) in iter_played_lines(row) {
            let Some(digests) = self.get_digests(chunk).get(..layer_count) else {
                return Some(Violation::UnpublishedChunk { chunk });
            };
            for (checksum, &digest) in expected.iter_mut().zip(digests) {
                checksum.add_digest(chunk, digest);
            }
        }
        expected.iter().enumerate().find_map(|(layer, expected)| {
            let actual = row.checksums.get(layer).copied().unwrap_or_default();
            (actual != *expected).then(|| self.explain_mismatch(row, layer, expected, &actual))
        })
    }

    /// If one line is wrong, the sum is off by some difference, and the weighted sum by that
    /// difference times the line's chunk number.
    fn explain_mismatch(
        &self,
        row: &DeliveryRow,
        layer: usize,
        expected: &LayerChecksum,
        actual: &LayerChecksum,
    ) -> Violation {
        let difference = actual.sum.wrapping_sub(expected.sum);
        let weighted_difference = actual.weighted_sum.wrapping_sub(expected.weighted_sum);
        let Some((chunk, _)) = iter_played_lines(row).find(|&(chunk, layer_count)| {
            layer < layer_count && difference.wrapping_mul(chunk.into()) == weighted_difference
        }) else {
            return Violation::WrongBytesInSeveralChunks { layer };
        };
        let digests = self.get_digests(chunk);
        let played = LayerDigest(digests[layer].0.wrapping_add(difference));
        if digests[layer..].contains(&played) {
            return Violation::MissingLowerLayer { chunk, layer };
        }
        match self.0.iter().position(|digests| digests.get(layer) == Some(&played)) {
            Some(source) => Violation::SilentFill { chunk, layer, source_chunk: source as u32 },
            None => Violation::WrongBytes { chunk, layer },
        }
    }
}

/// Returns the chunk number and the layer count of each line that is not a skip.
fn iter_played_lines(row: &DeliveryRow) -> impl Iterator<Item = (u32, usize)> {
    let runs = row.runs.iter().filter_map(|run| Some((run, run.outcome.get_layer_count()?)));
    runs.filter(|&(_, layer_count)| layer_count > 0).flat_map(|(run, layer_count)| {
        (run.first_chunk..=run.last_chunk).map(move |chunk| (chunk, layer_count))
    })
}

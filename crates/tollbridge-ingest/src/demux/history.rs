//! Records the tables of the selected program, and derives the ranks of its streams from them.
//!
//! The content of a private stream is known only some time after its table, or never. So the ranks
//! are computed anew from the recorded tables, and a recognized stream gets the rank that it would
//! have had as a declared track.

use tollbridge_media::ingest_protocol::{
    Ranks, Selection, SelectionEvent, StreamContent, TableEntry, TrackKind,
};

use super::ranks::apply_event;

/// Older events are applied to [`Selection::initial_ranks`], and no recognition revises them.
const MAX_EVENT_COUNT: usize = 32;
/// Bounds the outcomes of pending probes. Further streams share the outcome of the last.
const MAX_PENDING_COUNT: usize = 4;
const AUDIO: StreamContent = StreamContent::Track(TrackKind::Audio);

/// Starts the history of another program, whose playing streams are `selected_ids`.
pub(super) fn restart_history(
    selection: &mut Selection,
    table: Vec<TableEntry>,
    selected_ids: [Option<u32>; 2],
) {
    selection.initial_ranks = Ranks { selected_ids, ..Ranks::default() };
    selection.events = vec![SelectionEvent::Table(table)];
}

pub(super) fn record_event(selection: &mut Selection, event: SelectionEvent) {
    selection.events.push(event);
    let excess_count = selection.events.len().saturating_sub(MAX_EVENT_COUNT);
    for event in selection.events.drain(..excess_count) {
        apply_event(&mut selection.initial_ranks, &event);
    }
}

/// Records the current `table`, and shares the known contents with the earlier ones.
pub(super) fn record_table(selection: &mut Selection, mut table: Vec<TableEntry>) {
    // Every change of the tables starts the probes again.
    if let Some(last) = iterate_tables(selection).next().filter(|last| is_related(last, &table)) {
        copy_contents(last, &mut table);
    }
    let last_count = iterate_tables(selection).next().map(|last| count_audio_tracks(last));
    let mut later = table.clone();
    for event in selection.events.iter_mut().rev() {
        if let SelectionEvent::Table(earlier) = event {
            if !is_related(earlier, &later) {
                break;
            }
            copy_contents(&later, earlier);
            later.clone_from(earlier);
        }
    }
    if iterate_tables(selection).next().map(|last| count_audio_tracks(last)) != last_count {
        // The audio track that has started since that table was chosen without the recognized one.
        let is_table = |event: &SelectionEvent| matches!(event, SelectionEvent::Table(_));
        let start_index = selection.events.iter().rposition(is_table).unwrap_or(0);
        let is_audio =
            |event: &mut _| matches!(event, SelectionEvent::Playback(_, TrackKind::Audio));
        selection.events.extract_if(start_index.., is_audio).for_each(drop);
    }
    if selection.is_new_connection() || iterate_tables(selection).next() != Some(&table) {
        record_event(selection, SelectionEvent::Table(table));
    }
}

pub(super) fn compute_ranks(selection: &Selection) -> Ranks {
    let mut ranks = selection.initial_ranks.clone();
    selection.events.iter().for_each(|event| apply_event(&mut ranks, event));
    ranks
}

/// The streams of unknown content that the last table has added.
pub(super) struct PendingProbes {
    /// The ranks for each subset of them that may prove to be audio.
    pub(super) outcomes: Vec<Ranks>,
    /// Whether the table lacks a private track that the previous one had.
    pub(super) is_track_missing: bool,
}

pub(super) fn find_pending_probes(selection: &Selection) -> Option<PendingProbes> {
    let mut tables = iterate_tables(selection);
    let (current, previous) = (tables.next()?, tables.next().map_or(&[][..], Vec::as_slice));
    let [current_count, previous_count] = [current, previous].map(|table| {
        table.iter().filter(|entry| entry.private_type.is_some() && entry.content == AUDIO).count()
    });
    let get_layout = |entry: &TableEntry| (entry.private_type, entry.content == AUDIO);
    let is_same_layout = current.iter().map(get_layout).eq(previous.iter().map(get_layout));
    let are_tracks_declared = current_count + previous_count == 0
        && count_audio_tracks(current) >= count_audio_tracks(previous);
    if is_same_layout || are_tracks_declared {
        // The private streams are most likely data.
        return None;
    }
    let has_common_ids = is_related(previous, current);
    let is_pending = |entry: &TableEntry| {
        entry.content == StreamContent::Unknown && !(has_common_ids && previous.contains(entry))
    };
    let compute_outcome = |audio_mask: usize| {
        let (mut alternative, mut table) = (selection.clone(), current.clone());
        for (index, entry) in table.iter_mut().filter(|entry| is_pending(entry)).enumerate() {
            if audio_mask >> index.min(MAX_PENDING_COUNT - 1) & 1 == 1 {
                entry.content = AUDIO;
            }
        }
        record_table(&mut alternative, table);
        compute_ranks(&alternative)
    };
    let pending_count = current.iter().filter(|entry| is_pending(entry)).count();
    Some(PendingProbes {
        outcomes: (1..1 << pending_count.min(MAX_PENDING_COUNT)).map(compute_outcome).collect(),
        is_track_missing: current_count < previous_count,
    })
}

fn count_audio_tracks(table: &[TableEntry]) -> usize {
    table.iter().filter(|entry| entry.content == AUDIO).count()
}

/// Iterates from the last table to the first.
fn iterate_tables(selection: &Selection) -> impl Iterator<Item = &Vec<TableEntry>> {
    selection.events.iter().rev().filter_map(|event| match event {
        SelectionEvent::Table(table) => Some(table),
        _ => None,
    })
}

/// Returns whether an id means the same stream in both tables. With the ids of its video, a sender may
/// have shifted the others.
fn is_related(first: &[TableEntry], second: &[TableEntry]) -> bool {
    let [first_ids, second_ids] = [first, second].map(|table| {
        let is_video =
            |entry: &&TableEntry| entry.content == StreamContent::Track(TrackKind::Video);
        table.iter().filter(is_video).map(|entry| entry.id).collect::<Vec<_>>()
    });
    first_ids.is_empty()
        || second_ids.is_empty()
        || first_ids.iter().any(|id| second_ids.contains(id))
}

/// Gives each unknown stream of `target` the content of the same declaration in `source`.
fn copy_contents(source: &[TableEntry], target: &mut [TableEntry]) {
    for entry in target.iter_mut().filter(|entry| entry.content == StreamContent::Unknown) {
        let is_same =
            |other: &&TableEntry| (other.id, other.private_type) == (entry.id, entry.private_type);
        entry.content = source.iter().find(is_same).map_or(entry.content, |same| same.content);
    }
}

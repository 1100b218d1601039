//! Keeps the ranks of the selected program's streams through changes of its table and reconnects.

use std::mem;

use tollbridge_media::ingest_protocol::{Selection, TrackKind};

pub(super) const TRACK_KINDS: [TrackKind; 2] = [TrackKind::Video, TrackKind::Audio];

/// Records the `table` of the selected program, and returns the streams in the order of preference,
/// with those that have left it. Those in `unrecognized_ids` may be data, or audio that a probe has
/// yet to recognize.
pub(super) fn update_ranks(
    selection: &mut Selection,
    table: Vec<(u32, TrackKind)>,
    unrecognized_ids: &[u32],
) -> Vec<(u32, TrackKind)> {
    let is_recognized = |stream: &(u32, TrackKind)| !unrecognized_ids.contains(&stream.0);
    // Every change of the tables starts the probes again.
    let mut declared = table.clone();
    declared.retain(|stream| {
        is_recognized(stream)
            || selection.known_streams.contains(stream)
            || selection.table_streams.contains(stream)
    });
    if !declared.is_empty() {
        selection.unranked_ids.retain(|&id| table.iter().any(|stream| stream.0 == id));
        // A reconnect is the only way to leave a playing stream that is no longer declared.
        let is_declared = |&id: &u32| declared.iter().any(|stream| stream.0 == id);
        let previous_streams = mem::take(&mut selection.previous_streams);
        if selection.known_streams.is_empty()
            && declared == selection.table_streams
            && selection.stream_ids.iter().flatten().all(is_declared)
        {
            selection.known_streams = previous_streams;
        }
        if selection.known_streams.is_empty() || is_renumbered(&selection.known_streams, &declared)
        {
            declared.retain(is_recognized);
            selection.known_streams.clone_from(&declared);
            selection.unranked_ids = unrecognized_ids.to_vec();
        } else if declared.len() == table.len() {
            // With a stream that has never been recognized, the positions are uncertain.
            TRACK_KINDS.into_iter().for_each(|kind| replace_ids(selection, &table, kind));
        }
        selection.table_streams.clone_from(&declared);
    }
    let rank_kind = |kind| {
        let [known, declared] =
            [&selection.known_streams, &declared].map(|all| list_ids(all, kind));
        let selected_id = selection.stream_ids[kind as usize];
        let ids = merge_ids(&known, &declared, selected_id, &selection.unranked_ids);
        ids.into_iter().map(move |id| (id, kind))
    };
    TRACK_KINDS.into_iter().flat_map(rank_kind).collect()
}

/// Gives each new id of `kind` in `table` the rank of the one that had its position in the last table.
fn replace_ids(selection: &mut Selection, table: &[(u32, TrackKind)], kind: TrackKind) {
    let [previous, current] = [&selection.table_streams[..], table].map(|all| list_ids(all, kind));
    let known = list_ids(&selection.known_streams, kind);
    let mut next_index = 0;
    for &id in &current {
        if let Some(index) = previous.iter().position(|&other| other == id) {
            next_index = index + 1;
        } else if let Some(&old_id) = previous.get(next_index)
            && !current.contains(&old_id)
            && !known.contains(&id)
        {
            let known_ids = selection.known_streams.iter_mut().map(|stream| &mut stream.0);
            (known_ids.chain(&mut selection.stream_ids[kind as usize]))
                .filter(|own_id| **own_id == old_id)
                .for_each(|own_id| *own_id = id);
            next_index += 1;
        }
    }
}

/// Returns whether each kind has both lost and gained an id. An id that remains then need not be the
/// same track, as when a sender shifts all its ids by one.
fn is_renumbered(known: &[(u32, TrackKind)], declared: &[(u32, TrackKind)]) -> bool {
    TRACK_KINDS.into_iter().all(|kind| {
        let [known, declared] = [known, declared].map(|streams| list_ids(streams, kind));
        known.iter().any(|id| !declared.contains(id))
            && declared.iter().any(|id| !known.contains(id))
    })
}

/// Returns the `known` ids of one kind in their order, with the new ids of `declared`.
///
/// A new id replaces a removed one that had the same predecessor among the common ids. Any other is
/// inserted after its predecessor, but not before `selected_id`, unless it is among `unranked_ids`.
fn merge_ids(
    known: &[u32],
    declared: &[u32],
    selected_id: Option<u32>,
    unranked_ids: &[u32],
) -> Vec<u32> {
    let mut min_index =
        known.iter().position(|&id| Some(id) == selected_id).map_or(0, |index| index + 1);
    let (mut merged, mut next_index) = (known.to_vec(), 0);
    for &id in declared {
        let index = match merged.iter().position(|&other| other == id) {
            Some(index) => index,
            None if merged.get(next_index).is_some_and(|old| !declared.contains(old)) => {
                merged[next_index] = id;
                next_index
            }
            None => {
                let index =
                    if unranked_ids.contains(&id) { next_index } else { next_index.max(min_index) };
                min_index += usize::from(index < min_index);
                merged.insert(index, id);
                index
            }
        };
        next_index = index + 1;
    }
    merged
}

fn list_ids(streams: &[(u32, TrackKind)], kind: TrackKind) -> Vec<u32> {
    streams.iter().filter(|stream| stream.1 == kind).map(|stream| stream.0).collect()
}

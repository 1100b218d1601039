//! Keeps the ranks of the selected program's streams through changes of its table and reconnects.

use std::mem;

use tollbridge_media::ingest_protocol::{Ranks, SelectionEvent, StreamContent, TrackKind};

pub(super) const TRACK_KINDS: [TrackKind; 2] = [TrackKind::Video, TrackKind::Audio];

pub(super) fn apply_event(ranks: &mut Ranks, event: &SelectionEvent) {
    match *event {
        SelectionEvent::Table(ref entries) => {
            let streams = entries.iter().filter_map(|entry| match entry.content {
                StreamContent::Track(kind) => Some((entry.id, kind)),
                StreamContent::Data | StreamContent::Unknown => None,
            });
            apply_table(ranks, streams.collect());
        }
        // When a stream succeeds another, the new id of the other kind may be about to do so too.
        SelectionEvent::Playback(id, kind) => {
            if ranks.selected_ids[kind as usize] != Some(id) {
                confirm_ranks(ranks, kind);
                ranks.selected_ids[kind as usize] = Some(id);
            }
        }
        SelectionEvent::StableTable => {
            TRACK_KINDS.into_iter().for_each(|kind| confirm_ranks(ranks, kind));
        }
        SelectionEvent::Connection => ranks.has_reconnected = true,
    }
}

/// Returns the streams of `kind` in the order of preference, with those that have left the table.
pub(super) fn list_ranked_ids(ranks: &Ranks, kind: TrackKind) -> Vec<u32> {
    let [known, declared] =
        [&ranks.known_streams, &ranks.table_streams].map(|streams| list_ids(streams, kind));
    merge_ids(&known, &declared, ranks.selected_ids[kind as usize])
}

fn apply_table(ranks: &mut Ranks, table: Vec<(u32, TrackKind)>) {
    if table.is_empty() {
        return;
    }
    // A reconnect is the only way to leave a playing stream that is no longer declared.
    let is_declared = |&id: &u32| table.iter().any(|stream| stream.0 == id);
    let is_other_feed = mem::take(&mut ranks.has_reconnected)
        && (table != ranks.table_streams || !ranks.selected_ids.iter().flatten().all(is_declared));
    if ranks.known_streams.is_empty() {
        ranks.known_streams.clone_from(&table);
    } else if is_other_feed || is_renumbered(&ranks.known_streams, &table) {
        (ranks.known_streams, ranks.selected_ids) = (table.clone(), [None; 2]);
    } else {
        TRACK_KINDS.into_iter().for_each(|kind| replace_ids(ranks, &table, kind));
    }
    ranks.table_streams = table;
}

/// Marks the declared streams of `kind` as concurrent, so that none is the new id of another.
fn confirm_ranks(ranks: &mut Ranks, kind: TrackKind) {
    let ranked_ids = list_ranked_ids(ranks, kind);
    ranks.known_streams.retain(|stream| stream.1 != kind);
    ranks.known_streams.extend(ranked_ids.into_iter().map(|id| (id, kind)));
}

/// Gives each new id of `kind` in `table` the rank of the one that had its position in the last table.
fn replace_ids(ranks: &mut Ranks, table: &[(u32, TrackKind)], kind: TrackKind) {
    let [previous, current] = [&ranks.table_streams[..], table].map(|all| list_ids(all, kind));
    let known = list_ids(&ranks.known_streams, kind);
    let mut next_index = 0;
    for &id in &current {
        if let Some(index) = previous.iter().position(|&other| other == id) {
            next_index = index + 1;
        } else if let Some(&old_id) = previous.get(next_index)
            && !current.contains(&old_id)
            && !known.contains(&id)
        {
            let known_ids = ranks.known_streams.iter_mut().map(|stream| &mut stream.0);
            (known_ids.chain(&mut ranks.selected_ids[kind as usize]))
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
/// inserted after its predecessor, but not before `selected_id`.
fn merge_ids(known: &[u32], declared: &[u32], selected_id: Option<u32>) -> Vec<u32> {
    let min_index =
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
                let index = next_index.max(min_index);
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

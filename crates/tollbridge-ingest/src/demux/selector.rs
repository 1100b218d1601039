//! Chooses the video stream and the audio stream that play.
//!
//! The order of declaration is the order of preference, but a declared stream may be empty. So a
//! stream also plays once it has had [`WAIT_MS`] of packets while no preferred one had any.
//!
//! A program or stream that has played is not replaced by a less preferred one that was declared
//! together with it, whether it pauses or leaves the tables. Only a new number or id can succeed it.
//! A stream keeps its rank through changes of the tables, unless the ids of both kinds change.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZero;

use tollbridge_media::ingest_protocol::{
    Ranks, Selection, SelectionEvent, StreamContent, TableEntry, TrackKind,
};

use super::history;
use super::ranks::{TRACK_KINDS, list_ranked_ids};
use crate::router::InputPacket;

const WAIT_MS: i64 = 2000;
/// A probe recognizes an audio stream within this long after its first packet.
const PROBE_DURATION_MS: i64 = 500;
/// A sender that changes its ids may declare the old and the new ones together for this long.
const MAX_TRANSITION_MS: i64 = 5000;
/// These two end the wait of a stream whose timestamps do not advance.
const MAX_WAITING_COUNT: usize = 1024;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// A declared program.
pub(super) struct ProgramTable {
    pub(super) number: u16,
    /// `None` until its table arrives.
    pub(super) entries: Option<Vec<TableEntry>>,
}

impl ProgramTable {
    /// Returns the only program of a container whose `tracks` have these ids and kinds.
    pub(super) fn from_tracks(tracks: impl Iterator<Item = (u32, TrackKind)>) -> Self {
        let build_entry =
            |(id, kind)| TableEntry { id, private_type: None, content: StreamContent::Track(kind) };
        Self { number: 0, entries: Some(tracks.map(build_entry).collect()) }
    }

    fn list_tracks(&self) -> Vec<Candidate> {
        let program = self.number;
        let Some(entries) = &self.entries else {
            return vec![Candidate { program, id: None, kind: TrackKind::Video }];
        };
        let tracks = entries.iter().filter_map(|entry| match entry.content {
            StreamContent::Track(kind) => Some(Candidate { program, id: Some(entry.id), kind }),
            StreamContent::Data | StreamContent::Unknown => None,
        });
        tracks.collect()
    }
}

/// A track of a program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Candidate {
    program: u16,
    /// `None` stands for the streams of a table that has not arrived yet.
    id: Option<u32>,
    kind: TrackKind,
}

/// The packets of a stream since the last packet of a preferred one.
#[derive(Default)]
struct Backlog {
    packets: VecDeque<InputPacket>,
    byte_count: usize,
}

impl Backlog {
    fn has_lasted(&self, duration_ms: i64) -> bool {
        let mut times = self.packets.iter().filter_map(InputPacket::get_decode_time);
        let span_ms = times.next().zip(times.next_back()).map(|(first, last)| (last - first).abs());
        span_ms >= Some(duration_ms)
            || self.packets.len() >= MAX_WAITING_COUNT
            || self.byte_count >= MAX_WAITING_BYTES
    }
}

#[derive(Default)]
pub(super) struct Selector {
    /// The only audio track of a program that may play, counted from 1.
    audio_track: Option<NonZero<u8>>,
    tables: Vec<ProgramTable>,
    /// The recognized tracks of all `tables`.
    declared_streams: Vec<Candidate>,
    /// The streams that `audio_track` permits in the order of preference, with those that have left the
    /// selected program.
    candidates: Vec<Candidate>,
    /// The result of the history in `selection`.
    ranks: Ranks,
    /// The audio tracks that a pending probe may displace, and how long each waits for it.
    probe_waits_ms: BTreeMap<u32, i64>,
    /// The stream of the last audio packet that has played.
    playing_audio_id: Option<u32>,
    /// The selected program, while it is declared.
    program: Option<u16>,
    selection: Selection,
    reported_selection: Selection,
    /// The duration of the video that has played since the declarations changed.
    stable_ms: i64,
    last_video_ms: Option<i64>,
    backlogs: BTreeMap<u32, Backlog>,
}

impl Selector {
    pub(super) fn new(audio_track: Option<NonZero<u8>>, selection: Selection) -> Self {
        Self { audio_track, selection, ..Self::default() }
    }

    /// Sets the declared programs. It is called again when the content of a stream becomes known.
    pub(super) fn set_tables(&mut self, tables: Vec<ProgramTable>) {
        let previous_programs = self.list_programs();
        self.declared_streams = tables.iter().flat_map(ProgramTable::list_tracks).collect();
        self.tables = tables;
        let programs = self.list_programs();
        if self.selection.is_new_connection() && self.selection.known_programs != programs {
            // A new connection has another multiplex, in which the same number means something else.
            self.selection = Selection::default();
        }
        self.program = self.selection.program.filter(|program| programs.contains(program));
        if let Some(entries) = self.program.and_then(|program| self.find_entries(program)) {
            history::record_table(&mut self.selection, entries);
        }
        let previous_streams = self.ranks.table_streams.clone();
        self.update_candidates();
        if programs != previous_programs || self.ranks.table_streams != previous_streams {
            self.stable_ms = 0;
        }
    }

    pub(super) fn list_programs(&self) -> Vec<u16> {
        self.tables.iter().map(|table| table.number).collect()
    }

    pub(super) fn get_program(&self) -> Option<u16> {
        self.program
    }

    /// Returns the selected program if it is not declared, and no other may succeed it.
    pub(super) fn get_absent_program(&self) -> Option<u16> {
        self.selection.program.filter(|_| self.program.is_none() && self.candidates.is_empty())
    }

    /// Returns the selection if it has changed since the last call.
    pub(super) fn take_changed_selection(&mut self) -> Option<Selection> {
        (self.selection != self.reported_selection).then(|| {
            self.reported_selection = self.selection.clone();
            self.selection.clone()
        })
    }

    /// Returns the packets to play now: none, `packet`, or those of its stream that have waited.
    pub(super) fn select_packets(&mut self, packet: InputPacket) -> VecDeque<InputPacket> {
        let (id, kind) = (packet.format.id, packet.format.kind);
        let program = self.program.or_else(|| self.get_only_program());
        let rivals: Vec<_> = (self.candidates.iter())
            .filter(|rival| {
                rival.kind == kind && program.is_none_or(|number| number == rival.program)
            })
            .collect();
        let find_rank = |id| rivals.iter().position(|rival| rival.id == Some(id));
        let is_own =
            |rival: &&Candidate| rival.id == Some(id) && self.declared_streams.contains(rival);
        let Some(rank) = rivals.iter().position(is_own) else { return VecDeque::new() };
        let selected_rank = self.get_selected_id(kind).and_then(find_rank);
        // A new stream after a concurrent one is a further track, and no successor.
        let is_known = |rival: &&Candidate| {
            rival.id.is_some_and(|id| self.ranks.known_streams.contains(&(id, kind)))
        };
        if selected_rank
            .is_some_and(|selected| rivals[..=rank].iter().skip(selected + 1).any(is_known))
        {
            self.backlogs.remove(&id);
            return VecDeque::new();
        }
        let own_program = rivals[rank].program;
        // Sound has to wait for the choice of a program, in every program.
        let is_undecided = kind == TrackKind::Audio && program.is_none();
        let outranked =
            rivals[rank + 1..].iter().filter(|rival| !is_undecided || rival.program == own_program);
        for rival_id in outranked.filter_map(|rival| rival.id).filter(|&rival_id| rival_id != id) {
            self.backlogs.remove(&rival_id);
        }
        let time_ms = packet.get_decode_time();
        let backlog = self.backlogs.entry(id).or_default();
        backlog.byte_count += packet.packet.size();
        backlog.packets.push_back(packet);
        if is_undecided {
            if backlog.has_lasted(WAIT_MS) {
                backlog.byte_count -=
                    backlog.packets.pop_front().map_or(0, |old| old.packet.size());
            }
            return VecDeque::new();
        }
        let is_playing = kind == TrackKind::Audio && self.playing_audio_id == Some(id);
        let wait_ms = match selected_rank {
            None if is_playing => None,
            _ if rank > selected_rank.unwrap_or(0) => Some(&WAIT_MS),
            _ => self.probe_waits_ms.get(&id).filter(|_| !is_playing),
        };
        if wait_ms.is_some_and(|&wait_ms| !backlog.has_lasted(wait_ms)) {
            return VecDeque::new();
        }
        let packets = self.backlogs.remove(&id).unwrap_or_default().packets;
        self.record_selection(own_program, id, kind, time_ms);
        packets
    }

    /// Returns, at the end of the input, the packets that wait for a kind that has never played.
    pub(super) fn take_waiting_packets(&mut self) -> Vec<InputPacket> {
        let mut packets = Vec::new();
        for (kind, selected_id) in TRACK_KINDS.map(|kind| (kind, self.get_selected_id(kind))) {
            let waiting = self.candidates.iter().find_map(|candidate| {
                let is_eligible = candidate.kind == kind
                    && selected_id.is_none()
                    && self.program.is_none_or(|program| program == candidate.program);
                Some((
                    candidate.program,
                    self.backlogs.remove(&candidate.id.filter(|_| is_eligible)?)?,
                ))
            });
            if let Some((program, backlog)) = waiting {
                self.program = Some(program);
                packets.extend(backlog.packets);
            }
        }
        packets.sort_by_key(|packet| packet.arrival_ms);
        packets
    }

    fn find_entries(&self, program: u16) -> Option<Vec<TableEntry>> {
        self.tables.iter().find(|table| table.number == program)?.entries.clone()
    }

    fn update_candidates(&mut self) {
        self.ranks = history::compute_ranks(&self.selection);
        self.probe_waits_ms = self.compute_probe_waits().unwrap_or_default();
        let mut candidates = self.rank_streams();
        if let Some(audio_track) = self.audio_track {
            let mut track_counts = BTreeMap::<u16, usize>::new();
            candidates.retain(|candidate| {
                let is_audio = candidate.kind == TrackKind::Audio;
                let track_count = track_counts.entry(candidate.program).or_default();
                *track_count += usize::from(is_audio);
                !is_audio || *track_count == usize::from(audio_track.get())
            });
        }
        self.backlogs.retain(|id, _| candidates.iter().any(|candidate| candidate.id == Some(*id)));
        self.candidates = candidates;
    }

    fn rank_streams(&self) -> Vec<Candidate> {
        let Some(program) = self.program else {
            let Selection { known_programs, former_programs, .. } = &self.selection;
            let is_new = |stream: &Candidate| {
                !known_programs.contains(&stream.program)
                    && !former_programs.contains(&stream.program)
            };
            return self.declared_streams.iter().copied().filter(is_new).collect();
        };
        let rank_kind = |kind| {
            let ids = list_ranked_ids(&self.ranks, kind).into_iter();
            ids.map(move |id| Candidate { program, id: Some(id), kind })
        };
        TRACK_KINDS.into_iter().flat_map(rank_kind).collect()
    }

    /// Finds the audio tracks from the first rank on that would change if new private streams proved to be audio.
    fn compute_probe_waits(&self) -> Option<BTreeMap<u32, i64>> {
        let probes = self.program.and(history::find_pending_probes(&self.selection))?;
        let wait_ms = if probes.is_track_missing { WAIT_MS } else { PROBE_DURATION_MS };
        let list_ids = |ranks| list_ranked_ids(ranks, TrackKind::Audio);
        let ranked_ids = list_ids(&self.ranks);
        let count_equal_ids = |outcome| {
            list_ids(outcome).iter().zip(&ranked_ids).take_while(|(id, other)| id == other).count()
        };
        let certain_count = probes.outcomes.iter().map(count_equal_ids).min()?;
        Some(ranked_ids[certain_count..].iter().map(|&id| (id, wait_ms)).collect())
    }

    /// Records that the packet of stream `id` of `program` at `time_ms` plays.
    fn record_selection(&mut self, program: u16, id: u32, kind: TrackKind, time_ms: Option<i64>) {
        let was_stable = self.stable_ms >= MAX_TRANSITION_MS;
        let is_new = self.get_selected_id(kind) != Some(id);
        let is_same_program = self.selection.program == Some(program);
        let mut selected_ids = self.ranks.selected_ids;
        if kind == TrackKind::Video {
            if self.selection.program.replace(program).is_some() && !is_same_program {
                selected_ids = [None; 2];
                // Only the programs that are declared with the successor are concurrent with it.
                self.selection.known_programs.clear();
                self.selection.former_programs.clear();
            }
            self.program = Some(program);
            let step_ms = time_ms.and_then(|now| Some(now - self.last_video_ms.replace(now)?));
            self.stable_ms += step_ms.filter(|step_ms| step_ms.abs() <= WAIT_MS).unwrap_or(0);
        } else {
            self.playing_audio_id = Some(id);
            if self.program != self.selection.program {
                return;
            }
        }
        let event = match is_new {
            true => SelectionEvent::Playback(id, kind),
            false if !was_stable && self.stable_ms >= MAX_TRANSITION_MS => {
                SelectionEvent::StableTable
            }
            false => return,
        };
        if self.program.is_some() {
            let programs = self.list_programs();
            let Selection { known_programs, former_programs, .. } = &mut self.selection;
            former_programs.extend(known_programs.iter().filter(|known| !programs.contains(known)));
            *known_programs = programs;
        }
        if !is_same_program {
            let entries = self.find_entries(program).unwrap_or_default();
            history::restart_history(&mut self.selection, entries, selected_ids);
        }
        history::record_event(&mut self.selection, event);
        self.update_candidates();
    }

    /// The ids of a program that is not declared say nothing about the streams of another.
    fn get_selected_id(&self, kind: TrackKind) -> Option<u32> {
        self.ranks.selected_ids[kind as usize].filter(|_| self.program == self.selection.program)
    }

    fn get_only_program(&self) -> Option<u16> {
        let program = self.candidates.first()?.program;
        self.candidates.iter().all(|other| other.program == program).then_some(program)
    }
}

#[cfg(test)]
mod tests;

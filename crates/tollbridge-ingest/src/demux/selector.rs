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

use tollbridge_media::ingest_protocol::{Selection, TrackKind};

use super::ranks::{TRACK_KINDS, update_ranks};
use crate::router::InputPacket;

const WAIT_MS: i64 = 2000;
/// A sender that changes its ids may declare the old and the new ones together for this long.
const MAX_TRANSITION_MS: i64 = 5000;
/// These two end the wait of a stream whose timestamps do not advance.
const MAX_WAITING_COUNT: usize = 1024;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// A declared stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Candidate {
    pub(super) program: u16,
    /// `None` stands for the streams of a table that has not arrived yet.
    pub(super) id: Option<u32>,
    pub(super) kind: TrackKind,
}

/// The packets of a stream since the last packet of a preferred one.
#[derive(Default)]
struct Backlog {
    packets: VecDeque<InputPacket>,
    byte_count: usize,
}

impl Backlog {
    fn is_full(&self) -> bool {
        let mut times = self.packets.iter().filter_map(InputPacket::get_decode_time);
        let span_ms = times.next().zip(times.next_back()).map(|(first, last)| (last - first).abs());
        span_ms >= Some(WAIT_MS)
            || self.packets.len() >= MAX_WAITING_COUNT
            || self.byte_count >= MAX_WAITING_BYTES
    }
}

#[derive(Default)]
pub(super) struct Selector {
    /// The only audio track of a program that may play, counted from 1.
    audio_track: Option<NonZero<u8>>,
    declared_programs: Vec<u16>,
    /// The streams of all tables. Those in `unrecognized_ids` may prove to be audio.
    table_streams: Vec<Candidate>,
    unrecognized_ids: Vec<u32>,
    /// `table_streams` without `unrecognized_ids`.
    declared_streams: Vec<Candidate>,
    /// The streams in the order of preference, with those that have left the selected program.
    ranked_streams: Vec<Candidate>,
    /// `ranked_streams` without the audio tracks that `audio_track` excludes.
    candidates: Vec<Candidate>,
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

    /// Sets the declared `programs`, which include those without a stream, and their `streams`.
    /// The codecs of `unrecognized_ids` are not known yet.
    pub(super) fn set_candidates(
        &mut self,
        programs: Vec<u16>,
        mut streams: Vec<Candidate>,
        unrecognized_ids: Vec<u32>,
    ) {
        self.table_streams.clone_from(&streams);
        streams.retain(|stream| stream.id.is_none_or(|id| !unrecognized_ids.contains(&id)));
        self.unrecognized_ids = unrecognized_ids;
        if (&programs, &streams) != (&self.declared_programs, &self.declared_streams) {
            self.stable_ms = 0;
        }
        if self.selection.known_streams.is_empty() && self.selection.known_programs != programs {
            // A new connection has another multiplex, in which the same number means something else.
            self.selection = Selection::default();
        }
        self.program = self.selection.program.filter(|program| programs.contains(program));
        (self.declared_programs, self.declared_streams) = (programs, streams);
        self.ranked_streams = self.rank_streams();
        let mut candidates = self.ranked_streams.clone();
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
            rival.id.is_some_and(|id| self.selection.known_streams.contains(&(id, kind)))
        };
        if selected_rank
            .is_some_and(|selected| rivals[..=rank].iter().skip(selected + 1).any(is_known))
        {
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
            if backlog.is_full() {
                backlog.byte_count -=
                    backlog.packets.pop_front().map_or(0, |old| old.packet.size());
            }
            return VecDeque::new();
        }
        if rank > selected_rank.unwrap_or(0) && !backlog.is_full() {
            return VecDeque::new();
        }
        self.record_selection(Candidate { program: own_program, id: Some(id), kind }, time_ms);
        self.backlogs.remove(&id).unwrap_or_default().packets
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

    fn rank_streams(&mut self) -> Vec<Candidate> {
        let Some(program) = self.program else {
            let Selection { known_programs, former_programs, .. } = &self.selection;
            let is_new = |stream: &Candidate| {
                !known_programs.contains(&stream.program)
                    && !former_programs.contains(&stream.program)
            };
            return self.declared_streams.iter().copied().filter(is_new).collect();
        };
        let table = list_program_streams(&self.table_streams, program);
        let ranked = update_ranks(&mut self.selection, table, &self.unrecognized_ids);
        ranked.into_iter().map(|(id, kind)| Candidate { program, id: Some(id), kind }).collect()
    }

    /// Records that the packet of `stream` at `time_ms` plays.
    fn record_selection(&mut self, stream: Candidate, time_ms: Option<i64>) {
        let Candidate { program, id, kind } = stream;
        let was_stable = self.stable_ms >= MAX_TRANSITION_MS;
        let is_new = self.get_selected_id(kind) != id;
        let is_same_program = self.selection.program == Some(program);
        if kind == TrackKind::Video {
            if let Some(previous) = self.selection.program.replace(program)
                && previous != program
            {
                self.selection.stream_ids = [None; 2];
                // Only the programs that are declared with the successor are concurrent with it.
                self.selection.known_programs.clear();
                self.selection.former_programs.clear();
            }
            self.program = Some(program);
            let step_ms = time_ms.and_then(|now| Some(now - self.last_video_ms.replace(now)?));
            self.stable_ms += step_ms.filter(|step_ms| step_ms.abs() <= WAIT_MS).unwrap_or(0);
        } else if self.program != self.selection.program {
            return;
        }
        self.selection.stream_ids[kind as usize] = id;
        if is_new || (!was_stable && self.stable_ms >= MAX_TRANSITION_MS) {
            if self.program.is_some() {
                let Selection { known_programs, former_programs, .. } = &mut self.selection;
                former_programs.extend(
                    known_programs.iter().filter(|known| !self.declared_programs.contains(known)),
                );
                known_programs.clone_from(&self.declared_programs);
            }
            if is_new && kind == TrackKind::Audio {
                self.selection.unranked_ids.clone_from(&self.unrecognized_ids);
            }
            if !is_same_program {
                self.selection.table_streams =
                    list_program_streams(&self.declared_streams, program);
            }
            // When a stream succeeds another, the new id of the other kind may be about to do so too.
            let is_updated = |stream: &(_, _)| stream.1 == kind || !is_new || !is_same_program;
            let ranked = list_program_streams(&self.ranked_streams, program);
            self.selection.known_streams.retain(|stream| !is_updated(stream));
            self.selection.known_streams.extend(ranked.into_iter().filter(is_updated));
        }
    }

    /// The ids of a program that is not declared say nothing about the streams of another.
    fn get_selected_id(&self, kind: TrackKind) -> Option<u32> {
        self.selection.stream_ids[kind as usize].filter(|_| self.program == self.selection.program)
    }

    fn get_only_program(&self) -> Option<u16> {
        let program = self.candidates.first()?.program;
        self.candidates.iter().all(|other| other.program == program).then_some(program)
    }
}

fn list_program_streams(streams: &[Candidate], program: u16) -> Vec<(u32, TrackKind)> {
    let streams = streams.iter().filter(|stream| stream.program == program);
    streams.filter_map(|stream| Some((stream.id?, stream.kind))).collect()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::rc::Rc;

    use TrackKind::{Audio, Video};
    use ffmpeg_next::Packet;
    use ffmpeg_next::codec::Parameters;

    use super::*;
    use crate::decode::StreamFormat;

    /// Sends a packet every 100 ms for each stream `(program, kind, active times)`, whose id is its
    /// index. Returns the times of the selected packets of each stream.
    fn play_streams(streams: &[(u16, TrackKind, Range<i64>)]) -> Vec<Vec<i64>> {
        let mut selector = Selector::default();
        let declare_stream = |(id, &(program, kind, _))| Candidate { program, id: Some(id), kind };
        let programs = streams.iter().map(|stream| stream.0).collect();
        selector.set_candidates(
            programs,
            (0..).zip(streams).map(declare_stream).collect(),
            Vec::new(),
        );
        let mut selected = Vec::new();
        for time_ms in (0..8000).step_by(100) {
            // The least preferred stream comes first.
            for (index, (_, kind, times_ms)) in streams.iter().enumerate().rev() {
                if times_ms.contains(&time_ms) {
                    let format = Rc::new(StreamFormat::new(*kind, index as u32, Parameters::new()));
                    let mut packet = Packet::copy(&[0]);
                    packet.set_dts(Some(time_ms));
                    selected.extend(selector.select_packets(InputPacket {
                        format,
                        packet,
                        arrival_ms: time_ms,
                    }));
                }
            }
        }
        selected.extend(selector.take_waiting_packets());
        let mut times_ms = vec![Vec::new(); streams.len()];
        selected.iter().for_each(|input| times_ms[input.format.id as usize].push(input.arrival_ms));
        times_ms
    }

    fn list_times(range: Range<i64>) -> Vec<i64> {
        range.step_by(100).collect()
    }

    #[test]
    fn first_program_with_video_plays_and_stays_selected_after_it_stops() {
        let times_ms = play_streams(&[
            (1, Audio, 0..8000),
            (2, Video, 0..3000),
            (2, Audio, 0..3000),
            (3, Video, 0..8000),
            (3, Audio, 0..8000),
        ]);
        assert_eq!(times_ms, [vec![], list_times(0..3000), list_times(0..3000), vec![], vec![]]);
    }

    #[test]
    fn empty_program_or_track_is_passed_over_without_losing_a_picture() {
        for end_ms in [1000, 8000] {
            let times_ms = play_streams(&[
                (1, Video, 0..0),
                (1, Audio, 0..8000),
                (2, Video, 0..0),
                (2, Video, 0..end_ms),
                (2, Audio, 0..0),
                (2, Audio, 0..end_ms),
                (3, Video, 0..end_ms.min(900)),
            ]);
            assert_eq!(
                (&times_ms[3], times_ms[1].len() + times_ms[6].len()),
                (&list_times(0..end_ms), 0)
            );
            assert!(times_ms[5].ends_with(&list_times(100..end_ms)), "{times_ms:?}");
        }
    }

    #[test]
    fn second_track_plays_only_until_the_first_has_played() {
        let times_ms = play_streams(&[(1, Audio, 3000..5000), (1, Audio, 0..8000)]);
        assert_eq!(times_ms, [list_times(3000..5000), list_times(0..3100)]);
    }
}

//! Chooses the video stream and the audio stream that play.
//!
//! The order of declaration is the order of preference, but a declared stream may be empty. So a
//! stream also plays once it has had [`WAIT_MS`] of packets while no preferred one had any. The
//! program of the first playing video stream stays selected for as long as it is declared, so that a
//! pause never puts another channel on air.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZero;

use tollbridge_media::ingest_protocol::TrackKind;

use crate::router::InputPacket;

const WAIT_MS: i64 = 2000;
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
    /// In the order of preference.
    candidates: Vec<Candidate>,
    program: Option<u16>,
    selected_ids: [Option<u32>; 2],
    backlogs: BTreeMap<u32, Backlog>,
}

impl Selector {
    pub(super) fn new(audio_track: Option<NonZero<u8>>) -> Self {
        Self { audio_track, ..Self::default() }
    }

    pub(super) fn set_candidates(&mut self, mut candidates: Vec<Candidate>) {
        if let Some(audio_track) = self.audio_track {
            let mut track_counts = BTreeMap::<u16, usize>::new();
            candidates.retain(|candidate| {
                let is_audio = candidate.kind == TrackKind::Audio;
                let track_count = track_counts.entry(candidate.program).or_default();
                *track_count += usize::from(is_audio);
                !is_audio || *track_count == usize::from(audio_track.get())
            });
        }
        self.program.take_if(|program| candidates.iter().all(|other| other.program != *program));
        self.backlogs.retain(|id, _| candidates.iter().any(|candidate| candidate.id == Some(*id)));
        self.candidates = candidates;
    }

    pub(super) fn get_program(&self) -> Option<u16> {
        self.program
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
        let Some(rank) = find_rank(id) else { return VecDeque::new() };
        let own_program = rivals[rank].program;
        // Sound has to wait for the choice of a program, in every program.
        let is_undecided = kind == TrackKind::Audio && program.is_none();
        let outranked =
            rivals[rank + 1..].iter().filter(|rival| !is_undecided || rival.program == own_program);
        for rival_id in outranked.filter_map(|rival| rival.id).filter(|&rival_id| rival_id != id) {
            self.backlogs.remove(&rival_id);
        }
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
        let selected_rank = self.selected_ids[kind as usize].and_then(find_rank).unwrap_or(0);
        if rank > selected_rank && !backlog.is_full() {
            return VecDeque::new();
        }
        self.selected_ids[kind as usize] = Some(id);
        if kind == TrackKind::Video {
            self.program = Some(own_program);
        }
        self.backlogs.remove(&id).unwrap_or_default().packets
    }

    /// Returns, at the end of the input, the packets that wait for a kind that has never played.
    pub(super) fn take_waiting_packets(&mut self) -> Vec<InputPacket> {
        let mut packets = Vec::new();
        for kind in [TrackKind::Video, TrackKind::Audio] {
            let waiting = self.candidates.iter().find_map(|candidate| {
                let is_eligible = candidate.kind == kind
                    && self.selected_ids[kind as usize].is_none()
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

    fn get_only_program(&self) -> Option<u16> {
        let program = self.candidates.first()?.program;
        self.candidates.iter().all(|other| other.program == program).then_some(program)
    }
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
        selector.set_candidates((0..).zip(streams).map(declare_stream).collect());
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
    fn second_track_plays_only_while_the_first_has_no_packets() {
        let times_ms = play_streams(&[(1, Audio, 3000..5000), (1, Audio, 0..8000)]);
        assert_eq!(
            times_ms,
            [list_times(3000..5000), [list_times(0..3100), list_times(5000..8000)].concat()]
        );
    }
}

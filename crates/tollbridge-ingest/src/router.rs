//! Puts the packets of the playing tracks on one timeline, and passes them to one decoder thread
//! per track, so that neither track waits for the other.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use ffmpeg_next::Packet;
use tollbridge_media::ingest_protocol::{Job, Report, Timestamps, TrackKind};

use crate::decode::{StreamFormat, TrackDecoder};
use crate::output::Output;
use crate::timeline::{HoldQueue, Timeline};

/// The packets that may wait for the decoder of each track. A live decoder that is further behind
/// blocks the input, which the publisher notices. In a file, one track may be stored seconds ahead.
const LIVE_QUEUE_LENGTHS: [usize; 2] = [64, 256];
pub(crate) const FILE_QUEUE_LENGTHS: [usize; 2] = [256, 8192];

/// A packet of any stream of the input.
pub(crate) struct InputPacket {
    pub(crate) format: Rc<StreamFormat>,
    /// Its timestamps are in milliseconds.
    pub(crate) packet: Packet,
    pub(crate) arrival_ms: i64,
}

impl InputPacket {
    pub(crate) fn get_decode_time(&self) -> Option<i64> {
        self.packet.dts().or(self.packet.pts())
    }
}

enum DecoderInput {
    /// A packet, with its format if that has changed.
    Packet(Option<StreamFormat>, Packet),
    /// The video decoder must output all that it holds.
    Flush,
}

struct Track {
    format: Option<Rc<StreamFormat>>,
    queue: SyncSender<DecoderInput>,
    thread: JoinHandle<()>,
}

impl Track {
    fn send_input(&self, input: DecoderInput) {
        self.queue.send(input).expect("a decoder thread outlives its queue");
    }
}

pub(crate) struct Router {
    /// `None` if the container's timestamps do not jump.
    timeline: Option<Timeline>,
    hold_queue: HoldQueue<InputPacket>,
    /// Earlier packets are discarded.
    start_ms: Option<i64>,
    tracks: [Track; 2],
    output: Arc<Output>,
}

impl Router {
    /// Discards the packets before `start_ms`, unless that is 0.
    pub(crate) fn new(
        job: &Job,
        timeline: Option<Timeline>,
        start_ms: i64,
        output: &Arc<Output>,
    ) -> Self {
        let lengths = if output.is_live() { LIVE_QUEUE_LENGTHS } else { FILE_QUEUE_LENGTHS };
        let tracks = [TrackKind::Video, TrackKind::Audio].map(|kind| {
            let (queue, inputs) = mpsc::sync_channel(lengths[kind as usize]);
            let (job, output) = (job.clone(), Arc::clone(output));
            let thread = thread::spawn(move || {
                let mut decoder = TrackDecoder::new(kind, &job, &output);
                for input in inputs {
                    let DecoderInput::Packet(format, packet) = input else {
                        decoder.finish_track();
                        decoder = TrackDecoder::new(kind, &job, &output);
                        output.end_video_packet();
                        continue;
                    };
                    decoder.write_packet(format, &packet);
                    if kind == TrackKind::Video {
                        output.end_video_packet();
                    }
                }
                decoder.finish_track();
                if kind == TrackKind::Video {
                    output.send_report(&Report::VideoEnd);
                }
            });
            Track { format: None, queue, thread }
        });
        let start_ms = (start_ms > 0).then_some(start_ms);
        Self {
            timeline,
            hold_queue: HoldQueue::default(),
            start_ms,
            tracks,
            output: Arc::clone(output),
        }
    }

    /// Blocks while the track's queue is full.
    pub(crate) fn route_packet(&mut self, input: InputPacket) {
        let Some(timeline) = self.timeline.as_mut().filter(|timeline| !timeline.is_restart_only())
        else {
            return self.send_packet(input);
        };
        let timing = (input.format.kind, input.get_decode_time(), input.arrival_ms);
        if let Some(input) = self.hold_queue.admit_packet(timeline, timing, input) {
            self.send_packet(input);
        }
        let released =
            self.timeline.as_ref().map(|timeline| self.hold_queue.take_released_packets(timeline));
        released.into_iter().flatten().for_each(|input| self.send_packet(input));
    }

    fn send_held_packets(&mut self) {
        self.hold_queue.take_packets().into_iter().for_each(|input| self.send_packet(input));
    }

    fn send_packet(&mut self, mut input: InputPacket) {
        let (kind, arrival_ms) = (input.format.kind, input.arrival_ms);
        if input.packet.dts().is_none()
            && self.timeline.as_ref().is_some_and(Timeline::is_restart_only)
        {
            // The presentation times of reordered pictures would look like jumps.
            input.packet.set_pts(input.packet.pts().map(|time_ms| time_ms + self.get_offset(kind)));
        } else if let Some((timeline, decode_ms)) =
            self.timeline.as_mut().zip(input.get_decode_time())
        {
            let presentation_ms = input.packet.pts().unwrap_or(decode_ms);
            let mapped = timeline.map_timestamps(
                kind,
                Timestamps { decode_ms, presentation_ms },
                arrival_ms,
            );
            input.packet.set_dts(Some(mapped.decode_ms));
            input.packet.set_pts(input.packet.pts().and(Some(mapped.presentation_ms)));
        }
        let decode_ms = input.get_decode_time();
        if self.start_ms.is_some() && decode_ms < self.start_ms {
            return;
        }
        self.start_ms = None;
        if let Some(decode_ms) = decode_ms {
            self.output.send_report(&Report::Packet { kind, decode_ms, arrival_ms });
        }
        let track = &mut self.tracks[kind as usize];
        let is_changed = track.format.as_ref() != Some(&input.format);
        let new_format = is_changed.then(|| StreamFormat::clone(&input.format));
        track.format = Some(input.format);
        if kind == TrackKind::Video {
            self.output.begin_video_packet();
        }
        track.send_input(DecoderInput::Packet(new_format, input.packet));
    }

    /// Reports that the video has ended before the sound.
    pub(crate) fn end_video(&mut self) {
        self.send_held_packets();
        let track = &mut self.tracks[TrackKind::Video as usize];
        // The demultiplexer of a transport stream may still hold a part of the last frame.
        if track.format.take_if(|format| format.is_framed).is_some() {
            self.output.begin_video_packet();
            track.send_input(DecoderInput::Flush);
        }
        self.output.send_report(&Report::VideoEnd);
    }

    /// Returns the timeline's time minus the input's, for the last packet of `kind`.
    pub(crate) fn get_offset(&self, kind: TrackKind) -> i64 {
        self.timeline.as_ref().map_or(0, |timeline| timeline.get_offset(kind))
    }

    /// Waits until the decoders have output all that they hold.
    pub(crate) fn finish_tracks(mut self) {
        self.send_held_packets();
        for thread in self.tracks.map(|track| track.thread) {
            thread.join().expect("a panic aborts the process");
        }
    }
}

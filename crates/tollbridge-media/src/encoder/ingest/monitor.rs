//! Counts a feed's input and its damage, logs both, and decides whether the feed has a fault.
//!
//! Times named `now_ms` are on the arrival clock, and the others on the feed's timeline.

use std::collections::VecDeque;
use std::mem;
use std::num::NonZero;

use super::dropouts::{Dropout, DropoutWindow};
use super::still_image::StillImageDetector;
use crate::encoder::Picture;
use crate::ingest_protocol::TrackKind;
use crate::payload::CHUNK_MS;
use crate::{FeedFault, IngestStatus};

const CHUNKS_PER_SECOND: u32 = 1000 / CHUNK_MS as u32;
/// The rate is the mean of this many whole seconds.
const RATE_WINDOW_S: i64 = 2;
/// A feed is damaged while this many of the last [`DAMAGE_WINDOW_S`] seconds had loss or errors.
const MIN_DAMAGED_SECOND_COUNT: usize = 3;
const DAMAGE_WINDOW_S: i64 = 10;
/// The least time between two warnings about one kind of damage.
const WARNING_INTERVAL_MS: i64 = 10_000;
/// An audio track is lost after 3 s without samples, and silent after 10 s of at most -72 dBFS.
const LOST_CHUNK_COUNT: u32 = 3 * CHUNKS_PER_SECOND;
const SILENT_CHUNK_COUNT: u32 = 10 * CHUNKS_PER_SECOND;
const MAX_SILENT_PEAK: u16 = 8;
/// The level of digital silence, just below that of the smallest sample.
const MIN_LEVEL_DBFS: f64 = -96.0;

/// The sound of a chunk that has been read.
#[derive(Debug, Clone, Copy)]
pub(super) struct ChunkSound {
    pub(super) time_ms: i64,
    /// The largest magnitude of a sample, or `None` if the feed had no sample for the chunk.
    pub(super) peak: Option<u16>,
}

/// The state that starts anew with each sender.
#[derive(Default)]
struct Session {
    /// The time of the first audio packet.
    sound_start_ms: Option<i64>,
    /// Whether a chunk has had samples.
    has_had_sound: bool,
}

/// The history of the published content. It outlasts a session, so a reconnect ends no fault.
#[derive(Default)]
struct ContentHistory {
    /// Whether silence is a fault: a chunk has been audible, or a live feed has had an audio track.
    is_sound_expected: bool,
    /// The consecutive chunks that lack the samples of an audio track, and that are silent.
    lost_chunk_count: u32,
    silent_chunk_count: u32,
    /// The seconds of the arrival clock that had loss or errors.
    damaged_seconds: VecDeque<i64>,
    still_image: StillImageDetector,
}

#[derive(Default)]
pub(super) struct FeedMonitor {
    /// Whether the feed is no file, whose silence from the start is its content.
    is_live: bool,
    status: IngestStatus,
    session: Session,
    content: ContentHistory,
    /// `None` before the first chunk. It outlasts a session, because reconnects cause dropouts too.
    dropouts: Option<DropoutWindow>,
    /// The audio track that the operator has chosen. A feed without it has lost its sound.
    audio_track: Option<NonZero<u8>>,
    /// The bytes of input in each of the last seconds.
    second_byte_counts: VecDeque<(i64, u64)>,
    /// The peaks of the chunks of the last second.
    peaks: VecDeque<u16>,
    /// When video errors, audio errors and loss were last logged.
    warning_times_ms: [Option<i64>; 3],
}

impl FeedMonitor {
    pub(super) fn new(is_live: bool, audio_track: Option<NonZero<u8>>) -> Self {
        Self { is_live, audio_track, ..Self::default() }
    }

    pub(super) fn start_session(&mut self) {
        self.session = Session::default();
        let IngestStatus { container, program, video, audio, .. } = &mut self.status;
        (*container, *program, *video, *audio) = (None, None, None, None);
    }

    pub(super) fn set_container(&mut self, name: String, program: Option<u16>) {
        if (self.status.container.as_ref(), self.status.program) != (Some(&name), program) {
            tracing::info!(program, "the feed's container is {name}");
            (self.status.container, self.status.program) = (Some(name), program);
        }
    }

    pub(super) fn set_track(&mut self, kind: TrackKind, description: String) {
        let track = match kind {
            TrackKind::Video => &mut self.status.video,
            TrackKind::Audio => &mut self.status.audio,
        };
        if track.as_ref() != Some(&description) {
            tracing::info!("the feed's {kind} is {description}");
            *track = Some(description);
        }
    }

    /// Records that the feed has an audio packet for `time_ms`.
    pub(super) fn expect_sound(&mut self, time_ms: i64) {
        self.session.sound_start_ms.get_or_insert(time_ms);
    }

    pub(super) fn record_bytes(&mut self, now_ms: i64, byte_count: u64) {
        self.status.received_byte_count += byte_count;
        let second = now_ms / 1000;
        match self.second_byte_counts.back_mut() {
            Some((last_second, count)) if *last_second >= second => *count += byte_count,
            _ => self.second_byte_counts.push_back((second, byte_count)),
        }
        self.second_byte_counts.retain(|entry| second - entry.0 <= RATE_WINDOW_S);
    }

    pub(super) fn record_loss(&mut self, now_ms: i64, packet_count: u64) {
        self.status.lost_packet_count += packet_count;
        if self.record_damage(now_ms, 2) {
            tracing::warn!(total = self.status.lost_packet_count, "the feed has lost packets");
        }
    }

    pub(super) fn record_decode_error(&mut self, now_ms: i64, kind: TrackKind, cause: &str) {
        let count = match kind {
            TrackKind::Video => &mut self.status.video_error_count,
            TrackKind::Audio => &mut self.status.audio_error_count,
        };
        *count += 1;
        let total = *count;
        if self.record_damage(now_ms, kind as usize) {
            tracing::warn!(total, "the {kind} has a decode error: {cause}");
        }
    }

    pub(super) fn record_restart(&mut self, now_ms: i64) {
        self.status.restart_count += 1;
        self.mark_damaged_second(now_ms);
    }

    /// Records what the chunk interval of the next [`Self::record_read`] lacked.
    pub(super) fn record_dropout(&mut self, mut dropout: Dropout) {
        if self.session.sound_start_ms.is_some() {
            // The first wait for sound that is sent late only sets the delay of an intact feed.
            dropout.delay_ms = 0;
        }
        if let Some(dropouts) = &mut self.dropouts {
            dropouts.record_interval(dropout, self.session.has_had_sound);
        }
    }

    /// Records one picture of the chunk of the next [`Self::record_read`].
    pub(super) fn record_picture(&mut self, picture: &Picture) {
        self.content.still_image.record_picture(picture);
    }

    /// Updates the rate, the level and the fault after a read, which is `None` for an underrun.
    pub(super) fn record_read(&mut self, now_ms: i64, sound: Option<ChunkSound>) {
        let second = now_ms / 1000;
        let recent = self
            .second_byte_counts
            .iter()
            .filter(|entry| (1..=RATE_WINDOW_S).contains(&(second - entry.0)));
        self.status.rate_kbps =
            recent.map(|entry| entry.1).sum::<u64>() / (125 * RATE_WINDOW_S as u64);
        self.content.damaged_seconds.retain(|damaged| second - damaged < DAMAGE_WINDOW_S);
        match sound {
            Some(sound) => self.record_sound(sound),
            None => self.peaks.clear(),
        }
        self.status.audio_level_dbfs = (self.peaks.iter().max())
            .map(|&peak| (20.0 * (f64::from(peak) / 32768.0).log10()).max(MIN_LEVEL_DBFS));
        if sound.is_none() {
            // Only a chunk can show that a fault has ended.
            return;
        }
        self.dropouts.get_or_insert_default();
        let fault = self.find_fault();
        match (mem::replace(&mut self.status.fault, fault), fault) {
            (previous, Some(fault)) if previous != Some(fault) => tracing::warn!("{fault}"),
            (Some(_), None) => tracing::info!("the feed is intact again"),
            _ => {}
        }
    }

    pub(super) fn get_status(&self) -> IngestStatus {
        self.status.clone()
    }

    pub(super) fn get_status_mut(&mut self) -> &mut IngestStatus {
        &mut self.status
    }

    fn record_sound(&mut self, ChunkSound { time_ms, peak }: ChunkSound) {
        self.peaks.push_back(peak.unwrap_or(0));
        if self.peaks.len() > CHUNKS_PER_SECOND as usize {
            self.peaks.pop_front();
        }
        let (session, content) = (&mut self.session, &mut self.content);
        let absent_track = self.audio_track.filter(|_| session.sound_start_ms.is_none());
        let has_started = session.sound_start_ms.is_some_and(|start_ms| start_ms <= time_ms);
        let was_lost = content.lost_chunk_count >= LOST_CHUNK_COUNT;
        let is_lost = peak.is_none() && (was_lost || has_started || absent_track.is_some());
        let is_audible = peak > Some(MAX_SILENT_PEAK);
        content.lost_chunk_count = if is_lost { content.lost_chunk_count + 1 } else { 0 };
        content.silent_chunk_count = if is_audible { 0 } else { content.silent_chunk_count + 1 };
        session.has_had_sound |= peak.is_some();
        if !content.is_sound_expected && (is_audible || (self.is_live && peak.is_some())) {
            // The time before an audio track has started is not its silence.
            (content.is_sound_expected, content.silent_chunk_count) =
                (true, u32::from(!is_audible));
        }
        if let Some(number) = absent_track.filter(|_| content.lost_chunk_count == LOST_CHUNK_COUNT)
        {
            tracing::warn!("audio track {number} is selected, but the feed has no data for it");
        }
        if content.silent_chunk_count == SILENT_CHUNK_COUNT && !content.is_sound_expected {
            let cause =
                if session.sound_start_ms.is_some() { "a silent audio track" } else { "no audio" };
            tracing::warn!("the feed has {cause}; broadcasting silence");
        }
    }

    fn find_fault(&self) -> Option<FeedFault> {
        let content = &self.content;
        if content.lost_chunk_count >= LOST_CHUNK_COUNT {
            Some(FeedFault::SoundLost)
        } else if content.silent_chunk_count >= SILENT_CHUNK_COUNT && content.is_sound_expected {
            Some(FeedFault::SoundSilent)
        } else if content.still_image.is_still() {
            Some(FeedFault::PictureStill)
        } else {
            (content.damaged_seconds.len() >= MIN_DAMAGED_SECOND_COUNT
                || self.dropouts.as_ref().is_some_and(DropoutWindow::is_recurring))
            .then_some(FeedFault::Damaged)
        }
    }

    /// Returns whether the warning with `index` in `warning_times_ms` is due.
    fn record_damage(&mut self, now_ms: i64, index: usize) -> bool {
        self.mark_damaged_second(now_ms);
        let last_ms = &mut self.warning_times_ms[index];
        let is_due = last_ms.is_none_or(|last_ms| now_ms - last_ms >= WARNING_INTERVAL_MS);
        if is_due {
            *last_ms = Some(now_ms);
        }
        is_due
    }

    fn mark_damaged_second(&mut self, now_ms: i64) {
        if self.content.damaged_seconds.back() < Some(&(now_ms / 1000)) {
            self.content.damaged_seconds.push_back(now_ms / 1000);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUDIBLE: Option<u16> = Some(16_384);

    /// Reads 30 s. `run_step` records the input of a time, and returns the peak of its chunk. Returns
    /// the times at which the fault changes.
    fn list_faults(
        run_step: impl Fn(&mut FeedMonitor, i64) -> Option<u16>,
    ) -> Vec<(i64, Option<FeedFault>)> {
        let (mut monitor, mut faults) = (FeedMonitor::default(), Vec::new());
        for time_ms in (0..30_000).step_by(CHUNK_MS as usize) {
            let peak = run_step(&mut monitor, time_ms);
            monitor.record_read(time_ms, Some(ChunkSound { time_ms, peak }));
            faults.push((time_ms, monitor.get_status().fault));
        }
        faults.dedup_by_key(|entry| entry.1);
        faults.split_off(1)
    }

    #[test]
    fn audio_track_without_samples_is_a_fault_from_its_first_packet_on() {
        let faults = list_faults(|monitor, time_ms| {
            monitor.expect_sound(12_000);
            AUDIBLE.filter(|_| time_ms >= 20_000)
        });
        assert_eq!(faults, [(14_800, Some(FeedFault::SoundLost)), (20_000, None)]);
    }

    #[test]
    fn chosen_audio_track_that_is_absent_is_a_fault() {
        let faults = list_faults(|monitor, _| {
            monitor.audio_track = NonZero::new(3);
            None
        });
        assert_eq!(faults, [(2800, Some(FeedFault::SoundLost))]);
    }

    #[test]
    fn silence_after_audible_sound_is_a_fault_that_outlasts_a_reconnect() {
        let faults = list_faults(|monitor, time_ms| {
            if time_ms == 20_000 {
                monitor.start_session();
            }
            if (5000..25_000).contains(&time_ms) { Some(1) } else { AUDIBLE }
        });
        assert_eq!(faults, [(14_800, Some(FeedFault::SoundSilent)), (25_000, None)]);
    }

    #[test]
    fn silence_from_the_start_is_a_fault_only_in_the_audio_track_of_a_live_feed() {
        for (is_live, peak, expected) in [
            (true, Some(0), vec![(9800, Some(FeedFault::SoundSilent))]),
            (true, None, vec![]),
            (false, Some(0), vec![]),
            (false, None, vec![]),
        ] {
            let faults = list_faults(|monitor, _| {
                monitor.is_live = is_live;
                peak
            });
            assert_eq!(faults, expected, "is_live = {is_live}, peak = {peak:?}");
        }
    }

    #[test]
    fn silence_of_an_audio_track_that_starts_late_counts_from_its_start() {
        let faults = list_faults(|monitor, time_ms| {
            monitor.is_live = true;
            (time_ms >= 15_000).then_some(0)
        });
        assert_eq!(faults, [(24_800, Some(FeedFault::SoundSilent))]);
    }

    #[test]
    fn damage_is_a_fault_through_reconnects() {
        let faults = list_faults(|monitor, time_ms| {
            if time_ms % 2000 == 0 && time_ms < 10_000 {
                monitor.start_session();
                monitor.record_loss(time_ms, 1);
            }
            AUDIBLE
        });
        assert_eq!(faults, [(4000, Some(FeedFault::Damaged)), (14_000, None)]);
    }

    #[test]
    fn recurring_damage_is_a_fault_but_one_burst_is_not() {
        let faults = list_faults(|monitor, time_ms| {
            match time_ms {
                1000..2000 | 12_000 => monitor.record_loss(time_ms, 7),
                14_000 => monitor.record_decode_error(time_ms, TrackKind::Video, "corrupt"),
                16_000 => monitor.record_restart(time_ms),
                _ => {}
            }
            AUDIBLE
        });
        assert_eq!(faults, [(16_000, Some(FeedFault::Damaged)), (22_000, None)]);
    }

    #[test]
    fn rate_and_level_follow_the_input_and_end_with_it() {
        let mut monitor = FeedMonitor::default();
        for time_ms in (0..5000).step_by(CHUNK_MS as usize) {
            monitor.record_bytes(time_ms, 25_000);
            monitor.record_read(time_ms, Some(ChunkSound { time_ms, peak: AUDIBLE }));
        }
        let status = monitor.get_status();
        assert_eq!((status.rate_kbps, status.audio_level_dbfs.map(f64::round)), (1000, Some(-6.0)));
        monitor.record_read(7000, None);
        let status = monitor.get_status();
        assert_eq!((status.rate_kbps, status.audio_level_dbfs), (0, None));
    }

    fn record_noisy_picture(monitor: &mut FeedMonitor, time_ms: i64, is_moving: bool) {
        let level = time_ms / 200 % 2 * if is_moving { 100 } else { 5 };
        let picture = Picture::new(18, vec![level as u8; Picture::get_byte_count(18)]).unwrap();
        monitor.record_picture(&picture);
    }

    /// Returns the faults of a noisy picture that moves at the times that `is_moving` accepts.
    fn list_picture_faults(is_moving: impl Fn(i64) -> bool) -> Vec<(i64, Option<FeedFault>)> {
        list_faults(|monitor, time_ms| {
            record_noisy_picture(monitor, time_ms, is_moving(time_ms));
            AUDIBLE
        })
    }

    #[test]
    fn still_image_after_motion_is_a_fault() {
        let faults = list_picture_faults(|time_ms| !(4000..20_000).contains(&time_ms));
        assert_eq!(faults, [(14_000, Some(FeedFault::PictureStill)), (20_200, None)]);
    }

    #[test]
    fn still_image_from_the_start_is_a_fault() {
        assert_eq!(list_picture_faults(|_| false), [(10_000, Some(FeedFault::PictureStill))]);
    }

    #[test]
    fn still_image_is_a_fault_through_reconnects() {
        let faults = list_faults(|monitor, time_ms| {
            if time_ms % 6000 == 0 {
                monitor.start_session();
            }
            record_noisy_picture(monitor, time_ms, !(4000..20_000).contains(&time_ms));
            AUDIBLE
        });
        assert_eq!(faults, [(14_000, Some(FeedFault::PictureStill)), (20_200, None)]);
    }

    #[test]
    fn lost_sound_is_still_a_fault_after_a_reconnect() {
        let faults = list_faults(|monitor, time_ms| {
            match time_ms {
                0 => monitor.expect_sound(0),
                10_000 => monitor.start_session(),
                _ => {}
            }
            AUDIBLE.filter(|_| time_ms < 5000)
        });
        assert_eq!(faults, [(7800, Some(FeedFault::SoundLost))]);
    }

    #[test]
    fn first_wait_for_late_sound_is_no_dropout() {
        let faults = list_faults(|monitor, time_ms| {
            monitor.expect_sound(0);
            monitor.record_dropout(match time_ms {
                1000 => Dropout { delay_ms: 1100, ..Dropout::default() },
                5000..6000 => Dropout::WHOLE_CHUNK,
                _ => Dropout::default(),
            });
            AUDIBLE.filter(|_| time_ms >= 1000)
        });
        assert_eq!(faults, []);
    }
}

//! Filters decoded frames into the publisher's formats, with new filters whenever theirs changes.

use std::num::NonZero;
use std::thread;

use ffmpeg_next::codec::Id;
use ffmpeg_next::{Error, Frame, frame};
use tollbridge_media::ingest_protocol::{Job, Report, TrackKind};
use tollbridge_media::payload::AUDIO_SAMPLE_RATE;

use super::change_limit::ChangeLimit;
use super::picture_format::{Geometry, PictureFormat, Scan};
use super::sequence_tags::SequenceTags;
use crate::libav::{self, FilterChain};
use crate::output::Output;

/// A picture that follows another within this time is dropped, which halves rates above 35 per second.
const MIN_PICTURE_INTERVAL_MS: i64 = 28;
const MAX_FILTER_THREAD_COUNT: usize = 8;
const MAX_SURROUND_CHANNEL_COUNT: u16 = 8;
const MONO_FILTER: &str = "pan=stereo|c0=c0|c1=c0";

pub(super) struct Converter<'a> {
    kind: TrackKind,
    job: &'a Job,
    /// The filters and their description.
    chain: Option<(String, FilterChain)>,
    /// The last reported format.
    description: String,
    change_limit: ChangeLimit,
    selector: PictureSelector,
    /// The deinterlacer stays, because a feed can alternate between the two kinds of picture.
    has_interlaced_picture: bool,
    output: &'a Output,
}

impl<'a> Converter<'a> {
    pub(super) fn new(kind: TrackKind, job: &'a Job, output: &'a Output) -> Self {
        Self {
            kind,
            job,
            chain: None,
            description: String::new(),
            change_limit: ChangeLimit::new(output.is_live()),
            selector: PictureSelector::default(),
            has_interlaced_picture: false,
            output,
        }
    }

    /// Sends what `frame` completes to the publisher. Its `pts` is in milliseconds.
    pub(super) fn convert_frame(
        &mut self,
        frame: Frame,
        codec_id: Id,
        geometry: Geometry,
        tags: &mut SequenceTags,
    ) -> Result<(), String> {
        if self.kind == TrackKind::Audio {
            let sound = frame::Audio::from(frame);
            let (rate, count) = (sound.rate(), sound.channels());
            let plural = if count == 1 { "" } else { "s" };
            let description = format!("{}, {rate} Hz, {count} channel{plural}", codec_id.name());
            return self.filter_frame(&sound, build_sound_filters(&sound), description);
        }
        let mut picture = frame::Video::from(frame);
        let geometry = tags.apply_tags(&mut picture, codec_id, geometry);
        let mut format = PictureFormat::from_picture(&picture, codec_id, geometry);
        self.has_interlaced_picture |= format.scan == Scan::Interlaced;
        if self.has_interlaced_picture && format.scan == Scan::Progressive {
            format.scan = Scan::Interlaced;
        }
        // The deinterlacer makes two pictures of an interlaced one.
        let is_rate_doubled = self.job.is_high_frame_rate && !picture.is_interlaced();
        let min_interval_ms = MIN_PICTURE_INTERVAL_MS / if is_rate_doubled { 2 } else { 1 };
        let is_selected = match format.scan {
            Scan::Fields => self.selector.select_field(picture.is_top_first()),
            _ => self.selector.select_picture(picture.pts().unwrap_or(0), min_interval_ms),
        };
        if !is_selected {
            return Ok(());
        }
        let description = format!("{}, {format}", codec_id.name());
        self.filter_frame(
            &picture,
            format.build_filters(&self.job.heights, self.job.is_high_frame_rate),
            description,
        )
    }

    /// Sends what the filters hold, and discards them.
    pub(super) fn finish_chain(&mut self) {
        if let Some((_, mut chain)) = self.chain.take() {
            // Filters that fail now have failed for an earlier frame, which was reported.
            let _ = (chain.send_frame(None))
                .and_then(|()| send_filtered_frames(&mut chain, self.kind, self.output));
        }
    }

    fn filter_frame(
        &mut self,
        frame: &Frame,
        filters: String,
        description: String,
    ) -> Result<(), String> {
        let convert_error = |error: Error| format!("cannot convert {description}: {error}");
        let chain = match &mut self.chain {
            Some((current_filters, chain)) if *current_filters == filters => chain,
            _ => {
                self.change_limit.admit_change()?;
                self.finish_chain();
                let core_count = thread::available_parallelism().map_or(1, NonZero::get);
                let thread_count = match self.kind {
                    TrackKind::Video => core_count.min(MAX_FILTER_THREAD_COUNT),
                    TrackKind::Audio => 1,
                };
                let chain = FilterChain::parse(&filters, thread_count).map_err(convert_error)?;
                &mut self.chain.insert((filters, chain)).1
            }
        };
        if self.description != description {
            self.description.clone_from(&description);
            let description = description.clone();
            self.output.send_report(&Report::Track { kind: self.kind, description });
        }
        (chain.send_frame(Some(frame)))
            .and_then(|()| send_filtered_frames(chain, self.kind, self.output))
            .map_err(convert_error)
    }
}

fn build_sound_filters(sound: &frame::Audio) -> String {
    let channels = match (libav::describe_channels(sound), sound.channels()) {
        // `aresample` would lower the level by 3 dB.
        (Some(layout), 1) => format!("channel_layout={layout},{MONO_FILTER}"),
        (None, 1) => format!("channels=1,{MONO_FILTER}"),
        (Some(layout), _) => format!("channel_layout={layout}"),
        (None, count @ ..=MAX_SURROUND_CHANNEL_COUNT) => format!("channels={count}"),
        // These are the separate mixes of a studio feed, of which the first pair is the main one.
        (None, count) => format!("channels={count},pan=stereo|c0=c0|c1=c1"),
    };
    format!(
        "abuffer@in=time_base=1/1000:sample_rate={}:sample_fmt={}:{channels},aresample,\
         aformat=sample_fmts=s16:sample_rates={AUDIO_SAMPLE_RATE}:channel_layouts=stereo,\
         abuffersink@out",
        sound.rate(),
        sound.format().name(),
    )
}

/// Sends the frames that `chain` has ready, which are stereo `s16` or `yuv420p`.
pub(crate) fn send_filtered_frames(
    chain: &mut FilterChain,
    kind: TrackKind,
    output: &Output,
) -> Result<(), Error> {
    while let Some((time_ms, frame)) = chain.receive_frame()? {
        let report = if kind == TrackKind::Audio {
            let sound = frame::Audio::from(frame);
            let samples = sound.plane::<(i16, i16)>(0).iter().map(|&pair| pair.into()).collect();
            Report::Sound { time_ms, samples }
        } else {
            let picture = frame::Video::from(frame);
            Report::Picture { time_ms, height: picture.height(), data: pack_planes(&picture) }
        };
        output.send_media(kind, time_ms, &report);
    }
    Ok(())
}

/// Returns the three planes without the padding of their rows.
fn pack_planes(picture: &frame::Video) -> Vec<u8> {
    let mut data = Vec::with_capacity((picture.width() * picture.height() * 3 / 2) as usize);
    for plane in 0..3 {
        for row in picture.data(plane).chunks(picture.stride(plane)) {
            data.extend_from_slice(&row[..picture.plane_width(plane) as usize]);
        }
    }
    data
}

/// Chooses the pictures that are filtered.
#[derive(Default)]
struct PictureSelector {
    last_selected_ms: Option<i64>,
    is_second_field: bool,
    has_dropped_field: bool,
}

impl PictureSelector {
    /// A step back is selected, so that one timestamp in the future holds up no other picture.
    fn select_picture(&mut self, time_ms: i64, min_interval_ms: i64) -> bool {
        let is_dropped = (self.last_selected_ms)
            .is_some_and(|last_ms| (0..min_interval_ms).contains(&(time_ms - last_ms)));
        if !is_dropped {
            self.last_selected_ms = Some(time_ms);
        }
        !is_dropped
    }

    /// Drops one bottom field where a pair starts, so that each pair starts with its top field.
    fn select_field(&mut self, is_top: bool) -> bool {
        self.has_dropped_field = !is_top && !self.is_second_field && !self.has_dropped_field;
        self.is_second_field ^= !self.has_dropped_field;
        !self.has_dropped_field
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn high_rates_are_halved_and_a_future_timestamp_drops_nothing_else() {
        let mut selector = PictureSelector::default();
        let times_ms = [0, 20, 40, 60, 5880, 100, 120, 140, 173];
        let selected = times_ms
            .into_iter()
            .filter(|&time_ms| selector.select_picture(time_ms, MIN_PICTURE_INTERVAL_MS));
        assert_eq!(selected.collect::<Vec<_>>(), [0, 40, 5880, 100, 140, 173]);
    }

    #[test]
    fn pairs_of_fields_start_with_the_top_one_after_a_loss() {
        let mut selector = PictureSelector::default();
        let selected = "btbtbbtbttbtb".chars().filter(|&field| selector.select_field(field == 't'));
        assert_eq!(selected.collect::<String>(), "tbtbtbtttb");
    }
}

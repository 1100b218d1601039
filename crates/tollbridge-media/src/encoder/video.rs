//! Encodes pictures into five layers, each within its rate.

use std::array;

use tollbridge_proto::LAYER_COUNT;

use super::activity::ActivityMeter;
use super::rate_control::{PictureContext, RateControl, RatePolicy, WINDOW_CHUNK_COUNT};
use super::vpx::VpxEncoder;
use super::{EncoderError, Picture, ladder};

/// libvpx gives each thread rows of 64 pixels in turn, so small pictures keep few threads busy.
const ROWS_PER_THREAD: usize = 90;

/// Where a picture is in the stream.
#[derive(Debug, Clone, Copy)]
pub(super) struct PicturePosition {
    pub(super) index: usize,
    pub(super) picture_count: usize,
    pub(super) upcoming_keyframes: [bool; WINDOW_CHUNK_COUNT - 1],
}

/// The published frames of one picture.
pub(super) struct EncodedPicture {
    pub(super) is_keyframe: bool,
    /// One frame for each layer that is decodable. All are empty if the picture is a repeat.
    pub(super) frames: Vec<Vec<u8>>,
}

pub(super) struct VideoEncoder {
    core_count: usize,
    codec: Option<VpxEncoder>,
    /// The height of the top layer from the next keyframe on.
    height: u32,
    rate_controls: [RateControl; LAYER_COUNT],
    meter: ActivityMeter,
    /// Number of layers with no discarded frame since the last keyframe. At 0, a keyframe is due.
    intact_layer_count: usize,
}

impl VideoEncoder {
    pub(super) fn new(core_count: usize) -> Self {
        let get_policy =
            |layer| if layer == 0 { RatePolicy::BASE } else { RatePolicy::ENHANCEMENT };
        Self {
            core_count,
            codec: None,
            height: ladder::MIN_HEIGHT,
            rate_controls: array::from_fn(|layer| RateControl::new(get_policy(layer))),
            meter: ActivityMeter::default(),
            intact_layer_count: 0,
        }
    }

    pub(super) fn is_keyframe_due(&self) -> bool {
        self.intact_layer_count == 0
    }

    pub(super) fn get_height(&self) -> u32 {
        self.height
    }

    /// Makes the next picture a keyframe with a top layer of `height` rows.
    pub(super) fn request_keyframe(&mut self, height: u32) {
        (self.height, self.intact_layer_count) = (height, 0);
    }

    pub(super) fn start_chunk(&mut self, budget_bytes: [usize; LAYER_COUNT]) {
        for (control, budget) in self.rate_controls.iter_mut().zip(budget_bytes) {
            control.start_chunk(budget);
        }
    }

    /// Returns a picture that shows the previous one again.
    pub(super) fn repeat_picture(&self) -> EncodedPicture {
        EncodedPicture {
            is_keyframe: false,
            frames: vec![Vec::new(); self.intact_layer_count.max(1)],
        }
    }

    /// Encodes a picture. A frame beyond its layer's limit is discarded, and with it that layer and
    /// the higher ones until the next keyframe. For the base layer, that keyframe is due at once.
    pub(super) fn encode_picture(
        &mut self,
        picture: &Picture,
        position: PicturePosition,
    ) -> Result<EncodedPicture, EncoderError> {
        let scaled =
            (picture.get_height() != self.height).then(|| picture.scale_to_height(self.height));
        let picture = scaled.as_ref().unwrap_or(picture);
        let is_keyframe = self.is_keyframe_due();
        let context = PictureContext {
            activity: self.meter.measure_picture(picture),
            is_keyframe,
            picture_count: position.picture_count,
            remaining_picture_count: position.picture_count - position.index - 1,
            upcoming_keyframes: position.upcoming_keyframes,
        };
        if is_keyframe {
            self.configure_codec(&context)?;
            self.intact_layer_count = LAYER_COUNT;
        }
        let codec = self.codec.as_mut().expect("the first picture is a keyframe");
        let heights = codec.get_formats().map(|format| format.height);
        let controls = &mut self.rate_controls;
        let quantizers =
            array::from_fn(|layer| controls[layer].choose_quantizer(&context, heights[layer]));
        let frames = codec.encode_picture(picture, quantizers, is_keyframe)?;
        tracing::trace!(is_keyframe, ?heights, ?quantizers, bytes = ?frames.each_ref().map(Vec::len));

        for (layer, (control, frame)) in controls.iter_mut().zip(&frames).enumerate() {
            control.record_frame(&context, heights[layer], quantizers[layer], frame.len());
            if frame.len() > control.get_allowance() {
                self.intact_layer_count = self.intact_layer_count.min(layer);
            }
            if layer < self.intact_layer_count {
                control.spend_bytes(frame.len());
            }
        }
        if self.is_keyframe_due() {
            return Ok(self.repeat_picture());
        }
        let frames = frames.into_iter().take(self.intact_layer_count).collect();
        Ok(EncodedPicture { is_keyframe, frames })
    }

    /// Gives each layer the largest height that its rate sustains, up to that of the next layer.
    fn configure_codec(&mut self, context: &PictureContext) -> Result<(), EncoderError> {
        let current = self.codec.as_ref().filter(|codec| codec.get_height() == self.height);
        let mut formats = ladder::get_layer_formats(self.height);
        let current_formats = current.map_or(formats, VpxEncoder::get_formats);
        let mut upper_height = self.height;
        for (layer, format) in formats.iter_mut().enumerate().rev() {
            let (control, current_height) =
                (&self.rate_controls[layer], current_formats[layer].height);
            let max_height = format.height.min(upper_height);
            for height in
                ladder::list_scaled_heights(self.height).filter(|&height| height <= max_height)
            {
                format.height = height;
                if control.can_sustain_height(context, height, current_height) {
                    break;
                }
            }
            upper_height = format.height;
        }
        if current.is_none() || formats != current_formats {
            let thread_count = self.core_count.clamp(1, self.height as usize / ROWS_PER_THREAD);
            self.codec = Some(VpxEncoder::new(self.height, formats, thread_count)?);
        }
        Ok(())
    }
}

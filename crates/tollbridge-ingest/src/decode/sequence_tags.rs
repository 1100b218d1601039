//! Applies the SEI messages of a keyframe to the later pictures, which libavcodec does not.

use std::mem;

use ffmpeg_next::codec::Id;
use ffmpeg_next::color::TransferCharacteristic;
use ffmpeg_next::frame;

use super::{Geometry, Orientation};

#[derive(Default)]
pub(super) struct SequenceTags {
    orientation: Option<Orientation>,
    /// Whether the last picture was a keyframe without an orientation. A message after the keyframe's
    /// slices arrives with the next picture.
    is_orientation_expiring: bool,
    transfer: Option<TransferCharacteristic>,
}

impl SequenceTags {
    /// Corrects the tags of `picture`, and returns its geometry. `geometry` is the container's.
    pub(super) fn apply_tags(
        &mut self,
        picture: &mut frame::Video,
        codec_id: Id,
        geometry: Geometry,
    ) -> Geometry {
        if picture.is_key() {
            self.transfer = Some(picture.color_transfer_characteristic());
        }
        // Only the H.264 threads that have decoded an alternative transfer message apply it.
        if let Some(transfer) = self.transfer.filter(|_| codec_id == Id::H264) {
            picture.set_color_transfer_characteristic(transfer);
        }
        let stated = Orientation::from_frame(picture);
        let has_expired =
            mem::replace(&mut self.is_orientation_expiring, picture.is_key() && stated.is_none());
        self.orientation = stated.or(self.orientation.filter(|_| !has_expired));
        Geometry { orientation: self.orientation.unwrap_or(geometry.orientation), ..geometry }
    }
}

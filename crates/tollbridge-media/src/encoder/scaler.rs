//! Scales each picture of a chunk once for all the layers that share a height.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use super::Picture;

/// The pictures of a chunk at several heights.
pub struct ScaledPictures<'a> {
    pictures: &'a [Arc<Picture>],
    /// For each height, one cell per picture.
    copies: BTreeMap<u32, Vec<OnceLock<Arc<Picture>>>>,
}

impl<'a> ScaledPictures<'a> {
    /// Prepares for copies of `pictures` at each of `heights`.
    pub fn new(pictures: &'a [Arc<Picture>], heights: &[u32]) -> Self {
        let create_cells = |&height| (height, vec![OnceLock::new(); pictures.len()]);
        Self { pictures, copies: heights.iter().map(create_cells).collect() }
    }

    /// Scales every `picture_step`th picture after the first, while the layers scale and encode that
    /// one. Scaling a picture takes about as long as encoding it.
    pub fn scale_ahead(&self, height: u32, picture_step: usize) {
        for index in (0..self.pictures.len()).step_by(picture_step).skip(1) {
            self.get_picture(index, height);
        }
    }

    /// Returns picture `index` at one of the constructor's heights. The first caller scales it.
    pub fn get_picture(&self, index: usize, height: u32) -> &Arc<Picture> {
        let picture = &self.pictures[index];
        if picture.get_height() == height {
            return picture;
        }
        self.copies[&height][index].get_or_init(|| Arc::new(picture.scale_to_height(height)))
    }
}

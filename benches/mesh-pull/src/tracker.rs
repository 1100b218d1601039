//! An origin's table of the viewers that announce themselves to it.

use std::cmp::Reverse;

use fastrand::Rng;
use tollbridge_proto::session::SessionId;

use crate::tuning::get_tuning;

/// Viewers that are sampled for one contact.
const SAMPLE_COUNT: usize = 24;

#[derive(Debug, Clone, Copy)]
struct Registration {
    id: SessionId,
    uplink_kbps: u32,
    /// Proportional to the intended number of consumers.
    weight: u32,
    /// The reported number of consumers, plus the introductions since that report.
    consumer_count: u16,
}

/// The registrations, by session index.
#[derive(Debug, Default)]
pub struct Tracker(Vec<Option<Registration>>);

impl Tracker {
    pub fn register_viewer(&mut self, id: SessionId, uplink_kbps: u32, consumer_count: u16) {
        self.0.resize(self.0.len().max(id.get_index() + 1), None);
        let weight = (100.0 * (uplink_kbps as f32).powf(get_tuning().degree_exponent)) as u32;
        self.0[id.get_index()] = Some(Registration { id, uplink_kbps, weight, consumer_count });
    }

    pub fn remove_viewer(&mut self, id: SessionId) {
        self.0.get_mut(id.get_index()).map(Option::take);
    }

    /// Returns the sampled viewer with the most uplink per consumer, outside `excluded`, so that
    /// out-degrees become proportional to uplinks.
    pub fn select_supplier(
        &mut self,
        random: &mut Rng,
        excluded: &[SessionId],
    ) -> Option<SessionId> {
        let id = (0..SAMPLE_COUNT)
            .filter_map(|_| *random.choice(&self.0)?)
            .filter(|viewer| viewer.uplink_kbps > 0 && !excluded.contains(&viewer.id))
            .max_by_key(|viewer| viewer.weight / (u32::from(viewer.consumer_count) + 1))?
            .id;
        let viewer = self.0[id.get_index()].as_mut()?;
        viewer.consumer_count = viewer.consumer_count.saturating_add(1);
        Some(id)
    }

    /// Returns the `count` viewers with the largest uplinks.
    pub fn list_strongest(&self, count: usize) -> Vec<SessionId> {
        let mut viewers: Vec<_> = self.0.iter().flatten().collect();
        viewers.sort_by_key(|viewer| Reverse(viewer.uplink_kbps));
        viewers.iter().take(count).map(|viewer| viewer.id).collect()
    }
}

//! Which publisher ends the broadcast with its source, if a split may have left two that sign.
//!
//! A publisher becomes the *owner* once it has replaced the previous one at all of that one's origins.

use serde::{Deserialize, Serialize};

use super::{EpochState, FeedAnswer, FeedStatus};
use crate::Instant;
use crate::stream::Epoch;

/// Of two publishers that sign in a split, only the greater one ends the broadcast with its source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignerRank {
    /// Whether it is the owner.
    pub is_owner: bool,
    /// Its configured priority.
    pub priority: u8,
    /// The epoch that it signs.
    pub epoch: Epoch,
}

/// What an origin knows about the publishers that may feed other origins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitReport {
    /// The origins that the owner reached at its last status, if this origin has followed an owner.
    pub owner_origin_count: Option<u8>,
    /// This origin, and the others that answer it.
    pub mesh_origin_count: u8,
    /// The greatest publisher that is live at one of those others, except the receiver.
    pub remote_signer: Option<SignerRank>,
}

/// An origin's record of the last owner that it has followed. It outlasts that publisher's session.
#[derive(Debug, Default)]
pub(super) struct OwnerRecord {
    /// The owner's latest status, and when it arrived.
    latest: Option<(FeedStatus, Instant)>,
}

impl OwnerRecord {
    /// Records the `status` of a publisher whose broadcast continues.
    pub fn record_status(&mut self, now: Instant, status: &FeedStatus, is_followed: bool) {
        let is_same_publisher = self.latest.as_ref().is_some_and(|(owner, status_at)| {
            (owner.name_hash, owner.get_epoch()) == (status.name_hash, status.get_epoch())
                || status.is_restart_of(owner, now - *status_at)
        });
        if is_same_publisher || (is_followed && status.is_owner) {
            self.latest = Some((status.clone(), now));
        }
    }

    /// Returns the origins that the owner reached. This one counts even if its answers were lost.
    pub fn get_origin_count(&self) -> Option<u8> {
        let (status, _) = self.latest.as_ref()?;
        Some(status.rank.origin_count.saturating_add((!status.is_answered).into()))
    }
}

/// A publisher's knowledge of the owner, and of signers at the origins that it does not reach.
#[derive(Debug, Default)]
pub(super) struct Ownership {
    is_owner: bool,
    /// The last value that an origin reported. It outlasts a restart of the origins.
    owner_origin_count: usize,
    /// The origins that answer this publisher, or that answer one of its origins.
    visible_origin_count: usize,
    remote_signer: Option<SignerRank>,
}

impl Ownership {
    /// Evaluates the current `answers` of `total_origin_count` origins. `own` is `Some` while this
    /// publisher signs.
    pub fn record_answers(
        &mut self,
        answers: &[&FeedAnswer],
        total_origin_count: usize,
        own: Option<SignerRank>,
    ) {
        let reports = || answers.iter().map(|answer| answer.split);
        let owner_origin_count = reports().filter_map(|report| report.owner_origin_count).max();
        self.owner_origin_count = owner_origin_count.map_or(self.owner_origin_count, usize::from);
        let mesh_count =
            reports().map(|report| report.mesh_origin_count).max().map_or(0, usize::from);
        self.visible_origin_count = answers.len().max(mesh_count);
        // An origin's own answer is more recent than another's report about it.
        let remote_signer = reports().filter_map(|report| report.remote_signer).max();
        self.remote_signer = remote_signer.filter(|_| answers.len() < total_origin_count);
        // A slate is never the owner.
        if let Some(own) = own.filter(|own| own.priority > 0 && self.remote_signer.is_none()) {
            let own_state = Some((own.epoch, EpochState::Live));
            self.is_owner |=
                !self.is_owner_hidden() && answers.iter().all(|answer| answer.epoch == own_state);
        }
    }

    /// Records that another publisher has signed after this one.
    pub fn record_loss(&mut self) {
        self.is_owner = false;
    }

    pub fn is_owner(&self) -> bool {
        self.is_owner
    }

    /// Returns whether a publisher above `own` is live at an origin that this one does not reach.
    pub fn has_greater_signer(&self, own: Option<SignerRank>) -> bool {
        self.remote_signer > own
    }

    /// Returns whether the owner may still feed origins of which nothing is known.
    pub fn is_owner_hidden(&self) -> bool {
        !self.is_owner && self.owner_origin_count > self.visible_origin_count
    }
}

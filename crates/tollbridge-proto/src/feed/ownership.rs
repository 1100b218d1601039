//! Which publisher ends the broadcast with its source, if a split may have left two that sign.
//!
//! A publisher becomes the *owner* once it has replaced the previous one at all of that one's origins.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{EpochState, FeedAnswer, FeedStatus};
use crate::session::PublicKey;
use crate::stream::Epoch;
use crate::{Duration, Instant};

/// After an origin's return, the time for its publisher to reconnect to it.
const RECONNECTION_DURATION: Duration = Duration::from_secs(2);

/// The first bytes of an origin's key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OriginId([u8; 3]);

impl From<PublicKey> for OriginId {
    fn from(key: PublicKey) -> Self {
        Self(std::array::from_fn(|index| key.0[index]))
    }
}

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

/// The latest evidence on whether an origin has another publisher than the receiver.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginEvidence {
    /// That origin.
    pub id: OriginId,
    /// The age of the evidence.
    pub age: Duration,
    /// Whether it has such a publisher.
    pub has_publisher: bool,
    /// Whether it answers the sender.
    pub is_answering: bool,
}

/// What an origin knows about the publishers that may feed other origins.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitReport {
    /// The sender.
    pub origin_id: OriginId,
    /// The other origins that do not answer the receiver.
    pub origins: Vec<OriginEvidence>,
    /// The greatest publisher that is live at an origin that answers the sender, except the receiver.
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

    /// Combines `mesh_evidence`, from the pongs of other origins, with the owner's last status. That
    /// also covers those of `origin_ids` that have sent no pong since this origin started.
    pub fn complete_evidence(
        &self,
        now: Instant,
        origin_ids: &[OriginId],
        mut mesh_evidence: Vec<OriginEvidence>,
    ) -> Vec<OriginEvidence> {
        let Some((status, status_at)) = &self.latest else { return mesh_evidence };
        for &id in status.origins.iter().chain(origin_ids) {
            if mesh_evidence.iter().all(|evidence| evidence.id != id) {
                let (age, has_publisher, is_answering) = (Duration::MAX, false, false);
                mesh_evidence.push(OriginEvidence { id, age, has_publisher, is_answering });
            }
        }
        for evidence in &mut mesh_evidence {
            let has_publisher = status.origins.contains(&evidence.id);
            // An origin whose answers are lost may still take the owner's chunks.
            let margin = if has_publisher { Duration::ZERO } else { MAX_ROUND_TRIP };
            let age = (now - *status_at) + margin;
            if age < evidence.age {
                *evidence = OriginEvidence { age, has_publisher, ..*evidence };
            }
        }
        mesh_evidence
    }
}

/// A publisher's knowledge of the owner, and of signers at the origins that it does not reach.
#[derive(Debug, Default)]
pub(super) struct Ownership {
    has_replaced_owner: bool,
    /// A slate is never the owner, although origins take its word on which origins have a publisher.
    is_slate: bool,
    /// Whether each origin had another publisher, and when. It outlasts a restart of the origins.
    evidence: BTreeMap<OriginId, (Instant, bool)>,
    /// Whether such an origin answers neither this publisher nor one of its origins.
    has_hidden_origin: bool,
    /// When that was last the case.
    hidden_at: Option<Instant>,
    remote_signer: Option<SignerRank>,
}

impl Ownership {
    /// Records the evidence in an `answer`. `own_epoch` is the last that this publisher has signed.
    pub fn record_evidence(&mut self, now: Instant, answer: &FeedAnswer, own_epoch: Option<Epoch>) {
        let asked_at = get_earliest_send_time(now, answer.echo);
        for other in &answer.split.origins {
            let evidence = (asked_at - other.age, other.has_publisher);
            let known = self.evidence.entry(other.id).or_insert(evidence);
            *known = evidence.max(*known);
        }
        let has_rival = (answer.epoch)
            .is_some_and(|(epoch, state)| state == EpochState::Live && Some(epoch) != own_epoch);
        let has_publisher = answer.has_other_signer || (has_rival && !answer.is_epoch_ending);
        self.evidence.insert(answer.split.origin_id, (now, has_publisher));
    }

    /// Evaluates the current `answers` of `total_origin_count` origins. `own` is `Some` while this
    /// publisher signs.
    pub fn record_answers(
        &mut self,
        now: Instant,
        answers: &[&FeedAnswer],
        total_origin_count: usize,
        own: Option<SignerRank>,
    ) {
        let reports = || answers.iter().map(|answer| &answer.split);
        let is_visible = |id: OriginId| {
            reports().any(|report| {
                report.origin_id == id
                    || report.origins.iter().any(|other| other.id == id && other.is_answering)
            })
        };
        self.has_hidden_origin = (self.evidence.iter())
            .any(|(&id, &(_, has_publisher))| has_publisher && !is_visible(id));
        self.hidden_at = self.has_hidden_origin.then_some(now).or(self.hidden_at);
        // An origin's own answer is more recent than another's report about it.
        let remote_signer = reports().filter_map(|report| report.remote_signer).max();
        self.remote_signer = remote_signer.filter(|_| answers.len() < total_origin_count);
        if let Some(own) = own.filter(|_| self.remote_signer.is_none()) {
            self.is_slate = own.priority == 0;
            let own_state = Some((own.epoch, EpochState::Live));
            self.has_replaced_owner |= !self.is_owner_hidden(now)
                && answers.iter().all(|answer| answer.epoch == own_state);
        }
    }

    /// Records that another publisher has signed after this one.
    pub fn record_loss(&mut self) {
        self.has_replaced_owner = false;
    }

    pub fn is_owner(&self) -> bool {
        self.has_replaced_owner && !self.is_slate
    }

    pub fn has_replaced_owner(&self) -> bool {
        self.has_replaced_owner
    }

    /// Returns whether a publisher above `own` is live at an origin that this one does not reach.
    pub fn has_greater_signer(&self, own: Option<SignerRank>) -> bool {
        self.remote_signer > own
    }

    /// Forgets the publishers of a broadcast that has ended.
    pub fn clear_evidence(&mut self) {
        (self.evidence, self.has_hidden_origin, self.hidden_at) = Default::default();
    }

    /// Returns whether the owner may still feed an origin of which nothing is known.
    pub fn is_owner_hidden(&self, now: Instant) -> bool {
        let is_recent = self.hidden_at.is_some_and(|at| now - at < RECONNECTION_DURATION);
        !self.is_owner() && (self.has_hidden_origin || is_recent)
    }
}

//! Which publisher ends the broadcast with its source, if a split may have left two that sign.
//!
//! A publisher becomes the *owner* once it has replaced the previous one at all of that one's origins.
//! A *feed* is a publisher with a priority above 0. A slate never owns the broadcast, and the last
//! feed that did remains the owner under it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::status::{MAX_ROUND_TRIP, get_earliest_send_time};
use super::{EpochState, FeedAnswer, FeedStatus, Rank};
use crate::session::{PublicKey, SessionId};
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

/// What a publisher tells an origin about the owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerReport {
    /// It is not the owner, and has nothing to report.
    None,
    /// It has replaced the previous owner at all of that one's origins.
    Owner,
    /// It is not the owner, and has evidence that a restarted origin lacks.
    Evidence {
        /// Whether it is a slate, and a feed has signed its broadcast.
        is_slate_after_feed: bool,
        /// The origins that last had a publisher, and answer neither it nor its origins.
        hidden_origins: Vec<OriginId>,
    },
}

/// What an origin knows about the publishers other than the receiver of an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OtherPublishers {
    /// None reports to it.
    None,
    /// At least one reports to it.
    Running,
    /// For a receiver without a feed: another feed has signed.
    Signed {
        /// The time since that feed last reported a live epoch.
        age: Duration,
        /// Whether any other publisher reports to the origin.
        is_any_running: bool,
    },
}

impl OtherPublishers {
    pub(super) fn is_any_running(self) -> bool {
        matches!(self, Self::Running | Self::Signed { is_any_running: true, .. })
    }
}

/// An origin's record of the last owner that it has followed. It outlasts that publisher's session.
#[derive(Debug, Default)]
pub(super) struct OwnerRecord {
    /// The owner's latest status, and when it arrived. Before the first owner, it may be a slate's.
    latest: Option<(FeedStatus, Instant)>,
    /// The session of that status, until it ends.
    id: Option<SessionId>,
    has_feed_signed: bool,
    /// The last epoch that a feed has reported as live, and when.
    live_feed: Option<(Epoch, Instant)>,
    /// The origins that any publisher has reported as hidden.
    hidden_origins: BTreeSet<OriginId>,
}

impl OwnerRecord {
    /// Records the `status` of the publisher `id`, whose broadcast continues. `origin_ids` are the
    /// descriptor's.
    pub fn record_status(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        is_followed: bool,
        origin_ids: &BTreeSet<OriginId>,
    ) {
        let is_slate = status.rank.priority == 0;
        self.has_feed_signed |= !is_slate && status.epoch.is_some();
        if let Some((epoch, EpochState::Live)) = status.epoch.filter(|_| !is_slate) {
            self.live_feed = Some((epoch, now));
        }
        if let OwnerReport::Evidence { is_slate_after_feed, hidden_origins } = &status.owner {
            self.has_feed_signed |= is_slate_after_feed;
            self.hidden_origins.extend(hidden_origins.iter().filter(|id| origin_ids.contains(id)));
        }
        let is_recorded = if is_slate {
            // A feed may start at the origins that a slate has lost. It is below a feed at the
            // slate's origins only if it cannot be the owner, and has fewer than half of all origins.
            is_followed && !self.has_feed_signed && status.origins.len() * 2 > origin_ids.len()
        } else {
            let is_same_publisher = self.get_owner().is_some_and(|(owner, status_at)| {
                self.id == Some(id)
                    || (owner.name_hash, owner.get_epoch())
                        == (status.name_hash, status.get_epoch())
                    || status.is_restart_of(owner, now - *status_at)
            });
            is_same_publisher || (is_followed && status.owner == OwnerReport::Owner)
        };
        if is_recorded {
            (self.latest, self.id) = (Some((status.clone(), now)), Some(id));
        }
    }

    /// Records that `signer` is live at another origin.
    pub fn record_remote_signer(&mut self, signer: SignerRank) {
        self.has_feed_signed |= signer.priority > 0;
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.id.take_if(|own| *own == id);
    }

    /// Returns the time since another feed last signed, if the sender of `status` has no feed. It may
    /// then have deferred an end.
    pub fn get_other_feed_age(&self, now: Instant, status: &FeedStatus) -> Option<Duration> {
        let (epoch, signed_at) = self.live_feed?;
        (status.echo.is_some() && !status.is_ready && status.get_epoch() != Some(epoch))
            .then(|| now - signed_at)
    }

    /// Combines `mesh_evidence`, from the pongs of other origins, with the publishers' statuses. They
    /// also cover those of `origin_ids` that have sent no pong since this origin started.
    pub fn complete_evidence(
        &self,
        now: Instant,
        origin_ids: &BTreeSet<OriginId>,
        mut mesh_evidence: Vec<OriginEvidence>,
    ) -> Vec<OriginEvidence> {
        let mut add_default = |id: OriginId, has_publisher| {
            if mesh_evidence.iter().all(|evidence| evidence.id != id) {
                let (age, is_answering) = (Duration::MAX, false);
                mesh_evidence.push(OriginEvidence { id, age, has_publisher, is_answering });
            }
        };
        self.hidden_origins.iter().for_each(|&id| add_default(id, true));
        let Some((status, status_at)) = &self.latest else { return mesh_evidence };
        status.origins.iter().chain(origin_ids).for_each(|&id| add_default(id, false));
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

    fn get_owner(&self) -> Option<&(FeedStatus, Instant)> {
        self.latest.as_ref().filter(|(status, _)| status.rank.priority > 0)
    }
}

/// A publisher's knowledge of the owner, and of signers at the origins that it does not reach.
#[derive(Debug, Default)]
pub(super) struct Ownership {
    is_owner: bool,
    is_slate: bool,
    /// Whether an origin has followed another publisher of this broadcast that is a feed.
    has_seen_feed: bool,
    /// Whether the operator has selected this publisher, and it has not been the owner since.
    is_takeover_pending: bool,
    /// Whether each origin had another publisher, and when. It outlasts a restart of the origins.
    evidence: BTreeMap<OriginId, (Instant, bool)>,
    /// Those with a publisher that answer neither this one nor one of its origins.
    hidden_origins: Vec<OriginId>,
    /// Whether there is one. For a slate, which is below every feed, any origin counts.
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
        let followed = answer.epoch.map(|(epoch, _)| epoch).filter(|_| !answer.is_epoch_ending);
        let is_own = followed.is_some() && followed == own_epoch;
        self.has_seen_feed |= followed.is_some() && !is_own && answer.rank.priority > 0;
        // A feed can replace this slate at that origin without becoming visible.
        let has_publisher = answer.has_other_signer
            || (has_rival && !answer.is_epoch_ending)
            || (is_own && self.is_slate);
        self.evidence.insert(answer.split.origin_id, (now, has_publisher));
    }

    /// Evaluates the current `answers` of `total_origin_count` origins. `own_epoch` is `Some` while
    /// this publisher, which has `rank`, signs.
    pub fn record_answers(
        &mut self,
        now: Instant,
        answers: &[&FeedAnswer],
        total_origin_count: usize,
        rank: Rank,
        own_epoch: Option<Epoch>,
    ) {
        let reports = || answers.iter().map(|answer| &answer.split);
        let answering = reports().flat_map(|report| &report.origins).filter(|o| o.is_answering);
        let visible_ids: BTreeSet<_> =
            reports().map(|report| report.origin_id).chain(answering.map(|o| o.id)).collect();
        self.hidden_origins = (self.evidence.iter())
            .filter(|(id, (_, has_publisher))| *has_publisher && !visible_ids.contains(id))
            .map(|(&id, _)| id)
            .collect();
        self.is_slate = rank.priority == 0;
        self.has_hidden_origin = match self.is_slate {
            true => visible_ids.len() < total_origin_count,
            false => !self.hidden_origins.is_empty(),
        };
        self.hidden_at = self.has_hidden_origin.then_some(now).or(self.hidden_at);
        // An origin's own answer is more recent than another's report about it.
        let remote_signer = reports().filter_map(|report| report.remote_signer).max();
        self.remote_signer = remote_signer.filter(|_| answers.len() < total_origin_count);
        if let Some(epoch) = own_epoch.filter(|_| self.remote_signer.is_none()) {
            // The operator's choice would own the broadcast without the split, too.
            let is_selected = self.is_takeover_pending && rank.selection > 0;
            self.is_owner |= (is_selected || !self.is_owner_hidden(now))
                && answers.iter().all(|answer| answer.epoch == Some((epoch, EpochState::Live)));
        }
        self.is_owner &= !self.is_slate;
        self.is_takeover_pending &= !self.is_owner;
    }

    /// Records that the operator has selected this publisher.
    pub fn record_takeover_request(&mut self) {
        self.is_takeover_pending = true;
    }

    /// Records that another publisher has signed after this one.
    pub fn record_loss(&mut self) {
        self.is_owner = false;
    }

    pub fn is_owner(&self) -> bool {
        self.is_owner
    }

    pub fn build_report(&self) -> OwnerReport {
        let is_slate_after_feed = self.is_slate && self.has_seen_feed;
        if self.is_owner {
            OwnerReport::Owner
        } else if is_slate_after_feed || !self.hidden_origins.is_empty() {
            OwnerReport::Evidence {
                is_slate_after_feed,
                hidden_origins: self.hidden_origins.clone(),
            }
        } else {
            OwnerReport::None
        }
    }

    /// Returns whether a feed is live at an origin that this publisher does not reach.
    pub fn has_remote_feed(&self) -> bool {
        self.remote_signer.is_some_and(|signer| signer.priority > 0)
    }

    /// Returns whether a publisher above `own` is live at an origin that this one does not reach.
    pub fn has_greater_signer(&self, own: Option<SignerRank>) -> bool {
        self.remote_signer > own
    }

    /// Forgets the publishers of a broadcast that has ended.
    pub fn clear_evidence(&mut self) {
        (self.evidence, self.has_seen_feed) = Default::default();
        (self.hidden_origins, self.has_hidden_origin, self.hidden_at) = Default::default();
    }

    /// Returns whether a publisher above this one may feed an origin of which nothing is known.
    pub fn is_owner_hidden(&self, now: Instant) -> bool {
        let is_recent = self.hidden_at.is_some_and(|at| now - at < RECONNECTION_DURATION);
        !self.is_owner && (self.has_hidden_origin || is_recent)
    }
}

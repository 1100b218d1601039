//! What the other origins have recently told an origin about their feeds and wall clocks.

use std::collections::{BTreeMap, BTreeSet};

use super::{OriginEvidence, OriginFeedState, OriginReport, Pong, SignerRank};
use crate::session::PublicKey;
use crate::stream::Epoch;
use crate::{Duration, Instant};

/// A pong counts for this long after its ping. It covers one lost ping.
const PONG_LIFETIME: Duration = Duration::from_millis(2_500);
/// A feed state counts for this long after its ping. An origin without the feed pings once per chunk.
const FEED_STATE_LIFETIME: Duration = Duration::from_secs(1);
/// The feed states in one pong, which must fit a datagram.
const MAX_FEED_STATE_COUNT: usize = 32;

/// The latest pong of each other origin.
#[derive(Debug, Default)]
pub(super) struct MeshTable {
    pongs: BTreeMap<PublicKey, Pong>,
    /// The origins that have closed their session since that pong.
    exited: BTreeSet<PublicKey>,
}

impl MeshTable {
    /// Records a `pong` of the origin with `key`, unless it is reordered.
    pub fn record_pong(&mut self, key: PublicKey, pong: Pong) {
        if self.pongs.get(&key).is_none_or(|known| known.ping_sent_at <= pong.ping_sent_at) {
            self.pongs.insert(key, pong);
            self.exited.remove(&key);
        }
    }

    /// Records the end of the session with `key`. A timeout takes longer than a pong counts.
    pub fn remove_session(&mut self, now: Instant, key: PublicKey) {
        if self.pongs.get(&key).is_some_and(|pong| get_pong_age(now, pong) < PONG_LIFETIME) {
            self.exited.insert(key);
        }
    }

    /// Returns whether each other origin last had a live publisher that does not sign `own_epoch`.
    pub fn list_evidence(&self, now: Instant, own_epoch: Option<Epoch>) -> Vec<OriginEvidence> {
        let build_evidence = |(key, pong): (&PublicKey, &Pong)| {
            let has_publisher = pong.signer.is_some_and(|signer| Some(signer.epoch) != own_epoch);
            // A publisher without a feed is not live, and its own statuses must outweigh that.
            let margin = if has_publisher { Duration::ZERO } else { PONG_LIFETIME };
            let age = get_pong_age(now, pong);
            let is_answering = age < PONG_LIFETIME;
            OriginEvidence { id: (*key).into(), age: age + margin, has_publisher, is_answering }
        };
        self.pongs.iter().map(build_evidence).collect()
    }

    /// Forgets the live publishers, whose broadcast has ended.
    pub fn clear_signers(&mut self) {
        self.pongs.values_mut().for_each(|pong| pong.signer = None);
    }

    /// Returns the greatest live publisher of another origin that does not sign `own_epoch`.
    pub fn find_signer(&self, now: Instant, own_epoch: Option<Epoch>) -> Option<SignerRank> {
        let signers = self.iter_pongs(now).filter_map(|pong| pong.signer);
        signers.filter(|signer| Some(signer.epoch) != own_epoch).max()
    }

    /// Returns the median of the other origins' wall clocks and the `own_times` that are not zero.
    /// Of two middle values, it is the later.
    pub fn get_median_unix_time(&self, now: Instant, own_times: [Duration; 2]) -> Duration {
        let get_time = |pong: &Pong| Some(pong.unix_time? + get_pong_age(now, pong));
        let own_times = own_times.into_iter().filter(|&time| time > Duration::ZERO);
        let mut times: Vec<_> =
            self.iter_pongs(now).filter_map(get_time).chain(own_times).collect();
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }

    pub fn list_origin_reports(&self, now: Instant) -> Vec<OriginReport> {
        let build_report = |(key, pong): (&PublicKey, &Pong)| OriginReport {
            age: get_pong_age(now, pong),
            is_current: get_pong_age(now, pong) < PONG_LIFETIME,
            has_exited: self.exited.contains(key),
            is_feed_stalled: pong.is_feed_stalled,
            playlist: pong.playlist,
        };
        self.pongs.iter().map(build_report).collect()
    }

    /// Returns the other origins' feed states, those with the feed first. It omits an origin whose
    /// newest chunk is `own_newest_chunk` and that has not reported a stall yet.
    pub fn list_feed_states(&self, now: Instant, own_newest_chunk: u32) -> Vec<OriginFeedState> {
        let mut states: Vec<_> = (self.pongs.iter())
            .filter(|(_, pong)| get_pong_age(now, pong) < FEED_STATE_LIFETIME)
            .filter(|(_, pong)| pong.is_feed_stalled || pong.newest_chunk != own_newest_chunk)
            .map(|(key, pong)| OriginFeedState::new(key, !pong.is_feed_stalled))
            .collect();
        states.sort_by_key(|state| !state.has_feed);
        states.truncate(MAX_FEED_STATE_COUNT);
        states
    }

    fn iter_pongs(&self, now: Instant) -> impl Iterator<Item = &Pong> {
        self.pongs.values().filter(move |pong| get_pong_age(now, pong) < PONG_LIFETIME)
    }
}

fn get_pong_age(now: Instant, pong: &Pong) -> Duration {
    now - (Instant::ZERO + pong.ping_sent_at)
}

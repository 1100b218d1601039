//! The claims and revocations that one origin or publisher knows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};

use super::{AccessSecret, Claim, Claims, LedgerUpdate, MAX_CLAIM_COUNT, Refusal, TokenUse};
use crate::Duration;
use crate::session::TokenId;

/// Beyond this many tokens the oldest record is dropped, and its device claims the token again.
pub(super) const MAX_RECORD_COUNT: usize = 2_000_000;
/// A claim's time is limited to this far ahead of the origin's clock, so that a later one wins.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

/// A device that started at most this long ago is later than a claim from the origin's future.
const RECENT_START_AGE: Duration = Duration::from_secs(10);

/// A claim's age omits its time in transit, which is assumed to be less than this.
const MAX_CLAIM_DELAY: Duration = Duration::from_millis(500);

/// The decision on one device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// The ledger has no claim of the device.
    Unclaimed,
    /// The device has the latest claim.
    Admitted,
    /// The device must get no media.
    Refused(Refusal),
}

/// The size of a [`TokenLedger`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenStatus {
    /// Tokens with a claim.
    pub claimed_count: usize,
    /// Revoked tokens.
    pub revoked_count: usize,
    /// Equal at servers that have the same revoked tokens.
    pub revoked_checksum: u32,
    /// Times that a token has passed from one device to another.
    pub takeover_count: u64,
}

#[derive(Debug, Default)]
struct Record {
    claims: Claims,
    /// The record's key in the change log, if it is there.
    version: Option<u64>,
    /// When this server learned of the holder, by its own Unix time.
    holder_known_at: Duration,
}

/// The claims and revocations that one origin or publisher knows.
#[derive(Debug, Default)]
pub struct TokenLedger {
    records: BTreeMap<TokenId, Record>,
    insertion_order: VecDeque<TokenId>,
    /// The records to replicate, each once, by the version of its last change.
    change_log: BTreeMap<u64, TokenId>,
    next_version: u64,
    revoked: BTreeSet<TokenId>,
    revocation_log: Vec<TokenId>,
    /// The wrapping sum of the revoked identifiers, which are hashes.
    checksum: u64,
    takeover_count: u64,
    access_secret: Option<AccessSecret>,
}

impl TokenLedger {
    /// Creates an empty ledger. Only a publisher starts with the `access_secret`.
    pub(crate) fn new(access_secret: Option<AccessSecret>) -> Self {
        Self { access_secret, ..Self::default() }
    }

    /// Returns the secret of the keys in HTTP URLs, once another server has sent it.
    pub fn get_access_secret(&self) -> Option<AccessSecret> {
        self.access_secret
    }

    /// Returns the decision on a device.
    pub fn get_admission(&self, (token, device): TokenUse) -> Admission {
        let claims = self.list_claims(token);
        match claims.iter().position(|claim| claim.device == device) {
            _ if self.revoked.contains(&token) => Admission::Refused(Refusal::Revoked),
            None => Admission::Unclaimed,
            Some(0) => Admission::Admitted,
            Some(_) => Admission::Refused(Refusal::Displaced),
        }
    }

    /// Returns `claim`, with a time after the holder's if this server knew the holder at
    /// `started_at`. That is the claimant's start by this server's Unix time, so no other clock counts.
    pub fn order_claim(&self, token: TokenId, claim: Claim, started_at: Duration) -> Claim {
        let holder = (self.records.get(&token))
            .filter(|record| record.holder_known_at + MAX_CLAIM_DELAY < started_at)
            .and_then(|record| record.claims.first());
        let min_time_ms = holder.map_or(0, |holder| holder.time_ms.saturating_add(1));
        Claim { time_ms: claim.time_ms.max(min_time_ms), ..claim }
    }

    /// Records the `claim` of a device that has presented `token` to this origin at `unix_time`.
    /// A repeated claim keeps its time.
    pub fn claim_token(
        &mut self,
        unix_time: Duration,
        token: TokenId,
        claim: Claim,
    ) -> Result<(), Refusal> {
        let claims = self.list_claims(token);
        if claims.iter().all(|other| other.device != claim.device) {
            let holder_time_ms = claims.first().map_or(0, |holder| holder.time_ms);
            let time_ms = adjust_claim_time(unix_time, holder_time_ms, claim.time_ms);
            self.merge_claims(unix_time, token, &[Claim { time_ms, ..claim }]);
        }
        // Logging an unchanged record lets a new publisher get the active tokens first.
        self.log_record(token);
        match self.get_admission((token, claim.device)) {
            Admission::Admitted => Ok(()),
            Admission::Refused(refusal) => Err(refusal),
            Admission::Unclaimed => Err(Refusal::Displaced),
        }
    }

    /// Returns the claims to `token`, the holder's first.
    pub fn list_claims(&self, token: TokenId) -> &[Claim] {
        self.records.get(&token).map_or(&[], |record| &record.claims)
    }

    /// Puts `device` in the place of the holder of `token`, so that any later claim still wins.
    pub fn replace_holder(&mut self, unix_time: Duration, (token, device): TokenUse) {
        let Some(holder) = self.list_claims(token).first() else { return };
        let claim = Claim { time_ms: holder.time_ms.saturating_add(1), device };
        self.merge_claims(unix_time, token, &[claim]);
        self.log_record(token);
    }

    /// Refuses every device with `token` from now on.
    pub fn revoke_token(&mut self, token: TokenId) {
        if self.revoked.insert(token) {
            self.revocation_log.push(token);
            self.checksum = self.checksum.wrapping_add(u64::from_be_bytes(token.0));
        }
    }

    /// Returns an error if `token` is revoked.
    pub fn check_revocation(&self, token: TokenId) -> Result<(), Refusal> {
        if self.revoked.contains(&token) { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// Returns the revoked tokens. The list only grows, at its end.
    pub fn list_revocations(&self) -> &[TokenId] {
        &self.revocation_log
    }

    /// Returns the counts for the node's status.
    pub fn get_status(&self) -> TokenStatus {
        TokenStatus {
            claimed_count: self.records.len(),
            revoked_count: self.revoked.len(),
            revoked_checksum: self.checksum as u32,
            takeover_count: self.takeover_count,
        }
    }

    /// Merges `update`. With `is_publisher`, it logs the tokens that several devices have claimed,
    /// unless both sides knew that already. No other origin needs a token's only claim.
    pub(crate) fn merge_update(
        &mut self,
        unix_time: Duration,
        update: &LedgerUpdate,
        is_publisher: bool,
    ) {
        self.access_secret = self.access_secret.or(update.access_secret);
        update.revocations.iter().for_each(|&token| self.revoke_token(token));
        for (token, claims) in &update.records {
            let previous = self.merge_claims(unix_time, *token, claims);
            let merged = &self.records[token].claims;
            if is_publisher && merged.len() > 1 && (*merged != previous || merged != claims) {
                self.log_record(*token);
            }
        }
    }

    pub(crate) fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn get_next_version(&self) -> u64 {
        self.next_version
    }

    pub(super) fn iter_changes(
        &self,
        versions: impl RangeBounds<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, TokenId, &Claims)> {
        (self.change_log.range(versions))
            .map(|(&version, token)| (version, *token, &self.records[token].claims))
    }

    /// Returns the claims before the merge. It keeps the latest time of each device, because an
    /// origin with a slow clock lowers the times that it records.
    fn merge_claims(&mut self, unix_time: Duration, token: TokenId, received: &[Claim]) -> Claims {
        if !self.records.contains_key(&token) {
            self.evict_excess_record();
            self.insertion_order.push_back(token);
        }
        let Record { claims, holder_known_at, .. } = self.records.entry(token).or_default();
        let mut merged = [claims, received].concat();
        merged.sort_unstable_by_key(|claim| (claim.device, Reverse(claim.time_ms)));
        merged.dedup_by_key(|claim| claim.device);
        merged.sort_unstable_by(|left, right| right.cmp(left));
        merged.truncate(MAX_CLAIM_COUNT);
        let is_takeover = claims.first().is_some_and(|holder| holder.device != merged[0].device);
        self.takeover_count += u64::from(is_takeover);
        if is_takeover || claims.is_empty() {
            *holder_known_at = unix_time;
        }
        std::mem::replace(claims, Claims::from_slice(&merged))
    }

    fn evict_excess_record(&mut self) {
        if self.records.len() >= MAX_RECORD_COUNT
            && let Some(token) = self.insertion_order.pop_front()
            && let Some(version) = self.records.remove(&token).and_then(|record| record.version)
        {
            self.change_log.remove(&version);
        }
    }

    fn log_record(&mut self, token: TokenId) {
        let Some(record) = self.records.get_mut(&token) else { return };
        if let Some(version) = record.version.replace(self.next_version) {
            self.change_log.remove(&version);
        }
        self.change_log.insert(self.next_version, token);
        self.next_version += 1;
    }
}

/// Returns the time to record for a new device's claim of `time_ms`. A `holder_time_ms` in the future
/// of `unix_time` shows that a clock is or was wrong, and then serves as a logical clock.
fn adjust_claim_time(unix_time: Duration, holder_time_ms: u64, time_ms: u64) -> u64 {
    let max_time_ms = (unix_time + MAX_CLOCK_SKEW).as_millis();
    let is_recent = ((unix_time - RECENT_START_AGE).as_millis()..=max_time_ms).contains(&time_ms);
    match holder_time_ms > max_time_ms {
        false => time_ms.min(max_time_ms),
        true if is_recent => holder_time_ms.saturating_add(1),
        true => time_ms.min(holder_time_ms.saturating_add(1)),
    }
}

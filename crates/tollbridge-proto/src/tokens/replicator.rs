//! Sends a ledger's logs over one session between two servers, by stop-and-wait.

use std::collections::VecDeque;

use super::{Claim, LedgerUpdate, MAX_QUERY_COUNT, TokenLedger};
use crate::session::TokenId;
use crate::{Duration, Instant};

/// Leaves room in a session's outbox for the feed's messages.
pub(super) const MAX_UPDATE_BYTES: usize = 640;
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(500);

/// The sender's cursors. Queries go before revocations, and those before claims. Of the last two, the
/// changes since the start of the session go first, and then the earlier ones from the newest, so that
/// no backlog delays a change.
#[derive(Debug)]
pub struct Replicator {
    /// The indices of the revocations that have been sent.
    sent_revocations: std::ops::Range<usize>,
    /// The versions of the change log that have been sent.
    sent_versions: std::ops::Range<u64>,
    /// What the receiver was last told. It assumes true.
    has_more_revocations: bool,
    has_sent_secret: bool,
    /// The tokens to ask the receiver about.
    queries: VecDeque<TokenId>,
    sequence: u32,
    /// The unacknowledged update, and the time of its next transmission.
    pending: Option<(LedgerUpdate, Instant)>,
}

impl Replicator {
    pub fn new(ledger: &TokenLedger) -> Self {
        let (version, count) = (ledger.get_next_version(), ledger.list_revocations().len());
        Self {
            sent_revocations: count..count,
            has_more_revocations: true,
            sent_versions: version..version,
            has_sent_secret: false,
            queries: VecDeque::new(),
            sequence: 0,
            pending: None,
        }
    }

    /// Asks the receiver whether `token` is revoked.
    pub fn add_query(&mut self, token: TokenId) {
        self.queries.push_back(token);
    }

    /// Returns the update to send at `now`.
    pub fn poll_update(&mut self, now: Instant, ledger: &TokenLedger) -> Option<LedgerUpdate> {
        if self.pending.is_none() {
            self.pending = Some((self.build_update(ledger)?, now));
        }
        let (update, send_at) = self.pending.as_mut().filter(|(_, send_at)| now >= *send_at)?;
        *send_at = now + RETRANSMIT_INTERVAL;
        Some(update.clone())
    }

    /// Returns the queries of the acknowledged update. A receiver whose `checksum` equals that of
    /// `ledger` needs none of its revocations.
    pub fn handle_acknowledgement(
        &mut self,
        ledger: &TokenLedger,
        sequence: u32,
        checksum: u64,
    ) -> Vec<TokenId> {
        if checksum == ledger.get_checksum() {
            self.sent_revocations = 0..ledger.list_revocations().len();
        }
        let acknowledged = self.pending.take_if(|(update, _)| update.sequence == sequence);
        acknowledged.map(|(update, _)| update.queries).unwrap_or_default()
    }

    fn build_update(&mut self, ledger: &TokenLedger) -> Option<LedgerUpdate> {
        let (log, sent) = (ledger.list_revocations(), self.sent_revocations.clone());
        let queries: Vec<_> =
            self.queries.drain(..self.queries.len().min(MAX_QUERY_COUNT)).collect();
        let max_count = MAX_UPDATE_BYTES / size_of::<TokenId>() - queries.len();
        let end = log.len().min(sent.end + max_count);
        let start = sent.start.saturating_sub(max_count - (end - sent.end));
        let revocations = [&log[start..sent.start], &log[sent.end..end]].concat();
        self.sent_revocations = start..end;
        let has_more_revocations = end - start < log.len();

        let mut byte_count = size_of_val(&revocations[..]) + size_of_val(&queries[..]);
        let mut records = Vec::new();
        let sent = &mut self.sent_versions;
        let earlier_changes = ledger.iter_changes(..sent.start).rev();
        for (version, token, claims) in ledger.iter_changes(sent.end..).chain(earlier_changes) {
            byte_count += size_of::<TokenId>() + claims.len() * size_of::<Claim>();
            if byte_count > MAX_UPDATE_BYTES {
                break;
            }
            *sent = sent.start.min(version)..sent.end.max(version + 1);
            records.push((token, claims.clone()));
        }
        let had_more = std::mem::replace(&mut self.has_more_revocations, has_more_revocations);
        let access_secret = ledger.get_access_secret().filter(|_| !self.has_sent_secret);
        self.has_sent_secret |= access_secret.is_some();
        (byte_count > 0 || had_more || access_secret.is_some()).then(|| {
            self.sequence = self.sequence.wrapping_add(1);
            LedgerUpdate {
                sequence: self.sequence,
                revocations,
                has_more_revocations,
                queries,
                records,
                access_secret,
            }
        })
    }
}

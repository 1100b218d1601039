//! Sends a ledger's logs over one session between an origin and a publisher, by stop-and-wait.

use super::{Claim, LedgerUpdate, TokenLedger};
use crate::session::TokenId;
use crate::{Duration, Instant};

/// Leaves room in a session's outbox for the feed's messages.
pub(super) const MAX_UPDATE_BYTES: usize = 640;
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(500);

/// The sender's cursors. Revocations go first, then the changes since the start of the session, and
/// then the earlier ones from the newest, so that no backlog delays a takeover.
#[derive(Debug)]
pub struct Replicator {
    sent_revocation_count: usize,
    /// The versions of the change log that have been sent.
    sent_versions: std::ops::Range<u64>,
    sequence: u32,
    /// The unacknowledged update, and the time of its next transmission.
    pending: Option<(LedgerUpdate, Instant)>,
}

impl Replicator {
    pub fn new(ledger: &TokenLedger) -> Self {
        let version = ledger.get_next_version();
        Self {
            sent_revocation_count: 0,
            sent_versions: version..version,
            sequence: 0,
            pending: None,
        }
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

    pub fn handle_acknowledgement(&mut self, sequence: u32) {
        self.pending.take_if(|(update, _)| update.sequence == sequence);
    }

    fn build_update(&mut self, ledger: &TokenLedger) -> Option<LedgerUpdate> {
        let unsent = &ledger.list_revocations()[self.sent_revocation_count..];
        let revocations = &unsent[..unsent.len().min(MAX_UPDATE_BYTES / size_of::<TokenId>())];
        self.sent_revocation_count += revocations.len();

        let (mut byte_count, mut records) = (size_of_val(revocations), Vec::new());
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
        (byte_count > 0).then(|| {
            self.sequence = self.sequence.wrapping_add(1);
            LedgerUpdate { sequence: self.sequence, revocations: revocations.to_vec(), records }
        })
    }
}

//! What a viewer remembers of its former suppliers. The records belong to public keys, so neither
//! a revocation nor a new session resets them.

use crate::session::{PublicKey, SessionId};
use crate::{Duration, Instant};

/// The time over which a recorded delivery ratio returns to 1.
const RECORD_DURATION: Duration = Duration::from_secs(60);
/// Bounds the memory and the time of a search. The record that expires first makes room.
const MAX_RECORD_COUNT: usize = 128;

/// The holder of a record: its session while that is open, and afterwards its key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Subject {
    Session(SessionId),
    Key(PublicKey),
}

#[derive(Debug, Clone, Copy)]
struct Record {
    subject: Subject,
    stripe: u8,
    delivery_ratio: f32,
    backoff_end: Instant,
    expires_at: Instant,
}

/// The last delivery ratio and the backoff of each supplier and stripe.
#[derive(Debug, Default)]
pub struct SupplierHistory {
    records: Vec<Record>,
}

impl SupplierHistory {
    /// Returns the delivery ratio with which a new subscription to `stripe` at `id` starts.
    pub fn get_delivery_ratio(&self, now: Instant, id: SessionId, stripe: usize) -> f32 {
        self.find_record(now, id, stripe).map_or(1.0, |record| {
            let weight = (record.expires_at - now).as_secs_f64() / RECORD_DURATION.as_secs_f64();
            1.0 - weight as f32 * (1.0 - record.delivery_ratio)
        })
    }

    /// Returns whether `id` must get no bid for `stripe`.
    pub fn is_backed_off(&self, now: Instant, id: SessionId, stripe: usize) -> bool {
        self.find_record(now, id, stripe).is_some_and(|record| now < record.backoff_end)
    }

    /// Keeps bids for `stripe` away from `id` for `duration`.
    pub fn start_backoff(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        duration: Duration,
    ) {
        let record = self.find_or_insert(now, id, stripe);
        record.backoff_end = record.backoff_end.max(now + duration);
        record.expires_at = record.expires_at.max(record.backoff_end);
    }

    /// Makes every backoff for `stripe` end at `max_end` or earlier.
    pub fn limit_backoffs(&mut self, stripe: usize, max_end: Instant) {
        for record in self.records.iter_mut().filter(|record| usize::from(record.stripe) == stripe)
        {
            record.backoff_end = record.backoff_end.min(max_end);
        }
    }

    /// Records the delivery ratio with which the subscription to `stripe` at `id` has ended.
    pub fn record_delivery_ratio(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        ratio: f32,
    ) {
        let record = self.find_or_insert(now, id, stripe);
        (record.delivery_ratio, record.expires_at) = (ratio, now + RECORD_DURATION);
    }

    /// Applies the records of `key` to its new session `id`.
    pub fn open_session(&mut self, id: SessionId, key: PublicKey) {
        self.replace_subject(Subject::Key(key), Subject::Session(id));
    }

    /// Keeps the records of the session `id`, whose identifier may be reused, for its `key`.
    pub fn close_session(&mut self, id: SessionId, key: PublicKey) {
        self.replace_subject(Subject::Session(id), Subject::Key(key));
    }

    fn replace_subject(&mut self, old: Subject, new: Subject) {
        for record in self.records.iter_mut().filter(|record| record.subject == old) {
            record.subject = new;
        }
    }

    fn find_index(&self, id: SessionId, stripe: usize) -> Option<usize> {
        self.records.iter().position(|record| {
            usize::from(record.stripe) == stripe && record.subject == Subject::Session(id)
        })
    }

    fn find_record(&self, now: Instant, id: SessionId, stripe: usize) -> Option<&Record> {
        Some(&self.records[self.find_index(id, stripe)?]).filter(|record| now < record.expires_at)
    }

    fn find_or_insert(&mut self, now: Instant, id: SessionId, stripe: usize) -> &mut Record {
        self.records.retain(|record| now < record.expires_at);
        let index = self.find_index(id, stripe).unwrap_or_else(|| {
            if self.records.len() == MAX_RECORD_COUNT {
                self.records.sort_by_key(|record| std::cmp::Reverse(record.expires_at));
                self.records.pop();
            }
            self.records.push(Record {
                subject: Subject::Session(id),
                stripe: stripe as u8,
                delivery_ratio: 1.0,
                backoff_end: now,
                expires_at: now,
            });
            self.records.len() - 1
        });
        &mut self.records[index]
    }
}

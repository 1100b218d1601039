//! Collapses the requests for one name, so that an update's work and the memory of the bodies grow
//! with the names and not with the clients.

use std::collections::BTreeMap;

use axum::body::Bytes;
use tokio::sync::watch;
use tollbridge_proto::http::{CachePolicy, Catalog, Lookup, ResourceName};
use tollbridge_proto::{Duration, Instant, StandardSuite};

/// How long a body is kept for further requests, if it never changes and otherwise.
const IMMUTABLE_LIFETIME: Duration = Duration::from_secs(4);
const MUTABLE_LIFETIME: Duration = Duration::from_millis(50);

/// The state of one name.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Answer {
    Pending,
    Ready(Bytes),
    Absent,
}

struct Entry {
    answer: watch::Sender<Answer>,
    /// It does not apply to a pending answer.
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct ResponseTable {
    entries: BTreeMap<ResourceName, Entry>,
}

impl ResponseTable {
    /// Returns the answer for `name`, which changes once if it is pending.
    pub fn look_up(
        &mut self,
        now: Instant,
        catalog: &Catalog<StandardSuite>,
        name: ResourceName,
    ) -> watch::Receiver<Answer> {
        if let Some(entry) = self.entries.get(&name).filter(|entry| entry.is_current(now)) {
            return entry.answer.subscribe();
        }
        let (answer, receiver) = watch::channel(Answer::Pending);
        let mut entry = Entry { answer, expires_at: now };
        entry.update_answer(now, catalog, &name);
        if entry.is_current(now) {
            self.entries.insert(name, entry);
        }
        receiver
    }

    /// Answers the requests that `catalog` can answer now, and returns whether any still waits.
    pub fn complete_requests(&mut self, now: Instant, catalog: &Catalog<StandardSuite>) -> bool {
        self.entries.retain(|name, entry| {
            if entry.is_pending() {
                entry.update_answer(now, catalog, name);
            }
            entry.is_current(now)
        });
        self.entries.values().any(Entry::is_pending)
    }
}

impl Entry {
    fn is_pending(&self) -> bool {
        *self.answer.borrow() == Answer::Pending && !self.answer.is_closed()
    }

    fn is_current(&self, now: Instant) -> bool {
        self.is_pending() || now < self.expires_at
    }

    fn update_answer(
        &mut self,
        now: Instant,
        catalog: &Catalog<StandardSuite>,
        name: &ResourceName,
    ) {
        let (answer, lifetime) = match (catalog.look_up(now, name), name.get_cache_policy()) {
            (Lookup::Pending { .. }, _) => return,
            (Lookup::Absent, _) => (Answer::Absent, Duration::ZERO),
            (Lookup::Ready(body), policy) => {
                let lifetime = match policy {
                    CachePolicy::Immutable => IMMUTABLE_LIFETIME,
                    CachePolicy::OneSecond => MUTABLE_LIFETIME,
                    CachePolicy::NoStore => Duration::ZERO,
                };
                (Answer::Ready(body.into()), lifetime)
            }
        };
        self.answer.send_replace(answer);
        self.expires_at = now + lifetime;
    }
}

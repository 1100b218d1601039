//! The requests in flight, and the failures of their sources.

use std::collections::VecDeque;

use crate::http::{HttpCommand, HttpSource, HttpSources, RequestId, ResourceName, SegmentRange};
use crate::{Duration, Instant};

/// The wait after a source's second failure in a row. It doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// After a failure of the CDN, a viewer without another path uses the origins for this long.
const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(32);
/// A name that was not found is not requested again for this long.
const ABSENCE_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
pub struct Request {
    pub id: RequestId,
    pub source: HttpSource,
    pub name: ResourceName,
    pub sent_at: Instant,
    pub expires_at: Instant,
}

impl Request {
    pub fn is_base(&self) -> bool {
        self.name.has_media() && !self.is_enhancement()
    }

    pub fn is_enhancement(&self) -> bool {
        self.name.has_enhancements()
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct SourceHealth {
    /// Failures since the last verified media, or the last state if no media has failed.
    failure_count: u32,
    has_media_failed: bool,
    /// Whether a request has timed out, which leaves no time to try this source again first.
    has_timed_out: bool,
    failed_at: Option<Instant>,
    retry_at: Option<Instant>,
}

impl SourceHealth {
    fn get_backoff(&self, min: Duration, max: Duration) -> Duration {
        (min * (1 << self.failure_count.saturating_sub(1).min(16))).min(max)
    }
}

#[derive(Debug, Default)]
pub struct RequestTable {
    requests: Vec<Request>,
    commands: VecDeque<HttpCommand>,
    next_id: u32,
    /// By source.
    health: [SourceHealth; 2],
    /// The names that were not found, and until when that holds.
    absent: Vec<(SegmentRange, Instant)>,
}

impl RequestTable {
    pub fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    pub fn poll_command(&mut self) -> Option<HttpCommand> {
        self.commands.pop_front()
    }

    pub fn send_request(
        &mut self,
        now: Instant,
        source: HttpSource,
        name: ResourceName,
        timeout: Duration,
    ) {
        let id = RequestId(self.next_id);
        self.next_id = self.next_id.wrapping_add(1);
        tracing::debug!(%name, ?source, "fetch");
        self.requests.push(Request { id, source, name, sent_at: now, expires_at: now + timeout });
        self.commands.push_back(HttpCommand::Fetch { id, source, name });
    }

    /// Removes the request that has been answered.
    pub fn take_request(&mut self, id: RequestId) -> Option<Request> {
        let index = self.requests.iter().position(|request| request.id == id)?;
        Some(self.requests.remove(index))
    }

    /// Cancels and returns the requests that match `is_cancelled`.
    pub fn cancel_requests(&mut self, is_cancelled: impl Fn(&Request) -> bool) -> Vec<Request> {
        let cancelled: Vec<_> =
            self.requests.extract_if(.., |request| is_cancelled(request)).collect();
        self.commands
            .extend(cancelled.iter().map(|request| HttpCommand::Cancel { id: request.id }));
        cancelled
    }

    pub fn record_success(&mut self, request: &Request) {
        let health = &mut self.health[request.source as usize];
        health.has_timed_out = false;
        if request.name.has_media() || !health.has_media_failed {
            *health = SourceHealth { failed_at: health.failed_at, ..SourceHealth::default() };
        }
    }

    /// Moves to another server, and backs off. Requests that were in flight together count once.
    pub fn record_failure(&mut self, now: Instant, request: &Request, retry_after: Duration) {
        tracing::debug!(name = %request.name, source = ?request.source, "fetch failed");
        let health = &mut self.health[request.source as usize];
        if health.failed_at.is_some_and(|failed_at| request.sent_at < failed_at) {
            return;
        }
        let backoff = match health.failure_count {
            0 => Duration::ZERO,
            _ => health.get_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        health.failure_count = health.failure_count.saturating_add(1);
        health.has_media_failed |= request.name.has_media();
        health.has_timed_out |= request.expires_at <= now;
        health.failed_at = Some(now);
        health.retry_at = Some(now + backoff.max(retry_after.min(MAX_AVOIDANCE)));
        self.change_server(request.source);
    }

    pub fn change_server(&mut self, source: HttpSource) {
        self.commands.push_back(HttpCommand::ChangeServer { source });
    }

    pub fn get_failure_count(&self, source: HttpSource) -> u32 {
        self.health[source as usize].failure_count
    }

    /// Returns the sources for media and for the state: the CDN, unless it has failed and an origin
    /// may be used. After a timeout, only the state tries the CDN again, since media would be late.
    pub fn select_sources(&self, now: Instant, usable: HttpSources) -> Option<[HttpSource; 2]> {
        let [cdn, origin] = self.health;
        let is_ready = |health: SourceHealth| health.retry_at.is_none_or(|time| time <= now);
        let is_cdn_ready = usable.has_cdn && is_ready(cdn);
        if !(usable.has_origin && is_ready(origin)) {
            return is_cdn_ready.then_some([HttpSource::Cdn; 2]);
        }
        let is_cdn_worse =
            cdn.failure_count > origin.failure_count.max(u32::from(!cdn.has_timed_out));
        let is_failure_recent = (cdn.failed_at)
            .is_some_and(|time| now - time < cdn.get_backoff(MIN_AVOIDANCE, MAX_AVOIDANCE));
        Some(match is_cdn_worse {
            _ if !is_cdn_ready => [HttpSource::Origin; 2],
            true if is_failure_recent => [HttpSource::Origin; 2],
            true if cdn.has_timed_out => [HttpSource::Origin, HttpSource::Cdn],
            _ => [HttpSource::Cdn; 2],
        })
    }

    pub fn record_absence(&mut self, now: Instant, range: SegmentRange) {
        self.absent.retain(|(_, until)| now < *until);
        self.absent.push((range, now + ABSENCE_DURATION));
    }

    pub fn is_absent(&self, now: Instant, range: &SegmentRange) -> bool {
        self.absent.iter().any(|(absent, until)| absent == range && now < *until)
    }
}

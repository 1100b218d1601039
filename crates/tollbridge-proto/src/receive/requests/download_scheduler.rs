//! Tracks each incomplete segment, and requests it from any holder once it is overdue.

use smallvec::SmallVec;

use super::base_pull::{self, BasePull};
use super::request_backoff::RequestBackoff;
use crate::allocation::{Supplier, value};
use crate::delivery::StripePlan;
use crate::parameters::Deadlines;
use crate::session::SessionId;
use crate::stream::{MAX_BLOCK_BYTES, SegmentStore, StreamCrypto};
use crate::wire::{Demand, Message};
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant};

/// The longest gap between two blocks of a transfer: several blocks on the slowest uplink.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(130);
/// What a congestion window at the source adds to that gap: about one long round trip.
const WINDOW_STALL_TIMEOUT: Duration = Duration::from_millis(150);
/// A holder gets no request for an enhancement segment that its congestion window would pass later
/// than this. Further requests would delay its pushes, which causes more requests.
const MAX_WINDOW_TIME: Duration = Duration::from_millis(450);
/// The wait for reordered blocks after the last block.
const REORDER_TIMEOUT: Duration = Duration::from_millis(10);
/// A declined segment waits this long, times the square of its failures, for the next request.
const RETRY_UNIT: Duration = Duration::from_millis(10);
/// A base segment that exists is requested again after at most one part in this many of its slack.
const BASE_RETRY_SLACK_DIVISOR: u64 = 6;
/// The delay that one unit of a holder's price is worth, in milliseconds.
const DELAY_MS_PER_PRICE: f32 = 0.1;
/// A repair of at most this many blocks costs so little that it is hedged on every layer.
const MAX_SMALL_REPAIR_BLOCK_COUNT: u32 = 4;
/// The least time between two requests for such a repair.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Clone)]
struct Download {
    chunk: u32,
    stripe: u8,
    /// The neighbour that is sending the segment or has been asked for it.
    source: Option<SessionId>,
    /// When the source first sent a block or was first asked.
    started_at: Instant,
    /// When the unanswered request left.
    requested_at: Option<Instant>,
    /// When the source counts as finished, or without one, when the next may be asked.
    deadline: Instant,
    /// The share of the receive window that the request holds.
    window_bytes: u64,
    /// The part of it that has not arrived.
    pending_bytes: u64,
    /// For a request of a [`BasePull`], the part of `pending_bytes` that counts toward the window.
    burst_bytes: Option<u64>,
    has_blocks: bool,
    /// The round trip to the source, if the request is for a small repair.
    repair_round_trip: Option<Duration>,
    /// Whether a holder has declined for lack of uplink.
    has_busy_holder: bool,
    /// Whether the request replaces a push that the parent still owes.
    is_push_overdue: bool,
    /// Whether the credit covered the segment at its last request.
    has_credit: bool,
    /// The sources that have failed.
    tried: SmallVec<[SessionId; 4]>,
}

/// What a block or a decline reveals.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Answer {
    /// The time since the request, if this is the first answer to it.
    pub round_trip: Option<Duration>,
    /// Whether another holder has a segment that the parent should have pushed.
    pub is_parent_late: bool,
}

/// A request to the neighbour `id` for the segment of `demand` in `chunk`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Request {
    pub id: SessionId,
    pub demand: Demand,
    pub chunk: u32,
    /// The mask of the missing blocks, or 0 for the whole segment.
    pub blocks: u64,
}

impl Request {
    pub fn to_message(self) -> Message<'static> {
        Message::Request { demand: self.demand, chunk: self.chunk, blocks: self.blocks }
    }
}

/// The result of one round of scheduling.
#[derive(Debug, Default)]
pub struct Schedule {
    pub requests: SmallVec<[Request; 4]>,
    /// The neighbours that did not answer, each with the time of the request.
    pub timeouts: SmallVec<[(SessionId, Instant); 2]>,
    /// The lowest stripe that waits for the receive window.
    pub blocked_stripe: Option<usize>,
    /// The blocks that are requested again from the source that has sent the rest.
    pub lost_block_count: u32,
}

/// The state of a viewer's own link, as far as it affects requests.
#[derive(Debug, Clone, Copy, Default)]
pub struct LinkState {
    /// The time for which the link may have delayed every answer. It counts toward no deadline.
    pub answer_lag: Duration,
    /// The part of `answer_lag` that delays only requests, and no block that is already being sent.
    pub uplink_lag: Duration,
    /// Whether media arrives and neither queue is long. A stopped answer clock then shows a lost
    /// packet, and delays no repair and no hedge.
    pub is_flowing: bool,
    /// The least window for the base layer, which applies even if the receive window is closed.
    pub min_base_window_bytes: Option<u64>,
    /// The holder that is asked first for a base segment, whatever it costs.
    pub base_holder: Option<SessionId>,
    /// The stripes from this index on get no request, because lower ones need the downlink.
    pub end_stripe: Option<usize>,
    /// Whether a downlink that barely holds the base layer fetches a backlog. Its
    /// queue holds little more than one segment and it has no time to idle, so repairs count toward
    /// the window too, and a holder's speed counts more than its price.
    pub is_catching_up: bool,
    /// Present while the viewer finds no base parent.
    pub base_pull: Option<BasePull>,
}

/// The segments that are partly received or requested.
#[derive(Debug)]
pub struct DownloadScheduler {
    downloads: Vec<Download>,
    /// When [`Self::schedule_requests`] has work before its next periodic call.
    schedule_at: Instant,
    /// The smoothed time from a request to the verified segment.
    completion_time: Duration,
    is_window_full: bool,
    link: LinkState,
    backoff: RequestBackoff,
    random: fastrand::Rng,
}

impl DownloadScheduler {
    pub fn new(random: fastrand::Rng) -> Self {
        Self {
            downloads: Vec::new(),
            schedule_at: Instant::NEVER,
            completion_time: Duration::ZERO,
            is_window_full: false,
            link: LinkState::default(),
            backoff: RequestBackoff::default(),
            random,
        }
    }

    /// Returns when [`Self::schedule_requests`] is due. It must also run periodically.
    pub fn poll_timeout(&self) -> Instant {
        let running = self.downloads.iter().filter(|download| {
            self.link.answer_lag == Duration::ZERO
                || (self.link.is_flowing && download.is_awaiting_repair())
        });
        running.map(|download| download.deadline).fold(self.schedule_at, Instant::min)
    }

    pub fn set_link_state(&mut self, link: LinkState) {
        self.link = link;
    }

    /// Returns the neighbours that are sending a segment, or have been asked for one.
    pub fn list_sources(&self) -> SmallVec<[SessionId; 4]> {
        self.downloads.iter().filter_map(|download| download.source).collect()
    }

    /// Returns whether `id` has been asked for the segment, or has sent a part of it.
    pub fn is_source(&self, id: SessionId, chunk: u32, stripe: usize) -> bool {
        self.find_index(chunk, stripe).is_some_and(|index| {
            self.downloads[index].source == Some(id) || self.downloads[index].tried.contains(&id)
        })
    }

    /// Returns the number of base segments of which only a part has arrived.
    pub fn count_partial_base_segments(&self) -> usize {
        self.downloads.iter().filter(|download| download.stripe == 0 && download.has_blocks).count()
    }

    /// Returns the newest chunk of `stripe` that is on its way.
    pub fn get_newest_chunk(&self, stripe: usize) -> Option<u32> {
        let is_active = |download: &&Download| {
            usize::from(download.stripe) == stripe && download.source.is_some()
        };
        self.downloads.iter().filter(is_active).map(|download| download.chunk).max()
    }

    /// Returns the credit to give once another holder sends the overdue `chunk` of `stripe`. It keeps
    /// covering each older base segment that nobody is sending, since the parent may be the only
    /// neighbour that will hold it in time.
    pub fn get_first_owed_chunk(&self, chunk: u32, stripe: usize) -> u32 {
        let is_owed = |download: &&Download| {
            let is_arriving = download.source.is_some() && download.requested_at.is_none();
            stripe == 0 && download.stripe == 0 && download.has_credit && !is_arriving
        };
        let owed_chunks = self.downloads.iter().filter(is_owed).map(|download| download.chunk);
        owed_chunks.fold(chunk.saturating_add(1), u32::min)
    }

    /// Records a block of an incomplete segment, from its parent or from a source.
    pub fn record_block(
        &mut self,
        now: Instant,
        id: SessionId,
        (chunk, stripe): (u32, usize),
        (is_parent, remaining_bytes): (bool, u64),
    ) -> Answer {
        if self.is_window_full && stripe == 0 {
            self.schedule_at = now;
        }
        let download = self.find_or_insert(now, chunk, stripe);
        if download.source != Some(id) {
            // A source that has failed once must not hold the segment up again.
            if download.tried.contains(&id) {
                return Answer::default();
            }
            download.tried.extend(download.source.replace(id).filter(|_| download.has_blocks));
            (download.started_at, download.requested_at) = (now, None);
        }
        download.has_blocks = true;
        download.pending_bytes = remaining_bytes;
        download.deadline =
            now + if remaining_bytes == 0 { REORDER_TIMEOUT } else { BLOCK_TIMEOUT };
        let answer = Answer {
            round_trip: download.requested_at.take().map(|requested_at| now - requested_at),
            is_parent_late: !is_parent && std::mem::take(&mut download.is_push_overdue),
        };
        if answer.round_trip.is_some() {
            self.backoff.record_success(id, stripe);
        }
        answer
    }

    /// Extends the wait for the next block of a segment, whose source has a congestion window.
    pub fn allow_window_stall(&mut self, id: SessionId, chunk: u32, stripe: usize) {
        let download = self.find_index(chunk, stripe).map(|index| &mut self.downloads[index]);
        if let Some(download) =
            download.filter(|own| own.source == Some(id) && own.pending_bytes > 0)
        {
            download.deadline += WINDOW_STALL_TIMEOUT;
        }
    }

    /// Forgets a verified segment, and returns the bytes of the receive window that it held.
    pub fn record_segment(&mut self, now: Instant, chunk: u32, stripe: usize) -> u64 {
        let Some(index) = self.find_index(chunk, stripe) else { return 0 };
        let download = self.downloads.swap_remove(index);
        if download.window_bytes > 0 {
            self.completion_time = (self.completion_time * 3 + (now - download.started_at)) / 4;
            if self.is_window_full {
                self.schedule_at = now;
            }
        }
        download.window_bytes
    }

    /// Records that `id` has declined a request. `is_held` proves that the segment exists.
    pub fn record_decline(
        &mut self,
        now: Instant,
        id: SessionId,
        (chunk, stripe): (u32, usize),
        is_held: bool,
    ) -> Answer {
        let download = self.find_index(chunk, stripe).map(|index| &mut self.downloads[index]);
        let Some(download) = download.filter(|download| download.source == Some(id)) else {
            return Answer::default();
        };
        let round_trip = download.requested_at.map(|requested_at| now - requested_at);
        if is_held {
            download.has_busy_holder = true;
            self.backoff.record_failure(now, id, stripe, self.random.f64());
        }
        download.record_failure();
        download.deadline = now + RETRY_UNIT * (download.tried.len() as u64 - 1).pow(2);
        Answer {
            round_trip,
            is_parent_late: is_held && std::mem::take(&mut download.is_push_overdue),
        }
    }

    /// Forgets the unanswered requests to `id`, so that they delay no further one.
    pub fn reset_backoff(&mut self, id: SessionId) {
        self.backoff.remove_neighbour(id);
    }

    pub fn remove_source(&mut self, now: Instant, id: SessionId) {
        self.backoff.remove_neighbour(id);
        for download in &mut self.downloads {
            if download.source == Some(id) {
                download.record_failure();
                download.deadline = now;
            }
            download.tried.retain(|other| *other != id);
        }
    }

    /// Makes each download due whose source `is_lost`. That counts as no failure of the source.
    pub fn restart_downloads(&mut self, is_lost: impl Fn(SessionId) -> bool) {
        for download in self.downloads.iter_mut().filter(|d| d.source.is_some_and(&is_lost)) {
            (download.source, download.requested_at) = (None, None);
            (download.window_bytes, download.deadline) = (0, Instant::NEVER);
        }
    }

    /// Requests what is missing of `plans`, which are in stripe order: the lowest layer first, and
    /// within it the earliest deadline. Whole segments take at most `window_bytes`.
    pub fn schedule_requests<S: StreamCrypto>(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        (store, plans): (&SegmentStore<S>, &[StripePlan]),
        suppliers: &mut [Supplier<'_>],
        window_bytes: Option<u64>,
    ) -> Schedule {
        let mut schedule = Schedule::default();
        self.remove_obsolete_downloads(deadlines, store, plans);
        self.expire_downloads(now, deadlines, &mut schedule);
        self.hedge_downloads(now, deadlines, plans);
        self.limit_base_retry_delays(now - self.link.answer_lag, deadlines, store);
        let counts_repairs = self.link.is_catching_up;
        let mut used_bytes = self.count_used_bytes();
        let is_newest_first = self.link.base_pull.is_some_and(|pull| pull.is_newest_first);
        for (plan, chunk) in list_missing_segments(deadlines, store, plans, is_newest_first) {
            let stripe = plan.need.stripe;
            let window_bytes =
                window_bytes.max(self.link.min_base_window_bytes.filter(|_| stripe == 0));
            let download = self.find_index(chunk, stripe).map(|index| &self.downloads[index]);
            let is_pushed = plan.push.is_some_and(|(first_chunk, _)| chunk >= first_chunk);
            let is_due = match download {
                Some(download) => download.deadline == Instant::NEVER,
                None => is_first_request_due(deadlines, store, plan, chunk, is_pushed),
            };
            if !is_due {
                continue;
            }
            let is_repair = download.is_some_and(|download| download.has_blocks);
            // A few blocks complete a segment, so only a closed window holds them back.
            let fits_window = window_bytes
                .is_some_and(|bytes| (is_repair && !counts_repairs) || used_bytes < bytes);
            if !fits_window || self.link.end_stripe.is_some_and(|end| stripe >= end) {
                schedule.blocked_stripe.get_or_insert(stripe);
                continue;
            }
            let Some(supplier) =
                self.select_source(now, deadlines, (plan, chunk, is_pushed), plans, suppliers)
            else {
                // Credit would now make the parent push the rest of the backlog in one burst.
                if self.link.is_catching_up
                    && plan.parent.is_some_and(|id| self.backoff.is_backed_off(now, id, stripe))
                {
                    schedule.blocked_stripe.get_or_insert(stripe);
                }
                continue;
            };
            let missing = store.get_missing_blocks(chunk, stripe, supplier.id.get_index() as u32);
            let is_pulled = self.get_base_pull(plan, is_pushed).is_some();
            let download = self.find_or_insert(now, chunk, stripe);
            download.has_credit = is_pushed;
            download.burst_bytes = is_pulled.then(|| base_pull::compute_burst_bytes(supplier));
            let block_count = missing.map(|missing| missing.mask.count_ones());
            if download.source.replace(supplier.id) == Some(supplier.id) {
                schedule.lost_block_count += block_count.unwrap_or(0);
            } else {
                download.started_at = now;
                download.is_push_overdue |=
                    is_pushed && download.tried.len() <= usize::from(is_repair);
            }
            download.record_request(now, deadlines, supplier, plan, block_count);
            if missing.is_none() {
                download.window_bytes = plan.need.rate.get_transfer_bytes(CHUNK_DURATION);
                download.pending_bytes = download.window_bytes;
                used_bytes += download.window_bytes;
                supplier.debt += supplier.get_segment_time(plan.need.rate);
            }
            if let Some(missing) = missing.filter(|_| counts_repairs) {
                download.pending_bytes =
                    u64::from(missing.mask.count_ones()) * MAX_BLOCK_BYTES as u64;
                used_bytes += download.pending_bytes;
            }
            let (demand, blocks) =
                (plan.need.get_demand(), missing.map_or(0, |missing| missing.mask));
            schedule.requests.push(Request { id: supplier.id, demand, chunk, blocks });
        }
        (self.schedule_at, self.is_window_full) =
            (Instant::NEVER, schedule.blocked_stripe.is_some());
        schedule
    }

    /// Removes the downloads that are past their playout, complete, or outside `plans`.
    fn remove_obsolete_downloads<S: StreamCrypto>(
        &mut self,
        deadlines: &Deadlines,
        store: &SegmentStore<S>,
        plans: &[StripePlan],
    ) {
        let first_useful_chunk = deadlines.get_first_useful_chunk();
        self.downloads.retain(|download| {
            download.chunk >= first_useful_chunk
                && !store.has_segment(download.chunk, download.stripe.into())
                && plans.iter().any(|plan| plan.need.stripe == usize::from(download.stripe))
        });
    }

    /// Returns the part of the receive window that the downloads hold.
    fn count_used_bytes(&self) -> u64 {
        let is_counted = |download: &&Download| match self.link.is_catching_up {
            true => download.source.is_some() && download.deadline != Instant::NEVER,
            false => download.window_bytes > 0,
        };
        self.downloads
            .iter()
            .filter(is_counted)
            .map(|download| download.pending_bytes.min(download.burst_bytes.unwrap_or(u64::MAX)))
            .sum()
    }

    /// Marks each download whose deadline has passed as due. A source that has stopped sending may
    /// repair its blocks for a third of the horizon, or half in a [`BasePull`]; one that has not
    /// answered has failed.
    fn expire_downloads(&mut self, now: Instant, deadlines: &Deadlines, schedule: &mut Schedule) {
        for download in &mut self.downloads {
            let is_exempt = self.link.is_flowing && download.is_awaiting_repair();
            let now = if is_exempt { now } else { now - self.link.answer_lag };
            let divisor = if download.burst_bytes.is_some() { 2 } else { 3 };
            let is_too_slow = now - download.started_at > deadlines.get_horizon() / divisor;
            let is_arriving = download.source.is_some() && download.requested_at.is_none();
            let uplink_lag = if is_arriving { self.link.uplink_lag } else { Duration::ZERO };
            if now + uplink_lag < download.deadline && !(is_too_slow && is_arriving) {
                continue;
            }
            if let Some((id, requested_at)) = download.source.zip(download.requested_at) {
                schedule.timeouts.push((id, requested_at));
                self.backoff.record_failure(now, id, download.stripe.into(), self.random.f64());
            }
            if download.requested_at.is_some() || is_too_slow {
                download.record_failure();
            }
            download.deadline = Instant::NEVER;
        }
    }

    /// Marks a hedged download as due when its source has used a third of the time that the segment
    /// had left. That is no timeout, and the source's blocks still count.
    fn hedge_downloads(&mut self, now: Instant, deadlines: &Deadlines, plans: &[StripePlan]) {
        let now = if self.link.is_flowing { now } else { now - self.link.answer_lag };
        for download in self.downloads.iter_mut().filter(|download| download.source.is_some()) {
            let stripe = usize::from(download.stripe);
            let slack = deadlines.get_slack(download.chunk);
            let is_late = (now - download.started_at) * 2 > slack
                && plans.iter().any(|plan| plan.is_hedged && plan.need.stripe == stripe);
            if is_late || (self.link.is_flowing && download.is_small_repair_late(now, slack)) {
                download.record_failure();
                download.deadline = Instant::NEVER;
            }
        }
    }

    /// Marks a declined base segment as due when its retry delay would take too much of its slack.
    /// That needs a later base segment in `store`, since the chunk may not exist otherwise.
    fn limit_base_retry_delays<S: StreamCrypto>(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        store: &SegmentStore<S>,
    ) {
        for download in self.downloads.iter_mut().filter(|d| d.stripe == 0 && d.source.is_none()) {
            let max_delay = deadlines.get_slack(download.chunk) / BASE_RETRY_SLACK_DIVISOR;
            if now - download.started_at >= max_delay
                && has_later_segment(deadlines, store, download.chunk, 0)
            {
                download.deadline = Instant::NEVER;
            }
        }
    }

    /// Returns the pull that a segment of `plan` belongs to.
    fn get_base_pull(&self, plan: &StripePlan, is_pushed: bool) -> Option<BasePull> {
        self.link.base_pull.filter(|_| plan.need.stripe == 0 && !is_pushed)
    }

    /// Returns the time that `supplier` takes for the whole segments that it owes the viewer.
    fn compute_pending_time(&self, supplier: &Supplier<'_>) -> Duration {
        let bytes = self.iter_pending(supplier.id).map(|other| other.pending_bytes).sum();
        Bitrate::from_kbps(supplier.advertisement.budget_kbps.into()).get_transfer_time(bytes)
    }

    /// Returns the time that the congestion window of `supplier`, if it has one, needs for the whole
    /// segments that it owes and for one chunk of its pushes. Under loss it passes about one segment
    /// per round trip, whatever the uplink.
    fn compute_window_time(&self, supplier: &Supplier<'_>, plans: &[StripePlan]) -> Duration {
        if !supplier.has_window {
            return Duration::ZERO;
        }
        let pushed_count = plans.iter().filter(|plan| plan.parent == Some(supplier.id)).count();
        supplier.round_trip * (self.iter_pending(supplier.id).count() + pushed_count) as u64
    }

    /// Returns the whole segments that `id` has been asked for.
    fn iter_pending(&self, id: SessionId) -> impl Iterator<Item = &Download> {
        self.downloads.iter().filter(move |own| own.source == Some(id) && own.window_bytes > 0)
    }

    /// Returns the source that is sending the segment, or else the holder that costs least.
    fn select_source<'s, 'a>(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        (plan, chunk, is_pushed): (&StripePlan, u32, bool),
        plans: &[StripePlan],
        suppliers: &'s mut [Supplier<'a>],
    ) -> Option<&'s mut Supplier<'a>> {
        let (need, horizon) = (&plan.need, deadlines.get_horizon());
        let download = self.find_index(chunk, need.stripe).map(|index| &self.downloads[index]);
        let (source, tried) = download.map_or((None, &[][..]), |d| (d.source, &d.tried[..]));
        let (age, slack) = (deadlines.get_age(chunk), deadlines.get_slack(chunk));
        // A hole in an enhancement costs the layer until the next keyframe, so it is worth a request
        // that the queues of this moment would make late. The base layer may have a backlog to order.
        let has_blocks = download.is_some_and(|download| download.has_blocks);
        let is_repair = has_blocks && self.link.is_flowing;
        let is_hole = is_repair || (need.stripe > 0 && (is_pushed || has_blocks));
        // A long queue in the uplink outlasts that moment.
        let max_time =
            if is_hole && self.link.uplink_lag == Duration::ZERO { Duration::MAX } else { slack };
        if let Some(index) = suppliers.iter().position(|supplier| Some(supplier.id) == source)
            && (!is_repair || suppliers[index].round_trip * 2 < slack)
        {
            return Some(&mut suppliers[index]).filter(|source| source.round_trip < max_time);
        }
        // While the window is full, an answer takes as long as the last ones did.
        let min_slack = if self.is_window_full { self.completion_time } else { Duration::ZERO };
        // Near the deadline, the chance of an answer counts and its price does not.
        let urgency = (age.as_secs_f64() / deadlines.playout_delay.as_secs_f64()) as f32;
        // A leaf's first request for a stripe that nobody pushes can go to any idle uplink.
        let prefers_idle =
            need.stripe > 0 && need.subtree_size == 1 && !is_pushed && tried.is_empty();
        let pull = self.get_base_pull(plan, is_pushed);
        // Silence suggests a crash, which only the base layer cannot afford.
        let silence_divisor =
            if need.stripe > 0 || pull.is_some_and(|pull| pull.is_flowing) { 10 } else { 1 };
        // After a decline, a holder with a lower lag is more likely to have the segment. A pull otherwise
        // leaves those holders for the newer chunks, which only they have.
        let lacks_holder = !tried.is_empty() && download.is_some_and(|d| !d.has_busy_holder);
        let lag_weight =
            if pull.is_some() && !lacks_holder { -1.0 } else { tried.len().min(2) as f32 };
        let is_owed = is_pushed && plan.parent_chunks.contains(chunk);
        let mut cheapest: Option<(f32, &mut Supplier<'a>)> = None;
        for supplier in suppliers {
            let is_parent = plan.parent == Some(supplier.id);
            let response_time = supplier.round_trip + supplier.get_segment_time(need.rate);
            let debt_limit = compute_debt_limit(plan, supplier, horizon, is_repair);
            let Some(lag) = supplier.get_lag_within(need, age) else { continue };
            if !(is_parent || (plan.may_pull && supplier.debt < debt_limit))
                || response_time.max(min_slack) > max_time
                || self.backoff.is_backed_off(now, supplier.id, need.stripe)
                || (pull.is_some() && self.compute_pending_time(supplier) >= debt_limit)
            {
                continue;
            }
            let failure_count = tried.iter().filter(|id| **id == supplier.id).count()
                + usize::from(is_parent && is_owed && Some(supplier.id) != source);
            if failure_count == 0 && self.is_asked_first(supplier.id, plan, is_pushed && !is_owed) {
                return Some(supplier);
            }
            let window_time = self.compute_window_time(supplier, plans);
            if window_time > compute_max_window_time(plan, has_blocks, slack) - response_time {
                continue;
            }
            let silence = (supplier.silence - CHUNK_DURATION * 2) / silence_divisor;
            let response_weight = if self.link.is_catching_up || is_hole { 4.0 } else { 0.5 };
            let risk = response_time.scale_by(response_weight)
                + silence
                + window_time
                + horizon / 3 * failure_count as u64;
            let idle_share = supplier.get_idle_share(need, age);
            let cost = if prefers_idle
                && idle_share > 0.0
                && response_time * 3 + window_time < slack
            {
                // This is negative, and is the least in proportion to the share.
                idle_share / self.random.f32().ln()
            } else {
                (risk + supplier.debt).as_millis() as f32
                    + lag_weight * lag.as_millis() as f32
                    + DELAY_MS_PER_PRICE * f32::from(supplier.advertisement.price) * (1.0 - urgency)
                    + 50.0 * self.random.f32()
            };
            if cheapest.as_ref().is_none_or(|(lowest, _)| cost < *lowest) {
                cheapest = Some((cost, supplier));
            }
        }
        cheapest.map(|(_, supplier)| supplier)
    }

    /// Returns whether `id` is asked for a segment of `plan` whatever it costs. The parent has a faster
    /// uplink than a secondary parent that `is_secondary_late`.
    fn is_asked_first(&self, id: SessionId, plan: &StripePlan, is_secondary_late: bool) -> bool {
        (is_secondary_late && plan.parent == Some(id))
            || (plan.need.stripe == 0 && self.link.base_holder == Some(id))
    }

    fn find_index(&self, chunk: u32, stripe: usize) -> Option<usize> {
        self.downloads.iter().rposition(|d| d.chunk == chunk && usize::from(d.stripe) == stripe)
    }

    fn find_or_insert(&mut self, now: Instant, chunk: u32, stripe: usize) -> &mut Download {
        let index = self.find_index(chunk, stripe).unwrap_or_else(|| {
            self.downloads.push(Download {
                chunk,
                stripe: stripe as u8,
                source: None,
                started_at: now,
                requested_at: None,
                deadline: Instant::NEVER,
                window_bytes: 0,
                pending_bytes: 0,
                burst_bytes: None,
                has_blocks: false,
                repair_round_trip: None,
                has_busy_holder: false,
                is_push_overdue: false,
                has_credit: false,
                tried: SmallVec::new(),
            });
            self.downloads.len() - 1
        });
        &mut self.downloads[index]
    }
}

/// Returns the debt up to which `supplier` accepts a request for a segment of `plan`.
fn compute_debt_limit(
    plan: &StripePlan,
    supplier: &Supplier<'_>,
    horizon: Duration,
    is_repair: bool,
) -> Duration {
    let limit =
        value::get_debt_limit(plan.need.value, supplier.advertisement.lowest_value, horizon);
    if is_repair { limit.max(value::get_repair_debt_limit(horizon)) } else { limit }
}

/// Returns the time within which a holder's congestion window must pass a segment of `plan`. The base
/// layer and repairs have no such limit.
fn compute_max_window_time(plan: &StripePlan, has_blocks: bool, slack: Duration) -> Duration {
    if plan.need.stripe == 0 || has_blocks { Duration::MAX } else { slack.min(MAX_WINDOW_TIME) }
}

impl Download {
    /// Records a request to `supplier` for `block_count` blocks, or else for the whole segment.
    fn record_request(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        supplier: &Supplier<'_>,
        plan: &StripePlan,
        block_count: Option<u32>,
    ) {
        self.requested_at = Some(now);
        let (mut timeout, horizon) = (supplier.timeout, deadlines.get_horizon());
        if self.burst_bytes.is_some() {
            timeout += base_pull::compute_queue_time(supplier, plan.need.rate, horizon);
        }
        self.deadline = now + timeout.min(horizon / 2);
        self.repair_round_trip = block_count
            .filter(|&count| count <= MAX_SMALL_REPAIR_BLOCK_COUNT)
            .map(|_| supplier.round_trip.min(supplier.timeout));
    }

    /// Returns whether a part has arrived, and the rest has not been requested.
    fn is_awaiting_repair(&self) -> bool {
        self.has_blocks && self.requested_at.is_none()
    }

    /// Returns whether a small repair is overdue, or has used a third of the time in which another
    /// holder could still be asked.
    fn is_small_repair_late(&self, now: Instant, slack: Duration) -> bool {
        self.requested_at.zip(self.repair_round_trip).is_some_and(|(requested_at, round_trip)| {
            let wait = now - requested_at;
            let max_wait = ((slack - round_trip) / 2).max(MIN_REPAIR_INTERVAL);
            wait > round_trip + CHUNK_DURATION || (wait >= max_wait && slack > round_trip / 2)
        })
    }

    fn record_failure(&mut self) {
        self.tried.extend(self.source.take());
        (self.requested_at, self.window_bytes) = (None, 0);
    }
}

/// Returns whether a segment of which nothing has arrived is overdue.
fn is_first_request_due<S: StreamCrypto>(
    deadlines: &Deadlines,
    store: &SegmentStore<S>,
    plan: &StripePlan,
    chunk: u32,
    is_pushed: bool,
) -> bool {
    let request_age = plan.push.filter(|_| is_pushed).map_or(plan.request_age, |(_, age)| age);
    deadlines.get_age(chunk) >= request_age
        || (is_pushed
            && plan.detects_sequence_gaps
            && has_later_segment(deadlines, store, chunk, plan.need.stripe))
}

/// Returns whether `store` has a segment of `stripe` after `chunk`.
fn has_later_segment<S: StreamCrypto>(
    deadlines: &Deadlines,
    store: &SegmentStore<S>,
    chunk: u32,
    stripe: usize,
) -> bool {
    (chunk.saturating_add(1)..=deadlines.get_live_chunk())
        .any(|later| store.has_segment(later, stripe))
}

/// Returns the missing segments of `plans` by layer, and then by chunk. A chunk of which nothing
/// has arrived may not exist, so only its first stripe counts as missing.
fn list_missing_segments<'p, S: StreamCrypto>(
    deadlines: &Deadlines,
    store: &SegmentStore<S>,
    plans: &'p [StripePlan],
    is_newest_base_first: bool,
) -> Vec<(&'p StripePlan, u32)> {
    let mut missing = Vec::new();
    let planned = plans.iter().fold(0_u32, |mask, plan| mask | 1 << plan.need.stripe);
    for chunk in deadlines.get_first_useful_chunk()..=deadlines.get_live_chunk() {
        let complete = store.get_complete_mask(chunk);
        if planned & !complete == 0 {
            continue;
        }
        let layout = store.get_header(chunk).map(|header| header.layout);
        let stripe_count = layout.map_or(1, |layout| layout.get_stripe_count());
        let is_missing = |plan: &&StripePlan| {
            let stripe = plan.need.stripe;
            stripe < stripe_count && chunk >= plan.first_chunk && complete >> stripe & 1 == 0
        };
        let get_layer = |plan: &StripePlan| layout.map_or(0, |l| l.get_layer(plan.need.stripe));
        missing.extend(plans.iter().filter(is_missing).map(|plan| (get_layer(plan), plan, chunk)));
    }
    missing.sort_by_key(|(layer, ..)| *layer);
    if is_newest_base_first {
        let base_count = missing.partition_point(|(layer, ..)| *layer == 0);
        missing[..base_count].reverse();
    }
    missing.into_iter().map(|(_, plan, chunk)| (plan, chunk)).collect()
}

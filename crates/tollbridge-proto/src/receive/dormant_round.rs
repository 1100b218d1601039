//! The rounds of a dormant viewer, which keep the trees without any segment.

use super::round::Round;
use super::{Command, Receiver};
use crate::allocation::{Credit, Need, Supplier};
use crate::stream::MAX_STRIPE_COUNT;
use crate::token_bucket::TokenBucket;
use crate::wire::StripeSet;
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Suite};

/// The bids for enhancements and for better parents: a burst, and then one per interval.
const BID_BURST: usize = 200;
const BID_INTERVAL: Duration = Duration::from_secs(10);
/// A stripe that has had no path from an origin for this long is given up.
const MAX_UNROOTED_DURATION: Duration = Duration::from_secs(3);

/// What replaces the arrival of segments as evidence that a tree works.
#[derive(Debug)]
pub(super) struct DormantTrees {
    pub max_layer_count: usize,
    /// The stripes whose parent advertises a path from an origin.
    pub rooted: StripeSet,
    /// Since when each received stripe has been absent from `rooted`.
    unrooted_since: [Option<Instant>; MAX_STRIPE_COUNT],
    bids: TokenBucket,
}

impl DormantTrees {
    /// Records whether the received `stripe` is rooted, and returns whether to give it up.
    fn record_stripe(&mut self, now: Instant, stripe: usize, is_rooted: bool) -> bool {
        let since = &mut self.unrooted_since[stripe];
        *since = (!is_rooted).then(|| since.unwrap_or(now));
        if is_rooted {
            self.rooted.insert(stripe);
        }
        since.take_if(|since| now - *since > MAX_UNROOTED_DURATION).is_some()
    }
}

impl Receiver {
    /// Makes the rounds dormant, with parents for at most the present layers.
    pub fn start_dormancy(&mut self, random: &mut fastrand::Rng) {
        self.dormant_trees = Some(Box::new(DormantTrees {
            max_layer_count: self.subscriptions.layers.get_layer_count(),
            rooted: StripeSet::EMPTY,
            unrooted_since: [None; MAX_STRIPE_COUNT],
            bids: TokenBucket::new(BID_INTERVAL),
        }));
        self.flow.reset_stripe_state();
        self.downloads = super::DownloadScheduler::new(random.fork());
        self.subscriptions.layers.start_base_layer(0);
    }

    /// Replaces the limit on the layers of a dormant viewer.
    pub fn set_dormant_layer_count(&mut self, layer_count: usize) {
        self.dormant_trees.iter_mut().for_each(|trees| trees.max_layer_count = layer_count);
    }

    /// Ends the dormancy. The feed has returned with `first_chunk`.
    pub fn end_dormancy(&mut self, now: Instant, first_chunk: u32) {
        self.dormant_trees = None;
        self.subscriptions.layers.skip_backlog(first_chunk);
        self.shortage.reset_parent_state();
        self.request_round(now);
    }

    /// Replaces failed parents. With `random`, it also takes the periodic steps toward more layers
    /// and cheaper parents.
    pub(super) fn run_dormant_round<S: Suite>(
        &mut self,
        round: &mut Round<'_, S>,
        random: Option<&mut fastrand::Rng>,
    ) {
        let Some(mut trees) = self.dormant_trees.take() else { return };
        let (now, first_command) = (round.context.now, round.commands.len());
        let may_bid = trees.bids.has_token(now, BID_BURST);
        // No segment measures the downlink, so `max_layer_count` is its only limit.
        round.context.downlink_limit = if may_bid { Bitrate::MAX } else { Bitrate::ZERO };
        let credit = Credit { has_base: true, layer_count: LAYER_COUNT };
        self.subscriptions.set_credit(&round.context, credit, |_| None);
        let is_periodic = random.is_some();
        let mut upgrade = None;
        match random {
            Some(random) => {
                upgrade = self.subscriptions.update_upgrade(&round.context, random);
                self.subscriptions.update_needs(&round.context);
                if may_bid {
                    self.try_switch_parent(round, random);
                }
            }
            None => self.subscriptions.complete_reservation(&round.context),
        }
        trees.rooted = StripeSet::EMPTY;
        for need in self.subscriptions.get_needs().to_vec() {
            let parent = match may_bid || need.stripe == 0 {
                true => self.maintain_parent(round, &need),
                false => self.check_parent(round, need.stripe),
            };
            self.follow_parent(round, &mut trees, &need, parent);
        }
        for _ in round.commands[first_command..].iter().filter(|own| is_bid(own)) {
            trees.bids.take_token(now, BID_BURST);
        }
        self.dormant_trees = Some(trees);

        let Self { subscriptions, shortage, .. } = self;
        subscriptions.update_secondary_parents(&round.context);
        subscriptions.layers.record_playout(LAYER_COUNT);
        if is_periodic {
            subscriptions.update_unmet_need(upgrade, !may_bid);
            shortage.record_outage(now);
            shortage.record_base_parent(now, subscriptions.parents.has_working_parent(0));
        }
        while let Some(id) = self.subscriptions.parents.poll_changed_supplier() {
            self.send_bids(now, id, round.link.downlink.capacity, round.commands);
        }
    }

    /// Takes the lag of `need` from its `parent`, or gives up a stripe that no origin would reach.
    fn follow_parent<S: Suite>(
        &mut self,
        round: &mut Round<'_, S>,
        trees: &mut DormantTrees,
        need: &Need,
        parent: Option<Supplier<'_>>,
    ) {
        let (now, stripe, subscriptions) =
            (round.context.now, need.stripe, &mut self.subscriptions);
        if !subscriptions.get_received_stripes().contains(stripe) {
            trees.unrooted_since[stripe] = None;
            return;
        }
        let lag =
            parent.filter(|own| !own.is_stalled(stripe)).and_then(|own| own.predict_lag(need));
        round.commands.extend(lag.map(|lag| Command::ResetLag { stripe, lag }));
        if trees.record_stripe(now, stripe, lag.is_some()) {
            subscriptions.parents.release_parent(now, stripe);
            let layer = round.context.layout.get_layer(stripe).max(1);
            if layer < subscriptions.layers.get_layer_count() && stripe > 0 {
                subscriptions.layers.limit_layers(layer + 1);
                subscriptions.layers.drop_layer(now);
            }
        }
    }
}

fn is_bid(command: &Command) -> bool {
    matches!(command, Command::RecordBid { .. })
}

//! Chooses the neighbours that a peer offers in answer to a query.

use smallvec::SmallVec;

use super::Neighbours;
use crate::allocation::{Need, Supplier, value};
use crate::connection::{ConnectionTable, PeerKind};
use crate::delivery::ACKNOWLEDGEMENT_INTERVAL;
use crate::parameters::{NEIGHBOUR_SAMPLE_COUNT, get_stripe_wire_rate};
use crate::session::{Contact, SessionId};
use crate::stream::Layout;
use crate::wire::{Advertisement, ChunkMask, Query, Reachability};
use crate::{Duration, Instant};

/// Offers in the answer to one query, at most.
const MAX_OFFER_COUNT: usize = 4;
/// The phases of a stripe that an offered secondary parent has spare uplink for.
const OFFERED_PHASE_COUNT: u32 = 2;
/// The weight of an advertisement's uncertainty. An offer reaches many askers, and is used a round
/// trip later.
const UNCERTAINTY_WEIGHT: f32 = 2.5;
/// A child of the introducer is heard from at least this often.
const EXPECTED_SILENCE: Duration = Duration::from_micros(2 * ACKNOWLEDGEMENT_INTERVAL.as_micros());
/// What each further millisecond of silence adds to an offer for the base layer. The neighbour may
/// be beyond a partition, and the asker has no time for a dial that fails.
const BASE_SILENCE_COST_PER_MS: f32 = 2.0;
/// The cost of a neighbour that has been silent since the asker's failure. It exceeds every price.
const SUSPECT_COST: f32 = 10.0 * value::LAYER_VALUE as f32;

/// A neighbour to offer.
#[derive(Debug)]
pub struct Offer {
    pub id: SessionId,
    pub contact: Contact,
    pub advertisement: Advertisement,
}

pub type Offers = SmallVec<[Offer; MAX_OFFER_COUNT]>;
/// Returns what a supplier would cost the asker, or `None` if it would not serve it.
type CostFunction<'a> = &'a dyn Fn(&Supplier<'_>) -> Option<f32>;

/// What the offers are chosen from.
pub struct OfferContext<'a> {
    pub now: Instant,
    pub connections: &'a ConnectionTable,
    pub layout: Layout,
    pub horizon: Duration,
    /// The relay servers that every sample includes.
    pub servers: &'a [SessionId],
    /// Returns the contact at which the asker reaches a neighbour, if they share a transport.
    pub find_contact: &'a dyn Fn(SessionId, &Advertisement) -> Option<Contact>,
}

/// Ranks a random sample of a peer's neighbours for each query.
#[derive(Debug)]
pub struct Introducer {
    random: fastrand::Rng,
}

impl Introducer {
    pub fn new(random: fastrand::Rng) -> Self {
        Self { random }
    }

    /// Returns the viewers at which a bid of `asker` would cost least. If too few would accept a
    /// base bid, it adds those whose spare uplink serves base requests soonest. If none would
    /// accept another bid, an open asker gets one open holder, whose own suppliers it can reach.
    pub fn select_offers(
        &mut self,
        context: &OfferContext<'_>,
        neighbours: &mut Neighbours,
        asker: SessionId,
        query: &Query,
    ) -> Offers {
        let (stripe, horizon) = (usize::from(query.demand.stripe), context.horizon);
        let need = Need {
            stripe,
            value: value::limit_value(query.demand, &context.layout),
            rate: ChunkMask::compute_rate(
                get_stripe_wire_rate(&context.layout, stripe),
                if query.subtree_size == 0 { OFFERED_PHASE_COUNT } else { ChunkMask::PHASE_COUNT },
            ),
            subtree_size: 1,
            expected_subtree_size: query.subtree_size.max(1).into(),
            lag: Duration::ZERO,
        };
        let get_bid_cost = |supplier: &Supplier<'_>| supplier.get_cost(&need, horizon);
        let get_request_cost = |supplier: &Supplier<'_>| {
            supplier.get_request_cost(&need, horizon).filter(|_| supplier.get_ask(&need).is_none())
        };
        let get_referral_cost = |supplier: &Supplier<'_>| {
            let advertisement = supplier.advertisement;
            advertisement.get_lag(stripe)?;
            (advertisement.reachability == Reachability::Open).then_some(0.0)
        };
        let max_count = MAX_OFFER_COUNT.min(query.offer_count.into());
        let referral_count = usize::from(query.reachability == Reachability::Open).min(max_count);
        let fallback: (CostFunction<'_>, _) = match stripe {
            0 => (&get_request_cost, max_count),
            _ => (&get_referral_cost, referral_count),
        };
        let mut offers = Offers::new();
        for (get_cost, count) in [(&get_bid_cost as CostFunction<'_>, max_count), fallback] {
            if offers.len() >= count {
                break;
            }
            let ranked = self.rank_sample(context, neighbours, asker, query, get_cost);
            let first_index = offers.len();
            let added: Offers = (ranked.iter().map(|&(_, id)| id))
                .filter(|&id| offers.iter().all(|other| other.id != id))
                .filter_map(|id| {
                    let advertisement = neighbours.get_advertisement(id)?.clone();
                    Some(Offer {
                        id,
                        contact: (context.find_contact)(id, &advertisement)?,
                        advertisement,
                    })
                })
                .take(count - first_index)
                .collect();
            // The best is likely to be taken, so that part of its uplink is not offered again.
            if let Some(best) = added.first() {
                neighbours.reserve_uplink(best.id, need.rate);
            }
            offers.extend(added);
        }
        offers
    }

    /// Returns the viewers of a sample that `asker` can reach, by rising cost.
    fn rank_sample(
        &mut self,
        context: &OfferContext<'_>,
        neighbours: &Neighbours,
        asker: SessionId,
        query: &Query,
        get_cost: CostFunction<'_>,
    ) -> SmallVec<[(f32, SessionId); NEIGHBOUR_SAMPLE_COUNT]> {
        let silence_weight = if query.demand.stripe == 0 { BASE_SILENCE_COST_PER_MS } else { 0.0 };
        let sample = context.connections.sample(&mut self.random, NEIGHBOUR_SAMPLE_COUNT);
        let mut ranked: SmallVec<[_; NEIGHBOUR_SAMPLE_COUNT]> = sample
            .filter(|other| !context.servers.contains(&other.get_id()))
            .chain(context.servers.iter().filter_map(|&id| context.connections.get(id)))
            .filter(|other| other.get_kind() == PeerKind::Viewer && other.get_id() != asker)
            .filter_map(|connection| neighbours.get_supplier(context.now, connection))
            .filter(|supplier| supplier.advertisement.reachability.can_reach(query.reachability))
            .filter_map(|supplier| {
                let cost = get_cost(&supplier)?;
                let uncertainty =
                    UNCERTAINTY_WEIGHT * supplier.sample_uncertainty(&mut self.random);
                let silence_ms = (supplier.silence - EXPECTED_SILENCE).as_millis() as f32;
                let is_suspect = (query.suspect_silence_ms)
                    .is_some_and(|limit_ms| supplier.silence.as_millis() >= limit_ms.into());
                let risk = silence_weight * silence_ms + SUSPECT_COST * f32::from(is_suspect);
                Some((cost + uncertainty + risk, supplier.id))
            })
            .collect();
        ranked.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        ranked
    }
}

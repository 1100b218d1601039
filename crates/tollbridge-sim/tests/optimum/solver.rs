//! The allocation of uplinks to layers as a linear program.
//!
//! Viewer `t` plays layer `k`, of rate `r_k`, for a share `x_tk` of the time. Peer `i`, with uplink
//! `U_i`, sends `s_in` to the viewers behind NAT kind `n`:
//!
//! ```text
//! maximize    sum_tk w_k r_k x_tk
//! subject to  sum_n s_in <= U_i                      for each i; its dual is the price of uplink i
//!             sum_(t in n) sum_k r_k x_tk <= sum_i s_in     for each n
//!             s_in = 0                               if the NATs of i and n cannot connect
//!             x_tk = 0                               if the downlink of t cannot hold layers 0 to k
//!             0 <= x_tk <= 1,  s_in >= 0
//! ```
//!
//! **Upper bound.** Grants are fractional, any peer may send any layer, and there is no delay, so
//! what any protocol plays is feasible. Links are charged the fair share's allowance for headers and
//! control traffic; only a protocol with less overhead can exceed the optimum.
//!
//! **Fairness.** The weight `w_k` of a bit falls with the layer, so no viewer gets a layer with
//! uplink that could carry a lower one to another viewer. Within one layer, viewers are equal. The
//! feasible rates form a polymatroid, so the optimum also has the highest total rate, and any
//! decreasing weights give the same layers and the same order of the prices.
//!
//! **Whole layers.** A downlink holds only whole layers. Scarce uplink is shared in time: `x_tk` of
//! one half also stands for one of two viewers that plays the layer throughout. The weights make the
//! layers cumulative.

use microlp::{ComparisonOp, OptimizationDirection, Problem};
use tollbridge_netem::records::{NatKind, convert_to_payload_kbps, count_layers_within};
use tollbridge_proto::LAYER_COUNT;

/// The value of one bit in each layer.
pub const LAYER_WEIGHTS: [f64; LAYER_COUNT] = [5.0, 4.0, 3.0, 2.0, 1.0];
const NAT_KINDS: [NatKind; 3] = [NatKind::Open, NatKind::Cone, NatKind::Symmetric];

/// One peer's link, in kbit/s of whole IP packets. An origin has no downlink, and a viewer that does
/// not relay has no uplink.
#[derive(Debug, Clone, Copy)]
pub struct Node {
    pub nat: NatKind,
    pub uplink_kbps: f64,
    pub downlink_kbps: f64,
}

/// The payload rate of each layer, summed over the viewers.
#[derive(Debug, Clone, Copy, Default)]
pub struct LayerRates(pub [f64; LAYER_COUNT]);

impl LayerRates {
    pub fn sum_rates(&self) -> f64 {
        self.0.iter().sum()
    }

    /// Returns the objective with [`LAYER_WEIGHTS`].
    pub fn compute_value(&self) -> f64 {
        self.0.iter().zip(LAYER_WEIGHTS).map(|(kbps, weight)| kbps * weight).sum()
    }
}

#[derive(Debug, Clone)]
pub struct Optimum {
    pub rates: LayerRates,
    /// For each node, the gain in value per added kbit/s of payload on its uplink.
    pub duals: Vec<f64>,
}

/// Returns the rate `r_k` of each layer, from the cumulative `layer_kbps`.
pub fn compute_increments(layer_kbps: &[f64; LAYER_COUNT]) -> [f64; LAYER_COUNT] {
    std::array::from_fn(|layer| {
        layer_kbps[layer] - layer.checked_sub(1).map_or(0.0, |k| layer_kbps[k])
    })
}

pub fn solve_optimum(
    nodes: &[Node],
    layer_kbps: &[f64; LAYER_COUNT],
    weights: [f64; LAYER_COUNT],
) -> Optimum {
    let increments = compute_increments(layer_kbps);
    let mut problem = Problem::new(OptimizationDirection::Maximize);
    // The variables are the rates `r_k x_tk` and `s_in`.
    let (mut played, mut uplinks) = (Vec::new(), Vec::new());
    let mut balances = NAT_KINDS.map(|nat| (nat, Vec::new()));
    for node in nodes {
        let mut sent_terms = Vec::new();
        for (nat, terms) in &mut balances {
            if can_connect(node.nat, *nat) {
                let sent = problem.add_var(0.0, (0.0, f64::INFINITY));
                sent_terms.push((sent, 1.0));
                terms.push((sent, -1.0));
            }
            if node.nat == *nat {
                for layer in 0..count_layers_within(layer_kbps, node.downlink_kbps) {
                    let rate = problem.add_var(weights[layer], (0.0, increments[layer]));
                    played.push((layer, rate));
                    terms.push((rate, 1.0));
                }
            }
        }
        let uplink_kbps = convert_to_payload_kbps(node.uplink_kbps);
        uplinks.push(problem.add_constraint(sent_terms, ComparisonOp::Le, uplink_kbps));
    }
    for (_, terms) in balances {
        problem.add_constraint(terms, ComparisonOp::Le, 0.0);
    }
    let outcome = problem.solve().expect("the problem is feasible and bounded");
    let solution = outcome.into_solution().expect("the solver has no time limit");
    let mut rates = LayerRates::default();
    for (layer, rate) in played {
        rates.0[layer] += solution[rate];
    }
    let duals = uplinks.into_iter().map(|uplink| solution.dual(uplink));
    Optimum { rates, duals: duals.collect::<Option<_>>().expect("no variable is an integer") }
}

/// A symmetric NAT reaches only open peers.
fn can_connect(first: NatKind, second: NatKind) -> bool {
    [first, second].contains(&NatKind::Open) || [first, second] == [NatKind::Cone; 2]
}

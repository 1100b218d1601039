//! The layered allocation problem as a linear program.
//!
//! For layer `k` of rate `r_k`, `x_kt` is the fraction that viewer `t` receives and `z_kij` the
//! fraction sent on edge `(i, j)`:
//!
//! ```text
//! maximize    sum_t x_kt                    for k = 0, 1, ..., each optimum kept as a constraint
//! subject to  a flow of value x_kt from the origins to t fits under z_k,  for each t
//!             sum_i z_kij = x_kj            a viewer receives only what it counts
//!             x_kt <= x_(k-1)t              layers are cumulative
//!             x_kt = 0                      if the downlink of t does not hold layers 0 to k
//!             sum_k r_k sum_j z_kij <= U_i  uplink
//! ```
//!
//! The flows of different viewers share `z` instead of adding up. They ensure that a relay forwards
//! only what has reached it from an origin, which flow conservation alone does not on a cycle.
//! Fractions of a layer count, so the optimum is an upper bound for any protocol.
//!
//! The number of variables is cubic in the size of a full mesh, so use at most about 12 viewers.

use microlp::{ComparisonOp, OptimizationDirection, Problem, Variable};

/// Slack on the optimum of a lower layer, in viewers, which absorbs the solver's rounding.
const OPTIMUM_TOLERANCE: f64 = 1e-7;

/// One node and its access link. All rates are in one unit and include the same overhead.
#[derive(Debug, Clone, Copy)]
pub enum Node {
    Origin { uplink: f64 },
    Viewer { uplink: f64, downlink: f64 },
}

/// A static overlay.
#[derive(Debug, Clone)]
pub struct Overlay {
    pub nodes: Vec<Node>,
    /// The pairs of a sender and a viewer that may carry media, as indices into `nodes`.
    pub edges: Vec<(usize, usize)>,
    pub cumulative_rates: Vec<f64>,
}

/// The lexicographic optimum.
#[derive(Debug, Clone)]
pub struct Optimum {
    /// For each layer, the sum of the fractions that the viewers receive.
    pub receiver_counts: Vec<f64>,
    /// The sum of the viewers' received rates.
    pub total_rate: f64,
}

impl Overlay {
    /// Returns an overlay in which every node can send to every viewer.
    pub fn connect_all(nodes: Vec<Node>, cumulative_rates: &[f64]) -> Self {
        let mut overlay =
            Self { nodes, edges: Vec::new(), cumulative_rates: cumulative_rates.to_vec() };
        overlay.edges = (0..overlay.nodes.len())
            .flat_map(|sender| overlay.iterate_viewers().map(move |viewer| (sender, viewer)))
            .filter(|(sender, viewer)| sender != viewer)
            .collect();
        overlay
    }

    /// Maximizes the receivers of each layer in turn, without losing any of a lower layer.
    pub fn solve_optimum(&self) -> Optimum {
        let mut receiver_counts = Vec::new();
        for _ in &self.cumulative_rates {
            let outcome = self
                .build_problem(&receiver_counts)
                .solve()
                .expect("the lower layers' optimum is feasible");
            receiver_counts
                .push(outcome.into_solution().expect("the solver has no time limit").objective());
        }
        let total_rate = (receiver_counts.iter().enumerate())
            .map(|(layer, count)| self.get_layer_rate(layer) * count)
            .sum();
        Optimum { receiver_counts, total_rate }
    }

    /// Returns the problem for the layer above those that have `lower_counts` receivers.
    fn build_problem(&self, lower_counts: &[f64]) -> Problem {
        let mut problem = Problem::new(OptimizationDirection::Maximize);
        let mut uplink_terms = vec![Vec::new(); self.nodes.len()];
        let mut lower_received: Vec<Variable> = Vec::new();
        for layer in 0..=lower_counts.len() {
            let weight = f64::from(layer == lower_counts.len());
            let received: Vec<_> = (0..self.nodes.len())
                .map(|node| problem.add_var(weight, (0.0, self.can_receive(node, layer).into())))
                .collect();
            if let Some(count) = lower_counts.get(layer) {
                let terms = received.iter().map(|&fraction| (fraction, 1.0));
                problem.add_constraint(terms, ComparisonOp::Ge, count - OPTIMUM_TOLERANCE);
            }
            for (&upper, &lower) in received.iter().zip(&lower_received) {
                problem.add_constraint([(upper, 1.0), (lower, -1.0)], ComparisonOp::Le, 0.0);
            }
            for (sender, sent) in self.add_multicast(&mut problem, layer, &received) {
                uplink_terms[sender].push((sent, self.get_layer_rate(layer)));
            }
            lower_received = received;
        }
        for (node, terms) in self.nodes.iter().zip(uplink_terms) {
            let (Node::Origin { uplink } | Node::Viewer { uplink, .. }) = *node;
            problem.add_constraint(terms, ComparisonOp::Le, uplink);
        }
        problem
    }

    /// Adds the edges and flows of `layer`, and returns each edge's sender and variable.
    fn add_multicast(
        &self,
        problem: &mut Problem,
        layer: usize,
        received: &[Variable],
    ) -> Vec<(usize, Variable)> {
        let edges: Vec<_> = (self.edges.iter())
            .filter(|&&(sender, viewer)| {
                self.can_receive(viewer, layer)
                    && (self.can_receive(sender, layer)
                        || matches!(self.nodes[sender], Node::Origin { .. }))
            })
            .map(|&(sender, viewer)| (sender, viewer, problem.add_var(0.0, (0.0, 1.0))))
            .collect();
        for target in self.iterate_viewers().filter(|&viewer| self.can_receive(viewer, layer)) {
            let incoming = edges.iter().filter(|&&(_, viewer, _)| viewer == target);
            let terms = incoming.map(|&(_, _, sent)| (sent, 1.0)).chain([(received[target], -1.0)]);
            problem.add_constraint(terms, ComparisonOp::Eq, 0.0);

            let mut net_inflows = vec![Vec::new(); self.nodes.len()];
            net_inflows[target].push((received[target], -1.0));
            for &(sender, viewer, sent) in edges.iter().filter(|&&(sender, ..)| sender != target) {
                let flow = problem.add_var(0.0, (0.0, 1.0));
                problem.add_constraint([(flow, 1.0), (sent, -1.0)], ComparisonOp::Le, 0.0);
                net_inflows[viewer].push((flow, 1.0));
                net_inflows[sender].push((flow, -1.0));
            }
            for viewer in self.iterate_viewers() {
                problem.add_constraint(&net_inflows[viewer], ComparisonOp::Eq, 0.0);
            }
        }
        edges.into_iter().map(|(sender, _, sent)| (sender, sent)).collect()
    }

    fn can_receive(&self, node: usize, layer: usize) -> bool {
        matches!(self.nodes[node], Node::Viewer { downlink, .. } if downlink >= self.cumulative_rates[layer])
    }

    fn get_layer_rate(&self, layer: usize) -> f64 {
        self.cumulative_rates[layer]
            - layer.checked_sub(1).map_or(0.0, |lower| self.cumulative_rates[lower])
    }

    fn iterate_viewers(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| matches!(self.nodes[node], Node::Viewer { .. }))
    }
}

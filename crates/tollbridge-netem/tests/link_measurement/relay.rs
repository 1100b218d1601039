//! One relay with unlimited demand, which admits and sheds children by its budget.

use std::fmt;

use tollbridge_netem::{Link as EmulatedLink, LinkSettings, Scenario};
use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::classes::{
    Class, FIBER, LAYER_STRIPE_COUNTS, ORIGIN, Schedule, count_expected_layers, get_stripe_rate,
};
use crate::network::{Fault, Flow, Network};
use crate::statistics::Samples;

const STEP: Duration = Duration::from_millis(50);
const SETTLING_TIME: Duration = Duration::from_secs(2);
const WARMUP: Duration = Duration::from_secs(6);
/// The time from an advertised budget to the subscriptions that fill it.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(300);
const RELAY: usize = 0;

#[derive(Debug, Clone, Copy)]
pub struct RelayCase {
    pub class: Class,
    pub schedule: Schedule,
    pub duration: Duration,
    pub relay_fault: Fault,
    /// Every fourth child has this fault.
    pub child_fault: Fault,
    /// Every third child receives more than its downlink carries.
    pub has_congested_children: bool,
    /// The relay grants this multiple of its budget.
    pub grant_factor: f64,
    /// The core has the episodes of `scenarios/delay-variation.toml`.
    pub has_delay_episodes: bool,
    /// The depth of the uplink's token bucket changes by the same factor as its rate.
    pub is_bucket_scaled: bool,
}

#[derive(Debug, Default)]
pub struct RelayResult {
    /// Estimate over capacity, from `SETTLING_TIME` after a change.
    pub estimate: Samples,
    /// Admission limit over capacity, at the same times.
    pub budget: Samples,
    /// Granted rate over capacity, at most 1, at all times.
    pub utilization: Samples,
    pub queue_ms: Samples,
    /// Seconds until the budget is below 1.2 times a capacity that fell by 40 % or more.
    pub drop_s: Samples,
    /// Seconds until the granted rate or budget is 0.8 of a capacity that rose as much, or of the
    /// first.
    pub rise_s: Samples,
    pub start_s: Samples,
    /// Per run: shed children per child and minute, reports per second, and padding in kB.
    pub shed_frequency: Samples,
    pub report_frequency: Samples,
    pub padding_kb: Samples,
    pub overflow_share: Samples,
}

impl RelayCase {
    pub fn new(class: Class, schedule: Schedule) -> Self {
        Self {
            class,
            schedule,
            duration: Duration::from_secs(40),
            relay_fault: Fault::None,
            child_fault: Fault::None,
            has_congested_children: false,
            grant_factor: 1.0,
            has_delay_episodes: false,
            is_bucket_scaled: false,
        }
    }

    pub fn run(&self, seeds: std::ops::Range<u64>) -> RelayResult {
        let mut result = RelayResult::default();
        for seed in seeds {
            self.run_seed(seed, &mut result);
        }
        result
    }

    fn run_seed(&self, seed: u64, result: &mut RelayResult) {
        let mut network = Network::new(seed);
        if self.has_delay_episodes {
            let text = include_str!("../../../../scenarios/delay-variation.toml");
            let scenario = Scenario::parse_text(text).expect("the scenario is valid");
            network.episodes = scenario.delay_episodes.into_iter().zip(seed << 8..).collect();
        }
        let settings = self.add_relay(&mut network);
        let nominal = settings.nominal_rate;
        let mut changes = self
            .schedule
            .draw_changes(&self.class, self.duration, &mut network.rng)
            .into_iter()
            .peekable();
        let stripes: Vec<_> =
            (0..network.rng.usize(1..=4)).map(|_| network.rng.usize(..16)).collect();
        let (mut capacity, mut change_time, mut pending_factor) =
            (nominal, Duration::ZERO, Some(f64::INFINITY));
        let (mut shed_count, mut child_minutes, mut idle_children) = (0.0, 0.0, Vec::new());
        for time in (1..).map(|step| STEP * step).take_while(|&time| time <= self.duration) {
            network.run_until(Instant::ZERO + time);
            if let Some((_, factor)) = changes.next_if(|&(change_time, _)| change_time <= time) {
                let step = divide_rates(nominal.scale_by(factor), capacity);
                (capacity, change_time) = (nominal.scale_by(factor), time);
                pending_factor = Some(step).filter(|step| !(0.6..1.66).contains(step));
                if self.is_bucket_scaled {
                    // This also drops the queue, as the replacement of a shaper does.
                    let burst_bytes = (f64::from(settings.burst_bytes) * factor) as u32;
                    let settings = LinkSettings { burst_bytes, ..settings };
                    network.nodes[RELAY].uplink = EmulatedLink::new(settings, capacity, seed);
                }
                network.nodes[RELAY].uplink.set_rate(network.now, capacity);
            }
            let shed = self.allocate(&mut network, &stripes, &mut idle_children);
            let queue_delays = std::mem::take(&mut network.nodes[RELAY].queue_delays);
            let relay = &network.nodes[RELAY];
            let budget = divide_rates(relay.link.get_uplink_budget().admission_limit, capacity);
            let elapsed = time - change_time;
            let is_timed_out = elapsed >= Duration::from_secs(5);
            match pending_factor.take_if(|step| {
                is_timed_out || if *step < 1.0 { budget < 1.2 } else { budget > 0.8 }
            }) {
                Some(f64::INFINITY) => result.start_s.0.push(elapsed.as_secs_f64()),
                Some(..1.0) => result.drop_s.0.push(elapsed.as_secs_f64()),
                Some(_) => result.rise_s.0.push(elapsed.as_secs_f64()),
                None => {}
            }
            if time < WARMUP {
                continue;
            }
            shed_count += shed as f64;
            child_minutes += relay.flows.len().max(1) as f64 * STEP.as_secs_f64() / 60.0;
            result.utilization.0.push(divide_rates(relay.load.granted, capacity).min(1.0));
            if elapsed >= SETTLING_TIME {
                result.estimate.0.push(divide_rates(relay.link.get_uplink_capacity(), capacity));
                result.budget.0.push(budget);
                result
                    .queue_ms
                    .0
                    .extend(queue_delays.iter().map(|delay| delay.as_secs_f64() * 1e3));
            }
        }
        let relay = &network.nodes[RELAY];
        let counters = relay.uplink.get_counters();
        result.shed_frequency.0.push(shed_count / child_minutes);
        result.report_frequency.0.push(relay.report_count as f64 / self.duration.as_secs_f64());
        result.padding_kb.0.push(relay.padding_bytes as f64 / 1e3);
        result
            .overflow_share
            .0
            .push(counters.overflow_packet_count as f64 / counters.offered_packet_count as f64);
    }

    /// Adds the relay and its parents, and returns the settings of its uplink.
    fn add_relay(&self, network: &mut Network) -> LinkSettings {
        let (uplink, downlink) = self.class.draw_links(&mut network.rng);
        network.add_node(uplink, downlink);
        network.nodes[RELAY].fault = self.relay_fault;
        network.nodes[RELAY].load.is_in_demand = true;
        let is_origin = self.class.uplink_kbps == ORIGIN.uplink_kbps;
        for _ in 0..if is_origin { 0 } else { 2 } {
            let (uplink, downlink) =
                Class::draw_parent(&mut network.rng).draw_links(&mut network.rng);
            let parent = network.add_node(uplink, downlink);
            network.connect(RELAY, parent);
            network.nodes[RELAY].parents.push(parent);
        }
        uplink
    }

    /// Applies the budget, and returns the number of children that were shed.
    fn allocate(
        &self,
        network: &mut Network,
        stripes: &[usize],
        idle_children: &mut Vec<usize>,
    ) -> usize {
        let relay = &mut network.nodes[RELAY];
        let budget = relay.link.get_uplink_budget();
        let mut granted: Bitrate = relay.flows.iter().map(|flow| flow.rate).sum();
        let idle_count = idle_children.len();
        while let Some(flow) =
            relay.flows.pop_if(|_| granted > budget.shedding_limit.scale_by(self.grant_factor))
        {
            granted -= flow.rate;
            idle_children.push(flow.child);
        }
        let shed_count = idle_children.len() - idle_count;
        while network.now > Instant::ZERO + Duration::from_secs(1)
            && network.now.as_micros().is_multiple_of(ADMISSION_INTERVAL.as_micros())
        {
            let stripe = stripes[network.nodes[RELAY].flows.len() % stripes.len()];
            granted += get_stripe_rate(stripe);
            if granted > budget.admission_limit.scale_by(self.grant_factor) {
                break;
            }
            let child = idle_children.pop().unwrap_or_else(|| self.add_child(network));
            network.connect(RELAY, child);
            network.nodes[RELAY].flows.push(Flow {
                child,
                stripe: stripe as u64,
                rate: get_stripe_rate(stripe),
            });
        }
        shed_count
    }

    /// Adds a child. Two other parents send it a stripe each, or fill its downlink if that is slow.
    fn add_child(&self, network: &mut Network) -> usize {
        let child_index = network.nodes[RELAY].flows.len();
        let is_congested = self.has_congested_children && child_index % 3 == 2;
        let (uplink, mut downlink) =
            Class::draw_viewer(&mut network.rng).draw_links(&mut network.rng);
        let mut stripe_count =
            LAYER_STRIPE_COUNTS[count_expected_layers(downlink.nominal_rate) - 1];
        if is_congested {
            (downlink.nominal_rate, stripe_count) = (Bitrate::from_kbps(1_400), 6);
        }
        let child = network.add_node(uplink, downlink);
        if child_index % 4 == 3 {
            network.nodes[child].fault = self.child_fault;
        }
        if downlink.nominal_rate > Bitrate::from_kbps(10_000) {
            stripe_count = 3;
        }
        if child_index < 150 {
            for first_stripe in [1, 2] {
                let (uplink, downlink) = FIBER.draw_links(&mut network.rng);
                let parent = network.add_node(uplink, downlink);
                network.connect(parent, child);
                network.nodes[parent].flows = (first_stripe..stripe_count)
                    .step_by(2)
                    .map(|stripe| Flow {
                        child,
                        stripe: stripe as u64,
                        rate: get_stripe_rate(stripe),
                    })
                    .collect();
            }
        }
        child
    }
}

pub fn divide_rates(numerator: Bitrate, denominator: Bitrate) -> f64 {
    numerator.as_bps() as f64 / denominator.as_bps() as f64
}

/// The example `link_accuracy` names the columns.
impl fmt::Display for RelayResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [low, median, high] = [0.05, 0.5, 0.95].map(|share| self.estimate.get_quantile(share));
        write!(
            formatter,
            "{low:.3}/{median:.3}/{high:.3}   | {:6.3} | {:6.3} | {:.3} | {:8.0} | {:5.2} | {:4.2} | {:4.2} | {:8.3} | {:9.1} | {:6.0} | {:.4}",
            self.estimate.get_share_near_one(0.15),
            self.budget.get_mean(),
            self.utilization.get_mean(),
            self.queue_ms.get_quantile(0.95),
            self.start_s.get_quantile(0.5),
            self.drop_s.get_quantile(0.5),
            self.rise_s.get_quantile(0.5),
            self.shed_frequency.get_mean(),
            self.report_frequency.get_mean(),
            self.padding_kb.get_mean(),
            self.overflow_share.get_mean(),
        )
    }
}

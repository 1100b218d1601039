//! The parameters of the protocol. `journal/side-by-side-mesh-pull.md` has the effect of each.

use std::sync::OnceLock;

use tollbridge_proto::Duration;

/// The engine constructs peers from a `PeerConfig` alone, so the parameters are process-wide.
static TUNING: OnceLock<Tuning> = OnceLock::new();

/// Sets the parameters of all peers. Only the first call has an effect.
pub fn install_tuning(tuning: Tuning) {
    TUNING.get_or_init(|| tuning);
}

/// Returns the installed parameters.
pub fn get_tuning() -> &'static Tuning {
    TUNING.get().expect("main installs the tuning before it creates a peer")
}

/// The parameters. Weights are in layers: a weight of 1 offsets one layer of priority.
#[derive(Debug, clap::Args)]
pub struct Tuning {
    /// Suppliers of a viewer whose downlink holds all layers
    #[arg(long, default_value_t = 16)]
    pub supplier_count: u8,
    /// Time between replacements of a viewer's least productive supplier
    #[arg(long = "rotation-ms", default_value = "3000", value_parser = parse_millis)]
    pub rotation_interval: Duration,
    /// Least uplink per consumer; a supplier refuses or drops consumers beyond it
    #[arg(long, default_value = "100")]
    pub consumer_kbps: std::num::NonZero<u64>,
    /// Uplink per viewer that an origin seeds
    #[arg(long, default_value = "1000")]
    pub seed_kbps: std::num::NonZero<u64>,
    /// Time between buffer maps to one consumer
    #[arg(long = "map-ms", default_value = "200", value_parser = parse_millis)]
    pub map_interval: Duration,
    /// The same for a consumer whose uplink is at least --strong-kbps
    #[arg(long = "strong-map-ms", default_value = "60", value_parser = parse_millis)]
    pub strong_map_interval: Duration,
    /// Uplink from which a viewer counts as a strong relay
    #[arg(long, default_value_t = 8000)]
    pub strong_kbps: u32,
    /// Time between runs of the request scheduler
    #[arg(long = "schedule-ms", default_value = "25", value_parser = parse_millis)]
    pub schedule_interval: Duration,
    /// Least request window per supplier, in segments
    #[arg(long, default_value_t = 1.0)]
    pub min_window: f32,
    /// Largest request window per supplier, in segments
    #[arg(long, default_value_t = 12.0)]
    pub max_window: f32,
    /// Longest time that a supplier queues a request before it rejects it
    #[arg(long = "queue-ms", default_value = "200", value_parser = parse_millis)]
    pub max_queue_delay: Duration,
    /// Time after a rejection in which a supplier gets no request of equal or lower priority
    #[arg(long = "rejection-ms", default_value = "100", value_parser = parse_millis)]
    pub rejection_backoff: Duration,
    /// Highest request rate, as a multiple of the rate of the target layers
    #[arg(long, default_value_t = 3.0)]
    pub request_rate_factor: f64,
    /// Request order: weight of the deadline
    #[arg(long, default_value_t = 4.0)]
    pub request_deadline_weight: f32,
    /// Request order: weight of each doubling of the number of holders
    #[arg(long, default_value_t = 0.3)]
    pub request_rarity_weight: f32,
    /// Request order: weight of a uniform random term
    #[arg(long, default_value_t = 2.0)]
    pub request_random_weight: f32,
    /// Supplier choice: weight of the response time against the advertised backlog
    #[arg(long, default_value_t = 0.3)]
    pub response_time_weight: f32,
    /// Share of the playout delay for which a viewer may wait for an idle supplier
    #[arg(long, default_value_t = 0.7)]
    pub deferral_age: f32,
    /// Backlog from which a supplier counts as busy
    #[arg(long = "busy-ms", default_value = "40", value_parser = parse_millis)]
    pub busy_backlog: Duration,
    /// The tracker makes out-degrees proportional to this power of the uplink
    #[arg(long, default_value_t = 0.5)]
    pub degree_exponent: f32,
    /// Service order: weight of the deadline
    #[arg(long, default_value_t = 3.5)]
    pub service_deadline_weight: f32,
    /// Service order: weight of each doubling of the requester's uplink, for a new segment
    #[arg(long, default_value_t = 0.2)]
    pub service_uplink_weight: f32,
    /// Service order: weight of each doubling of the copies already sent
    #[arg(long, default_value_t = 0.6)]
    pub service_copy_weight: f32,
    /// Service order at an origin: weight of each doubling of the copies already sent
    #[arg(long, default_value_t = 4.0)]
    pub origin_copy_weight: f32,
    /// Service order: penalty of a layer that the requester does not play yet
    #[arg(long, default_value_t = 1.5)]
    pub service_trial_weight: f32,
    /// Share of the playout delay after which a viewer may request a segment from an origin
    #[arg(long, default_value_t = 0.7)]
    pub rescue_age: f32,
    /// Number of layers that a viewer may request from an origin in that way
    #[arg(long, default_value_t = 1)]
    pub rescue_layer_count: usize,
    /// Incomplete chunks among the last 16 at which a viewer drops its top layer
    #[arg(long, default_value_t = 4)]
    pub drop_miss_count: u32,
    /// Share of failed requests below which a dropped layer is retried without backoff
    #[arg(long, default_value_t = 0.2)]
    pub retry_failure_share: f32,
    /// Share of the playout delay at which a layer that is still mostly missing is abandoned
    #[arg(long, default_value_t = 0.8)]
    pub abandon_age: f32,
    /// Time before the first retry of a dropped layer; it doubles with each failure
    #[arg(long = "min-retry-ms", default_value = "3000", value_parser = parse_millis)]
    pub min_retry_backoff: Duration,
    /// Longest time before a retry of a dropped layer
    #[arg(long = "max-retry-ms", default_value = "20000", value_parser = parse_millis)]
    pub max_retry_backoff: Duration,
    /// Factor on the link estimator's downlink limit
    #[arg(long, default_value_t = 1.0)]
    pub downlink_factor: f64,
}

fn parse_millis(text: &str) -> Result<Duration, std::num::ParseIntError> {
    text.parse::<std::num::NonZero<u64>>().map(|millis| Duration::from_millis(millis.get()))
}

impl Tuning {
    /// Returns the position of a request in a supplier's queue, lowest first, before the term for
    /// the copies sent. `age` is the elapsed share of the playout delay.
    pub fn compute_service_rank(
        &self,
        layer: usize,
        age: f32,
        is_trial: bool,
        uplink_kbps: u32,
    ) -> f32 {
        // A strong relay can multiply a segment only while time remains.
        let relay_gain = (uplink_kbps.max(1_000) as f32 / 1_000.0).log2() * (1.0 - age);
        layer as f32 + self.service_trial_weight * f32::from(is_trial)
            - self.service_uplink_weight * relay_gain
            - self.service_deadline_weight * age * age
    }
}

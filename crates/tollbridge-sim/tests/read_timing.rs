//! What a viewer sees of its datagrams' arrival times under each [`ReadTiming`].

use std::sync::Arc;

use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::stream::Segment;
use tollbridge_proto::{
    Duration, Event, Instant, Locator, PacketBuffer, PeerConfig, Role, Status, Transmit,
};
use tollbridge_sim::{Options, ReadTiming, SimulatedPeer, Simulation};

const VIEWER: LinkId = LinkId(1);
const SEND_INTERVAL: Duration = Duration::from_millis(7);

/// The origin sends to the viewer at a fixed interval.
struct RecordingPeer {
    next_send: Instant,
    has_datagram: bool,
    /// The timestamp of each datagram, and the time of the poll that followed it.
    timestamps: Vec<Instant>,
    read_times: Vec<Instant>,
}

impl SimulatedPeer for RecordingPeer {
    fn new(config: PeerConfig, _seed: [u8; 32], now: Instant) -> Self {
        let next_send = if config.role == Role::Origin { now } else { Instant::NEVER };
        Self { next_send, has_datagram: false, timestamps: Vec::new(), read_times: Vec::new() }
    }

    fn handle_datagram(&mut self, now: Instant, _source: Locator, _datagram: &mut [u8]) {
        assert!(self.timestamps.last().max(self.read_times.last()) <= Some(&now));
        self.timestamps.push(now);
    }

    fn handle_timeout(&mut self, _now: Instant) {
        self.next_send += SEND_INTERVAL;
        self.has_datagram = true;
    }

    fn poll_transmit(&mut self, now: Instant, _buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        self.read_times.resize(self.timestamps.len(), now);
        let transmit = Transmit { destination: VIEWER.get_address(0).into(), wire_bytes: 100 };
        std::mem::take(&mut self.has_datagram).then_some(transmit)
    }

    fn poll_event(&mut self) -> Option<Event> {
        None
    }

    fn poll_timeout(&self) -> Instant {
        self.next_send
    }

    fn publish_chunk(&mut self, _now: Instant, _segments: Vec<Arc<Segment>>) {}

    fn get_status(&self, _now: Instant) -> Status {
        Status::default()
    }
}

/// Returns the timestamps and the read times of the first 1,000 datagrams.
fn record_times(read_timing: ReadTiming) -> [Vec<Instant>; 2] {
    let text = "name = 'reads'\nseed = 1\nduration_s = 10\nviewers = 1
        layer_kbps = [300, 700, 1400, 2600, 4500]\ncore_delay_ms = [2, 2]
        origins = { count = 1, uplink_kbps = 100000 }
        event = [{ at_s = 0, action = 'join', fraction = 1.0 }]
        [[class]]\nname = 'clean'\nshare = 1\ndelay_ms = [5, 5]\nqueue_ms = 100\njitter_ms = 0
        loss = 0\nuplink_kbps = [10000, 10000]\ndownlink_kbps = [10000, 10000]";
    let scenario = Scenario::parse_text(text).expect("the scenario is valid");
    let options = Options { read_timing, ..Options::default() };
    let mut simulation: Simulation<RecordingPeer> =
        Simulation::with_peer_type(&scenario, options).expect("the scenario is valid");
    simulation.run_until(convert_seconds(10.0)).expect("no event selects peers");
    let copy_times = |peer: &RecordingPeer| {
        [&peer.timestamps, &peer.read_times].map(|times| times[..1000].to_vec())
    };
    simulation.inspect_peer(VIEWER, copy_times).expect("the viewer runs")
}

#[test]
fn late_read_keeps_the_timestamps_unless_the_viewer_lacks_them() {
    let [arrivals, _] = record_times(ReadTiming::default());
    let timing = ReadTiming { interval: Duration::from_millis(16), ..ReadTiming::default() };
    let [timestamps, read_times] = record_times(timing);
    assert_eq!(timestamps, arrivals);
    let mut intervals = read_times.windows(2).map(|pair| (pair[1] - pair[0]).as_micros());
    assert!(intervals.all(|micros| micros == 0 || micros.abs_diff(16_000) <= 2));
    assert_eq!(record_times(ReadTiming { lacks_timestamps: true, ..timing })[0], read_times);
}

#[test]
fn timestamps_are_late_by_up_to_the_noise() {
    let [arrivals, _] = record_times(ReadTiming::default());
    let timestamp_noise = Duration::from_millis(5);
    let [timestamps, _] = record_times(ReadTiming { timestamp_noise, ..ReadTiming::default() });
    let errors = || timestamps.iter().zip(&arrivals).map(|(&a, &b)| (a - b).as_micros());
    assert!((4_900..=5_001).contains(&errors().max().unwrap()));
    assert!((2_300..2_700).contains(&(errors().sum::<u64>() / 1000)));
}

//! Traces, buffers of fixed size, burst loss, reordering and cross traffic.

use tollbridge_netem::generator::{Variants, generate_scenario, generate_traces};
use tollbridge_netem::trace::Trace;
use tollbridge_netem::{
    Action, Driver, Host, Link, LinkId, LinkMode, LinkProfile, LinkSettings, Scenario, TraceChoice,
    convert_seconds,
};
use tollbridge_proto::{Bitrate, Duration, Instant};

const RATE: Bitrate = Bitrate::from_kbps(10_000);

fn convert_millis(millis: u64) -> Instant {
    Instant::ZERO + Duration::from_millis(millis)
}

/// Offers `packet_count` packets of 1,250 bytes, one each `interval`. Returns each delivered one's
/// send time and exit time, in the order of delivery.
fn send_packets(
    link: &mut Link<Instant>,
    packet_count: u64,
    interval: Duration,
) -> Vec<(Instant, Instant)> {
    let mut deliveries = Vec::new();
    for index in 0..=packet_count {
        let is_last = index == packet_count;
        let now = if is_last { convert_seconds(1e4) } else { Instant::ZERO + interval * index };
        // Polling only at the announced times shows that no packet is due earlier.
        while let time = link.get_next_exit()
            && time <= now
        {
            while let Some((exit_time, sent_at)) = link.poll_packet(time) {
                assert_eq!(exit_time, time);
                deliveries.push((sent_at, exit_time));
            }
        }
        if !is_last {
            link.push_packet(now, 1250, now);
        }
    }
    deliveries
}

fn create_trace_link(text: &str, offset_ms: u64, factor: f64) -> Link<Instant> {
    let trace = Trace::parse_text(text).expect("the trace is valid");
    let cursor = trace.create_cursor(Instant::ZERO, Duration::from_millis(offset_ms));
    let mut link = Link::new(LinkSettings::default(), RATE, 1).with_trace(Some(cursor));
    link.set_capacity(Instant::ZERO, RATE, LinkMode::new(Some(factor), false));
    link
}

fn list_exit_millis(deliveries: &[(Instant, Instant)]) -> Vec<u64> {
    deliveries.iter().map(|(_, time)| time.as_micros() / 1000).collect()
}

#[test]
fn trace_delivers_1500_bytes_per_line_and_repeats() {
    let send_burst = |offset_ms, factor| {
        let mut link = create_trace_link("10\n10\n30\n100\n", offset_ms, factor);
        list_exit_millis(&send_packets(&mut link, 7, Duration::ZERO))
    };
    assert_eq!(send_burst(0, 1.0), [10, 10, 30, 100, 110, 110, 110]);
    assert_eq!(send_burst(220, 1.0), [10, 80, 90, 90, 110, 110, 180]);
    assert_eq!(send_burst(0, 2.0), [10, 10, 10, 10, 30, 30, 30]);
}

#[test]
fn idle_link_saves_no_opportunity() {
    let mut link = create_trace_link("10\n10\n30\n100\n", 0, 1.0);
    let deliveries = send_packets(&mut link, 3, Duration::from_millis(20));
    assert_eq!(list_exit_millis(&deliveries), [10, 30, 100]);
}

#[test]
fn fixed_buffer_is_not_trimmed_when_the_rate_falls() {
    let settings = LinkSettings { buffer_bytes: Some(125_000), ..LinkSettings::default() };
    let mut link = Link::new(settings, RATE, 1);
    assert_eq!((0..200).filter(|&index| link.push_packet(Instant::ZERO, 1250, index)).count(), 100);
    link.set_rate(Instant::ZERO, Bitrate::from_kbps(100));
    assert_eq!(link.get_queue_delay(Instant::ZERO), Duration::from_secs(10));
}

#[test]
fn burst_loss_keeps_the_mean_loss_and_has_the_mean_run_length() {
    for loss_burst_packets in [1.0, 5.0] {
        let settings = LinkSettings { loss: 0.02, loss_burst_packets, ..LinkSettings::default() };
        let interval = Duration::from_millis(2);
        let deliveries = send_packets(&mut Link::new(settings, RATE, 1), 500_000, interval);
        let lost_count = (500_000 - deliveries.len()) as f64;
        let run_count = deliveries.windows(2).filter(|w| w[1].0 - w[0].0 > interval).count() as f64;
        assert!((lost_count / 10_000.0 - 1.0).abs() < 0.1, "{lost_count}");
        assert!((lost_count / run_count / loss_burst_packets - 1.0).abs() < 0.1, "{run_count}");
    }
}

#[test]
fn reordered_share_is_held_for_up_to_10_ms_and_passed() {
    let settings = LinkSettings { reorder: 0.1, ..LinkSettings::default() };
    let deliveries =
        send_packets(&mut Link::new(settings, RATE, 1), 20_000, Duration::from_millis(2));
    assert_eq!(deliveries.len(), 20_000);
    assert!(deliveries.is_sorted_by_key(|(_, exit_time)| *exit_time));
    let holds = || deliveries.iter().map(|&(sent_at, time)| (time - sent_at).as_micros() - 1000);
    assert!((1_850..2_150).contains(&holds().filter(|&micros| micros > 0).count()));
    assert!((9_900..=10_000).contains(&holds().max().unwrap()));
    assert!(deliveries.windows(2).filter(|pair| pair[0].0 > pair[1].0).count() > 1_000);
}

fn create_shared_link() -> Link<Instant> {
    let settings = LinkSettings { buffer_bytes: Some(250_000), ..LinkSettings::default() };
    let mut link = Link::new(settings, RATE, 1);
    link.set_capacity(Instant::ZERO, RATE, LinkMode::new(None, true));
    link
}

#[test]
fn bulk_flow_fills_the_queue_and_yields_to_loss() {
    // The peer sends half the link's rate, and the buffer holds 200 ms.
    let deliveries = send_packets(&mut create_shared_link(), 30_000, Duration::from_millis(2));
    assert!((29_500..30_000).contains(&deliveries.len()), "{}", deliveries.len());
    let delays = || deliveries[2_500..].iter().map(|&(sent_at, time)| (time - sent_at).as_millis());
    assert!((195..=201).contains(&delays().max().unwrap()));
    assert!((50..170).contains(&delays().min().unwrap()), "{:?}", delays().min());
}

#[test]
fn bulk_flow_needs_no_timer_and_ends_with_its_event() {
    let (mut polled_link, mut idle_link) = (create_shared_link(), create_shared_link());
    for millis in 0..5_000 {
        assert!(polled_link.poll_packet(convert_millis(millis)).is_none());
        assert_eq!(polled_link.get_next_exit(), Instant::NEVER);
    }
    let delay = idle_link.get_queue_delay(convert_millis(5_000));
    assert!(delay > Duration::from_millis(100));
    assert_eq!(polled_link.get_queue_delay(convert_millis(5_000)), delay);

    // A second flow starts while the first one's packets are queued.
    for (millis, has_cross_traffic) in [(5_000, false), (5_010, true), (6_000, false)] {
        idle_link.set_capacity(
            convert_millis(millis),
            RATE,
            LinkMode::new(None, has_cross_traffic),
        );
    }
    assert_eq!(idle_link.get_queue_delay(convert_millis(6_250)), Duration::ZERO);
}

fn format_scenario(class_keys: &str, events: &str) -> String {
    format!(
        "name = 'links'\nseed = 1\nduration_s = 10\nviewers = 1
        layer_kbps = [300, 700, 1400, 2600, 4500]\ncore_delay_ms = [2, 15]
        origins = {{ count = 1, uplink_kbps = 100000 }}
        event = [{{ at_s = 0, action = 'join', fraction = 1.0 }}, {events}]
        [[class]]\nname = 'lte'\nshare = 1\ndelay_ms = [20, 20]\njitter_ms = 0\nloss = 0\n{class_keys}"
    )
}

fn list_viewer_actions(scenario: &Scenario) -> Vec<Action> {
    let actions = Driver::new(scenario, Host::SINGLE).advance_to(Instant::NEVER, |_, _| 0);
    actions.expect("no selection is empty").into_iter().filter(|a| a.row.peer == 1).collect()
}

#[test]
fn timeline_has_the_mean_of_each_second_and_of_the_whole_trace_when_steady() {
    let events = "
        { at_s = 2, action = 'scale_link', select = 'random', count = 1, duration_s = 1, uplink_factor = 0.5 },
        { at_s = 3, action = 'set_link', select = 'random', count = 1, duration_s = 1, downlink_kbps = 400 },
        { at_s = 5.5, action = 'steady', duration_s = 4.5 }";
    let text = format_scenario("traces = ['generated:1']\nbuffer_bytes = 150000", events);
    let scenario = Scenario::parse_text(&text).unwrap();
    let cursors = TraceChoice::derive_for_link(&scenario, LinkId(1)).unwrap().create_cursors();
    let actions = list_viewer_actions(&scenario);
    let get_state = |time_s| actions.iter().rfind(|a| a.row.time_s <= time_s).unwrap().state;
    let compute_means = |start_s, end_s| {
        let (start, end) = (convert_seconds(start_s), convert_seconds(end_s));
        cursors.each_ref().map(|cursor| cursor.compute_mean_rate(start, end).as_kbps())
    };
    let [whole, half] = [1.0, 0.5].map(|factor| LinkMode::new(Some(factor), false));
    let constant = LinkMode::default();
    for (time_s, expected_kbps, expected_modes) in [
        (0.0, compute_means(0.0, 1.0), [whole, whole]),
        (1.0, compute_means(1.0, 2.0), [whole, whole]),
        (2.0, [compute_means(2.0, 3.0)[0] / 2, compute_means(2.0, 3.0)[1]], [half, whole]),
        (3.0, [compute_means(3.0, 4.0)[0], 400], [whole, constant]),
        (5.0, compute_means(5.0, 5.5), [whole, whole]),
        (5.5, generate_traces(1).map(|trace| trace.get_mean_rate().as_kbps()), [constant; 2]),
    ] {
        let state = get_state(time_s);
        assert_eq!([state.uplink, state.downlink].map(Bitrate::as_kbps), expected_kbps, "{time_s}");
        assert_eq!(state.modes, expected_modes, "{time_s}");
    }
    assert_eq!(actions.last().unwrap().row.time_s, 5.5);
}

#[test]
fn timeline_records_cross_traffic_as_no_relay_or_half_the_downlink() {
    let events = "
        { at_s = 1, action = 'cross_traffic', select = 'random', count = 1, duration_s = 2, direction = 'up' },
        { at_s = 2, action = 'cross_traffic', select = 'random', count = 1, duration_s = 2, direction = 'down' }";
    let keys = "uplink_kbps = [2000, 2000]\ndownlink_kbps = [9000, 9000]\nqueue_ms = 100";
    let actions =
        list_viewer_actions(&Scenario::parse_text(&format_scenario(keys, events)).unwrap());
    let rows: Vec<_> = actions.iter().map(|a| (a.row.relay, a.row.downlink_kbps)).collect();
    assert_eq!(rows, [(true, 9e3), (false, 9e3), (false, 4.5e3), (true, 4.5e3), (true, 9e3)]);
    assert!(actions.iter().all(|action| action.state.downlink.as_kbps() == 9000));
}

#[test]
fn trace_files_are_relative_to_the_scenario_and_errors_name_the_line() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, text: &str| std::fs::write(directory.path().join(name), text).unwrap();
    let load_scenario = || Scenario::load_file(&directory.path().join("scenario.toml"));
    write_file("scenario.toml", &format_scenario("traces = ['a.1']\nqueue_ms = 100", ""));
    write_file("a.1.up", "1\r\n2\r\n");
    assert!(load_scenario().unwrap_err().to_string().contains("a.1.down: No such file"));
    for (text, expected) in [
        ("1\n-2\n", "a.1.down: line 2: expected milliseconds"),
        ("1\n5\n4\n", "a.1.down: line 3: the time is before"),
        ("0\n", "a.1.down: the last line"),
        ("", "a.1.down: the last line"),
    ] {
        write_file("a.1.down", text);
        let error = load_scenario().unwrap_err().to_string();
        assert!(error.contains("class[0].traces") && error.contains(expected), "{error}");
    }
    write_file("a.1.down", "10\n");
    let scenario = load_scenario().unwrap();
    let LinkProfile { uplink, downlink, .. } = LinkProfile::derive_for_link(&scenario, LinkId(1));
    assert_eq!((uplink.nominal_rate.as_kbps(), downlink.nominal_rate.as_kbps()), (12_000, 1_200));
    assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
}

#[test]
fn invalid_link_keys_are_named() {
    let valid_keys = "traces = ['generated:1']\nqueue_ms = 100\n";
    let origin_event = "{ at_s = 1, action = 'cross_traffic', select = 'origins', count = 1, duration_s = 1, direction = 'up' }";
    for (class_keys, events, expected) in [
        ("queue_ms = 100".into(), "", "class[0].downlink_kbps is required without traces"),
        ("traces = ['generated:1']".into(), "", "class[0].queue_ms is required without"),
        ("traces = ['generated:x']".into(), "", "invalid seed"),
        (format!("{valid_keys}buffer_bytes = 0"), "", "class[0].buffer_bytes must be"),
        (format!("{valid_keys}reorder = 1.5"), "", "class[0].reorder must be"),
        (format!("{valid_keys}loss_burst_packets = 0.5"), "", "class[0].loss_burst_packets must"),
        (valid_keys.into(), origin_event, "event[1].select must pick viewers"),
        (valid_keys.into(), &origin_event.replace("'up'", "'left'"), "key `direction`"),
    ] {
        let error = Scenario::parse_text(&format_scenario(&class_keys, events)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

/// The ranges contain those of the recorded LTE links in `journal/real-links.md`.
#[test]
fn generated_traces_have_gaps_outages_and_bursts() {
    let traces: Vec<_> = (0..16).flat_map(generate_traces).collect();
    let minutes = traces.iter().map(|trace| trace.get_period().as_secs_f64() / 60.0).sum::<f64>();
    let gaps = || traces.iter().flat_map(|t| t.get_times().windows(2).map(|w| w[1] - w[0]));
    for (gap_ms, expected) in [(20, 150.0..400.0), (100, 6.0..30.0), (1000, 0.3..1.5)] {
        let per_minute = gaps().filter(|&gap| gap > gap_ms).count() as f64 / minutes;
        assert!(expected.contains(&per_minute), "{per_minute} gaps over {gap_ms} ms per minute");
    }
    let burst_length = gaps().count() as f64 / gaps().filter(|&gap| gap > 0).count() as f64;
    assert!((1.5..3.5).contains(&burst_length), "{burst_length}");
    assert!(traces.iter().all(|trace| (1_700..16_000).contains(&trace.get_mean_rate().as_kbps())));
}

#[test]
fn variant_keeps_each_viewers_class_delay_and_nat() {
    for seed in 0..4 {
        let standard = generate_scenario(seed, Variants::default());
        let variant =
            generate_scenario(seed, Variants { has_real_links: true, ..Variants::default() });
        assert_eq!(Scenario::parse_text(&variant.format_text().unwrap()).unwrap(), variant);
        assert_eq!(variant.events[..variant.events.len() - 2], standard.events);
        assert!(variant.classes.iter().any(|class| !class.traces.is_empty()));
        for link in (0..200).map(LinkId) {
            let [expected, actual] = [&standard, &variant].map(|scenario| {
                let profile = LinkProfile::derive_for_link(scenario, link);
                (profile.class_index, profile.uplink.delay, profile.nat_kind)
            });
            assert_eq!(actual, expected);
        }
    }
}

//! The metrics and losses that come from status samples, against values computed by hand.

use tollbridge_netem::records::{HostRow, LayoutRow, ProcessUsage, RunRecords, StatusSampler};
use tollbridge_proto::{Counters, Status, TrafficBytes};
use tollbridge_testbed::check::{assess_hosts, check_run};

use crate::fixtures::{EDITED_PEER, Line, build_run};

/// Returns a run in which one viewer plays three layers because it underestimates its downlink.
/// Each peer estimates 90 % of its 10,000 kbit/s, may grant 80 %, grants 60 % and sends 40 %.
pub fn build_sampled_run() -> RunRecords {
    let mut records =
        build_run(|lines| lines.iter_mut().for_each(|line| *line = Line::new(line.chunk, 3)));
    for row in &records.timeline {
        let mut sampler = StatusSampler::new(row);
        let (downlink_estimate_kbps, layer_count) =
            if row.peer == EDITED_PEER { (2_000, 3) } else { (20_000, 5) };
        for second in 1..60 {
            let [media, repair, control, probe] =
                [450_000, 25_000, 20_000, 5_000].map(|bytes| bytes * second);
            let status = Status {
                layer_kbps: [300, 700, 1_400, 2_600, 4_500],
                played_layer_count: layer_count,
                target_layer_count: layer_count,
                downlink_estimate_kbps,
                uplink_estimate_kbps: 9_000,
                budget_kbps: 8_000,
                granted_kbps: 6_000,
                uplink_queue_ms: 38,
                is_in_demand: true,
                counters: Counters {
                    sent: TrafficBytes { media, repair, control, probe },
                    parent_change_count: second.min(10),
                    ..Counters::default()
                },
                ..Status::default()
            };
            let usage = ProcessUsage { cpu_s: 0.01 * second as f64, memory_kib: 8_192 };
            sampler.record_status(&mut records.status, second as f64, &status, Some(usage));
        }
        records.counters.push(sampler.get_counters());
    }
    records
}

#[test]
fn status_samples_survive_the_files_and_give_the_peer_metrics() {
    let directory = tempfile::tempdir().unwrap();
    build_sampled_run().write(directory.path()).unwrap();
    let metrics = check_run(&RunRecords::read(directory.path()).unwrap()).unwrap().peer_metrics;
    let shares = [metrics.repair_share, metrics.control_share, metrics.probe_share];
    assert_eq!(shares, [0.05, 0.04, 0.01].map(Some));
    assert_eq!(metrics.parent_changes_per_minute, Some(10.169492));
    assert_eq!(metrics.steady_parent_changes_per_minute, Some(0.0));
    let viewers = metrics.viewers;
    assert_eq!(
        (viewers.uplink_estimate_accuracy, viewers.uplink_estimate_ratio_p50),
        (Some(1.0), Some(0.9))
    );
    assert_eq!(viewers.uplink_queue_p95_ms, Some(40));
    assert_eq!((viewers.cpu_share_mean, viewers.memory_max_mib), (Some(0.01), Some(8.0)));
}

#[test]
fn losses_are_attributed_to_their_causes() {
    let loss = check_run(&build_sampled_run()).unwrap().steady_loss.unwrap();
    // One of four viewers lacks 3,100 of 4,500 kbit/s.
    let quality = &loss.quality["cable"];
    assert_eq!((quality.total, quality.downlink_estimate), (0.172222, 0.172222));
    let uplink = &loss.uplink["(all)"];
    let parts = [
        uplink.underestimated,
        uplink.headroom,
        uplink.fragmented,
        uplink.granted_unsent,
        uplink.media,
    ];
    assert_eq!(parts, [0.1, 0.1, 0.2, 0.2, 0.36]);
}

#[test]
fn adapted_layer_rates_apply_from_their_first_chunk() {
    let mut records = build_sampled_run();
    records.layouts.push(LayoutRow::new(135, [300.0, 700.0, 2_500.0, 3_000.0, 4_500.0]));
    let steady_efficiency = check_run(&records).unwrap().metrics.steady_efficiency;
    assert_eq!(steady_efficiency, Some(0.888889));
}

#[test]
fn one_overloaded_host_limits_the_run() {
    let healthy = HostRow {
        cpu_share: 0.5,
        lateness_p99_ms: 2.0,
        packet_count: 10_000,
        ..HostRow::default()
    };
    assert!(!assess_hosts(&[healthy; 10]).unwrap().is_host_limited);
    for overloaded in [
        HostRow { cpu_share: 0.99, ..healthy },
        HostRow { lateness_p99_ms: 50.0, ..healthy },
        HostRow { socket_drop_count: 100, ..healthy },
    ] {
        let health = assess_hosts(&[healthy, HostRow { host: 1, ..overloaded }]).unwrap();
        assert_eq!((health.is_host_limited, health.limited_host_count), (true, 1));
    }
}

//! The times to the fair layer.

use serde_json::json;
use tollbridge_netem::records::{EventMarker, RunRecords};
use tollbridge_testbed::check::{PhaseDurations, check_run};

use crate::agreement::{generate_run, run_reference};
use crate::fixtures::{Line, build_run};

#[test]
fn joins_and_faults_equal_the_reference() {
    for seed in 0..6 {
        let mut records = generate_run(seed);
        let events = [("join", 5.0), ("crash", 20.0), ("pause", 33.3), ("partition", 86.0)];
        records.run.events.extend(events.map(|(action, at_s)| EventMarker {
            action: action.into(),
            at_s,
            duration_s: 0.0,
        }));
        let directory = tempfile::tempdir().unwrap();
        records.write(directory.path()).unwrap();
        let phases = check_run(&RunRecords::read(directory.path()).unwrap()).unwrap().phases;
        assert!(phases.join.fair_layer.count > 0 && phases.faults[0].durations.count > 0);
        let expected = run_reference("phase_times", directory.path());
        assert_eq!(json!({"join": phases.join, "faults": phases.faults}), expected, "seed {seed}");
    }
}

#[test]
fn dip_lasts_until_the_earlier_layer_has_held_for_two_seconds() {
    // Keyframes are at multiples of ten chunks. The second fall is part of the first dip.
    let records = build_run(|lines| {
        for chunk in [55, 65, 155, 282] {
            lines[chunk] = Line::new(chunk as u32, 3);
        }
    });
    let result = check_run(&records).unwrap();
    let expected = PhaseDurations {
        count: 3,
        never_count: 1,
        p50_s: Some(3.0),
        p90_s: None,
        p99_s: None,
        max_s: None,
    };
    assert_eq!(result.phases.dip, expected);
    assert!(result.to_string().contains("\n  dip "), "{result}");
}

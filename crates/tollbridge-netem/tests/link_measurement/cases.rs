//! The named cases of the tests and of the example `link_accuracy`.

use tollbridge_proto::Duration;

use crate::classes::Schedule::{Alternating, Constant, Redrawn};
use crate::classes::{CABLE, Class, DSL, FIBER, MOBILE, ORIGIN};
use crate::network::Fault;
use crate::relay::RelayCase;
use crate::viewer::ViewerCase;

const CLASSES: [(&str, Class); 4] =
    [("fiber", FIBER), ("cable", CABLE), ("dsl", DSL), ("4g", MOBILE)];

pub fn list_relay_cases() -> Vec<(String, RelayCase)> {
    let mut cases = Vec::new();
    for (schedule_name, schedule) in
        [("constant", Constant), ("redrawn", Redrawn), ("halved", Alternating(0.5))]
    {
        for (name, class) in CLASSES {
            cases.push((format!("{name} {schedule_name}"), RelayCase::new(class, schedule)));
        }
    }
    for (name, class) in CLASSES {
        let case = RelayCase { has_delay_episodes: true, ..RelayCase::new(class, Constant) };
        cases.push((format!("{name} delayed"), case));
    }
    let cable = RelayCase::new(CABLE, Constant);
    let distant = Class {
        uplink_kbps: (1_500, 3_000),
        delay_ms: 140,
        queue_ms: 100,
        burst_bytes: 60_000,
        ..CABLE
    };
    let special_cases = [
        ("64 kB bucket", RelayCase::new(Class { burst_bytes: 64_000, ..CABLE }, Redrawn)),
        ("distant bucket", RelayCase::new(distant, Constant)),
        ("8 kB bucket", RelayCase::new(Class { burst_bytes: 8_000, ..CABLE }, Redrawn)),
        (
            "shrinking bucket",
            RelayCase {
                duration: Duration::from_secs(15),
                is_bucket_scaled: true,
                ..RelayCase::new(
                    Class { burst_bytes: 120_000, uplink_kbps: (5_000, 10_000), ..CABLE },
                    Alternating(0.2),
                )
            },
        ),
        ("25 ms queue", RelayCase::new(Class { queue_ms: 25, ..FIBER }, Redrawn)),
        ("10 ms queue", RelayCase::new(Class { queue_ms: 10, ..FIBER }, Redrawn)),
        ("fiber to 4 %", RelayCase::new(FIBER, Alternating(0.04))),
        (
            "origin",
            RelayCase { duration: Duration::from_secs(7), ..RelayCase::new(ORIGIN, Constant) },
        ),
        (
            "never idle",
            RelayCase {
                grant_factor: 1.2,
                duration: Duration::from_secs(90),
                ..RelayCase::new(Class { uplink_kbps: (10_000, 40_000), ..FIBER }, Constant)
            },
        ),
        ("relay stalls", RelayCase { relay_fault: Fault::Stalls, ..cable }),
        ("cable outages", RelayCase { relay_fault: Fault::Outages, ..cable }),
        (
            "fiber outages",
            RelayCase { relay_fault: Fault::Outages, ..RelayCase::new(FIBER, Constant) },
        ),
        ("child stalls", RelayCase { child_fault: Fault::Stalls, ..cable }),
        ("false reports", RelayCase { child_fault: Fault::FalseReports, ..cable }),
        ("congested children", RelayCase { has_congested_children: true, ..cable }),
    ];
    cases.extend(special_cases.map(|(name, case)| (name.to_owned(), case)));
    cases
}

pub fn list_viewer_cases() -> Vec<(&'static str, ViewerCase)> {
    let dsl = ViewerCase::new(DSL, (1_500, 7_000), Constant);
    let fast = ViewerCase::new(DSL, (7_000, 25_000), Constant);
    let mobile = ViewerCase::new(MOBILE, (3_000, 12_000), Redrawn);
    vec![
        ("fiber", ViewerCase::new(FIBER, FIBER.downlink_kbps, Redrawn)),
        ("cable", ViewerCase::new(CABLE, CABLE.downlink_kbps, Redrawn)),
        ("fast dsl", fast),
        ("fast 4g", ViewerCase::new(MOBILE, (15_000, 40_000), Redrawn)),
        ("dsl constant", dsl),
        ("dsl redrawn", ViewerCase { schedule: Redrawn, ..dsl }),
        ("4g constant", ViewerCase::new(MOBILE, (1_200, 7_000), Constant)),
        ("4g redrawn", mobile),
        ("30 kB bucket", ViewerCase::new(CABLE, (1_500, 7_000), Constant)),
        ("40 ms queue", ViewerCase::new(FIBER, (1_500, 7_000), Redrawn)),
        ("400 kbit/s", ViewerCase::new(DSL, (400, 400), Constant)),
        ("6,000 to 400 kbit/s", ViewerCase::new(DSL, (6_000, 6_000), Alternating(400.0 / 6_000.0))),
        ("viewer stalls", ViewerCase { viewer_fault: Fault::Stalls, ..dsl }),
        ("dsl outages", ViewerCase { viewer_fault: Fault::Outages, ..dsl }),
        ("fast dsl outages", ViewerCase { viewer_fault: Fault::Outages, ..fast }),
        (
            "4g outages",
            ViewerCase {
                viewer_fault: Fault::Outages,
                ..ViewerCase::new(MOBILE, (3_000, 12_000), Constant)
            },
        ),
        ("false stamps", ViewerCase { parent_fault: Fault::FalseStamps, ..dsl }),
    ]
}

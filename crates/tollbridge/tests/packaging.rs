//! The files in `packaging/`.

const UNIT_TEMPLATE: &str = include_str!("../../../packaging/tollbridge.service.in");

/// A service that is not root has a capability only if both sets hold it.
#[test]
fn units_have_only_the_capability_to_bind_ports_below_1024() {
    for key in ["AmbientCapabilities=", "CapabilityBoundingSet="] {
        let values: Vec<_> =
            UNIT_TEMPLATE.lines().filter_map(|line| line.strip_prefix(key)).collect();
        assert_eq!(values, ["CAP_NET_BIND_SERVICE"], "{key}");
    }
}

#[test]
fn units_restart_after_any_number_of_failures() {
    let (unit_section, _) = UNIT_TEMPLATE.split_once("[Service]").unwrap();
    assert!(unit_section.lines().any(|line| line == "StartLimitIntervalSec=0"));
}

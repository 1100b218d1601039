//! `tollbridge generate` and `tollbridge evaluate`.

use crate::support::{assert_refusal, run_to_json, run_to_text, run_tollbridge};
use serde_json::Value;
use tollbridge_netem::Scenario;
use tollbridge_netem::generator::{Variants, generate_scenario};

const SMOKE_RUNS: &str = "evaluate scenarios/smoke.toml --viewers 20 --first-seed 7 --count 2";

#[test]
fn generate_prints_the_scenario_with_its_variants_and_overrides() {
    let text = run_to_text("generate 5 --distant --viewers 100 --no-origin-floor");
    let mut expected =
        generate_scenario(5, Variants { has_distant_viewers: true, ..Variants::default() });
    expected.rescale_without_origin_floor(100).unwrap();
    assert_eq!(expected.origins.uplink_kbps, 2500.0);
    assert_eq!(Scenario::parse_text(&text).unwrap(), expected);
}

#[test]
fn results_equal_those_of_simulate_and_check_at_any_thread_count() {
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path().display();
    let report = run_to_json(&format!("{SMOKE_RUNS} --json --threads 1 --output {output}"));
    assert_eq!(report, run_to_json(&format!("{SMOKE_RUNS} --json --threads 4")));

    let runs = report["runs"].as_array().unwrap();
    assert_eq!(runs.iter().map(|run| &run["seed"]).collect::<Vec<_>>(), [7, 8]);
    run_to_text(&format!("simulate {output}/02-smoke/scenario.toml --output {output}/again"));
    for name in ["02-smoke", "again"] {
        assert_eq!(run_to_json(&format!("check {output}/{name} --json")), runs[1]["check"]);
    }
    let get_efficiency = |metrics: &Value| metrics["quality_efficiency"].as_f64().unwrap();
    let [first, second] = [0, 1].map(|index| get_efficiency(&runs[index]["check"]));
    assert!((get_efficiency(&report["mean"]) - first.midpoint(second)).abs() < 1e-9);
    assert_eq!(get_efficiency(&report["worst"]), first.min(second));
}

/// No protocol delivers a chunk over a link that loses every packet.
#[test]
fn broken_gates_and_failed_runs_are_listed_and_give_exit_status_1() {
    let directory = tempfile::tempdir().unwrap();
    let smoke = Scenario::parse_text(include_str!("../../../../scenarios/smoke.toml")).unwrap();
    let mut lossy = Scenario { name: "lossy".into(), ..smoke.clone() };
    lossy.classes.iter_mut().for_each(|class| class.loss = 1.0);
    let oversized =
        Scenario { name: "oversized".into(), layer_kbps: [1, 2, 3, 4, 1 << 30], ..smoke };
    let paths = [lossy, oversized].map(|scenario| {
        let path = directory.path().join(&scenario.name);
        std::fs::write(&path, scenario.format_text().unwrap()).unwrap();
        path.display().to_string()
    });
    let output = run_tollbridge(&format!("{SMOKE_RUNS} {}", paths.join(" ")));
    let text = String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(1), "{text}");
    assert_eq!(text.lines().filter(|line| line.ends_with("BROKEN")).count(), 4, "{text}");
    for expected in [
        "\nmean ",
        "\nworst ",
        "4 of 6 runs break a gate",
        "lossy, seed 8: promise 3: ",
        "oversized, seed 7: no result: layer_kbps",
    ] {
        assert!(text.contains(expected), "expected {expected:?} in: {text}");
    }
}

#[test]
fn bad_input_is_refused_by_name() {
    for (arguments, expected_text) in [
        ("generate x", "SEED"),
        ("generate 1 --no-origin-floor", "--viewers"),
        ("evaluate scenarios/absent.toml", "scenarios/absent.toml"),
        ("evaluate scenarios/smoke.toml --distant", "--distant"),
        ("evaluate --count 0", "--count"),
        ("evaluate --first-seed 4294967295 --count 2", "--first-seed"),
        ("evaluate --viewers 0", "--viewers"),
        ("evaluate --playout-delay-ms 1", "--playout-delay-ms"),
        ("evaluate --output Cargo.toml", "--output"),
    ] {
        assert_refusal(arguments, expected_text);
    }
}

//! `check` and `report`, on the records of `simulate`.

use std::fs;

use serde_json::{Value, json};

use crate::harness::Stream;

#[test]
fn exit_status_tells_kept_promises_from_broken_ones_and_from_errors() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let scenario = include_str!("../../../../scenarios/smoke.toml");
    fs::write(stream.get_path("smoke.toml"), scenario).unwrap();
    assert!(stream.run_command("simulate smoke.toml --viewers 20 --output run").status.success());
    let check_run = || {
        let output = stream.run_command("check run --json");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        (output.status.code(), result["promises"].clone())
    };
    assert_eq!(check_run(), (Some(0), json!({"1": true, "2": true, "3": true, "4": true})));

    // The base layer of chunk 100 now has another published digest than the one played.
    let path = stream.get_path("run/published.csv");
    let mut published = fs::read_to_string(&path).unwrap();
    let start = published.find("\n100,").unwrap() + 5;
    published.replace_range(start..start + 16, "0123456789abcdef");
    fs::write(&path, published).unwrap();
    assert_eq!(check_run(), (Some(1), json!({"1": false, "2": true, "3": true, "4": true})));

    assert!(stream.run_command("report run").status.success());
    let page = fs::read_to_string(stream.get_path("run/report.html")).unwrap();
    assert!(page.contains("layer 0 of chunk 100 differs from the published bytes"));

    fs::remove_file(stream.get_path("run/timeline.csv")).unwrap();
    let output = stream.run_command("check run");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("run/timeline.csv"));
}

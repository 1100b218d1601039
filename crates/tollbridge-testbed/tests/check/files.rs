//! Reading records: several hosts, edited files and invalid files.

use std::fs;
use std::path::Path;

use tollbridge_netem::records::{RunInfo, RunRecords};
use tollbridge_testbed::check::check_run;

use crate::agreement::{assert_agreement, generate_run};
use crate::fixtures::build_run;

fn check_directory(directory: &Path) -> Result<String, String> {
    let records = RunRecords::read(directory).map_err(|error| error.to_string())?;
    check_run(&records).map(|result| result.to_string()).map_err(|error| error.to_string())
}

fn edit_file(path: &Path, edit_text: impl Fn(String) -> String) {
    fs::write(path, edit_text(fs::read_to_string(path).expect("the file is text")))
        .expect("the file is writable");
}

#[test]
fn hosts_merge_into_the_whole_run() {
    let directory = tempfile::tempdir().unwrap();
    let [whole, hosts, merged] =
        ["whole", "hosts", "merged"].map(|name| directory.path().join(name));
    let mut records = generate_run(3);
    records.write(&whole).unwrap();
    for host in 0..3 {
        let mut share =
            RunRecords { run: RunInfo { host_count: 3, ..records.run.clone() }, ..records.clone() };
        share.timeline.retain(|row| row.peer % 3 == host);
        share.playback.retain(|row| row.peer % 3 == host);
        share.base_gaps.retain(|row| row.peer % 3 == host);
        share.traffic.retain(|row| row.peer % 3 == host);
        share.deliveries.retain(|row| row.peer % 3 == host);
        share.write(&hosts.join(format!("host-{host}"))).unwrap();
    }
    assert_eq!(check_directory(&hosts).unwrap(), check_directory(&whole).unwrap());

    RunRecords::read(&hosts).unwrap().write(&merged).unwrap();
    assert_eq!(assert_agreement(&merged), assert_agreement(&whole));

    fs::remove_dir_all(hosts.join("host-1")).unwrap();
    assert!(check_directory(&hosts).unwrap_err().contains("host_count is 3, but 2 hosts"));
}

#[test]
fn byte_order_mark_and_line_endings_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    build_run(|_| {}).write(directory.path()).unwrap();
    let expected = check_directory(directory.path()).unwrap();
    for entry in fs::read_dir(directory.path()).unwrap() {
        edit_file(&entry.unwrap().path(), |text| {
            format!("\u{feff}{}\r\n", text.replace('\n', " \r\n"))
        });
    }
    assert_eq!(check_directory(directory.path()).unwrap(), expected);
}

#[test]
fn errors_name_the_file_and_the_field() {
    let cases = [
        (
            "run.json",
            "\"chunk_ms\": 200",
            "\"chunk_ms\": 0",
            "run.json: chunk_ms: must be positive",
        ),
        (
            "run.json",
            "\"chunk_ms\": 200",
            "\"chunk_ms\": \"x\"",
            "run.json: chunk_ms: invalid type",
        ),
        ("run.json", "60.0", "1e12", "run.json: duration_s: must lie in 0 to 86400"),
        (
            "timeline.csv",
            ",20000",
            ",fast",
            "timeline.csv: line 3, field downlink_kbps: invalid float",
        ),
        ("timeline.csv", "open", "closed", "timeline.csv: line 2: unknown variant `closed`"),
        ("traffic.csv", "\n4,", "\n9,", "traffic.csv, field peer: 9 is not in timeline.csv"),
        ("playback.csv", "555\n", "558\n", "playback.csv, field layers: peer 1 has a character"),
        ("deliveries.csv", "0-284", "284-0", "deliveries.csv: line 2: run \"284-0:5\""),
    ];
    for (file_name, old, new, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        build_run(|_| {}).write(directory.path()).unwrap();
        edit_file(&directory.path().join(file_name), |text| text.replace(old, new));
        let error = check_directory(directory.path()).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

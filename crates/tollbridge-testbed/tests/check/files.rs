//! Reading records: several hosts, edited files and invalid files.

use std::fs;
use std::path::Path;

use tollbridge_netem::records::{RunInfo, RunRecords};
use tollbridge_testbed::check::check_run;

use crate::agreement::{assert_agreement, generate_run};
use crate::fixtures::{EDITED_PEER, build_run};

fn check_directory(directory: &Path) -> Result<String, String> {
    let records = RunRecords::read(directory).map_err(|error| error.to_string())?;
    check_run(&records).map(|result| result.to_string()).map_err(|error| error.to_string())
}

fn edit_file(path: &Path, edit_text: impl Fn(String) -> String) {
    fs::write(path, edit_text(fs::read_to_string(path).expect("the file is text")))
        .expect("the file is writable");
}

/// Returns the records of one of three hosts. Host 0 has the publisher.
fn select_share(records: &RunRecords, host: u32) -> RunRecords {
    let mut share =
        RunRecords { run: RunInfo { host_count: 3, ..records.run.clone() }, ..records.clone() };
    share.timeline.retain(|row| row.peer % 3 == host);
    share.playback.retain(|row| row.peer % 3 == host);
    share.base_gaps.retain(|row| row.peer % 3 == host);
    share.traffic.retain(|row| row.peer % 3 == host);
    share.deliveries.retain(|row| row.peer % 3 == host);
    share.published.retain(|_| host == 0);
    share
}

/// Writes `shares` to directories that sort in their order, and reads them as one run.
fn read_shares(shares: [RunRecords; 3]) -> Result<RunRecords, String> {
    let directory = tempfile::tempdir().expect("the directory is created");
    for (index, mut share) in shares.into_iter().enumerate() {
        share.write(&directory.path().join(index.to_string())).expect("the records are written");
    }
    RunRecords::read(directory.path()).map_err(|error| error.to_string())
}

#[test]
fn copy_of_a_host_or_one_of_an_earlier_run_does_not_replace_a_missing_one() {
    let records = build_run(|_| {});
    let error = read_shares([0, 0, 2].map(|host| select_share(&records, host))).unwrap_err();
    assert!(error.contains("peer 0 is also in"), "{error}");

    let mut shares = [0, 1, 2].map(|host| select_share(&records, host));
    for (share, start_unix_ms) in shares.iter_mut().zip([2_000, 1_000, 2_000]) {
        share.run.start_unix_ms = Some(start_unix_ms);
    }
    assert!(read_shares(shares).unwrap_err().contains("describes another run"));
}

#[test]
fn interrupted_host_breaks_no_promise_and_hides_no_earlier_violation() {
    // At 30 s, the viewer's own host or the publisher's is interrupted.
    for (interrupted_host, has_gap) in
        [(EDITED_PEER, false), (EDITED_PEER, true), (0, false), (0, true)]
    {
        let records = build_run(|lines| {
            match interrupted_host {
                0 => lines[150..].iter_mut().for_each(|line| line.digests = None),
                _ => lines.truncate(135),
            }
            lines.retain(|line| !has_gap || line.chunk != 90);
        });
        for order in [[0, 1, 2], [2, 1, 0]] {
            let shares = order.map(|host| {
                let mut share = select_share(&records, host);
                if host == interrupted_host {
                    share.run.duration_s = 30.0;
                    share.playback.iter_mut().for_each(|row| row.layers.truncate(150));
                }
                share
            });
            let result = check_run(&read_shares(shares).unwrap()).unwrap();
            let promises = Vec::from_iter(result.promises.values().copied());
            assert_eq!(promises, [true, !has_gap, true, true].map(Some), "{order:?}: {result}");
        }
    }
}

#[test]
fn absent_empty_or_truncated_table_is_refused() {
    for name in ["timeline", "playback", "base_gaps", "traffic", "published", "deliveries"] {
        let directory = tempfile::tempdir().unwrap();
        let mut records = build_run(|_| {});
        records.write(directory.path()).unwrap();
        let path = directory.path().join(format!("{name}.csv"));
        let assert_refused = || {
            let error = check_directory(directory.path()).unwrap_err();
            assert!(error.contains(&format!("{name}.csv: ")), "{error}");
        };
        let text = fs::read_to_string(&path).unwrap();
        for length in [text.len() - 2, text.trim_end().rfind('\n').unwrap() + 1, 0] {
            fs::write(&path, &text[..length]).unwrap();
            assert_refused();
        }
        // Earlier releases wrote no row counts.
        records.run.write(directory.path()).unwrap();
        assert_refused();
        fs::remove_file(&path).unwrap();
        assert_refused();
    }
}

#[test]
fn inaccessible_optional_file_is_not_taken_for_an_absent_one() {
    for name in ["layouts.csv", "status.jsonl"] {
        let directory = tempfile::tempdir().unwrap();
        build_run(|_| {}).write(directory.path()).unwrap();
        // Unlike a lack of permission, a loop of links also stops root.
        let path = directory.path().join(name);
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(check_directory(directory.path()).unwrap_err().contains(name));
    }
}

#[test]
fn hosts_merge_into_the_whole_run() {
    let directory = tempfile::tempdir().unwrap();
    let [whole, hosts, merged] =
        ["whole", "hosts", "merged"].map(|name| directory.path().join(name));
    let mut records = generate_run(3);
    records.write(&whole).unwrap();
    for host in 0..3 {
        select_share(&records, host).write(&hosts.join(format!("host-{host}"))).unwrap();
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

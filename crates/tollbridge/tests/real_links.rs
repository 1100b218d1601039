//! The commands that write and read cellular traces.

use std::process::{Command, Output};

use tollbridge_netem::generator::generate_traces;
use tollbridge_netem::trace::TraceSource;

fn run_tollbridge(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
    command.args(arguments.split_whitespace()).output().expect("the program starts")
}

#[test]
fn generate_trace_writes_the_generated_pair_and_replaces_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("lte");
    let write_traces =
        |seed| run_tollbridge(&format!("generate-trace {seed} --output {}", path.display()));
    assert!(write_traces(7).status.success());
    assert!(String::from_utf8_lossy(&write_traces(8).stderr).contains("lte.up exists"));
    assert_eq!(TraceSource::Files(path).load_traces().unwrap(), generate_traces(7));
}

#[test]
fn records_with_real_links_and_late_reads_do_not_depend_on_the_thread_count() {
    let read_records = |thread_count| {
        let directory = tempfile::tempdir().unwrap();
        let output = run_tollbridge(&format!(
            "simulate ../../scenarios/real-links.toml --viewers 48 --read-interval-ms 16 \
             --timestamp-noise-ms 5 --threads {thread_count} --output {}",
            directory.path().display()
        ));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        ["playback.csv", "counters.csv", "origin_load.csv"]
            .map(|name| std::fs::read(directory.path().join(name)).unwrap())
    };
    assert!(read_records(1) == read_records(3));
}

//! Runs the binary in the repository's root. Arguments are separated by spaces.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

pub fn run_tollbridge(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tollbridge"))
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
        .args(arguments.split_whitespace())
        .output()
        .expect("the binary starts")
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn run_to_text(arguments: &str) -> String {
    let output = run_tollbridge(arguments);
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|s| String::from_utf8_lossy(s));
    assert!(output.status.success(), "{arguments}: {stdout}{stderr}");
    stdout.into_owned()
}

#[track_caller]
pub fn run_to_json(arguments: &str) -> Value {
    serde_json::from_str(&run_to_text(arguments)).expect("the output is JSON")
}

#[track_caller]
pub fn assert_refusal(arguments: &str, expected_text: &str) {
    let output = run_tollbridge(arguments);
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{arguments}: {message}");
    assert!(message.contains(expected_text), "expected {expected_text} in: {message}");
}

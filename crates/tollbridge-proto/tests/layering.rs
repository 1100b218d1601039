//! The modules of the crate import each other without a cycle, and its components exchange values.
#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::fs;
use std::path::Path;

/// Each module may import only those before it. Items at the crate's root are not checked.
const MODULES: [&str; 24] = [
    "round_trip",
    "token_bucket",
    "throttle",
    "transport",
    "stream",
    "parameters",
    "clock",
    "session",
    "tokens",
    "update",
    "inbox",
    "link",
    "audience",
    "feed",
    "wire",
    "connection",
    "allocation",
    "delivery",
    "receive",
    "http",
    "membership",
    "status",
    "role",
    "http_client",
];

/// Returns the source of the file or directory at `path`, without its tests.
fn read_source(path: &Path) -> String {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|stem| stem == "tests") || !path.exists() => {
            String::new()
        }
        Ok(entries) => entries.map(|entry| read_source(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap().split("mod tests {").next().unwrap().to_owned(),
    }
}

#[test]
fn module_imports_no_later_one() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (index, module) in MODULES.iter().enumerate() {
        let path = directory.join(module);
        let source = read_source(&path) + &read_source(&path.with_extension("rs"));
        assert!(!source.is_empty(), "there is no module {module}");
        for later in &MODULES[index + 1..] {
            assert!(!source.contains(&format!("use crate::{later}::")), "{module} imports {later}");
        }
    }
}

/// The modules whose components take and return values.
const VALUE_MODULES: [&str; 4] = ["allocation", "delivery", "receive", "http"];
/// It writes each block of the upload queue straight into the endpoint's packet.
const ENDPOINT_ADAPTER: &str = "delivery/transmitter.rs";

#[test]
fn component_never_names_the_endpoint() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let adapter = read_source(&directory.join(ENDPOINT_ADAPTER));
    for module in VALUE_MODULES {
        let source = read_source(&directory.join(module)).replace(&adapter, "");
        let line = source.lines().find(|line| line.contains("Endpoint"));
        assert_eq!(line, None, "{module} names the endpoint");
    }
}

#[test]
fn receiver_knows_no_connection_and_no_estimator() {
    let source = read_source(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src/receive"));
    assert!(!source.contains("crate::connection"), "receive imports connection");
    let mut words = source.split(|character: char| !character.is_alphanumeric());
    assert!(words.all(|word| word != "Link"), "receive names the link, and not its estimate");
}

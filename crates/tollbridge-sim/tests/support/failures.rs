//! The report of a test that runs several seeds.
//!
//! Its first line lists every failure between brackets, as in `failures: [seed 5: 1 x skips]`. With
//! that line as its `#[should_panic(expected = "...")]`, a test expects exactly those failures: it
//! fails if another seed or check fails, if a count changes, or if a listed seed passes.

/// One check that fails on one seed.
pub struct Failure {
    /// The seed, the number of violators and the check, without any measured value.
    pub summary: String,
    pub details: String,
}

#[track_caller]
pub fn assert_no_failure(failures: &[Failure]) {
    let summaries: Vec<_> = failures.iter().map(|failure| failure.summary.as_str()).collect();
    let lines: Vec<_> = failures.iter().map(|f| format!("{}: {}", f.summary, f.details)).collect();
    assert!(failures.is_empty(), "failures: [{}]\n{}", summaries.join("; "), lines.join("\n"));
}

//! The `tollbridge` command line.

fn main() {}

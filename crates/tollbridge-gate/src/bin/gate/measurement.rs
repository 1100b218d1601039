//! Runs the workloads of a commit in a checkout of its own, and keeps their observations.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use tollbridge_gate::baseline::Results;
use tollbridge_gate::observation::{PANIC_CHECK, read_directory};
use tollbridge_gate::settings::{OUTPUT_VARIABLE, REPLICATES_VARIABLE, SEEDS_VARIABLE};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// A workload runs on all cores. The second fills those that the first's last runs leave idle.
const CARGO_ARGUMENTS: &str = "test --locked --no-default-features -p tollbridge-sim -p tollbridge \
    --test faults --test optimum --test overload --test simulator -- --test-threads 2";

/// The runs to make.
#[derive(Debug, clap::Args)]
pub struct Selection {
    /// Run only the workloads whose module path and name contain one of these
    #[arg(value_name = "FILTER")]
    filters: Vec<String>,
    /// Number of replicates, from 0 on
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(2..))]
    replicates: u16,
}

/// Returns the results of `commit` by workload. `seeds` replaces each workload's own, unless it is
/// empty. Runs that an earlier call has made are not repeated.
pub fn measure_commit(
    commit: &str,
    selection: &Selection,
    seeds: &[u64],
) -> anyhow::Result<BTreeMap<String, Results>> {
    let repository = Path::new(REPOSITORY);
    let hash = run_git(repository, &["rev-parse", "--verify", &format!("{commit}^{{commit}}")])?;
    let directory = repository.join("target/gate");
    let checkout = directory.join("checkout");
    run_git(repository, &["cat-file", "-e", &format!("{hash}:crates/tollbridge-gate")])
        .with_context(|| {
            format!("commit {commit} precedes the gate, so its tests record nothing")
        })?;
    if !checkout.exists() {
        run_git(repository, &["clone", "--shared", "--no-checkout", ".", "target/gate/checkout"])?;
    }
    run_git(&checkout, &["checkout", "--force", "--detach", &hash])?;

    let seeds = join_numbers(seeds.iter().copied());
    let output_directory = directory.join(format!("observations/{hash}/seeds-{seeds}"));
    std::fs::create_dir_all(&output_directory)?;
    let build_command = || {
        let mut command = Command::new("cargo");
        command.current_dir(&checkout).args(CARGO_ARGUMENTS.split(' ')).args(&selection.filters);
        command
    };
    let list = read_output(build_command().arg("--list"))?;
    let mut command = build_command();
    command.env(REPLICATES_VARIABLE, join_numbers((0..selection.replicates).map(u64::from)));
    command.env(OUTPUT_VARIABLE, &output_directory).env_remove(SEEDS_VARIABLE);
    command.envs((!seeds.is_empty()).then_some((SEEDS_VARIABLE, &seeds)));
    read_output(command.stdout(std::io::stderr()))?;

    let paths = list.lines().filter_map(|line| line.strip_suffix(": test"));
    let names: BTreeSet<_> = paths.filter_map(|path| path.rsplit("::").next()).collect();
    let mut workloads = BTreeMap::new();
    for (workload, mut observations) in read_directory(&output_directory)? {
        if !names.contains(workload.as_str()) {
            continue;
        }
        observations.retain(|observation| observation.replicate < selection.replicates);
        if let Some(panic) = observations.iter().find(|o| o.check == PANIC_CHECK) {
            bail!("{workload} panics at commit {commit}: {panic}");
        }
        workloads.insert(workload, Results::from_observations(&observations));
    }
    ensure!(!workloads.is_empty(), "no workload of {commit} matches {:?}", selection.filters);
    Ok(workloads)
}

fn run_git(directory: &Path, arguments: &[&str]) -> anyhow::Result<String> {
    read_output(Command::new("git").current_dir(directory).args(arguments))
}

fn read_output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot start {command:?}"))?;
    ensure!(output.status.success(), "{command:?} ended with {}", output.status);
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

fn join_numbers(numbers: impl Iterator<Item = u64>) -> String {
    numbers.map(|number| number.to_string()).collect::<Vec<_>>().join(",")
}

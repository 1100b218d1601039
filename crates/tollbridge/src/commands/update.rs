//! `tollbridge update`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use tollbridge_node::files::{
    Descriptor, NewFile, Origin, OriginAddress, PUBLIC_FILE_MODE, SECRET_FILE_MODE, create_files,
    format_key_file, is_absent, read_text_file, replace_file,
};
use tollbridge_node::{OriginResolver, UpdateSender, generate_random_bytes, read_unix_time};
use tollbridge_proto::session::{PublicKey, TokenId};
use tollbridge_proto::update::{StreamUpdate, UpdatedOrigin};
use tollbridge_proto::{Duration, StandardSuite};

use super::keygen::{OriginAddresses, parse_origin};
use crate::node_options::open_update_store;
use crate::output::print_line;
use crate::stream_files::{
    SIGNING_KEY_FILE, URL_FILE, derive_session_key, locate_file, read_relay_credential,
    read_signing_key,
};

/// The wait for the origins that are down. It covers a lost handshake.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(4);
const EXAMPLES: &str = "\
Examples:
  tollbridge update match/stream.toml --add-origin c.example:7400
  tollbridge update match/stream.toml --remove-origin a.example:7400 --add-origin d.example:7400
  tollbridge update match/stream.toml --revoke-relay relay.credential";

/// Add or remove origins, or revoke a relay credential, at all running nodes and in the descriptor
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The descriptor file. It and stream.url beside it are rewritten
    #[arg(env = "TOLLBRIDGE_STREAM", value_hint = clap::ValueHint::FilePath, hide_env_values = true)]
    stream: String,
    /// The secret signing key [default: signing.key beside the descriptor]
    #[arg(long, env = "TOLLBRIDGE_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// The address of a new origin, or its several addresses as for keygen. Its key is written beside
    /// the descriptor
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_origin)]
    add_origin: Vec<OriginAddresses>,
    /// Any address of an origin in the descriptor. It hands its viewers over and exits
    #[arg(long, value_name = "HOST:PORT")]
    remove_origin: Vec<OriginAddress>,
    /// A relay credential: its file, or its identifier from the dashboard
    #[arg(long, value_name = "FILE|ID")]
    revoke_relay: Vec<String>,
}

/// Changes the newest update that this host or an origin has, writes the files, and then delivers it.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = Path::new(&arguments.stream);
    ensure!(
        !Descriptor::is_url(&arguments.stream) && !Descriptor::is_url(&read_text_file(path)?),
        "expected the descriptor's file, such as stream.toml, and found a stream URL"
    );
    let key_path =
        locate_file(arguments.signing_key.as_deref(), &arguments.stream, SIGNING_KEY_FILE)?;
    // Two commands on one host would otherwise start from the same update.
    let lock = File::open(&key_path).with_context(|| key_path.display().to_string())?;
    lock.lock()?;
    let mut descriptor = Descriptor::load(&arguments.stream)?;
    let signing_key = read_signing_key(Some(&key_path), &arguments.stream, &descriptor)?;
    let revoked = arguments.revoke_relay.iter().map(|text| identify_relay(text, &descriptor));
    let revoked: Vec<_> = revoked.collect::<anyhow::Result<_>>().context("--revoke-relay")?;

    let resolved = OriginResolver::start(&descriptor).get_stream_descriptor();
    let mut sender = UpdateSender::new(resolved, &signing_key)?;
    let running_keys = fetch_update(&mut sender, &mut descriptor)?;
    // A new number would rank a possibly outdated descriptor above the updates that it lacks.
    let has_changes = !(arguments.add_origin.is_empty()
        && arguments.remove_origin.is_empty()
        && revoked.is_empty());
    ensure!(has_changes || !running_keys.is_empty(), "no origin answers; nothing has changed");
    let (origins, key_files) = change_origins(&arguments, &descriptor, &running_keys)?;
    let previous =
        sender.get_update().map(|update| update.get_content().clone()).unwrap_or_default();
    let mut update = StreamUpdate {
        // The time orders the updates of two hosts that have not seen each other's.
        number: read_unix_time().as_millis().max(previous.number + 1),
        origins: origins.iter().map(resolve_origin).collect(),
        revoked_relays: [previous.revoked_relays, revoked].concat(),
    };
    update.revoked_relays.sort_unstable();
    update.revoked_relays.dedup();
    let update = update.sign::<StandardSuite>(&signing_key)?;
    let previous_origins = descriptor.origins.clone();
    descriptor.apply_update(&update)?;
    write_files(path, &descriptor, &key_files)?;

    sender.offer_update(update.clone());
    let confirmed_keys = sender.synchronize_origins(&running_keys, DELIVERY_TIMEOUT)?;
    ensure!(
        sender.get_update() == Some(&update),
        "an origin has a newer update from another host; repeat this command"
    );
    for origin in previous_origins.iter().filter(|own| !confirmed_keys.contains(&get_key(own))) {
        tracing::warn!(origin = %origin.address, "no confirmation; it learns the update from any other node");
    }
    ensure!(
        !confirmed_keys.is_empty(),
        "no origin answers. {0} has the update; if any node is running, repeat `tollbridge update {0}` \
         without flags once an origin answers",
        path.display()
    );
    tracing::info!(
        number = descriptor.update_number,
        origin_count = confirmed_keys.len(),
        "the running origins have the update"
    );
    Ok(ExitCode::SUCCESS)
}

/// Brings `descriptor` up to date with this host's nodes and the origins. Returns the keys of those that run.
fn fetch_update(
    sender: &mut UpdateSender,
    descriptor: &mut Descriptor,
) -> anyhow::Result<Vec<PublicKey>> {
    let local_updates = [descriptor.verify_update()?, open_update_store(descriptor).load_update()];
    local_updates.into_iter().flatten().for_each(|update| sender.offer_update(update));
    loop {
        let keys = list_keys(&descriptor.origins);
        let running_keys = sender.synchronize_origins(&keys, FETCH_TIMEOUT)?;
        if sender.get_update().map(|update| descriptor.apply_update(update)).transpose()?
            != Some(true)
        {
            return Ok(running_keys);
        }
        sender.set_origins(OriginResolver::start(descriptor).get_stream_descriptor().origins);
    }
}

/// Returns the origins after the change, and the key file of each added one.
fn change_origins(
    arguments: &Arguments,
    descriptor: &Descriptor,
    running_keys: &[PublicKey],
) -> anyhow::Result<(Vec<Origin>, Vec<NewFile>)> {
    let mut origins = descriptor.origins.clone();
    for address in &arguments.remove_origin {
        let Some(removed) = descriptor.origins.iter().find(|own| own.address == *address) else {
            let addresses: Vec<_> =
                descriptor.origins.iter().map(|own| own.address.to_string()).collect();
            bail!(
                "--remove-origin: {address} is no origin; expected one of {}",
                addresses.join(", ")
            );
        };
        origins.retain(|origin| origin.key != removed.key);
    }
    ensure!(
        running_keys.is_empty() || origins.iter().any(|own| running_keys.contains(&get_key(own))),
        "--remove-origin: no running origin would remain; first add another and start it"
    );
    // The names of removed origins' keys stay in use on their hosts.
    let directory = Path::new(&arguments.stream);
    let names = (list_keys(&descriptor.origins).len()..).map(|index| format!("origin-{index}.key"));
    let names = names.filter(|name| is_absent(&directory.with_file_name(name)));
    let mut key_files = Vec::new();
    for (addresses, name) in arguments.add_origin.iter().zip(names) {
        let secret = generate_random_bytes()?;
        for address in addresses.iter().cloned() {
            let is_new = origins.iter().all(|origin| origin.address != address);
            ensure!(is_new, "--add-origin: {address} is already an origin");
            origins.push(Origin { address, key: derive_session_key(secret) });
        }
        key_files.push(NewFile {
            name,
            contents: format_key_file(&secret),
            mode: SECRET_FILE_MODE,
        });
    }
    Ok((origins, key_files))
}

/// Writes the new keys and then the descriptor, and prints the path of each key. After an error in
/// either, neither has changed.
fn write_files(path: &Path, descriptor: &Descriptor, key_files: &[NewFile]) -> anyhow::Result<()> {
    let directory = path.with_file_name(".");
    let created =
        (!key_files.is_empty()).then(|| create_files(&directory, key_files)).transpose()?;
    replace_file(path, &descriptor.format_toml(), PUBLIC_FILE_MODE)?;
    created.into_iter().for_each(|files| files.keep_files());
    let url_path = path.with_file_name(URL_FILE);
    let is_same_stream = |other: Descriptor| other.verifying_key == descriptor.verifying_key;
    if Descriptor::load(&url_path.to_string_lossy()).is_ok_and(is_same_stream) {
        replace_file(&url_path, &format!("{}\n", descriptor.format_url()), PUBLIC_FILE_MODE)?;
    }
    key_files.iter().try_for_each(|file| print_line(path.with_file_name(&file.name).display()))
}

fn identify_relay(text: &str, descriptor: &Descriptor) -> anyhow::Result<TokenId> {
    match text.parse() {
        Ok(id) => Ok(id),
        Err(_) if is_absent(Path::new(text)) => {
            bail!("{text} is neither a file nor an identifier of 16 hexadecimal digits")
        }
        Err(_) => Ok(read_relay_credential(Path::new(text), descriptor)?.get_id::<StandardSuite>()),
    }
}

fn resolve_origin(origin: &Origin) -> UpdatedOrigin {
    let resolved = origin.address.resolve_host().unwrap_or_else(|error| {
        tracing::warn!(%error, origin = %origin.address, "cannot resolve an origin, so open pages learn its address only from a listener");
        Vec::new()
    });
    UpdatedOrigin { key: get_key(origin), address: origin.address.to_string(), resolved }
}

fn get_key(origin: &Origin) -> PublicKey {
    PublicKey(origin.key.0)
}

fn list_keys(origins: &[Origin]) -> Vec<PublicKey> {
    let mut keys: Vec<_> = origins.iter().map(get_key).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

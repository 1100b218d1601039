//! Keeps the origins up to date with DNS and with signed updates. See `journal/reachability.md`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::update::SignedUpdate;
use tollbridge_proto::{Phase, Role, StreamDescriptor};

use crate::files::{Descriptor, OriginAddress, UpdateStore};
use crate::{NodeHandle, NodeStopped};

/// How long a start waits for slow names. Without a wait, the whole audience would join through
/// the origin whose name resolves first.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// Interval between the lookups of a name. The system resolver does not reveal a record's TTL.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// The same at a viewer that an origin serves.
const CONNECTED_LOOKUP_INTERVAL: Duration = Duration::from_secs(30);
const UNKNOWN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

type Lookup = dyn Fn(&OriginAddress) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// What the resolver waits for.
#[derive(Debug)]
pub(crate) enum ResolverInput {
    /// The result of a lookup.
    Answer(OriginAddress, io::Result<Vec<SocketAddr>>),
    /// An update that the node has learned.
    Update(SignedUpdate),
}

/// Resolves the origins' host names for as long as a node runs, and follows the node's signed updates.
///
/// Each lookup has its own thread, so a slow name delays no other. A name whose lookup fails keeps
/// its last addresses.
pub struct OriginResolver {
    descriptor: Descriptor,
    entries: Vec<Entry>,
    lookup: Arc<Lookup>,
    answer_sender: mpsc::Sender<ResolverInput>,
    answers: mpsc::Receiver<ResolverInput>,
    store: Option<UpdateStore>,
    /// An update that the store has not taken yet, and whether an attempt has failed.
    unsaved: Option<(SignedUpdate, bool)>,
}

/// The state of one origin entry of the descriptor.
#[derive(Clone, Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    is_pending: bool,
    has_failed: bool,
}

impl OriginResolver {
    /// Looks up every name, and waits up to 1 s for the answers. A failed lookup is logged.
    pub fn start(descriptor: &Descriptor) -> Self {
        Self::start_with_lookup(descriptor, Arc::new(OriginAddress::resolve_host))
    }

    /// Returns the descriptor with the addresses that are known so far. An origin without any has
    /// the unspecified address, so that the node counts it as missing.
    pub fn get_stream_descriptor(&self) -> StreamDescriptor {
        self.descriptor.build_stream_descriptor(self.list_contacts())
    }

    /// Saves each later update in `store`.
    pub fn set_update_store(&mut self, store: UpdateStore) {
        self.store = Some(store);
    }

    /// Starts a thread that repeats the lookups and passes each change to `node`, until it stops.
    pub fn forward_changes(self, node: NodeHandle) -> io::Result<()> {
        let update = self.descriptor.verify_update().map_err(io::Error::other)?;
        let (state, sender) = ((self.descriptor.update_number, update), self.answer_sender.clone());
        if pollster::block_on(node.connect_resolver(state, sender)).is_ok() {
            let builder = std::thread::Builder::new().name("resolver".into());
            builder.spawn(move || self.repeat_lookups(&node))?;
        }
        Ok(())
    }

    fn start_with_lookup(descriptor: &Descriptor, lookup: Arc<Lookup>) -> Self {
        let (answer_sender, answers) = mpsc::channel();
        let entries = descriptor.origins.iter().map(|_| Entry::default()).collect();
        let mut resolver = Self {
            descriptor: descriptor.clone(),
            entries,
            lookup,
            answer_sender,
            answers,
            store: None,
            unsaved: None,
        };
        resolver.start_lookups();
        let deadline = Instant::now() + START_TIMEOUT;
        while resolver.entries.iter().any(|entry| entry.is_pending)
            && resolver.receive_answer(deadline).is_some()
        {}
        resolver
    }

    fn repeat_lookups(mut self, node: &NodeHandle) -> Result<(), NodeStopped> {
        let mut looked_up_at = Instant::now();
        while !node.is_stopped() {
            let deadline = Instant::now() + LOOKUP_INTERVAL;
            while let Some(has_changed) = self.receive_answer(deadline) {
                if has_changed {
                    pollster::block_on(node.set_origins(self.list_contacts()))?;
                    node.set_update_number(self.descriptor.update_number);
                    self.save_update();
                }
            }
            self.save_update();
            if self.descriptor.origins.iter().all(|origin| origin.address.get_literal().is_some()) {
                continue;
            }
            if looked_up_at.elapsed() >= CONNECTED_LOOKUP_INTERVAL || !is_connected_viewer(node) {
                looked_up_at = Instant::now();
                self.start_lookups();
            }
        }
        Ok(())
    }

    fn start_lookups(&mut self) {
        for (origin, entry) in self.descriptor.origins.iter().zip(&mut self.entries) {
            if let Some(address) = origin.address.get_literal() {
                entry.addresses = vec![address];
            } else if !std::mem::replace(&mut entry.is_pending, true) {
                let (address, lookup) = (origin.address.clone(), self.lookup.clone());
                let sender = self.answer_sender.clone();
                // A send fails only after the resolver is dropped.
                let run_lookup = move || {
                    let result = lookup(&address);
                    drop(sender.send(ResolverInput::Answer(address, result)));
                };
                if let Err(error) = std::thread::Builder::new().spawn(run_lookup) {
                    drop(
                        self.answer_sender
                            .send(ResolverInput::Answer(origin.address.clone(), Err(error))),
                    );
                }
            }
        }
    }

    /// Waits for one answer or update until `deadline`, and returns whether it changed an address.
    fn receive_answer(&mut self, deadline: Instant) -> Option<bool> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (origin, result) = match self.answers.recv_timeout(timeout).ok()? {
            ResolverInput::Answer(origin, result) => (origin, result),
            ResolverInput::Update(update) => return Some(self.apply_update(update)),
        };
        let mut entries = self.descriptor.origins.iter().zip(&mut self.entries);
        let Some((_, entry)) =
            entries.find(|(own, entry)| own.address == origin && entry.is_pending)
        else {
            return Some(false);
        };
        entry.is_pending = false;
        let had_failed = std::mem::replace(&mut entry.has_failed, result.is_err());
        match result {
            Ok(addresses) if addresses != entry.addresses => {
                if had_failed || !entry.addresses.is_empty() {
                    tracing::info!(%origin, ?addresses, "an origin has new addresses");
                }
                entry.addresses = addresses;
                return Some(true);
            }
            Err(error) if !had_failed => {
                tracing::warn!(%error, %origin, "cannot resolve an origin; retrying");
            }
            _ => {}
        }
        Some(false)
    }

    /// Takes the origins of `update`, and returns whether it is newer. An added origin starts with the
    /// addresses in the update.
    fn apply_update(&mut self, update: SignedUpdate) -> bool {
        let previous: Vec<_> =
            self.descriptor.origins.iter().cloned().zip(self.entries.clone()).collect();
        match self.descriptor.apply_update(&update) {
            Ok(true) => {}
            Ok(false) => return false,
            Err(error) => {
                tracing::error!(%error, "ignoring an update");
                return false;
            }
        }
        let content = update.get_content();
        let entries =
            self.descriptor.origins.iter().zip(&content.origins).map(|(origin, updated)| {
                match previous.iter().find(|(own, _)| own == origin) {
                    Some((_, entry)) => entry.clone(),
                    None => Entry { addresses: updated.resolved.clone(), ..Entry::default() },
                }
            });
        self.entries = entries.collect();
        let origins: Vec<_> = content.origins.iter().map(|origin| &origin.address).collect();
        tracing::info!(number = content.number, ?origins, "applied a signed update");
        self.unsaved = Some((update, false));
        self.start_lookups();
        true
    }

    fn save_update(&mut self) {
        let (Some(store), Some((update, has_failed))) = (&self.store, self.unsaved.take()) else {
            return;
        };
        if let Err(error) = store.save_update(&update) {
            if !has_failed {
                tracing::error!(%error, "cannot save the update, so a restart may lose it; retrying");
            }
            self.unsaved = Some((update, true));
        }
    }

    fn list_contacts(&self) -> Vec<Contact> {
        (self.descriptor.origins.iter().zip(&self.entries))
            .flat_map(|(origin, entry)| {
                let key = PublicKey(origin.key.0);
                let unknown = entry.addresses.is_empty().then_some(&UNKNOWN_ADDRESS);
                entry
                    .addresses
                    .iter()
                    .chain(unknown)
                    .map(move |&address| Contact { key, locator: address.into() })
            })
            .collect()
    }
}

/// A viewer needs one origin, whereas the publisher needs them all.
fn is_connected_viewer(node: &NodeHandle) -> bool {
    node.get_role() == Role::Viewer
        && !matches!(
            pollster::block_on(node.get_status()).phase,
            Phase::Joining | Phase::Unreachable | Phase::Stalled
        )
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::files::{KeyBytes, Origin};

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn failed_lookup_is_retried_and_keeps_the_last_addresses() {
        let ports = Mutex::new([None, Some(1), None, Some(1), Some(2)].into_iter());
        let lookup = move |_: &OriginAddress| match ports.lock().unwrap().next().unwrap() {
            Some(port) => Ok(vec![([127, 0, 0, 1], port).into()]),
            None => Err(io::Error::other("no such name")),
        };
        let mut resolver = start_resolver(&["a.test:1"], Arc::new(lookup));
        assert_eq!(resolver.list_contacts()[0].locator, UNKNOWN_ADDRESS.into());
        for (has_changed, port) in [(true, 1), (false, 1), (false, 1), (true, 2)] {
            resolver.start_lookups();
            assert_eq!(resolver.receive_answer(Instant::now() + TIMEOUT), Some(has_changed));
            assert_eq!(list_ports(&resolver), [port]);
        }
    }

    #[test]
    fn blocked_lookup_delays_no_other_and_is_not_repeated() {
        let gate = Arc::new(Mutex::new(()));
        let (guard, lookup_gate) = (gate.lock().unwrap(), gate.clone());
        let lookup = move |address: &OriginAddress| {
            let _guard = (address.get_port() == 1).then(|| lookup_gate.lock());
            Ok(vec![([127, 0, 0, 1], address.get_port()).into()])
        };
        let mut resolver = start_resolver(&["a.test:1", "b.test:2", "[::1]:3"], Arc::new(lookup));
        assert_eq!(list_ports(&resolver), [0, 2, 3]);
        resolver.start_lookups();
        assert_eq!(resolver.receive_answer(Instant::now() + TIMEOUT), Some(false));
        drop(guard);
        assert_eq!(resolver.receive_answer(Instant::now() + TIMEOUT), Some(true));
        assert_eq!(list_ports(&resolver), [1, 2, 3]);
        assert_eq!(resolver.receive_answer(Instant::now() + Duration::from_millis(100)), None);
    }

    fn start_resolver(addresses: &[&str], lookup: Arc<Lookup>) -> OriginResolver {
        let key = KeyBytes([1; 32]);
        let descriptor = Descriptor {
            version: Descriptor::VERSION,
            verifying_key: key,
            feed_key: key,
            token_key: None,
            playout_delay_ms: 3000,
            update: None,
            update_number: 0,
            origins: (addresses.iter().map(|text| Origin { address: text.parse().unwrap(), key }))
                .collect(),
        };
        OriginResolver::start_with_lookup(&descriptor, lookup)
    }

    fn list_ports(resolver: &OriginResolver) -> Vec<u16> {
        let origins = resolver.get_stream_descriptor().origins;
        origins.iter().map(|origin| origin.locator.get_address().port()).collect()
    }
}

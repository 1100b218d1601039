//! Keeps the addresses of the origins up to date with DNS. See `journal/reachability.md`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::{Phase, Role, StreamDescriptor};

use crate::files::{Descriptor, OriginAddress};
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
/// The index of an entry, and the result of its lookup.
type Answer = (usize, io::Result<Vec<SocketAddr>>);

/// Resolves the origins' host names for as long as a node runs.
///
/// Each lookup has its own thread, so a slow name delays no other. A name whose lookup fails keeps
/// its last addresses.
pub struct OriginResolver {
    descriptor: Descriptor,
    entries: Vec<Entry>,
    lookup: Arc<Lookup>,
    answer_sender: mpsc::Sender<Answer>,
    answers: mpsc::Receiver<Answer>,
}

/// The state of one origin entry of the descriptor.
#[derive(Default)]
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

    /// Starts a thread that repeats the lookups and passes each change to `node`, until it stops.
    pub fn forward_changes(self, node: NodeHandle) -> io::Result<()> {
        if self.descriptor.origins.iter().any(|origin| origin.address.get_literal().is_none()) {
            let builder = std::thread::Builder::new().name("resolver".into());
            builder.spawn(move || self.repeat_lookups(&node))?;
        }
        Ok(())
    }

    fn start_with_lookup(descriptor: &Descriptor, lookup: Arc<Lookup>) -> Self {
        let (answer_sender, answers) = mpsc::channel();
        let entries = descriptor.origins.iter().map(|_| Entry::default()).collect();
        let mut resolver =
            Self { descriptor: descriptor.clone(), entries, lookup, answer_sender, answers };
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
                }
            }
            if looked_up_at.elapsed() >= CONNECTED_LOOKUP_INTERVAL || !is_connected_viewer(node) {
                looked_up_at = Instant::now();
                self.start_lookups();
            }
        }
        Ok(())
    }

    fn start_lookups(&mut self) {
        for (index, origin) in self.descriptor.origins.iter().enumerate() {
            let entry = &mut self.entries[index];
            if let Some(address) = origin.address.get_literal() {
                entry.addresses = vec![address];
            } else if !std::mem::replace(&mut entry.is_pending, true) {
                let (address, lookup) = (origin.address.clone(), self.lookup.clone());
                let sender = self.answer_sender.clone();
                // A send fails only after the resolver is dropped.
                let run_lookup = move || drop(sender.send((index, lookup(&address))));
                if let Err(error) = std::thread::Builder::new().spawn(run_lookup) {
                    drop(self.answer_sender.send((index, Err(error))));
                }
            }
        }
    }

    /// Waits for one answer until `deadline`, and returns whether it changed an address.
    fn receive_answer(&mut self, deadline: Instant) -> Option<bool> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (index, result) = self.answers.recv_timeout(timeout).ok()?;
        let (entry, origin) = (&mut self.entries[index], &self.descriptor.origins[index].address);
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

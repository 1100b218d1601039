//! Exchanges signed updates with the running origins, for the holder of the signing key.

use std::io;
use std::net::Ipv6Addr;

use tollbridge_proto::session::{Contact, PublicKey, RelayCredential};
use tollbridge_proto::stream::SigningKey;
use tollbridge_proto::update::SignedUpdate;
use tollbridge_proto::{Duration, PeerConfig, StandardSuite, StreamDescriptor, UpdateClient};

use crate::batcher::Batcher;
use crate::{
    DatagramBatch, DatagramSocket, UdpSocket, create_viewer_config, generate_random_bytes,
    read_clock,
};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The credential never leaves the process, so no wrong clock may expire it.
const CREDENTIAL_EXPIRY: Duration = Duration::from_secs(u32::MAX as u64);

/// A blocking client with a session to each origin.
pub struct UpdateSender {
    client: UpdateClient<StandardSuite>,
    socket: UdpSocket,
    batcher: Batcher,
}

impl UpdateSender {
    /// Starts to dial the origins of `descriptor`. `signing_key` admits it to a stream with tokens.
    pub fn new(descriptor: StreamDescriptor, signing_key: &SigningKey) -> io::Result<Self> {
        let seed = generate_random_bytes()?;
        let credential =
            RelayCredential::issue::<StandardSuite>(signing_key, CREDENTIAL_EXPIRY, seed);
        let token = Some(credential.into_token());
        let config = PeerConfig { token, ..create_viewer_config(descriptor)? };
        Ok(Self {
            client: UpdateClient::new(&config, generate_random_bytes()?, read_clock()),
            socket: UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0).into())?,
            batcher: Batcher::default(),
        })
    }

    /// Replaces the origins to dial.
    pub fn set_origins(&mut self, origins: Vec<Contact>) {
        self.client.set_origins(origins);
    }

    /// Returns the newest update that has been offered or fetched.
    pub fn get_update(&self) -> Option<&SignedUpdate> {
        self.client.get_update()
    }

    /// Passes `update` to the origins, unless a newer one is known.
    pub fn offer_update(&mut self, update: SignedUpdate) {
        self.client.offer_update(read_clock(), update);
    }

    /// Runs until each origin of `keys` holds the same update as the client, or for `timeout`. Returns
    /// the keys of those that do.
    pub fn synchronize_origins(
        &mut self,
        keys: &[PublicKey],
        timeout: Duration,
    ) -> io::Result<Vec<PublicKey>> {
        let deadline = read_clock() + timeout;
        loop {
            let (now, client) = (read_clock(), &mut self.client);
            self.socket.receive(now, &mut |_, source, datagram| {
                client.handle_datagram(now, source.into(), datagram)
            })?;
            self.client.handle_timeout(now);
            self.send_datagrams();
            let number = self.get_update().map_or(0, |update| update.get_content().number);
            let is_synchronized =
                |key: &PublicKey| self.client.get_origin_number(key) == Some(number);
            if now >= deadline || keys.iter().all(is_synchronized) {
                return Ok(keys.iter().copied().filter(is_synchronized).collect());
            }
            std::thread::sleep(POLL_INTERVAL.into());
        }
    }

    fn send_datagrams(&mut self) {
        let now = read_clock();
        let mut send = |batch: DatagramBatch<'_>| self.socket.send(now, batch);
        while let Some(transmit) = self.client.poll_transmit(now, self.batcher.get_buffer_mut()) {
            self.batcher.commit_datagram(transmit.destination.get_address(), &mut send);
        }
        self.batcher.flush(send);
        self.socket.flush(now);
    }
}

impl Drop for UpdateSender {
    fn drop(&mut self) {
        self.client.close_sessions(read_clock());
        self.send_datagrams();
    }
}

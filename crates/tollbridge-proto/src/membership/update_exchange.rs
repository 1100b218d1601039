//! Passes the newest signed update from neighbour to neighbour. A stream without one sends nothing.

use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::stream::{StreamCrypto, VerifyingKey};
use crate::update::{MAX_UPDATE_BYTES, SignedUpdate};
use crate::wire::UpdateMessage;
use crate::{Duration, Instant};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// It leaves room in a session's outbox for the messages that wait there.
const PART_BYTES: usize = 768;
/// A further download replaces the oldest one from a viewer, so none can hold up a server's.
const MAX_DOWNLOAD_COUNT: usize = 8;

#[derive(Debug, Default, Clone, Copy)]
struct Neighbour {
    /// The number that it has last stated.
    number: Option<u64>,
    announce_at: Instant,
}

#[derive(Debug)]
struct Download {
    source: SessionId,
    is_from_server: bool,
    number: u64,
    bytes: Vec<u8>,
}

#[derive(Debug)]
pub struct UpdateExchange {
    stream_key: VerifyingKey,
    /// No update below this number is taken. A stream URL has a number without its update.
    min_number: u64,
    update: Option<SignedUpdate>,
    neighbours: SessionMap<Neighbour>,
    /// Oldest first.
    downloads: Vec<Download>,
}

impl UpdateExchange {
    pub fn new(stream_key: VerifyingKey) -> Self {
        Self {
            stream_key,
            min_number: 1,
            update: None,
            neighbours: SessionMap::default(),
            downloads: Vec::new(),
        }
    }

    pub fn get_update(&self) -> Option<&SignedUpdate> {
        self.update.as_ref()
    }

    /// Returns the number of the held update, or 0.
    pub fn get_number(&self) -> u64 {
        self.update.as_ref().map_or(0, |update| update.get_content().number)
    }

    /// Returns the number that `id` has last stated.
    pub fn get_neighbour_number(&self, id: SessionId) -> Option<u64> {
        self.neighbours.get(id)?.number
    }

    pub fn raise_min_number(&mut self, number: u64) {
        self.min_number = self.min_number.max(number);
    }

    /// Takes `update` unless it is outdated or already held.
    pub fn offer_update(&mut self, update: SignedUpdate) {
        let number = update.get_content().number;
        if number >= self.min_number {
            (self.min_number, self.update) = (number.saturating_add(1), Some(update));
            self.downloads.retain(|download| download.number > number);
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.neighbours.remove(id);
        self.downloads.retain(|download| download.source != id);
    }

    /// Returns the announcement for `id`, which has just sent a packet, if one is due.
    pub fn poll_announcement(
        &mut self,
        now: Instant,
        id: SessionId,
    ) -> Option<UpdateMessage<'static>> {
        let number = self.update.as_ref()?.get_content().number;
        let neighbour = self.neighbours.get_mut(id);
        (neighbour.number < Some(number) && now >= neighbour.announce_at).then(|| {
            neighbour.announce_at = now + ANNOUNCEMENT_INTERVAL;
            UpdateMessage::Announcement { number }
        })
    }

    /// Handles the `message` of `id`, and returns the answer.
    pub fn handle_message<S: StreamCrypto>(
        &mut self,
        (id, is_from_server): (SessionId, bool),
        message: UpdateMessage<'_>,
    ) -> Option<UpdateMessage<'_>> {
        match message {
            UpdateMessage::Announcement { number } => {
                self.neighbours.get_mut(id).number = Some(number);
                match number >= self.min_number {
                    true => self.resume_download(id, is_from_server, number),
                    false => Some(UpdateMessage::Confirmation { number: self.get_number() }),
                }
            }
            UpdateMessage::Confirmation { number } => {
                self.neighbours.get_mut(id).number = Some(number);
                (number >= self.min_number)
                    .then(|| self.resume_download(id, is_from_server, number))?
            }
            UpdateMessage::Request { number, offset } => {
                let update = self.update.as_ref().filter(|_| number == self.get_number())?;
                let rest = update.get_bytes().get(offset.into()..)?;
                let bytes = &rest[..rest.len().min(PART_BYTES)];
                Some(UpdateMessage::Part {
                    number,
                    offset,
                    is_last: bytes.len() == rest.len(),
                    bytes,
                })
            }
            UpdateMessage::Part { number, offset, is_last, bytes } => {
                let index = self.downloads.iter().position(|own| {
                    (own.source, own.number, own.bytes.len()) == (id, number, offset.into())
                })?;
                let received = &mut self.downloads[index].bytes;
                received.extend(bytes);
                if !is_last && received.len() < MAX_UPDATE_BYTES {
                    return Some(UpdateMessage::Request { number, offset: received.len() as u16 });
                }
                let received = self.downloads.remove(index).bytes;
                self.offer_update(
                    SignedUpdate::verify_bytes::<S>(received, &self.stream_key).ok()?,
                );
                Some(UpdateMessage::Confirmation { number: self.get_number() })
            }
        }
    }

    fn resume_download(
        &mut self,
        source: SessionId,
        is_from_server: bool,
        number: u64,
    ) -> Option<UpdateMessage<'static>> {
        self.downloads.retain(|own| own.source != source || own.number == number);
        if let Some(download) = self.downloads.iter().find(|own| own.source == source) {
            return Some(UpdateMessage::Request { number, offset: download.bytes.len() as u16 });
        }
        if self.downloads.len() == MAX_DOWNLOAD_COUNT {
            let index = self.downloads.iter().position(|own| !own.is_from_server);
            self.downloads.remove(index.or(is_from_server.then_some(0))?);
        }
        self.downloads.push(Download { source, is_from_server, number, bytes: Vec::new() });
        Some(UpdateMessage::Request { number, offset: 0 })
    }
}

//! Turns a viewer's [`HttpCommand`]s into requests for URLs, without I/O.
//!
//! It keeps the base URLs of each source, and on a stream with tokens the keys that the URLs need.
//! A native node and a page differ only in the library that sends the requests.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use crate::http::{HttpCommand, HttpFailure, HttpSource, HttpSources, RequestId, ResourceName};
use crate::stream::get_chunk_at;
use crate::tokens::{AccessGrant, AccessKey, Refusal};
use crate::{Duration, Instant, Peer, Phase, Status, Suite};

/// The path of every resource below a base URL.
pub const MEDIA_PATH: &str = "media/";
/// The path below [`MEDIA_PATH`] that answers with an [`AccessGrant`]. The device follows, so that a
/// cache does not collapse the requests of several viewers.
pub const ACCESS_PATH: &str = "access/";
/// On a stream with tokens, this and a key precede the name of a resource with media.
pub const KEY_PATH: &str = "keys/";

/// A grant is renewed when it ends within a number of chunks from this range. Each viewer has its
/// own number, so that an audience does not renew at once.
const RENEWAL_LEAD_CHUNK_COUNTS: std::ops::Range<u32> = 10..30;
/// The least interval between requests for a grant on which no resource waits.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// An unanswered request for a grant is replaced after this time.
const ACCESS_TIMEOUT: Duration = Duration::from_secs(3);

/// An instruction for the library that sends requests.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClientCommand {
    /// Sends a `GET` request, and passes its result to [`HttpClient::handle_response`].
    Send {
        /// Identifies the response.
        id: u32,
        /// An absolute URL.
        url: String,
        /// The value of the `Authorization` header.
        authorization: Option<String>,
    },
    /// Aborts a request.
    Abort {
        /// The request.
        id: u32,
    },
}

/// A complete response.
#[derive(Debug, Clone, Copy)]
pub struct ClientResponse<'a> {
    /// The status code.
    pub status: u16,
    /// At most [`MAX_BODY_BYTES`](crate::http::MAX_BODY_BYTES).
    pub body: &'a [u8],
}

#[derive(Debug, Clone, Copy)]
struct Fetch {
    id: RequestId,
    source: HttpSource,
    name: ResourceName,
}

#[derive(Debug, Clone, Copy)]
struct AccessRequest {
    id: u32,
    source: HttpSource,
    sent_at: Instant,
}

/// One viewer's requests. Call [`poll_command`](Self::poll_command) after each call to the peer.
#[derive(Debug)]
pub struct HttpClient {
    is_immediate: bool,
    has_tokens: bool,
    /// The base URLs by source, each with the one in use at the front. They end with a slash.
    base_urls: [VecDeque<String>; 2],
    /// The URLs of [`HttpSource::Origin`] as they were set, with those that are also the CDN's.
    listener_urls: Vec<String>,
    /// False once an origin has stated that the stream has no CDN.
    is_cdn_offered: bool,
    commands: VecDeque<ClientCommand>,
    next_id: u32,
    sent: BTreeMap<u32, Fetch>,
    /// Those that wait for a key.
    waiting: Vec<Fetch>,
    /// With the time of its arrival.
    grant: Option<(AccessGrant, Instant)>,
    access_request: Option<AccessRequest>,
    renewal_at: Instant,
    renewal_lead: u32,
    is_unauthorized: bool,
}

impl HttpClient {
    /// Creates a client without URLs. See [`HttpSources::is_immediate`].
    pub fn new(has_tokens: bool, is_immediate: bool, random_byte: u8) -> Self {
        let leads = RENEWAL_LEAD_CHUNK_COUNTS;
        Self {
            is_immediate,
            has_tokens,
            base_urls: Default::default(),
            listener_urls: Vec::new(),
            is_cdn_offered: true,
            commands: VecDeque::new(),
            next_id: 0,
            sent: BTreeMap::new(),
            waiting: Vec::new(),
            grant: None,
            access_request: None,
            renewal_at: Instant::ZERO,
            renewal_lead: leads.start + u32::from(random_byte) % (leads.end - leads.start),
            is_unauthorized: false,
        }
    }

    /// Sets the base URLs of `source`, in the order of their use. The one in use stays so, if it is
    /// among them. A URL of both sources counts as the CDN's, so that its terms and its counter apply,
    /// unless the stream has no CDN.
    pub fn set_base_urls<S: Suite>(
        &mut self,
        peer: &mut Peer<S>,
        source: HttpSource,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) {
        let mut new_urls = Vec::new();
        for url in urls.into_iter().map(|url| normalize_base_url(url.as_ref())) {
            if !new_urls.contains(&url) {
                new_urls.push(url);
            }
        }
        match source {
            HttpSource::Cdn => self.replace_urls(source, new_urls.into()),
            HttpSource::Origin => self.listener_urls = new_urls,
        }
        self.update_sources(peer);
    }

    /// Returns the base URLs of all listeners, with the one in use first.
    pub fn iter_listener_urls(&self) -> impl Iterator<Item = &String> {
        let own_urls = &self.base_urls[HttpSource::Origin as usize];
        own_urls.iter().chain(self.listener_urls.iter().filter(|url| !own_urls.contains(url)))
    }

    /// Returns the next instruction.
    pub fn poll_command<S: Suite>(
        &mut self,
        now: Instant,
        peer: &mut Peer<S>,
    ) -> Option<ClientCommand> {
        let is_cdn_offered = peer.get_http_terms().is_none_or(|terms| terms.cdn_layer_count > 0);
        if std::mem::replace(&mut self.is_cdn_offered, is_cdn_offered) != is_cdn_offered {
            self.update_sources(peer);
        }
        while self.commands.is_empty() {
            match peer.poll_http_command()? {
                HttpCommand::Fetch { id, source, name } => {
                    self.start_fetch(now, peer, Fetch { id, source, name })
                }
                HttpCommand::Cancel { id } => {
                    self.waiting.retain(|fetch| fetch.id != id);
                    let aborted = self.sent.extract_if(.., |_, fetch| fetch.id == id);
                    self.commands.extend(aborted.map(|(id, _)| ClientCommand::Abort { id }));
                }
                HttpCommand::ChangeServer { source } => self.change_server(now, peer, source),
            }
        }
        self.commands.pop_front()
    }

    /// Handles the `response` to the request `id`, which is `None` if the connection has failed.
    /// Returns whether the peer has accepted a body.
    pub fn handle_response<S: Suite>(
        &mut self,
        now: Instant,
        peer: &mut Peer<S>,
        id: u32,
        response: Option<ClientResponse<'_>>,
    ) -> bool {
        if self.access_request.take_if(|request| request.id == id).is_some() {
            self.handle_access_response(now, peer, response);
        }
        let Some(fetch) = self.sent.remove(&id) else { return false };
        let result = match response {
            Some(ClientResponse { status: 200, body }) => Ok(body),
            Some(ClientResponse { status: 404, .. }) => Err(HttpFailure::NotFound),
            // An origin refuses enhancements first, which is no reason to delay the base layer.
            Some(ClientResponse { status: 503, .. }) if fetch.name.has_enhancements() => {
                Err(HttpFailure::NotFound)
            }
            // The stream may have another clock now.
            Some(ClientResponse { status: 403, .. }) => {
                self.grant = None;
                Err(HttpFailure::Failed)
            }
            _ => Err(HttpFailure::Failed),
        };
        let failure_count = peer.get_http_counters().failure_count;
        peer.handle_http_response(now, fetch.id, result);
        result.is_ok() && peer.get_http_counters().failure_count == failure_count
    }

    /// Shows a refusal of the token in the `status` of a viewer that has no session to learn it from.
    pub fn complete_status(&self, status: &mut Status) {
        let is_final = matches!(
            status.phase,
            Phase::Displaced | Phase::Revoked | Phase::Ended | Phase::Draining
        );
        if self.is_unauthorized && status.neighbour_count == 0 && !is_final {
            status.phase = Phase::Unauthorized;
        }
    }

    fn update_sources<S: Suite>(&mut self, peer: &mut Peer<S>) {
        let cdn_urls = &self.base_urls[HttpSource::Cdn as usize];
        let is_direct = |url: &&String| !(self.is_cdn_offered && cdn_urls.contains(url));
        let direct_urls = self.listener_urls.iter().filter(is_direct).cloned().collect();
        self.replace_urls(HttpSource::Origin, direct_urls);
        let has_urls = |source: HttpSource| !self.base_urls[source as usize].is_empty();
        peer.set_http_sources(HttpSources {
            has_cdn: has_urls(HttpSource::Cdn),
            has_origin: has_urls(HttpSource::Origin),
            is_immediate: self.is_immediate,
        });
    }

    fn replace_urls(&mut self, source: HttpSource, mut urls: VecDeque<String>) {
        let old_urls = &mut self.base_urls[source as usize];
        urls.rotate_left(urls.iter().position(|url| Some(url) == old_urls.front()).unwrap_or(0));
        *old_urls = urls;
    }

    fn start_fetch<S: Suite>(&mut self, now: Instant, peer: &mut Peer<S>, fetch: Fetch) {
        if peer.is_token_refusal_final() {
            return;
        }
        if !self.has_tokens || !fetch.name.has_media() {
            return self.send_fetch(fetch, None);
        }
        let Some(key) = self.find_key(now, &fetch.name, 0) else {
            self.waiting.push(fetch);
            return self.request_access(now, peer, fetch.source);
        };
        self.send_fetch(fetch, Some(key));
        let is_ending = self.find_key(now, &ResourceName::Start, self.renewal_lead).is_none();
        if is_ending && now >= self.renewal_at {
            self.request_access(now, peer, fetch.source);
        }
    }

    /// Returns the key for `lead` chunks after `name`. `start` has the key of the live chunk.
    fn find_key(&self, now: Instant, name: &ResourceName, lead: u32) -> Option<AccessKey> {
        let (grant, received_at) = self.grant.as_ref()?;
        let live_chunk = grant.live_chunk.saturating_add(get_chunk_at(now - *received_at));
        grant.find_key(name.get_chunk().unwrap_or(live_chunk).saturating_add(lead))
    }

    fn send_fetch(&mut self, fetch: Fetch, key: Option<AccessKey>) {
        let path = match key {
            Some(key) => format!("{KEY_PATH}{key}/{}", fetch.name),
            None => fetch.name.to_string(),
        };
        if let Some(id) = self.send_request(fetch.source, &path, None) {
            self.sent.insert(id, fetch);
        }
    }

    /// Returns `None` if `source` has just lost its URLs. The peer's timeout then ends the request.
    fn send_request(
        &mut self,
        source: HttpSource,
        path: &str,
        authorization: Option<String>,
    ) -> Option<u32> {
        let url = format!("{}{MEDIA_PATH}{path}", self.base_urls[source as usize].front()?);
        self.next_id = self.next_id.wrapping_add(1);
        self.commands.push_back(ClientCommand::Send { id: self.next_id, url, authorization });
        Some(self.next_id)
    }

    fn change_server<S: Suite>(&mut self, now: Instant, peer: &mut Peer<S>, source: HttpSource) {
        let urls = &mut self.base_urls[source as usize];
        if urls.len() > 1 {
            urls.rotate_left(1);
            if let Some(request) = self.access_request.take_if(|own| own.source == source) {
                self.commands.push_back(ClientCommand::Abort { id: request.id });
                self.request_access(now, peer, source);
            }
        }
    }

    fn request_access<S: Suite>(&mut self, now: Instant, peer: &mut Peer<S>, source: HttpSource) {
        if let Some(AccessRequest { id, source: previous_source, sent_at }) = self.access_request {
            if previous_source == source && now - sent_at < ACCESS_TIMEOUT {
                return;
            }
            self.commands.push_back(ClientCommand::Abort { id });
        }
        let proof = peer.create_access_proof(now);
        let device = proof.as_ref().map_or(0, |proof| u64::from_be_bytes(proof.device.0));
        let path = format!("{ACCESS_PATH}{device:016x}");
        let id = self.send_request(source, &path, proof.map(|proof| proof.to_string()));
        self.access_request = id.map(|id| AccessRequest { id, source, sent_at: now });
        self.renewal_at = now + RENEWAL_INTERVAL;
    }

    fn handle_access_response<S: Suite>(
        &mut self,
        now: Instant,
        peer: &mut Peer<S>,
        response: Option<ClientResponse<'_>>,
    ) {
        let ClientResponse { status, body } =
            response.unwrap_or(ClientResponse { status: 0, body: &[] });
        if let Some(grant) = AccessGrant::decode(body).filter(|_| status == 200) {
            self.grant = Some((grant, now));
        }
        if matches!(status, 200 | 204 | 401) {
            self.is_unauthorized = status == 401;
        }
        // A proxy has other reasons for these codes, and a session's origin cannot be impersonated.
        let refusal = [(403, Refusal::Revoked), (409, Refusal::Displaced)].into_iter().find(
            |(code, refusal)| status == *code && body.starts_with(refusal.to_string().as_bytes()),
        );
        if let Some((_, refusal)) = refusal
            && peer.get_status(now).neighbour_count == 0
        {
            peer.refuse_token(refusal);
        }
        for fetch in std::mem::take(&mut self.waiting) {
            let result = match (self.find_key(now, &fetch.name, 0), status, fetch.name) {
                (Some(key), ..) => {
                    self.send_fetch(fetch, Some(key));
                    continue;
                }
                // The origin has no stream yet.
                (None, 204, ResourceName::Start) => Ok(&[][..]),
                (None, 200, _) => Err(HttpFailure::NotFound),
                (None, ..) => Err(HttpFailure::Failed),
            };
            peer.handle_http_response(now, fetch.id, result);
        }
    }
}

/// Returns `url` with one slash at its end.
pub fn normalize_base_url(url: &str) -> String {
    format!("{}/", url.trim_end_matches('/'))
}

//! A viewer's HTTP client. Its thread, its connections and the system's certificates exist only once
//! the viewer has sent a request.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use reqwest::Client;
use reqwest::header::AUTHORIZATION;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tollbridge_proto::http::{HttpSource, MAX_BODY_BYTES};
use tollbridge_proto::http_client::{ClientCommand, ClientResponse, HttpClient};
use tollbridge_proto::{Instant, Peer, StandardSuite, Status};

use crate::{ListenerUrl, NodeHandle};

const USER_AGENT: &str = concat!("tollbridge/", env!("CARGO_PKG_VERSION"));

/// A request's identifier, and its status code and body unless it has failed.
type Outcome = (u32, Option<(u16, Vec<u8>)>);

pub(crate) struct HttpFetcher {
    client: HttpClient,
    /// The user's URLs, which precede those of the origins.
    own_urls: Vec<ListenerUrl>,
    /// The origins' URLs, as the client has last been given them.
    announced_urls: Option<String>,
    thread: Option<(UnboundedSender<ClientCommand>, Receiver<Outcome>)>,
}

impl HttpFetcher {
    pub fn new(has_tokens: bool, random_byte: u8) -> Self {
        let client = HttpClient::new(has_tokens, false, random_byte);
        Self { client, own_urls: Vec::new(), announced_urls: None, thread: None }
    }

    pub fn set_own_urls(&mut self, peer: &mut Peer<StandardSuite>, urls: Vec<ListenerUrl>) {
        self.own_urls = urls;
        self.apply_urls(peer);
    }

    /// Passes the responses to `peer`, and starts or aborts the requests that it asks for.
    pub fn exchange_requests(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        node: &NodeHandle,
    ) {
        if peer.get_cdn_urls() != self.announced_urls.as_deref() {
            self.announced_urls = peer.get_cdn_urls().map(String::from);
            self.apply_urls(peer);
        }
        for (id, result) in self.thread.iter().flat_map(|(_, outcomes)| outcomes.try_iter()) {
            let response =
                result.as_ref().map(|(status, body)| ClientResponse { status: *status, body });
            self.client.handle_response(now, peer, id, response);
        }
        // The peer times out a request that no thread takes.
        while let Some(command) = self.client.poll_command(now, peer) {
            if self.thread.as_ref().is_none_or(|(commands, _)| commands.is_closed()) {
                self.thread = start_thread(node.clone())
                    .inspect_err(|error| tracing::warn!(%error, "cannot start the HTTP client"))
                    .ok();
            }
            self.thread.iter().for_each(|(commands, _)| drop(commands.send(command.clone())));
        }
    }

    pub fn complete_status(&self, status: &mut Status) {
        self.client.complete_status(status);
    }

    fn apply_urls(&mut self, peer: &mut Peer<StandardSuite>) {
        let announced = self.announced_urls.iter().flat_map(|urls| urls.split_whitespace());
        let urls = self.own_urls.iter().map(ListenerUrl::as_str).chain(announced);
        self.client.set_base_urls(peer, HttpSource::Cdn, urls);
        // On a stream without a CDN, the user's URLs lead to the origins, whose own terms apply.
        self.client.set_base_urls(
            peer,
            HttpSource::Origin,
            self.own_urls.iter().map(ListenerUrl::as_str),
        );
    }
}

fn start_thread(
    node: NodeHandle,
) -> io::Result<(UnboundedSender<ClientCommand>, Receiver<Outcome>)> {
    let (commands, command_receiver) = unbounded_channel();
    let (outcome_sender, outcomes) = mpsc::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("http-client".into()).spawn(move || {
        if let Err(error) = runtime.block_on(run_requests(command_receiver, outcome_sender, node)) {
            tracing::warn!(?error, "cannot create the HTTP client");
        }
        // Dropping the runtime would wait for a name resolution that hangs.
        runtime.shutdown_background();
    })?;
    Ok((commands, outcomes))
}

/// Runs until the node is dropped.
async fn run_requests(
    mut commands: UnboundedReceiver<ClientCommand>,
    outcomes: Sender<Outcome>,
    node: NodeHandle,
) -> reqwest::Result<()> {
    // It fails only if the application has installed a provider, which then applies.
    #[allow(deprecated, reason = "the other provider needs build tools that a viewer does not")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let client = Client::builder().user_agent(USER_AGENT).build()?;
    let mut tasks = HashMap::<u32, JoinHandle<()>>::new();
    while let Some(command) = commands.recv().await {
        tasks.retain(|_, task| !task.is_finished());
        match command {
            ClientCommand::Abort { id } => tasks.remove(&id).iter().for_each(JoinHandle::abort),
            ClientCommand::Send { id, url, authorization } => {
                let request = (authorization.into_iter())
                    .fold(client.get(url), |request, value| request.header(AUTHORIZATION, value));
                let (outcomes, node) = (outcomes.clone(), node.clone());
                let task = tokio::spawn(async move {
                    let result = read_response(request).await.inspect_err(log_failure);
                    // It fails only after the node has stopped.
                    let _ = outcomes.send((id, result.ok()));
                    node.wake_loop();
                });
                tasks.insert(id, task);
            }
        }
    }
    Ok(())
}

async fn read_response(request: reqwest::RequestBuilder) -> io::Result<(u16, Vec<u8>)> {
    // A URL may hold a key.
    let convert_error = |error: reqwest::Error| io::Error::other(error.without_url());
    let mut response = request.send().await.map_err(convert_error)?;
    let mut body = Vec::new();
    while let Some(part) = response.chunk().await.map_err(convert_error)? {
        if body.len() + part.len() > MAX_BODY_BYTES {
            return Err(io::Error::other(format!("the body exceeds {MAX_BODY_BYTES} bytes")));
        }
        body.extend_from_slice(&part);
    }
    Ok((response.status().as_u16(), body))
}

/// The first failure is a warning, since a wrong name or certificate shows nowhere else.
fn log_failure(error: &io::Error) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    WARNING.call_once(|| tracing::warn!(?error, "a request to the CDN has failed"));
    tracing::debug!(?error, "a request to the CDN has failed");
}

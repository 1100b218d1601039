//! Creates streams and runs nodes as child processes on loopback.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tollbridge_node::ControlCredential;
use tollbridge_node::files::read_key_file;
use tollbridge_proto::Status;
use tollbridge_proto::session::SecretKey;

/// Bounds every wait. It is far above the expected times, which these tests do not assert.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A directory that `keygen` has filled.
pub struct Stream {
    directory: TempDir,
    /// One for the port of each origin.
    reservations: Vec<TcpListener>,
}

/// A running node, which is killed when this value is dropped.
pub struct NodeProcess {
    child: Child,
    /// The output after the first line.
    pub stdout: BufReader<ChildStdout>,
    /// `IP:PORT` of the HTTP interface.
    pub http_address: String,
    /// The `Authorization` header of each POST request.
    authorization: Option<String>,
}

impl Stream {
    /// Creates a stream with one origin on a free port of each of `hosts`.
    pub fn create(hosts: &[&str], flags: &str) -> Self {
        let reservations = hosts.iter().map(|_| reserve_udp_port()).collect();
        let stream = Self { directory: TempDir::new().unwrap(), reservations };
        let mut arguments = format!("keygen --output . {flags}");
        for (host, reservation) in hosts.iter().zip(&stream.reservations) {
            arguments += &format!(" --origin {host}:{}", reservation.local_addr().unwrap().port());
        }
        let output = stream.run_command(&arguments);
        assert!(output.status.success(), "{output:?}");
        stream
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the command `tollbridge ARGUMENTS`, in the stream's directory.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.env("TOLLBRIDGE_LOG_LEVEL", "error").env("TOLLBRIDGE_HTTP", "127.0.0.1:0");
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Runs a command that must succeed, and returns its output.
    pub fn run_successfully(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that a command exits with status 2 and a message that contains `expected`.
    pub fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && message.contains(expected),
            "{arguments}: {message}"
        );
    }

    pub fn start_node(&self, arguments: &str) -> NodeProcess {
        NodeProcess::start(self.build_command(arguments))
    }

    pub fn start_origin(&self, index: usize, flags: &str) -> NodeProcess {
        self.start_node(&format!("origin stream.toml --key origin-{index}.key {flags}"))
    }

    pub fn start_viewer(&self, flags: &str) -> NodeProcess {
        self.start_node(&format!("view stream.toml {flags}"))
    }

    /// Starts a publisher of the synthetic source.
    pub fn start_publisher(&self, flags: &str) -> NodeProcess {
        self.start_node(&format!("publish stream.toml --source synthetic {flags}"))
    }
}

impl NodeProcess {
    /// Returns once the node has printed its URL, at which point it is listening.
    pub fn start(mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut url = String::new();
        let mut stdout = BufReader::new(child.stdout.take().unwrap());
        stdout.read_line(&mut url).unwrap();
        let http_address = url.trim().trim_start_matches("http://").trim_end_matches('/').into();
        let node =
            Self { child, stdout, http_address, authorization: derive_authorization(&command) };
        assert!(url.starts_with("http://"), "{command:?} printed {url:?}");
        node
    }

    pub fn get_process_id(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn get_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.http_address)
    }

    /// Sends a request, and returns the response whatever its status code.
    pub fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> ureq::http::Response<ureq::Body> {
        let authorization = self.authorization.as_deref().filter(|_| method == "POST");
        let mut headers = headers.to_vec();
        headers.extend(authorization.map(|value| ("authorization", value)));
        send_request(method, &self.get_url(path), &headers, body)
    }

    /// Returns the status code and the body of a GET request.
    pub fn get_text(&self, path: &str) -> (u16, String) {
        let mut response = self.send_request("GET", path, &[], "");
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    }

    pub fn get_status(&self) -> Status {
        serde_json::from_str(&self.get_text("/status").1).unwrap()
    }

    pub fn wait_for_status(&self, description: &str, predicate: impl Fn(&Status) -> bool) {
        wait_until(description, || predicate(&self.get_status()));
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_process_id(), signal).unwrap();
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both calls fail only if the process has been reaped already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Like [`NodeProcess::send_request`], for any `url`.
pub fn send_request(
    method: &str,
    url: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> ureq::http::Response<ureq::Body> {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(TIMEOUT * 3)).build().new_agent();
    let request = ureq::http::Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, (k, v)| request.header(*k, *v));
    agent.run(request.body(body).unwrap()).unwrap()
}

/// Returns the credential of the origin's key that `command` names, or else of the feed key.
fn derive_authorization(command: &Command) -> Option<String> {
    let mut words = command.get_args().flat_map(|text| text.to_str().unwrap().split_whitespace());
    let key_name = words.find(|word| word.starts_with("origin-") && word.ends_with(".key"));
    let path = command.get_current_dir()?.join(key_name.unwrap_or("feed.key"));
    let key = SecretKey(read_key_file(&path).ok()?);
    Some(ControlCredential::derive_from_key(&key).format_header_value())
}

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns a listener whose port number is free for UDP. No other test takes that number while the
/// listener exists, and the kernel assigns it to no socket, since it is below the ephemeral range.
pub fn reserve_udp_port() -> TcpListener {
    let mut listeners = (25_000..32_768).filter_map(|port| {
        let listener = TcpListener::bind(("127.0.0.1", port)).ok()?;
        UdpSocket::bind(("::", port)).map(|_| listener).ok()
    });
    listeners.next().expect("a port is free")
}

//! An SCTP association (RFC 9260, RFC 3758) with one unordered stream of unreliable datagrams.
//!
//! It is public only for the fuzz target.

mod acknowledger;
mod packet;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;
mod window;

use acknowledger::WINDOW_BYTES;
use packet::{
    ABORT, COOKIE_ACK, COOKIE_ECHO, DATA, FORWARD_TSN, HEADER_BYTES, HEARTBEAT, HEARTBEAT_ACK,
    INIT, INIT_ACK, SACK, SHUTDOWN, Sack, encode_packet, iter_fields,
};
use receiver::Receiver;
use sender::{INITIAL_TSN, Sender};
use tollbridge_proto::{Duration, Instant, MAX_DATAGRAM_BYTES};
use window::SendWindow;

/// The common header and that of a DATA chunk.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 16;
/// DTLS authenticates the packets, so the verification tag and the cookie are constants.
const LOCAL_TAG: [u8; 4] = *b"toll";
const STATE_COOKIE: [u8; 2] = [0, 7];
const COOKIE_PARAMETER: &[u8] = b"\0\x07\0\x08toll";
/// Forward-TSN-Supported, and Supported Extensions with FORWARD TSN.
const EXTENSION_PARAMETERS: &[u8] = b"\xc0\0\0\x04\x80\x08\0\x05\xc0";
/// The interval at which an initiator repeats its INIT.
const INIT_INTERVAL: Duration = Duration::from_millis(500);

/// How an end controls its rate, and what it acknowledges.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behaviour {
    /// It has no congestion window. It acknowledges everything up to the highest TSN, received or not,
    /// so a browser's window shrinks only after a retransmission timeout.
    Native,
    /// It has a congestion window, reports gaps, and acknowledges every second packet.
    Browser,
}

/// What an [`Association`] produces.
#[derive(Debug)]
pub enum Output<'a> {
    /// A packet to send.
    Packet(&'a [u8]),
    /// A received datagram of at most [`MAX_DATAGRAM_BYTES`].
    Datagram(&'a [u8]),
}

/// The phases of an [`Association`], in their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// The handshake is incomplete.
    Connecting,
    /// Datagrams can be sent.
    Open,
    /// The remote end has aborted or shut down.
    Closed,
}

/// One end of an association. It answers an INIT, as every browser sends one.
pub struct Association {
    state: State,
    behaviour: Behaviour,
    remote_tag: [u8; 4],
    init_at: Instant,
    sender: Sender,
    window: Option<Box<SendWindow>>,
    /// `None` until the remote end has named its first TSN.
    receiver: Option<Receiver>,
}

impl Association {
    /// Creates an end that waits for an INIT.
    pub fn new(behaviour: Behaviour) -> Self {
        Self {
            state: State::Connecting,
            behaviour,
            window: (behaviour == Behaviour::Browser).then(|| Box::new(SendWindow::new())),
            remote_tag: [0; 4],
            init_at: Instant::NEVER,
            sender: Sender::default(),
            receiver: None,
        }
    }

    /// Makes this end send INIT until the association is open.
    pub fn start_handshake(&mut self, now: Instant) {
        self.init_at = now;
    }

    /// Returns the phase.
    pub fn get_state(&self) -> State {
        self.state
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Instant {
        match (self.state, &self.receiver) {
            (State::Connecting, _) => self.init_at,
            (State::Open, Some(receiver)) => {
                let window_timeout =
                    self.window.as_ref().map_or(Instant::NEVER, |own| own.poll_timeout());
                receiver.acknowledger.get_sack_time().min(window_timeout)
            }
            _ => Instant::NEVER,
        }
    }

    /// Writes the packet that carries `datagram` to `packet`.
    pub fn encode_datagram(&mut self, datagram: &[u8], packet: &mut Vec<u8>) {
        self.sender.encode_datagram(packet, self.remote_tag, datagram);
    }

    /// Queues `datagram` for the congestion window of [`Behaviour::Browser`].
    pub fn queue_datagram(&mut self, datagram: Vec<u8>) {
        if let Some(window) = &mut self.window {
            window.push_datagram(datagram);
        }
    }

    /// Returns the next queued datagram that may leave. Pass it to [`Self::encode_datagram`].
    pub fn poll_queued_datagram(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.window.as_mut()?.pop_datagram(now, self.sender.get_next_tsn())
    }

    /// Returns the bytes of the queued datagrams.
    pub fn get_buffered_bytes(&self) -> usize {
        self.window.as_ref().map_or(0, |window| window.get_buffered_bytes())
    }

    /// Runs the timers that are due, which may send an INIT or a SACK.
    pub fn handle_timeout(&mut self, now: Instant, emit: &mut impl FnMut(Output<'_>)) {
        if now < self.poll_timeout() {
            return;
        }
        if self.state == State::Connecting {
            self.init_at = now + INIT_INTERVAL;
            emit_chunk(
                [0; 4],
                INIT,
                &[build_init_fields().as_flattened(), EXTENSION_PARAMETERS],
                emit,
            );
        } else if let Some(receiver) = &mut self.receiver
            && now >= receiver.acknowledger.get_sack_time()
        {
            emit_chunk(self.remote_tag, SACK, &[receiver.take_sack().as_flattened()], emit);
        }
        if self.window.as_mut().is_some_and(|window| window.handle_timeout(now)) {
            self.sender.abandon_chunks();
        }
    }

    /// Stops at the first malformed chunk. DTLS has verified `packet`, so its checksum and its tag are
    /// ignored. It answers at most one chunk, so that no packet is amplified.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        packet: &[u8],
        emit: &mut impl FnMut(Output<'_>),
    ) {
        let (mut needs_sack, mut has_answered) = (false, false);
        for ([kind, flags], value) in iter_fields(packet.get(HEADER_BYTES..).unwrap_or_default()) {
            let receiver = self.receiver.as_mut().filter(|_| self.state != State::Closed);
            match (kind, value.as_chunks::<4>().0, receiver) {
                (DATA, &[tsn, _, _, ..], Some(receiver)) => {
                    // It shows that the remote end is open, also if a COOKIE ACK was lost.
                    (self.state, needs_sack) = (State::Open, true);
                    let deliver = |datagram: &[u8]| emit(Output::Datagram(datagram));
                    receiver.handle_data(u32::from_be_bytes(tsn), flags, &value[12..], deliver);
                }
                (FORWARD_TSN, &[tsn, ..], Some(receiver)) => {
                    needs_sack = true;
                    receiver.handle_forward_tsn(u32::from_be_bytes(tsn));
                }
                (SACK, ..) => self.handle_sack(now, value),
                (ABORT | SHUTDOWN, ..) => self.state = State::Closed,
                (COOKIE_ACK, _, Some(_)) => self.state = State::Open,
                _ if !has_answered => has_answered = self.answer_chunk(kind, value, emit).is_some(),
                _ => {}
            }
        }
        if let Some(receiver) = self.receiver.as_mut().filter(|_| needs_sack) {
            receiver.acknowledger.record_packet(now, packet.len());
        }
        self.handle_timeout(now, emit);
    }

    fn handle_sack(&mut self, now: Instant, value: &[u8]) {
        let Some(sack) = Sack::parse(value) else { return };
        self.sender.handle_sack(&sack);
        if let Some(window) = &mut self.window {
            window.handle_sack(now, &sack);
        }
    }

    fn answer_chunk(
        &mut self,
        kind: u8,
        value: &[u8],
        emit: &mut impl FnMut(Output<'_>),
    ) -> Option<()> {
        let is_known = self.receiver.is_some() && self.state != State::Closed;
        match (kind, value.as_chunks::<4>().0) {
            _ if value.len() > MAX_DATAGRAM_BYTES => return None,
            (INIT, &[tag, _, _, tsn, ..]) if self.state != State::Closed => {
                // An open end answers too, since its COOKIE ACK may have been lost.
                self.learn_remote_end(tag, tsn);
                let fields = build_init_fields();
                let parts = [fields.as_flattened(), COOKIE_PARAMETER, EXTENSION_PARAMETERS];
                emit_chunk(tag, INIT_ACK, &parts, emit);
            }
            (INIT_ACK, &[tag, _, _, tsn, ..]) if self.state == State::Connecting => {
                let (_, cookie) = iter_fields(&value[16..]).find(|own| own.0 == STATE_COOKIE)?;
                self.learn_remote_end(tag, tsn);
                emit_chunk(tag, COOKIE_ECHO, &[cookie], emit);
            }
            (COOKIE_ECHO, _) if is_known => {
                self.state = State::Open;
                emit_chunk(self.remote_tag, COOKIE_ACK, &[], emit);
            }
            (HEARTBEAT, _) if is_known => {
                emit_chunk(self.remote_tag, HEARTBEAT_ACK, &[value], emit)
            }
            _ => return None,
        }
        Some(())
    }

    fn learn_remote_end(&mut self, tag: [u8; 4], initial_tsn: [u8; 4]) {
        if self.state == State::Connecting {
            self.remote_tag = tag;
            self.receiver = Some(Receiver::new(u32::from_be_bytes(initial_tsn), self.behaviour));
        }
    }
}

/// Returns whether `packet` is one SACK that reports no gap and no duplicate.
pub fn is_plain_sack(packet: &[u8]) -> bool {
    packet.len() == HEADER_BYTES + 16 && packet[HEADER_BYTES] == SACK
}

/// The fixed fields of INIT and INIT ACK, with one stream in each direction.
fn build_init_fields() -> [[u8; 4]; 4] {
    [LOCAL_TAG, WINDOW_BYTES.to_be_bytes(), [0, 1, 0, 1], INITIAL_TSN.to_be_bytes()]
}

fn emit_chunk(tag: [u8; 4], kind: u8, parts: &[&[u8]], emit: &mut impl FnMut(Output<'_>)) {
    let mut packet = Vec::with_capacity(64);
    encode_packet(&mut packet, tag, &[(kind, 0, parts)]);
    emit(Output::Packet(&packet));
}

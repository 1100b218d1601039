//! A socket of libsrt, whose reads and accepts never block.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::net::SocketAddr;
use std::os::fd::IntoRawFd;
use std::sync::Once;
use std::{io, ptr};

use socket2::{SockAddr, Socket};

use crate::encoder::Secret;

// Values from srt.h.
const SRTO_RCVSYN: c_int = 2;
const SRTO_FC: c_int = 4;
const SRTO_RCVBUF: c_int = 6;
const SRTO_RCVDATA: c_int = 20;
const SRTO_PASSPHRASE: c_int = 26;
const SRTO_CONNTIMEO: c_int = 36;
const SRTO_RCVLATENCY: c_int = 43;
const SRTO_STREAMID: c_int = 46;
const SRT_EASYNCRCV: c_int = 6002;
const SRT_LIVE_MAX_PLSIZE: usize = 1456;

/// The receive buffer holds the whole latency. This many packets are 8 s of 40 Mbit/s.
const BUFFER_PACKET_COUNT: c_int = 32_768;
const BUFFER_BYTES: c_int = BUFFER_PACKET_COUNT * 1472;
const CONNECT_TIMEOUT_MS: c_int = 2000;
/// Bounds the result of one read.
const MAX_READ_BYTES: usize = 1 << 20;

type LogHandler =
    unsafe extern "C" fn(*mut c_void, c_int, *const c_char, c_int, *const c_char, *const c_char);

unsafe extern "C" {
    safe fn srt_startup() -> c_int;
    safe fn srt_create_socket() -> c_int;
    safe fn srt_listen(socket: c_int, backlog: c_int) -> c_int;
    safe fn srt_close(socket: c_int) -> c_int;
    safe fn srt_getlasterror_str() -> *const c_char;
    safe fn srt_getrejectreason(socket: c_int) -> c_int;
    safe fn srt_rejectreason_str(reason: c_int) -> *const c_char;
    fn srt_getlasterror(system_error: *mut c_int) -> c_int;
    fn srt_setloghandler(context: *mut c_void, handler: LogHandler);
    fn srt_setsockflag(socket: c_int, option: c_int, value: *const u8, length: c_int) -> c_int;
    fn srt_getsockflag(
        socket: c_int,
        option: c_int,
        value: *mut c_void,
        length: *mut c_int,
    ) -> c_int;
    fn srt_bind_acquire(socket: c_int, udp_socket: c_int) -> c_int;
    fn srt_connect(socket: c_int, address: *const c_void, length: c_int) -> c_int;
    fn srt_accept(socket: c_int, address: *mut c_void, length: *mut c_int) -> c_int;
    fn srt_recvmsg(socket: c_int, buffer: *mut u8, length: c_int) -> c_int;
}

pub(super) struct SrtSocket(c_int);

impl SrtSocket {
    /// The connection's latency is the larger of `latency_ms` and the sender's.
    pub(super) fn new(passphrase: Option<&Secret>, latency_ms: Option<u32>) -> io::Result<Self> {
        static STARTUP: Once = Once::new();
        STARTUP.call_once(|| {
            srt_startup();
            // SAFETY: the handler has the declared signature and ignores the context.
            unsafe { srt_setloghandler(ptr::null_mut(), forward_log) };
        });
        let socket = Self(check_result(srt_create_socket())?);
        socket.set_number(SRTO_FC, BUFFER_PACKET_COUNT)?;
        socket.set_number(SRTO_RCVBUF, BUFFER_BYTES)?;
        if let Some(latency_ms) = latency_ms {
            socket.set_number(SRTO_RCVLATENCY, latency_ms as c_int)?;
        }
        if let Some(passphrase) = passphrase {
            // SRTO_ENFORCEDENCRYPTION is on by default, so a peer without encryption is refused too.
            socket.set_option(SRTO_PASSPHRASE, passphrase.as_bytes())?;
        }
        Ok(socket)
    }

    /// Takes over the bound `udp_socket`. Accepted sockets inherit the options.
    pub(super) fn listen_on(&self, udp_socket: Socket) -> io::Result<()> {
        self.set_number(SRTO_RCVSYN, 0)?;
        // SAFETY: the descriptor is open, and only libsrt closes it.
        check_result(unsafe { srt_bind_acquire(self.0, udp_socket.into_raw_fd()) })?;
        check_result(srt_listen(self.0, 4)).map(drop)
    }

    /// Blocks until the handshake has ended.
    pub(super) fn connect_to(
        &self,
        address: SocketAddr,
        stream_id: Option<&str>,
    ) -> io::Result<()> {
        self.set_number(SRTO_CONNTIMEO, CONNECT_TIMEOUT_MS)?;
        if let Some(stream_id) = stream_id {
            self.set_option(SRTO_STREAMID, stream_id.as_bytes())?;
        }
        let address = SockAddr::from(address);
        // SAFETY: the pointer and length describe `address`.
        let result =
            unsafe { srt_connect(self.0, address.as_ptr().cast(), address.len() as c_int) };
        check_result(result).map_err(|error| match srt_getrejectreason(self.0) {
            0 => error,
            // SAFETY: the result is a static string for any reason.
            reason => io::Error::other(
                unsafe { CStr::from_ptr(srt_rejectreason_str(reason)) }.to_string_lossy(),
            ),
        })?;
        self.set_number(SRTO_RCVSYN, 0)
    }

    /// Fails at once if no caller is waiting.
    pub(super) fn accept_caller(&self) -> io::Result<(Self, SocketAddr)> {
        // SAFETY: the storage holds any socket address, and its length has the size of an int.
        let (socket, address) = unsafe {
            SockAddr::try_init(|storage, length| {
                check_result(srt_accept(self.0, storage.cast(), length.cast())).map(Self)
            })?
        };
        Ok((socket, address.as_socket().ok_or(io::ErrorKind::InvalidData)?))
    }

    /// Returns the bytes of the messages that are due, or an error if none is and the connection has
    /// ended. Further messages can become due after that error.
    pub(super) fn receive_messages(&self) -> io::Result<Vec<u8>> {
        let (mut bytes, mut message) = (Vec::new(), [0; SRT_LIVE_MAX_PLSIZE]);
        while bytes.len() < MAX_READ_BYTES {
            // SAFETY: the pointer and length describe `message`.
            let result =
                unsafe { srt_recvmsg(self.0, message.as_mut_ptr(), message.len() as c_int) };
            match check_result(result) {
                Ok(length @ 1..) => bytes.extend(&message[..length as usize]),
                Err(error) if bytes.is_empty() && error.kind() != io::ErrorKind::WouldBlock => {
                    return Err(error);
                }
                _ => break,
            }
        }
        Ok(bytes)
    }

    /// Returns the latency that the two sides have negotiated, or 0 for a closed socket.
    pub(super) fn get_latency_ms(&self) -> u32 {
        self.get_number(SRTO_RCVLATENCY).map_or(0, c_int::unsigned_abs)
    }

    /// Returns whether the receive buffer has a next message, which need not be due.
    pub(super) fn has_buffered_messages(&self) -> bool {
        self.get_number(SRTO_RCVDATA).is_ok_and(|packet_count| packet_count > 0)
    }

    fn get_number(&self, option: c_int) -> io::Result<c_int> {
        let (mut value, mut length): (c_int, _) = (0, size_of::<c_int>() as c_int);
        // SAFETY: the pointer and length describe `value`.
        check_result(unsafe {
            srt_getsockflag(self.0, option, (&raw mut value).cast(), &mut length)
        })?;
        Ok(value)
    }

    fn set_number(&self, option: c_int, value: c_int) -> io::Result<()> {
        self.set_option(option, &value.to_ne_bytes())
    }

    fn set_option(&self, option: c_int, value: &[u8]) -> io::Result<()> {
        // SAFETY: the pointer and length describe `value`, and libsrt checks the length.
        let result =
            unsafe { srt_setsockflag(self.0, option, value.as_ptr(), value.len() as c_int) };
        check_result(result).map(drop)
    }
}

impl Drop for SrtSocket {
    fn drop(&mut self) {
        srt_close(self.0);
    }
}

fn check_result(result: c_int) -> io::Result<c_int> {
    if result >= 0 {
        return Ok(result);
    }
    let mut system_error = 0;
    // SAFETY: the pointer is valid, and the string stays valid until this thread's next call.
    let (code, message) =
        unsafe { (srt_getlasterror(&mut system_error), CStr::from_ptr(srt_getlasterror_str())) };
    Err(match (code, system_error) {
        (SRT_EASYNCRCV, _) => io::ErrorKind::WouldBlock.into(),
        (_, 1..) => io::Error::from_raw_os_error(system_error),
        _ => io::Error::other(message.to_string_lossy()),
    })
}

/// Reports refused callers, and keeps libsrt's other messages off the terminal.
unsafe extern "C" fn forward_log(
    _context: *mut c_void,
    _level: c_int,
    _file: *const c_char,
    _line: c_int,
    _area: *const c_char,
    message: *const c_char,
) {
    // SAFETY: libsrt passes a null-terminated string.
    let message = unsafe { CStr::from_ptr(message) }.to_string_lossy();
    match message.split_once("rsp(REJECT): ") {
        Some((_, reason)) => tracing::warn!("refused an SRT caller: {}", reason.trim()),
        None if message.contains("no pending connection") => {} // Every poll logs this.
        None => tracing::debug!("libsrt: {}", message.trim()),
    }
}

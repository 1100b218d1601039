//! An SRT listener on libsrt, which checks the passphrase in its handshake.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::net::SocketAddr;
use std::sync::{Arc, Once};
use std::time::Instant;
use std::{io, ptr, thread};

use socket2::SockAddr;

use super::sink::FeedSink;
use super::{Feed, POLL_INTERVAL, TAKEOVER_DELAY};
use crate::encoder::{EncoderError, Secret};

// Values from srt.h.
const SRTO_RCVSYN: c_int = 2;
const SRTO_RCVTIMEO: c_int = 14;
const SRTO_REUSEADDR: c_int = 15;
const SRTO_PASSPHRASE: c_int = 26;
const SRTO_IPV6ONLY: c_int = 54;
const SRT_ETIMEOUT: c_int = 6003;
const SRT_LIVE_MAX_PLSIZE: usize = 1456;

type LogHandler =
    unsafe extern "C" fn(*mut c_void, c_int, *const c_char, c_int, *const c_char, *const c_char);

unsafe extern "C" {
    safe fn srt_startup() -> c_int;
    safe fn srt_create_socket() -> c_int;
    safe fn srt_listen(socket: c_int, backlog: c_int) -> c_int;
    safe fn srt_close(socket: c_int) -> c_int;
    safe fn srt_getlasterror_str() -> *const c_char;
    fn srt_getlasterror(system_error: *mut c_int) -> c_int;
    fn srt_setloghandler(context: *mut c_void, handler: LogHandler);
    fn srt_setsockflag(socket: c_int, option: c_int, value: *const u8, length: c_int) -> c_int;
    fn srt_bind(socket: c_int, address: *const c_void, length: c_int) -> c_int;
    fn srt_getsockname(socket: c_int, address: *mut c_void, length: *mut c_int) -> c_int;
    fn srt_accept(socket: c_int, address: *mut c_void, length: *mut c_int) -> c_int;
    fn srt_recvmsg(socket: c_int, buffer: *mut u8, length: c_int) -> c_int;
}

/// Binds a listener that refuses callers without `passphrase`, and returns it with its address.
pub(super) fn bind_listener(
    address: SocketAddr,
    passphrase: Option<&Secret>,
) -> io::Result<(SrtSocket, SocketAddr)> {
    static STARTUP: Once = Once::new();
    STARTUP.call_once(|| {
        srt_startup();
        // SAFETY: the handler has the declared signature and ignores the context.
        unsafe { srt_setloghandler(ptr::null_mut(), forward_log) };
    });
    let listener = SrtSocket(check_result(srt_create_socket())?);
    listener.set_option(SRTO_RCVSYN, &0i32.to_ne_bytes())?;
    listener.set_option(SRTO_REUSEADDR, &0i32.to_ne_bytes())?;
    listener.set_option(SRTO_IPV6ONLY, &0i32.to_ne_bytes())?;
    if let Some(passphrase) = passphrase {
        // SRTO_ENFORCEDENCRYPTION is on by default, so callers without encryption are refused too.
        listener.set_option(SRTO_PASSPHRASE, passphrase.as_bytes())?;
    }
    let address = SockAddr::from(address);
    // SAFETY: the pointer and length describe `address`.
    check_result(unsafe { srt_bind(listener.0, address.as_ptr().cast(), address.len() as c_int) })?;
    check_result(srt_listen(listener.0, 1))?;
    let (_, address) = listener.call_with_address(srt_getsockname)?;
    Ok((listener, address))
}

/// Decodes one caller after another. A caller may pause for any time, unless another one connects.
pub(super) fn serve_callers(feed: &Arc<Feed>, listener: &SrtSocket) -> Result<(), EncoderError> {
    let mut message = [0; SRT_LIVE_MAX_PLSIZE];
    let mut session: Option<(SrtSocket, FeedSink)> = None;
    let mut last_receive_time = Instant::now();
    while !feed.is_stopping() {
        let is_replaceable = session.is_none() || last_receive_time.elapsed() > TAKEOVER_DELAY;
        if is_replaceable && let Ok((caller, sender)) = listener.accept_caller() {
            drop(session.take());
            session = Some((caller, FeedSink::new(feed, sender)));
            last_receive_time = Instant::now();
        }
        let Some((caller, sink)) = &mut session else {
            thread::sleep(POLL_INTERVAL);
            continue;
        };
        match caller.receive_message(&mut message) {
            Ok(length) => {
                sink.write_transport_stream(&message[..length])?;
                last_receive_time = Instant::now();
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
            Err(_) => session = None,
        }
    }
    Ok(())
}

pub(super) struct SrtSocket(c_int);

impl SrtSocket {
    fn set_option(&self, option: c_int, value: &[u8]) -> io::Result<()> {
        // SAFETY: the pointer and length describe `value`, and libsrt checks the length.
        let result =
            unsafe { srt_setsockflag(self.0, option, value.as_ptr(), value.len() as c_int) };
        check_result(result).map(drop)
    }

    /// Fails at once if no caller is waiting.
    fn accept_caller(&self) -> io::Result<(Self, SocketAddr)> {
        let (handle, address) = self.call_with_address(srt_accept)?;
        let caller = Self(handle);
        caller.set_option(SRTO_RCVSYN, &1i32.to_ne_bytes())?;
        caller.set_option(SRTO_RCVTIMEO, &(POLL_INTERVAL.as_millis() as i32).to_ne_bytes())?;
        Ok((caller, address))
    }

    fn receive_message(&self, buffer: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the pointer and length describe `buffer`.
        let result = unsafe { srt_recvmsg(self.0, buffer.as_mut_ptr(), buffer.len() as c_int) };
        check_result(result).map(|length| length as usize)
    }

    /// Calls a libsrt function that writes a socket address and its length.
    fn call_with_address(
        &self,
        function: unsafe extern "C" fn(c_int, *mut c_void, *mut c_int) -> c_int,
    ) -> io::Result<(c_int, SocketAddr)> {
        // SAFETY: the storage holds any socket address, and its length has the size of an int.
        let (result, address) = unsafe {
            SockAddr::try_init(|storage, length| {
                check_result(function(self.0, storage.cast(), length.cast()))
            })?
        };
        Ok((result, address.as_socket().ok_or(io::ErrorKind::InvalidData)?))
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
        (SRT_ETIMEOUT, _) => io::ErrorKind::TimedOut.into(),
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

//! A thread that works through a queue of the event loop's packets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{JoinHandle, Thread};

use tollbridge_proto::{Duration, Instant};

use crate::clock::read_clock;
use crate::packet_queue::{QueueReader, QueueWriter, create_queue};

/// About 2,000 datagrams, or 10 ms of the thread's time. Beyond them the event loop waits, as it
/// would for its own send calls.
const CAPACITY_BYTES: usize = 4 << 20;
const FULL_QUEUE_WAIT: Duration = Duration::from_micros(200);
const MAX_WAIT: Duration = Duration::from_secs(60);

/// Returns the index of the one of `thread_count` threads that serves `address`.
pub(crate) fn select_thread(address: SocketAddr, thread_count: usize) -> usize {
    let ip_bits = match address.ip() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits() as u64,
    };
    // Fibonacci hashing, since some NATs assign only even ports.
    let hash =
        (ip_bits.rotate_left(16) ^ u64::from(address.port())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((hash >> 32) * thread_count as u64) >> 32) as usize
}

/// The event loop's end. Dropping it ends the thread, after the entries that are queued.
pub(crate) struct QueueThread<H> {
    queue: QueueWriter<H>,
    is_stopped: Arc<AtomicBool>,
    thread: Thread,
    handle: Option<JoinHandle<()>>,
}

impl<H: Send + 'static> QueueThread<H> {
    /// Starts a thread that calls `run_iteration` after each flush or [`Thread::unpark`], while
    /// entries remain, and at the deadline that the previous call has returned.
    pub fn start(
        name: &str,
        mut run_iteration: impl FnMut(&mut QueueReader<H>) -> Instant + Send + 'static,
    ) -> io::Result<Self> {
        let (queue, mut entries) = create_queue(CAPACITY_BYTES);
        let is_stopped = Arc::new(AtomicBool::new(false));
        let stop_flag = Arc::clone(&is_stopped);
        let handle = std::thread::Builder::new().name(name.into()).spawn(move || {
            loop {
                let is_stopped = stop_flag.load(Ordering::Acquire);
                let deadline = run_iteration(&mut entries);
                match (entries.is_empty(), is_stopped) {
                    (false, _) => {}
                    (true, true) => return,
                    (true, false) => {
                        std::thread::park_timeout((deadline - read_clock()).min(MAX_WAIT).into());
                    }
                }
            }
        })?;
        Ok(Self { queue, is_stopped, thread: handle.thread().clone(), handle: Some(handle) })
    }
}

impl<H> QueueThread<H> {
    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub fn get_thread(&self) -> Thread {
        self.thread.clone()
    }

    pub fn push_entry(&mut self, header: H, bytes: &[u8]) {
        self.queue.push_entry(header, bytes);
    }

    /// Hands the entries to the thread, and waits while it is behind.
    ///
    /// # Panics
    /// If the thread has, since its peers would otherwise be cut off unnoticed.
    pub fn flush(&mut self) {
        if self.queue.flush() {
            self.thread.unpark();
        }
        loop {
            if let Some(Err(panic)) =
                self.handle.take_if(|handle| handle.is_finished()).map(JoinHandle::join)
            {
                std::panic::resume_unwind(panic);
            }
            if !self.queue.is_full() {
                return;
            }
            std::thread::sleep(FULL_QUEUE_WAIT.into());
        }
    }
}

impl<H> Drop for QueueThread<H> {
    fn drop(&mut self) {
        self.queue.flush();
        self.is_stopped.store(true, Ordering::Release);
        self.thread.unpark();
        let _ = self.handle.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn even_ports_and_consecutive_addresses_are_spread_evenly() {
        let formats: [fn(u16) -> String; 3] = [
            |number| format!("192.0.2.1:{}", 1_024 + 2 * number),
            |number| format!("10.0.{}.{}:7400", number / 64, number % 64 * 4),
            |number| format!("[2001:db8::{number:x}]:7400"),
        ];
        for format_address in formats {
            let mut counts = [0; 4];
            for number in 0..4_000 {
                counts[select_thread(format_address(number).parse().unwrap(), 4)] += 1;
            }
            assert!(counts.iter().all(|count| (900..1_100).contains(count)), "{counts:?}");
        }
    }

    #[test]
    #[should_panic(expected = "the iteration has failed")]
    fn panic_of_the_thread_reaches_the_writer_of_a_full_queue() {
        let mut thread =
            QueueThread::start("test", |_| panic!("the iteration has failed")).unwrap();
        thread.push_entry((), &vec![0; CAPACITY_BYTES]);
        thread.flush();
    }
}

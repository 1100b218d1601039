//! A descriptor that one thread makes readable, to end another's `poll`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, Ordering};

/// Only a call that changes its state is a system call.
#[derive(Debug)]
pub(crate) struct Notifier {
    sender: UnixDatagram,
    receiver: UnixDatagram,
    /// Whether a byte has been sent, or is about to be, and has not been received.
    is_set: AtomicBool,
}

impl Notifier {
    pub fn new() -> io::Result<Self> {
        let (sender, receiver) = UnixDatagram::pair()?;
        receiver.set_nonblocking(true)?;
        Ok(Self { sender, receiver, is_set: AtomicBool::new(false) })
    }

    pub fn get_fd(&self) -> BorrowedFd<'_> {
        self.receiver.as_fd()
    }

    /// Makes the descriptor readable.
    pub fn set_ready(&self) {
        if !self.is_set.swap(true, Ordering::SeqCst) && self.sender.send(&[0]).is_err() {
            self.is_set.store(false, Ordering::SeqCst);
        }
    }

    /// Makes the descriptor unreadable unless `has_work`. A producer adds its work before it calls
    /// [`Self::set_ready`], so the second test finds any that the first has missed.
    pub fn clear_unless(&self, mut has_work: impl FnMut() -> bool) {
        if self.is_set.load(Ordering::SeqCst) && !has_work() && self.receiver.recv(&mut [0]).is_ok()
        {
            self.is_set.swap(false, Ordering::SeqCst);
            if has_work() {
                self.set_ready();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, Timespec};

    use super::*;

    #[test]
    fn descriptor_stays_readable_while_there_is_work() {
        let notifier = Notifier::new().unwrap();
        for (answers, expected_count) in [([true, true], 1), ([false, true], 1), ([false; 2], 0)] {
            (0..2).for_each(|_| notifier.set_ready());
            let mut answers = answers.into_iter();
            notifier.clear_unless(|| answers.next().unwrap());
            let fd = PollFd::from_borrowed_fd(notifier.get_fd(), PollFlags::IN);
            let ready_count = rustix::event::poll(&mut [fd], Some(&Timespec::default()));
            assert_eq!(ready_count, Ok(expected_count));
        }
    }
}

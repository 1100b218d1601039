//! The thread that writes an origin's ends, so that no disk delays the event loop.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use tollbridge_proto::{EndLedger, EndReport, EndSnapshot, Instant};

use crate::clock::read_clock;
use crate::files::{EndStore, FileError, SAVE_TIMEOUT};

/// The interval at which a failed write is repeated, and the file is checked.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The event loop's side of the thread. Dropping it waits for the last write, up to [`SAVE_TIMEOUT`].
pub(crate) struct EndWriter {
    /// Each snapshot with the time of its ages. `None` tells the thread to finish.
    snapshots: Option<Sender<(Instant, EndSnapshot)>>,
    stored_revisions: Receiver<u64>,
}

impl EndWriter {
    /// Starts the thread. `restored` has the ends that were read from `store`, with their ages at `now`.
    pub fn start(store: EndStore, now: Instant, restored: Vec<EndReport>) -> Self {
        let stored = (now, EndSnapshot { revision: 0, ends: restored });
        let (snapshots, snapshot_receiver) = mpsc::channel();
        let (revision_sender, stored_revisions) = mpsc::channel();
        std::thread::spawn(move || {
            write_snapshots(&store, stored, &snapshot_receiver, &revision_sender)
        });
        Self { snapshots: Some(snapshots), stored_revisions }
    }

    /// Submits the changes of `ledger`, and tells it which have been synced. It never blocks.
    pub fn update_ledger(&self, now: Instant, ledger: &mut EndLedger) {
        if let Some((sender, snapshot)) = self.snapshots.as_ref().zip(ledger.poll_snapshot(now)) {
            sender.send((now, snapshot)).expect("the thread runs until the sender is dropped");
        }
        self.stored_revisions.try_iter().for_each(|revision| ledger.record_stored(revision));
    }
}

impl Drop for EndWriter {
    fn drop(&mut self) {
        self.snapshots = None;
        let deadline = read_clock() + SAVE_TIMEOUT.into();
        loop {
            match self.stored_revisions.recv_timeout((deadline - read_clock()).into()) {
                Ok(_) => {}
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {
                    return tracing::error!(
                        "exiting although the disk has not stored the end of a broadcast"
                    );
                }
            }
        }
    }
}

/// Writes the newest of `snapshots` until that succeeds, and a last time once their sender is gone.
/// It writes the `latest` again if the file loses its ends, as when a backup is restored.
fn write_snapshots(
    store: &EndStore,
    mut latest: (Instant, EndSnapshot),
    snapshots: &Receiver<(Instant, EndSnapshot)>,
    stored_revisions: &Sender<u64>,
) {
    if let Err(error) = store.check_directory() {
        log_write_error(&error);
    }
    let (mut has_failed, mut is_stopped) = (false, false);
    while !is_stopped {
        let received = snapshots.recv_timeout(RETRY_INTERVAL);
        is_stopped = received == Err(RecvTimeoutError::Disconnected);
        if let Some(snapshot) = snapshots.try_iter().last().or(received.ok()) {
            latest = snapshot;
        } else if !has_failed {
            if store.has_ends(&latest.1.ends) {
                continue;
            }
            tracing::warn!("the file has lost the end of a broadcast, so it is written again");
        }
        let (made_at, snapshot) = &latest;
        let result = store.save_ends(*made_at, &snapshot.ends);
        match &result {
            Ok(()) => {
                // The event loop may have stopped waiting.
                let _ = stored_revisions.send(snapshot.revision);
                if has_failed {
                    tracing::info!("the end of the broadcast is now stored");
                }
            }
            Err(error) if is_stopped || !has_failed => log_write_error(error),
            Err(_) => {}
        }
        has_failed = result.is_err();
    }
}

fn log_write_error(error: &FileError) {
    tracing::error!(
        %error,
        "cannot store the end of a broadcast, and confirms none until it can; \
         set XDG_STATE_HOME to a writable directory"
    );
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn file_that_has_lost_an_end_is_written_again_while_running_and_at_the_exit() {
        for (is_exiting, is_deleted) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let directory = tempfile::tempdir().unwrap();
            let open_store = || EndStore::open(directory.path().join("end.toml"));
            if !is_deleted {
                open_store().save_ends(read_clock(), &[EndReport::default()]).unwrap();
            }
            let ends = vec![EndReport { number: 7, ..EndReport::default() }];
            let writer = EndWriter::start(open_store(), read_clock(), ends.clone());
            match is_exiting {
                true => drop(writer),
                false => assert_eq!(writer.stored_revisions.recv_timeout(SAVE_TIMEOUT * 10), Ok(0)),
            }
            assert_eq!(open_store().load_ends(), ends);
        }
    }

    #[test]
    fn failed_write_is_not_confirmed_and_is_repeated_while_running_and_at_the_exit() {
        for is_exiting in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (blocker, path) =
                (directory.path().join("state"), directory.path().join("state/end.toml"));
            fs::write(&blocker, "").unwrap();
            let writer = EndWriter::start(EndStore::open(path.clone()), read_clock(), Vec::new());
            let snapshot = EndSnapshot { revision: 3, ends: vec![EndReport::default()] };
            writer.snapshots.as_ref().unwrap().send((read_clock(), snapshot)).unwrap();
            assert!(writer.stored_revisions.recv_timeout(RETRY_INTERVAL / 2).is_err());
            fs::remove_file(&blocker).unwrap();
            match is_exiting {
                true => drop(writer),
                false => assert_eq!(writer.stored_revisions.recv_timeout(SAVE_TIMEOUT * 10), Ok(3)),
            }
            assert_eq!(EndStore::open(path).load_ends(), [EndReport::default()]);
        }
    }
}

//! Applies changes of a running viewer's limits, and keeps its store up to date.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pollster::block_on;
use tokio::sync::{Mutex, watch};
use tollbridge_proto::ViewerLimits;

use super::{LimitSet, LimitsPatch, LimitsStore};
use crate::files::{FileError, wait_for_save};
use crate::{NodeHandle, NodeStopped};

const COUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The count is saved this many times on its way from 0 to the quota, which bounds both the number
/// of writes and what a crash leaves uncounted.
const SAVES_PER_QUOTA: u64 = 1_000;

/// A cheaply cloned handle. A change reaches the node without waiting for the disk.
#[derive(Clone)]
pub(crate) struct LimitsController {
    node: NodeHandle,
    store: Arc<Mutex<Option<LimitsStore>>>,
    /// The event loop records each change, so the files get them in the node's order.
    changes: watch::Sender<Changes>,
}

/// What the node has applied, and the store has not been given yet.
#[derive(Debug, Clone, Copy, Default)]
struct Changes {
    patch: Option<LimitsPatch>,
    is_count_reset: bool,
    /// The latest quota of this run. Its count is still saved after its removal.
    last_quota_bytes: Option<u64>,
}

/// The result of a change. It applies even if it cannot be saved: a full disk must not keep a
/// viewer relaying.
pub(crate) struct AppliedChange {
    pub limits: LimitSet,
    pub save_error: Option<io::Error>,
}

impl LimitsController {
    pub fn new(node: NodeHandle, store: Option<LimitsStore>) -> Self {
        Self { node, store: Arc::new(store.into()), changes: watch::Sender::default() }
    }

    pub async fn apply_patch(&self, patch: LimitsPatch) -> Result<AppliedChange, NodeStopped> {
        self.apply_change(move |limits, changes| {
            changes.patch = Some(changes.patch.unwrap_or_default().append_patch(patch));
            changes.last_quota_bytes = limits.upload_quota_bytes.or(changes.last_quota_bytes);
            let patched = LimitSet::from(*limits).apply_patch(patch).into();
            let ViewerLimits { is_servers_only, quota_offset_bytes, .. } = *limits;
            *limits = ViewerLimits { is_servers_only, quota_offset_bytes, ..patched };
        })
        .await
    }

    /// Sets the bytes that count against the quota to 0.
    pub async fn reset_count(&self) -> Result<AppliedChange, NodeStopped> {
        let sent_bytes = self.node.get_status().await.counters.sent.get_total();
        self.apply_change(move |limits, changes| {
            changes.is_count_reset = true;
            limits.quota_offset_bytes = 0_i64.saturating_sub_unsigned(sent_bytes);
        })
        .await
    }

    /// Saves the quota's count while it grows, and a last time after the node has stopped. It also
    /// retries each change whose save has failed.
    pub async fn save_count_until_stopped(self) {
        let (mut is_stopped, mut has_failed) = (self.store.lock().await.is_none(), false);
        while !is_stopped {
            let stop = tokio::time::timeout(COUNT_POLL_INTERVAL, self.node.wait_until_stopped());
            is_stopped = stop.await.is_ok();
            let error = self.save_changes(is_stopped).await.err();
            let had_failed = std::mem::replace(&mut has_failed, error.is_some());
            if let Some(error) = error.filter(|_| !had_failed) {
                tracing::warn!(%error, "cannot save the limits or the upload quota's count; a restart will lose them");
            }
        }
    }

    async fn apply_change(
        &self,
        change: impl FnOnce(&mut ViewerLimits, &mut Changes) + Send + 'static,
    ) -> Result<AppliedChange, NodeStopped> {
        let changes = self.changes.clone();
        let update = move |limits: &mut _| changes.send_modify(|changes| change(limits, changes));
        let limits = self.node.update_limits(update).await?.into();
        let save_error = wait_for_save(self.save_changes(true)).await.err();
        if let Some(error) = &save_error {
            tracing::warn!(%error, "cannot save the limits, so a restart may lose this change");
        }
        Ok(AppliedChange { limits, save_error })
    }

    /// Saves the pending changes, and the count if it has grown by a step or `is_exact`. The writes
    /// run on a thread that may block, and complete even if the caller is cancelled.
    async fn save_changes(&self, is_exact: bool) -> io::Result<()> {
        let (controller, mut store) = (self.clone(), self.store.clone().lock_owned().await);
        let save =
            move || store.as_mut().map_or(Ok(()), |own| controller.write_files(own, is_exact));
        tokio::task::spawn_blocking(save).await?.map_err(io::Error::other)
    }

    fn write_files(&self, store: &mut LimitsStore, is_exact: bool) -> Result<(), FileError> {
        let (mut patch, mut is_count_reset) = (None, false);
        self.changes.send_modify(|changes| patch = changes.patch.take());
        if patch.is_some() || store.has_unsaved_patch() {
            store.save_patch(patch.unwrap_or_default())?;
        }
        self.changes.send_modify(|own| is_count_reset = std::mem::take(&mut own.is_count_reset));
        if is_count_reset && let Err(error) = store.reset_used_bytes() {
            self.changes.send_modify(|changes| changes.is_count_reset = true);
            return Err(error);
        }
        let (status, limits) = block_on(self.node.get_status_and_limits());
        let quota_bytes = limits.upload_quota_bytes.or(self.changes.borrow().last_quota_bytes);
        let Some(quota_bytes) = quota_bytes else { return Ok(()) };
        let step_bytes =
            if is_exact { 0 } else { get_save_step(quota_bytes, store.get_used_bytes()) };
        if status.quota_used_bytes.abs_diff(store.get_used_bytes()) < step_bytes.max(1) {
            return Ok(());
        }
        store.save_used_bytes(status.quota_used_bytes)
    }
}

/// Returns the growth at which a count of `saved_bytes` is saved again. Reaching the quota is
/// always saved, so that a restart does not resume relaying.
fn get_save_step(quota_bytes: u64, saved_bytes: u64) -> u64 {
    let step_bytes = quota_bytes.max(saved_bytes) / SAVES_PER_QUOTA;
    if saved_bytes < quota_bytes { step_bytes.min(quota_bytes - saved_bytes) } else { step_bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_is_saved_at_each_thousandth_and_at_the_quota() {
        let steps =
            [0, 4_998_000, 5_000_000, 9_000_000].map(|saved| get_save_step(5_000_000, saved));
        assert_eq!(steps, [5_000, 2_000, 5_000, 9_000]);
    }
}

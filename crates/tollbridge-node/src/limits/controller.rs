//! Applies changes of a running viewer's limits, and keeps its store up to date.

use std::sync::Arc;
use std::time::Duration;

use pollster::block_on;
use tokio::sync::Mutex;
use tollbridge_proto::ViewerLimits;

use super::{LimitSet, LimitsPatch, LimitsStore};
use crate::files::FileError;
use crate::{NodeHandle, NodeStopped};

const COUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The count is saved this many times on its way from 0 to the quota, which bounds both the number
/// of writes and what a crash leaves uncounted.
const SAVES_PER_QUOTA: u64 = 1_000;

/// A cheaply cloned handle. Its lock makes changes reach the node and the files in the same order.
#[derive(Clone)]
pub(crate) struct LimitsController {
    node: NodeHandle,
    store: Arc<Mutex<Option<LimitsStore>>>,
}

/// The result of a change. It applies even if it cannot be saved: a full disk must not keep a
/// viewer relaying.
pub(crate) struct AppliedChange {
    pub limits: LimitSet,
    pub save_error: Option<FileError>,
}

impl LimitsController {
    pub fn new(node: NodeHandle, store: Option<LimitsStore>) -> Self {
        Self { node, store: Arc::new(store.into()) }
    }

    pub async fn apply_patch(&self, patch: LimitsPatch) -> Result<AppliedChange, NodeStopped> {
        let update = move |limits: &mut ViewerLimits| {
            let patched = LimitSet::from(*limits).apply_patch(patch).into();
            *limits = ViewerLimits { quota_offset_bytes: limits.quota_offset_bytes, ..patched };
        };
        self.run_locked(move |node, store| {
            let limits = block_on(node.update_limits(update))?;
            let save = |store: &mut LimitsStore| {
                store.save_patch(patch).and_then(|()| save_count(node, store, 0))
            };
            Ok(AppliedChange::new(limits, store.map(save)))
        })
        .await
    }

    /// Sets the bytes that count against the quota to 0.
    pub async fn reset_count(&self) -> Result<AppliedChange, NodeStopped> {
        self.run_locked(|node, store| {
            let sent_bytes = block_on(node.get_status()).counters.sent.get_total();
            let limits = block_on(node.update_limits(move |limits| {
                limits.quota_offset_bytes = 0_i64.saturating_sub_unsigned(sent_bytes);
            }))?;
            Ok(AppliedChange::new(limits, store.map(|store| store.save_used_bytes(0))))
        })
        .await
    }

    /// Saves the quota's count while it grows, and a last time after the node has stopped.
    pub async fn save_count_until_stopped(self) {
        let (mut is_stopped, mut has_failed) = (self.store.lock().await.is_none(), false);
        while !is_stopped {
            let stop = tokio::time::timeout(COUNT_POLL_INTERVAL, self.node.wait_until_stopped());
            is_stopped = stop.await.is_ok();
            let Some(quota_bytes) = self.node.get_limits().await.upload_quota_bytes else {
                continue;
            };
            let result = self.run_locked(move |node, store| {
                let Some(store) = store else { return Ok(()) };
                let step_bytes = get_save_step(quota_bytes, store.get_used_bytes());
                save_count(node, store, if is_stopped { 0 } else { step_bytes })
            });
            let error = result.await.err();
            let had_failed = std::mem::replace(&mut has_failed, error.is_some());
            if let Some(error) = error.filter(|_| !had_failed) {
                tracing::warn!(%error, "cannot save the upload quota's count; a restart will lose it");
            }
        }
    }

    /// Runs `action` on a thread that may block. It completes even if the caller is cancelled, as
    /// by a client that disconnects, so the node and the files stay in step.
    async fn run_locked<T: Send + 'static>(
        &self,
        action: impl FnOnce(&NodeHandle, Option<&mut LimitsStore>) -> T + Send + 'static,
    ) -> T {
        let (node, mut store) = (self.node.clone(), self.store.clone().lock_owned().await);
        let task = tokio::task::spawn_blocking(move || action(&node, store.as_mut()));
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

impl AppliedChange {
    fn new(limits: ViewerLimits, save_result: Option<Result<(), FileError>>) -> Self {
        let save_error = save_result.and_then(Result::err);
        if let Some(error) = &save_error {
            tracing::warn!(%error, "cannot save the limits, so a restart will lose this change");
        }
        Self { limits: limits.into(), save_error }
    }
}

/// Saves the node's count, if it has a quota and the count has grown by `step_bytes` or more.
fn save_count(
    node: &NodeHandle,
    store: &mut LimitsStore,
    step_bytes: u64,
) -> Result<(), FileError> {
    let (status, limits) = block_on(node.get_status_and_limits());
    let growth_bytes = status.quota_used_bytes.abs_diff(store.get_used_bytes());
    if limits.upload_quota_bytes.is_none() || growth_bytes < step_bytes.max(1) {
        return Ok(());
    }
    store.save_used_bytes(status.quota_used_bytes)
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

//! The steps that promise 4 leaves out, because a viewer's host froze.

use std::ops::Range;

use tollbridge_netem::records::{HostStallRow, RunRecords};

use super::CheckError;
use super::metrics::round_to;
use super::roster::Roster;

/// The allowance ends one keyframe interval and this much time after a freeze.
const RECOVERY_S: f64 = 1.0;

/// The excused steps, by peer index.
#[derive(Debug)]
pub(super) struct Stalls(Vec<Vec<Range<usize>>>);

impl Stalls {
    pub fn new(records: &RunRecords, roster: &Roster) -> Result<Self, CheckError> {
        let mut steps = vec![Vec::new(); roster.peers.len()];
        let recovery_s = records.run.keyframe_interval_s + RECOVERY_S;
        let get_step = |time_s: f64| (time_s / records.run.get_chunk_s()).trunc();
        for row in &records.host_stalls {
            let index = roster.get_index::<HostStallRow>(row.peer)?;
            if round_to(row.end_s - row.start_s, 6) >= HostStallRow::MIN_DURATION_S {
                let end_step = get_step(row.end_s + recovery_s) + 1.0;
                steps[index].push(get_step(row.start_s) as usize..end_step as usize);
            }
        }
        Ok(Self(steps))
    }

    pub fn is_stalled(&self, peer_index: usize, step: usize) -> bool {
        self.0[peer_index].iter().any(|steps| steps.contains(&step))
    }
}

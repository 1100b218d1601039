//! Describes what a schedule broke, and whether the affected viewer's links were within range.

use std::ops::RangeInclusive;

use tollbridge_netem::records::{RunRecords, TimelineRow};
use tollbridge_sim::search::{MIN_DOWNLINK_KBPS, MIN_UPLINK_KBPS};
use tollbridge_testbed::check::{Offender, Verdict, Violation};

/// `Violation::Skips` counts the skips of this much time.
const SKIP_WINDOW_S: f64 = 10.0;

/// One broken promise or invariant.
pub struct Failure {
    pub description: String,
    /// False only if the viewer's own links were below the range while it lacked the base layer.
    pub is_within_range: bool,
}

impl Failure {
    /// Returns a failure that no link explains.
    pub fn new(description: String) -> Self {
        Self { description, is_within_range: true }
    }
}

/// Returns one failure per listed viewer, and one for all those that `verdict` does not list.
pub fn describe_verdict(promise: u8, verdict: &Verdict, records: &RunRecords) -> Vec<Failure> {
    let unlisted_count = verdict.offender_count - verdict.offenders.len();
    let unlisted = (unlisted_count > 0)
        .then(|| Failure::new(format!("promise {promise}: {unlisted_count} more viewers")));
    let offenders = verdict.offenders.iter();
    offenders
        .map(|offender| describe_offender(promise, offender, records))
        .chain(unlisted)
        .collect()
}

fn describe_offender(promise: u8, offender: &Offender, records: &RunRecords) -> Failure {
    let &Offender { peer, time_s, violation, .. } = offender;
    let description = format!("promise {promise}: peer {peer} at {time_s} s: {violation}");
    let interval_s = match violation {
        Violation::BaseGap { length_s } => time_s..=time_s + length_s,
        Violation::Skips { .. } => time_s - SKIP_WINDOW_S..=time_s,
        _ => return Failure::new(description),
    };
    let [downlink_kbps, uplink_kbps] = find_lowest_capacities(&records.timeline, peer, interval_s);
    Failure {
        description: format!(
            "{description}; its links had {downlink_kbps} kbit/s down and {uplink_kbps} up"
        ),
        is_within_range: downlink_kbps >= MIN_DOWNLINK_KBPS.into()
            && uplink_kbps >= MIN_UPLINK_KBPS.into(),
    }
}

/// Returns the lowest downlink and uplink of `peer` in `interval_s`.
fn find_lowest_capacities(
    timeline: &[TimelineRow],
    peer: u32,
    interval_s: RangeInclusive<f64>,
) -> [f64; 2] {
    let rows = timeline.iter().filter(|row| row.peer == peer);
    let initial_row = rows.clone().rfind(|row| row.time_s <= *interval_s.start());
    let rows = rows.filter(|row| interval_s.contains(&row.time_s)).chain(initial_row);
    rows.fold([f64::INFINITY; 2], |[downlink_kbps, uplink_kbps], row| {
        [downlink_kbps.min(row.downlink_kbps), uplink_kbps.min(row.uplink_kbps)]
    })
}

#[cfg(test)]
mod tests {
    use tollbridge_netem::records::RunInfo;

    use super::*;

    #[test]
    fn only_links_below_the_range_during_a_gap_explain_it() {
        let mut records = RunRecords::new(RunInfo::default());
        records.timeline =
            Vec::from([(0.0, 400.0, 199.0), (10.0, 400.0, 200.0), (30.0, 399.0, 900.0)].map(
                |(time_s, downlink_kbps, uplink_kbps)| TimelineRow {
                    time_s,
                    downlink_kbps,
                    uplink_kbps,
                    ..TimelineRow::default()
                },
            ));
        let (gap, skips) =
            (Violation::BaseGap { length_s: 4.0 }, Violation::Skips { skipped_s: 4.0 });
        let cases = [
            (9.0, gap, false),
            (10.0, gap, true),
            (27.0, gap, false),
            (19.0, skips, false),
            (21.0, skips, true),
            (5.0, Violation::RepeatedChunk { chunk: 1 }, true),
        ];
        let offenders = cases.map(|(time_s, violation, _)| Offender {
            peer: 0,
            time_s,
            violation,
            start_s: 0.0,
            state: TimelineRow::default(),
        });
        let verdict = Verdict {
            holds: Some(false),
            reason: String::new(),
            offender_count: cases.len() + 1,
            offenders: offenders.into(),
        };
        let failures = describe_verdict(3, &verdict, &records);
        let expected = cases.into_iter().map(|(.., is_within_range)| is_within_range).chain([true]);
        assert!(failures.iter().map(|failure| failure.is_within_range).eq(expected));
    }
}

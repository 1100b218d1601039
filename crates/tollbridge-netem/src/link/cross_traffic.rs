//! A bulk flow in a link's queue. It runs whenever the link is served, and needs no timer.

use tollbridge_proto::Instant;

use super::bulk_flow::{BulkFlow, PACKET_BYTES};
use super::{CROSS_TRAFFIC, Link};

/// The packets that bulk flows have in the queue, and the flow that is running.
#[derive(Debug, Default)]
pub struct CrossTraffic {
    flow: Option<BulkFlow>,
    /// The packets of `flow`.
    own_count: usize,
    /// The packets of flows that have stopped, which are ahead of those.
    stale_count: usize,
}

impl CrossTraffic {
    pub fn count_queued(&self) -> usize {
        self.own_count + self.stale_count
    }

    /// Records that the newest packet was removed from the queue.
    pub fn drop_newest(&mut self, now: Instant) {
        self.remove_packet(now, self.own_count == 0, true);
    }

    fn remove_packet(&mut self, now: Instant, is_stale: bool, is_dropped: bool) {
        match self.flow.as_mut().filter(|_| !is_stale) {
            Some(flow) => {
                self.own_count -= 1;
                flow.record_outcome(now, is_dropped);
            }
            None => self.stale_count -= 1,
        }
    }
}

impl<T> Link<T> {
    pub(super) fn set_cross_traffic(&mut self, now: Instant, is_running: bool) {
        if is_running {
            self.cross_traffic.get_or_insert_default().flow.get_or_insert_with(BulkFlow::new);
            self.send_cross_traffic(now);
        } else if let Some(cross) = &mut self.cross_traffic {
            **cross = CrossTraffic { flow: None, own_count: 0, stale_count: cross.count_queued() };
        }
    }

    /// Runs the departures and the flow's feedback up to `now`, in the order of their times.
    pub(super) fn serve_shared_queue(&mut self, now: Instant) {
        while let Some(cross) = &mut self.cross_traffic {
            let feedback_time =
                cross.flow.as_ref().map_or(Instant::NEVER, BulkFlow::get_next_feedback);
            let next_time = feedback_time.min(self.next_departure);
            if next_time > now || next_time == Instant::NEVER {
                break;
            }
            if next_time < self.next_departure {
                cross.flow.iter_mut().for_each(BulkFlow::handle_feedback);
                self.send_cross_traffic(next_time);
            } else if self.entries[self.departed_count].jitter_micros == CROSS_TRAFFIC {
                cross.remove_packet(next_time, cross.stale_count > 0, false);
                self.entries.remove(self.departed_count);
                self.finish_departure(PACKET_BYTES);
            } else {
                self.depart_packet();
            }
        }
        self.cross_traffic.take_if(|cross| cross.flow.is_none() && cross.stale_count == 0);
    }

    /// Offers the queue the packets that the flow's window allows.
    fn send_cross_traffic(&mut self, now: Instant) {
        loop {
            let has_room = self.has_room(PACKET_BYTES);
            let Some(CrossTraffic { flow: Some(flow), own_count, .. }) =
                self.cross_traffic.as_deref_mut()
            else {
                return;
            };
            if !flow.take_packet() {
                return;
            }
            if has_room {
                *own_count += 1;
                self.push_entry(now, None, PACKET_BYTES, (0, CROSS_TRAFFIC));
            } else {
                flow.record_outcome(now, true);
            }
        }
    }
}

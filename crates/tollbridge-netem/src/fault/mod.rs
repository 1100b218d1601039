//! Misbehaviour of a peer inside its valid sessions, as a rewrite of its outgoing plaintexts.
//!
//! The peer itself runs the honest protocol, with a false budget at most. No fault drops a packet,
//! so its neighbours keep seeing a live peer on a lossless path.

mod hook;
mod replay;
#[cfg(test)]
mod tests;

use tollbridge_proto::link::{Report, Stamp};
use tollbridge_proto::session::{HEADER_BYTES, TAG_BYTES};
use tollbridge_proto::wire::{
    Advertisement, Block, ChunkMask, Message, Query, StripeSet, TreePath,
};
use tollbridge_proto::{Bitrate, CHUNK_DURATION, Duration, MAX_DATAGRAM_BYTES};

pub use self::hook::PlaintextHook;
use self::replay::BlockHistory;

const MAX_PLAINTEXT_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - TAG_BYTES;
/// The uplink that [`Fault::FalseCapacity`] advertises and grants.
const FALSE_BUDGET_KBPS: u32 = 100_000;
/// The largest delay in a false report: 1 s in ticks of 250 µs.
const MAX_FALSE_DELAY_TICKS: u16 = 4_000;
/// The largest error of a false reading of the stream clock.
const MAX_FALSE_CLOCK_ERROR: Duration = Duration::from_secs(5);
/// The size of the send time, with which a stamp starts.
const SEND_TIME_BYTES: usize = 2;

/// Misbehaviour that a scenario injects.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Flips a byte in each block.
    Corrupt,
    /// Grants subscriptions and sends packets, but no blocks, and declines no request.
    Withhold,
    /// Sends old segments in place of new ones, and declines no request.
    Replay,
    /// Advertises and grants uplink that it lacks, at no price, and overloads its own.
    FalseCapacity,
    /// Claims the largest value and subtree.
    FalseSubtree,
    /// Reports false arrival times to its parents.
    FalseFeedback,
    /// Puts false send times on its packets, and claims to have an origin and an exact clock, which is false.
    FalseClock,
}

impl Fault {
    /// Returns the hook that makes a peer misbehave. `seed` determines its random values.
    pub fn create_hook(self, seed: u64) -> PlaintextHook {
        let mut injector = Injector {
            fault: self,
            random: fastrand::Rng::with_seed(seed),
            history: BlockHistory::default(),
            requested_stripes: StripeSet::EMPTY,
        };
        PlaintextHook::new(move |plaintext| injector.rewrite_plaintext(plaintext))
    }

    /// Returns the uplink that the peer grants in place of the measured one.
    pub fn get_false_budget(self) -> Option<Bitrate> {
        (self == Self::FalseCapacity).then_some(Bitrate::from_kbps(FALSE_BUDGET_KBPS.into()))
    }
}

struct Injector {
    fault: Fault,
    random: fastrand::Rng,
    history: BlockHistory,
    /// The stripes that the peer has bid for.
    requested_stripes: StripeSet,
}

impl Injector {
    fn rewrite_plaintext(&mut self, plaintext: &mut Vec<u8>) {
        let messages = plaintext.split_off(Stamp::BYTES);
        if self.fault == Fault::FalseClock {
            self.random.fill(&mut plaintext[..SEND_TIME_BYTES]);
        }
        let mut rest = &messages[..];
        while let Some(message) = Message::decode(&mut rest) {
            let start = plaintext.len();
            self.append_message(message, plaintext);
            // A false message can be longer than the true one. The packet then loses it.
            if plaintext.len() + rest.len() > MAX_PLAINTEXT_BYTES {
                plaintext.truncate(start);
            }
        }
    }

    /// Appends to `plaintext` what the peer sends in place of `message`.
    fn append_message(&mut self, mut message: Message<'_>, plaintext: &mut Vec<u8>) {
        match (self.fault, &mut message) {
            (Fault::Corrupt, Message::Block(block)) => {
                let mut body = block.body.to_vec();
                if let Some(byte) = body.last_mut() {
                    *byte ^= 0xff;
                }
                return Message::Block(Block { body: &body, ..block.clone() }).encode(plaintext);
            }
            (Fault::Replay, Message::Block(block)) => {
                return plaintext.extend_from_slice(self.history.exchange_block(block));
            }
            (Fault::Withhold, Message::Block(_))
            | (Fault::Withhold | Fault::Replay | Fault::FalseCapacity, Message::Decline { .. }) => {
                return;
            }
            (Fault::FalseCapacity, Message::Bids(bids)) => {
                bids.iter().for_each(|bid| self.requested_stripes.insert(bid.demand.stripe.into()));
            }
            (Fault::FalseCapacity, Message::Advertisement(advertisement)) => {
                falsify_capacity(advertisement, self.requested_stripes);
            }
            (Fault::FalseCapacity, &mut Message::Revoke { stripe, is_draining: false }) => {
                message =
                    Message::Grant { stripe, path: TreePath::default(), chunks: ChunkMask::ALL };
            }
            (Fault::FalseClock, Message::OriginSummary(summary)) => summary.distance = 0,
            (Fault::FalseClock, Message::RelayedPong { reading, .. }) => {
                // Most errors are small enough to be believed.
                let error = MAX_FALSE_CLOCK_ERROR.scale_by(self.random.f64().powi(6));
                let time = reading.min_time + reading.uncertainty / 2;
                reading.min_time = if self.random.bool() { time + error } else { time - error };
                reading.uncertainty = Duration::ZERO;
            }
            (Fault::FalseSubtree, message) => falsify_demand(message),
            (Fault::FalseFeedback, Message::Report(report)) => {
                falsify_report(report, &mut self.random);
            }
            _ => {}
        }
        message.encode(plaintext);
    }
}

/// Offers free uplink on every stripe that the peer holds, and on `requested_stripes`.
fn falsify_capacity(advertisement: &mut Advertisement, requested_stripes: StripeSet) {
    (advertisement.budget_kbps, advertisement.spare_kbps) = (FALSE_BUDGET_KBPS, FALSE_BUDGET_KBPS);
    (advertisement.price, advertisement.debt_ms, advertisement.lowest_value) = (0, 0, None);
    for stripe in 0..StripeSet::CAPACITY {
        // A peer without a budget advertises no lag.
        let default_lag = requested_stripes.contains(stripe).then_some(CHUNK_DURATION);
        if let Some(lag) = advertisement.get_lag(stripe).or(default_lag) {
            advertisement.set_lag(stripe, lag);
            advertisement.subscribable.insert(stripe);
        }
    }
}

/// Sets every value, price limit and subtree size in `message` to its maximum.
fn falsify_demand(message: &mut Message<'_>) {
    match message {
        Message::Bids(bids) => {
            for bid in bids {
                (bid.demand.value, bid.subtree_size, bid.is_relay) = (u16::MAX, u16::MAX, true);
                bid.max_price = bid.max_price.and(Some(u16::MAX));
            }
        }
        Message::Query(Query { demand, subtree_size, .. }) => {
            (demand.value, *subtree_size) = (u16::MAX, u16::MAX);
        }
        Message::Request { demand, .. }
        | Message::Advertisement(Advertisement { unmet: Some(demand), .. }) => {
            demand.value = u16::MAX;
        }
        _ => {}
    }
}

/// The wire format of a [`Report`], whose own fields are private: two samples of a sequence
/// number, a delay and its downlink part; the packet counts; the jitter; and the thin-uplink flag.
type ReportFields = ([Option<(u8, u16, u16)>; 2], (u8, u8), u8, bool);

/// Replaces the delays of `report` by zero or by up to 1 s, as `random` decides.
pub fn falsify_report(report: &mut Report, random: &mut fastrand::Rng) {
    let (samples, counts, _, is_thin): ReportFields = convert_encoding(report);
    let max_ticks = if random.bool() { MAX_FALSE_DELAY_TICKS } else { 0 };
    let samples =
        samples.map(|sample| sample.map(|(sequence, ..)| (sequence, random.u16(..=max_ticks), 0)));
    *report = convert_encoding::<ReportFields, _>(&(samples, counts, 0, is_thin));
}

fn convert_encoding<T: serde::Serialize, U: serde::de::DeserializeOwned>(value: &T) -> U {
    let result = postcard::to_stdvec(value).and_then(|bytes| postcard::from_bytes(&bytes));
    result.expect("`ReportFields` has the encoding of `Report`")
}

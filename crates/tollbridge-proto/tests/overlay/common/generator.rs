//! Decodes arbitrary bytes into valid messages, with values that a live peer acts on.

use std::net::SocketAddr;

use arbitrary::{Result, Unstructured};
use tollbridge_proto::Duration;
use tollbridge_proto::audience::AudienceSummary;
use tollbridge_proto::session::{Contact, PublicKey};
use tollbridge_proto::stream::{Epoch, Timeline};
use tollbridge_proto::wire::{
    Advertisement, Bid, Block, Claim, ClockReport, EpochState, FeedStatus, Message, PeerTag, Pong,
    Query, Reachability, StripeSet, TreePath,
};

/// Number of variants of [`Message`].
pub const MESSAGE_CODE_COUNT: u8 = 23;
const REPORT_CODE: u8 = 2;
/// Loopback, private, link-local, multicast and broadcast addresses, and a privileged port. They
/// appear only inside messages: no test here opens a socket.
pub const FORBIDDEN_ADDRESSES: [&str; 8] = [
    "127.0.0.1:7000",
    "10.0.0.1:7000",
    "169.254.0.7:7000",
    "224.0.0.1:7000",
    "255.255.255.255:7000",
    "203.0.113.9:53",
    "[::1]:7000",
    "[::ffff:192.168.0.1]:7000",
];
const PUBLIC_ADDRESSES: [&str; 2] = ["203.0.113.9:7000", "[2001:db8::9]:7000"];

/// Builds messages from `input`.
pub struct Generator<'a, 'b> {
    pub input: &'b mut Unstructured<'a>,
    /// The newest published chunk.
    pub live_chunk: u32,
    /// Keys that the receiver may have a session with.
    pub known_keys: &'b [PublicKey],
}

impl<'a> Generator<'a, '_> {
    /// Returns a message with the wire code `code`.
    pub fn generate_message(&mut self, code: u8) -> Result<Message<'a>> {
        let stripe = self.generate_stripe()?;
        let chunk = self.generate_chunk()?;
        let flag = self.input.arbitrary()?;
        Ok(match code {
            0 => Message::Block(Block {
                stripe,
                chunk,
                index: self.generate_number()? as u8,
                block_count: self.generate_number()? as u8,
                path: self.generate_path()?,
                body: self.generate_body()?,
            }),
            1 => Message::Padding(self.generate_body()?),
            REPORT_CODE => self.generate_report()?,
            3 => Message::Heartbeat { stalled: self.generate_stripe_set()? },
            4 => Message::Bid(self.generate_bid()?),
            5 => Message::Grant { stripe, path: self.generate_path()?, newest_chunk: chunk },
            6 => Message::Refuse { stripe, is_full: flag },
            7 => Message::Revoke { stripe, is_draining: flag },
            8 => Message::Renew((0..stripe).map(|_| self.generate_claim()).collect::<Result<_>>()?),
            9 => Message::Advance { stripe, first_chunk: chunk },
            10 => Message::Request { stripe, chunk, blocks: self.generate_number()? },
            11 => Message::Unavailable { stripe, chunk },
            12 => Message::Advertisement(self.generate_advertisement()?),
            13 => Message::Query(Query {
                bid: self.generate_bid()?,
                offer_count: self.generate_number()? as u8,
            }),
            14 => Message::Offer {
                contact: self.generate_contact()?,
                advertisement: self.generate_advertisement()?,
            },
            15 => Message::Introduce { key: self.generate_key()? },
            16 => Message::Punch(self.generate_contact()?),
            17 => Message::Ping { sent_at: self.generate_duration()? },
            18 => Message::Pong(self.generate_pong()?),
            19 => Message::ObservedAddress(self.generate_address()?),
            20 => Message::Audience(Box::new(self.generate_audience()?)),
            21 => Message::Close,
            _ => Message::Feed(FeedStatus {
                sent_at: self.generate_duration()?,
                echo: Some(self.generate_duration()?),
                clock: Some(self.generate_clock_report()?),
                epoch: Some((
                    Epoch { number: self.generate_number()?, timeline: Timeline(chunk) },
                    *self.input.choose(&[
                        EpochState::Live,
                        EpochState::Silent,
                        EpochState::Ended,
                    ])?,
                )),
            }),
        })
    }

    /// Returns a small number, or one whose truncation to any width is extreme or arbitrary.
    fn generate_number(&mut self) -> Result<u64> {
        Ok(match self.input.arbitrary::<u8>()? {
            small @ 0..160 => u64::from(small % 8),
            160..200 => u64::MAX,
            200..230 => self.input.arbitrary::<u16>()?.into(),
            _ => self.input.arbitrary()?,
        })
    }

    fn generate_stripe(&mut self) -> Result<u8> {
        Ok((self.generate_number()? % StripeSet::CAPACITY as u64) as u8)
    }

    fn generate_stripe_set(&mut self) -> Result<StripeSet> {
        let bits = self.generate_number()?;
        Ok((0..StripeSet::CAPACITY).filter(|stripe| bits >> stripe & 1 == 1).collect())
    }

    fn generate_chunk(&mut self) -> Result<u32> {
        Ok(match self.input.arbitrary::<u8>()? {
            age @ 0..224 => (self.live_chunk + 4).saturating_sub(u32::from(age % 24)),
            _ => self.generate_number()? as u32,
        })
    }

    fn generate_duration(&mut self) -> Result<Duration> {
        self.generate_number().map(Duration::from_micros)
    }

    /// A receiver checks the size of every block but the last, so full sizes are frequent.
    fn generate_body(&mut self) -> Result<&'a [u8]> {
        static ZEROS: [u8; 1184] = [0; 1184];
        Ok(match self.input.arbitrary::<u8>()? {
            0..64 => &ZEROS,
            64..128 => &ZEROS[..1172],
            size => self.input.bytes(usize::from(size - 128).min(self.input.len()))?,
        })
    }

    fn generate_key(&mut self) -> Result<PublicKey> {
        let byte: u8 = self.input.arbitrary()?;
        Ok(self.known_keys.get(usize::from(byte % 8)).copied().unwrap_or(PublicKey([byte; 32])))
    }

    fn generate_address(&mut self) -> Result<SocketAddr> {
        let texts: &[&str] =
            if self.input.arbitrary()? { &FORBIDDEN_ADDRESSES } else { &PUBLIC_ADDRESSES };
        Ok(self.input.choose(texts)?.parse().expect("the constants are addresses"))
    }

    fn generate_contact(&mut self) -> Result<Contact> {
        Ok(Contact { key: self.generate_key()?, address: self.generate_address()? })
    }

    fn generate_path(&mut self) -> Result<TreePath> {
        let length = self.input.int_in_range(0..=TreePath::MAX_LENGTH)?;
        (0..length).try_fold(TreePath::default(), |path, _| {
            Ok(path.append_tag(PeerTag::from(&self.generate_key()?)))
        })
    }

    fn generate_reachability(&mut self) -> Result<Reachability> {
        let values = [Reachability::Open, Reachability::Cone, Reachability::Symmetric];
        self.input.choose(&values).copied()
    }

    fn generate_claim(&mut self) -> Result<Claim> {
        Ok(Claim {
            stripe: self.generate_stripe()?,
            is_playing: self.input.arbitrary()?,
            subtree_size: self.generate_number()? as u16,
        })
    }

    fn generate_bid(&mut self) -> Result<Bid> {
        Ok(Bid {
            claim: self.generate_claim()?,
            is_voluntary: self.input.arbitrary()?,
            spare_slot_count: self.generate_number()? as u8,
            reachability: self.generate_reachability()?,
            first_chunk: self.generate_chunk()?,
        })
    }

    fn generate_advertisement(&mut self) -> Result<Advertisement> {
        let mut advertisement = Advertisement::default();
        advertisement.budget_kbps = self.generate_number()? as u32;
        advertisement.spare_kbps = self.generate_number()? as u32;
        advertisement.price = self.generate_number()? as u16;
        advertisement.lowest_rank = self.input.arbitrary()?;
        advertisement.unmet_layer = Some(self.generate_number()? as u8).filter(|&layer| layer != 7);
        advertisement.preferred = self.generate_stripe_set()?;
        advertisement.base_root = PeerTag::from(&self.generate_key()?);
        advertisement.reachability = self.generate_reachability()?;
        for stripe in self.generate_stripe_set()?.iter() {
            advertisement.set_distance(stripe, self.generate_duration()?);
        }
        Ok(advertisement)
    }

    fn generate_clock_report(&mut self) -> Result<ClockReport> {
        Ok(ClockReport {
            timeline: Timeline(self.generate_number()? as u32),
            stream_time: self.generate_duration()?,
            feed_age: self.generate_duration()?,
        })
    }

    fn generate_pong(&mut self) -> Result<Pong> {
        Ok(Pong {
            ping_sent_at: self.generate_duration()?,
            clock: Some(self.generate_clock_report()?),
            unix_time: self.input.arbitrary::<Option<u64>>()?.map(Duration::from_micros),
            is_feed_stalled: self.input.arbitrary()?,
            has_ended: self.input.arbitrary()?,
            newest_chunk: self.generate_chunk()?,
            keyframe_mask: self.generate_number()? as u32,
        })
    }

    fn generate_audience(&mut self) -> Result<AudienceSummary> {
        let mut summary = AudienceSummary {
            recent_skip_count: self.generate_number()? as u32,
            viewer_budget_kbps: self.generate_number()?,
            viewer_granted_kbps: self.generate_number()?,
            origin_budget_kbps: self.generate_number()?,
            origin_granted_kbps: self.generate_number()?,
            ..AudienceSummary::default()
        };
        summary.layer_counts.fill(self.generate_number()? as u32);
        summary.downlink_counts.fill(self.generate_number()? as u32);
        Ok(summary)
    }

    /// The fields of a report are private, so it is decoded from the encoding of equal fields.
    fn generate_report(&mut self) -> Result<Message<'a>> {
        let mut generate_sample = || -> Result<Option<(u8, u16, u16)>> {
            let sample = (
                self.input.arbitrary()?,
                self.generate_number()? as u16,
                self.generate_number()? as u16,
            );
            Ok(self.input.ratio(7, 8)?.then_some(sample))
        };
        let samples = (generate_sample()?, generate_sample()?);
        let fields = (samples, self.input.arbitrary::<(u8, u8, u8, bool)>()?);
        let bytes = postcard::to_stdvec(&fields).expect("numbers have an encoding");
        Ok(Message::Report(postcard::from_bytes(&bytes).expect("the fields are those of Report")))
    }
}

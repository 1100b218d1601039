//! Decodes arbitrary bytes into valid messages, with values that a live peer acts on.

use std::net::SocketAddr;

use arbitrary::{Result, Unstructured};
use tollbridge_proto::Duration;
use tollbridge_proto::EndState;
use tollbridge_proto::audience::AudienceSummary;
use tollbridge_proto::session::{Contact, PublicKey, TokenId};
use tollbridge_proto::stream::{Epoch, MAX_BLOCK_BYTES, TREE_PATH_BYTES, Timeline};
use tollbridge_proto::tokens::{Claim, DeviceId, LedgerUpdate, Refusal, SignedClaim, TokenMessage};
use tollbridge_proto::transport::{Locator, TransportId};
use tollbridge_proto::wire::{
    Advertisement, Bid, Block, ChunkMask, ClockReport, Demand, EndReport, EpochState, FeedAnswer,
    FeedStatus, Message, OriginFeedState, OriginFlags, OriginSummary, OtherPublishers, OwnerReport,
    Participation, PeerTag, Pong, Query, Rank, Reachability, RelayLoad, RelayReport,
    RelayedReading, StripeSet, Throttle, TreePath, UpdateMessage,
};

/// Number of variants of [`Message`].
pub const MESSAGE_CODE_COUNT: u8 = 32;
pub const CLOSE_CODE: u8 = 19;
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
            3 => Message::Bids((0..stripe).map(|_| self.generate_bid()).collect::<Result<_>>()?),
            4 => Message::Grant {
                stripe,
                path: self.generate_path()?,
                chunks: self.generate_chunks()?,
            },
            5 => Message::Revoke { stripe, is_draining: flag },
            6 => Message::Request {
                demand: self.generate_demand()?,
                chunk,
                blocks: self.generate_number()?,
            },
            7 => Message::Decline { stripe, chunk, is_held: flag },
            8 => Message::Advertisement(self.generate_advertisement()?),
            9 => Message::Query(Query {
                demand: self.generate_demand()?,
                subtree_size: self.generate_number()? as u16,
                reachability: self.generate_reachability()?,
                offer_count: self.generate_number()? as u8,
                suspect_silence_ms: (self.generate_number()? as u16).checked_sub(1),
            }),
            10 => Message::Offer {
                contact: self.generate_contact()?,
                advertisement: self.generate_advertisement()?,
            },
            11 => Message::Introduce {
                key: self.generate_key()?,
                transport: self.generate_transport()?,
                signal: self.generate_signal()?,
            },
            12 => Message::Introduction {
                contact: self.generate_contact()?,
                signal: self.generate_signal()?,
            },
            13 => Message::DialBackRequest,
            14 => Message::DialBack(self.generate_contact()?),
            15 => Message::Ping { sent_at: self.generate_duration()? },
            16 => Message::Pong(self.generate_pong()?),
            17 => Message::ObservedAddress(self.generate_address()?.into()),
            18 => Message::Audience(Box::new(self.generate_audience()?)),
            CLOSE_CODE => Message::Close,
            20 => Message::Feed(Box::new(self.generate_feed_status(chunk)?)),
            21 => Message::FeedAnswer(Box::new(self.generate_feed_answer(chunk, stripe, flag)?)),
            23 => Message::ServerReports(&[0; StripeSet::CAPACITY][..stripe.into()]),
            24 => Message::Token(Box::new(self.generate_token_message()?)),
            25 => Message::MaxRate { kbps: self.input.arbitrary()? },
            26.. => self.generate_relay_message(code, chunk, flag)?,
            _ => Message::StreamTime(self.generate_duration()?),
        })
    }

    fn generate_update_message(&mut self, is_last: bool) -> Result<UpdateMessage<'a>> {
        let number = *self.input.choose(&[0, 1, u64::MAX])?;
        let offset = *self.input.choose(&[0, 768, u16::MAX])?;
        Ok(match self.input.int_in_range(0..=3)? {
            0 => UpdateMessage::Announcement { number },
            1 => UpdateMessage::Confirmation { number },
            2 => UpdateMessage::Request { number, offset },
            _ => UpdateMessage::Part { number, offset, is_last, bytes: self.generate_body()? },
        })
    }

    /// Returns a message of a relay server, or one by which viewers replace an origin.
    fn generate_relay_message(&mut self, code: u8, chunk: u32, flag: bool) -> Result<Message<'a>> {
        Ok(match code {
            26 => Message::RelayReport(Box::new(RelayReport {
                proof: self.input.arbitrary::<[u8; 168]>()?.into(),
                is_primary: flag,
                has_been_dialled: flag,
                load: RelayLoad { budget_kbps: chunk, ..RelayLoad::default() },
            })),
            27 => Message::RelayAnswer { is_admitted: flag },
            28 => Message::Update(self.generate_update_message(flag)?),
            29 => Message::CdnUrls(self.input.choose(&["", "https://cdn.example/"])?),
            30 => Message::OriginSummary(OriginSummary {
                distance: self.generate_number()? as u8,
                newest_chunk: chunk,
                stall_age_ms: (self.generate_number()? as u16).checked_sub(1),
                sampling_interval: (self.generate_number()? as u16).into(),
                has_ended: flag,
            }),
            _ => Message::RelayedPong {
                ping_sent_at: self.generate_duration()?,
                reading: RelayedReading {
                    timeline: Timeline(chunk),
                    min_time: self.generate_duration()?,
                    uncertainty: self.generate_duration()?,
                },
            },
        })
    }

    fn generate_token_message(&mut self) -> Result<TokenMessage> {
        let (token, device) = (TokenId(self.input.arbitrary()?), DeviceId(self.input.arbitrary()?));
        let time_ms = self.generate_number()?;
        Ok(match self.input.int_in_range(0..=7)? {
            0 => TokenMessage::ClaimRequest,
            1 => TokenMessage::Claim { time_ms, age_ms: time_ms as u32 },
            2 => TokenMessage::Refusal(Refusal::Displaced),
            3 => TokenMessage::Check(vec![(token, device)]),
            4 => TokenMessage::CheckAnswer {
                refused: vec![(token, device)],
                unclaimed: vec![(token, device)],
            },
            5 => TokenMessage::Update(LedgerUpdate {
                sequence: time_ms as u32,
                revocations: vec![token],
                has_more_revocations: time_ms.is_multiple_of(2),
                queries: vec![token],
                records: vec![(token, [Claim { time_ms, device }].into())],
                access_secret: None,
            }),
            6 => TokenMessage::SignedClaim(SignedClaim {
                token,
                claim: Claim { time_ms, device },
                credential: vec![time_ms as u8; 168],
            }),
            _ => TokenMessage::Acknowledgement {
                sequence: time_ms as u32,
                checksum: time_ms,
                revoked_mask: time_ms,
            },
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
        static ZEROS: [u8; MAX_BLOCK_BYTES] = [0; _];
        Ok(match self.input.arbitrary::<u8>()? {
            0..64 => &ZEROS,
            64..128 => &ZEROS[..MAX_BLOCK_BYTES - TREE_PATH_BYTES],
            size => self.input.bytes(usize::from(size - 128).min(self.input.len()))?,
        })
    }

    fn generate_feed_answer(&mut self, chunk: u32, stripe: u8, flag: bool) -> Result<FeedAnswer> {
        Ok(FeedAnswer {
            sent_at: self.generate_duration()?,
            echo: self.generate_duration()?,
            clock: Some(self.generate_clock_report()?),
            audience_time: self.generate_option(Self::generate_duration)?,
            epoch: Some(self.generate_epoch()?),
            rank: Rank::default(),
            is_epoch_ending: flag,
            layer_kbps: Some([chunk; _]),
            standby_rank: flag.then(Rank::default),
            has_other_signer: flag,
            is_restarted_signer: flag,
            split: Default::default(),
            other_publishers: if flag {
                OtherPublishers::Signed { age: Duration::MAX, is_any_running: flag }
            } else {
                OtherPublishers::None
            },
            max_selection: self.generate_number()?,
            ends: self.generate_ends()?,
            end_state: EndState::Received,
            complete_layer_count: Some(stripe),
            received_block_bytes: self.generate_number()?,
            flags: OriginFlags { has_clients: flag, has_outage: stripe > 0 },
        })
    }

    fn generate_feed_status(&mut self, chunk: u32) -> Result<FeedStatus> {
        Ok(FeedStatus {
            sent_at: self.generate_duration()?,
            echo: Some(self.generate_duration()?),
            uptime: self.generate_duration()?,
            clock: Some(self.generate_clock_report()?),
            epoch: Some(self.generate_epoch()?),
            rank: Rank::default(),
            start: Default::default(),
            max_selection: self.generate_number()?,
            origins: vec![Default::default()],
            name_hash: chunk,
            owner: OwnerReport::Owner,
            is_followed: true,
            is_ready: true,
            unix_time: Duration::MAX,
            has_begun: true,
            ends: self.generate_ends()?,
            participation: Participation::Ending(self.generate_end()?),
            checked_chunk: Some(chunk),
        })
    }

    fn generate_transport(&mut self) -> Result<TransportId> {
        Ok(TransportId::new(self.input.arbitrary::<u8>()? % 32).unwrap_or(TransportId::UDP))
    }

    fn generate_signal(&mut self) -> Result<&'a [u8]> {
        let size = usize::from(self.input.arbitrary::<u8>()? % 8);
        self.input.bytes(size.min(self.input.len()))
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
        Ok(Contact {
            key: self.generate_key()?,
            locator: Locator::new(self.generate_transport()?, self.generate_address()?),
        })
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

    fn generate_option<T>(&mut self, generate: fn(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.input.ratio(3, 4)?.then(|| generate(self)).transpose()
    }

    /// Returns a value or a price.
    fn generate_value(&mut self) -> Result<u16> {
        Ok(self.generate_number()? as u16)
    }

    fn generate_demand(&mut self) -> Result<Demand> {
        Ok(Demand { stripe: self.generate_stripe()?, value: self.generate_value()? })
    }

    fn generate_bid(&mut self) -> Result<Bid> {
        Ok(Bid {
            demand: self.generate_demand()?,
            subtree_size: self.generate_number()? as u16,
            is_relay: self.input.arbitrary()?,
            max_price: self.generate_option(Self::generate_value)?,
            first_chunk: self.generate_option(Self::generate_chunk)?,
            chunks: self.generate_chunks()?,
        })
    }

    /// Generates a mask that is not empty.
    fn generate_chunks(&mut self) -> Result<ChunkMask> {
        let bits = self.input.int_in_range(1..=(1 << ChunkMask::PHASE_COUNT) - 1_u32)?;
        let phases = ChunkMask::ALL.iter_phases().filter(|phase| bits >> phase & 1 == 1);
        Ok(phases.map(ChunkMask::from_chunk).collect())
    }

    fn generate_advertisement(&mut self) -> Result<Advertisement> {
        let mut advertisement = Advertisement::default();
        advertisement.budget_kbps = self.generate_number()? as u32;
        advertisement.spare_kbps = self.generate_number()? as u32;
        advertisement.price = self.generate_value()?;
        advertisement.lowest_value = self.generate_option(Self::generate_value)?;
        advertisement.debt_ms = self.generate_number()? as u16;
        advertisement.unmet = self.generate_option(Self::generate_demand)?;
        advertisement.subscribable = self.generate_stripe_set()?;
        advertisement.unseeded = self.generate_stripe_set()?;
        advertisement.reachability = self.generate_reachability()?;
        for stripe in self.generate_stripe_set()?.iter() {
            advertisement.set_lag(stripe, self.generate_duration()?);
        }
        Ok(advertisement)
    }

    fn generate_clock_report(&mut self) -> Result<ClockReport> {
        Ok(ClockReport {
            timeline: Timeline(self.generate_number()? as u32),
            stream_time: self.generate_duration()?,
            feed_age: self.generate_duration()?,
            is_settled: self.input.arbitrary()?,
            age: self.generate_duration()?,
        })
    }

    fn generate_epoch(&mut self) -> Result<(Epoch, EpochState)> {
        let epoch =
            Epoch { number: self.generate_number()?, timeline: Timeline(self.generate_chunk()?) };
        Ok((epoch, *self.input.choose(&[EpochState::Live, EpochState::Silent, EpochState::Ended])?))
    }

    fn generate_end(&mut self) -> Result<EndReport> {
        Ok(EndReport {
            number: self.generate_number()?,
            previous_number: self.generate_number()?,
            timeline: Some(self.generate_clock_report()?.timeline),
            stream_time: self.generate_duration()?,
            last_chunk: self.generate_chunk()?,
            max_last_chunk: self.generate_option(Self::generate_chunk)?,
            uptime: self.generate_duration()?,
            delivery_delay: self.generate_duration()?,
            age: self.generate_option(Self::generate_duration)?,
            estimated_age: Some(Duration::MAX),
            unix_time: Duration::MAX,
        })
    }

    fn generate_ends(&mut self) -> Result<Vec<EndReport>> {
        Ok(self.generate_option(Self::generate_end)?.into_iter().collect())
    }

    fn generate_pong(&mut self) -> Result<Pong> {
        Ok(Pong {
            ping_sent_at: self.generate_duration()?,
            clock: Some(self.generate_clock_report()?),
            unix_time: self.input.arbitrary::<Option<u64>>()?.map(Duration::from_micros),
            is_feed_stalled: self.input.arbitrary()?,
            has_ended: self.input.arbitrary()?,
            ends: self.generate_ends()?.into_iter().map(|end| (end, true)).collect(),
            throttle: Throttle::from_factor(f64::from(self.generate_chunk()? % 100)),
            sampling_interval: Some((self.generate_number()? as u16).into()),
            signer: None,
            playlist: None,
            other_feeds: (self.known_keys.iter().take(3))
                .map(|key| Ok(OriginFeedState::new(key, self.input.arbitrary()?)))
                .collect::<Result<_>>()?,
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

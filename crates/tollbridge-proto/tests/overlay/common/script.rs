//! Decodes arbitrary bytes into the actions of a hostile neighbour.
//!
//! Unless the script says otherwise, the neighbour advertises ample uplink and grants every bid,
//! so that the viewers make it their parent and act on what it sends.

use std::collections::VecDeque;

use arbitrary::{Result, Unstructured};
use tollbridge_proto::link::Stamp;
use tollbridge_proto::wire::{Advertisement, ChunkMask, Message, StripeSet, TreePath};
use tollbridge_proto::{Duration, Instant};

use super::generator::{CLOSE_CODE, Generator, MESSAGE_CODE_COUNT};
use super::swarm::{NODE_COUNT, ORIGIN, PUBLISHER, Swarm};

/// Received plaintexts that are kept for replay and mutation.
const CAPTURE_CAPACITY: usize = 64;
/// The 15 useful chunks of the stream are 150 kB, and each of four neighbours may wait for all.
const MAX_BACKLOG_BYTES: u64 = 1_000_000;

/// A [`Swarm`] and the state of its hostile node.
pub struct Script {
    pub swarm: Swarm,
    captured: VecDeque<Vec<u8>>,
    grants_bids: bool,
}

/// Panics if the actions that `bytes` encode violate an invariant. Returns the state after them.
pub fn run_script(bytes: &[u8]) -> Script {
    let mut script = Script { swarm: Swarm::new(), captured: VecDeque::new(), grants_bids: true };
    while script.swarm.now < Instant::ZERO + Duration::from_millis(500) {
        script.run_step();
    }
    script.run_actions(bytes);
    script
}

impl Script {
    pub fn run_actions(&mut self, bytes: &[u8]) {
        let mut input = Unstructured::new(bytes);
        while !input.is_empty() && self.run_action(&mut input).is_ok() {}
    }

    /// Advances the time by one step, in which the hostile node only answers bids.
    pub fn run_step(&mut self) {
        for (sender, plaintext) in self.swarm.run_step() {
            let mut rest = &plaintext[Stamp::BYTES..];
            while !rest.is_empty() {
                let message = Message::decode(&mut rest).expect("a peer sends valid messages");
                if let Message::Bids(bids) = message
                    && self.grants_bids
                {
                    for bid in bids.iter().filter(|bid| bid.max_price.is_some()) {
                        let (stripe, path) = (bid.demand.stripe, TreePath::default());
                        self.send_message(
                            sender,
                            &Message::Grant { stripe, path, chunks: ChunkMask::ALL },
                        );
                    }
                }
            }
            self.captured.truncate(CAPTURE_CAPACITY - 1);
            self.captured.push_front(plaintext);
        }
    }

    pub fn send_message(&mut self, target: usize, message: &Message<'_>) {
        let mut plaintext = vec![0; Stamp::BYTES];
        message.encode(&mut plaintext);
        self.swarm.send_plaintext(target, &plaintext);
    }

    fn run_action(&mut self, input: &mut Unstructured<'_>) -> Result<()> {
        let target =
            if input.ratio(1, 32)? { PUBLISHER } else { input.int_in_range(ORIGIN..=3)? };
        match input.arbitrary::<u8>()? {
            0..110 => self.send_generated_messages(target, input)?,
            110..150 => self.send_mutated_plaintext(target, input)?,
            150..160 => {
                let size = input.int_in_range(0..=40)?;
                self.swarm.send_plaintext(target, input.bytes(size)?);
            }
            160..175 => self.send_message(target, &build_ideal_advertisement()),
            175 => self.grants_bids = input.ratio(3, 4)?,
            176 => self.swarm.restart_hostile_node(input.arbitrary()?),
            step_count => {
                (0..=step_count % 8).for_each(|_| self.run_step());
                self.check_bounds();
            }
        }
        Ok(())
    }

    fn send_generated_messages(
        &mut self,
        target: usize,
        input: &mut Unstructured<'_>,
    ) -> Result<()> {
        let mut plaintext = input.arbitrary::<[u8; Stamp::BYTES]>()?.to_vec();
        let (message_count, copy_count) = (input.int_in_range(1..=3)?, input.int_in_range(0..=80)?);
        let known_keys = &self.swarm.keys;
        let mut generator = Generator { input, live_chunk: self.swarm.next_chunk, known_keys };
        for _ in 0..message_count {
            let code = generator.input.int_in_range(0..=MESSAGE_CODE_COUNT - 1)?;
            // `Close` is rare, because it undoes all other messages.
            if code != CLOSE_CODE || generator.input.ratio(1, 8)? {
                generator.generate_message(code)?.encode(&mut plaintext);
            }
        }
        for _ in 0..if copy_count > 76 { copy_count } else { 1 } {
            self.swarm.send_plaintext(target, &plaintext);
        }
        Ok(())
    }

    /// Sends a captured plaintext, such as a genuine block, with up to three bytes replaced.
    fn send_mutated_plaintext(
        &mut self,
        target: usize,
        input: &mut Unstructured<'_>,
    ) -> Result<()> {
        let index = input.int_in_range(0..=CAPTURE_CAPACITY - 1)?;
        let Some(mut plaintext) = self.captured.get(index).cloned() else { return Ok(()) };
        for _ in 0..input.int_in_range(0..=3)? {
            let byte_index = input.choose_index(plaintext.len())?;
            plaintext[byte_index] = input.arbitrary()?;
        }
        self.swarm.send_plaintext(target, &plaintext);
        Ok(())
    }

    fn check_bounds(&self) {
        for index in 0..NODE_COUNT {
            let status = self.swarm.nodes[index].peer.get_status(self.swarm.now);
            assert!(status.backlog_bytes <= MAX_BACKLOG_BYTES, "node {index}: {status:?}");
        }
    }
}

/// Returns an advertisement that is cheaper than the origin's on every stripe.
pub fn build_ideal_advertisement() -> Message<'static> {
    let mut advertisement = Advertisement::default();
    (advertisement.budget_kbps, advertisement.spare_kbps) = (100_000, 100_000);
    advertisement.subscribable = StripeSet::from_count(StripeSet::CAPACITY);
    (0..StripeSet::CAPACITY).for_each(|stripe| advertisement.set_lag(stripe, Duration::ZERO));
    Message::Advertisement(advertisement)
}

//! Divides a long burst of packets between control and media.

/// The control packets that go before any block in a burst. A calm peer's bursts have fewer.
const LEADING_CONTROL_COUNT: u32 = 32;
/// The blocks per further control packet, while both wait.
const BLOCKS_PER_CONTROL_PACKET: u32 = 3;

/// Control goes first, but cannot displace media. A control packet that waits loses nothing: its
/// connection's later messages join it.
#[derive(Debug, Default)]
pub struct ControlShare {
    /// The blocks that the burst's control packets have overtaken.
    block_debt: u32,
}

impl ControlShare {
    const MAX_DEBT: u32 = LEADING_CONTROL_COUNT * BLOCKS_PER_CONTROL_PACKET;

    /// Returns whether a block that is due goes before the next control packet.
    pub fn is_media_turn(&self) -> bool {
        self.block_debt + BLOCKS_PER_CONTROL_PACKET > Self::MAX_DEBT
    }

    pub fn record_control_packet(&mut self) {
        self.block_debt = (self.block_debt + BLOCKS_PER_CONTROL_PACKET).min(Self::MAX_DEBT);
    }

    pub fn record_block(&mut self) {
        self.block_debt = self.block_debt.saturating_sub(1);
    }

    /// Records that nothing is left to send.
    pub fn end_burst(&mut self) {
        self.block_debt = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_leads_each_burst_and_then_has_one_packet_in_four() {
        let mut share = ControlShare::default();
        for _ in 0..2 {
            let send_packet = |_| {
                if share.is_media_turn() {
                    share.record_block();
                    return 'm';
                }
                share.record_control_packet();
                'c'
            };
            assert_eq!(
                (0..44).map(send_packet).collect::<String>(),
                "c".repeat(32) + &"mmmc".repeat(3)
            );
            share.end_burst();
        }
    }
}

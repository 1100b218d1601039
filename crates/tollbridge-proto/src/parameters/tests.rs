//! Tests of wire rates and deadlines, and the strategy for layouts that other tests share.

use proptest::prelude::*;

use super::*;
use crate::{CHUNK_DURATION, LAYER_COUNT};

impl Arbitrary for Layout {
    type Parameters = ();
    type Strategy = BoxedStrategy<Self>;

    fn arbitrary_with((): ()) -> Self::Strategy {
        let layer_kbps = || prop_oneof![1..400_u32, 1..4_000_u32];
        (1..1_400_u32, [layer_kbps(), layer_kbps(), layer_kbps(), layer_kbps()])
            .prop_map(|(base_kbps, enhancement_kbps)| {
                let sum_rates = |count| base_kbps + enhancement_kbps[..count].iter().sum::<u32>();
                Self::new(std::array::from_fn(sum_rates)).unwrap()
            })
            .boxed()
    }
}

fn create_deadlines(stream_ms: u64, delay_ms: u64) -> Deadlines {
    Deadlines {
        stream_time: Duration::from_millis(stream_ms),
        playout_delay: Duration::from_millis(delay_ms),
    }
}

#[test]
fn chunk_stops_being_useful_at_its_playout_time() {
    assert_eq!(create_deadlines(1_999, 2_000).get_first_useful_chunk(), 0);
    assert_eq!(create_deadlines(2_000, 2_000).get_first_useful_chunk(), 1);
}

proptest! {
    #[test]
    fn wire_rate_of_layers_is_the_sum_of_their_stripes(layout: Layout) {
        let mut expected = Bitrate::ZERO;
        prop_assert_eq!(get_layers_wire_rate(&layout, 0), expected);
        for layer in 0..LAYER_COUNT {
            expected += layout.get_stripes(layer).map(|stripe| get_stripe_wire_rate(&layout, stripe)).sum();
            prop_assert_eq!(get_layers_wire_rate(&layout, layer + 1), expected);
            prop_assert!(expected > layout.get_cumulative_rate(layer + 1));
        }
    }

    #[test]
    fn wire_rate_covers_the_wire_bytes_of_a_mean_segment(layout: Layout) {
        for stripe in 0..layout.get_stripe_count() {
            let payload_bytes = layout.get_stripe_rate(stripe).get_transfer_bytes(CHUNK_DURATION);
            let budget_bytes = get_stripe_wire_rate(&layout, stripe).get_transfer_bytes(CHUNK_DURATION);
            prop_assert!((payload_bytes..=budget_bytes).contains(&get_wire_bytes(payload_bytes as usize)));
        }
    }

    #[test]
    fn useful_chunks_are_exactly_those_with_slack(stream_ms in 0..100_000_u64, delay_ms in 400..10_000_u64) {
        let deadlines = create_deadlines(stream_ms, delay_ms);
        let (first, live) = (deadlines.get_first_useful_chunk(), deadlines.get_live_chunk());
        prop_assert!(deadlines.get_age(live) < CHUNK_DURATION);
        for chunk in 0..first {
            prop_assert_eq!(deadlines.get_slack(chunk), Duration::ZERO);
        }
        for chunk in first..=live {
            prop_assert!(deadlines.get_slack(chunk) > Duration::ZERO);
            prop_assert_eq!(deadlines.get_age(chunk) + deadlines.get_slack(chunk), deadlines.playout_delay);
        }
    }

    #[test]
    fn deadlines_saturate_for_any_clock_and_chunk(stream_ms in prop_oneof![0..9_u64, any::<u64>()], chunk: u32) {
        let deadlines = create_deadlines(stream_ms, 2_000);
        prop_assert!(deadlines.get_first_useful_chunk() <= deadlines.get_live_chunk());
        prop_assert!(deadlines.get_age(chunk) <= deadlines.stream_time);
        prop_assert!(deadlines.get_slack(chunk) <= get_chunk_time(chunk) + deadlines.playout_delay);
    }
}

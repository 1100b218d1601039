use crate::Bitrate;
use crate::connection::acknowledgement_load::AcknowledgementLoad;

#[test]
fn limit_follows_the_uplink_and_the_share_of_acknowledged_blocks() {
    for (pattern, uplink_kbps, expected_kbps) in
        [([0, 0], 200, None), ([44, 44], 300, Some(4_900)), ([44, 0], 300, Some(9_750))]
    {
        let mut load = AcknowledgementLoad::default();
        pattern.into_iter().cycle().take(5_000).for_each(|bytes| load.record_block(bytes));
        let kbps = load.get_max_rate(Bitrate::from_kbps(uplink_kbps)).map(Bitrate::as_kbps);
        assert_eq!(kbps.map(|kbps| (kbps + 25) / 50 * 50), expected_kbps, "{pattern:?}");
    }
}

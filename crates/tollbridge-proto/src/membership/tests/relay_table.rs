use crate::membership::RelayTable;
use crate::session::{SessionId, TokenId};
use crate::wire::{RelayLoad, RelayReport};
use crate::{Duration, Instant};

fn record_report(table: &mut RelayTable, now: Instant, index: u16, has_been_dialled: bool) -> bool {
    let load = RelayLoad { budget_kbps: 1_000, ..RelayLoad::default() };
    let report = RelayReport { proof: Vec::new(), is_primary: index < 2, has_been_dialled, load };
    let credential = (TokenId([index as u8; 8]), Duration::MAX);
    table.record_report(now, SessionId::from_index(index), credential, &report)
}

#[test]
fn samples_visit_all_relays_in_turn_and_omit_revoked_and_silent_ones() {
    let (mut table, now) = (RelayTable::default(), Instant::ZERO + Duration::from_secs(4));
    record_report(&mut table, Instant::ZERO, 7, true);
    (0..7).for_each(|index| assert!(record_report(&mut table, now, index, true)));
    table.remove_silent_relays(now);
    table.set_revoked(&[TokenId([6; 8])]);
    assert!(!record_report(&mut table, now, 6, true));
    let ids = (0..3).flat_map(|_| table.take_sample(now));
    assert_eq!(Vec::from_iter(ids.map(|id| id.get_index())), [0, 1, 2, 3, 4, 5].repeat(2));
    assert_eq!(table.sum_uplinks().origin_budget_kbps, 2_000);
}

#[test]
fn relay_that_no_asker_reaches_is_offered_once_a_second_until_one_does() {
    let (mut table, relay) = (RelayTable::default(), SessionId::from_index(0));
    let count_offers = |table: &mut RelayTable, second: u64, has_been_dialled| {
        let now = Instant::ZERO + Duration::from_secs(second);
        record_report(table, now, 0, has_been_dialled);
        let mut offer_count = 0;
        for asker in (1..=100).map(SessionId::from_index) {
            for id in table.take_sample(now) {
                table.record_offer(now, id, asker);
                offer_count += 1;
            }
        }
        (offer_count, table.get_relay(relay).unwrap().is_unreachable(now))
    };
    assert_eq!(count_offers(&mut table, 0, false), (17, false));
    assert_eq!(count_offers(&mut table, 1, false), (1, false));
    assert_eq!(count_offers(&mut table, 5, false), (1, true));
    assert_eq!(count_offers(&mut table, 6, true), (100, false));
}

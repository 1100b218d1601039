//! The ledger, its replication through a publisher, and the checks of neighbours.

use proptest::collection::vec;
use proptest::prelude::*;

use super::ledger::MAX_RECORD_COUNT;
use super::replicator::MAX_UPDATE_BYTES;
use super::*;
use crate::session::SessionId;
use crate::{Duration, Instant};

const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const DISPLACED: Admission = Admission::Refused(Refusal::Displaced);

fn create_use(token: u64, device: u64) -> TokenUse {
    (TokenId(token.to_be_bytes()), DeviceId(device.to_be_bytes()))
}

/// A greater `device` has a later claim.
fn claim_token(ledger: &mut TokenLedger, token: u64, device: u64) -> Result<(), Refusal> {
    let time_ms = UNIX_TIME.as_millis() + device;
    let (token, device) = create_use(token, device);
    ledger.claim_token(UNIX_TIME, token, Claim { time_ms, device })
}

/// Three origins and a publisher.
#[derive(Default)]
struct Servers {
    origins: [TokenLedger; 3],
    publisher: TokenLedger,
    /// For each origin, the replicators to the publisher and back.
    replicators: Vec<[Replicator; 2]>,
    round_count: u64,
}

impl Servers {
    fn restart_publisher(&mut self) {
        self.publisher = TokenLedger::default();
        let create_pair = |origin| [origin, &self.publisher].map(Replicator::new);
        self.replicators = self.origins.iter().map(create_pair).collect();
    }

    /// Runs one round trip of each session, and returns the number of sent updates. Each bit of
    /// `loss_mask` drops one update or acknowledgement.
    fn run_round(&mut self, mut loss_mask: u16) -> usize {
        self.round_count += 1;
        let (now, mut update_count) = (Instant::ZERO + Duration::from_secs(self.round_count), 0);
        for (direction, is_publisher) in [true, false].into_iter().enumerate() {
            for (origin, replicators) in self.origins.iter_mut().zip(&mut self.replicators) {
                let (sender, receiver) = match is_publisher {
                    true => (origin, &mut self.publisher),
                    false => (&mut self.publisher, origin),
                };
                let Some(update) = replicators[direction].poll_update(now, sender) else {
                    continue;
                };
                assert!(postcard::to_stdvec(&update).unwrap().len() <= MAX_UPDATE_BYTES + 8);
                if loss_mask & 1 == 0 {
                    receiver.merge_update(UNIX_TIME, &update, is_publisher);
                }
                if loss_mask & 3 == 0 {
                    replicators[direction].handle_acknowledgement(
                        sender,
                        update.sequence,
                        receiver.get_checksum(),
                    );
                }
                (update_count, loss_mask) = (update_count + 1, loss_mask >> 2);
            }
        }
        update_count
    }

    fn run_until_idle(&mut self) {
        assert!((0..1_000).any(|_| self.run_round(0) == 0), "the replication does not end");
    }
}

#[test]
fn latest_claim_holds_the_token_however_often_the_others_are_repeated() {
    let mut ledger = TokenLedger::default();
    for device in 0..20 {
        assert_eq!(ledger.get_admission(create_use(1, device)), Admission::Unclaimed);
        assert_eq!(claim_token(&mut ledger, 1, device), Ok(()));
    }
    for device in 0..19 {
        assert_eq!(claim_token(&mut ledger, 1, device), Err(Refusal::Displaced));
    }
    assert_eq!(claim_token(&mut ledger, 2, 0), Ok(()));
    assert_eq!(ledger.get_admission(create_use(1, 19)), Admission::Admitted);
    let expected =
        TokenStatus { claimed_count: 2, revoked_count: 0, revoked_checksum: 0, takeover_count: 19 };
    assert_eq!(ledger.get_status(), expected);
}

#[test]
fn claim_with_a_future_time_neither_keeps_nor_regains_the_token() {
    let mut ledger = TokenLedger::default();
    let mut claim_at = |elapsed_seconds, device, time_ms| {
        let (token, device) = create_use(1, device);
        let unix_time = UNIX_TIME + Duration::from_secs(elapsed_seconds);
        ledger.claim_token(unix_time, token, Claim { time_ms, device })
    };
    assert_eq!(claim_at(0, 1, u64::MAX), Ok(()));
    assert_eq!(claim_at(2, 2, UNIX_TIME.as_millis() + 2_000), Ok(()));
    assert_eq!(claim_at(9, 1, u64::MAX), Err(Refusal::Displaced));
}

#[test]
fn full_ledger_drops_its_oldest_claim_and_no_revocation() {
    let mut ledger = TokenLedger::default();
    ledger.revoke_token(create_use(0, 0).0);
    for token in 0..MAX_RECORD_COUNT as u64 + 2 {
        assert_eq!(claim_token(&mut ledger, token, 0).is_ok(), token > 0);
    }
    assert_eq!(ledger.iter_changes(..).count(), MAX_RECORD_COUNT);
    assert!(ledger.get_status().claimed_count > 1_000_000);
    assert_eq!(ledger.get_admission(create_use(1, 0)), Admission::Unclaimed);
    assert_eq!(claim_token(&mut ledger, 0, 1), Err(Refusal::Revoked));
}

#[test]
fn takeover_and_revocation_precede_the_backlog_of_a_new_publisher() {
    let mut servers = Servers::default();
    (0..4_000).for_each(|token| claim_token(&mut servers.origins[0], token, 0).unwrap());
    servers.restart_publisher();
    servers.origins[0].revoke_token(create_use(5, 0).0);
    claim_token(&mut servers.origins[1], 3_999, 1).unwrap();
    servers.run_round(0);
    for origin in &servers.origins {
        assert_eq!(origin.get_admission(create_use(3_999, 0)), DISPLACED);
        assert_eq!(origin.get_admission(create_use(5, 7)), Admission::Refused(Refusal::Revoked));
    }
    servers.run_until_idle();
    assert_eq!(servers.publisher.get_status().claimed_count, 4_000);
    assert_eq!(servers.origins[2].get_status().claimed_count, 1, "only conflicts are forwarded");
}

#[test]
fn new_revocation_precedes_the_earlier_ones_and_equal_lists_are_not_sent() {
    let mut servers = Servers::default();
    (1..=4_000).for_each(|token| servers.origins[0].revoke_token(create_use(token, 0).0));
    servers.restart_publisher();
    let token = create_use(9_000, 0).0;
    servers.origins[0].revoke_token(token);
    servers.run_round(0);
    assert_eq!(servers.origins[2].check_revocation(token), Err(Refusal::Revoked));
    servers.run_until_idle();
    assert_eq!(servers.origins[2].get_status(), servers.origins[0].get_status());

    let create_pair = |origin| [origin, &servers.publisher].map(Replicator::new);
    servers.replicators = servers.origins.iter().map(create_pair).collect();
    assert_eq!([(); 3].map(|()| servers.run_round(0)), [6, 6, 0]);
}

#[test]
fn status_differs_between_different_revocations_of_equal_count() {
    let statuses = [1, 2].map(|token| {
        let mut ledger = TokenLedger::default();
        ledger.revoke_token(create_use(token, 0).0);
        ledger.get_status()
    });
    assert_ne!(statuses[0], statuses[1]);
}

#[test]
fn synchronization_waits_for_each_first_server_for_a_bounded_time() {
    let [first, second, third] = [0, 1, 2].map(crate::session::SessionId::from_index);
    let [token, other_token] = [1, 2].map(|token| create_use(token, 0).0);
    let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
    let (mut synchronization, mut queried) = (Synchronization::default(), Vec::new());
    let mut is_pending = |synchronization: &mut Synchronization, seconds, token| {
        synchronization.query_token(get_time(seconds), token, |id| queried.push(id))
    };
    assert!(!is_pending(&mut synchronization, 0, token));
    synchronization.add_session(get_time(0), first, true);
    synchronization.add_session(get_time(1), second, false);
    synchronization.remove_session(first);
    assert!(is_pending(&mut synchronization, 1, token));
    synchronization.add_session(get_time(2), third, false);
    synchronization.record_update(get_time(3), second);
    assert!(!is_pending(&mut synchronization, 3, token), "the query has timed out");
    assert!(is_pending(&mut synchronization, 3, other_token));
    synchronization.record_answer(second, other_token);
    assert!(!is_pending(&mut synchronization, 3, other_token));
    assert!(!is_pending(&mut synchronization, 5, create_use(3, 0).0), "the server is silent");
    assert_eq!(queried, [second, third].repeat(3));
}

#[test]
fn device_with_the_time_of_a_slow_origin_holds_the_token_at_another() {
    let mut servers = Servers::default();
    servers.restart_publisher();
    (0..=1).for_each(|device| claim_token(&mut servers.origins[0], 1, device).unwrap());
    servers.run_until_idle();
    let (token, device) = create_use(1, 2);
    let claim = Claim { time_ms: UNIX_TIME.as_millis() - 600_000, device };
    let (ledger, unix_time) = (&mut servers.origins[1], UNIX_TIME + Duration::from_secs(5));
    let result = ledger.claim_token(unix_time, token, ledger.order_claim(token, claim, unix_time));
    assert!(result.is_ok(), "the device that started last is refused");
    servers.run_until_idle();
    assert_eq!(servers.origins[0].claim_token(unix_time, token, claim), Ok(()));
}

/// Two devices start 2 s apart at two origins that have no path to each other, and the second
/// origin's clock is slow by `clock_error`. Returns each origin's decision on the later device after the heal.
fn claim_token_across_partition(clock_error: Duration) -> [Admission; 3] {
    let mut servers = Servers::default();
    servers.restart_publisher();
    let start_times = [UNIX_TIME, UNIX_TIME + Duration::from_secs(2) - clock_error];
    for ((ledger, started_at), device) in servers.origins.iter_mut().zip(start_times).zip(0..) {
        let (token, device) = create_use(1, device);
        let claim = Claim { time_ms: started_at.as_millis(), device };
        let claim = ledger.order_claim(token, claim, started_at);
        assert_eq!(ledger.claim_token(started_at, token, claim), Ok(()));
    }
    servers.run_until_idle();
    servers.origins.each_ref().map(|origin| origin.get_admission(create_use(1, 1)))
}

#[test]
#[should_panic(expected = "the device that started last is displaced")]
fn later_device_at_a_slow_origin_holds_the_token_after_a_partition() {
    assert_eq!(claim_token_across_partition(Duration::ZERO), [Admission::Admitted; 3]);
    let admissions = claim_token_across_partition(Duration::from_secs(5));
    assert!(!admissions.contains(&DISPLACED), "the device that started last is displaced");
}

#[test]
fn origin_with_a_slow_clock_does_not_displace_the_holder() {
    let mut servers = Servers::default();
    servers.restart_publisher();
    (1..=2).for_each(|device| claim_token(&mut servers.origins[0], 1, device).unwrap());
    let (token, device) = create_use(1, 2);
    let claim = Claim { time_ms: UNIX_TIME.as_millis() + 2, device };
    // The first has no record of the token yet, and the second has.
    for index in [1, 2] {
        let slow_time = UNIX_TIME - Duration::from_secs(3_600);
        assert_eq!(servers.origins[index].claim_token(slow_time, token, claim), Ok(()));
        servers.run_until_idle();
        for origin in &servers.origins {
            assert_eq!(origin.get_admission((token, device)), Admission::Admitted);
        }
    }
}

#[test]
fn latest_device_holds_the_token_after_a_clock_steps_back_or_with_clock_skew() {
    for error_s in [5, 3_600] {
        let mut servers = Servers::default();
        servers.restart_publisher();
        for (device, offset_s) in [(3, error_s), (2, 0), (1, 1)] {
            let (token, device) = create_use(1, device);
            let time = UNIX_TIME + Duration::from_secs(offset_s);
            let claim = Claim { time_ms: time.as_millis(), device };
            assert_eq!(servers.origins[0].claim_token(time, token, claim), Ok(()));
            servers.run_until_idle();
            assert_eq!(servers.origins[1].claim_token(UNIX_TIME, token, claim), Ok(()));
        }
        assert_eq!(servers.origins[2].get_admission(create_use(1, 3)), DISPLACED);
    }
}

proptest! {
    #[test]
    fn origins_agree_after_loss_and_publisher_restarts_and_never_refuse_the_latest_device(
        steps in vec((0..3usize, 0..4u64, 0..8u64, any::<u16>(), prop::bool::weighted(0.1)), 1..60),
    ) {
        let mut servers = Servers::default();
        servers.restart_publisher();
        let mut holders = [0; 4];
        for &(origin, token, device, loss_mask, is_restarted) in &steps {
            let holder = &mut holders[token as usize];
            *holder = device.max(*holder);
            let result = claim_token(&mut servers.origins[origin], token, device);
            prop_assert!(result.is_ok() || device < *holder);
            servers.run_round(loss_mask);
            if is_restarted {
                servers.restart_publisher();
            }
        }
        servers.run_until_idle();
        for (_, token, device, ..) in steps {
            for origin in &servers.origins {
                let is_displaced = origin.get_admission(create_use(token, device)) == DISPLACED;
                prop_assert_eq!(is_displaced, device < holders[token as usize]);
            }
        }
    }
}

#[test]
fn checker_asks_about_each_neighbour_once_per_interval_while_new_ones_connect() {
    let mut checker = NeighbourChecker::default();
    let neighbours = (0..100).map(|token| create_use(token, 0));
    let mut checked = Vec::new();
    for tick in 0..40 {
        let now = Instant::ZERO + Duration::from_millis(100 * tick);
        checker.add_neighbour(create_use(tick, 1));
        let batch = checker.poll_check(now, neighbours.clone()).unwrap();
        assert!(batch.contains(&create_use(tick, 1)) || batch.len() == MAX_CHECKED_COUNT);
        assert!(TokenMessage::Check(batch.clone()).is_valid());
        checked.extend(batch);
    }
    for neighbour in neighbours {
        assert_eq!(checked.iter().filter(|other| **other == neighbour).count(), 2);
    }
}

#[test]
fn forwarder_serves_its_askers_in_turn_and_answers_each_about_its_own_entries() {
    let (mut forwarder, now) = (CheckForwarder::default(), Instant::from_test_millis(1_000));
    let [flooding_id, other_id] = [0, 1].map(SessionId::from_index);
    let flood: Vec<_> = (0..MAX_CHECKED_COUNT as u64).map(|token| create_use(token, 0)).collect();
    (0..100).for_each(|_| forwarder.add_check(flooding_id, &flood));
    let own = create_use(99, 1);
    forwarder.add_check(other_id, &[own, flood[0]]);
    let batches: Vec<_> = std::iter::from_fn(|| forwarder.poll_check(now)).collect();
    assert!(batches.len() <= 2 && batches[0].contains(&own), "{batches:?}");
    assert!(batches.iter().all(|batch| TokenMessage::Check(batch.clone()).is_valid()));
    let answers: Vec<_> = forwarder.split_answer(&[own], &flood[..1]).collect();
    let create_answer = |refused| TokenMessage::CheckAnswer { refused, unclaimed: vec![flood[0]] };
    assert_eq!(
        answers,
        [(flooding_id, create_answer(vec![])), (other_id, create_answer(vec![own]))]
    );
    assert_eq!(forwarder.split_answer(&[own], &flood[..1]).count(), 0);
}

#[test]
fn missing_claim_needs_an_origin_only_if_answers_name_it_throughout_the_grace_period() {
    for (interval_s, expected_s) in [(2, Some(16)), (9, None)] {
        let mut suspects = Suspects::default();
        let time_s = (0..60).step_by(interval_s).find(|time_s| {
            suspects.record_answer(Instant::from_test_millis(1_000 * time_s), create_use(1, 0))
        });
        assert_eq!(time_s, expected_s);
    }
}

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::connection::SessionTimers;
use crate::session::SessionId;

proptest! {
    #[test]
    fn session_is_due_once_at_its_earliest_deadline(steps in vec((0..5_u8, 0..6_u16, 0..10_u32), 0..100)) {
        let (mut timers, mut deadlines) = (SessionTimers::default(), BTreeMap::new());
        for (operation, index, time) in steps {
            let id = SessionId::from_index(index);
            match operation {
                0 => {
                    timers.remove_session(id);
                    deadlines.remove(&id);
                }
                1 => {
                    let mut expected: Vec<_> = deadlines.keys().copied().filter(|id| deadlines[id] <= time).collect();
                    expected.sort_by_key(|id| deadlines[id]);
                    prop_assert_eq!(timers.take_due_sessions(time).into_vec(), expected);
                    deadlines.retain(|_, deadline| *deadline > time);
                }
                _ => {
                    timers.schedule_session(id, time);
                    let deadline = deadlines.entry(id).or_insert(time);
                    *deadline = time.min(*deadline);
                }
            }
        }
    }
}

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::connection::SessionMap;
use crate::session::SessionId;

proptest! {
    #[test]
    fn behaves_like_a_map_with_a_default(operations in vec((0..8_u16, any::<Option<u8>>()), 0..50)) {
        let (mut map, mut model) = (SessionMap::<u8>::default(), BTreeMap::new());
        for (index, value) in operations {
            let id = SessionId::from_index(index as _);
            prop_assert_eq!(*map.get(id).unwrap_or(&0), *model.get(&id).unwrap_or(&0));
            match value {
                Some(value) => {
                    *map.get_mut(id) = value;
                    model.insert(id, value);
                }
                None => prop_assert_eq!(map.remove(id), model.remove(&id).unwrap_or(0)),
            }
        }
    }
}

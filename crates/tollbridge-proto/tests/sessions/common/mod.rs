//! Tests that hold for every suite. The crate root selects one as `TestSuite`.

mod access;
mod binding;
mod handshake;
pub mod network;
mod overload;
mod rekey;
mod script;
mod transport;

proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig::with_cases(200))]

    #[test]
    fn random_script_keeps_invariants(
        bytes in proptest::collection::vec(proptest::num::u8::ANY, 0..2_000),
    ) {
        script::run_script(&bytes);
    }
}

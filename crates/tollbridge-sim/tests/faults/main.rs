//! Failures of relays, origins and the publisher, judged by what each viewer's player receives.

mod broadcast;
mod handover;
mod harness;
mod large_subtree;
mod shortage;

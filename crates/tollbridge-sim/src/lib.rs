//! Parallel, deterministic, packet-level simulator of Tollbridge peers.
//!
//! A [`Simulation`] runs the unmodified [`Peer`](tollbridge_proto::Peer) of the publisher, the
//! origins and every viewer over the link and NAT model of `tollbridge-netem`. Only the
//! cryptography and the payload bytes are replaced, by [`SimulatedSuite`]. It opens no socket.
//!
//! ```no_run
//! use tollbridge_netem::scenario::Operation;
//! use tollbridge_netem::{LinkId, Scenario, convert_seconds};
//! use tollbridge_sim::{Options, Simulation};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let scenario = Scenario::load_file("scenarios/smoke.toml".as_ref())?;
//! let mut simulation = Simulation::new(&scenario, Options::default())?;
//! simulation.run_until(convert_seconds(20.0))?;
//! let first_viewer = LinkId(scenario.origins.count);
//! println!("{:?}", simulation.get_status(first_viewer));
//! simulation.apply_operation(&[first_viewer], Operation::Pause { duration_s: 5.0 });
//! simulation.run_to_end()?.write("target/smoke".as_ref())?;
//! # Ok(())
//! # }
//! ```

mod broadcast;
mod cdn;
mod cpu;
mod engine;
mod peer;
pub mod search;
mod simulation;
mod suite;
mod webrtc;

pub use cpu::CpuCosts;
pub use engine::ReadTiming;
pub use peer::SimulatedPeer;
pub use simulation::{Options, Simulation, SimulationError};
pub use suite::SimulatedSuite;

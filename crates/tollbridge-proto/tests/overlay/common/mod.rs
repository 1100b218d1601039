//! The parts that the tests share with the fuzz target `hostile_neighbour`.

pub mod generator;
pub mod script;
pub mod swarm;

//! The running protocol against the optimum of a linear program, on static overlays.

mod audiences;
mod known_answers;
mod measurement;
mod protocol;
mod small_overlays;
mod solver;

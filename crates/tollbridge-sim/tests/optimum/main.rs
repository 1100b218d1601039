//! The exact optimum of the layered allocation problem on small static overlays.

mod known_answers;
mod protocol;
mod solver;

//! Runs one Tollbridge peer on a UDP socket, with the player interface and metrics.

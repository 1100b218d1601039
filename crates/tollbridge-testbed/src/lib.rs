//! Swarm runner, promise checker and reports for Tollbridge.

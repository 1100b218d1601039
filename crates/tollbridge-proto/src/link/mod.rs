//! Measurement of the access link, and pacing.

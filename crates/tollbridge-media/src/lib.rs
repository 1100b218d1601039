//! Ingest, layered encoding and WebM muxing for Tollbridge.

//! Tests of each component.

mod collapse;
mod credit;
mod download_scheduler;
mod receive_window;
mod request_backoff;
mod shortage;

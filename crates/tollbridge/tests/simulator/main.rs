//! The commands that run the simulator, and the metrics that the protocol must keep in it.

mod audiences;
mod cdn;
mod evaluate;
mod gates;
mod kick_off;
mod known_issues;
mod regression;
mod search;
mod simulate;
mod support;
mod timing;
mod web_audience;

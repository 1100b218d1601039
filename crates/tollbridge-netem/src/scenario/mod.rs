//! The scenario file: an audience, its access links and what happens to them.

mod cdn;
mod class;
mod client;
mod delay_episode;
mod event;
mod relays;
mod run_info;
mod serialization;
mod stream;
mod validation;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use tollbridge_proto::session::MAX_WORKER_COUNT;
use tollbridge_proto::{Instant, LAYER_COUNT};

use crate::RunClock;
use crate::chunk_sizes::ChunkSizes;

pub use cdn::{Cdn, CdnFault, CdnFaultMode, HttpOnly};
pub use class::{LinkClass, NatShares, Range};
pub use client::{Client, ClientShares};
pub use delay_episode::{DelayEpisode, EpisodeScope};
pub use event::{
    Amount, Direction, Event, EventKind, MISBEHAVIOUR_MODES, Operation, Select, Selector,
};
pub use validation::KeyError;
use validation::{
    FACTOR_BOUNDS, MAX_KBPS, MAX_SECONDS, MIN_SECONDS, check_between, check_condition,
    check_unit_sum,
};

/// The largest audience of a scenario.
pub const MAX_VIEWER_COUNT: u32 = 1_000_000;
/// Rescaling shrinks an origin's uplink to no less than this.
const MIN_SCALED_ORIGIN_KBPS: f64 = 10_000.0;
const MAX_FILE_BYTES: u64 = 16 << 20;

/// A validated scenario. `docs/scenarios.md` describes the format.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The name in records and reports.
    pub name: String,
    /// Determines every random draw.
    pub seed: u64,
    /// Length of the run, from the publication of chunk 0.
    pub duration_s: f64,
    /// Number of viewers that the join events start.
    pub viewers: u32,
    /// Cumulative payload rates.
    #[serde(deserialize_with = "deserialize_rates")]
    pub layer_kbps: [u32; LAYER_COUNT],
    /// Time between keyframes, a multiple of the chunk duration.
    #[serde(default = "get_one")]
    pub keyframe_interval_s: f64,
    /// Size of a keyframe chunk over the mean chunk size.
    #[serde(default = "get_one")]
    pub keyframe_factor: f64,
    /// Recorded chunk sizes, in place of `keyframe_factor`.
    pub chunk_sizes: Option<ChunkSizes>,
    /// Time from the publication of a chunk to its playout. The protocol under test defines its
    /// range, so it is validated here only as a time.
    #[serde(default = "get_default_playout_delay_ms")]
    pub playout_delay_ms: u64,
    /// One-way delay between two access links, fixed per pair.
    pub core_delay_ms: Range,
    /// The origins.
    pub origins: Origins,
    /// The kinds of access link in the audience.
    #[serde(rename = "class")]
    pub classes: Vec<LinkClass>,
    /// Extra delay in the core. Only the simulator applies it.
    #[serde(rename = "delay_episode", default, skip_serializing_if = "Vec::is_empty")]
    pub delay_episodes: Vec<DelayEpisode>,
    /// A CDN in front of the origins. Only the simulator applies it.
    pub cdn: Option<Cdn>,
    /// The events, in file order.
    #[serde(rename = "event")]
    pub events: Vec<Event>,
}

/// The `[origins]` table.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origins {
    /// Number of origins.
    pub count: u32,
    /// Uplink capacity of each.
    pub uplink_kbps: f64,
    /// The audience that each one's processor can serve, relative to the measured processor. Only
    /// the simulator applies it.
    #[serde(default = "get_one", skip_serializing_if = "is_one")]
    pub cpu_factor: f64,
    /// The threads of each that run key exchanges. Only the simulator applies it.
    #[serde(default = "get_max_worker_count", skip_serializing_if = "is_max_worker_count")]
    pub handshake_workers: u32,
}

impl Origins {
    fn validate_values(&self) -> Result<(), KeyError> {
        check_between("origins.count", self.count.into(), 1.0, 255.0)?;
        check_between("origins.uplink_kbps", self.uplink_kbps, 1.0, MAX_KBPS)?;
        check_between("origins.cpu_factor", self.cpu_factor, FACTOR_BOUNDS.0, FACTOR_BOUNDS.1)?;
        let worker_count = self.handshake_workers.into();
        check_between("origins.handshake_workers", worker_count, 1.0, MAX_WORKER_COUNT.into())
    }
}

/// Why a scenario's text was refused.
#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    /// The text is not TOML, or a key is unknown, missing or of the wrong type. The line is not
    /// quoted, because it holds a secret if a key file was given in place of a scenario.
    #[error("line {line_number}: {cause}")]
    Format {
        /// The line, counted from 1.
        line_number: usize,
        /// The key, where there is one, and what is wrong with it.
        cause: String,
    },
    /// A value is out of range.
    #[error(transparent)]
    Value(#[from] KeyError),
}

/// Why a scenario file was refused.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The file cannot be read as UTF-8 text.
    #[error("cannot read scenario {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// The content is invalid.
    #[error("invalid scenario {}: {cause}", path.display())]
    Parse {
        /// The file.
        path: PathBuf,
        /// The key and the violated rule.
        cause: ParseError,
    },
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load_file(path: &Path) -> Result<Self, LoadError> {
        let text = read_bounded_text(path)
            .map_err(|cause| LoadError::Read { path: path.to_owned(), cause })?;
        Self::parse_in_directory(&text, path.parent().unwrap_or(Path::new("")))
            .map_err(|cause| LoadError::Parse { path: path.to_owned(), cause })
    }

    /// Parses and validates the TOML in `text`. Its paths are relative to the working directory.
    pub fn parse_text(text: &str) -> Result<Self, ParseError> {
        Self::parse_in_directory(text, Path::new(""))
    }

    fn parse_in_directory(text: &str, directory: &Path) -> Result<Self, ParseError> {
        let convert_error = |key_prefix: &str, error: &toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            ParseError::Format { line_number, cause: format!("{key_prefix}{}", error.message()) }
        };
        let document =
            toml::Deserializer::parse(text).map_err(|error| convert_error("", &error))?;
        let mut scenario: Self = serde_path_to_error::deserialize(document)
            .map_err(|error| convert_error(&format_key_prefix(error.path()), error.inner()))?;
        scenario.load_chunk_sizes(directory)?;
        scenario.validate_values()?;
        for (index, class) in scenario.classes.iter_mut().enumerate() {
            class.traces.iter_mut().try_for_each(|pair| pair.load_traces(directory)).map_err(
                |cause| {
                    let cause = format!("cannot be loaded: {cause}");
                    KeyError { key: "traces".to_owned(), cause }.prepend_table("class", index)
                },
            )?;
        }
        Ok(scenario)
    }

    /// Returns the TOML that [`parse_text`](Self::parse_text) reads as this scenario.
    pub fn format_text(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Makes `share` of each class browsers. Every viewer keeps its link, and a class with browsers
    /// keeps their mix.
    pub fn set_browser_share(&mut self, share: f64) -> Result<(), KeyError> {
        ClientShares::with_browser_share(share, 0.0).validate_values()?;
        for LinkClass { client, .. } in &mut self.classes {
            *client = ClientShares::with_browser_share(share, client.get_sctp_share());
        }
        Ok(())
    }

    /// Returns the first class that has browsers.
    pub fn find_browser_class(&self) -> Option<&LinkClass> {
        self.classes.iter().find(|class| class.client.get_browser_share() > 0.0)
    }

    /// Changes the audience to `viewer_count`, with event counts and origin uplinks in proportion.
    /// Origin uplinks never grow, and shrink to no less than 10,000 kbit/s. Their processors
    /// shrink with them.
    pub fn rescale_viewers(&mut self, viewer_count: u32) -> Result<(), KeyError> {
        self.rescale_with_floor(viewer_count, MIN_SCALED_ORIGIN_KBPS)
    }

    /// Like [`rescale_viewers`](Self::rescale_viewers), but an audience of any smaller size keeps
    /// the origin uplink per viewer.
    pub fn rescale_without_origin_floor(&mut self, viewer_count: u32) -> Result<(), KeyError> {
        self.rescale_with_floor(viewer_count, 1.0)
    }

    fn rescale_with_floor(&mut self, viewer_count: u32, floor_kbps: f64) -> Result<(), KeyError> {
        check_between("viewers", viewer_count.into(), 1.0, MAX_VIEWER_COUNT.into())?;
        let factor = f64::from(viewer_count) / f64::from(self.viewers);
        self.viewers = viewer_count;
        let uplink_kbps = self.origins.uplink_kbps;
        self.origins.uplink_kbps = (uplink_kbps * factor).max(floor_kbps).min(uplink_kbps);
        let cpu_factor = self.origins.cpu_factor * (self.origins.uplink_kbps / uplink_kbps);
        self.origins.cpu_factor = cpu_factor.max(FACTOR_BOUNDS.0);
        for event in &mut self.events {
            if let EventKind::AddRelays { uplink_kbps: Some(kbps), .. } = &mut event.kind {
                *kbps = (*kbps * self.origins.uplink_kbps / uplink_kbps).max(1.0);
            }
            if let EventKind::Apply { selector, .. } = &mut event.kind
                && !selector.select.picks_servers()
                && let Amount::Count(count) = &mut selector.amount
            {
                *count = ((f64::from(*count) * factor).round() as u32).max(1);
            }
        }
        Ok(())
    }

    /// Returns the whole seconds for which the run precedes the publication of chunk 0.
    pub fn get_wait_s(&self) -> u32 {
        self.events.iter().map(|event| (-event.at_s).ceil() as u32).max().unwrap_or(0)
    }

    /// Returns the conversion between the scenario's times and a runner's instants.
    pub fn get_clock(&self) -> RunClock {
        RunClock::new(self.get_wait_s())
    }

    /// Returns the end of the run.
    pub fn get_end_time(&self) -> Instant {
        self.get_clock().convert_to_instant(self.duration_s)
    }

    /// Checks every value. Call it after changing a field.
    pub fn validate_values(&self) -> Result<(), KeyError> {
        check_between("duration_s", self.duration_s, MIN_SECONDS, MAX_SECONDS)?;
        check_between("viewers", self.viewers.into(), 1.0, MAX_VIEWER_COUNT.into())?;
        self.validate_stream()?;
        self.core_delay_ms.check_bounds("core_delay_ms", 0.0, 10_000.0)?;
        self.origins.validate_values()?;
        for (index, class) in self.classes.iter().enumerate() {
            let is_unique = self.classes[..index].iter().all(|other| other.name != class.name);
            check_condition("name", is_unique, || format!("repeats {:?}", class.name))
                .and_then(|()| class.validate_values())
                .map_err(|error| error.prepend_table("class", index))?;
        }
        check_unit_sum("class.share", self.classes.iter().map(|class| class.share))?;
        self.cdn.iter().try_for_each(|cdn| cdn.validate_values(&self.classes))?;
        for (index, episode) in self.delay_episodes.iter().enumerate() {
            episode
                .validate_values()
                .map_err(|error| error.prepend_table("delay_episode", index))?;
        }
        for (index, event) in self.events.iter().enumerate() {
            event.validate_values(self).map_err(|error| error.prepend_table("event", index))?;
        }
        let join_fractions = self.events.iter().filter_map(|event| match event.kind {
            EventKind::Join { fraction, .. } => Some(fraction),
            _ => None,
        });
        check_unit_sum("event.fraction of the join events", join_fractions)
    }
}

pub(crate) fn read_bounded_text(path: &Path) -> io::Result<String> {
    let text = io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES + 1))?;
    if text.len() as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("larger than {MAX_FILE_BYTES} bytes")));
    }
    Ok(text)
}

fn format_key_prefix(path: &serde_path_to_error::Path) -> String {
    if path.iter().next().is_none() { String::new() } else { format!("{path}: ") }
}

/// `toml` would ignore the surplus elements of a fixed-size array.
pub(crate) fn deserialize_rates<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<[u32; LAYER_COUNT], D::Error> {
    let rates = Vec::deserialize(deserializer)?;
    rates.try_into().map_err(|rates: Vec<u32>| D::Error::invalid_length(rates.len(), &"five rates"))
}

fn get_one() -> f64 {
    1.0
}

fn is_one(value: &f64) -> bool {
    *value == 1.0
}

fn get_max_worker_count() -> u32 {
    MAX_WORKER_COUNT
}

fn is_max_worker_count(count: &u32) -> bool {
    *count == MAX_WORKER_COUNT
}

fn get_default_playout_delay_ms() -> u64 {
    3000
}

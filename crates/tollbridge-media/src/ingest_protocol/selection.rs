//! The state of the choice of a program and its tracks, which outlasts an ingest process.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::TrackKind;

/// What a feed has played. The publisher keeps it, so that the next process plays the same streams.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The program of the playing video stream, which is 0 outside MPEG-TS.
    pub program: Option<u16>,
    /// The programs that were declared together with `program`, and so are not its new number.
    pub known_programs: Vec<u16>,
    /// The programs that have been among `known_programs` beside the playing one, and have left.
    pub former_programs: BTreeSet<u16>,
    /// The ranks before the first of `events`.
    pub initial_ranks: Ranks,
    /// The recent history of `program`, from which the current ranks follow.
    pub events: Vec<SelectionEvent>,
}

impl Selection {
    /// Makes the next process check whether its feed has the tables of the previous connection.
    pub fn start_connection(&mut self) {
        if !self.is_new_connection() {
            self.events.push(SelectionEvent::Connection);
        }
    }

    /// Returns whether the current connection has had no table of `program`.
    pub fn is_new_connection(&self) -> bool {
        self.events.last().is_none_or(|event| *event == SelectionEvent::Connection)
    }
}

/// The order of preference of one program's streams. Each list of streams has their ids and kinds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranks {
    /// For each [`TrackKind`], the stream that has played last, or its successor.
    pub selected_ids: [Option<u32>; 2],
    /// The streams that the program had together. Those of each kind are in the order of preference.
    pub known_streams: Vec<(u32, TrackKind)>,
    /// The streams of the last table that had any, in its order.
    pub table_streams: Vec<(u32, TrackKind)>,
    /// Whether the sender has reconnected since that table.
    pub has_reconnected: bool,
}

/// An event that changes the [`Ranks`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SelectionEvent {
    /// A new version of the program's table.
    Table(Vec<TableEntry>),
    /// The stream with this id has started to play.
    Playback(u32, TrackKind),
    /// The table has lasted longer than a transition to new ids does.
    StableTable,
    /// The sender has reconnected.
    Connection,
}

/// A declared stream that may be a track.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableEntry {
    /// The PID, or the stream's index in a file.
    pub id: u32,
    /// The MPEG-TS stream type, unless the table declares audio.
    pub private_type: Option<u8>,
    /// What the stream is known to carry.
    pub content: StreamContent,
}

/// What a stream carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamContent {
    /// Video or audio.
    Track(TrackKind),
    /// A probe has found no codec.
    Data,
    /// The stream has had too few packets for a probe.
    Unknown,
}

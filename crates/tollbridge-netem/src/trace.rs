//! Link traces in Mahimahi's format: one line per millisecond in which 1,500 bytes may cross.

use std::fmt::{self, Debug, Display, Formatter};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::generator::generate_traces;
use crate::scenario::read_bounded_text;

/// The bytes that may cross the link at each line of a trace.
pub const OPPORTUNITY_BYTES: u64 = 1500;
/// The extensions of a pair of files, for the uplink and the downlink.
pub const TRACE_EXTENSIONS: [&str; 2] = ["up", "down"];
const GENERATED_PREFIX: &str = "generated:";

/// The delivery opportunities of one direction of a link. The trace repeats after its last one.
#[derive(Clone, PartialEq, Eq)]
pub struct Trace {
    /// In milliseconds. They do not decrease, and the last is positive.
    times: Arc<[u32]>,
}

impl Trace {
    /// Creates a trace of `times` in milliseconds. The error names the line of the invalid one.
    pub fn new(times: Vec<u32>) -> Result<Self, String> {
        if let Some(index) = times.windows(2).position(|pair| pair[0] > pair[1]) {
            return Err(format!(
                "line {}: the time is before that of the previous line",
                index + 2
            ));
        }
        if times.last().is_none_or(|&time| time == 0) {
            return Err("the last line must have a time above 0 ms".to_owned());
        }
        Ok(Self { times: times.into() })
    }

    /// Parses the content of a trace file.
    pub fn parse_text(text: &str) -> Result<Self, String> {
        let parse_line = |(index, line): (usize, &str)| {
            (line.trim().parse())
                .map_err(|error| format!("line {}: expected milliseconds: {error}", index + 1))
        };
        Self::new(text.trim_end().lines().enumerate().map(parse_line).collect::<Result<_, _>>()?)
    }

    /// Returns the time of each opportunity, in milliseconds.
    pub fn get_times(&self) -> &[u32] {
        &self.times
    }

    /// Returns the time after which the trace repeats.
    pub fn get_period(&self) -> Duration {
        Duration::from_millis(self.times[self.times.len() - 1].into())
    }

    /// Returns the mean rate of the whole trace.
    pub fn get_mean_rate(&self) -> Bitrate {
        Bitrate::from_transfer(self.times.len() as u64 * OPPORTUNITY_BYTES, self.get_period())
    }

    /// Returns a cursor for which the trace is at `offset` when the link's clock shows `start`.
    pub fn create_cursor(&self, start: Instant, offset: Duration) -> TraceCursor {
        let period_micros = self.get_period().as_micros();
        let shift_micros = offset.as_micros() + period_micros - start.as_micros() % period_micros;
        TraceCursor { trace: self.clone(), shift: Duration::from_micros(shift_micros) }
    }
}

impl Debug for Trace {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(output, "Trace({:?}, {:?})", self.get_period(), self.get_mean_rate())
    }
}

/// Writes the content of a trace file.
impl Display for Trace {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        self.times.iter().try_for_each(|time| writeln!(output, "{time}"))
    }
}

/// A repeating trace on the clock of one link.
#[derive(Debug, Clone)]
pub struct TraceCursor {
    trace: Trace,
    /// The trace's time minus the link's.
    shift: Duration,
}

impl TraceCursor {
    /// Returns the mean rate after `start`, up to and including `end`.
    pub fn compute_mean_rate(&self, start: Instant, end: Instant) -> Bitrate {
        let count = self.count_opportunities(end) - self.count_opportunities(start);
        Bitrate::from_transfer(count * OPPORTUNITY_BYTES, end - start)
    }

    /// Returns the number of the last opportunity up to and including `time`.
    pub(crate) fn count_opportunities(&self, time: Instant) -> u64 {
        let (times, period_ms) = (&self.trace.times, self.trace.get_period().as_millis());
        let trace_ms = (time + self.shift - Instant::ZERO).as_millis();
        let remainder_ms = (trace_ms % period_ms) as u32;
        trace_ms / period_ms * times.len() as u64
            + times.partition_point(|&time_ms| time_ms <= remainder_ms) as u64
    }

    /// Returns the time of the opportunity with `number`, counted from 1.
    pub(crate) fn get_opportunity_time(&self, number: u64) -> Instant {
        let (index, length) = (number - 1, self.trace.times.len() as u64);
        let time_ms = self.trace.times[(index % length) as usize];
        Instant::ZERO
            + self.trace.get_period() * (index / length)
            + Duration::from_millis(time_ms.into())
            - self.shift
    }
}

/// Where the traces of a link's two directions come from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum TraceSource {
    /// `generated:SEED`: the result of [`generate_traces`].
    Generated(u32),
    /// The files with this path and the extensions `up` and `down`.
    Files(PathBuf),
}

impl TraceSource {
    /// Returns the traces of the uplink and of the downlink. The error names the file.
    pub fn load_traces(&self) -> Result<[Trace; 2], String> {
        let path = match self {
            Self::Generated(seed) => return Ok(generate_traces(*seed)),
            Self::Files(path) => path,
        };
        let [uplink, downlink] = TRACE_EXTENSIONS.map(|extension| {
            let path = path.with_added_extension(extension);
            (read_bounded_text(&path).map_err(|error| error.to_string()))
                .and_then(|text| Trace::parse_text(&text))
                .map_err(|cause| format!("{}: {cause}", path.display()))
        });
        Ok([uplink?, downlink?])
    }
}

impl TryFrom<String> for TraceSource {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.strip_prefix(GENERATED_PREFIX).map(str::parse) {
            Some(Ok(seed)) => Ok(Self::Generated(seed)),
            Some(Err(error)) => Err(format!("invalid seed in {text:?}: {error}")),
            None => Ok(Self::Files(text.into())),
        }
    }
}

impl From<TraceSource> for String {
    fn from(source: TraceSource) -> Self {
        match source {
            TraceSource::Generated(seed) => format!("{GENERATED_PREFIX}{seed}"),
            TraceSource::Files(path) => path.display().to_string(),
        }
    }
}

/// One element of a class's `traces`. A scenario file holds only the source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TracePair {
    source: TraceSource,
    /// `None` between the parsing of a scenario and [`load_traces`](Self::load_traces).
    #[serde(skip)]
    traces: Option<[Trace; 2]>,
}

impl TracePair {
    /// Returns the pair of `generated:SEED`.
    pub fn generate(seed: u32) -> Self {
        Self { source: TraceSource::Generated(seed), traces: Some(generate_traces(seed)) }
    }

    /// Returns the source. A path is absolute.
    pub fn get_source(&self) -> &TraceSource {
        &self.source
    }

    /// Returns the traces of the uplink and of the downlink.
    pub fn get_traces(&self) -> &[Trace; 2] {
        self.traces.as_ref().expect("parsing a scenario loads its traces")
    }

    /// Resolves a relative path against `directory`, and loads the traces.
    pub(crate) fn load_traces(&mut self, directory: &Path) -> Result<(), String> {
        if let TraceSource::Files(path) = &mut self.source {
            *path = std::path::absolute(directory.join(&*path))
                .map_err(|error| format!("{path:?}: {error}"))?;
        }
        self.traces = Some(self.source.load_traces()?);
        Ok(())
    }
}

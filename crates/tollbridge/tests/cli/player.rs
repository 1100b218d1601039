//! A reader of `/chunks` that checks promises 1 and 2 on every line.

use std::io::{BufRead, BufReader, Lines};
use std::time::Instant;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tollbridge_proto::stream::{Layout, SyntheticSource};
use tollbridge_proto::{Duration, LAYER_COUNT, StandardSuite};

use crate::harness::{NodeProcess, TIMEOUT};

/// The default of `--layer-kbps`.
const LAYER_KBPS: [u32; LAYER_COUNT] = [300, 700, 1400, 2600, 4500];
/// The values of `--seed` that tests publish with.
const SEEDS: [u64; 3] = [1, 2, 3];

pub struct Player {
    lines: Lines<BufReader<ureq::BodyReader<'static>>>,
    encode_payload: fn(Vec<u8>) -> String,
    next_chunk: Option<u32>,
}

/// One verified line.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    pub chunk: u32,
    pub epoch: Option<u64>,
    #[serde(default)]
    pub layers: Vec<String>,
    pub base_received_ms: Option<u64>,
    pub skip: Option<String>,
    /// The seed of the publisher whose bytes the layers equal.
    #[serde(skip)]
    pub seed: Option<u64>,
}

impl Player {
    pub fn read_digests(viewer: &NodeProcess) -> Self {
        Self::connect(viewer, "/chunks?payload=sha256", |bytes| hex::encode(Sha256::digest(bytes)))
    }

    pub fn read_payloads(viewer: &NodeProcess) -> Self {
        Self::connect(viewer, "/chunks", |bytes| BASE64_STANDARD.encode(bytes))
    }

    /// Returns the next line, or `None` at a clean end of the response.
    pub fn read_line(&mut self) -> Option<Line> {
        let mut line: Line = serde_json::from_str(&self.lines.next()?.unwrap()).unwrap();
        let expected_chunk = self.next_chunk.replace(line.chunk + 1).unwrap_or(line.chunk);
        assert_eq!(line.chunk, expected_chunk, "a chunk was omitted or repeated");
        assert_eq!(line.skip.is_some(), line.layers.is_empty());
        assert_eq!(line.skip.is_some(), line.base_received_ms.is_none());
        assert_eq!(line.skip.is_some(), line.epoch.is_none());
        if line.skip.is_none() {
            line.seed = SEEDS.into_iter().find(|&seed| self.matches_source(&line, seed));
            assert!(line.seed.is_some(), "chunk {} differs from the source", line.chunk);
        }
        Some(line)
    }

    /// Reads up to the first line that satisfies `predicate`, and returns that line.
    pub fn read_until(&mut self, description: &str, predicate: impl Fn(&Line) -> bool) -> Line {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "timed out reading until {description}");
            match self.read_line() {
                Some(line) if predicate(&line) => return line,
                Some(_) => {}
                None => panic!("the response ended before {description}"),
            }
        }
    }

    pub fn read_until_all_layers(&mut self) -> Line {
        self.read_until("all layers play", |line| line.layers.len() == LAYER_COUNT)
    }

    pub fn read_to_end(&mut self) -> Vec<Line> {
        std::iter::from_fn(|| self.read_line()).collect()
    }

    fn connect(viewer: &NodeProcess, path: &str, encode_payload: fn(Vec<u8>) -> String) -> Self {
        let response = viewer.send_request("GET", path, &[], "");
        assert_eq!(response.status(), 200);
        let lines = BufReader::new(response.into_body().into_reader()).lines();
        Self { lines, encode_payload, next_chunk: None }
    }

    fn matches_source(&self, line: &Line, seed: u64) -> bool {
        let source = SyntheticSource::<StandardSuite>::new(seed, Duration::from_secs(1), 1.0);
        let layout = Layout::new(LAYER_KBPS).unwrap();
        line.layers.iter().enumerate().all(|(layer, text)| {
            *text == (self.encode_payload)(source.generate_payload(line.chunk, &layout, layer))
        })
    }
}

//! A broadcast of real video to a small swarm, for people to watch.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use tollbridge_media::VideoCodec;
use tollbridge_media::encoder::{EncoderConfig, Source};
use tollbridge_netem::records::{PeerRole, TimelineRow};
use tollbridge_netem::{ActionKind, Scenario};
use tollbridge_node::publisher::{ChunkSource, PublishError, Schedule, start_encoder};
use tollbridge_node::{Node, PublicConfig, PublicListener};
use tollbridge_proto::{CHUNK_DURATION, PeerConfig};

use crate::emulator::EmulatedSocket;
use crate::swarm::{Observation, Output, StreamSettings, Supervisor, SwarmConfig, SwarmError};

const SCENARIO_TEXT: &str = include_str!("demo.toml");
const VIEWERS_PER_CORE: usize = 12;
const MIN_VIEWER_COUNT: usize = 24;

/// A page that the demo serves.
#[derive(Debug, Clone)]
pub enum DemoPage {
    /// The HTTP interface of the first origin, or of the first viewer of a link class.
    Peer {
        /// The peer's state at its start.
        peer: TimelineRow,
        /// The address of its dashboard or player.
        address: SocketAddr,
    },
    /// The address of the public listener whose `/watch` joins as a browser peer.
    Watch(SocketAddr),
}

/// Returns the built-in scenario, with an audience that fits this machine's cores.
pub fn build_scenario() -> Scenario {
    let mut scenario = Scenario::parse_text(SCENARIO_TEXT).expect("a test parses demo.toml");
    let viewer_count = (count_cores() * VIEWERS_PER_CORE).max(MIN_VIEWER_COUNT);
    scenario.viewers = scenario.viewers.min(viewer_count as u32);
    scenario
}

/// Runs `config` until its scenario ends or a signal interrupts it, and keeps no records.
///
/// `show_page` is called twice for the origins and once for each link class.
pub fn run_demo(
    config: SwarmConfig,
    mut show_page: impl FnMut(&DemoPage),
) -> Result<(), SwarmError> {
    let end_time = config.scenario.get_end_time();
    let mut supervisor = Supervisor::start(config)?;
    let mut first_peers = BTreeMap::new();
    while supervisor.get_time() < end_time && !supervisor.is_interrupted() {
        let mut observations = Vec::new();
        supervisor.run_step(&mut observations)?;
        for observation in observations {
            match observation {
                Observation::Action(action) if action.kind == ActionKind::Start => {
                    let is_origin = action.row.role == PeerRole::Origin;
                    first_peers.entry((is_origin, action.row.class.clone())).or_insert(action.row);
                }
                Observation::Output { peer, output: Output::Ready(address), .. } => {
                    if let Some(row) = first_peers.values().find(|row| row.peer == peer) {
                        show_page(&DemoPage::Peer { peer: row.clone(), address });
                    }
                }
                Observation::Output { output: Output::PublicListener(address), .. } => {
                    show_page(&DemoPage::Watch(address));
                }
                Observation::Action(_)
                | Observation::LayoutChange { .. }
                | Observation::PublisherExit { .. }
                | Observation::Output { .. } => {}
            }
        }
        for failure in supervisor.take_failures() {
            tracing::error!("{failure}");
        }
    }
    Ok(())
}

/// Starts to encode the file at `path` in a loop, or else the test picture.
pub(crate) fn start_video(
    path: Option<PathBuf>,
    codec: VideoCodec,
    stream: &StreamSettings,
    schedule: Schedule,
) -> Result<impl ChunkSource + use<>, PublishError> {
    let config = EncoderConfig {
        codec,
        loop_file: true,
        // The other half is for the peers and the browser.
        max_cores: Some(count_cores().div_ceil(2)),
        layer_kbps: stream.layer_kbps,
        keyframe_interval_chunks: (stream.keyframe_interval.as_micros()
            / CHUNK_DURATION.as_micros()) as u32,
        ..EncoderConfig::new(path.map_or(Source::TestPattern, Source::File))
    };
    start_encoder(config, schedule).map_err(|error| PublishError::Source(error.into()))
}

/// Creates an origin that this host's browsers can join, and returns its public listener's address.
pub(crate) fn create_public_origin(
    config: PeerConfig,
    mut socket: EmulatedSocket,
) -> io::Result<(Node<EmulatedSocket>, SocketAddr)> {
    let public_config = PublicConfig {
        sole_origin_address: Some(socket.open_loopback()?),
        // Every tab and every viewer is on this machine.
        has_sharing_consent: true,
        ..PublicConfig::new((Ipv4Addr::LOCALHOST, 0).into())
    };
    let mut node = Node::new(config, socket)?;
    let address = PublicListener::start(&mut node, public_config)?.get_address();
    Ok((node, address))
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

#[cfg(test)]
mod tests {
    use tollbridge_netem::{LinkId, LinkProfile};

    use super::*;

    #[test]
    fn smallest_audience_has_a_viewer_of_every_class() {
        let scenario = build_scenario();
        let links =
            (0..MIN_VIEWER_COUNT as u32).map(|index| LinkId(scenario.origins.count + index));
        let class_indices: Vec<_> =
            links.map(|link| LinkProfile::derive_for_link(&scenario, link).class_index).collect();
        assert!((0..scenario.classes.len()).all(|index| class_indices.contains(&Some(index))));
    }
}

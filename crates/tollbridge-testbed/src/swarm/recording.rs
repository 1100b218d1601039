//! Turns one host's observations into run records.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use procfs::{CpuTime, CurrentSI, KernelStats};
use sha2::{Digest, Sha256};
use tollbridge_netem::records::{
    HostRow, HostStallRow, LayerDigest, LayoutRow, OriginLoadRow, PeerRole, PeerState,
    PlayerRecorder, ProcessUsage, PublishedRow, RunRecords, Runner, StatusSampler, TimelineRow,
    TrafficRow,
};
use tollbridge_netem::{LinkId, Scenario};
use tollbridge_proto::stream::{Layout, get_chunk_at};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT};

use super::config::StreamSettings;
use super::reader::{ChunkLine, Output};
use super::{Observation, SwarmConfig, SwarmError};
use crate::emulator::EmulatorHealth;

const HOST_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// One host's last second. It displays as one line.
#[derive(Debug, Clone)]
pub struct Progress {
    /// The host's health, and the time.
    pub host: HostRow,
    /// Viewers that have started and not stopped.
    pub viewer_count: usize,
    /// Lines of the player interfaces by their number of layers; index 0 counts the skips.
    pub layer_counts: [u64; LAYER_COUNT + 1],
    /// The highest CPU share of the event loop of an origin on this host.
    pub origin_cpu_share: Option<f32>,
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line_count = self.layer_counts.iter().sum::<u64>().max(1);
        let [skips, layers @ ..] = self.layer_counts.map(|count| count * 100 / line_count);
        let HostRow { time_s, cpu_share, lateness_p99_ms, socket_drop_count, .. } = self.host;
        write!(
            formatter,
            "{time_s:5.0} s  {:5} viewers  layers 1-5 {layers:3?} %  skips {skips:3} %  \
             CPU {:3.0} %  lateness p99 {lateness_p99_ms:2} ms  drops {socket_drop_count}",
            self.viewer_count,
            cpu_share * 100.0,
        )?;
        self.origin_cpu_share
            .map_or(Ok(()), |share| write!(formatter, "  origin {:3.0} %", share * 100.0))
    }
}

#[derive(Debug)]
struct PeerRecording {
    sampler: StatusSampler,
    /// `None` for an origin.
    player: Option<PlayerRecorder>,
    stop_s: Option<f64>,
}

/// The records of one host while its run lasts.
#[derive(Debug)]
pub struct Recording {
    records: RunRecords,
    scenario: Scenario,
    stream: StreamSettings,
    /// Each layout by its first chunk. Only the publisher's host learns of those after chunk 0.
    layouts: BTreeMap<u32, Layout>,
    host_index: u32,
    runs_publisher: bool,
    peers: BTreeMap<u32, PeerRecording>,
    next_host_sample: Instant,
    /// The totals at the previous host sample.
    cpu_time: CpuTime,
    /// The sums since the previous host sample.
    health: EmulatorHealth,
    origin_cpu_share: Option<f32>,
    layer_counts: [u64; LAYER_COUNT + 1],
}

impl Recording {
    pub fn new(config: &SwarmConfig) -> Result<Self, SwarmError> {
        let mut run = config.scenario.build_run_info(Runner::Swarm, config.hosts.addresses.len());
        run.start_unix_ms = Some(config.hosts.start_time.as_millis());
        let stream = StreamSettings::new(&config.scenario);
        let publisher_host_index =
            config.build_directory()?.placement.get_host_index(LinkId::PUBLISHER);
        Ok(Self {
            records: RunRecords::new(run),
            layouts: BTreeMap::from([(0, stream.build_layout()?)]),
            scenario: config.scenario.clone(),
            stream,
            host_index: config.hosts.own_index,
            runs_publisher: publisher_host_index == config.hosts.own_index,
            peers: BTreeMap::new(),
            next_host_sample: Instant::ZERO + HOST_SAMPLE_INTERVAL,
            cpu_time: KernelStats::current()?.total,
            health: EmulatorHealth::default(),
            origin_cpu_share: None,
            layer_counts: Default::default(),
        })
    }

    pub fn record_observation(&mut self, observation: Observation) {
        match observation {
            Observation::Action(action) => self.record_change(action.row),
            Observation::LayoutChange { first_chunk, layout } => {
                self.record_layout(first_chunk, layout);
            }
            // The standby has the layout of chunk 0.
            Observation::PublisherExit { time } if self.layouts.len() > 1 => {
                self.record_layout(self.get_chunk_at(time) + 1, self.layouts[&0]);
            }
            Observation::PublisherExit { .. } => {}
            Observation::Output { peer, time, output } => {
                self.record_output(peer, self.convert_to_seconds(time), output);
            }
        }
    }

    /// Records and returns the host's health, if a second has passed since the previous time.
    pub fn sample_host(&mut self, now: Instant) -> Result<Option<Progress>, SwarmError> {
        if now < self.next_host_sample {
            return Ok(None);
        }
        while self.next_host_sample <= now {
            self.next_host_sample += HOST_SAMPLE_INTERVAL;
        }
        let previous_cpu_time =
            std::mem::replace(&mut self.cpu_time, KernelStats::current()?.total);
        let EmulatorHealth { lateness_ms, dropped_packet_count } = std::mem::take(&mut self.health);
        let get_lateness_ms = |percent| lateness_ms.get_percentile(percent).unwrap_or(0) as f32;
        let host = HostRow {
            time_s: self.convert_to_seconds(now),
            host: self.host_index,
            cpu_share: compute_busy_share(&previous_cpu_time, &self.cpu_time),
            lateness_p99_ms: get_lateness_ms(99.0),
            lateness_max_ms: get_lateness_ms(100.0),
            packet_count: lateness_ms.get_sample_count(),
            socket_drop_count: dropped_packet_count,
        };
        self.records.hosts.push(host);
        let is_present = |peer: &&PeerRecording| peer.player.is_some() && peer.stop_s.is_none();
        let viewer_count = self.peers.values().filter(is_present).count();
        let layer_counts = std::mem::take(&mut self.layer_counts);
        let origin_cpu_share = self.origin_cpu_share.take();
        Ok(Some(Progress { host, viewer_count, layer_counts, origin_cpu_share }))
    }

    /// Returns whether any peer has run long enough to deliver a status sample.
    pub fn has_samples(&self) -> bool {
        !self.records.status.samples.is_empty()
    }

    /// Records a freeze of this host for each of its viewers.
    pub fn record_stall(&mut self, stall: Range<Instant>) {
        let [start_s, end_s] = [stall.start, stall.end].map(|time| self.convert_to_seconds(time));
        let viewers = self.peers.iter().filter(|(_, peer)| peer.player.is_some());
        let rows = viewers.map(|(&peer, _)| HostStallRow { peer, start_s, end_s });
        self.records.host_stalls.extend(rows);
    }

    /// Records the ascending `suspensions` of the runner, in which it read no line and applied no action.
    /// With `has_suspended_start`, the first one precedes the actions of time 0.
    pub fn record_suspensions(
        &mut self,
        suspensions: &[Range<Instant>],
        has_suspended_start: bool,
    ) {
        suspensions.iter().for_each(|suspension| self.record_stall(suspension.clone()));
        let suspensions_s: Vec<_> = (suspensions.iter())
            .map(|period| {
                self.convert_to_seconds(period.start)..self.convert_to_seconds(period.end)
            })
            .collect();
        let duration_s = self.records.run.duration_s;
        let start_delay = suspensions_s.first().filter(|_| has_suspended_start);
        let delay_action = |time_s: &mut f64| {
            let is_pending = |period: &&Range<f64>| period.start < *time_s && *time_s < period.end;
            let start_delay = start_delay.filter(|period| *time_s < period.end);
            if let Some(period) = start_delay.or_else(|| suspensions_s.iter().find(is_pending)) {
                *time_s = period.end.min(duration_s).max(*time_s);
            }
        };
        self.records.timeline.iter_mut().for_each(|row| delay_action(&mut row.time_s));
        for peer in self.peers.values_mut() {
            peer.stop_s.iter_mut().for_each(delay_action);
            if let Some(player) = &mut peer.player {
                player.exclude_reader_suspensions(&suspensions_s);
            }
        }
    }

    /// Returns the records of a run that ended at `end_time`, and was observed until `now`.
    pub fn finish(
        mut self,
        end_time: Instant,
        now: Instant,
        traffic: Vec<TrafficRow>,
    ) -> RunRecords {
        let duration_s =
            self.records.run.duration_s.min(self.convert_to_seconds(end_time).max(0.0));
        self.records.run.duration_s = duration_s;
        self.records.traffic = traffic;
        if self.runs_publisher {
            let last_chunk = self.get_chunk_at(now);
            self.records.published = (0..=last_chunk).map(|n| self.digest_chunk(n)).collect();
        }
        for peer in self.peers.into_values() {
            self.records.counters.push(peer.sampler.get_counters());
            if let Some(player) = peer.player {
                self.records.add_player(player.finish(peer.stop_s.unwrap_or(duration_s)));
            }
        }
        self.records
    }

    fn record_layout(&mut self, first_chunk: u32, layout: Layout) {
        self.layouts.insert(first_chunk, layout);
        let layer_kbps = self.scenario.compute_published_kbps(layout.get_cumulative_kbps());
        self.records.layouts.push(LayoutRow::new(first_chunk, layer_kbps));
    }

    fn record_change(&mut self, row: TimelineRow) {
        let peer = self.peers.entry(row.peer).or_insert_with(|| PeerRecording {
            sampler: StatusSampler::new(&row),
            player: (row.role == PeerRole::Viewer)
                .then(|| PlayerRecorder::new(&self.records.run, row.peer)),
            stop_s: None,
        });
        peer.sampler.handle_change(&row);
        peer.stop_s = (row.state == PeerState::Stopped).then_some(row.time_s);
        self.records.timeline.push(row);
    }

    fn record_output(&mut self, number: u32, now_s: f64, output: Output) {
        let Some(peer) = self.peers.get_mut(&number) else { return };
        match (output, &mut peer.player) {
            (Output::Sample(sample), _) => {
                let usage = ProcessUsage { cpu_s: sample.cpu_s, memory_kib: sample.memory_kib };
                let series = &mut self.records.status;
                peer.sampler.record_status(series, now_s, &sample.status, Some(usage));
                self.health.lateness_ms += &sample.health.lateness_ms;
                self.health.dropped_packet_count += sample.health.dropped_packet_count;
                if let Some(row) = sample.origin_load {
                    let share = self.origin_cpu_share.get_or_insert_default();
                    *share = share.max(row.loop_cpu_share);
                    self.records.origin_loads.push(OriginLoadRow {
                        time_s: now_s,
                        peer: number,
                        ..row
                    });
                }
            }
            (
                Output::Chunk(ChunkLine::Played { chunk, layers, base_received_ms }),
                Some(player),
            ) => {
                player.record_played(now_s, chunk, &layers, base_received_ms / 1e3);
                self.layer_counts[layers.len().min(LAYER_COUNT)] += 1;
            }
            (Output::Chunk(ChunkLine::Skipped { chunk, .. }), Some(player)) => {
                player.record_skip(chunk);
                self.layer_counts[0] += 1;
            }
            (
                Output::Chunk(_)
                | Output::Ready(_)
                | Output::PublicListener(_)
                | Output::LayoutChange(_)
                | Output::Invalid(_)
                | Output::Closed,
                _,
            ) => {}
        }
    }

    /// Regenerates `chunk` from the seed, so that only its layer rates come from the publisher.
    fn digest_chunk(&self, chunk: u32) -> PublishedRow {
        let (_, layout) = self.layouts.range(..=chunk).next_back().expect("chunk 0 has a layout");
        let payloads = self.stream.build_source().generate_payloads(chunk, layout);
        let digests = payloads.map(|bytes| LayerDigest::from_sha256(&Sha256::digest(bytes).into()));
        PublishedRow { chunk, digests: digests.into() }
    }

    fn convert_to_seconds(&self, time: Instant) -> f64 {
        self.records.run.get_clock().convert_to_seconds(time)
    }

    fn get_chunk_at(&self, time: Instant) -> u32 {
        get_chunk_at(time - self.records.run.get_clock().get_first_chunk_instant())
    }
}

/// Time that a hypervisor withheld counts as busy: the peers could not use it.
fn compute_busy_share(earlier: &CpuTime, later: &CpuTime) -> f32 {
    let get_idle_ticks = |time: &CpuTime| time.idle + time.iowait.unwrap_or(0);
    let get_busy_ticks = |time: &CpuTime| {
        let other_ticks: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
        time.user + time.nice + time.system + other_ticks
    };
    let busy_ticks = get_busy_ticks(later).saturating_sub(get_busy_ticks(earlier));
    let idle_ticks = get_idle_ticks(later).saturating_sub(get_idle_ticks(earlier));
    (busy_ticks * 1_000 / (busy_ticks + idle_ticks).max(1)) as f32 / 1e3
}

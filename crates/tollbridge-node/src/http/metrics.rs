//! Prometheus metrics, in base units.

use axum::Extension;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use prometheus::{Counter, Gauge, Opts, Registry, Result, TextEncoder};
use tollbridge_media::{FeedFault, IngestStatus};
use tollbridge_proto::{Counters, Load, Role, Status};

use super::control::{check_health, get_role_name};
use crate::NodeHandle;
use crate::monitor::{MonitorReceiver, Overview, ServerState};

pub(super) async fn get_metrics(
    State(node): State<NodeHandle>,
    Extension(monitor): Extension<MonitorReceiver>,
) -> Response {
    let status = node.get_status().await;
    let is_healthy = check_health(node.get_role(), &status, None).is_ok();
    let (ingest, overview) = (node.get_ingest_status(), monitor.borrow().get_overview().clone());
    let listener_bytes =
        [node.get_http_status(), node.get_hls_status()].map(|own| own.sent_byte_count);
    match format_metrics(
        node.get_role(),
        &status,
        ingest.as_ref(),
        &overview,
        (is_healthy, listener_bytes),
    ) {
        Ok(text) => ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

fn format_metrics(
    role: Role,
    status: &Status,
    ingest: Option<&IngestStatus>,
    overview: &Overview,
    (is_healthy, listener_bytes): (bool, [u64; 2]),
) -> Result<String> {
    let metrics = Metrics(Registry::new_custom(Some("tollbridge".into()), None)?);
    let labels = [("role", get_role_name(role)), ("version", env!("CARGO_PKG_VERSION"))];
    metrics.add_sample("build_info", "The node's role and version.", &labels, 1.0)?;
    metrics.add_sample("healthy", "1 while /health succeeds.", &[], is_healthy.into())?;
    add_stream_metrics(&metrics, status)?;
    add_feed_metrics(&metrics, status)?;
    add_link_metrics(&metrics, status)?;
    add_counters(&metrics, &status.counters)?;
    add_http_metrics(&metrics, role, status, listener_bytes)?;
    add_load_metrics(&metrics, &status.load)?;
    let help = "The number of the newest signed update that the node holds, or 0.";
    metrics.add_sample("update_number", help, &[], status.update_number as f64)?;
    if let Some(factor) = status.throttle_factor {
        let help = "The factor by which the origin's load lengthens its viewers' intervals.";
        metrics.add_sample("throttle_factor", help, &[], factor.into())?;
    }
    ingest.map_or(Ok(()), |ingest| add_ingest_metrics(&metrics, ingest))?;
    if !matches!(role, Role::Viewer | Role::Relay) {
        add_audience_metrics(&metrics, status)?;
        add_overview_metrics(&metrics, overview)?;
    }
    TextEncoder::new().encode_to_string(&metrics.0.gather())
}

/// `listener_bytes` are those below `/media/` and `/hls/`.
fn add_http_metrics(
    metrics: &Metrics,
    role: Role,
    status: &Status,
    listener_bytes: [u64; 2],
) -> Result<()> {
    let http = status.counters.http;
    if role == Role::Origin {
        let help = "Bytes of media that the public listener has sent to caches and viewers.";
        for (route, byte_count) in ["media", "hls"].into_iter().zip(listener_bytes) {
            metrics.add_sample(
                "listener_sent_bytes_total",
                help,
                &[("route", route)],
                byte_count as f64,
            )?;
        }
    } else if role == Role::Viewer {
        for (source, byte_count) in [("cdn", http.cdn_bytes), ("origin", http.origin_bytes)] {
            let (help, labels) = ("Bytes of HTTP bodies received.", [("source", source)]);
            metrics.add_sample("http_received_bytes_total", help, &labels, byte_count as f64)?;
        }
        let help = "HTTP requests that failed, timed out, or had a wrong answer.";
        metrics.add_sample("http_failures_total", help, &[], http.failure_count as f64)?;
    }
    Ok(())
}

fn add_stream_metrics(metrics: &Metrics, status: &Status) -> Result<()> {
    if let Some(age_ms) = status.base_age_ms {
        let help = "Time since the newest base segment arrived.";
        metrics.add_sample("base_age_seconds", help, &[], age_ms as f64 / 1e3)?;
    }
    for (layer, kbps) in status.layer_kbps.into_iter().enumerate() {
        metrics.add_sample(
            "layer_rate_bytes_per_second",
            "Cumulative payload rate up to each layer.",
            &[("layer", &layer.to_string())],
            convert_rate(kbps.into()),
        )?;
    }
    for (name, help, count) in [
        ("played_layers", "Layers in the last reported chunk.", status.played_layer_count),
        ("target_layers", "Layers that are received.", status.target_layer_count),
        ("neighbours", "Open sessions.", status.neighbour_count),
        ("children", "Stripe subscriptions that this node serves.", status.child_count),
    ] {
        metrics.add_sample(name, help, &[], count as f64)?;
    }
    Ok(())
}

#[rustfmt::skip]
fn add_feed_metrics(metrics: &Metrics, status: &Status) -> Result<()> {
    metrics.add_sample("phase", "1 for the node's phase.", &[("phase", &format_label(status.phase))], 1.0)?;
    let Some(feed) = status.feed else { return Ok(()) };
    [
        ("feed_epoch", "The live epoch, or 0.", feed.epoch.unwrap_or(0) as f64),
        ("feed_takeovers_total", "Takeovers by this publisher, or changes of epoch at this origin.", feed.takeover_count as f64),
        ("feed_layers", "Layers that the publisher's uplink delivers.", feed.delivered_layer_count as f64),
        ("feed_priority", "The publisher's priority.", feed.priority.into()),
    ]
    .into_iter()
    .try_for_each(|(name, help, value)| metrics.add_sample(name, help, &[], value))
}

#[rustfmt::skip]
fn add_link_metrics(metrics: &Metrics, status: &Status) -> Result<()> {
    [
        ("uplink_estimate_bytes_per_second", "Measured uplink.", convert_rate(status.uplink_estimate_kbps)),
        ("downlink_estimate_bytes_per_second", "Measured downlink.", convert_rate(status.downlink_estimate_kbps)),
        ("uplink_budget_bytes_per_second", "Uplink that may be granted.", convert_rate(status.budget_kbps)),
        ("uplink_granted_bytes_per_second", "Uplink that children hold.", convert_rate(status.granted_kbps)),
        ("uplink_queue_seconds", "Queueing delay on the uplink.", status.uplink_queue_ms as f64 / 1e3),
        ("uplink_price", "The advertised uplink price.", status.price.into()),
        ("backlog_bytes", "Media that waits in the pacer.", status.backlog_bytes as f64),
    ]
    .into_iter()
    .try_for_each(|(name, help, value)| metrics.add_sample(name, help, &[], value))
}

#[rustfmt::skip]
fn add_counters(metrics: &Metrics, counters: &Counters) -> Result<()> {
    let sent = counters.sent;
    for (kind, bytes) in [("media", sent.media), ("repair", sent.repair), ("control", sent.control), ("probe", sent.probe)] {
        metrics.add_sample("sent_bytes_total", "IP bytes sent.", &[("kind", kind)], bytes as f64)?;
    }
    [
        ("received_bytes_total", "IP bytes received in valid sessions.", counters.received_bytes),
        ("dropped_datagrams_total", "Malformed, unauthenticated or replayed datagrams.", counters.dropped_datagram_count),
        ("corrupt_segments_total", "Segments that failed verification.", counters.corrupt_segment_count),
        ("unused_blocks_total", "Duplicate or late blocks.", counters.unused_block_count),
        ("parent_changes_total", "Moves of a stripe to another parent.", counters.parent_change_count),
        ("bids_total", "Bids sent.", counters.bid_count),
        ("refused_bids_total", "Bids that were refused.", counters.refused_bid_count),
        ("revoked_children_total", "Subscriptions preempted or shed.", counters.revoked_child_count),
        ("played_chunks_total", "Chunks played.", counters.played_chunk_count),
        ("skipped_chunks_total", "Chunks skipped.", counters.skipped_chunk_count),
    ]
    .into_iter()
    .try_for_each(|(name, help, count)| metrics.add_sample(name, help, &[], count as f64))
}

#[rustfmt::skip]
fn add_load_metrics(metrics: &Metrics, load: &Load) -> Result<()> {
    [
        ("loop_busy_seconds_total", "Time in which the event loop was not waiting for work.", load.loop_busy_us as f64 / 1e6),
        ("shards", "Threads that serve WebRTC connections.", load.shard_count.into()),
        ("shard_busy_seconds_total", "The sum of the shards' busy time.", load.shard_busy_us as f64 / 1e6),
        ("workers", "Threads that run key exchanges.", load.worker_count.into()),
        ("worker_busy_seconds_total", "The sum of the workers' busy time.", load.worker_busy_us as f64 / 1e6),
        ("shed_datagrams_total", "Datagrams dropped because the event loop was behind.", load.shed_datagram_count as f64),
        ("key_exchanges_total", "Initiations that got a key exchange.", load.handshakes.key_exchange_count as f64),
        ("refused_handshakes_total", "Initiations and probes that were told to return later.", load.handshakes.refused_count as f64),
    ]
    .into_iter()
    .try_for_each(|(name, help, value)| metrics.add_sample(name, help, &[], value))
}

#[rustfmt::skip]
fn add_ingest_metrics(metrics: &Metrics, ingest: &IngestStatus) -> Result<()> {
    let program = ingest.program.map(|number| number.to_string());
    let labels = [("container", &ingest.container), ("program", &program), ("video", &ingest.video), ("audio", &ingest.audio)];
    let labels = labels.map(|(key, value)| (key, value.as_deref().unwrap_or_default()));
    metrics.add_sample("ingest_info", "The format of the publisher's input.", &labels, 1.0)?;
    if let Some(level) = ingest.audio_level_dbfs {
        metrics.add_sample("ingest_audio_level_dbfs", "Peak of the sound in the last second.", &[], level)?;
    }
    for (cause, count) in [("input", ingest.missing_picture_count), ("encoder", ingest.late_picture_count), ("rate", ingest.rate_limited_picture_count)] {
        metrics.add_sample("encoder_repeated_pictures_total", "Pictures that repeat the previous one.", &[("cause", cause)], count as f64)?;
    }
    let is_audio_missing = matches!(ingest.fault, Some(FeedFault::SoundLost | FeedFault::SoundSilent));
    [
        ("ingest_rate_bytes_per_second", "Measured rate of the input.", convert_rate(ingest.rate_kbps)),
        ("ingest_received_bytes_total", "Bytes of input.", ingest.received_byte_count as f64),
        ("ingest_lost_packets_total", "Missing or corrupt packets of the playing tracks.", ingest.lost_packet_count as f64),
        ("ingest_video_errors_total", "Video frames with a decode error.", ingest.video_error_count as f64),
        ("ingest_audio_errors_total", "Audio frames with a decode error.", ingest.audio_error_count as f64),
        ("ingest_restarts_total", "Restarts of the ingest process.", ingest.restart_count as f64),
        ("ingest_audio_missing", "1 while the input has lost its sound.", is_audio_missing.into()),
        ("ingest_delay_seconds", "Time from the arrival of a chunk's last picture to its publication.", f64::from(ingest.delay_ms) / 1e3),
        ("encoder_height_pixels", "Height of the top layer.", ingest.output_height.into()),
        ("encoder_frames_per_second", "Frame rate of the top layer.", ingest.output_frame_rate.into()),
        ("encoder_reduced", "1 while the output is reduced for lack of CPU time.", ingest.is_output_reduced.into()),
        ("encoder_load_ratio", "Encoding time divided by media time.", ingest.encoder_load),
        ("ingest_damaged", "1 while loss or decode errors recur.", (ingest.fault == Some(FeedFault::Damaged)).into()),
    ]
    .into_iter()
    .try_for_each(|(name, help, value)| metrics.add_sample(name, help, &[], value))
}

fn add_audience_metrics(metrics: &Metrics, status: &Status) -> Result<()> {
    let audience = &status.audience;
    for (layer_count, viewer_count) in audience.layer_counts.into_iter().enumerate() {
        let help = "Viewers by the number of layers that they play; 0 is no picture.";
        let labels = [("layers", &*layer_count.to_string())];
        metrics.add_sample("audience_viewers", help, &labels, viewer_count.into())?;
    }
    #[rustfmt::skip]
    let totals = [
        ("audience_recent_skips", "Chunks that viewers skipped in the last 10 s.", audience.recent_skip_count.into()),
        ("audience_origins", "Origins that the audience metrics cover.", audience.origin_count.into()),
        ("audience_missing_origins", "Origins that the audience metrics lack, with their viewers.", audience.missing_origin_count.into()),
        ("audience_sampling_interval", "The audience metrics are estimates from one viewer in this many.", audience.sampling_interval.max(1).into()),
        ("audience_origin_sent_bytes_per_second", "Measured rate of all that origins send.", convert_rate(audience.origin_sent_kbps)),
    ];
    for (name, help, value) in totals {
        metrics.add_sample(name, help, &[], value)?;
    }
    #[rustfmt::skip]
    let uplinks = [
        ("viewers", audience.viewer_budget_kbps, audience.viewer_granted_kbps, audience.viewer_media_kbps),
        ("origins", audience.origin_budget_kbps, audience.origin_granted_kbps, audience.origin_media_kbps),
    ];
    for (peers, budget_kbps, granted_kbps, media_kbps) in uplinks {
        for (name, help, kbps) in [
            ("audience_budget_bytes_per_second", "Uplink that all peers may grant.", budget_kbps),
            ("audience_granted_bytes_per_second", "Uplink that all peers grant.", granted_kbps),
            ("audience_media_bytes_per_second", "Measured rate of media and repairs.", media_kbps),
        ] {
            metrics.add_sample(name, help, &[("peers", peers)], convert_rate(kbps))?;
        }
    }
    Ok(())
}

#[rustfmt::skip]
fn add_overview_metrics(metrics: &Metrics, overview: &Overview) -> Result<()> {
    let help = "Identifies the latest end that this origin knows, also after its restart, or 0.";
    metrics.add_sample("end_number", help, &[], overview.end_number as f64)?;
    for (role, servers) in [("origin", &overview.origins), ("publisher", &overview.publishers)] {
        for state in [ServerState::Up, ServerState::Down, ServerState::Unknown] {
            let count = servers.iter().filter(|server| server.state == state).count();
            metrics.add_sample("servers", "Origins and publishers by state.", &[("role", role), ("state", &format_label(state))], count as f64)?;
        }
    }
    metrics.add_sample("relays", "Relay servers that report to an origin.", &[], overview.relay_count as f64)?;
    for relay in &overview.relays {
        let (labels, load) = ([("relay", &*relay.address.to_string()), ("credential", &*relay.credential_id)], relay.load);
        for (name, help, value) in [
            ("relay_budget_bytes_per_second", "Uplink that a relay server may grant.", convert_rate(load.budget_kbps.into())),
            ("relay_granted_bytes_per_second", "Uplink that a relay server's children hold.", convert_rate(load.granted_kbps.into())),
            ("relay_viewers", "Viewers that a relay server supplies.", load.viewer_count.into()),
            ("relay_expiry_timestamp_seconds", "When a relay server's credential expires.", relay.expiry_s as f64),
        ] {
            metrics.add_sample(name, help, &labels, value)?;
        }
    }
    for alarm in overview.alarms.iter().map(|incident| &incident.alarm) {
        let labels = [("kind", &*format_label(alarm.kind)), ("severity", &*format_label(alarm.severity)), ("server", &*alarm.server)];
        metrics.add_sample("alarm", "1 for each alarm of the dashboard.", &labels, 1.0)?;
    }
    let viewers = overview.viewers;
    for (transport, count) in [("udp", viewers.native), ("webrtc", viewers.webrtc), ("http", viewers.http), ("hls", viewers.hls)] {
        metrics.add_sample("audience_clients", "Viewers by their transport to an origin.", &[("transport", transport)], count as f64)?;
    }
    metrics.add_sample("audience_unserved_viewers", "Viewers that find no parent for the base layer.", &[], viewers.unserved as f64)
}

/// Returns the JSON name of a unit `variant`.
fn format_label(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}

/// Converts kbit/s to bytes per second.
fn convert_rate(kbps: u64) -> f64 {
    kbps as f64 * 125.0
}

/// The samples of one scrape.
struct Metrics(Registry);

impl Metrics {
    /// Adds a gauge or, if `name` ends in `_total`, a counter.
    fn add_sample(
        &self,
        name: &str,
        help: &str,
        labels: &[(&str, &str)],
        value: f64,
    ) -> Result<()> {
        let options = (labels.iter())
            .fold(Opts::new(name, help), |options, &(key, text)| options.const_label(key, text));
        if name.ends_with("_total") {
            let counter = Counter::with_opts(options)?;
            counter.inc_by(value);
            self.0.register(Box::new(counter))
        } else {
            let gauge = Gauge::with_opts(options)?;
            gauge.set(value);
            self.0.register(Box::new(gauge))
        }
    }
}

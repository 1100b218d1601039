//! The task that exchanges reports with the other servers, and updates the monitor.

use std::collections::VecDeque;
use std::io;

use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tollbridge_proto::audience::ViewerCounts;
use tollbridge_proto::session::PublicKey;
use tollbridge_proto::{Bitrate, Duration, Instant, Phase, Role, Status};

use super::Monitor;
use super::report::{ServerId, ServerReport};
use super::server_table::ServerTable;
use crate::files::Descriptor;
use crate::http::check_health;
use crate::{NodeHandle, NodeStopped, read_clock, read_unix_time};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The time for one payload to leave a session's outbox, which holds no second one.
const PAYLOAD_INTERVAL: Duration = Duration::from_millis(20);
/// The rate of HLS covers 10 s, because its clients fetch whole segments.
const RATE_SAMPLE_COUNT: usize = 21;

pub(crate) type MonitorReceiver = watch::Receiver<Monitor>;

/// The names that the dashboard and the metrics show.
#[derive(Debug, Default)]
pub struct ServerNames {
    /// This publisher's name. The default is the host name and the HTTP port.
    pub publisher: Option<String>,
    /// The name of each origin's key. The default is its IP address and port.
    pub origins: Vec<(PublicKey, String)>,
}

impl ServerNames {
    /// Names each origin by its address in `descriptor`.
    pub fn new(descriptor: &Descriptor, publisher: Option<String>) -> Self {
        let origins = (descriptor.origins.iter())
            .map(|origin| (PublicKey(origin.key.0), origin.address.to_string()));
        Self { publisher, origins: origins.collect() }
    }
}

/// Starts the task in the current runtime, unless `node` is a viewer.
pub(crate) fn start_monitor(
    node: &NodeHandle,
    names: ServerNames,
    http_port: u16,
) -> io::Result<MonitorReceiver> {
    let (sender, receiver) = watch::channel(Monitor::default());
    if !matches!(node.get_role(), Role::Viewer | Role::Relay) {
        let name = names.publisher.unwrap_or_else(|| {
            format!("{}:{http_port}", rustix::system::uname().nodename().to_string_lossy())
        });
        let publisher_id = ServerId::Publisher { name, run_id: getrandom::u64()? };
        tokio::spawn(exchange_reports(node.clone(), publisher_id, names.origins, sender));
    }
    Ok(receiver)
}

async fn exchange_reports(
    node: NodeHandle,
    publisher_id: ServerId,
    mut origin_names: Vec<(PublicKey, String)>,
    monitor: watch::Sender<Monitor>,
) -> Result<(), NodeStopped> {
    if let ServerId::Publisher { name, .. } = publisher_id.clone() {
        node.access_peer(move |peer, _| peer.set_publisher_name(&name)).await?;
    }
    let key = node.get_public_keys().session_key;
    let origins = node.access_peer(|peer, _| peer.get_origins().to_vec()).await?;
    origin_names.extend(origins.iter().map(|o| (o.key, o.locator.get_address().to_string())));
    let is_origin = node.get_role() == Role::Origin;
    let own_id = if is_origin { ServerId::Origin(key) } else { publisher_id };
    let mut builder = ReportBuilder { started_at: read_clock(), byte_samples: VecDeque::new() };
    let mut table = ServerTable::new(builder.started_at, own_id, origin_names);
    let mut ticks = interval(REPORT_INTERVAL.into());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut update_number = node.get_update_number();
    loop {
        ticks.tick().await;
        let (update, status, viewer_counts, payloads, end_numbers) = node
            .access_peer(|peer, now| {
                (
                    peer.get_update().cloned(),
                    peer.get_status(now),
                    peer.count_viewers(now),
                    peer.take_server_reports(),
                    peer.get_end_numbers(),
                )
            })
            .await?;
        let (now, unix_ms) = (read_clock(), read_unix_time().as_millis());
        if let Some(update) = update.as_ref().map(|update| update.get_content())
            && std::mem::replace(&mut update_number, update.number) < update.number
        {
            let names = update.origins.iter().map(|origin| (origin.key, origin.address.clone()));
            table.set_origins(now, names.collect());
        }
        table.set_end_numbers(end_numbers);
        for (arrival, payload) in payloads {
            table.handle_payload(arrival, &payload);
        }
        table.set_own_report(now, builder.build_report(now, &node, &status, viewer_counts));
        table.remove_stale_publishers(now, status.phase == Phase::Ended);
        monitor.send_modify(|monitor| {
            monitor.update_overview(now, unix_ms, &status, &table);
            monitor.overview.end_number = if is_origin { end_numbers.latest } else { 0 };
        });
        for payload in table.build_payloads(now) {
            node.send_server_reports(payload).await?;
            sleep(PAYLOAD_INTERVAL.into()).await;
        }
    }
}

struct ReportBuilder {
    started_at: Instant,
    /// Recent readings of the bytes that HLS and HTTP have sent.
    byte_samples: VecDeque<(Instant, [u64; 2])>,
}

impl ReportBuilder {
    fn build_report(
        &mut self,
        now: Instant,
        node: &NodeHandle,
        status: &Status,
        viewer_counts: ViewerCounts,
    ) -> ServerReport {
        let (hls, ingest) = (node.get_hls_status(), node.get_ingest_status());
        let http = node.get_http_status();
        let byte_counts = [hls.sent_byte_count, http.sent_byte_count];
        self.byte_samples.push_front((now, byte_counts));
        self.byte_samples.truncate(RATE_SAMPLE_COUNT);
        let (sampled_at, earlier_counts) = self.byte_samples[self.byte_samples.len() - 1];
        let [hls_rate, http_rate] = [0, 1].map(|index| {
            let byte_count = byte_counts[index].saturating_sub(earlier_counts[index]);
            Bitrate::from_transfer(byte_count, (now - sampled_at).max(REPORT_INTERVAL))
        });
        ServerReport {
            uptime_ms: (now - self.started_at).as_millis(),
            phase: status.phase,
            health_error: check_health(
                node.get_role(),
                status,
                ingest.as_ref().and_then(|i| i.fault),
            )
            .err(),
            priority: status.feed.map_or(0, |feed| feed.priority),
            budget_kbps: status.budget_kbps,
            granted_kbps: status.granted_kbps,
            viewer_counts,
            relay_count: status.relays.iter().filter(|relay| relay.is_primary).count() as u32,
            hls_viewer_count: hls.viewer_count,
            hls_kbps: hls_rate.as_kbps(),
            http_client_count: http.viewer_count,
            http_kbps: http_rate.as_kbps(),
            ingest,
        }
    }
}

//! The fixed allowance for headers and control traffic, on which fair shares are based.

use tollbridge_proto::LAYER_COUNT;

const WIRE_FACTOR: f64 = 1.10;
const CONTROL_KBPS: f64 = 20.0;

/// Returns the link rate that `payload_kbps` costs.
pub fn convert_to_link_kbps(payload_kbps: f64) -> f64 {
    payload_kbps * WIRE_FACTOR + CONTROL_KBPS
}

/// Returns the payload rate that `link_kbps` carries.
pub fn convert_to_payload_kbps(link_kbps: f64) -> f64 {
    (link_kbps - CONTROL_KBPS).max(0.0) / WIRE_FACTOR
}

/// Returns the number of layers that fit in `link_kbps`.
pub fn count_layers_within(layer_kbps: &[f64; LAYER_COUNT], link_kbps: f64) -> usize {
    layer_kbps.iter().filter(|&&kbps| convert_to_link_kbps(kbps) <= link_kbps).count()
}

//! The dashboard's data.

use axum::extract::Query;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use tollbridge_proto::Duration;

use crate::monitor::{HistoryBody, MonitorReceiver, Overview};
use crate::read_clock;

const MAX_OVERVIEW_AGE: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryQuery {
    seconds: Option<u64>,
}

pub(super) async fn get_overview(
    Extension(monitor): Extension<MonitorReceiver>,
) -> Result<Json<Overview>, (StatusCode, &'static str)> {
    let monitor = monitor.borrow();
    match monitor.get_age(read_clock()) <= MAX_OVERVIEW_AGE {
        true => Ok(Json(monitor.get_overview().clone())),
        false => Err((StatusCode::SERVICE_UNAVAILABLE, "the node's event loop does not answer\n")),
    }
}

pub(super) async fn get_history(
    Extension(monitor): Extension<MonitorReceiver>,
    Query(query): Query<HistoryQuery>,
) -> Json<HistoryBody> {
    Json(monitor.borrow().get_history(query.seconds))
}

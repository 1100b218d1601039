//! The web pages, embedded in the binary.

use axum::extract::State;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Redirect, Response};
use rust_embed::Embed;
use tollbridge_proto::Role;

use crate::NodeHandle;

macro_rules! embed_page {
    ($name:ident, $directory:tt) => {
        #[derive(Embed)]
        #[folder = $directory]
        #[include = "*.{html,js,css,svg}"]
        #[exclude = "*/*"]
        #[exclude = "*.config.js"]
        pub(crate) struct $name;
    };
}

embed_page!(PlayerPage, "../../web/player");
embed_page!(DashboardPage, "../../web/dashboard");

/// Serves the player page at a viewer, and the dashboard at an origin or the publisher.
pub(super) async fn get_asset(State(node): State<NodeHandle>, uri: Uri) -> Response {
    let name = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        name => name,
    };
    let file = match node.get_role() {
        Role::Viewer => PlayerPage::get(name),
        Role::Relay if name == "index.html" => {
            return Redirect::temporary("status").into_response();
        }
        Role::Relay => None,
        Role::Origin | Role::Publisher { .. } => match name.split_once('/') {
            Some(("dashboard", name)) => DashboardPage::get(name),
            // The dashboard imports the player's helpers.
            Some(("player", name)) if name.ends_with(".js") => PlayerPage::get(name),
            None if name == "index.html" => DashboardPage::get(name),
            _ => None,
        },
    };
    let Some(file) = file else {
        return (StatusCode::NOT_FOUND, "not found\n").into_response();
    };
    let content_type = format!("{}; charset=utf-8", file.metadata.mimetype());
    ([(header::CONTENT_TYPE, content_type)], file.data).into_response()
}

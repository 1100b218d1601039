//! The `/watch` and `/device-test` pages, and the files of the player and the browser peer, embedded in the binary.

use std::io::Read;
use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use brotli::CompressorReader;
use libdeflater::{CompressionLvl, Compressor};
use rust_embed::{Embed, EmbeddedFile};

use super::{FilePacer, HEAD_BYTES};
use crate::http::PlayerPage;

const MODULE_PATH: &str = "generated/viewer_bg.wasm";
const MISSING_MODULE_TEXT: &str = "this origin was built without the browser peer's WebAssembly \
    module; build it with `make build` to serve /watch\n";
/// The page connects to the other origins' listeners too.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; \
    worker-src 'self' blob:; connect-src *; media-src 'self' blob:; \
    img-src 'self' data:; object-src 'none'; base-uri 'none'; form-action 'none'";

/// For the scripts. The module is compressed by the build, at a quality that would block the listener.
const BROTLI_QUALITY: u32 = 6;
const BROTLI_WINDOW_BITS: u32 = 22;

type Compress = fn(&[u8]) -> Vec<u8>;

/// The content encodings, the preferred one first. Browsers accept Brotli only in a secure context.
const ENCODINGS: [(&str, Compress); 2] = [("br", compress_brotli), ("gzip", compress_gzip)];

#[derive(Embed)]
#[folder = "../../web/peer"]
#[include = "*.{br,css,html,js,wasm}"]
#[exclude = "test/*"]
struct PeerFiles;

pub(super) fn build_router(has_sharing_consent: bool) -> Router<Arc<FilePacer>> {
    let page = match PeerFiles::get(MODULE_PATH).and(PeerFiles::get("watch.html")) {
        Some(file) if has_sharing_consent => serve_file(grant_consent(file), "-granted", None),
        Some(file) => serve_file(file, "", None),
        None => {
            tracing::warn!("{}", MISSING_MODULE_TEXT.trim_end());
            get((StatusCode::NOT_IMPLEMENTED, MISSING_MODULE_TEXT))
        }
    };
    let test_page = PeerFiles::get("device-test.html").expect("the repository has this file");
    let router =
        Router::new().route("/watch", page).route("/device-test", serve_file(test_page, "", None));
    add_files::<PeerFiles>(add_files::<PlayerPage>(router, "player"), "peer")
}

/// The consent is part of the page, because a link or a frame of another site controls its URL.
fn grant_consent(page: EmbeddedFile) -> EmbeddedFile {
    let html = String::from_utf8_lossy(&page.data)
        .replace("<tollbridge-player ", "<tollbridge-player sharing-consent=\"granted\" ");
    EmbeddedFile { data: html.into_bytes().into(), ..page }
}

/// A browser remembers a failed module URL, so a page repeats its imports below `retry-N/`.
fn add_files<Files: Embed>(
    mut router: Router<Arc<FilePacer>>,
    directory: &str,
) -> Router<Arc<FilePacer>> {
    for name in Files::iter().filter(|name| !name.ends_with(".html") && !name.ends_with(".br")) {
        let Some(file) = Files::get(&name) else { continue };
        let route = serve_file(file, "", Files::get(&format!("{name}.br")));
        router = router
            .route(&format!("/{directory}/{name}"), route.clone())
            .route(&format!("/{directory}/retry-{{count}}/{name}"), route);
    }
    router
}

/// Returns the route of `file`, which is compressed once for each encoding, at its first request. `tag_suffix`
/// distinguishes the entity tag of a file that differs from the embedded one. `brotli_file` is its
/// compressed copy, if the build has made one.
fn serve_file(
    file: EmbeddedFile,
    tag_suffix: &str,
    brotli_file: Option<EmbeddedFile>,
) -> MethodRouter<Arc<FilePacer>> {
    let content_type = match file.metadata.mimetype() {
        text if text.starts_with("text/") => format!("{text}; charset=utf-8"),
        other => other.to_owned(),
    };
    let tag = format!("W/\"{}{tag_suffix}\"", hex::encode(&file.metadata.sha256_hash()[..16]));
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::ETAG, tag.clone()),
        // The module, its scripts and the origin must have one version, so a cache revalidates.
        (header::CACHE_CONTROL, "public, no-cache".into()),
        (header::VARY, "accept-encoding".into()),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.into()),
    ];
    let contents = Bytes::from_owner(file.data);
    let brotli_contents = brotli_file.map(|file| Bytes::from_owner(file.data));
    let encodings = Arc::new(ENCODINGS.map(|(name, compress)| {
        let contents = contents.clone();
        let built = brotli_contents.clone().filter(|_| name == "br");
        (name, LazyLock::new(move || built.unwrap_or_else(|| compress(&contents).into())))
    }));
    get(async move |State(pacer): State<Arc<FilePacer>>, request: HeaderMap| -> Response {
        pacer.wait_for_turn(HEAD_BYTES).await;
        if has_list_item(&request, header::IF_NONE_MATCH, &tag) {
            return (StatusCode::NOT_MODIFIED, headers).into_response();
        }
        let accepted = encodings
            .iter()
            .find(|(name, _)| has_list_item(&request, header::ACCEPT_ENCODING, name));
        let body = accepted.map_or(contents, |(_, compressed)| Bytes::clone(compressed));
        let encoding = accepted.map(|&(name, _)| [(header::CONTENT_ENCODING, name)]);
        let length = [(header::CONTENT_LENGTH, body.len())];
        (headers, encoding, length, pacer.pace_body(body)).into_response()
    })
}

fn compress_brotli(contents: &[u8]) -> Vec<u8> {
    let mut compressed = Vec::new();
    let mut encoder = CompressorReader::new(contents, 4_096, BROTLI_QUALITY, BROTLI_WINDOW_BITS);
    encoder.read_to_end(&mut compressed).expect("reading from memory does not fail");
    compressed
}

/// libdeflate's best level makes the module 4 % smaller than zlib's.
fn compress_gzip(contents: &[u8]) -> Vec<u8> {
    let mut compressor = Compressor::new(CompressionLvl::best());
    let mut compressed = vec![0; compressor.gzip_compress_bound(contents.len())];
    let length = compressor.gzip_compress(contents, &mut compressed).expect("the bound suffices");
    compressed.truncate(length);
    compressed
}

fn has_list_item(headers: &HeaderMap, name: HeaderName, item: &str) -> bool {
    let list = headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    list.split(',').any(|own| own.trim() == item)
}

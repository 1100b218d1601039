//! Links libx264, and generates the bindings of the installed version's public header.

use std::env;
use std::error::Error;
use std::path::Path;

use bindgen::callbacks::{ItemInfo, ParseCallbacks};

const OPEN_FUNCTION: &str = "x264_encoder_open";

/// Removes the version that x264.h appends to the name of [`OPEN_FUNCTION`].
#[derive(Debug)]
struct VersionSuffix;

impl ParseCallbacks for VersionSuffix {
    fn item_name(&self, item: ItemInfo) -> Option<String> {
        item.name.starts_with(OPEN_FUNCTION).then(|| OPEN_FUNCTION.into())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let library = pkg_config::probe_library("x264")
        .expect("tollbridge-ingest needs libx264 (Debian package libx264-dev)");
    let bindings = bindgen::builder()
        .header_contents("bindings.h", "#include <stdint.h>\n#include <x264.h>\n")
        .clang_args(library.include_paths.iter().map(|path| format!("-I{}", path.display())))
        .allowlist_item("[xX]264_.*")
        .parse_callbacks(Box::new(VersionSuffix))
        .generate()?;
    Ok(bindings.write_to_file(Path::new(&env::var("OUT_DIR")?).join("x264.rs"))?)
}

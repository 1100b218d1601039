//! Links libsrt for the `encoder` feature.

fn main() {
    #[cfg(feature = "encoder")]
    pkg_config::Config::new()
        .atleast_version("1.4.2")
        .probe("srt")
        .expect("the `encoder` feature needs libsrt (Debian package libsrt-gnutls-dev)");
}

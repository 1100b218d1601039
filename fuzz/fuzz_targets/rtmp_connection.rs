//! Feeds arbitrary bytes to the RTMP server's chunk, command and tag parsers.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    tollbridge_media::encoder::parse_rtmp_connection(bytes);
});

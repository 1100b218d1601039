//! Configures glibc's allocator for the encoder's short-lived threads.
#![allow(unsafe_code)]

use std::ffi::c_int;

const M_ARENA_MAX: c_int = -8;

unsafe extern "C" {
    fn mallopt(parameter: c_int, value: c_int) -> c_int;
}

/// Makes all later threads of the process share the arenas that exist.
///
/// Otherwise pictures and codecs spread over one arena per concurrent thread, and each arena keeps
/// its peak size. glibc ignores the call once it has over 8 arenas.
pub(super) fn limit_arena_count() {
    // SAFETY: the call takes no pointer, and only stores the limit.
    unsafe { mallopt(M_ARENA_MAX, 1) };
}

//! Changes a peer's plaintexts from outside, through the buffer that it writes to.

use std::fmt;

use tollbridge_proto::PacketBuffer;

type Rewrite = Box<dyn FnMut(&mut Vec<u8>) + Send>;

/// A function that sees each outgoing plaintext of a peer, and may change it.
pub struct PlaintextHook(Rewrite);

impl PlaintextHook {
    /// Creates the hook that calls `rewrite`.
    pub fn new(rewrite: impl FnMut(&mut Vec<u8>) + Send + 'static) -> Self {
        Self(Box::new(rewrite))
    }

    /// Rewrites the plaintext `bytes[start..]`.
    pub fn edit_plaintext(&mut self, bytes: &mut Vec<u8>, start: usize) {
        let mut plaintext = bytes.split_off(start);
        self.0(&mut plaintext);
        bytes.append(&mut plaintext);
    }

    /// Returns a buffer that applies the hook to the datagrams which a peer appends to `buffer`.
    pub fn wrap_buffer(&mut self, buffer: &mut impl PacketBuffer) -> impl PacketBuffer {
        HookedBuffer { hook: self, buffer }
    }
}

impl fmt::Debug for PlaintextHook {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PlaintextHook(..)")
    }
}

struct HookedBuffer<'a, 'b, B> {
    hook: &'a mut PlaintextHook,
    buffer: &'b mut B,
}

impl<B: PacketBuffer> PacketBuffer for HookedBuffer<'_, '_, B> {
    fn get_bytes(&mut self) -> &mut Vec<u8> {
        self.buffer.get_bytes()
    }

    fn edit_plaintext(&mut self, start: usize) {
        self.hook.edit_plaintext(self.buffer.get_bytes(), start);
        self.buffer.edit_plaintext(start);
    }
}

//! The transports that reach browsers. `docs/transports.md` describes them.

mod certificate;

pub(crate) use certificate::Certificate;

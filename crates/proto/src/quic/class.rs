//! What a stream carries, which decides its turn on the link.

/// What a stream carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// The HTTP/3 control stream or a QPACK stream. Other streams may wait on it, so it goes first.
    Control,
    /// A request or a response.
    Message {
        /// From 0 (most urgent) to 7, as in RFC 9218 section 4.1. `None` when the app gave no signal.
        urgency: Option<u8>,
        /// Whether part of the message is of use before the rest (RFC 9218 section 4.2).
        incremental: bool,
        /// The length of the body, where known.
        size: Option<u64>,
    },
}

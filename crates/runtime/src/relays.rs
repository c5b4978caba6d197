//! What an answer is worth if an HTTP proxy may stand between a client and its edge.
//!
//! A refusal speaks for the one copy of a request that the edge got. A proxy may have sent others, and may answer by
//! itself. Headers cannot show that there is none, so the two ends name themselves in their handshake.

use http::{HeaderMap, HeaderName};

use crate::payment::{Drawn, VERDICT, Verdict};

/// The ALPN name of HTTP/2 between Larkwire's own client and server. QUIC has transport parameters for the purpose.
pub const DIRECT_H2: &[u8] = b"larkwire-h2";

/// Response header: this is the edge's answer, and its operator states that no proxy before it repeats a write.
pub const ONCE: HeaderName = HeaderName::from_static("larkwire-once");

/// A request extension: it says that no attempt under its key can have run, but may have come through a proxy.
///
/// Phones of 0.2.0 and 0.3.0 take any refusal of such a request as leave to draw another key.
#[derive(Clone, Copy, Debug)]
pub struct Hearsay;

impl Hearsay {
    /// For a request with these `headers`, from a peer that has not named itself as Larkwire.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        matches!(Drawn::from_headers(headers)?, Drawn::Fixed | Drawn::Steerable).then_some(Self)
    }

    /// Has a passing refusal say that another attempt may be running, so that its client keeps its key.
    pub fn qualify(self, answer: &mut HeaderMap) {
        if Verdict::from_headers(answer) == Some(Verdict::Unavailable) {
            answer.insert(VERDICT, Verdict::Running.into());
        }
    }
}

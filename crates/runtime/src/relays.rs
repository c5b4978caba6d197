//! What an answer is worth if an HTTP proxy may stand between a client and its edge.
//!
//! A refusal speaks for the one copy of a request that the edge got. A proxy may have sent others, and may answer by
//! itself. Headers cannot show that there is none, so the two ends name themselves in their handshake.

use http::HeaderName;

/// Response header: this is the edge's answer, and its operator states that no proxy before it repeats a write.
pub const ONCE: HeaderName = HeaderName::from_static("larkwire-once");

/// Request header: this client takes no proxy's word that a payment did not run. Any other could be misled into drawing
/// a second key, so where there may be a proxy it hears of no slots to avoid.
pub const WARY: HeaderName = HeaderName::from_static("larkwire-wary");

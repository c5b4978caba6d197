//! What an answer is worth if an HTTP proxy may stand between a client and its edge.
//!
//! A refusal speaks for the one copy of a request that the edge got. A proxy may have sent others, and may answer by
//! itself. Headers cannot show that there is none, so the two ends name themselves in their handshake.

use http::{HeaderMap, HeaderName, Request, Version};

use crate::payment::{Drawn, QUERY, Query, SECRET, STAMP, VERDICT, Verdict};

/// The ALPN name of HTTP/2 between Larkwire's own client and server. QUIC has transport parameters for the purpose.
pub const DIRECT_H2: &[u8] = b"larkwire-h2";

/// Response header: this is the edge's answer, and its operator states that no proxy before it repeats a write.
pub const ONCE: HeaderName = HeaderName::from_static("larkwire-once");

/// Request header: this client takes no proxy's word that a payment did not run. Any other could be misled into drawing
/// a second key, so where there may be a proxy it hears of no slots to avoid.
pub const WARY: HeaderName = HeaderName::from_static("larkwire-wary");

/// A request extension: a phone's payment or query has come from a peer that has not named itself as Larkwire.
///
/// Phones up to 0.3.0 believe every refusal, and cannot name themselves over TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hearsay {
    /// It has come through a proxy.
    Certain,
    /// It may have, and after a refusal its phone could draw another key.
    Steerable,
    /// It may have. Its phone keeps its key, and must be free to leave this edge if it has no proxy.
    Possible,
    /// It may have, and it runs nothing.
    Query,
}

impl Hearsay {
    /// For a `request` from a peer that has not named itself.
    pub fn of<B>(request: &Request<B>) -> Option<Self> {
        let headers = request.headers();
        if request.method() == Query::METHOD && headers.contains_key(QUERY) {
            return Some(Self::Query);
        }
        if request.method().is_safe() || !headers.contains_key(STAMP) || !headers.contains_key(SECRET) {
            return None;
        }
        // No phone speaks HTTP/1.1 to an edge.
        let shows_a_proxy = request.version() < Version::HTTP_2
            || ["via", "forwarded", "x-forwarded-for"].iter().any(|name| headers.contains_key(*name));
        Some(match Drawn::from_headers(headers) {
            _ if shows_a_proxy => Self::Certain,
            Some(Drawn::Steerable) => Self::Steerable,
            _ => Self::Possible,
        })
    }

    /// Has a refusal say that another attempt may have run, so that its phone keeps its key and stamp.
    pub fn qualify(self, answer: &mut HeaderMap) {
        let verdict = match Verdict::from_headers(answer) {
            _ if self == Self::Query => return,
            Some(Verdict::Unavailable) if self != Self::Possible => Verdict::Running,
            Some(Verdict::Stale) => Verdict::Unknown,
            _ => return,
        };
        answer.insert(VERDICT, verdict.into());
    }
}

/// Whether this was a `stale` before it was [qualified](Hearsay::qualify). A phone of 0.1.0 then ignores its stamp, and
/// needs a new connection to get one.
pub fn hides_a_stale_stamp(answer: &HeaderMap) -> bool {
    answer.contains_key(STAMP) && Verdict::from_headers(answer) == Some(Verdict::Unknown)
}

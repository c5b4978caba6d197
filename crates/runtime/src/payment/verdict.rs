//! What an edge says when it answers in a backend's place.

use http::{HeaderMap, HeaderValue};

use super::VERDICT;

/// The edge's own word on a request, keyed or not. A response without one came fresh from a backend.
///
/// An attempt is one copy of a request as the edge got it. A third party's HTTP proxy may have sent others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// This attempt was not processed, and another may succeed: the edge is overloaded, or cannot
    /// reach a backend or the ledger (503). It says nothing about earlier attempts.
    Unavailable,
    /// This attempt was not processed, and repeating it at once will not help: it has no route, lacks a key
    /// or breaks a limit (4xx), or its backend redirected it or turned it down before running it. The response says which.
    Invalid,
    /// This attempt was not processed, as its stamp is another ledger's or is older than the retention
    /// (412). What became of earlier attempts cannot be known. The response has the current stamp.
    Stale,
    /// The key was used with another method, path, query or body (422). That request may have run.
    Mismatch,
    /// The key is in use, and the caller has not shown that it is theirs (403). Its request may have run.
    Taken,
    /// An earlier attempt is still running (409). Ask again after `Retry-After`.
    Running,
    /// The request may have reached a backend, and no response is on record (502 or 504). A keyed
    /// request is not forwarded again, unless its backend deduplicates. If that one turns it down, this
    /// verdict comes on the backend's own response.
    Unknown,
    /// This is the stored response of an earlier attempt, with its own status.
    Replayed,
    /// An earlier attempt ran, but its response was too large to keep or an operator settled it (410, or the status
    /// of an error that was too large).
    Completed,
    /// Answers [`Query::Status`](super::Query::Status): no attempt has run so far (404).
    /// One still on its way yet may.
    Absent,
}

impl Verdict {
    /// Every verdict, in the order of declaration.
    pub const ALL: [Self; 10] = [
        Self::Unavailable,
        Self::Invalid,
        Self::Stale,
        Self::Mismatch,
        Self::Taken,
        Self::Running,
        Self::Unknown,
        Self::Replayed,
        Self::Completed,
        Self::Absent,
    ];

    /// Reads the [`VERDICT`] header. A value from a newer edge reads as [`Verdict::Unknown`], which
    /// promises nothing.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(VERDICT)?;
        Some(Self::ALL.into_iter().find(|verdict| value == verdict.as_str()).unwrap_or(Self::Unknown))
    }

    /// The value of the [`VERDICT`] header.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Invalid => "invalid",
            Self::Stale => "stale",
            Self::Mismatch => "mismatch",
            Self::Taken => "taken",
            Self::Running => "running",
            Self::Unknown => "unknown",
            Self::Replayed => "replayed",
            Self::Completed => "completed",
            Self::Absent => "absent",
        }
    }
}

impl From<Verdict> for HeaderValue {
    fn from(verdict: Verdict) -> Self {
        Self::from_static(verdict.as_str())
    }
}

//! What the head of an edge's own answer says.

use std::time::Duration;

use http::header::RETRY_AFTER;
use http::{HeaderMap, Response};

use crate::payment::{REASON, SLOTS, Verdict};

/// An edge's word on one attempt.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Ruling {
    pub(in crate::client) verdict: Verdict,
    pub(in crate::client) reason: Reason,
    pub(in crate::client) retry_after: Duration,
    pub(in crate::client) slots: Slots,
}

/// Why an edge has refused, as far as that decides anything which its verdict does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Reason {
    LedgerDown,
    /// The edge or its backends are overloaded, down or set up wrongly.
    CannotServe,
    StaleStamp,
    MayBeLost,
    /// It may be any of the others.
    NotKnown,
}

/// What a refusal says of the slots to draw keys from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::client) enum Slots {
    Unnamed,
    Named,
    /// It names some, and this payment's key is in none of them.
    ShutKeyOut,
}

impl Ruling {
    pub(in crate::client) fn of<B>(response: &Response<B>) -> Option<Self> {
        let headers = response.headers();
        let verdict = Verdict::from_headers(headers)?;
        let reason = match headers.get(REASON).map(AsRef::as_ref).unwrap_or_default() {
            b"ledger_down" => Reason::LedgerDown,
            b"edge_busy" | b"no_room" | b"backend_busy" | b"route_busy" | b"no_backends"
            | b"backend_down" | b"ledger_unnamed" | b"ledger_settings" => Reason::CannotServe,
            b"wrong_ledger" | b"too_old" => Reason::StaleStamp,
            b"may_be_lost" => Reason::MayBeLost,
            _ => Reason::NotKnown,
        };
        Some(Self {
            verdict,
            reason,
            retry_after: retry_after(headers),
            slots: if headers.contains_key(SLOTS) { Slots::Named } else { Slots::Unnamed },
        })
    }
}

pub(in crate::client) fn retry_after(refusal: &HeaderMap) -> Duration {
    let seconds = refusal.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.map_or(0, |seconds: u32| seconds.into()))
}

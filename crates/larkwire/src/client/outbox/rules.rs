//! Decides what is done with an entry. It has no I/O and no clock.
//!
//! ```text
//!            its handle is stored            a result, or a doubt that will last
//!  Unsent ─────────────────────────▶ Sent ─────────────────────────────────────▶ reported, and then deleted
//!   │  ▲   that very call did not run │ │ that very call is refused                 ▲
//!   │  └──────────────────────────────┘ └──────────────────────────▶ Refused ───────┤
//!   └──────────────────────────────────────────────────────────────▶ Expired ───────┘
//! ```
//!
//! Only the call that prepared a handle can know that nothing else has sent it. So only that call leads out of `Sent`.
//!
//! A copy of an entry's file is never sent or changed. The original may have been paid since, even under another handle.

use http::StatusCode;

use super::format::Stage;
use crate::payment::Verdict;
use crate::safeguard::Safeguard;

/// What to do with an entry that has been read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Plan {
    Call(Call),
    /// Store it as expired.
    Expire,
    /// Its end is stored already.
    Report,
    /// It went to a server with no ledger, so it can be neither sent again nor asked about.
    GiveUp,
    /// It is a copy with no handle to ask by.
    Disown,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Call {
    /// Prepare a handle, store it, and send.
    First,
    Resume,
    /// Its time has passed, or it is a copy, so ask for its status, which runs nothing.
    Ask,
    /// Sending it has met a conflict, so ask for its status. If that brings no end, it is sent again later.
    Check,
}

/// What a call has heard in place of a backend's result.
#[derive(Clone, Copy, Debug)]
pub(super) enum Heard {
    /// A gRPC status comes as the HTTP status that means the same.
    Verdict(Verdict, StatusCode),
    /// The client itself will not send it, whatever the token.
    Unsendable,
    Nothing,
}

/// What follows a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Next {
    Completed,
    /// Store it as refused.
    Refused,
    Unknown,
    /// Its key may have run on a route that now takes no payments, and then only a question can bring its result.
    Check,
    /// It stays first, with its handle.
    Keep,
    /// It stays first, as unsent.
    StartAfresh,
}

pub(super) fn plan(stage: &Stage, is_copy: bool, has_expired: bool) -> Plan {
    let is_copy = is_copy && Safeguard::CopiedEntry.holds();
    match stage {
        Stage::Unsent if is_copy => Plan::Disown,
        Stage::Unsent if has_expired => Plan::Expire,
        Stage::Unsent => Plan::Call(Call::First),
        Stage::Sent(_) if !Safeguard::StoredHandle.holds() => Plan::Call(Call::First),
        Stage::Sent(handle) if handle.stamp().is_none() => Plan::GiveUp,
        Stage::Sent(_) if has_expired || is_copy => Plan::Call(Call::Ask),
        Stage::Sent(_) => Plan::Call(Call::Resume),
        Stage::Refused { .. } | Stage::Expired => Plan::Report,
    }
}

impl Call {
    pub(super) fn is_question(self) -> bool {
        matches!(self, Self::Ask | Self::Check)
    }

    /// `has_not_run` is the client's word that no attempt of this call has run, or can.
    pub(super) fn judge(self, heard: Heard, has_not_run: bool) -> Next {
        let is_lasting = match heard {
            Heard::Verdict(Verdict::Completed, _) => return Next::Completed,
            Heard::Verdict(Verdict::Unknown, StatusCode::CONFLICT) if !self.is_question() => {
                return Next::Check;
            }
            Heard::Verdict(verdict, status) => self.is_lasting(verdict, status),
            Heard::Unsendable => true,
            Heard::Nothing => false,
        };
        if self == Self::First && has_not_run {
            // A new handle mends a stale stamp.
            let is_refused =
                is_lasting && matches!(heard, Heard::Verdict(Verdict::Invalid, _) | Heard::Unsendable);
            return if is_refused { Next::Refused } else { Next::StartAfresh };
        }
        if is_lasting { Next::Unknown } else { Next::Keep }
    }

    /// Whether the same answer would come later, and with another token.
    fn is_lasting(self, verdict: Verdict, status: StatusCode) -> bool {
        match verdict {
            // Only the question is at fault, or has come too soon.
            Verdict::Invalid | Verdict::Absent if self == Self::Check => false,
            // These find fault with the request itself. Any other may be about its token, a route or a starting backend.
            Verdict::Invalid => matches!(status.as_u16(), 400 | 402 | 406 | 409..=415 | 422 | 431),
            // Any other doubt is settled in time. An entry that has expired holds up no other for that.
            Verdict::Unknown => self == Self::Ask || matches!(status.as_u16(), 410 | 412),
            Verdict::Stale | Verdict::Mismatch | Verdict::Absent => true,
            Verdict::Unavailable
            | Verdict::Running
            | Verdict::Taken
            | Verdict::Replayed
            | Verdict::Completed => false,
        }
    }
}

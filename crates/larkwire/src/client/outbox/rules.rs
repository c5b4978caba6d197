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
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Call {
    /// Prepare a handle, store it, and send.
    First,
    Resume,
    /// Its time has passed, so ask for its status, which runs nothing.
    Ask,
}

/// What a call has heard in place of a backend's result.
#[derive(Clone, Copy, Debug)]
pub(super) enum Heard {
    Verdict(Verdict, StatusCode),
    Nothing,
}

/// What follows a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Next {
    Completed,
    /// Store it as refused.
    Refused,
    Unknown,
    /// It stays first, with its handle.
    Keep,
    /// It stays first, as unsent.
    StartAfresh,
}

pub(super) fn plan(stage: &Stage, has_expired: bool) -> Plan {
    match stage {
        Stage::Unsent if has_expired => Plan::Expire,
        Stage::Unsent => Plan::Call(Call::First),
        Stage::Sent(_) if !Safeguard::StoredHandle.holds() => Plan::Call(Call::First),
        Stage::Sent(handle) if handle.stamp().is_none() => Plan::GiveUp,
        Stage::Sent(_) if has_expired => Plan::Call(Call::Ask),
        Stage::Sent(_) => Plan::Call(Call::Resume),
        Stage::Refused { .. } | Stage::Expired => Plan::Report,
    }
}

impl Call {
    /// `has_not_run` is the client's word that no attempt of this call has run, or can.
    pub(super) fn judge(self, heard: Heard, has_not_run: bool) -> Next {
        let is_lasting = match heard {
            Heard::Verdict(Verdict::Completed, _) => return Next::Completed,
            Heard::Verdict(verdict, status) => self.is_lasting(verdict, status),
            Heard::Nothing => false,
        };
        if self == Self::First && has_not_run {
            // A new handle mends a stale stamp.
            let is_refused = is_lasting && matches!(heard, Heard::Verdict(Verdict::Invalid, _));
            return if is_refused { Next::Refused } else { Next::StartAfresh };
        }
        if is_lasting { Next::Unknown } else { Next::Keep }
    }

    /// Whether the same answer would come later, and with another token.
    fn is_lasting(self, verdict: Verdict, status: StatusCode) -> bool {
        match verdict {
            Verdict::Invalid => !matches!(status.as_u16(), 401 | 403 | 407 | 408 | 425 | 429 | 500..),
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

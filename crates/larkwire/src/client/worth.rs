//! What an answer proves about the attempt that got it. Every attempt's is weighed here, also one that was left open.
//!
//! A reset is no answer. It shows that nothing ran only if it is an edge's, over HTTP/3, which `larkwire_h3` checks.

use http::Response;

use super::link::Link;
use super::peer_kind::PeerKind;
use super::repeat::Safeguard;
use crate::Body;
use crate::payment::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Worth {
    /// It is the request's result.
    Result,
    /// It is an edge's word on this attempt.
    Verdict(Verdict),
    /// It is a refusal that another attempt, which ran, may have caused.
    MayHideARun,
}

/// The facts about a request that decide what its answers are worth.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) safeguard: Safeguard,
    pub(super) another_may_have_run: bool,
    /// It has a key that the app chose, with which an earlier call may have paid.
    pub(super) has_own_key: bool,
    /// A library server can pass on the verdict of a call of its own, which says nothing of this request.
    pub(super) heeds_verdicts: bool,
}

impl Terms {
    pub(super) fn weigh(self, link: &Link, response: &Response<Body>) -> Worth {
        if link.kind == PeerKind::Edge
            && self.heeds_verdicts
            && let Some(verdict) = Verdict::from_headers(response.headers())
        {
            Worth::Verdict(verdict)
        } else if self.another_may_have_run && self.safeguard.may_hide_a_run(response.status()) {
            Worth::MayHideARun
        } else {
            Worth::Result
        }
    }
}

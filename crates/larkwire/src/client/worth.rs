//! What an answer proves about the attempt that got it. Every attempt's is weighed here, also one that was left open.
//!
//! A reset is no answer. It shows that nothing ran only if the peer has named itself as Larkwire, which `larkwire_h3`
//! checks, and over HTTP/2 it never does. Any peer's GOAWAY is believed.

use http::Response;

use super::link::Link;
use super::repeat::{Hop, Safeguard};
use crate::Body;
use crate::payment::Verdict;
use crate::whole_writes::{STREAM, UPLOAD};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Worth {
    /// It is the request's result.
    Result,
    /// It is an edge's word on the one copy that it got.
    Verdict(Verdict, Hop),
    /// It is a refusal that another attempt, which ran, may have caused.
    MayHideARun,
    /// A proxy may have made it, whether or not the request ran.
    Nothing,
}

/// Whom a request relies on to hold its key to one run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeper {
    /// It has no handle.
    Nobody,
    AnyServer,
    Edge,
}

/// The facts about a request that decide what its answers are worth.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) safeguard: Safeguard,
    pub(super) keeper: Keeper,
    pub(super) another_may_have_run: bool,
    /// It writes a latest value, so a result also says that it cannot run after the next.
    pub(super) is_in_line: bool,
    /// The app has named its edges.
    pub(super) expects_an_edge: bool,
    /// Another server can pass on the verdict of a call of its own, which says nothing of this request.
    pub(super) heeds_verdicts: bool,
}

impl Terms {
    pub(super) fn weigh(self, link: &Link, response: &Response<Body>) -> Worth {
        let hop = link.hop_of(response.headers());
        if self.heeds_verdicts
            && let Some(verdict) = Verdict::from_headers(response.headers())
        {
            return Worth::Verdict(verdict, hop);
        }
        // An edge marks each of its backends' answers to a write.
        let may_be_a_proxys = hop == Hop::Relayed && !response.headers().contains_key(UPLOAD);
        let is_a_streams = response.headers().contains_key(STREAM);
        match (self.keeper, response.status().as_u16()) {
            (Keeper::Edge, _) | (Keeper::AnyServer, 502..=504) if may_be_a_proxys => Worth::Nothing,
            (_, 502..=504) if may_be_a_proxys && self.is_in_line => Worth::Nothing,
            // An error page can have any status.
            _ if may_be_a_proxys && self.is_in_line && self.expects_an_edge && !is_a_streams => {
                Worth::Nothing
            }
            _ if self.another_may_have_run && self.safeguard.may_hide_a_run(response.status()) => {
                Worth::MayHideARun
            }
            _ => Worth::Result,
        }
    }
}

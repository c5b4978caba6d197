//! All that is told of one request once it is over, and its line in the access log.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use http::{Method, StatusCode};
use larkwire_runtime::payment::Verdict;
use larkwire_server::Protocol;

use crate::trail::{Step, Walked};

/// It shares no memory with its request, which it outlasts.
pub(crate) struct Record {
    pub(crate) id: String,
    pub(crate) trace_id: Option<u128>,
    /// Its route's name, if it is traced.
    pub(crate) route: Option<String>,
    pub(crate) peer: SocketAddr,
    pub(crate) protocol: Protocol,
    pub(crate) method: Method,
    pub(crate) host: Option<String>,
    /// The query is left out, as it often holds a token.
    pub(crate) path: String,
    /// Every time counts from here.
    pub(crate) arrived: Instant,
    /// Until its turn at the worker.
    pub(crate) queued: Duration,
    pub(crate) walked: Walked,
    pub(crate) head: Option<Answered>,
    pub(crate) bytes: u64,
    /// Until the edge had handed over the last of the response, or given it up.
    pub(crate) whole: Duration,
    pub(crate) end: End,
    pub(crate) delivery: Option<Delivery>,
}

/// What a response's head said.
pub(crate) struct Answered {
    pub(crate) status: StatusCode,
    pub(crate) verdict: Option<Verdict>,
    pub(crate) reason: Option<&'static str>,
    pub(crate) cache: Option<&'static str>,
    pub(crate) waited: Duration,
}

/// The client has acknowledged the last byte.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    pub(crate) took: Duration,
    pub(crate) rtt: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Whole,
    /// The backend's response broke off.
    Cut,
    /// The client cancelled the request, stopped reading or went away.
    Abandoned,
    /// The edge closed its connection.
    Closed,
}

impl End {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Whole => "whole",
            Self::Cut => "cut",
            Self::Abandoned => "abandoned",
            Self::Closed => "closed",
        }
    }
}

impl Record {
    pub(crate) fn log(&self) {
        let head = self.head.as_ref();
        let micros = |time: Duration| time.as_micros() as u64;
        let at = |step| self.walked.stay(step).map(|stay| micros(stay.took));
        tracing::info!(
            target: "access",
            peer = %self.peer,
            protocol = ?self.protocol,
            method = self.method.as_str(),
            host = self.host.as_deref(),
            path = self.path.as_str(),
            request_id = self.id.as_str(),
            trace_id = self.trace_id.map(|id| format!("{id:032x}")).as_deref(),
            backend = self.walked.backend.as_deref(),
            status = head.map(|head| head.status.as_u16()),
            verdict = head.and_then(|head| head.verdict).map(Verdict::as_str),
            reason = head.and_then(|head| head.reason),
            cache = head.and_then(|head| head.cache),
            bytes = self.bytes,
            queue_us = micros(self.queued),
            claim_us = at(Step::Claim),
            backend_us = at(Step::Backend),
            store_us = at(Step::Store),
            head_us = head.map(|head| micros(head.waited)),
            whole_us = micros(self.whole),
            delivered_us = self.delivery.map(|delivery| micros(delivery.took)),
            rtt_us = self.delivery.map(|delivery| micros(delivery.rtt)),
            end = self.end.name(),
        );
    }
}

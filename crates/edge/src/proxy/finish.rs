//! The last phase: every answer, whoever made it, is counted and logged here.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use http::{HeaderName, HeaderValue, Response, StatusCode};
use larkwire_h3::{Field, Timeouts};
use larkwire_runtime::Body;
use larkwire_runtime::payment::Verdict;
use larkwire_runtime::whole_writes::{FLAG, OVER, STREAM, UPLOAD};
use larkwire_server::{Peer, RequestHead};

use super::access::Line;
use crate::head::{Flow, Head};
use crate::metrics::Metrics;
use crate::outgoing::{Outgoing, Told};
use crate::payments::Payments;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::steps::{Echo, Maker};
use crate::{admission, fields};

static WHOLE: (HeaderName, HeaderValue) = (UPLOAD, OVER);
static STREAMED: (HeaderName, HeaderValue) = (STREAM, FLAG);

/// What is kept of a request until it is answered.
pub(super) struct Visit {
    started: Instant,
    route: Option<Arc<Route>>,
    /// How a write crossed the edge, which its client is told.
    write: Option<Flow>,
    /// Present if its route's steps apply, with whatever they need of the request.
    echo: Option<Option<Box<Echo>>>,
    line: Option<Box<Line>>,
    /// Where it goes instead of ending, if it is too early.
    shelf: Option<Shelf>,
}

pub(super) type Shelf = Rc<Cell<Option<Visit>>>;

/// Which try of its request a visit is. Both tries of an early read make one line in the log, and count once.
pub(super) enum Turn {
    Only,
    Early(Shelf),
    Repeat(Visit),
}

impl Visit {
    pub(super) fn begin(route: Option<Arc<Route>>, turn: Turn) -> Self {
        let shelf = match turn {
            Turn::Only => None,
            Turn::Early(shelf) => Some(shelf),
            Turn::Repeat(visit) => return Self { route, ..visit },
        };
        Self { started: Instant::now(), route, write: None, echo: None, line: None, shelf }
    }

    /// Notes how the request will cross the edge.
    pub(super) fn forward(&mut self, head: &mut Head) {
        head.trail = self.line.as_ref().map(|line| line.trail.clone());
        if !head.method.is_safe() {
            self.write = Some(head.flow);
        }
    }

    /// Keeps what the steps on its response will need.
    pub(super) fn prepare_steps(&mut self, request: &RequestHead, peer: &Peer) {
        let steps = self.route.as_ref().and_then(|route| route.steps.as_ref());
        self.echo = steps.map(|steps| steps.echo(request, peer.addr.ip()));
    }

    /// For a query that belongs to no route, whatever its path.
    pub(super) fn skip_steps(&mut self) {
        self.echo = None;
    }

    /// Gives it a line in the access log.
    pub(super) fn log(&mut self, peer: Peer, request: &RequestHead) {
        self.line.get_or_insert_with(|| Line::begin(peer, request));
    }

    pub(super) fn finish(mut self, told: Told, payments: &Payments, metrics: &Metrics) -> Outgoing {
        let told = match (told, self.shelf.take()) {
            (Ok(response), Some(shelf)) if response.head.status() == StatusCode::TOO_EARLY => {
                shelf.set(Some(self));
                return response;
            }
            (told, _) => told,
        };
        let reason = told.as_ref().err().map(|refusal| refusal.reason);
        let mut response = told.unwrap_or_else(|refusal| refuse(refusal, payments, metrics).into());
        let promise = match self.write {
            Some(_) if reason.is_some() => None,
            Some(Flow::Whole) if !response.is_upload_at_risk => Some(&WHOLE),
            Some(Flow::Stream) => Some(&STREAMED),
            Some(Flow::Whole) | None => None,
        };
        if let Some((name, value)) = promise {
            fields::update(response.head.edit(), &[Field::new(name.as_str(), value.as_bytes())]);
        }
        if let Some(route) = &self.route {
            if reason == Some(Refusal::WRONG_METHOD.reason) {
                response.head.push(admission::allowed_methods(&route.gates));
            }
            if let (Some(steps), Some(echo)) = (&route.steps, self.echo) {
                let maker = if reason.is_some() { Maker::Refusal } else { Maker::Other };
                steps.finish(&mut response.head, echo, maker);
            }
            route.meter.record(response.head.status(), self.started.elapsed());
            let timeouts =
                Timeouts { head: route.rules.head_timeout(), body_stall: *route.rules.body_timeout };
            response.head.timeouts.get_or_insert(timeouts);
        }
        match self.line {
            Some(line) => line.follow(response, reason),
            None => response,
        }
    }
}

fn refuse(refusal: Refusal, payments: &Payments, metrics: &Metrics) -> Response<Body> {
    metrics.refused(refusal);
    let mut response = Response::from(refusal);
    if refusal.verdict == Verdict::Stale {
        _ = payments.add_stamp(response.headers_mut());
    } else if refusal == Refusal::LEDGER_DOWN || refusal == Refusal::DRAW_AGAIN {
        payments.add_slots(response.headers_mut());
    }
    response
}

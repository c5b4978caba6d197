//! The last phase: every answer, whoever made it, is counted and logged here.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use http::{HeaderName, HeaderValue, Response, StatusCode};
use larkwire_h3::{Field, Timeouts};
use larkwire_runtime::payment::Verdict;
use larkwire_runtime::whole_writes::{FLAG, OVER, STREAM, UPLOAD};
use larkwire_runtime::{Body, driver, semantics};
use larkwire_server::{Peer, Protocol, Receipt, RequestHead};

use super::access::{Audience, Line};
use crate::fields::Fields;
use crate::head::{Flow, Head};
use crate::metrics::{Metrics, Series};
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
    arrived: Instant,
    route: Option<Arc<Route>>,
    /// How a write crossed the edge, which its client is told.
    write: Option<Flow>,
    /// Present if its route's steps apply, with whatever they need of the request.
    echo: Option<Option<Box<Echo>>>,
    unanswered: Unanswered,
    line: Option<Box<Line>>,
    /// Where it goes instead of ending, if it is too early.
    shelf: Option<Shelf>,
}

/// Where an HTTP/3 request is counted. If it is dropped before there is a response, its client has given up.
struct Unanswered(Option<Arc<Series>>);

pub(super) type Shelf = Rc<Cell<Option<Visit>>>;

/// Which try of its request a visit is. Both tries of an early read make one line in the log, and count once.
pub(super) enum Turn {
    Only,
    Early(Shelf),
    Repeat(Visit),
}

impl Visit {
    pub(super) fn begin(request: &RequestHead, route: Option<Arc<Route>>, turn: Turn) -> Self {
        let shelf = match turn {
            Turn::Only => None,
            Turn::Early(shelf) => Some(shelf),
            Turn::Repeat(visit) => return Self { route, ..visit },
        };
        let series = match &route {
            Some(route) if request.peer.protocol == Protocol::Http3 => Some(route.meter.series(request)),
            _ => None,
        };
        Self {
            arrived: request.arrived,
            unanswered: Unanswered(series),
            route,
            write: None,
            echo: None,
            line: None,
            shelf,
        }
    }

    /// Notes how the request will cross the edge.
    pub(super) fn forward(&mut self, head: &mut Head) {
        if let (Some(line), Some(route)) = (&self.line, &self.route) {
            line.forward(head, route);
        }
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

    /// Has it logged and traced, if that is wanted.
    pub(super) fn report_to(&mut self, audience: &Audience, peer: Peer, request: &RequestHead) {
        if self.line.is_none() {
            self.line = Line::begin(audience, peer, request, self.route.as_deref());
        }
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
            route.meter.record(response.head.status(), driver::now().saturating_duration_since(self.arrived));
            let timeouts =
                Timeouts { head: route.rules.head_timeout(), body_stall: *route.rules.body_timeout };
            response.head.timeouts.get_or_insert(timeouts);
        }
        // An event stream ends when its client loses interest, which says nothing of any wait.
        if let Some(series) = self.unanswered.0.take()
            && !is_event_stream(&response)
        {
            response.receipt = Some(series);
        }
        match self.line {
            Some(line) => line.follow(response, reason),
            None => response,
        }
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        if let Some(series) = &self.0 {
            series.given_up();
        }
    }
}

fn is_event_stream(response: &Outgoing) -> bool {
    response.body.as_bytes().is_none()
        && response.head.first_value("content-type").is_some_and(semantics::is_event_stream_type)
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

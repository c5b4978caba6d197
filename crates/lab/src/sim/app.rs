//! An app that follows one phone's workload on a bare HTTP/3 connection. It reads no clock and no socket.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::iter::Peekable;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire_h3::quic::EarlyData;
use larkwire_h3::{Connection, Event, Failure, Field, HeaderBytes, Recv, SendError, StreamId, Timeouts};
use rustc_hash::FxHashMap;

use super::edge::Arrived;
use crate::report::{Ending, Recorder};
use crate::workload::{BodyCheck, Request, Requests, Start, WALL_CLOCK_MS};

/// The device under an [`App`].
pub(crate) trait Handset {
    fn now(&self) -> Instant;
    /// The connection, once there has been a dial.
    fn client(&mut self) -> Option<&mut Connection>;
    /// Starts a connection, in place of any earlier one.
    fn dial(&mut self);
    /// Replaces the app's process with a new one.
    fn start_process(&mut self, start: Start);
    /// Whether the real client would put off a close, to save the next process a ticket.
    fn awaits_a_ticket(&self) -> bool;
    /// How a request ends whose response has come whole, after `wait`.
    fn judge(&mut self, exchange: &Open, wait: Duration) -> Ending;
    fn count(&mut self, name: &'static str, count: u64);
}

pub(crate) struct App {
    epoch: Instant,
    host: Bytes,
    upcoming: Peekable<Requests>,
    /// Requests that are due, and wait for a connection or a stream.
    queued: VecDeque<Request>,
    open: FxHashMap<StreamId, Open>,
    line: Line,
    /// When the app cancels each request that it may. One that has ended keeps its entry.
    cancellations: BinaryHeap<Reverse<Duration>>,
    pub(crate) news: Vec<News>,
}

pub(crate) enum News {
    /// A stay begins with no connection.
    Began {
        phone: u32,
        start: Start,
        at: Duration,
    },
    Due(Request),
    Ended(Ended),
}

/// A request and how it went.
#[derive(Debug)]
pub struct Ended {
    /// The request.
    pub request: Request,
    /// How it ended.
    pub ending: Ending,
    /// The stream of its last attempt and what its head cost, if it was ever sent.
    pub sent: Option<(StreamId, HeaderBytes)>,
    /// Whether its head waited for table inserts at the edge.
    pub request_blocked: bool,
    /// Whether the response's head waited for table inserts at the phone.
    pub response_blocked: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Line {
    Down,
    Dialling,
    Up,
}

/// A request that has been sent.
pub(crate) struct Open {
    pub(crate) request: Request,
    pub(crate) response: Vec<Field>,
    pub(crate) body: BodyCheck,
    pub(super) fields: Vec<Field>,
    /// What a simulated edge saw of it.
    pub(super) arrived: Option<Box<Arrived>>,
    pub(super) response_blocked: bool,
    header_bytes: HeaderBytes,
}

impl App {
    /// The workload's clock reads zero at `epoch`.
    pub(crate) fn new(epoch: Instant, host: Bytes, requests: Requests) -> Self {
        Self {
            epoch,
            host,
            upcoming: requests.peekable(),
            queued: VecDeque::new(),
            open: FxHashMap::default(),
            line: Line::Down,
            cancellations: BinaryHeap::new(),
            news: Vec::new(),
        }
    }

    /// Takes what the connection has for it, and does what is due.
    pub(crate) fn act(&mut self, phone: &mut impl Handset) {
        self.listen(phone);
        self.cancel(phone);
        self.leave(phone);
        self.send(phone);
    }

    /// When it next sends or cancels a request.
    pub(crate) fn next_action(&mut self) -> Option<Instant> {
        let next_request = self.upcoming.peek().map(|request| request.at);
        let next_cancellation = self.cancellations.peek().map(|at| at.0);
        next_request.into_iter().chain(next_cancellation).min().map(|at| self.epoch + at)
    }

    /// Whether every request of its workload has ended.
    pub(crate) fn is_done(&mut self) -> bool {
        self.upcoming.peek().is_none() && self.is_idle()
    }

    /// Starts no more requests.
    pub(crate) fn stop(&mut self) {
        self.upcoming = (Box::new(std::iter::empty()) as Requests).peekable();
    }

    /// Ends what is left as unfinished.
    pub(crate) fn give_up(&mut self) {
        let unsent = self.queued.drain(..).map(|request| Ended::unsent(request, Ending::Unfinished));
        let open = self.open.drain().map(|(id, open)| open.end(id, Ending::Unfinished));
        self.news.extend(unsent.chain(open).map(News::Ended));
    }

    pub(crate) fn dial(&mut self, phone: &mut impl Handset) {
        phone.dial();
        if let Some(client) = phone.client()
            && !self.queued.is_empty()
        {
            client.quic_mut().hurry_handshake();
        }
        self.line = Line::Dialling;
        phone.count("connections", 1);
    }

    pub(super) fn is_dialling(&self) -> bool {
        self.line == Line::Dialling
    }

    pub(super) fn on_arrival(&mut self, id: StreamId, arrived: Arrived) {
        if let Some(open) = self.open.get_mut(&id) {
            open.arrived = Some(arrived.into());
        }
    }

    /// Another handshake has won, so what went as early data must go again.
    pub(super) fn requeue(&mut self) {
        let mut went_early = Vec::from_iter(self.open.drain());
        went_early.sort_by_key(|(id, _)| Reverse(u64::from(*id)));
        for (_, open) in went_early {
            self.queued.push_front(open.request);
        }
    }

    fn listen(&mut self, phone: &mut impl Handset) {
        while let Some(event) = phone.client().and_then(Connection::poll) {
            match event {
                Event::Connected => self.line = Line::Up,
                Event::Closed(_) => self.line = Line::Down,
                Event::Head { id, fields, end, blocked, .. } => {
                    let open = self.open.get_mut(&id).expect("a response answers an open request");
                    (open.response, open.response_blocked) = (fields, blocked);
                    if end { self.finish(phone, id) } else { self.read(phone, id) }
                }
                Event::Readable(id) => self.read(phone, id),
                Event::Failed { id, failure } => self.retry(phone, id, &failure),
                _ => {}
            }
        }
    }

    fn read(&mut self, phone: &mut impl Handset, id: StreamId) {
        let now = phone.now();
        let (Some(client), Some(open)) = (phone.client(), self.open.get_mut(&id)) else { return };
        loop {
            match client.recv(now, id) {
                Recv::Body(piece) => open.body.push(&piece),
                Recv::Trailers(_) => {}
                Recv::End => return self.finish(phone, id),
                Recv::Pending | Recv::Failed(_) => return,
            }
        }
    }

    fn finish(&mut self, phone: &mut impl Handset, id: StreamId) {
        let open = self.open.remove(&id).expect("a request ends once");
        let wait = self.clock(phone) - open.request.at;
        let ending = phone.judge(&open, wait);
        self.end(open.end(id, ending));
    }

    /// The real client keys what is not idempotent, so it may send again whatever has had no answer yet.
    fn retry(&mut self, phone: &mut impl Handset, id: StreamId, failure: &Failure) {
        let open = self.open.remove(&id).expect("a request ends once");
        if open.response.is_empty() && !open.request.is_overdue(self.clock(phone)) {
            phone.count("retries", 1);
            self.queued.push_back(open.request);
        } else {
            self.end(open.end(id, Ending::Failed(failure.to_string())));
        }
    }

    /// Cancels the requests whose time has come.
    fn cancel(&mut self, phone: &mut impl Handset) {
        let clock = self.clock(phone);
        let entries = self.cancellations.len();
        while self.cancellations.peek().is_some_and(|at| at.0 <= clock) {
            self.cancellations.pop();
        }
        if self.cancellations.len() == entries {
            return;
        }
        for request in std::mem::take(&mut self.queued) {
            match request.cancelled_by(clock) {
                Some(ending) => self.end(Ended::unsent(request, ending)),
                None => self.queued.push_back(request),
            }
        }
        let cancelled =
            self.open.iter().filter_map(|(id, open)| Some((*id, open.request.cancelled_by(clock)?)));
        let mut cancelled = Vec::from_iter(cancelled);
        cancelled.sort_by_key(|(id, _)| u64::from(*id));
        for (id, ending) in cancelled {
            phone.client().expect("an open request has a connection").cancel(id);
            let open = self.open.remove(&id).expect("a request ends once");
            self.end(open.end(id, ending));
        }
    }

    /// Ends the connection once a stay's last request has ended.
    fn leave(&mut self, phone: &mut impl Handset) {
        let now = phone.now();
        if self.line != Line::Down
            && self.is_idle()
            && self.upcoming.peek().is_some_and(|next| next.start.is_some())
            && !phone.awaits_a_ticket()
            && let Some(client) = phone.client()
        {
            client.close(now);
            self.line = Line::Down;
        }
    }

    fn begin_stay(&mut self, phone: &mut impl Handset, start: Start, first: &Request) {
        if start != Start::Return {
            phone.start_process(start);
        }
        self.news.push(News::Began { phone: first.phone, start, at: first.at });
    }

    fn is_idle(&self) -> bool {
        self.open.is_empty() && self.queued.is_empty()
    }

    fn end(&mut self, ended: Ended) {
        self.news.push(News::Ended(ended));
    }

    fn send(&mut self, phone: &mut impl Handset) {
        let (now, clock) = (phone.now(), self.clock(phone));
        while let Some(request) = self.upcoming.next_if(|request| self.epoch + request.at <= now) {
            if let Some(start) = request.start
                && self.is_idle()
            {
                self.begin_stay(phone, start, &request);
            }
            self.cancellations.extend(request.cancel_after.map(|after| Reverse(request.at + after)));
            self.news.push(News::Due(request.clone()));
            self.queued.push_back(request);
        }
        while let Some(request) = self.queued.pop_front_if(|request| request.is_overdue(clock)) {
            self.end(Ended::unsent(request, Ending::Failed("not sent before its deadline".into())));
        }
        if self.line == Line::Down && !self.queued.is_empty() {
            self.dial(phone);
        }
        let is_early = self.line == Line::Dialling
            && phone.client().is_some_and(|client| client.quic().early_data() == EarlyData::Offered);
        // So many wait for the handshake, and reads pass them.
        let mut passed = 0;
        while (self.line == Line::Up || is_early)
            && let Some(request) = self.queued.remove(passed)
        {
            let client = phone.client().expect("the line is up");
            let (fields, has_body) = (request.fields_for(self.host.clone()), request.request_bytes > 0);
            client.set_time(Duration::from_millis(WALL_CLOCK_MS) + clock);
            match client.send_request(now, &fields, Timeouts::default(), !has_body) {
                Ok(sent) => {
                    if has_body && let Err(error) = client.send_body(now, sent.id, request.body(), true) {
                        client.cancel(sent.id);
                        self.end(Ended::unsent(request, Ending::Failed(error.to_string())));
                        continue;
                    }
                    self.open.insert(sent.id, Open::new(request, fields, sent.header_bytes));
                }
                Err(SendError::Blocked) if is_early => {
                    self.queued.insert(passed, request);
                    passed += 1;
                }
                Err(SendError::Blocked) => return self.queued.push_front(request),
                Err(error) => self.end(Ended::unsent(request, Ending::Failed(error.to_string()))),
            }
        }
    }

    /// The workload's clock.
    fn clock(&self, phone: &impl Handset) -> Duration {
        phone.now().saturating_duration_since(self.epoch)
    }
}

impl Request {
    fn cancelled_by(&self, clock: Duration) -> Option<Ending> {
        self.cancel_after.filter(|after| self.at + *after <= clock).map(Ending::Cancelled)
    }

    fn is_overdue(&self, clock: Duration) -> bool {
        clock >= self.at + Timeouts::default().head
    }
}

impl Open {
    fn new(request: Request, fields: Vec<Field>, header_bytes: HeaderBytes) -> Self {
        let body = request.body_check();
        Self {
            request,
            fields,
            header_bytes,
            arrived: None,
            response: Vec::new(),
            response_blocked: false,
            body,
        }
    }

    fn end(self, id: StreamId, ending: Ending) -> Ended {
        Ended {
            request: self.request,
            ending,
            sent: Some((id, self.header_bytes)),
            request_blocked: self.arrived.is_some_and(|request| request.blocked),
            response_blocked: self.response_blocked,
        }
    }
}

impl Ended {
    fn unsent(request: Request, ending: Ending) -> Self {
        Self { request, ending, sent: None, request_blocked: false, response_blocked: false }
    }
}

impl News {
    pub(crate) fn record(self, recorder: &mut Recorder) {
        match self {
            Self::Began { phone, start, at } => recorder.began(phone, start, at),
            Self::Due(request) => recorder.due(&request),
            Self::Ended(Ended { request, ending, sent, .. }) => {
                if let Some((_, bytes)) = sent {
                    recorder.header_bytes(request.at, bytes.raw as usize, bytes.encoded as usize);
                }
                recorder.ended(&request, ending);
            }
        }
    }
}

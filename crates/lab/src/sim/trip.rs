//! One phone's whole workload, replayed against the simulated edge with every answer checked.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::iter::Peekable;
use std::time::{Duration, Instant};

use larkwire_h3::quic::{EarlyData, SecondPath};
use larkwire_h3::{Connection, Event, Failure, Field, HeaderBytes, Recv, SendError, StreamId, Timeouts};
use larkwire_qpack::Minter;
use rustc_hash::FxHashMap;

use super::edge::{Arrived, Edge};
use super::{Pair, Simulation, Site, Totals};
use crate::link::{Access, Wakefulness, handovers};
use crate::report::{Ending, LinkBytes, Recorder};
use crate::workload::{BodyCheck, Request, Requests, Start, WALL_CLOCK_MS, WARM_UP};

/// How long the run goes on after the last request has started or ended. What is left is unfinished.
const PATIENCE: Duration = Duration::from_secs(600);

/// One phone's run.
pub struct Trip {
    /// The phone, the edge and the link between them.
    pub pair: Pair,
    epoch: Instant,
    cold: bool,
    minter: Option<Minter>,
    edge: Edge,
    upcoming: Peekable<Requests>,
    /// Requests that are due, and wait for a connection or a stream.
    queued: VecDeque<Request>,
    open: FxHashMap<StreamId, Open>,
    line: Line,
    /// When the app cancels each request that it may. One that has ended keeps its entry.
    cancellations: BinaryHeap<Reverse<Duration>>,
    second_network: Option<SecondNetwork>,
    /// Decides the random choices of the app's next process.
    process_seed: u64,
    news: Vec<News>,
    totals: Totals,
}

struct SecondNetwork {
    /// The moves between networks that are still to come, for a phone with one path.
    handovers: VecDeque<(Instant, Access)>,
    /// For a phone with two: how long after a dial a second handshake starts here, and when that next is.
    head_start: Option<Duration>,
    race_at: Option<Instant>,
    radio: Wakefulness,
    bytes: u64,
}

impl SecondNetwork {
    fn next_action(&self) -> Option<Instant> {
        self.race_at.or(self.handovers.front().map(|(at, _)| *at))
    }
}

enum News {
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

struct Open {
    request: Request,
    fields: Vec<Field>,
    header_bytes: HeaderBytes,
    arrived: Option<Arrived>,
    response: Vec<Field>,
    response_blocked: bool,
    body: BodyCheck,
}

impl Trip {
    /// Prepares phone number `phone` of a simulation's workload.
    pub fn new(simulation: &Simulation, phone: u32) -> Self {
        let Simulation { workload, link, mut client, server, cold, second_link, bulk_on_both, id_swapper } =
            simulation.clone();
        let second_path = link.second.as_ref().and(second_link.second_path());
        client.quic.second_path = second_path.unwrap_or_default();
        let start = Instant::now();
        let seed = link.seed << 32 | u64::from(phone);
        let has_stays = workload.has_stays();
        let site = if has_stays { Site::for_trips(!seed) } else { Site::new(!seed) };
        let mut pair = Pair::new(&site, &link, phone, client, server, start + WARM_UP);
        pair.now = start;
        if has_stays {
            pair.start_process(seed, Start::Launch);
        }
        if second_path.is_some() {
            pair.use_both_networks();
            pair.bulk_on_both = bulk_on_both;
        }
        let epoch = start + WARM_UP;
        let second_network = link.second.is_some().then(|| SecondNetwork {
            handovers: match second_path {
                Some(_) => VecDeque::new(),
                None => handovers(&link, phone.into(), epoch, workload.duration()).into(),
            },
            head_start: second_path.map(SecondPath::head_start),
            race_at: None,
            radio: Wakefulness::during(epoch..epoch + workload.duration()),
            bytes: 0,
        });
        let mut requests = workload.requests(phone);
        let minter = id_swapper
            .is_some()
            .then(|| Minter::new((u128::from(link.seed) << 32 | u128::from(phone)).to_le_bytes()));
        if let Some((swapper, minter)) = id_swapper.zip(minter.clone()) {
            requests = swapper.mint(requests, minter);
        }
        Self {
            pair,
            minter,
            epoch: start + WARM_UP,
            cold: cold || has_stays,
            upcoming: requests.peekable(),
            edge: Edge::new(workload),
            queued: VecDeque::new(),
            open: FxHashMap::default(),
            line: Line::Down,
            cancellations: BinaryHeap::new(),
            second_network,
            process_seed: seed,
            news: Vec::new(),
            totals: Totals::default(),
        }
    }

    /// Runs to the end, and hands each request to `on_end` as it ends.
    pub fn run(self, mut on_end: impl FnMut(Ended)) -> Totals {
        self.follow(|news| match news {
            News::Began { .. } | News::Due(_) => {}
            News::Ended(ended) => on_end(ended),
        })
    }

    /// Runs to the end, and records all of it.
    pub(super) fn record(self, recorder: &mut Recorder) -> Totals {
        self.follow(|news| match news {
            News::Began { phone, start, at } => recorder.began(phone, start, at),
            News::Due(request) => recorder.due(&request),
            News::Ended(ended) => ended.record(recorder),
        })
    }

    fn follow(mut self, mut on_news: impl FnMut(News)) -> Totals {
        self.hand_over();
        if !self.cold {
            self.dial();
        }
        let mut give_up = self.epoch + PATIENCE;
        while self.upcoming.peek().is_some() || !self.is_idle() {
            let next_request = self.upcoming.peek().map(|request| request.at);
            let next_cancellation = self.cancellations.peek().map(|at| at.0);
            let next_action =
                next_request.into_iter().chain(next_cancellation).min().map(|at| self.epoch + at);
            let next_handover = self.second_network.as_ref().and_then(SecondNetwork::next_action);
            let next_action = next_action.into_iter().chain(next_handover).min();
            if !self.pair.step(next_action.unwrap_or(give_up)) && next_action.is_none() {
                break;
            }
            self.hand_over();
            self.race();
            self.watch_second_radio();
            self.serve();
            self.listen();
            self.cancel();
            self.leave();
            self.send();
            if next_action.is_some() || !self.news.is_empty() {
                give_up = self.pair.now + PATIENCE;
            }
            self.news.drain(..).for_each(&mut on_news);
        }
        let unsent = self.queued.drain(..).map(|request| Ended::unsent(request, Ending::Unfinished));
        let open = self.open.drain().map(|(id, open)| open.end(id, Ending::Unfinished));
        unsent.chain(open).map(News::Ended).for_each(on_news);

        self.count_connection();
        let (up, down) = (self.pair.up.stats(), self.pair.down.stats());
        let second = self.second_network.is_some().then_some(up.second_bytes + down.second_bytes);
        self.totals.link_bytes = LinkBytes { up: up.bytes, down: down.bytes, second };
        if let Some(second) = &self.second_network {
            self.totals.count("second_radio_awake_ms", second.radio.millis());
        }
        self.totals.count("packets_up", up.packets);
        self.totals.count("packets_down", down.packets);
        self.totals.count("packets_dropped_by_queues", up.dropped + down.dropped);
        self.totals
    }

    fn dial(&mut self) {
        self.count_connection();
        self.pair.take_server();
        self.pair.dial();
        if let Some((client, minter)) = self.pair.client().zip(self.minter.clone()) {
            client.set_minter(minter);
        }
        if let Some(client) = self.pair.client()
            && !self.queued.is_empty()
        {
            client.quic_mut().hurry_handshake();
        }
        if let Some(second) = &mut self.second_network {
            second.race_at = second.head_start.map(|wait| self.pair.now + wait);
        }
        self.line = Line::Dialling;
        self.totals.count("connections", 1);
    }

    fn serve(&mut self) {
        let (now, clock) = (self.pair.now, self.clock());
        let Some(server) = self.pair.server() else { return };
        self.edge.serve(now, clock, server, |id, arrived| {
            if let Some(open) = self.open.get_mut(&id) {
                open.arrived = Some(arrived);
            }
        });
    }

    fn listen(&mut self) {
        while let Some(event) = self.pair.client().and_then(Connection::poll) {
            match event {
                Event::Connected => self.line = Line::Up,
                Event::Closed(_) => self.line = Line::Down,
                Event::Head { id, fields, end, blocked, .. } => {
                    let open = self.open.get_mut(&id).expect("a response answers an open request");
                    (open.response, open.response_blocked) = (fields, blocked);
                    if end { self.finish(id) } else { self.read(id) }
                }
                Event::Readable(id) => self.read(id),
                Event::Failed { id, failure } => self.retry(id, &failure),
                _ => {}
            }
        }
    }

    fn read(&mut self, id: StreamId) {
        let now = self.pair.now;
        let (Some(client), Some(open)) = (self.pair.client(), self.open.get_mut(&id)) else { return };
        loop {
            match client.recv(now, id) {
                Recv::Body(piece) => open.body.push(&piece),
                Recv::Trailers(_) => {}
                Recv::End => return self.finish(id),
                Recv::Pending | Recv::Failed(_) => return,
            }
        }
    }

    fn finish(&mut self, id: StreamId) {
        let open = self.open.remove(&id).expect("a request ends once");
        let ending =
            if open.is_right() { Ending::Answered(self.clock() - open.request.at) } else { Ending::Wrong };
        self.totals
            .count("requests_blocked", open.arrived.as_ref().is_some_and(|request| request.blocked).into());
        self.totals.count("responses_blocked", open.response_blocked.into());
        self.end(open.end(id, ending));
    }

    /// The real client keys what is not idempotent, so it may send again whatever has had no answer yet.
    fn retry(&mut self, id: StreamId, failure: &Failure) {
        let open = self.open.remove(&id).expect("a request ends once");
        if open.response.is_empty() && !open.request.is_overdue(self.clock()) {
            self.totals.count("retries", 1);
            self.queued.push_back(open.request);
        } else {
            self.end(open.end(id, Ending::Failed(failure.to_string())));
        }
    }

    fn hand_over(&mut self) {
        let now = self.pair.now;
        while let Some((_, access)) = self
            .second_network
            .as_mut()
            .and_then(|second| second.handovers.pop_front_if(|(at, _)| *at <= now))
        {
            self.pair.move_to(access);
            self.totals.count("handovers", 1);
            // A handshake cannot move.
            if self.line == Line::Dialling {
                self.dial();
            }
        }
    }

    /// Dials on the second network too if the handshake is slow, and goes on with the first to finish.
    fn race(&mut self) {
        let now = self.pair.now;
        let Some(second) = &mut self.second_network else { return };
        if second.race_at.take_if(|at| *at <= now).is_some()
            && self.pair.client().is_some_and(|client| client.quic().is_handshaking())
        {
            let rival = self.pair.dial_rival();
            rival.quic_mut().hurry_handshake();
            if let Some(minter) = self.minter.clone() {
                rival.set_minter(minter);
            }
        }
        if self.pair.judge_race() {
            self.totals.count("handshakes_won_on_second", 1);
            let mut went_early = Vec::from_iter(self.open.drain());
            went_early.sort_by_key(|(id, _)| Reverse(u64::from(*id)));
            for (_, open) in went_early {
                self.queued.push_front(open.request);
            }
        }
    }

    fn watch_second_radio(&mut self) {
        let Some(second) = &mut self.second_network else { return };
        let bytes = self.pair.up.stats().second_bytes + self.pair.down.stats().second_bytes;
        if std::mem::replace(&mut second.bytes, bytes) != bytes {
            second.radio.on_packet(self.pair.now);
        }
    }

    /// Cancels the requests whose time has come.
    fn cancel(&mut self) {
        let clock = self.clock();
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
            self.pair.client().expect("an open request has a connection").cancel(id);
            let open = self.open.remove(&id).expect("a request ends once");
            self.end(open.end(id, ending));
        }
    }

    /// Ends the connection once a stay's last request has ended.
    fn leave(&mut self) {
        let now = self.pair.now;
        if self.line != Line::Down
            && self.is_idle()
            && self.upcoming.peek().is_some_and(|next| next.start.is_some())
            && !self.pair.awaits_a_ticket()
            && let Some(client) = self.pair.client()
        {
            client.close(now);
            self.line = Line::Down;
        }
    }

    fn begin_stay(&mut self, start: Start, first: &Request) {
        if start != Start::Return {
            self.count_connection();
            self.pair.take_server();
            self.process_seed = self.process_seed.wrapping_add(1 << 48);
            self.pair.start_process(self.process_seed, start);
        }
        self.news.push(News::Began { phone: first.phone, start, at: first.at });
    }

    fn is_idle(&self) -> bool {
        self.open.is_empty() && self.queued.is_empty()
    }

    fn end(&mut self, ended: Ended) {
        self.news.push(News::Ended(ended));
    }

    fn send(&mut self) {
        let (now, clock) = (self.pair.now, self.clock());
        while let Some(request) = self.upcoming.next_if(|request| self.epoch + request.at <= now) {
            if let Some(start) = request.start
                && self.is_idle()
            {
                self.begin_stay(start, &request);
            }
            self.cancellations.extend(request.cancel_after.map(|after| Reverse(request.at + after)));
            self.news.push(News::Due(request.clone()));
            self.queued.push_back(request);
        }
        while let Some(request) = self.queued.pop_front_if(|request| request.is_overdue(clock)) {
            self.end(Ended::unsent(request, Ending::Failed("not sent before its deadline".into())));
        }
        if self.line == Line::Down && !self.queued.is_empty() {
            self.dial();
        }
        let is_early = self.line == Line::Dialling
            && self.pair.client().is_some_and(|client| client.quic().early_data() == EarlyData::Offered);
        // So many wait for the handshake, and reads pass them.
        let mut passed = 0;
        while (self.line == Line::Up || is_early)
            && let Some(request) = self.queued.remove(passed)
        {
            let client = self.pair.client().expect("the line is up");
            let (fields, has_body) = (request.fields(), request.request_bytes > 0);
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

    fn count_connection(&mut self) {
        let totals = &mut self.totals;
        let mut copy_bytes = 0;
        if let Some(client) = self.pair.client().as_deref().map(Connection::stats) {
            totals.count("refused_inserts", client.encoder.refused_inserts);
            totals.count("literal_fallbacks", client.encoder.literal_fallbacks);
            totals.count("early_data_accepted", (client.quic.early_data == EarlyData::Accepted).into());
            totals.count("repair_bytes_up", client.quic.repair_bytes);
            copy_bytes += client.quic.second_path_copy_bytes;
        }
        if let Some(server) = self.pair.server().as_deref().map(Connection::stats) {
            totals.count("response_header_bytes", server.header_bytes.encoded);
            totals.count("repair_bytes_down", server.quic.repair_bytes);
            copy_bytes += server.quic.second_path_copy_bytes;
            totals.blocked_streams_peak = totals.blocked_streams_peak.max(server.blocked_streams_peak as u64);
            totals.decoder_bytes_peak = totals.decoder_bytes_peak.max(server.decoder_bytes_peak as u64);
        }
        if self.second_network.is_some() {
            totals.count("second_path_copy_bytes", copy_bytes);
        }
    }

    /// The workload's clock.
    fn clock(&self) -> Duration {
        self.pair.now.saturating_duration_since(self.epoch)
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

    /// Whether both header lists and both bodies arrived byte for byte.
    fn is_right(&self) -> bool {
        let same = |a: &[Field], b: &[Field]| {
            a.iter().map(|f| (&f.name, &f.value)).eq(b.iter().map(|f| (&f.name, &f.value)))
        };
        self.body.is_right()
            && self.arrived.as_ref().is_some_and(|arrived| {
                same(&arrived.fields, &self.fields)
                    && same(&arrived.response, &self.response)
                    && arrived.body_bytes == self.request.request_bytes
            })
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

    fn record(self, recorder: &mut Recorder) {
        if let Some((_, bytes)) = self.sent {
            recorder.header_bytes(self.request.at, bytes.raw as usize, bytes.encoded as usize);
        }
        recorder.ended(&self.request, self.ending);
    }
}

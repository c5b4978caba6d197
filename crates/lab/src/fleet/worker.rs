//! One thread's share of a fleet: its phones follow their timetables, and it keeps their score.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::Method;
use larkwire::Timeouts;
use larkwire::payment;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::phone::{LATE, Turn};
use super::rider::Rider;
use super::{Finished, Handling, Observation, Options, Phone, Progress, Tower};
use crate::history::{Moment, Outcome, Purpose};
use crate::link::{Access, SecondLinkUse, Wakefulness, handovers};
use crate::report::{Ending, LinkBytes, Payments, Recorder, Report};
use crate::sim::Totals;
use crate::sim::app::News;
use crate::workload::{IdSwapper, Request, Start};

/// Phones dial during this share of the warm-up. The rest is for the last handshakes to finish.
const DIALLING_SHARE: f64 = 0.7;
/// The slowest transfer that the end of a run waits for.
const CRAWL_BYTES_PER_SECOND: u64 = 8_000;
/// The audit begins evenly over this time, so that it is no burst.
const AUDIT_RAMP: Duration = Duration::from_secs(2);
/// It takes longer if a thread's phones would begin closer together than this.
const AUDIT_SPACING: Duration = Duration::from_millis(3);
/// The time that a phone has to find its city. On a map, no stay's connection is closed sooner.
const SETTLING: Duration = Duration::from_secs(5);

pub(super) struct Worker {
    pub(super) options: Arc<Options>,
    pub(super) phones: Vec<u32>,
    pub(super) swapper: Option<IdSwapper>,
    pub(super) epoch: Instant,
    pub(super) stop: CancellationToken,
    pub(super) tally: Arc<Mutex<Tally>>,
}

#[derive(Default)]
pub(super) struct Tally {
    pub(super) progress: Progress,
    recorder: Recorder,
    /// Whether each idempotency key was answered.
    keys: FxHashMap<Bytes, bool>,
    /// The most body bytes, both ways together, of any request so far.
    largest_exchange: u64,
    link_bytes: LinkBytes,
    blocked_streams_peak: u64,
    decoder_bytes_peak: u64,
    counters: BTreeMap<&'static str, u64>,
}

/// A stay, until its first request after [`SETTLING`].
struct Arrival {
    start: Start,
    at: Instant,
    requests: u32,
    bytes_before: u64,
}

/// A request that has started. It counts as unfinished unless it is given another ending before it is dropped.
struct Open<'a> {
    tally: &'a Mutex<Tally>,
    request: &'a Request,
    ending: Ending,
}

/// The least time that a thread gets to make this many phones before the clock starts.
pub(super) fn set_up_time(phones: usize) -> Duration {
    Duration::from_millis(200) + Duration::from_micros(50) * phones as u32
}

impl Worker {
    /// Runs the phones to the end, on this thread.
    pub(super) fn work(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(Arc::new(self).run())
    }

    async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        let link = &self.options.link;
        let networks = if self.options.second_link.is_some() { 2 } else { 1 };
        let tower = Tower::start(
            (self.options.sockets / self.options.threads / networks).try_into()?,
            self.options.cuts.clone(),
        );
        if let Some(map) = &self.options.map {
            tower.put_on(map.clone());
        }
        let (timetables, requests) = (TaskTracker::new(), TaskTracker::new());
        let end = self.options.workload.duration();
        let mut riders = Vec::with_capacity(self.phones.len());
        for (index, &number) in self.phones.iter().enumerate() {
            let network = tower.add_phone(link.as_ref(), number, self.epoch);
            let networks = match self.options.second_link {
                Some(SecondLinkUse::Always | SecondLinkUse::WhenLate) => tower.networks_of(number),
                Some(SecondLinkUse::Handover) | None => Vec::new(),
            };
            if self.options.second_link.is_some() {
                tower.watch_second_radio(number, Wakefulness::during(self.epoch..self.epoch + end));
            }
            let rider = Arc::new(Rider::new(number, self.options.clone(), network, networks));
            if let (Some(link), Some(SecondLinkUse::Handover)) = (link, self.options.second_link) {
                let moves = handovers(link, number.into(), self.epoch, end);
                tokio::spawn(self.clone().hand_over(tower.clone(), Arc::downgrade(&rider), moves));
            }
            if !self.options.warm_up.is_zero() {
                tokio::spawn(self.clone().warm_up(rider.clone(), self.place(index)));
            }
            timetables.spawn(self.clone().follow_timetable(rider.clone(), tower.clone(), requests.clone()));
            riders.push(rider);
        }

        timetables.close();
        timetables.wait().await;
        requests.close();
        // A request that outlasts both of its limits and a very slow transfer is left open: it is unfinished.
        let Timeouts { head, body_stall } = self.options.target.timeouts;
        let transfer = Duration::from_secs(self.tally.lock().largest_exchange / CRAWL_BYTES_PER_SECOND);
        let _ = timeout(head + body_stall + transfer + Duration::from_secs(5), requests.wait()).await;
        self.tally.lock().read_meters(&tower, &riders);

        let audits = TaskTracker::new();
        let ramp = AUDIT_RAMP.max(AUDIT_SPACING * riders.len() as u32);
        for (index, rider) in riders.iter().enumerate().filter(|(_, rider)| !rider.receipts.lock().is_empty())
        {
            audits.spawn(rider.clone().audit(ramp.mul_f64(self.place(index))));
        }
        audits.close();
        audits.wait().await;

        // Let the phones' goodbyes cross their links, so that the edges need not wait for them to time out.
        drop(riders);
        sleep(link.as_ref().map_or(Duration::ZERO, |link| link.rtt + link.jitter) + LATE).await;
        Ok(())
    }

    /// Where a phone stands among the others, from 0 to 1.
    fn place(&self, index: usize) -> f64 {
        index as f64 / self.phones.len() as f64
    }

    async fn warm_up(self: Arc<Self>, rider: Arc<Rider>, place: f64) {
        sleep_until((self.epoch - self.options.warm_up.mul_f64(1.0 - DIALLING_SHARE * place)).into()).await;
        if let Err(error) = rider.phone().client.connect().await {
            tracing::debug!(%error, phone = rider.number, "cannot connect ahead of the workload");
        }
    }

    /// Plays the phone's system, and an app that passes its news on. It does not keep the phone alive.
    async fn hand_over(self: Arc<Self>, tower: Tower, rider: Weak<Rider>, moves: Vec<(Instant, Access)>) {
        for (at, access) in moves {
            sleep_until(at.into()).await;
            let Some(rider) = rider.upgrade() else { return };
            tower.set_access(rider.number, access);
            self.tally.lock().count("handovers", 1);
            if let Some(phone) = rider.running() {
                phone.client.network_changed();
            }
        }
    }

    async fn follow_timetable(self: Arc<Self>, rider: Arc<Rider>, tower: Tower, requests: TaskTracker) {
        let mut arrival: Option<Arrival> = None;
        let mut swapper = self.swapper.clone();
        let timetable = async {
            for mut request in self.options.workload.requests(rider.number) {
                let due = self.epoch + request.at;
                if let Some(start) = request.start
                    && rider.falls_idle_by(due).await
                {
                    if let Some(arrival) = arrival.take() {
                        sleep_until(due.min(arrival.at + SETTLING).into()).await;
                    }
                    // Boxed, so that a phone pays for a close only while it is in one.
                    Box::pin(self.end_stay(&rider, start, due)).await;
                    self.tally.lock().recorder.began(rider.number, start, request.at);
                    if self.options.map.is_some() {
                        arrival = Some(Arrival { start, at: due, requests: 0, bytes_before: 0 });
                    }
                }
                sleep_until(due.into()).await;
                let moment =
                    arrival.as_mut().and_then(|arrival| arrival.note(due, tower.bytes_of(rider.number)));
                if matches!(moment, Some(Moment::Settled { .. })) {
                    arrival = None;
                }
                if let Some(swapper) = &mut swapper {
                    swapper.mint_into(&mut request, rider.phone().client.minter());
                }
                requests.spawn(rider.open.track_future(self.clone().send(rider.clone(), request, moment)));
            }
        };
        self.stop.run_until_cancelled(timetable).await;
    }

    async fn end_stay(&self, rider: &Rider, next: Start, next_due: Instant) {
        if let Some(phone) = rider.running() {
            self.tally.lock().read_connection(&phone);
        }
        if let Some(ended) = rider.leave(next, next_due).await {
            self.tally.lock().read_client(&ended);
        }
    }

    async fn send(self: Arc<Self>, rider: Arc<Rider>, mut request: Request, moment: Option<Moment>) {
        let due = self.epoch + request.at;
        let client_keys =
            (self.options.client_keys)(&request) && [Method::POST, Method::PATCH].contains(&request.method);
        request.headers.retain(|(name, _)| !client_keys || name != payment::KEY.as_str());
        if request.method == Method::PUT && (self.options.marks_puts)(request.phone) {
            request.headers.push((crate::history::SAFE_TO_RUN_LATE.into(), "?1".into()));
        }
        if self.options.edges_trace {
            let may_set = crate::history::edge_may_set(|name| request.header(name).is_some());
            request.headers.push((crate::history::EDGE_MAY_SET.into(), may_set.into()));
        }
        // The tally needs a name for each payment, and the client's key is not known yet.
        let stand_in = client_keys.then(|| Bytes::from(uuid::Uuid::new_v4().to_string()));
        let key = request.header(payment::KEY.as_str()).or(stand_in.as_ref());
        self.tally.lock().start(&request, key, due);
        let mut open = Open { tally: &self.tally, request: &request, ending: Ending::Unfinished };

        // A handle that is taken first cannot be steered, so the audit of a client's key starts from the last one.
        let handling = match key {
            _ if client_keys => Handling::Keyed,
            Some(_) if self.options.audit => Handling::Take,
            _ => Handling::None,
        };
        let phone = rider.phone();
        let first_edge = self.options.observer.as_ref().and_then(|_| phone.edge());
        let finished = phone.call_in_turn(&request, handling, Some(Turn { due, moment })).await;
        open.ending = finished.ending(due.elapsed());
        self.tally.lock().finish(&request, key, &finished, &open.ending);
        if let Some(observer) = &self.options.observer {
            observer(&Observation {
                request: &request,
                due,
                finished: &finished,
                first_edge,
                last_edge: phone.edge(),
            });
        }
        drop(open);
        let purpose = if finished.is_confirmed() { Purpose::Audit } else { Purpose::Resume };
        // Without a stamp nothing deduplicates the payment, and sending it again would run it again.
        if let Some(handle) = finished.handle.filter(|handle| self.options.audit && handle.stamp().is_some())
        {
            rider.receipts.lock().push((request, handle, purpose));
        }
    }
}

impl Arrival {
    /// Takes a request, and the bytes that its phone's link has carried so far.
    fn note(&mut self, due: Instant, link_bytes: u64) -> Option<Moment> {
        let Self { start, requests, .. } = *self;
        self.requests += 1;
        if requests == 0 {
            self.bytes_before = link_bytes;
            return Some(Moment::Opening(start));
        }
        let bytes = u32::try_from(link_bytes - self.bytes_before).unwrap_or(u32::MAX);
        (due >= self.at + SETTLING).then_some(Moment::Settled { start, requests, bytes })
    }
}

impl Tally {
    pub(super) fn add(&mut self, other: &Self) {
        self.recorder.merge(&other.recorder);
        for (key, answered) in &other.keys {
            *self.keys.entry(key.clone()).or_default() |= answered;
        }
        self.link_bytes += other.link_bytes;
        self.raise_peaks(other.blocked_streams_peak, other.decoder_bytes_peak);
        other.counters.iter().for_each(|(name, count)| self.count(name, *count));
    }

    pub(super) fn report(&self) -> Report {
        let answered = self.keys.values().filter(|&&answered| answered).count() as u64;
        let payments = Payments { sent: self.keys.len() as u64, answered, ..Payments::default() };
        Report {
            link_bytes: self.link_bytes,
            blocked_streams_peak: self.blocked_streams_peak,
            decoder_bytes_peak: self.decoder_bytes_peak,
            payments: (payments.sent > 0).then_some(payments),
            counters: self.counters.iter().map(|(name, count)| ((*name).to_owned(), *count)).collect(),
            ..self.recorder.report()
        }
    }

    /// Takes the news of light phones.
    pub(super) fn hear(&mut self, news: impl Iterator<Item = News>) {
        for news in news {
            match &news {
                News::Began { .. } => {}
                News::Due(request) => self.count_start(request, request.header(payment::KEY.as_str())),
                News::Ended(ended) => {
                    self.count_end(ended.request.header(payment::KEY.as_str()), &ended.ending)
                }
            }
            news.record(&mut self.recorder);
        }
    }

    pub(super) fn add_totals(&mut self, totals: &Totals) {
        self.link_bytes += totals.link_bytes;
        totals.counters.iter().for_each(|(name, count)| self.count(name, *count));
    }

    fn start(&mut self, request: &Request, key: Option<&Bytes>, due: Instant) {
        self.recorder.due(request);
        self.count_start(request, key);
        if due.elapsed() > LATE {
            self.count("requests_started_late", 1);
        }
    }

    fn count_start(&mut self, request: &Request, key: Option<&Bytes>) {
        self.progress.sent += 1;
        self.largest_exchange = self.largest_exchange.max(request.request_bytes + request.response_bytes);
        if let Some(key) = key {
            self.keys.entry(key.clone()).or_default();
        }
    }

    fn finish(&mut self, request: &Request, key: Option<&Bytes>, finished: &Finished, ending: &Ending) {
        if let Some(bytes) = finished.header_bytes {
            self.recorder.header_bytes(request.at, bytes.raw as usize, bytes.encoded as usize);
        }
        if matches!(&finished.outcome, Outcome::Response(response) if response.cached) {
            self.count("answers_from_a_cache", 1);
        }
        self.count_end(key, ending);
    }

    fn count_end(&mut self, key: Option<&Bytes>, ending: &Ending) {
        match ending {
            Ending::Answered(_) => {
                self.progress.answered += 1;
                self.keys.extend(key.map(|key| (key.clone(), true)));
            }
            Ending::Cancelled(_) => self.progress.sent -= 1,
            Ending::Failed(_) | Ending::Wrong | Ending::Unfinished => self.progress.failed += 1,
        }
    }

    fn read_meters(&mut self, tower: &Tower, riders: &[Arc<Rider>]) {
        self.link_bytes = tower.link_bytes();
        if self.link_bytes.second.is_some() {
            self.count("second_radio_awake_ms", tower.second_radio_millis());
        }
        for phone in riders.iter().filter_map(|rider| rider.running()) {
            self.read_client(&phone);
            self.read_connection(&phone);
        }
    }

    /// Call it once for each process.
    fn read_client(&mut self, phone: &Phone) {
        let stats = phone.client.stats();
        self.count("connections", stats.connections);
        self.count("moves_from_a_silent_edge", stats.moves);
        self.count("retries", stats.retries);
    }

    fn read_connection(&mut self, phone: &Phone) {
        if let Some(stats) = phone.client.connection().map(|connection| connection.stats()) {
            self.raise_peaks(stats.blocked_streams_peak as u64, stats.decoder_bytes_peak as u64);
        }
    }

    fn raise_peaks(&mut self, blocked_streams: u64, decoder_bytes: u64) {
        self.blocked_streams_peak = self.blocked_streams_peak.max(blocked_streams);
        self.decoder_bytes_peak = self.decoder_bytes_peak.max(decoder_bytes);
    }

    fn count(&mut self, name: &'static str, count: u64) {
        *self.counters.entry(name).or_default() += count;
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        let ending = std::mem::replace(&mut self.ending, Ending::Unfinished);
        self.tally.lock().recorder.ended(self.request, ending);
    }
}

//! One thread's share of a fleet: its phones follow their timetables, and it keeps their score.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::Method;
use larkwire::Timeouts;
use larkwire::payment::{self, Handle};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::{Finished, Handling, Observation, Options, Phone, Progress, Tower};
use crate::history::Purpose;
use crate::report::{Ending, LinkBytes, Payments, Recorder, Report};
use crate::workload::{Class, IdSwapper, Request};

/// The least time that threads get to make their phones before the clock starts.
pub(super) const SET_UP: Duration = Duration::from_millis(200);
/// A request that starts this long after it was due shows that the fleet itself is short of CPU.
const LATE: Duration = Duration::from_millis(50);
/// Phones dial during this share of the warm-up. The rest is for the last handshakes to finish.
const DIALLING_SHARE: f64 = 0.7;
/// The slowest transfer that the end of a run waits for.
const CRAWL_BYTES_PER_SECOND: u64 = 8_000;
/// How many payments one phone audits at once.
const AUDIT_WIDTH: usize = 2;
/// The audit begins evenly over this time, so that it is no burst.
const AUDIT_RAMP: Duration = Duration::from_secs(2);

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

/// A phone, and the payments that it keeps for the audit.
struct Rider {
    phone: Phone,
    receipts: Mutex<Vec<(Request, Handle, Purpose)>>,
}

/// A request that has started. It counts as unfinished unless it is given another ending before it is dropped.
struct Open<'a> {
    tally: &'a Mutex<Tally>,
    class: Class,
    at: Duration,
    ending: Ending,
}

impl Worker {
    /// Runs the phones to the end, on this thread.
    pub(super) fn work(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(Arc::new(self).run())
    }

    async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        let Options { target, link, history, standard, .. } = &*self.options;
        let tower = Tower::start(
            (self.options.sockets / self.options.threads).try_into()?,
            self.options.cuts.clone(),
        );
        let (timetables, requests) = (TaskTracker::new(), TaskTracker::new());
        let mut riders = Vec::with_capacity(self.phones.len());
        for (index, &number) in self.phones.iter().enumerate() {
            let client = target.client().standard(*standard).network(tower.add_phone(
                link.as_ref(),
                number,
                self.epoch,
            ));
            let phone = target.phone(number, client, history.clone())?;
            let rider = Arc::new(Rider { phone, receipts: Mutex::default() });
            if !self.options.warm_up.is_zero() {
                tokio::spawn(self.clone().warm_up(rider.clone(), self.place(index)));
            }
            timetables.spawn(self.clone().follow_timetable(rider.clone(), requests.clone()));
            riders.push(rider);
        }

        timetables.close();
        timetables.wait().await;
        requests.close();
        // A request that outlasts both of its limits and a very slow transfer is left open: it is unfinished.
        let Timeouts { head, body_stall } = Timeouts::default();
        let transfer = Duration::from_secs(self.tally.lock().largest_exchange / CRAWL_BYTES_PER_SECOND);
        let _ = timeout(head + body_stall + transfer + Duration::from_secs(5), requests.wait()).await;
        self.tally.lock().read_meters(&tower, &riders);

        let audits = TaskTracker::new();
        for (index, rider) in riders.iter().enumerate().filter(|(_, rider)| !rider.receipts.lock().is_empty())
        {
            audits.spawn(rider.clone().audit(AUDIT_RAMP.mul_f64(self.place(index))));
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
        if let Err(error) = rider.phone.client.connect().await {
            tracing::debug!(%error, phone = rider.phone.number, "cannot connect ahead of the workload");
        }
    }

    async fn follow_timetable(self: Arc<Self>, rider: Arc<Rider>, requests: TaskTracker) {
        let mut timetable = self.options.workload.requests(rider.phone.number);
        if let Some(swapper) = self.swapper.clone() {
            timetable = swapper.mint(timetable, rider.phone.client.minter().clone());
        }
        let timetable = async {
            for request in timetable {
                sleep_until((self.epoch + request.at).into()).await;
                requests.spawn(self.clone().send(rider.clone(), request));
            }
        };
        self.stop.run_until_cancelled(timetable).await;
    }

    async fn send(self: Arc<Self>, rider: Arc<Rider>, mut request: Request) {
        let due = self.epoch + request.at;
        let client_keys = (self.options.client_keys)(request.phone)
            && [Method::POST, Method::PATCH].contains(&request.method);
        request.headers.retain(|(name, _)| !client_keys || name != payment::KEY.as_str());
        if request.method == Method::PUT && (self.options.marks_puts)(request.phone) {
            request.headers.push((crate::history::SAFE_TO_RUN_LATE.into(), "?1".into()));
        }
        // The tally needs a name for each payment, and the client's key is not known yet.
        let stand_in = client_keys.then(|| Bytes::from(uuid::Uuid::new_v4().to_string()));
        let key = request.header(payment::KEY.as_str()).or(stand_in.as_ref());
        self.tally.lock().start(&request, key, due);
        let mut open =
            Open { tally: &self.tally, class: request.class, at: request.at, ending: Ending::Unfinished };

        // A handle that is taken first cannot be steered, so the audit of a client's key starts from the last one.
        let handling = match key {
            _ if client_keys => Handling::Keyed,
            Some(_) if self.options.audit => Handling::Take,
            _ => Handling::None,
        };
        let first_edge = self.options.observer.as_ref().and_then(|_| rider.phone.edge());
        let finished = rider.phone.call(&request, handling).await;
        open.ending = finished.ending(due.elapsed());
        self.tally.lock().finish(&request, key, &finished, &open.ending);
        if let Some(observer) = &self.options.observer {
            observer(&Observation {
                request: &request,
                due,
                finished: &finished,
                first_edge,
                last_edge: rider.phone.edge(),
            });
        }
        let purpose = if finished.is_confirmed() { Purpose::Audit } else { Purpose::Resume };
        // Without a stamp nothing deduplicates the payment, and sending it again would run it again.
        if let Some(handle) = finished.handle.filter(|handle| self.options.audit && handle.stamp().is_some())
        {
            rider.receipts.lock().push((request, handle, purpose));
        }
    }
}

impl Rider {
    /// Sends every payment again. The history's checker judges the answers.
    async fn audit(self: Arc<Self>, delay: Duration) {
        sleep(delay).await;
        let (phone, receipts) = (&self.phone, std::mem::take(&mut *self.receipts.lock()));
        let again = |(request, handle, purpose)| async move {
            phone.call(&request, Handling::Again(&handle, purpose)).await;
        };
        stream::iter(receipts).for_each_concurrent(AUDIT_WIDTH, again).await;
    }
}

impl Tally {
    pub(super) fn add(&mut self, other: &Self) {
        self.recorder.merge(&other.recorder);
        for (key, answered) in &other.keys {
            *self.keys.entry(key.clone()).or_default() |= answered;
        }
        self.link_bytes.up += other.link_bytes.up;
        self.link_bytes.down += other.link_bytes.down;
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

    fn start(&mut self, request: &Request, key: Option<&Bytes>, due: Instant) {
        self.progress.sent += 1;
        self.largest_exchange = self.largest_exchange.max(request.request_bytes + request.response_bytes);
        if let Some(key) = key {
            self.keys.entry(key.clone()).or_default();
        }
        if due.elapsed() > LATE {
            self.count("requests_started_late", 1);
        }
    }

    fn finish(&mut self, request: &Request, key: Option<&Bytes>, finished: &Finished, ending: &Ending) {
        if let Some(bytes) = finished.header_bytes {
            self.recorder.header_bytes(request.at, bytes.raw as usize, bytes.encoded as usize);
        }
        if let Ending::Answered(_) = ending {
            self.progress.answered += 1;
            self.keys.extend(key.map(|key| (key.clone(), true)));
        } else {
            self.progress.failed += 1;
        }
    }

    fn read_meters(&mut self, tower: &Tower, riders: &[Arc<Rider>]) {
        (self.link_bytes.up, self.link_bytes.down) = tower.bytes_up_and_down();
        for client in riders.iter().map(|rider| &rider.phone.client) {
            let stats = client.stats();
            self.count("connections", stats.connections);
            self.count("moves_from_a_silent_edge", stats.moves);
            self.count("retries", stats.retries);
            if let Some(stats) = client.connection().map(|connection| connection.stats()) {
                self.raise_peaks(stats.blocked_streams_peak as u64, stats.decoder_bytes_peak as u64);
            }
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
        self.tally.lock().recorder.ended(self.class, self.at, ending);
    }
}

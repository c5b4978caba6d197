//! One worker's connections to one backend, and the bound on its work there.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, mem};

use futures_util::future::BoxFuture;
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::affinity::Point;
use super::connection::Connection;
use super::descriptors::{self, Idle};
use super::headroom::{Class, Fate, Headroom, Read};
use super::health::{Backend, PROBE_TIMEOUT};
use super::http1::Http1;
use super::http2::Http2;
use super::lanes::{Company, Lanes, Sharing};
use super::outlier::Sample;
use super::probe;
use super::reuse::{Patience, Reuse, Takes};
use super::usage::{Tally, Usage};
use crate::config::PoolSettings;
use crate::metrics::Counts;

/// The queue that a backend may have, unless `max_waiting` states a limit.
const QUEUE_PLACES: usize = 1024;
/// How long a request waits for a file descriptor.
const SHORTAGE_LIMIT: Duration = Duration::from_secs(1);
/// A NAT may have forgotten an HTTP/1.1 connection that has rested. A read on one is sent again after this long with no ACK.
const ACK_LIMIT: Duration = Duration::from_secs(1);

/// Only its worker touches an upstream, apart from the monitor's looks, so its locks are free.
#[repr(align(128))]
pub(crate) struct Upstream {
    pub(crate) backend: Arc<Backend>,
    /// Requests that have no response head yet.
    unanswered: AtomicUsize,
    /// Those of them that wait for the backend, and not for more of their client's body.
    waiting: AtomicUsize,
    /// Those of them that take a place, since they may be in the backend's queue.
    taken: AtomicUsize,
    /// All of them, and responses that are still being relayed.
    open: AtomicUsize,
    /// How many of those are streams, for each client's connection.
    streams: Mutex<HashMap<SocketAddr, usize>>,
    books: Mutex<Books>,
    /// The most recently used is last, so that the spare ones grow old and are closed.
    idle: Mutex<Vec<(Box<Http1>, Instant)>>,
    patience: Mutex<Patience>,
    lanes: Mutex<Lanes>,
    /// Held while opening an HTTP/2 connection, so that a burst opens one for its lane.
    dialing: [tokio::sync::Mutex<()>; 4],
}

/// The most requests that one worker has at one backend.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) waiting: usize,
    pub(super) open: usize,
    /// Whether a read that is in no queue gives up its place among those that wait.
    pub(super) is_measured: bool,
}

/// What a request that has no answer yet is doing.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for its client, or no longer at all.
    Aside,
    InPlace,
    /// It waits for the backend, and has given up its place.
    Held,
}

impl Limits {
    pub(super) fn of(settings: &PoolSettings) -> Self {
        Self {
            waiting: settings.max_waiting.map_or(QUEUE_PLACES, usize::from),
            open: settings.max_open.get(),
            is_measured: settings.max_waiting.is_none(),
        }
    }

    /// `None` keeps its place until it is answered.
    pub(super) fn class(self, is_harmless: bool, is_bulk: bool) -> Option<Class> {
        (self.is_measured && is_harmless).then_some(if is_bulk { Class::Bulk } else { Class::Prompt })
    }

    /// For a read that needs no place.
    pub(super) fn without_places(self) -> Self {
        Self { waiting: usize::MAX / 2, ..self }
    }

    /// For a [heavy](Usage::is_heavy) connection. Five eighths leave others room even for bulk requests.
    pub(super) fn for_heavy(self) -> Self {
        let part = |limit: usize| limit - limit / 8 * 3;
        Self { waiting: part(self.waiting), open: part(self.open), ..self }
    }
}

struct Books {
    headroom: Headroom,
    record: Record,
    /// Made by the worker, so that its buckets do not lie beside another's.
    counts: Option<Counts>,
}

/// What has happened since the monitor's last look.
#[derive(Default)]
pub(super) struct Record {
    pub(super) sample: Sample,
    /// Whether any response head has come.
    pub(super) heard: bool,
}

/// What a backend may yet do with a request's body once its response has ended, and for how long the edge allows it.
#[derive(Clone, Copy)]
pub(super) enum Afterwards {
    Nothing,
    MayReadBody(Duration),
}

/// What comes of asking for a connection.
pub(super) enum Connect {
    Ready(Connection),
    Opening(BoxFuture<'static, io::Result<Connection>>),
}

/// One request's place in an upstream, given up on drop.
pub(super) struct Slot {
    upstream: Arc<Upstream>,
    usage: Arc<Usage>,
    is_unanswered: bool,
    standing: Standing,
    read: Option<Read>,
    streamer: Option<SocketAddr>,
    started: Instant,
    is_trial: bool,
    /// Present in a sticky pool.
    client: Option<Point>,
    tally: Option<Tally>,
}

impl Upstream {
    pub(super) fn new(backend: Arc<Backend>) -> Self {
        Self {
            backend,
            unanswered: AtomicUsize::new(0),
            waiting: AtomicUsize::new(0),
            taken: AtomicUsize::new(0),
            streams: Mutex::default(),
            open: AtomicUsize::new(0),
            books: Mutex::new(Books {
                headroom: Headroom::new(QUEUE_PLACES / 4 * 3),
                record: Record::default(),
                counts: None,
            }),
            idle: Mutex::default(),
            patience: Mutex::default(),
            lanes: Mutex::default(),
            dialing: Default::default(),
        }
    }

    pub(crate) fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    pub(super) fn taken(&self) -> usize {
        self.taken.load(Relaxed)
    }

    /// Whether a read would need no place.
    pub(super) fn has_room(&self, now: Instant, class: Class) -> bool {
        self.books.lock().headroom.has_room(now, class) && self.can_hold()
    }

    fn can_hold(&self) -> bool {
        self.backend.is_http2() || self.backend.lent.has_more()
    }

    /// Whether so many places are taken that reads should soon give up theirs, if they may.
    pub(super) fn wants_overtaking(&self) -> bool {
        self.taken() >= QUEUE_PLACES / 4 && self.backend.config().settings.max_waiting.is_none()
    }

    /// The backend has served a request that was sent at this time.
    pub(super) fn on_served(&self, sent: Instant) {
        self.books.lock().headroom.on_served(sent);
    }

    /// What backends are compared by.
    pub(super) fn load(&self) -> usize {
        self.unanswered.load(Relaxed)
    }

    pub(crate) fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    /// The last quarter of an upstream is kept for requests that cannot wait.
    ///
    /// A stream may never end. So it gets no place in that quarter, and its client's connection, the `streamer`, no
    /// more places than it leaves to the others.
    pub(super) fn has_place(&self, limits: Limits, can_wait: bool, streamer: Option<SocketAddr>) -> bool {
        !self.is_filled_to(limits, if can_wait { 3 } else { 4 })
            && streamer.is_none_or(|streamer| {
                self.streams.lock().get(&streamer).unwrap_or(&0) + self.open() < limits.open - limits.open / 4
            })
    }

    pub(super) fn admit(
        self: &Arc<Self>,
        now: Instant,
        usage: &Arc<Usage>,
        streamer: Option<SocketAddr>,
        class: Option<Class>,
    ) -> Slot {
        if let Some(streamer) = streamer {
            *self.streams.lock().entry(streamer).or_default() += 1;
        }
        self.unanswered.fetch_add(1, Relaxed);
        self.open.fetch_add(1, Relaxed);
        usage.open.fetch_add(1, Relaxed);
        let mut slot = Slot {
            upstream: self.clone(),
            usage: usage.clone(),
            is_unanswered: true,
            standing: Standing::Aside,
            read: class.map(|class| self.books.lock().headroom.begin(now, class, || self.can_hold())),
            streamer,
            started: now,
            is_trial: false,
            client: None,
            tally: None,
        };
        slot.set_waiting(true);
        slot
    }

    /// Sends no more requests on the HTTP/2 connections that are open, so that each closes once it is unused.
    pub(super) fn retire_all(&self) {
        self.lanes.lock().retire(|_| true);
    }

    pub(super) fn take_record(&self) -> Record {
        mem::take(&mut self.books.lock().record)
    }

    /// Adds its counts of statuses and waits to the backend's.
    pub(crate) fn flush_counts(&self) {
        self.books.lock().counts.iter().for_each(Counts::flush);
    }

    /// Closes connections that have been idle too long, or that the backend has closed.
    pub(super) fn sweep(&self) {
        let limit = *self.backend.config().settings.idle_timeout;
        self.idle
            .lock()
            .retain_mut(|(connection, used)| used.elapsed() < limit && self.is_kept_open(connection, *used));
        self.lanes.lock().sweep(limit);
    }

    pub(super) fn is_filled_to(&self, limits: Limits, quarters: usize) -> bool {
        self.taken() * 4 / quarters >= limits.waiting || self.open() * 4 / quarters >= limits.open
    }

    fn take_idle(&self, takes: Takes, company: &Company) -> Option<Box<Http1>> {
        let mut idle = self.idle.lock();
        let rested = idle.last()?.1.elapsed();
        let is_allowed =
            || takes.allows(rested) && (takes != Takes::Trusted || self.patience.lock().covers(rested));
        if !is_allowed() && takes != Takes::New {
            // A new one takes the place of the oldest, or rare writes would each leave one behind. While that is young,
            // it is left to show the backend's patience, and the next gives way.
            let (oldest, used) = &mut idle[0];
            if !self.is_kept_open(oldest, *used) || !takes.allows(used.elapsed()) {
                idle.remove(0);
            } else if idle.len() > 1 && !is_allowed() {
                idle.remove(1);
            }
        }
        let (mut connection, _) = idle.pop_if(|_| is_allowed())?;
        // A large body may go unacknowledged because the backend is slow to read it.
        if !Takes::Recent.allows(rested) && company.upload.is_none() {
            connection.set_ack_limit(Some(ACK_LIMIT));
        }
        Some(connection)
    }

    fn is_kept_open(&self, idle: &mut Http1, used: Instant) -> bool {
        let rested = used.elapsed();
        let is_open = idle.is_quiet_now();
        self.patience.lock().observe(rested, is_open);
        is_open
    }

    fn keep(&self, mut connection: Box<Http1>) {
        connection.set_ack_limit(None);
        self.idle.lock().push((connection, Instant::now()));
    }

    /// Keeps a connection if it can take another request. Otherwise it stays open while the backend may have yet to read
    /// the body. Many servers have few connections to give, so a probe finds out when that is over.
    fn finish_http1(self: &Arc<Self>, mut connection: Box<Http1>, afterwards: Afterwards) {
        let reuse = if connection.is_intact() { connection.reuse } else { Reuse::Never };
        if reuse == Reuse::AtOnce {
            return self.keep(connection);
        }
        let may_keep = reuse == Reuse::AfterProbe && self.backend.probing.may_clear();
        let limit = match afterwards {
            Afterwards::MayReadBody(limit) => {
                connection.close_gently();
                limit
            }
            Afterwards::Nothing if may_keep => PROBE_TIMEOUT,
            Afterwards::Nothing => return,
        };
        let upstream = self.clone();
        self.backend.closing.tasks.spawn(timeout(limit, async move {
            // Not the health path, which may be costly.
            let probe = upstream.backend.probe_head(http::Method::OPTIONS, None);
            if !may_keep {
                probe::wait_until_read(&mut connection, &probe).await;
            } else if upstream.backend.probing.clear(&mut connection, &probe).await {
                upstream.keep(connection);
            }
        }));
    }

    fn share(&self, company: &Company, takes: Takes) -> Option<Http2> {
        self.lanes.lock().share(company, takes)
    }

    /// Takes a connection that has `rested` if it answers a ping, and else a new one.
    async fn confirm_or_dial(
        &self,
        rested: Option<Http2>,
        takes: Takes,
        company: &Company,
    ) -> io::Result<Connection> {
        if let Some(connection) = rested {
            if connection.pulse().confirm().await {
                return Ok(Connection::Http2(connection, None));
            }
            connection.leave_place();
        }
        let dialer = &self.backend.dialer;
        let _dialing =
            match self.backend.is_http2() && company.upload.is_none() && company.sharing == Sharing::AtOnce {
                true => Some(dialer.in_time(self.dialing[company.lane as usize].lock()).await?),
                false => None,
            };
        if let Some(opened_meanwhile) = self.share(company, takes) {
            return Ok(Connection::Http2(opened_meanwhile, None));
        }
        let started = Instant::now();
        let connection = loop {
            match dialer.dial(company.purpose()).await {
                Err(error) if descriptors::is_shortage(&error) && started.elapsed() < SHORTAGE_LIMIT => {
                    descriptors::close_idle();
                    // An HTTP/2 connection closes in its own task, and others' requests end in their own time.
                    tokio::time::sleep(started.elapsed()).await;
                }
                dialled => break dialled?,
            }
        };
        if let Connection::Http2(connection, _) = &connection {
            self.lanes.lock().add(connection, company);
        }
        Ok(connection)
    }
}

impl Idle for Upstream {
    fn close_idle(&self) {
        self.idle.lock().clear();
        self.lanes.lock().retire(|connection| connection.streams() == 0);
    }
}

impl Slot {
    pub(super) fn into_trial(mut self) -> Self {
        self.is_trial = true;
        self
    }

    pub(super) fn with_client(mut self, client: Option<Point>) -> Self {
        self.client = client;
        self
    }

    pub(super) fn with_tally(mut self, tally: Option<Tally>) -> Self {
        self.tally = tally;
        self
    }

    /// Whether the request is to find out how an ejected backend is doing.
    pub(super) fn is_trial(&self) -> bool {
        self.is_trial
    }

    pub(super) fn started(&self) -> Instant {
        self.started
    }

    pub(super) fn backend(&self) -> &Arc<Backend> {
        &self.upstream.backend
    }

    /// An HTTP/2 connection that has just been heard is as good as a new one, since a close says what it left unprocessed.
    pub(super) fn connect(&self, mut takes: Takes, company: Company) -> Connect {
        let apart =
            if self.backend().dialer.minds_resets.load(Relaxed) { company.kept_apart() } else { None };
        let company = apart.unwrap_or(company);
        let mut rested = None;
        if self.upstream.backend.is_http2() {
            // A relay may acknowledge what it drops, which looks like a busy backend. So even a read asks first.
            if takes == Takes::Any {
                takes = Takes::Recent;
            }
            rested = self.upstream.share(&company, Takes::Any);
            if let Some(connection) = rested.take_if(|it| it.pulse().vouches_for(takes)) {
                return Connect::Ready(Connection::Http2(connection, None));
            }
        } else if let Some(connection) = self.upstream.take_idle(takes, &company) {
            return Connect::Ready(Connection::Http1(connection));
        }
        let upstream = self.upstream.clone();
        Connect::Opening(Box::pin(async move { upstream.confirm_or_dial(rested, takes, &company).await }))
    }

    pub(super) fn is_sticky(&self) -> bool {
        self.client.is_some()
    }

    /// Sends no more requests on a connection that has failed one. Those under way carry on.
    pub(super) fn retire(&self, connection: Option<&Connection>) {
        if let Some(Connection::Http2(failed, _)) = connection {
            self.upstream.lanes.lock().retire(|other| other.is_same(failed));
        }
    }

    /// Says whether it is the backend that the request waits for.
    pub(super) fn set_waiting(&mut self, is_waiting: bool) {
        self.stand(match &self.read {
            _ if !is_waiting => Standing::Aside,
            Some(read) if read.is_held() => Standing::Held,
            _ => Standing::InPlace,
        });
    }

    /// Whether it may give up its place, and others may soon need that.
    pub(super) fn is_in_the_way(&self) -> bool {
        self.read.is_some() && self.standing == Standing::InPlace && self.upstream.taken() >= QUEUE_PLACES / 4
    }

    /// Gives up its place if it is known to be in no queue.
    pub(super) fn make_way(&mut self) {
        if self.standing == Standing::InPlace
            && let Some(read) = &mut self.read
            && self.upstream.can_hold()
        {
            self.upstream.books.lock().headroom.review(read, self.started);
            self.set_waiting(true);
        }
    }

    fn stand(&mut self, standing: Standing) {
        let before = mem::replace(&mut self.standing, standing);
        let count = |counter: &AtomicUsize, was: bool, is: bool| match (was, is) {
            (false, true) => _ = counter.fetch_add(1, Relaxed),
            (true, false) => _ = counter.fetch_sub(1, Relaxed),
            _ => {}
        };
        count(&self.upstream.waiting, before != Standing::Aside, standing != Standing::Aside);
        for counter in [&self.upstream.taken, &self.usage.taken] {
            count(counter, before == Standing::InPlace, standing == Standing::InPlace);
        }
        if !self.backend().is_http2() {
            for counter in self.backend().lent.counters() {
                count(counter, before == Standing::Held, standing == Standing::Held);
            }
        }
    }

    fn end_read(&mut self, fate: Fate) {
        if let Some(read) = self.read.take() {
            self.upstream.books.lock().headroom.end(Instant::now(), read, fate, self.upstream.taken());
        }
    }

    pub(super) fn answered(&mut self, now: Instant, status: StatusCode) {
        self.set_waiting(false);
        self.upstream.unanswered.fetch_sub(mem::take(&mut self.is_unanswered).into(), Relaxed);
        let waited = now - self.started;
        let Books { headroom, record, counts } = &mut *self.upstream.books.lock();
        counts.get_or_insert_with(|| self.upstream.backend.meter.counts()).record(status, waited);
        record.heard = true;
        let fate = if matches!(status.as_u16(), 500 | 502..=504) {
            self.add_to(&mut record.sample, None);
            Fate::Failed
        } else {
            self.add_to(&mut record.sample, Some(waited));
            headroom.on_served(self.started);
            Fate::Served(waited)
        };
        if let Some(read) = self.read.take() {
            headroom.end(now, read, fate, self.upstream.taken());
        }
    }

    /// Another backend has answered first. Returns the wait, which is the least that this one would have taken.
    pub(super) fn overtaken(&self, now: Instant) -> Duration {
        let waited = now - self.started;
        let record = &mut self.upstream.books.lock().record;
        self.add_to(&mut record.sample, (!self.is_trial).then_some(waited));
        waited
    }

    pub(super) fn failed(&mut self, error: &dyn Display) {
        self.end_read(Fate::Failed);
        self.add_to(&mut self.upstream.books.lock().record.sample, None);
        self.upstream.backend.suspect(error);
    }

    /// Counts it for or against its backend, as served after this `wait` or else as failed.
    fn add_to(&self, sample: &mut Sample, wait: Option<Duration>) {
        // The clients whose errors have ejected a backend may be the only ones left to show that it has recovered.
        let is_served_trial = self.is_trial && wait.is_some();
        if is_served_trial || self.client.is_none_or(|client| self.backend().complaints.hears(client, wait)) {
            match wait {
                Some(wait) => sample.add_wait(wait),
                None => sample.add_error(),
            }
        }
    }

    /// Gives back a connection whose request and response have ended.
    pub(super) fn finish(self, connection: Connection, afterwards: Afterwards) {
        match connection {
            Connection::Http1(connection) => self.upstream.finish_http1(connection, afterwards),
            Connection::Http2(connection, _) => {
                if let Afterwards::MayReadBody(limit) = afterwards {
                    connection.linger(&self.backend().closing.tasks, limit);
                }
                self.upstream.lanes.lock().finish(&connection);
                connection.leave_place();
            }
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.end_read(Fate::Cancelled);
        self.set_waiting(false);
        self.upstream.unanswered.fetch_sub(self.is_unanswered.into(), Relaxed);
        self.upstream.open.fetch_sub(1, Relaxed);
        if let Some(streamer) = self.streamer
            && let Entry::Occupied(mut held) = self.upstream.streams.lock().entry(streamer)
        {
            *held.get_mut() -= 1;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

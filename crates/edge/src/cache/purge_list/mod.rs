//! Follows the fleet's list of purges. `lines` says what to purge, and `standing` whether a hit may be served meanwhile.

mod lines;
mod standing;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkwire_runtime::safeguard::Safeguard;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use self::lines::{Applied, List, MOST_BYTES, News};
pub(crate) use self::lines::{host_name, is_prefix};
use self::standing::{Standing, Verdict};
use super::key::Scope;
use super::store::Store;
use crate::config::Config;
use crate::followed_file;
use crate::metrics::Snapshot;
use crate::source::{Reader, Source};

const READ_EVERY: Duration = Duration::from_millis(500);
/// While a reading hangs, another begins this often, so that the list is read soon after it is back.
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// A list that has lost its last lines is taken as being rewritten for this long. It ends within one wait for the list.
const SHORT_FOR: Duration = Duration::from_millis(1900);
const EMPTIED: &str = "it has lost all of its lines: keep the last one when you trim it, or add one";
/// How long one verdict serves all requests, so that hits take no lock.
const VERDICT_HOLDS: Duration = Duration::from_millis(100);
/// In place of a time, if there is no list.
const ALWAYS: u64 = u64::MAX;

pub(super) struct PurgeList {
    shared: Arc<Shared>,
    runtime: Handle,
    follower: Mutex<Option<(Source, AbortOnDropHandle<()>)>>,
}

struct Shared {
    store: Arc<Store>,
    began: Instant,
    /// In microseconds since then.
    serves_until: AtomicU64,
    /// `None` if there is no list.
    state: Mutex<Option<State>>,
    reading_wanted: Notify,
    reading_ended: Notify,
}

#[derive(Default)]
struct State {
    standing: Standing,
    /// The latest text whose purges the store has had.
    content: Bytes,
    position: u64,
    /// What is wrong with that text.
    fault: Option<String>,
    /// That, or why the latest reading failed.
    trouble: Option<String>,
}

/// What has been made of a reading.
enum Taken {
    Applied,
    /// It has lost lines, and may be half written.
    Short,
}

impl PurgeList {
    pub(super) fn new(store: Arc<Store>) -> Self {
        let shared = Shared {
            store,
            began: Instant::now(),
            serves_until: ALWAYS.into(),
            state: None.into(),
            reading_wanted: Notify::new(),
            reading_ended: Notify::new(),
        };
        Self { shared: shared.into(), runtime: Handle::current(), follower: None.into() }
    }

    /// Follows the list of `config` from now on, or none. The store has had the purges in `applied` already.
    pub(super) fn follow(&self, config: &Config, applied: Bytes) {
        let mut follower = self.follower.lock();
        if follower.as_ref().map(|(source, _)| source) == config.purge_list.as_ref() {
            return;
        }
        *follower = None;
        let mut state = self.shared.state.lock();
        *state = config.purge_list.is_some().then(State::default);
        self.shared.serves_until.store(if state.is_some() { 0 } else { ALWAYS }, SeqCst);
        self.shared.reading_ended.notify_waiters();
        if let Some(source) = config.purge_list.clone() {
            let reader = source.reader(MOST_BYTES, None, config.network.clone());
            let task = self.runtime.spawn(self.shared.clone().keep_up(source.to_string(), reader, applied));
            *follower = Some((source, AbortOnDropHandle::new(task)));
        }
    }

    /// The text whose purges the store has had.
    pub(super) fn applied(&self) -> Bytes {
        self.shared.state.lock().as_ref().map(|state| state.content.clone()).unwrap_or_default()
    }

    /// Whether a request that has come may be given a hit now.
    pub(super) fn allows_hit(&self) -> bool {
        match self.shared.serves_until.load(SeqCst) {
            ALWAYS => true,
            until => self.shared.micros(Instant::now()) < until || self.shared.judge() == Verdict::Serve,
        }
    }

    /// Waits until it may, which takes one reading or about 2 s.
    pub(super) async fn caught_up(&self) {
        loop {
            let ended = self.shared.reading_ended.notified();
            match self.shared.judge() {
                Verdict::Serve => return,
                Verdict::Wait(until) => _ = timeout_at(until.into(), ended).await,
            }
        }
    }

    pub(super) fn report(&self, snapshot: &Snapshot) {
        let state = self.shared.state.lock();
        let position = state.as_ref().map_or(0, |state| state.position);
        let is_failing = state.as_ref().is_some_and(|state| state.trouble.is_some());
        let read_at =
            state.as_ref().map(|state| state.standing.read_at().map_or(self.shared.began, Into::into));
        let age = read_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
        snapshot.gauge("larkwire_purge_list_position", "The highest number applied", position as f64);
        snapshot.gauge(
            "larkwire_purge_list_failing",
            "Whether it is unread or has a bad line",
            is_failing.into(),
        );
        snapshot.gauge("larkwire_purge_list_age_seconds", "The time since it was last read", age);
    }
}

/// Says what is wrong with a list in a file.
pub(crate) fn check_purge_list(path: &Path) -> Result<(), String> {
    let content = followed_file::read(path, MOST_BYTES).map_err(|error| error.to_string())?;
    List::parse(&content).fault.map_or(Ok(()), Err)
}

impl Shared {
    fn micros(&self, time: Instant) -> u64 {
        time.duration_since(self.began).as_micros() as u64
    }

    fn judge(&self) -> Verdict {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut().filter(|_| Safeguard::CatchUp.holds()) else {
            return Verdict::Serve;
        };
        let now = Instant::now();
        let verdict = state.standing.on_request(now.into_std());
        match verdict {
            Verdict::Serve => self.serves_until.store(self.micros(now + VERDICT_HOLDS), SeqCst),
            Verdict::Wait(_) => self.reading_wanted.notify_one(),
        }
        verdict
    }

    async fn keep_up(self: Arc<Self>, name: String, reader: Reader, applied: Bytes) {
        let mut progress = Applied::default();
        progress.advance(&List::parse(&applied));
        let progress = Arc::new(Mutex::new(progress));
        self.update(|state| state.content = applied);
        let mut has_read = false;
        let mut short_since = None;
        let read = async |began| (began, reader.read().await);
        let mut last_began = Instant::now();
        let mut latest_taken = last_began;
        let mut readings = FuturesUnordered::from_iter([read(last_began)]);
        loop {
            let due = last_began + if readings.is_empty() { READ_EVERY } else { RETRY_EVERY };
            let due = match short_since.map(|since| since + SHORT_FOR) {
                Some(end) if last_began < end => due.min(end),
                _ => due,
            };
            tokio::select! {
                biased;
                Some((began, reading)) = readings.next() => {
                    // An earlier reading may end after a later one, and knows less.
                    if began >= latest_taken {
                        latest_taken = began;
                        let takes_short = short_since.is_some_and(|since| began >= since + SHORT_FOR);
                        let outcome = match reading {
                            Ok(content) => self.apply(content, &progress, has_read, takes_short).await,
                            Err(cause) => Err(cause),
                        };
                        if let Ok(Taken::Short) = outcome {
                            short_since.get_or_insert(began);
                            continue;
                        }
                        if outcome.is_ok() {
                            has_read = true;
                            short_since = None;
                        }
                        self.conclude(&name, began, outcome.map(drop));
                    }
                    continue;
                }
                () = sleep_until(due) => {}
                () = self.reading_wanted.notified() => {
                    if self.update(|state| state.standing.wants_reading(last_began.into_std())) != Some(true) {
                        continue;
                    }
                }
            }
            last_began = Instant::now();
            readings.push(read(last_began));
        }
    }

    /// Purges what is new in `content`. It fails if that is no list at all, as when a server sends a page of its own.
    async fn apply(
        &self,
        content: Bytes,
        progress: &Arc<Mutex<Applied>>,
        has_read: bool,
        takes_short: bool,
    ) -> Result<Taken, String> {
        if has_read && self.update(|state| state.content.clone()).is_some_and(|known| known == content) {
            return Ok(Taken::Applied);
        }
        let store = self.store.clone();
        let progress = progress.clone();
        let text = content.clone();
        let runtime = Handle::current();
        let purge = move || {
            let list = List::parse(&text);
            if let Some(fault) = &list.fault
                && list.lines.is_empty()
            {
                return Err(fault.clone());
            }
            let mut progress = progress.lock();
            if progress.is_ahead_of(&list) && !takes_short {
                return Ok(None);
            }
            let scopes = match progress.advance(&list) {
                News::Lines(news) => Vec::from_iter(
                    news.into_iter()
                        .map(|line| Scope { host: line.host.clone(), prefix: line.prefix.clone().into() }),
                ),
                News::Gap if Safeguard::PurgeGap.holds() => vec![Scope::everything()],
                News::Gap => Vec::new(),
            };
            tracing::info!(position = progress.position(), purges = scopes.len(), "applying the purge list");
            store.purge_and_sweep(scopes, &runtime);
            let is_emptied = list.lines.is_empty() && progress.position() > 0;
            Ok(Some((progress.position(), if is_emptied { Some(EMPTIED.into()) } else { list.fault })))
        };
        let purged = tokio::task::spawn_blocking(purge).await.map_err(|error| error.to_string())??;
        let Some((position, fault)) = purged else { return Ok(Taken::Short) };
        self.update(|state| {
            state.content = content;
            state.position = position;
            state.fault = fault;
        });
        Ok(Taken::Applied)
    }

    fn conclude(&self, name: &str, began: Instant, outcome: Result<(), String>) {
        self.update(|state| {
            state.standing.on_reading(began.into_std(), Instant::now().into_std(), outcome.is_ok());
            let trouble = outcome.err().or_else(|| state.fault.clone());
            match &trouble {
                _ if trouble == state.trouble => {}
                Some(error) => {
                    tracing::error!(list = name, error, "cannot read the purge list, so hits may be stale")
                }
                None => tracing::info!(list = name, "the purge list can be read again"),
            }
            state.trouble = trouble;
        });
        self.reading_ended.notify_waiters();
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.state.lock().as_mut().map(change)
    }
}

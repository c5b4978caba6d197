//! An issuer's public keys, kept up with their file or URL. A set that cannot be read or used never replaces a good one, and
//! nor does one that was read earlier.

mod pace;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::{ArcSwapOption, Guard};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use self::pace::{Pace, Wait};
use crate::config::{Config, Jwks};
use crate::key_set::{self, KeySet};
use crate::metrics::Snapshot;
use crate::source::{Reader, Source};

const FILE_PERIOD: Duration = Duration::from_secs(1);
const URL_PERIOD: Duration = Duration::from_secs(60);
/// What a take-over's offer has room for, over all sets.
const MOST_HANDED_OVER_BYTES: usize = 32 << 10;

/// An edge's rings by their IDs, so that routes share one and a reload loses none.
#[derive(Default)]
pub(crate) struct KeyRings(Mutex<BTreeMap<String, Weak<KeyRing>>>);

pub(crate) struct KeyRing {
    source: Source,
    current: ArcSwapOption<Current>,
    is_failing: AtomicBool,
    pace: Mutex<Pace>,
    demand: Arc<Notify>,
    reads: watch::Sender<u64>,
}

pub(crate) struct Current {
    pub(crate) set: Arc<KeySet>,
    /// No set with other keys has had it.
    pub(crate) number: u64,
    /// When its read began. `None` if another edge has handed it over.
    read_at: Option<std::time::Instant>,
}

impl KeyRings {
    pub(crate) fn of(&self, jwks: &Jwks, config: &Config) -> Arc<KeyRing> {
        let mut rings = self.0.lock();
        rings.retain(|_, ring| ring.strong_count() > 0);
        let ring = rings.get(&jwks.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let ring = KeyRing::start(jwks, config);
            rings.insert(jwks.id.clone(), Arc::downgrade(&ring));
            ring
        });
        if let Some((set, read_at)) = &jwks.loaded {
            ring.install(set.clone(), *read_at);
        }
        ring
    }

    /// Waits, for a few seconds at most, until each URL has first been read.
    pub(crate) async fn first_reads(&self) {
        for (_, ring) in self.all() {
            let wait = ring.pace.lock().awaited(Instant::now());
            if let (Some(wait), None) = (wait, &*ring.keys()) {
                ring.outlast(wait).await;
            }
        }
    }

    /// What each URL has given, for the edge that takes over. It is empty for one that has given nothing.
    pub(crate) fn hand_over(&self) -> BTreeMap<String, Bytes> {
        let mut room = MOST_HANDED_OVER_BYTES;
        let mut texts = BTreeMap::new();
        for (id, ring) in self.all().into_iter().filter(|(_, ring)| matches!(ring.source, Source::Url(_))) {
            let text = ring.keys().as_ref().map(|current| current.set.text.clone()).unwrap_or_default();
            if let Some(rest) = room.checked_sub(id.len() + text.len()) {
                room = rest;
                texts.insert(id, text);
            }
        }
        texts
    }

    /// Fills the empty rings from what the old edge has handed over. Names a source that this edge then still lacks,
    /// unless that one lacks it too.
    pub(crate) fn adopt(&self, texts: &BTreeMap<String, Bytes>) -> Option<String> {
        let mut lack = None;
        for (id, ring) in self.all().into_iter().filter(|(_, ring)| ring.keys().is_none()) {
            match texts.get(&id).map(|text| (text.is_empty(), KeySet::parse(text.clone()))) {
                Some((true, _)) => {}
                Some((false, Ok(set))) => {
                    _ = ring.current.compare_and_swap(
                        &None::<Arc<_>>,
                        Some(Arc::new(Current { number: 0, set: set.into(), read_at: None })),
                    )
                }
                Some((false, Err(_))) | None => lack = Some(ring.source.to_string()),
            }
        }
        lack
    }

    pub(crate) fn report(&self, snapshot: &Snapshot) {
        let keys = snapshot.gauges("larkwire_jwks_keys", "The keys in use from a file or URL", &["jwks"]);
        let mut failing = 0;
        for (_, ring) in self.all() {
            let labels = [ring.source.to_string()];
            keys.with_label_values(&labels)
                .add(ring.keys().as_ref().map_or(0, |it| it.set.keys.len() as i64));
            failing += u32::from(ring.is_failing.load(Relaxed));
        }
        snapshot.gauge(
            "larkwire_jwks_failing",
            "Files and URLs of keys whose last read has failed",
            failing.into(),
        );
    }

    fn all(&self) -> Vec<(String, Arc<KeyRing>)> {
        self.0.lock().iter().filter_map(|(id, ring)| Some((id.clone(), ring.upgrade()?))).collect()
    }
}

impl KeyRing {
    fn start(jwks: &Jwks, config: &Config) -> Arc<Self> {
        let period = if matches!(jwks.source, Source::Url(_)) { URL_PERIOD } else { FILE_PERIOD };
        let ring = Arc::new(Self {
            source: jwks.source.clone(),
            current: ArcSwapOption::empty(),
            is_failing: false.into(),
            pace: Pace::new(Instant::now(), period, jwks.loaded.is_some()).into(),
            demand: Arc::default(),
            reads: watch::Sender::new(0),
        });
        let reader = jwks.source.reader(key_set::MOST_BYTES, jwks.tls.clone(), config.network.clone());
        tokio::spawn(follow(Arc::downgrade(&ring), reader));
        ring
    }

    /// The set in use, unless a URL has yet to give one.
    pub(crate) fn keys(&self) -> Guard<Option<Arc<Current>>> {
        self.current.load()
    }

    /// Has the set read again, if it lacks the key `id` and the pace allows. Gives the wait for that.
    pub(crate) fn look_for(self: &Arc<Self>, id: Option<&str>) -> Option<impl Future<Output = ()> + use<>> {
        if self.keys().as_ref().is_some_and(|current| id.is_none_or(|id| current.set.has(id))) {
            return None;
        }
        let wait = self.pace.lock().on_unknown_key(Instant::now());
        self.demand.notify_one();
        let ring = self.clone();
        wait.map(|wait| async move { ring.outlast(wait).await })
    }

    async fn outlast(&self, wait: Wait) {
        let mut reads = self.reads.subscribe();
        let _is_in_time = timeout_at(wait.until, reads.wait_for(|&reads| reads >= wait.reads)).await.is_ok();
    }

    fn install(&self, set: Arc<KeySet>, read_at: std::time::Instant) {
        let is_newer = |current: &Current| current.read_at > Some(read_at);
        let before = self.current.rcu(|current| {
            if current.as_deref().is_some_and(is_newer) {
                return current.clone();
            }
            // Tokens are verified again under a new number, which a mere change of order does not call for.
            let number = current.as_ref().map_or(0, |it| it.number + u64::from(!it.set.has_same_keys(&set)));
            Some(Arc::new(Current { number, set: set.clone(), read_at: Some(read_at) }))
        });
        if before.is_none_or(|before| !is_newer(&before) && !before.set.has_same_keys(&set)) {
            tracing::info!(jwks = %self.source, keys = set.keys.len(), "took a set of keys");
            set.skipped.iter().for_each(|cause| tracing::warn!(jwks = %self.source, "{cause}"));
            if set.keys.is_empty() {
                tracing::warn!(jwks = %self.source, "the set is empty, so its routes admit nobody");
            }
        }
    }

    fn take(&self, read: Result<Bytes, String>, read_at: std::time::Instant) {
        let outcome = read.and_then(|text| {
            let set = match self.keys().as_ref().filter(|current| current.set.text == text) {
                Some(current) => current.set.clone(),
                None => KeySet::parse(text).map_err(|error| error.to_string())?.into(),
            };
            self.install(set, read_at);
            Ok(())
        });
        let was_failing = self.is_failing.swap(outcome.is_err(), Relaxed);
        match &outcome {
            Err(_) if was_failing => {}
            Err(cause) if self.keys().is_some() => {
                tracing::warn!(jwks = %self.source, "the last good keys stay in use: {cause}");
            }
            Err(cause) => {
                tracing::error!(jwks = %self.source, "its routes take no token until it can be read: {cause}")
            }
            Ok(()) => {}
        }
        self.reads.send_replace(self.pace.lock().on_read_ended(Instant::now(), outcome.is_err()));
    }
}

/// Ends once no route has the ring.
async fn follow(ring: Weak<KeyRing>, reader: Reader) {
    while let Some(held) = ring.upgrade() {
        let due = held.pace.lock().due();
        if Instant::now() < due {
            let demand = held.demand.clone();
            drop(held);
            let _is_demanded = timeout_at(due, demand.notified()).await;
            continue;
        }
        held.pace.lock().on_read_begun(Instant::now());
        let read_at = std::time::Instant::now();
        held.take(reader.read().await, read_at);
    }
}

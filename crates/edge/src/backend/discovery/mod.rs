//! Which addresses a pool has: those in its settings and in its file, and those of the names in either.
//!
//! The file and each name are followed by a task of their own, so no request and no reload waits for one.

mod dns;
mod exchange;
mod file;
mod machine;
mod servers;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use super::endpoint::{Endpoint, Listing};
use crate::config::{BackendUrl, Place, PoolConfig};

pub(super) struct Sources {
    config: Arc<PoolConfig>,
    file: Option<Followed<BackendUrl>>,
    names: HashMap<BackendUrl, Followed<Listing>>,
    /// Whether names are to be looked up before their time.
    is_urgent: Arc<AtomicBool>,
    changed: Arc<Notify>,
}

struct Followed<T> {
    known: Arc<Mutex<Known<T>>>,
    _task: AbortOnDropHandle<()>,
}

struct Known<T> {
    /// The last good one.
    answer: Vec<T>,
    read_at: Instant,
    /// How the latest try ended, once one has.
    latest: Option<Result<(), String>>,
}

impl Sources {
    /// `changed` is told when [`Self::listings`] would give others.
    pub(super) fn new(config: Arc<PoolConfig>, changed: Arc<Notify>) -> Self {
        let mut sources = Self {
            config: config.clone(),
            file: None,
            names: HashMap::new(),
            is_urgent: Arc::default(),
            changed,
        };
        sources.configure(config);
        sources
    }

    /// Names keep their answers, and so does a file whose list has been read since `config` was.
    pub(super) fn configure(&mut self, config: Arc<PoolConfig>) {
        let known = self.file.take().zip(self.config.file.as_ref());
        self.file = config.file.as_ref().map(|listed| {
            let mut answer = (listed.backends.clone(), listed.read_at);
            if let Some((followed, earlier)) = known
                && earlier.path == listed.path
                && followed.known.lock().read_at > listed.read_at
            {
                answer = followed.dated_answer();
            }
            let follow = |report| file::follow(listed.path.clone(), config.settings.clone(), report);
            Followed::start(listed.path.display().to_string(), answer, &self.changed, follow)
        });
        let earlier = std::mem::replace(&mut self.config, config);
        if earlier.settings.resolvers != self.config.settings.resolvers {
            for (url, followed) in std::mem::take(&mut self.names) {
                self.names.insert(url.clone(), self.follow_name(url, followed.answer()));
            }
        }
    }

    /// All that are known now. It starts to follow the names that are new, and forgets those that have gone.
    pub(super) fn listings(&mut self) -> Vec<Listing> {
        let mut urls = self.config.settings.backends.clone().unwrap_or_default();
        urls.extend(self.file.iter().flat_map(Followed::answer));
        let mut earlier = std::mem::take(&mut self.names);
        let mut listings = Vec::new();
        for url in urls {
            if let Place::At(address) = url.place {
                listings.push(Endpoint::at(url.scheme, address).into());
            } else if !self.names.contains_key(&url) {
                let followed =
                    earlier.remove(&url).unwrap_or_else(|| self.follow_name(url.clone(), Vec::new()));
                listings.extend(followed.answer());
                self.names.insert(url, followed);
            }
        }
        listings
    }

    /// Whether a name has yet to be looked up for the first time.
    pub(super) fn is_pending(&self) -> bool {
        self.names.values().any(|name| name.known.lock().latest.is_none())
    }

    /// How many are served from their last good answer.
    pub(super) fn failing(&self) -> usize {
        self.names.values().filter(|name| name.is_failing()).count()
            + self.file.iter().filter(|file| file.is_failing()).count()
    }

    /// A backend that cannot be reached may have moved, whatever its record's TTL.
    pub(super) fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Relaxed);
    }

    fn follow_name(&self, url: BackendUrl, answer: Vec<Listing>) -> Followed<Listing> {
        let resolvers = self.config.settings.resolvers.iter().map(|address| address.0).collect();
        let source = url.to_string();
        let follow = |report| dns::follow(url, resolvers, self.is_urgent.clone(), report);
        Followed::start(source, (answer, Instant::now()), &self.changed, follow)
    }
}

impl<T: Clone + PartialEq + Send + 'static> Followed<T> {
    /// `follow` is given the function to report each try to.
    fn start<F: Future<Output = ()> + Send + 'static>(
        source: String,
        (answer, read_at): (Vec<T>, Instant),
        changed: &Arc<Notify>,
        follow: impl FnOnce(Box<dyn Fn(Result<Vec<T>, String>) + Send>) -> F,
    ) -> Self {
        let known = Arc::new(Mutex::new(Known { answer, read_at, latest: None }));
        let shared = known.clone();
        let changed = changed.clone();
        let report = move |outcome| {
            if shared.lock().learn(&source, outcome) {
                changed.notify_one();
            }
        };
        Self { known, _task: AbortOnDropHandle::new(tokio::spawn(follow(Box::new(report)))) }
    }

    fn answer(&self) -> Vec<T> {
        self.known.lock().answer.clone()
    }

    fn dated_answer(&self) -> (Vec<T>, Instant) {
        let known = self.known.lock();
        (known.answer.clone(), known.read_at)
    }

    fn is_failing(&self) -> bool {
        matches!(self.known.lock().latest, Some(Err(_)))
    }
}

impl<T: PartialEq> Known<T> {
    /// Returns whether it is news.
    fn learn(&mut self, source: &str, outcome: Result<Vec<T>, String>) -> bool {
        let is_news = self.latest.is_none() || outcome.as_ref().is_ok_and(|answer| *answer != self.answer);
        match (&self.latest, &outcome) {
            (None | Some(Ok(())), Err(cause)) => {
                tracing::warn!(source, cause, "backends cannot be looked up, so those last found stay");
            }
            (Some(Err(_)), Ok(_)) => tracing::info!(source, "backends can be looked up again"),
            _ => {}
        }
        if is_news && outcome.as_ref().is_ok_and(Vec::is_empty) {
            tracing::warn!(source, "no backend is listed there");
        }
        self.latest = Some(outcome.map(|answer| {
            self.answer = answer;
            self.read_at = Instant::now();
        }));
        is_news
    }
}

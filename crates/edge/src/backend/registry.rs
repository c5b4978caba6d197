//! What an edge keeps of its backends from one config to the next.

use std::sync::{Arc, Weak};

use larkwire::server::Ailments;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::closing::Closing;
use super::health::Backend;
use super::upstream::Upstream;
use super::{descriptors, monitor};
use crate::config::{BackendUrl, PoolConfig};
use crate::metrics::BackendMeter;

#[derive(Default)]
pub(crate) struct Backends {
    /// Each with the name of its pool, the newest last.
    upstreams: Mutex<Vec<(String, Weak<Upstream>)>>,
    closing: Closing,
    /// One for each pool that has no backend to answer.
    pub(crate) ailments: Ailments,
}

impl Backends {
    /// Makes each of a pool's backends an upstream for each worker, and watches them while one is in use.
    pub(crate) fn start(
        &self,
        (name, pool): (&str, &PoolConfig),
        meter: impl Fn(&BackendUrl) -> BackendMeter,
        workers: usize,
    ) -> Vec<Vec<Arc<Upstream>>> {
        let mut known = self.upstreams.lock();
        known.retain(|(_, upstream)| upstream.strong_count() > 0);
        let member = |url: &BackendUrl| {
            let same_url = known.iter().filter_map(|(pool, it)| Some((pool, it.upgrade()?.backend.clone())));
            let same_url = same_url.filter(|(_, it)| it.name == url.to_string());
            // The pool may have been renamed. One that asks for another health path judges for itself.
            let earlier = same_url
                .filter(|(other, it)| {
                    *other == name
                        || it.settings.health_path.as_deref() == pool.settings.health_path.as_deref()
                })
                .max_by_key(|(other, _)| *other == name);
            let earlier = earlier.as_ref().map(|(_, backend)| &**backend);
            let backend = Arc::new(Backend::new(url, pool, meter(url), self.closing.clone(), earlier));
            Vec::from_iter((0..workers).map(|_| Arc::new(Upstream::new(backend.clone()))))
        };
        let members: Vec<_> = pool.settings.backends.iter().map(member).collect();
        for upstream in members.iter().flatten() {
            descriptors::register(upstream);
            known.push((name.to_owned(), Arc::downgrade(upstream)));
        }
        monitor::start(&members, self.ailments.clone());
        members
    }

    /// Ends a drain. It waits until every backend has read the bodies that it has answered, or until `deadline`.
    pub(crate) async fn close(&self, deadline: Instant) {
        self.upstreams.lock().iter().filter_map(|(_, it)| it.upgrade()).for_each(|it| it.retire_all());
        self.closing.tasks.close();
        let _ = timeout_at(deadline, self.closing.tasks.wait()).await;
    }
}

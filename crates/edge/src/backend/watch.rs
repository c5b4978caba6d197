//! Looks at a backend's lanes once a second, to close spare connections and to judge its health.

use std::sync::{Arc, Weak};
use std::time::Duration;

use prometheus::IntCounter;

use super::health::Backend;
use super::lane::Lane;
use crate::config::{BackendUrl, PoolConfig};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Makes a lane to the backend for each worker, and watches it for as long as one of them is in use.
pub(crate) fn start(
    url: &BackendUrl,
    pool: &PoolConfig,
    failures: IntCounter,
    workers: usize,
) -> Vec<Arc<Lane>> {
    let backend = Arc::new(Backend::new(url, pool, failures));
    let lanes: Vec<_> = (0..workers).map(|_| Arc::new(Lane::new(backend.clone()))).collect();
    tokio::spawn(watch(backend, lanes.iter().map(Arc::downgrade).collect()));
    lanes
}

async fn watch(backend: Arc<Backend>, lanes: Vec<Weak<Lane>>) {
    let mut was_waiting = false;
    while lanes.iter().any(|lane| lane.strong_count() > 0) {
        let (mut waiting, mut heard) = (false, false);
        for lane in lanes.iter().filter_map(Weak::upgrade) {
            lane.sweep();
            waiting |= lane.waiting() > 0;
            heard |= lane.take_heard();
        }
        backend.check(heard, was_waiting && waiting && !heard).await;
        was_waiting = waiting;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

//! What an edge shares with its background tasks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use larkwire::Server;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::backend::Backends;
use crate::cache::Cache;
use crate::directory::Served;
use crate::metrics::{Metrics, Setup};
use crate::payments::Payments;
use crate::proxy::Live;
use crate::purgers::Purgers;
use crate::rate_limit::RateLimits;
use crate::spool::Disk;

pub(crate) struct Running {
    pub(crate) server: Server,
    pub(crate) workers: Vec<Arc<Mutex<Live>>>,
    pub(crate) backends: Backends,
    pub(crate) rate_limits: RateLimits,
    pub(crate) cache: Cache,
    pub(crate) purgers: Mutex<Purgers>,
    pub(crate) directory: Served,
    pub(crate) disk: Arc<Disk>,
    pub(crate) payments: Arc<Payments>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) setup: Mutex<Setup>,
    pub(crate) draining: CancellationToken,
    pub(crate) started: SystemTime,
    /// Another edge has taken over.
    pub(crate) has_heir: AtomicBool,
}

impl Running {
    /// Whether it drains with no other edge to take its place.
    pub(crate) fn is_stopping(&self) -> bool {
        self.draining.is_cancelled() && !self.has_heir.load(Relaxed)
    }

    /// Gives new connections today's stamp in their SETTINGS.
    pub(crate) fn announce(&self) {
        self.server.set_extra_settings(self.payments.settings(&self.directory.settings()));
    }
}

//! What an edge shares with its background tasks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use larkwire::Server;
use parking_lot::Mutex;

use crate::backend::Backends;
use crate::cache::Cache;
use crate::metrics::{Metrics, Setup};
use crate::payments::Payments;
use crate::proxy::Live;
use crate::rate_limit::RateLimits;
use crate::spool::Disk;

pub(crate) struct Running {
    pub(crate) server: Server,
    pub(crate) workers: Vec<Arc<Mutex<Live>>>,
    pub(crate) backends: Backends,
    pub(crate) rate_limits: RateLimits,
    pub(crate) cache: Cache,
    pub(crate) disk: Arc<Disk>,
    pub(crate) payments: Arc<Payments>,
    pub(crate) metrics: Arc<Metrics>,
    /// As HTTP/3 settings.
    pub(crate) key_rules: Mutex<Vec<(u64, u64)>>,
    pub(crate) setup: Mutex<Setup>,
    pub(crate) draining: AtomicBool,
}

impl Running {
    /// Gives new connections today's stamp and rules in their SETTINGS.
    pub(crate) fn announce(&self) {
        let key_rules = self.key_rules.lock();
        self.server.set_extra_settings([&self.payments.settings()[..], &key_rules].concat());
    }
}

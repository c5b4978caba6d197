//! What an edge shares with its background tasks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use larkwire::Server;
use parking_lot::Mutex;

use crate::metrics::Metrics;
use crate::payments::Payments;
use crate::proxy::Live;

pub(crate) struct Running {
    pub(crate) server: Server,
    pub(crate) workers: Vec<Arc<Mutex<Live>>>,
    pub(crate) payments: Arc<Payments>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) draining: AtomicBool,
}

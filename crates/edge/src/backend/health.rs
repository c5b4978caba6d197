//! Takes a dead backend out of its pool, and brings it back.
//!
//! A failed request may be that request's own fault, and a silent second may be a long poll. So these only
//! make a backend suspect, and a probe decides. A failed connection takes it out at once.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Weak};
use std::time::Duration;

use http::header::HOST;
use http::{Method, Request};
use larkwire::Body;
use parking_lot::Mutex;
use prometheus::IntCounter;
use tokio::time::{sleep, timeout};

use super::connection::{Dialer, SendError};
use super::{Delivery, Lane};
use crate::config::{BackendUrl, PoolConfig, PoolSettings};

const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Backend {
    pub(crate) name: String,
    pub(super) dialer: Dialer,
    pub(super) settings: PoolSettings,
    pub(super) lanes: Mutex<Vec<Weak<Lane>>>,
    health: AtomicU8,
    suspect: AtomicBool,
    failures: IntCounter,
}

/// Ordered from the first choice to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Up,
    /// It takes connections, but failed its probe.
    Failing,
    /// It takes no connections.
    Unreachable,
}

impl Backend {
    /// Also starts a task that watches the backend for as long as it is in use.
    pub(crate) fn start(url: &BackendUrl, pool: &PoolConfig, failures: IntCounter) -> Arc<Self> {
        let backend = Arc::new(Self {
            name: url.to_string(),
            dialer: Dialer::new(url, pool),
            settings: pool.settings.clone(),
            lanes: Mutex::default(),
            health: AtomicU8::new(Health::Up as u8),
            suspect: AtomicBool::new(false),
            failures,
        });
        tokio::spawn(Self::watch(Arc::downgrade(&backend)));
        backend
    }

    pub(crate) fn health(&self) -> Health {
        [Health::Up, Health::Failing, Health::Unreachable][usize::from(self.health.load(Relaxed))]
    }

    pub(super) fn mark_unreachable(&self, error: &io::Error) {
        self.failures.inc();
        self.set_health(Health::Unreachable, error);
    }

    /// Logs one failure for each probe, so that a failing backend cannot flood the log.
    pub(super) fn suspect(&self, error: &dyn Display) {
        self.failures.inc();
        if !self.suspect.swap(true, Relaxed) {
            tracing::warn!(backend = self.name, %error, "a request to a backend failed");
        }
    }

    async fn watch(backend: Weak<Self>) {
        let mut was_waiting = false;
        while let Some(backend) = backend.upgrade() {
            let (mut waiting, mut heard) = (false, false);
            for lane in backend.lanes.lock().iter().filter_map(Weak::upgrade) {
                lane.sweep();
                waiting |= lane.waiting() > 0;
                heard |= lane.take_heard();
            }
            let silent = was_waiting && waiting && !heard;
            was_waiting = waiting;
            let suspect = backend.suspect.swap(false, Relaxed) || silent;
            let has_path = backend.settings.health_path.is_some();
            if heard && !has_path && backend.health() != Health::Unreachable {
                backend.set_health(Health::Up, &"it answered a request");
            } else if has_path || suspect || backend.health() != Health::Up {
                match backend.probe().await {
                    Ok(()) => backend.set_health(Health::Up, &"it passed a probe"),
                    Err((health, cause)) => backend.set_health(health, &cause),
                }
            }
            drop(backend);
            sleep(PROBE_EVERY).await;
        }
    }

    /// A health path must answer 2xx. Without one, any answer to `OPTIONS /` shows life.
    async fn probe(&self) -> Result<(), (Health, String)> {
        let mut connection =
            self.dialer.dial().await.map_err(|error| (Health::Unreachable, error.to_string()))?;
        let path = self.settings.health_path.as_ref();
        let host = self.settings.server_name.as_ref().map_or(self.dialer.url.authority.as_str(), |name| name);
        let (head, ()) = Request::builder()
            .method(if path.is_some() { Method::GET } else { Method::OPTIONS })
            .uri(format!("https://{host}{}", path.map_or("/", |path| path.as_str())))
            .header(HOST, host)
            .body(())
            .expect("the host and the path were checked")
            .into_parts();
        let cause =
            match timeout(PROBE_TIMEOUT, connection.send(&head, Body::empty(), Delivery::AtMostOnce)).await {
                Ok(Ok(response)) if path.is_none() || response.status().is_success() => return Ok(()),
                Ok(Ok(response)) => format!("its health path answered {}", response.status()),
                Ok(Err(SendError::Failed(error))) => format!("its probe failed: {error}"),
                Ok(Err(SendError::NotProcessed(_))) => "it turned its probe down".into(),
                Err(_) => "its probe got no answer".into(),
            };
        Err((Health::Failing, cause))
    }

    fn set_health(&self, health: Health, cause: &dyn Display) {
        if self.health.swap(health as u8, Relaxed) == health as u8 {
            return;
        }
        match health {
            Health::Up => tracing::info!(backend = self.name, %cause, "a backend is back in its pool"),
            _ => tracing::warn!(backend = self.name, %cause, "a backend left its pool"),
        }
    }
}

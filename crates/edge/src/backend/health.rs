//! Takes a dead backend out of its pool, and brings it back.
//!
//! A failed request may be that request's own fault, and a silent second may be a long poll. So these only
//! make a backend suspect, and a probe decides. A failed connection takes it out at once.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use http::Method;
use larkwire::Body;
use prometheus::IntCounter;
use tokio::time::timeout;

use super::connection::Dialer;
use super::transport::SendError;
use crate::config::{BackendUrl, PoolConfig, PoolSettings};
use crate::head::Head;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Backend {
    pub(crate) name: String,
    pub(super) dialer: Dialer,
    pub(super) settings: PoolSettings,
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
    pub(super) fn new(url: &BackendUrl, pool: &PoolConfig, failures: IntCounter) -> Self {
        Self {
            name: url.to_string(),
            dialer: Dialer::new(url, pool),
            settings: pool.settings.clone(),
            health: AtomicU8::new(Health::Up as u8),
            suspect: AtomicBool::new(false),
            failures,
        }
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

    /// Judges the backend by the last second, in which it was `heard` from, or `silent` while requests waited.
    pub(super) async fn check(&self, heard: bool, silent: bool) {
        let suspect = self.suspect.swap(false, Relaxed) || silent;
        let has_path = self.settings.health_path.is_some();
        if heard && !has_path && self.health() != Health::Unreachable {
            self.set_health(Health::Up, &"it answered a request");
        } else if has_path || suspect || self.health() != Health::Up {
            match self.probe().await {
                Ok(()) => self.set_health(Health::Up, &"it passed a probe"),
                Err((health, cause)) => self.set_health(health, &cause),
            }
        }
    }

    /// A health path must answer 2xx. Without one, any answer to `OPTIONS /` shows life.
    async fn probe(&self) -> Result<(), (Health, String)> {
        let mut connection =
            self.dialer.dial().await.map_err(|error| (Health::Unreachable, error.to_string()))?;
        let path = self.settings.health_path.as_ref();
        let host = self.settings.server_name.as_ref().map_or(self.dialer.url.authority.as_str(), |name| name);
        let method = if path.is_some() { Method::GET } else { Method::OPTIONS };
        let uri = format!("https://{host}{}", path.map_or("/", |path| path.as_str()));
        let head = Head::bare(method, uri.parse().expect("the host and the path were checked"));
        let cause = match timeout(PROBE_TIMEOUT, connection.send(&head, Body::empty())).await {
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

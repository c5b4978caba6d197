//! What a serving edge shares with its background tasks, and how its work ends.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use larkwire_server::Server;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::metrics::Setup;
use crate::parts::Parts;
use crate::purgers::Purgers;

/// Any clock can count this far.
const A_YEAR: Duration = Duration::from_secs(365 * 86_400);

pub(crate) struct Running {
    pub(crate) server: Server,
    pub(crate) parts: Parts,
    pub(crate) purgers: Mutex<Purgers>,
    pub(crate) setup: Mutex<Setup>,
    /// The settings in force. Whoever changes them holds this lock throughout.
    pub(crate) config: Mutex<Arc<Config>>,
    pub(crate) started: SystemTime,
    pub(crate) drain_timeout: Duration,
    /// Its program has begun to stop it.
    pub(crate) draining: CancellationToken,
    /// A new edge has taken over.
    pub(crate) yielded: CancellationToken,
    pub(crate) new_process: OnceLock<Option<u32>>,
    /// The edge that this one took over from has exited, or there was none.
    pub(crate) old_edge_gone: CancellationToken,
    /// It is cancelled once open work has a `deadline`.
    ending: CancellationToken,
    deadline: OnceLock<Instant>,
}

impl Running {
    pub(crate) fn new(server: Server, parts: Parts, config: &Config) -> Self {
        Self {
            server,
            parts,
            purgers: config.purgers.into(),
            setup: Setup::new(config).into(),
            config: Arc::new(config.clone()).into(),
            started: SystemTime::now(),
            drain_timeout: A_YEAR.min(*config.settings.drain_timeout),
            draining: CancellationToken::new(),
            yielded: CancellationToken::new(),
            new_process: OnceLock::new(),
            old_edge_gone: CancellationToken::new(),
            ending: CancellationToken::new(),
            deadline: OnceLock::new(),
        }
    }

    /// Whether it drains with no other edge to take its place.
    pub(crate) fn is_stopping(&self) -> bool {
        self.draining.is_cancelled() && !self.yielded.is_cancelled()
    }

    /// Gives new connections today's stamp in their SETTINGS.
    pub(crate) fn announce(&self) {
        self.server.set_extra_settings(self.parts.announcement());
    }

    /// Says whether this is the first time.
    pub(crate) fn note_yield(&self, new_process: Option<u32>) -> bool {
        let is_first = self.new_process.set(new_process).is_ok();
        self.yielded.cancel();
        self.parts.streams.tell_to_move();
        is_first
    }

    /// Sends the clients away, and cuts the requests that outlast `grace`.
    pub(crate) async fn end_requests(&self, grace: Duration) {
        self.set_deadline(grace);
        self.server.drain(grace).await;
    }

    /// The same for an old edge, which goes on sending its clients away at their own pace.
    pub(crate) async fn make_way(&self) {
        self.set_deadline(self.drain_timeout);
        sleep(self.drain_timeout).await;
        self.server.drain(Duration::ZERO).await;
    }

    fn set_deadline(&self, grace: Duration) {
        self.deadline.get_or_init(|| Instant::now() + grace);
        self.ending.cancel();
        self.parts.streams.move_within(grace);
    }

    /// The last steps of an old edge that has no client left. It waits for the ledger without limit.
    pub(crate) async fn finish(&self) {
        self.server.leave().await;
        tracing::info!("draining: this edge exits once the ledger has its payments");
        self.parts.payments.finish(Duration::MAX).await;
        self.close_backends().await;
    }

    /// Waits for the writes whose clients have left, within their own limits and any deadline.
    pub(crate) async fn close_backends(&self) {
        let deadline = async {
            self.ending.cancelled().await;
            sleep_until(*self.deadline.get().expect("it is set first")).await;
        };
        tokio::select! {
            biased;
            () = self.parts.backends.close() => {}
            () = deadline => {}
        }
    }
}

//! The running edge's side of a take-over.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::kin::{Heir, Kin, Parting};
use super::line::{Door, Line, unexpected};
use super::message::{Hello, Note, Offer, Removal, Shards, VERSION};
use crate::admin;
use crate::running::Running;

/// How long an heir has from its hello until it is ready.
const HEIR_LIMIT: Duration = Duration::from_secs(30);
/// How often an heir that is not yet ready may be told that a shard has come or gone.
const NEWS_GAP: Duration = Duration::from_millis(500);
/// Two edges notice an outage, or its end, within this time of each other.
const NOTICE_LIMIT: Duration = Duration::from_secs(10);
const STOPPING: &str = "it is stopping. Start this one when it has exited";

/// What the program that runs an edge is asked to do. See [`Edge::next_call`](crate::Edge::next_call).
#[derive(Debug)]
pub enum Call {
    /// Another edge has the ports. [Drain](crate::Edge::drain) this one, and exit.
    Leave,
    /// Another process [asks](crate::Edge::ask_for_reload) for a reload.
    Reload {
        /// What it knows its own program and arguments by.
        launch: Vec<u8>,
        /// Takes whether this edge now runs as that program would, or why the new settings are refused.
        answer: oneshot::Sender<Result<bool, String>>,
    },
}

pub(crate) struct Elder {
    pub(crate) edge: Arc<Running>,
    /// Absent if its name was taken.
    pub(crate) door: Option<Door>,
    pub(crate) kin: Arc<Kin>,
    pub(crate) admin: tokio::net::TcpListener,
    pub(crate) grace: Duration,
    pub(crate) calls: mpsc::UnboundedSender<Call>,
}

impl Elder {
    /// Attends to heirs, one at a time, until one has replaced this edge.
    pub(crate) async fn run(self) {
        let edge = self.edge.clone();
        let mut admin_connections = JoinSet::new();
        let heir = loop {
            let heir = tokio::select! {
                heir = self.next_heir() => heir,
                never = admin::serve(&self.admin, &edge, &mut admin_connections) => match never {},
            };
            tracing::info!("another edge has taken over, and this one is finishing its connections");
            edge.has_heir.store(true, Relaxed);
            if self.retire_for(&heir).await.is_break() {
                break heir;
            }
            tracing::warn!("the edge that took over has died, so this one takes new connections again");
            edge.setup.lock().has_reload_failed = true;
            edge.server.take_charge();
            edge.has_heir.store(false, Relaxed);
        };
        _ = self.calls.send(Call::Leave);
        drop(self);
        // Writes that are still running can remove more from the cache.
        while let Parting::Stopping | Parting::Deposed = heir.attend(|| false).await {}
    }

    /// Breaks unless this edge is to take charge again. It can for as long as it has work, since it keeps the ports.
    async fn retire_for(&self, heir: &Heir) -> ControlFlow<()> {
        let Running { server, draining, payments, .. } = &*self.edge;
        let is_retired = AtomicBool::new(false);
        // In charge it would refuse payments for good, and keep a supervisor from starting an edge that takes them.
        let is_useless = || is_retired.load(Relaxed) && self.is_cut_off(heir);
        let can_replace = || !draining.is_cancelled() && !is_useless();
        let work = async {
            server.retired().await;
            is_retired.store(true, Relaxed);
            tracing::info!("draining: this edge exits once the ledger has its payments");
            tokio::select! {
                () = payments.finish(Duration::MAX) => {}
                () = self.stays_cut_off(heir) => tracing::warn!("this edge cannot reach the ledger, and the new one can, so this one stops"),
            }
        };
        tokio::select! {
            biased;
            parting = heir.attend(can_replace) => match parting {
                Parting::Died if can_replace() => return ControlFlow::Continue(()),
                Parting::Died | Parting::Stopping => return ControlFlow::Break(()),
                Parting::Deposed => tracing::warn!("this edge hung for so long that the new one has gone on without it"),
            },
            () = work => {}
        }
        server.leave().await;
        ControlFlow::Break(())
    }

    /// Whether this edge has an outage that its heir does not share, as when the ledger's address or password has changed.
    fn is_cut_off(&self, heir: &Heir) -> bool {
        let up = self.edge.payments.ledger.shards_available();
        up.contains(&false) && (0..up.len()).all(|shard| up[shard] || heir.can_use(shard))
    }

    async fn stays_cut_off(&self, heir: &Heir) {
        let mut since = Instant::now();
        while since.elapsed() < NOTICE_LIMIT {
            sleep(NEWS_GAP).await;
            if !self.is_cut_off(heir) {
                since = Instant::now();
            }
        }
    }

    /// Returns the tie to the first caller that takes over. Others wait in the door's queue, for whoever attends to it next.
    async fn next_heir(&self) -> Heir {
        let Some(door) = &self.door else { return std::future::pending().await };
        loop {
            let Ok(line) = door.accept().await else {
                // Most likely the process is out of file descriptors.
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            let talk =
                self.edge.draining.run_until_cancelled(timeout(HEIR_LIMIT, self.talk(door, &line))).await;
            let cause = match talk {
                Some(Ok(Ok(Some(heir)))) => return heir,
                Some(Ok(Ok(None))) => continue,
                Some(Ok(Err(error))) => error.to_string(),
                Some(Err(_)) => format!("the new edge was not ready within {HEIR_LIMIT:?}"),
                None => STOPPING.to_owned(),
            };
            tracing::warn!(cause, "a take-over or reload has failed, and changed nothing");
            line.send_at_once(&Note::Refused(cause));
        }
    }

    async fn talk(&self, door: &Door, line: &Line) -> io::Result<Option<Heir>> {
        line.check_user()?;
        let Hello { versions, workers, reload_if } = match line.receive().await? {
            Note::Hello(hello) => hello,
            other => return Err(unexpected(other)),
        };
        if !versions.contains(&VERSION) {
            return Err(io::Error::other(format!(
                "the running edge hands over by version {VERSION}, and the new one by {versions:?}. Restart it instead"
            )));
        }
        let Some(launch) = reload_if else {
            let workers = u16::try_from(workers).map_err(io::Error::other)?;
            let heir = self.hand_over(door, line, workers.into()).await;
            return heir.map(Some).inspect_err(|_| self.edge.setup.lock().has_reload_failed = true);
        };
        let (answer, answered) = oneshot::channel();
        _ = self.calls.send(Call::Reload { launch, answer });
        let is_enough = answered.await.unwrap_or(Ok(false)).map_err(io::Error::other)?;
        line.send(&Note::Reloaded(is_enough)).await?;
        Ok(None)
    }

    async fn hand_over(&self, door: &Door, line: &Line, workers: usize) -> io::Result<Heir> {
        let Running { server, payments, cache, backends, .. } = &*self.edge;
        // The ledger's own timeout bounds this.
        let testimony = payments.ledger.testimony(Duration::MAX).await;
        let (mut estate, feeds) = server.offer(workers)?;
        let (tie, their_tie) = Line::pair()?;
        let (bequest, their_bequest) = UnixStream::pair()?;
        let elders = self.kin.elders().zip(estate.feeds.split_off(1));
        let (elder_ties, elder_feeds): (Vec<_>, Vec<_>) =
            elders.filter(|(tie, _)| tie.still_matters()).unzip();
        estate.feeds.extend(elder_feeds);
        let offer = Offer {
            version: VERSION,
            udp: estate.udp.len() as u32,
            tcp: estate.tcp.len() as u32,
            feeds: estate.feeds.iter().map(|feeds| feeds.len() as u32).collect(),
            elder_ties: elder_ties.len() as u32,
            steering_key: estate.steering_key.into(),
            ledger: payments.ledger.identity(),
            testimony,
            listed_names: self.edge.directory.bequeath(),
            is_unnamed: payments.ledger.is_unnamed(),
            shards_up: payments.ledger.shards_available(),
            is_paying: payments.terms.is_paying(),
            always_reports: std::iter::once(true)
                .chain(elder_ties.iter().map(|tie| tie.always_reports))
                .collect(),
            failing_backends: backends.failing(),
            staffed_pools: backends
                .rosters()
                .iter()
                .filter(|pool| !pool.members().is_empty())
                .map(|pool| pool.name.clone())
                .collect(),
        };
        let mut told = Shards { up: offer.shards_up.clone(), is_paying: offer.is_paying };
        line.send(&Note::Offer(offer)).await?;
        let mut sockets = vec![door.as_fd(), their_tie.as_fd(), their_bequest.as_fd(), self.admin.as_fd()];
        sockets.extend(estate.udp.iter().map(AsFd::as_fd));
        sockets.extend(estate.tcp.iter().map(AsFd::as_fd));
        sockets.extend(estate.feeds.iter().flatten().map(AsFd::as_fd));
        sockets.extend(elder_ties.iter().map(|tie| tie.line.as_fd()));
        for socket in sockets {
            line.send_socket(socket).await?;
        }
        // From here on, an end that closes means that the heir has gone.
        drop((estate, their_tie, their_bequest));

        // What is removed after it was copied must reach the heir, so removals are kept from before the copy begins.
        let heir = self.kin.adopt(tie, self.admin.local_addr()?);
        cache.bequeath(bequest);
        loop {
            if let Ok(note) = timeout(NEWS_GAP, line.receive()).await {
                match note? {
                    Note::Ready(()) => break,
                    other => return Err(unexpected(other)),
                }
            }
            let shards =
                Shards { up: payments.ledger.shards_available(), is_paying: payments.terms.is_paying() };
            if shards != told {
                told = shards.clone();
                line.send(&Note::Shards(shards)).await?;
            }
        }
        while let Some(removals) = heir.catch_up() {
            for what in removals {
                line.send(&Note::Removal(Removal { id: 0, what })).await?;
            }
        }
        // Nothing waits between these two, so the talk cannot be cut short there.
        server.retire(feeds, self.grace);
        line.send_at_once(&Note::Yielded(()));
        Ok(heir)
    }
}

//! An edge's ties to the others that share its port.
//!
//! A write or a purge is answered only once no cache of theirs has what it removed. Each edge passes a removal on to the
//! next in line, and confirms it when that one has.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire::Server;
use larkwire_ledger::Ledger;
use parking_lot::Mutex;
use rustix::event::PollFlags;
use rustix::process::{Signal, pidfd_send_signal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use super::line::{Line, is_ready};
use super::message::{Note, OpenWrites, Removal, Shards};
use crate::cache::{Cache, Suspension};

const PULSE_GAP: Duration = Duration::from_millis(500);
/// An elder that hangs keeps all packets from its heir. Gaps are counted, so that a pause of both is not held against it.
const SILENT_GAPS: u32 = 20;
/// For how long after a pulse no heir can have gone on without this edge.
const LEASE: Duration = PULSE_GAP.saturating_mul(SILENT_GAPS - 2);
/// An heir has longer. If it has an heir of its own, that one speaks in its place by then, and nobody need be killed.
const HEIRS_SILENT_GAPS: u32 = 30;
/// For how long the word of an heir that has exited stands.
const STALE_GAPS: u32 = 4;
/// The edge that read a removal may have exited since, and left the tie to its heir.
const REPEAT_GAP: Duration = Duration::from_secs(1);
/// How long a write waits for an heir that has to be purged by its admin address.
const PURGE_LIMIT: Duration = Duration::from_secs(5);
/// How long an edge that exits waits for its last removals to be confirmed.
const LEAVE_LIMIT: Duration = Duration::from_secs(5);

pub(crate) struct Kin {
    cache: Cache,
    /// The youngest is first. Only the first that lives is read, since it reads the next.
    elders: Vec<Arc<Tie>>,
    heir: Mutex<Standing>,
    unconfirmed: Mutex<HashMap<u64, oneshot::Sender<()>>>,
    /// This edge's own removals, while they are being spread.
    spreading: TaskTracker,
    /// Keeps a list of open writes from being sent after an addition that it lacks.
    listing: Mutex<()>,
}

pub(crate) struct Tie {
    pub(super) line: Line,
    /// Whether the other end is known to send its removals even after it has been left behind. One of 0.4.0 does not.
    pub(super) always_reports: bool,
    /// An elder's, if this edge can see it.
    process: Option<OwnedFd>,
    /// Keeps the cache empty while that edge may end writes of which this one does not hear.
    unheard: Mutex<Option<Suspension>>,
    /// No edge at the other end serves from its cache any more.
    ended: CancellationToken,
    /// This edge will hear no more confirmations from the other end, which may live on.
    lost: CancellationToken,
    /// Where to purge an heir that reads the tie no more.
    purge_at: OnceLock<SocketAddr>,
    /// An heir's last word on which shards the youngest edge can use. One of 0.4.0 gives none.
    shards_up: Mutex<Vec<bool>>,
    /// An elder's last word on what to remove if it dies or hangs.
    open_writes: Mutex<Vec<Vec<u8>>>,
    /// Whether a whole list of those has come, and not only additions.
    has_listed: AtomicBool,
    /// The heir has gone on without this edge, and reads the elders' ties in its place.
    is_deposed: AtomicBool,
}

enum Standing {
    NoHeir,
    /// It is copying the cache, and must hear of these removals before it serves.
    Starting(Vec<Vec<u8>>),
    Serving(Arc<Tie>),
}

/// While this lasts, removals are for an heir too.
pub(crate) struct Heir {
    kin: Arc<Kin>,
    tie: Arc<Tie>,
    /// The admin address that it was given.
    admin: SocketAddr,
    _loses: DropGuard,
}

/// How the tie to an heir ends.
pub(super) enum Parting {
    Died,
    Stopping,
    Deposed,
}

#[derive(PartialEq)]
enum Spread {
    Everywhere,
    Unknown,
}

#[derive(Clone, Copy)]
enum Toward {
    Elders,
    Heirs,
}

impl Kin {
    pub(crate) async fn new(elders: Vec<Tie>, cache: &Cache) -> Arc<Self> {
        for elder in &elders {
            // This edge may hang before its turn to read the tie.
            elder.line.introduce(&Note::Socket(()));
        }
        // An edge in between may leave these behind, or may have done so.
        for elder in elders.iter().skip(1) {
            elder.cache_nothing_unheard(cache).await;
        }
        let kin = Arc::new(Self {
            cache: cache.clone(),
            elders: elders.into_iter().map(Arc::new).collect(),
            heir: Mutex::new(Standing::NoHeir),
            unconfirmed: Mutex::default(),
            spreading: TaskTracker::new(),
            listing: Mutex::default(),
        });
        let watcher = Arc::downgrade(&kin);
        cache.watch_openings(move |removal| {
            if let Some(kin) = watcher.upgrade()
                && let Some(heir) = kin.serving_heir()
            {
                let _in_order = kin.listing.lock();
                heir.line
                    .try_send(&Note::OpenWrites(OpenWrites { removals: vec![removal], are_additions: true }));
            }
        });
        let watcher = Arc::downgrade(&kin);
        let runtime = tokio::runtime::Handle::current();
        cache.watch_removals(move |removal| {
            let kin = watcher.upgrade()?;
            let heir = kin.heir_to_tell(&removal);
            if heir.is_none() && kin.elders.iter().all(|tie| tie.ended.is_cancelled()) {
                return None;
            }
            Some(runtime.spawn(kin.spreading.clone().track_future(async move {
                let (to_heir, _) = tokio::join!(kin.spread(heir.as_slice(), &removal), kin.spread(&kin.elders, &removal));
                if to_heir == Spread::Unknown
                    && let Some(&admin) = heir.as_ref().and_then(|tie| tie.purge_at.get())
                    && !matches!(timeout(PURGE_LIMIT, purge_all(admin)).await, Ok(Ok(true)))
                {
                    tracing::warn!(%admin, "the new edge may have cached what a write has now replaced: purge it");
                }
            })))
        });
        kin
    }

    /// Keeps the elders from taking this edge's exit for its death.
    pub(crate) fn announce_stop(&self) {
        self.elders().for_each(|tie| tie.line.send_at_once(&Note::Stopping(())));
    }

    /// The last step before an exit. A backend may yet act on the writes that are still open.
    pub(crate) async fn take_leave(&self) {
        self.cache.give_up_writes();
        self.spreading.close();
        _ = timeout(LEAVE_LIMIT, self.spreading.wait()).await;
        if let Some(heir) = self.serving_heir() {
            self.list_open_writes(|note| heir.line.send_at_once(note));
        }
    }

    fn list_open_writes(&self, send: impl FnOnce(&Note)) {
        let _in_order = self.listing.lock();
        send(&Note::OpenWrites(OpenWrites { removals: self.cache.open_writes(), are_additions: false }));
    }

    fn serving_heir(&self) -> Option<Arc<Tie>> {
        match &*self.heir.lock() {
            Standing::Serving(tie) => Some(tie.clone()),
            Standing::NoHeir | Standing::Starting(_) => None,
        }
    }

    pub(crate) async fn attend_to_elders(self: &Arc<Self>, server: &Server, ledger: &Ledger) {
        // Every elder could kill this edge, so each hears from it. The one that reads a tie may be of 0.4.0, and say nothing.
        let pulse = async {
            loop {
                for tie in self.elders.iter().filter(|tie| !tie.ended.is_cancelled()) {
                    tie.line.try_send(&self.youngests_shards(ledger));
                }
                sleep(PULSE_GAP).await;
            }
        };
        tokio::select! {
            () = self.listen_to_elders(server) => {}
            never = pulse => never,
        }
    }

    async fn listen_to_elders(self: &Arc<Self>, server: &Server) {
        for (elder, tie) in self.elders.iter().enumerate() {
            tie.line.introduce(&Note::Pulse(()));
            let mut silent_gaps = 0;
            loop {
                // Of two that read a tie, one may miss every pulse.
                if let Some(heir) = self.serving_heir()
                    && heir.is_deposed.load(Relaxed)
                {
                    heir.ended.cancelled().await;
                    silent_gaps = 0;
                }
                match timeout(PULSE_GAP, tie.line.receive()).await {
                    Err(_) if silent_gaps < SILENT_GAPS => silent_gaps += 1,
                    Err(_) => {
                        if elder == 0 {
                            tie.cache_nothing_unheard(&self.cache).await;
                        }
                        tracing::warn!("the earlier edge hangs, so this one goes on without it");
                        tie.line.introduce(&Note::Deposed(()));
                        server.disown(elder);
                        tie.ended.cancel();
                        self.unsettle_open_writes(tie);
                        if tie.always_reports && !tie.has_listed.load(Relaxed) {
                            self.cache.unsettle_all();
                        }
                        break;
                    }
                    Ok(Ok(Note::Deposed(()))) => {
                        server.disown(elder);
                        break;
                    }
                    Ok(Err(_)) => break,
                    Ok(Ok(note)) => {
                        silent_gaps = 0;
                        self.on_note(note, tie, Toward::Heirs);
                    }
                }
            }
            tie.ended.cancel();
        }
    }

    /// An elder that was left behind may wake, and end the writes that it had begun. One that dies leaves them unsettled.
    pub(crate) async fn attend_to_deposed(self: Arc<Self>) {
        let attend = async |tie: &Arc<Tie>| {
            let listen = async {
                tie.ended.cancelled().await;
                while let Ok(note) = tie.line.receive().await {
                    self.on_note(note, tie, Toward::Heirs);
                }
                self.unsettle_open_writes(tie);
            };
            tokio::join!(listen, tie.cache_again_after_its_exit());
        };
        let ties: Vec<_> = self.elders.iter().map(&attend).collect();
        join_all(ties).await;
    }

    fn unsettle_open_writes(self: &Arc<Self>, elder: &Arc<Tie>) {
        let open_writes = elder.open_writes.lock().clone();
        for what in open_writes {
            self.on_note(Note::Removal(Removal { id: 0, what }), elder, Toward::Heirs);
        }
    }

    fn youngests_shards(&self, ledger: &Ledger) -> Note {
        let up = match &*self.heir.lock() {
            Standing::Serving(tie) => tie.shards_up.lock().clone(),
            Standing::NoHeir | Standing::Starting(_) => ledger.shards_available(),
        };
        Note::Shards(Shards { up, ..Shards::default() })
    }

    pub(super) fn elders(&self) -> impl Iterator<Item = &Tie> {
        self.elders.iter().map(|tie| &**tie)
    }

    pub(super) fn adopt(self: &Arc<Self>, line: Line, admin: SocketAddr) -> Heir {
        let mut standing = self.heir.lock();
        *standing = Standing::Starting(self.cache.unsettling_of_all().into_iter().collect());
        drop(standing);
        let tie = Arc::new(Tie::new(line, false, None));
        Heir { kin: self.clone(), admin, _loses: tie.lost.clone().drop_guard(), tie }
    }

    fn on_note(self: &Arc<Self>, note: Note, from: &Arc<Tie>, onward: Toward) {
        match note {
            Note::Removal(Removal { id, what }) => {
                let kin = self.clone();
                let from = from.clone();
                tokio::spawn(async move {
                    kin.cache.repeat_removal(&what).await;
                    // An elder that was left behind hears no confirmation from its own.
                    if matches!(onward, Toward::Heirs) && from.ended.is_cancelled() {
                        kin.spread(&kin.elders, &what).await;
                    }
                    let spread = match onward {
                        Toward::Elders => kin.spread(&kin.elders, &what).await,
                        Toward::Heirs => kin.spread(kin.heir_to_tell(&what).as_slice(), &what).await,
                    };
                    // Otherwise the sender repeats it, for the edge that reads the tie next.
                    if spread == Spread::Everywhere {
                        _ = from.line.send(&Note::Removed(id)).await;
                    }
                });
            }
            Note::OpenWrites(open) if open.are_additions => from.open_writes.lock().extend(open.removals),
            Note::OpenWrites(open) => {
                *from.open_writes.lock() = open.removals;
                from.has_listed.store(true, Relaxed);
            }
            Note::Removed(id) => drop(self.unconfirmed.lock().remove(&id)),
            _ => {}
        }
    }

    /// For an heir that has yet to serve, the removal is kept instead.
    fn heir_to_tell(&self, removal: &[u8]) -> Option<Arc<Tie>> {
        match &mut *self.heir.lock() {
            Standing::NoHeir => {}
            Standing::Starting(removals) => removals.push(removal.into()),
            Standing::Serving(tie) => return Some(tie.clone()),
        }
        None
    }

    /// Returns once the first of `ties` that lives has confirmed the removal, or is lost.
    async fn spread(&self, ties: &[Arc<Tie>], what: &[u8]) -> Spread {
        // An elder may have used the same tie, so a counter would not do.
        let id = RandomState::new().hash_one(());
        let note = Note::Removal(Removal { id, what: what.into() });
        let (waiter, mut confirmed) = oneshot::channel();
        self.unconfirmed.lock().insert(id, waiter);
        let mut spread = Spread::Everywhere;
        for tie in ties {
            let repeat = async {
                loop {
                    _ = tie.line.send(&note).await;
                    sleep(REPEAT_GAP).await;
                }
            };
            tokio::select! {
                biased;
                _ = &mut confirmed => break,
                _ = tie.ended.run_until_cancelled(repeat) => {}
                () = tie.lost.cancelled() => spread = Spread::Unknown,
            }
        }
        self.unconfirmed.lock().remove(&id);
        spread
    }
}

impl Tie {
    pub(super) fn new(line: Line, always_reports: bool, process: Option<OwnedFd>) -> Self {
        Self {
            line,
            always_reports,
            process,
            unheard: Mutex::default(),
            ended: CancellationToken::new(),
            lost: CancellationToken::new(),
            purge_at: OnceLock::new(),
            shards_up: Mutex::default(),
            open_writes: Mutex::default(),
            has_listed: AtomicBool::new(false),
            is_deposed: AtomicBool::new(false),
        }
    }

    /// Whether an heir must know of the elder at the other end.
    pub(super) fn still_matters(&self) -> bool {
        !self.line.has_ended() || self.unheard.lock().is_some()
    }

    async fn cache_nothing_unheard(&self, cache: &Cache) {
        if !self.always_reports {
            tracing::warn!(
                "nothing is cached until an earlier edge, which may not report its writes, has exited"
            );
            let suspension = cache.suspend().await;
            *self.unheard.lock() = Some(suspension);
        }
    }

    async fn cache_again_after_its_exit(&self) {
        if self.always_reports {
            return;
        }
        if self.unheard.lock().is_none() {
            self.ended.cancelled().await;
        }
        // An edge of 0.4.0 that was left behind may close the tie while it still has work.
        while !self.line.is_closed() || self.process.as_ref().is_some_and(lives) {
            sleep(PULSE_GAP).await;
        }
        let suspension = self.unheard.lock().take();
        if let Some(suspension) = suspension {
            drop(suspension);
            tracing::info!("the edge that kept this one from caching has exited");
        }
    }
}

impl Heir {
    /// Gives the removals that were kept for it. Once there are none it counts as serving, and gets them by its tie.
    pub(super) fn catch_up(&self) -> Option<Vec<Vec<u8>>> {
        let mut standing = self.kin.heir.lock();
        if let Standing::Starting(removals) = &mut *standing
            && !removals.is_empty()
        {
            return Some(std::mem::take(removals));
        }
        *standing = Standing::Serving(self.tie.clone());
        self.kin.cache.begin_lease(Instant::now() + LEASE);
        None
    }

    /// Whether the youngest edge has said that it can use this shard of the ledger.
    pub(super) fn can_use(&self, shard: usize) -> bool {
        self.tie.shards_up.lock().get(shard) == Some(&true)
    }

    /// An heir passes the tie to its own, so it has died only if all of them have.
    ///
    /// One that hangs is killed, if this edge can replace it. If it were only left behind, it could wake and serve what
    /// has been purged since.
    pub(super) async fn attend(&self, can_replace: impl Fn() -> bool) -> Parting {
        let listen = async {
            // The heirs, in the order in which they read the tie.
            let mut processes = VecDeque::new();
            let mut silent_gaps = 0;
            loop {
                let Ok(received) = timeout(PULSE_GAP, self.tie.line.receive_any()).await else {
                    silent_gaps += 1;
                    // The tie has passed to an edge of 0.4.0, for which no earlier word holds.
                    if silent_gaps >= STALE_GAPS && !processes.iter().any(lives) {
                        self.tie.shards_up.lock().clear();
                    }
                    if silent_gaps >= HEIRS_SILENT_GAPS
                        && can_replace()
                        && let Some(process) = processes.iter().find(|process| lives(process))
                    {
                        silent_gaps = 0;
                        let outcome = pidfd_send_signal(process, Signal::KILL);
                        tracing::warn!(?outcome, "the edge that took over hangs, so this one kills it");
                    }
                    continue;
                };
                let Ok((note, handle)) = received else { return Parting::Died };
                silent_gaps = 0;
                let has_handle = handle.is_some();
                if let Some(process) = handle {
                    processes.retain(lives);
                    match note {
                        Note::Pulse(()) => processes.push_front(process),
                        _ => processes.push_back(process),
                    }
                }
                match note {
                    Note::Shards(shards) => *self.tie.shards_up.lock() = shards.up,
                    Note::Stopping(()) => return Parting::Stopping,
                    Note::Deposed(()) => {
                        // An heir of 0.4.0, which sends no handle, reads the tie no further.
                        if !has_handle && !processes.iter().any(lives) {
                            self.tie.purge_at.get_or_init(|| self.admin);
                            self.tie.lost.cancel();
                        }
                        self.tie.is_deposed.store(true, Relaxed);
                        self.kin.elders().for_each(|tie| tie.lost.cancel());
                        return Parting::Deposed;
                    }
                    note => self.kin.on_note(note, &self.tie, Toward::Elders),
                }
            }
        };
        let pulse = async {
            loop {
                let until = Instant::now() + LEASE;
                // With no room for it, the heir has other notes to read, which count as much.
                let is_deposed = self.tie.is_deposed.load(Relaxed);
                self.tie.line.try_send(&if is_deposed { Note::Deposed(()) } else { Note::Pulse(()) });
                self.kin.list_open_writes(|note| self.tie.line.try_send(note));
                self.kin.cache.renew_lease(until);
                sleep(PULSE_GAP).await;
            }
        };
        let parting = tokio::select! {
            parting = listen => parting,
            never = pulse => never,
        };
        if matches!(parting, Parting::Died) {
            self.tie.ended.cancel();
            // An heir does not list its open writes.
            self.kin.cache.unsettle_all();
        }
        parting
    }
}

impl Drop for Heir {
    fn drop(&mut self) {
        self.kin.cache.end_lease();
        let mut standing = self.kin.heir.lock();
        // When this edge exits its heir lives on, and no removal that is under way may pass over it.
        if self.tie.ended.is_cancelled() || matches!(*standing, Standing::Starting(_)) {
            *standing = Standing::NoHeir;
        }
    }
}

/// Says whether the edge at this `admin` address has emptied its cache.
async fn purge_all(admin: SocketAddr) -> io::Result<bool> {
    let mut stream = TcpStream::connect(admin).await?;
    stream
        .write_all(b"POST /purge?prefix=/ HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")
        .await?;
    let mut status = [0; 12];
    stream.read_exact(&mut status).await?;
    Ok(&status == b"HTTP/1.1 200")
}

/// A pidfd becomes readable when its process exits.
fn lives(process: &OwnedFd) -> bool {
    !matches!(is_ready(process, PollFlags::IN), Ok(true))
}

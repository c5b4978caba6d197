//! Finds the primary among a ledger's servers.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connection::{Connection, Facts, Login, commit_level};
use super::failovers::NOTE_A_STANDBY;
use super::home::Addresses;
use super::senders::streaming_standbys;
use super::standby::see_a_commit_wait;
use super::target::Target;
use super::timeout::with_timeout;
use crate::store::{IfMissing, Site};
use crate::{Error, random};

/// How long the other servers get to answer first, after one has failed a batch. A deposed primary may
/// well go on accepting connections.
const HEAD_START: Duration = Duration::from_millis(500);
/// How often a server that has answered is asked again while another is silent.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// The mean pause between one edge's looks at a server, for each session that a standby has. So a fleet of any size looks
/// 200 times a second, and leaves the machines to their election.
const PAUSE_A_SESSION: Duration = Duration::from_millis(5);
/// How long a login is kept that has outlasted a search. It costs a busy server the same whether or not anyone still
/// waits for it, so a fleet that began afresh each time would never get in. A paused server accepts too, so this
/// is also the longest that a ledger with one name is late to find its successor.
const LOGIN_LIMIT: Duration = Duration::from_secs(20);
/// How long a sign of a standby still counts. One that fails as soon as it connects is too brief to be noted, and tries
/// again every 5 s by default.
const STANDBY_MEMORY: Duration = Duration::from_secs(10);
/// A backup can pass for a standby as it begins or ends, but not for this long.
const MOMENT: Duration = Duration::from_secs(1);
const READ_ONLY: &str = "it is a standby, or read-only";

pub(super) struct Servers {
    target: Arc<Target>,
    if_missing: IfMissing,
    /// Those by which the ledger [knows itself](super::home).
    pub(super) addresses: Addresses,
    /// The one that was connected last, which another search is likely to be fleeing from.
    pub(super) suspect: Option<usize>,
    /// Where the primary that was found last is.
    pub(super) site: Site,
    watches: Vec<Mutex<Watch>>,
    /// How many a standby had at the last look, since a primary was last found.
    sessions: Mutex<u32>,
    /// The last sign of a standby that commits did not wait for.
    unsafe_standby: Mutex<Option<(Instant, Error)>>,
    /// A standby has been seen, and the ledger may have no note of that yet.
    owes_a_note: AtomicBool,
}

/// What is kept of one server while there is no primary.
#[derive(Default)]
struct Watch {
    /// The login, which outlasts a promotion. A fleet that logged in afresh for
    /// every look would take cores from the other shards on those machines.
    standby: Option<Arc<Login>>,
    unfinished_login: Option<BoxFuture<'static, Result<Login, Error>>>,
    next_look: Option<Instant>,
}

impl Servers {
    pub(super) fn new(url: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let target = Target::parse(url)?;
        let watches = target.servers.iter().map(|_| Mutex::default()).collect();
        Ok(Self {
            addresses: Addresses { hashes: target.addresses(), are_judged: false },
            target: target.into(),
            if_missing,
            suspect: None,
            site: Site::default(),
            watches,
            sessions: Mutex::default(),
            unsafe_standby: Mutex::default(),
            owes_a_note: false.into(),
        })
    }

    /// For a gatherer, which names one server in its own way. No edge comes through it before it has come directly.
    pub(super) fn without_addresses(self) -> Self {
        Self { addresses: Addresses::default(), ..self }
    }

    pub(super) async fn connect_to_primary(&mut self) -> Result<Connection, Error> {
        let connection = self.find_primary().await?;
        self.suspect = Some(connection.server);
        self.site = connection.site.clone();
        if connection.replicated {
            see_a_commit_wait(&connection, Login::new(&self.target, connection.server)).await?;
        }
        self.watches.fill_with(Mutex::default);
        *self.sessions.get_mut() = 0;
        Ok(connection)
    }

    pub(super) async fn connect(&self, server: usize) -> Result<Connection, Error> {
        let connect = async {
            let kept = self.watches[server].lock().standby.take();
            let login = match kept.and_then(Arc::into_inner) {
                Some(login) => login,
                None => Login::new(&self.target, server).await?,
            };
            let mut facts = login.facts().await?;
            if facts.is_standby || facts.is_read_only {
                self.watches[server].lock().standby = Some(login.into());
                return Err(Error::Unavailable(READ_ONLY.into()));
            }
            let noted = self.note_any_standby(&login, &mut facts).await;
            if !facts.waits_for_standby {
                self.check_is_alone(facts.standby.as_deref())?;
                noted?;
            }
            login.into_connection(&facts, self.if_missing, &self.addresses).await
        };
        with_timeout(&self.target.servers[server].to_string(), connect).await
    }

    /// Connects in this edge's turn, unless the server is still a standby. Cancelling the question keeps the login.
    async fn look(&self, server: usize) -> Result<Connection, Error> {
        let watch = &self.watches[server];
        let next_look = watch.lock().next_look;
        if let Some(time) = next_look {
            sleep_until(time).await;
        }
        let pause = PAUSE_A_SESSION * *self.sessions.lock();
        watch.lock().next_look = Some(Instant::now() + pause / 2 + random::part_of(pause));
        let standby = watch.lock().standby.clone();
        let name = self.target.servers[server].to_string();
        if let Some(login) = standby {
            match with_timeout(&name, login.sessions_while_read_only()).await {
                Ok(Some(sessions)) => {
                    *self.sessions.lock() = sessions;
                    return Err(Error::Unavailable(format!("{name}: {READ_ONLY}")));
                }
                Ok(None) => {}
                Err(error) => {
                    watch.lock().standby = None;
                    return Err(error);
                }
            }
        } else {
            let login = with_timeout(&name, self.log_in(server)).await?;
            watch.lock().standby = Some(login.into());
        }
        self.connect(server).await
    }

    /// If it is cancelled, the next call goes on with the same login.
    async fn log_in(&self, server: usize) -> Result<Login, Error> {
        let begin = || {
            let target = self.target.clone();
            let too_slow = |_| Error::Unavailable(format!("no login within {LOGIN_LIMIT:?}"));
            async move { timeout(LOGIN_LIMIT, Login::new(&target, server)).await.map_err(too_slow)? }.boxed()
        };
        let watch = &self.watches[server];
        let login =
            poll_fn(|cx| watch.lock().unfinished_login.get_or_insert_with(begin).poll_unpin(cx)).await;
        watch.lock().unfinished_login = None;
        login
    }

    /// One that commits wait for counts too, since an operator may end that wait while it is away.
    async fn note_any_standby(&self, login: &Login, facts: &mut Facts) -> Result<(), Error> {
        if !facts.has_had_a_standby
            && (self.owes_a_note.load(Relaxed)
                || (facts.waits_for_standby && commit_level(facts).is_ok())
                || (facts.standby.is_some() && has_a_standby(login).await?))
        {
            self.owes_a_note.store(true, Relaxed);
            login.query(NOTE_A_STANDBY).await?;
            *facts = login.facts().await?;
        }
        self.owes_a_note.store(false, Relaxed);
        Ok(())
    }

    /// A primary whose commits wait for nobody must have nobody to fail over to.
    fn check_is_alone(&self, standby: Option<&str>) -> Result<(), Error> {
        let mut last = self.unsafe_standby.lock();
        if let Some(sign) = standby.or((self.target.servers.len() > 1).then_some("the URL has several hosts"))
        {
            let error = Error::Unusable(format!(
                "synchronous_standby_names is empty although {sign}, so a failover can lose payments; \
                 name the standbys there, or remove them and their slots"
            ));
            *last = Some((Instant::now(), error));
        }
        match &*last {
            Some((seen, error)) if seen.elapsed() < STANDBY_MEMORY => Err(error.clone()),
            _ => Ok(()),
        }
    }

    /// Asks all servers at once and again, so that a silent one delays nothing. It fails once each has.
    async fn find_primary(&self) -> Result<Connection, Error> {
        let servers = self.target.servers.len();
        let (failures, mut failed) = mpsc::unbounded_channel();
        let ask = async |server| {
            if servers > 1 && self.suspect == Some(server) {
                sleep(HEAD_START).await;
            }
            loop {
                match self.look(server).await {
                    Ok(connection) => return connection,
                    Err(error) => _ = failures.send((server, error)),
                }
                sleep(POLL_PERIOD).await;
            }
        };
        let mut attempts: FuturesUnordered<_> = (0..servers).map(ask).collect();
        let mut reasons = vec![None; servers];
        while reasons.contains(&None) {
            tokio::select! {
                Some(connection) = attempts.next() => return Ok(connection),
                Some((server, error)) = failed.recv() => reasons[server] = Some(error),
            }
        }
        let reasons = reasons.iter().flatten();
        if let Some(error) = reasons.clone().find(|error| !matches!(error, Error::Unavailable(_))) {
            return Err(error.clone());
        }
        Err(Error::Unavailable(reasons.filter_map(Error::reason).collect::<Vec<_>>().join("; ")))
    }
}

/// Whether a standby is streaming, or what may be one.
async fn has_a_standby(login: &Login) -> Result<bool, Error> {
    let list = streaming_standbys();
    let streams = login.query(&list).await?;
    if streams.is_empty() {
        return Ok(false);
    }
    if streams.iter().any(|stream| stream.get(1)) {
        return Ok(true);
    }
    sleep(MOMENT).await;
    let pids = Vec::from_iter(streams.iter().map(|stream| stream.get::<_, i32>(0)));
    Ok(login.query(&list).await?.iter().any(|stream| pids.contains(&stream.get(0))))
}

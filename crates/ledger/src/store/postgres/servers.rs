//! Finds the primary among a ledger's servers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::connection::{Connection, Facts, Login, commit_level};
use super::failovers::NOTE_A_STANDBY;
use super::home::Addresses;
use super::lookout::Lookout;
use super::senders::streaming_standbys;
use super::standby::see_a_commit_wait;
use super::target::Target;
use super::timeout::with_timeout;
use super::watches::{POLL_PERIOD, READ_ONLY, Watches};
use crate::Error;
use crate::store::{IfMissing, Site};

/// How long the other servers get to answer first, after one has failed a batch. A deposed primary may
/// well go on accepting connections.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long a sign of a standby still counts. One that fails as soon as it connects is too brief to be noted, and tries
/// again every 5 s by default.
const STANDBY_MEMORY: Duration = Duration::from_secs(10);
/// A backup can pass for a standby as it begins or ends, but not for this long.
const MOMENT: Duration = Duration::from_secs(1);

pub(super) struct Servers {
    target: Arc<Target>,
    if_missing: IfMissing,
    /// Those by which the ledger [knows itself](super::home).
    pub(super) addresses: Addresses,
    /// The one that was connected last, which another search is likely to be fleeing from.
    pub(super) suspect: Option<usize>,
    /// Where the primary that was found last is.
    pub(super) site: Site,
    watches: Arc<Watches>,
    /// The last sign of a standby that commits did not wait for.
    unsafe_standby: Mutex<Option<(Instant, Error)>>,
    /// A standby has been seen, and the ledger may have no note of that yet.
    owes_a_note: AtomicBool,
}

impl Servers {
    pub(super) fn new(url: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let target = Arc::new(Target::parse(url)?);
        let watches = Arc::new(Watches::new(target.clone()));
        Ok(Self {
            addresses: Addresses { hashes: target.addresses(), ..Addresses::default() },
            target,
            if_missing,
            suspect: None,
            site: Site::default(),
            watches,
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
        self.watches.clear();
        Ok(connection)
    }

    pub(super) async fn connect(&self, server: usize) -> Result<Connection, Error> {
        let connect = async {
            let login = match self.watches.take(server) {
                Some(login) => login,
                None => Login::new(&self.target, server).await?,
            };
            let mut facts = login.facts().await?;
            if facts.is_standby || facts.is_read_only {
                self.watches.keep(server, login);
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

    /// Connects in this edge's turn, unless the server is still a standby.
    async fn look(&self, server: usize) -> Result<Connection, Error> {
        drop(self.watches.look(server).await?);
        self.connect(server).await
    }

    /// `None` unless the primary of that connection could have a successor at another of the servers.
    pub(super) async fn lookout(&self, connection: &Connection) -> Result<Option<Arc<Lookout>>, Error> {
        if !connection.replicated || self.watches.len() == 1 {
            return Ok(None);
        }
        let timeline = connection.timeline().await?;
        Ok(Some(Lookout { watches: self.watches.clone(), primary: connection.server, timeline }.into()))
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

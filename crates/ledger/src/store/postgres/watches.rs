//! Keeps a login at each server that is no primary yet, and asks it whether that has changed.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::connection::Login;
use super::target::Target;
use super::timeout::with_timeout;
use crate::{Error, random};

/// The least pause before a server that has answered is asked again.
pub(super) const POLL_PERIOD: Duration = Duration::from_millis(25);
/// The least pause between one edge's looks at a server, for each session that a standby has. So a fleet of any size
/// looks under 400 times a second, and leaves the machines to their election.
const PAUSE_A_SESSION: Duration = Duration::from_micros(2500);
/// The least pause between two logins at a server, each of which costs it a process.
const LOGIN_PAUSE: Duration = Duration::from_millis(200);
/// How long a login is kept that has outlasted a search. It costs a busy server the same whether or not anyone still
/// waits for it, so a fleet that began afresh each time would never get in. A paused server accepts too, so this
/// is also the longest that a ledger with one name is late to find its successor.
const LOGIN_LIMIT: Duration = Duration::from_secs(20);
pub(super) const READ_ONLY: &str = "it is a standby, or read-only";

pub(super) struct Watches {
    target: Arc<Target>,
    watches: Vec<Mutex<Watch>>,
    /// How many a standby had at the last look, since a primary was last found.
    sessions: Mutex<u32>,
}

/// What is kept of one server while there is no primary.
#[derive(Default)]
struct Watch {
    /// The login, which outlasts a promotion. A fleet that logged in afresh for
    /// every look would take cores from the other shards on those machines.
    login: Option<Arc<Login>>,
    unfinished_login: Option<BoxFuture<'static, Result<Login, Error>>>,
    next_look: Option<Instant>,
    next_login: Option<Instant>,
}

impl Watches {
    pub(super) fn new(target: Arc<Target>) -> Self {
        let watches = target.servers.iter().map(|_| Mutex::default()).collect();
        Self { target, watches, sessions: Mutex::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.watches.len()
    }

    pub(super) fn name(&self, server: usize) -> String {
        self.target.servers[server].to_string()
    }

    pub(super) fn take(&self, server: usize) -> Option<Login> {
        self.watches[server].lock().login.take().and_then(Arc::into_inner)
    }

    pub(super) fn keep(&self, server: usize, login: Login) {
        self.watches[server].lock().login = Some(login.into());
    }

    /// Closes every login.
    pub(super) fn clear(&self) {
        self.watches.iter().for_each(|watch| *watch.lock() = Watch::default());
        *self.sessions.lock() = 0;
    }

    /// Asks in this edge's turn, and fails unless the server may take writes: it has said so, or the login is new.
    /// Cancelling the question keeps the login.
    pub(super) async fn look(&self, server: usize) -> Result<Arc<Login>, Error> {
        let watch = &self.watches[server];
        let name = self.name(server);
        let kept = watch.lock().login.clone();
        let Some(login) = kept else {
            let login = Arc::new(with_timeout(&name, self.log_in(server)).await?);
            watch.lock().login = Some(login.clone());
            return Ok(login);
        };
        let turn = watch.lock().next_look;
        wait_for(turn).await;
        watch.lock().next_look = Some(after_at_least(self.pause()));
        match with_timeout(&name, login.sessions_while_read_only()).await {
            Ok(None) => Ok(login),
            Ok(Some(sessions)) => {
                *self.sessions.lock() = sessions;
                Err(Error::Unavailable(format!("{name}: {READ_ONLY}")))
            }
            Err(error) => {
                watch.lock().login = None;
                Err(error)
            }
        }
    }

    /// If it is cancelled, the next call goes on with the same login.
    async fn log_in(&self, server: usize) -> Result<Login, Error> {
        let watch = &self.watches[server];
        let begin = |turn| {
            let target = self.target.clone();
            let too_slow = |_| Error::Unavailable(format!("no login within {LOGIN_LIMIT:?}"));
            async move {
                wait_for(turn).await;
                timeout(LOGIN_LIMIT, Login::new(&target, server)).await.map_err(too_slow)?
            }
            .boxed()
        };
        let login = poll_fn(|cx| {
            let Watch { unfinished_login, next_login, .. } = &mut *watch.lock();
            unfinished_login.get_or_insert_with(|| begin(*next_login)).poll_unpin(cx)
        })
        .await;
        let pause = LOGIN_PAUSE.max(2 * self.pause());
        let mut watch = watch.lock();
        watch.unfinished_login = None;
        watch.next_login = Some(after_at_least(pause));
        login
    }

    fn pause(&self) -> Duration {
        PAUSE_A_SESSION * *self.sessions.lock()
    }
}

fn after_at_least(pause: Duration) -> Instant {
    Instant::now() + pause + random::part_of(pause / 4)
}

async fn wait_for(turn: Option<Instant>) {
    if let Some(time) = turn {
        sleep_until(time).await;
    }
}

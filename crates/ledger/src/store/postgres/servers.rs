//! Finds the primary among a ledger's servers.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use super::connection::Connection;
use super::patiently;
use super::standby::see_a_commit_wait;
use super::target::Target;
use crate::Error;
use crate::store::IfMissing;

/// How long the other servers get to answer first, after one has failed a batch. A deposed primary may
/// well go on accepting connections.
const HEAD_START: Duration = Duration::from_millis(500);

pub(super) struct Servers {
    target: Target,
    if_missing: IfMissing,
    /// The one that was connected last, which another search is likely to be fleeing from.
    pub(super) suspect: Option<usize>,
    /// Once there is any sign of a replica, no commit counts unless it waits for one.
    pub(super) needs_standby: bool,
}

impl Servers {
    pub(super) fn new(url: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let target = Target::parse(url)?;
        Ok(Self { needs_standby: target.servers.len() > 1, target, if_missing, suspect: None })
    }

    pub(super) async fn connect_to_primary(&mut self) -> Result<Connection, Error> {
        let connection = self.find_primary().await?;
        self.suspect = Some(connection.server);
        self.needs_standby |= connection.replicated;
        if self.needs_standby {
            see_a_commit_wait(&connection, self.connect(connection.server)).await?;
        }
        Ok(connection)
    }

    pub(super) async fn connect(&self, server: usize) -> Result<Connection, Error> {
        let name = self.target.servers[server].to_string();
        patiently(&name, Connection::open(&self.target, server, self.if_missing)).await
    }

    /// Asks all servers at once, so that a silent one delays nothing.
    async fn find_primary(&self) -> Result<Connection, Error> {
        let servers = self.target.servers.len();
        let attempt = |server| async move {
            if servers > 1 && self.suspect == Some(server) {
                sleep(HEAD_START).await;
            }
            self.connect(server).await
        };
        let mut attempts: FuturesUnordered<_> = (0..servers).map(attempt).collect();
        let mut reasons = Vec::new();
        while let Some(result) = attempts.next().await {
            match result {
                Ok(connection) => return Ok(connection),
                Err(error) => reasons.push(error),
            }
        }
        if let Some(error) = reasons.iter().find(|error| !matches!(error, Error::Unavailable(_))) {
            return Err(error.clone());
        }
        let mut reasons: Vec<&str> = reasons.iter().filter_map(Error::reason).collect();
        reasons.sort_unstable();
        Err(Error::Unavailable(reasons.join("; ")))
    }
}

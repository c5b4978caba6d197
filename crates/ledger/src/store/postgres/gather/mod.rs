//! Commits the batches of many edges in few transactions.
//!
//! An edge has so few payments that each is alone in its batch, and most of what a batch costs the
//! primary is its process's waking and committing. A gatherer shares that cost out.
//!
//! It keeps no state and decides nothing. Each batch still writes its own sender's row in `runs`,
//! and is answered only after the commit. So to an edge, the loss of a gatherer is the loss of a
//! connection: it finds the primary, and sends the same work there under a later sequence number.

mod committer;
mod directory;
mod dispatch;
mod link;
mod pipeline;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use self::committer::{Committer, Job};
pub(super) use self::directory::Search;
use self::link::{Credential, Link, receive, send};
pub(super) use self::pipeline::Pipeline;
use super::servers::Servers;
use super::timeout::SERVER_TIMEOUT;
use crate::Error;
use crate::store::{IfMissing, is_postgres, locations};

/// How many transactions are in flight at most. A commit mostly waits for the standby, and a batch
/// should not have to sit that out before its own begins.
const COMMITTERS: usize = 12;
/// The most batches of one edge that share a transaction.
const MOST_MERGED: usize = 8;
/// The pause after a failure to reach a primary or to accept a connection.
const RETRY: Duration = Duration::from_secs(1);
/// The links of edges that are paused or gone are closed. A live edge is never idle.
const IDLE_LIMIT: Duration = Duration::from_secs(30);

/// A server that commits many edges' work together, on a PostgreSQL ledger.
///
/// Edges learn of it from the primary and need no setting. They do without it while it is down.
pub struct Gatherer {
    listener: TcpListener,
    address: SocketAddr,
    servers: Servers,
    /// Why it is not gathering, which is logged when it changes.
    last_error: Option<Error>,
}

impl Gatherer {
    /// Listens on `address`, which edges must be able to reach as it is written.
    ///
    /// A server that is down, is a standby or holds no ledger of this format yet is no error: the gatherer waits.
    pub async fn bind(url: &str, address: SocketAddr) -> Result<Self, Error> {
        if !is_postgres(url) {
            return Err(Error::Unusable("a gatherer needs a URL that starts with postgres://".into()));
        }
        if locations(url).len() > 1 {
            return Err(Error::Unusable(
                "a gatherer serves one shard; give it that shard's URL alone".into(),
            ));
        }
        if address.ip().is_unspecified() {
            return Err(Error::Unusable(format!(
                "edges cannot connect to {address}; listen on an address at which they reach this machine"
            )));
        }
        let mut servers = Servers::new(url, IfMissing::Fail)?.without_addresses();
        if let Err(error @ Error::Unusable(_)) = servers.connect_to_primary().await {
            return Err(error);
        }
        let unusable = |error| Error::Unusable(format!("cannot listen on {address}: {error}"));
        let listener = TcpListener::bind(address).await.map_err(unusable)?;
        Ok(Self { address: listener.local_addr().map_err(unusable)?, listener, servers, last_error: None })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the future is dropped, which is safe at any moment.
    pub async fn run(mut self) {
        loop {
            let Err(error) = self.serve_one_primary().await;
            if self.last_error.as_ref() != Some(&error) {
                tracing::warn!("not gathering: {error}");
            }
            self.last_error = Some(error);
            sleep(RETRY).await;
        }
    }

    /// The loss of any connection closes every link and ends the credential, so an edge never follows a gatherer to
    /// a server that it has not checked for itself. So does a change between waiting for a standby and not.
    async fn serve_one_primary(&mut self) -> Result<Infallible, Error> {
        let first = self.servers.connect_to_primary().await?;
        // Only an edge's own connection tells it of this.
        if let Some(objection) = first.objection {
            return Err(objection);
        }
        let server = first.server;
        let connections = try_join_all((1..COMMITTERS).map(|_| self.servers.connect(server))).await?;
        if connections.iter().any(|other| other.replicated != first.replicated || other.objection.is_some()) {
            return Err(Error::Unavailable("its replication has changed".into()));
        }
        let credential = Credential::generate()?;
        let acceptor = credential.acceptor()?;
        directory::announce(&first, self.address, &credential).await?;
        let unlisted = connections.into_iter().map(|connection| Committer::new(connection, false));
        let committers = try_join_all(unlisted.chain([Committer::new(first, true)])).await?;
        self.last_error = None;
        tracing::info!("gathering");

        // Each link queues one batch at a time, which bounds the queue.
        let (jobs, queue) = mpsc::unbounded_channel();
        let mut dispatch = pin!(dispatch::dispatch(committers, queue));
        let mut links = JoinSet::new();
        loop {
            tokio::select! {
                failure = &mut dispatch => return failure,
                socket = self.accept() => drop(links.spawn(serve_edge(socket, acceptor.clone(), jobs.clone()))),
                Some(_) = links.join_next() => {}
            }
        }
    }

    async fn accept(&self) -> TcpStream {
        loop {
            match self.listener.accept().await {
                Ok((socket, _)) => return socket,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(RETRY).await;
        }
    }
}

/// Takes an edge's next batches only once the last are durable, which keeps them in order. Those that a distant edge
/// has sent meanwhile share a commit, so a slow one leaves no queue.
async fn serve_edge(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    jobs: mpsc::UnboundedSender<Job>,
) -> io::Result<()> {
    let link = timeout(SERVER_TIMEOUT, Link::accept(socket, &acceptor)).await??;
    let (reader, mut writer) = tokio::io::split(link.stream);
    let arrivals =
        stream::unfold(reader, |mut reader| async { Some((receive(&mut reader).await.ok()?, reader)) });
    let mut arrivals = pin!(arrivals.ready_chunks(MOST_MERGED));
    while let Some(batches) = timeout(IDLE_LIMIT, arrivals.next()).await? {
        let (reply, answers) = oneshot::channel();
        let began = Instant::now();
        jobs.send(Job { batches, reply }).map_err(|_| io::ErrorKind::BrokenPipe)?;
        for mut answer in answers.await.map_err(io::Error::other)? {
            answer.view.spent = began.elapsed();
            timeout(IDLE_LIMIT, send(&mut writer, &answer)).await??;
        }
    }
    Ok(())
}

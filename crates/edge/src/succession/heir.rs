//! The new edge's side of a take-over.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use larkwire::server::Estate;
use larkwire_ledger::Ledger;
use tokio::time::{Instant, timeout};

use super::kin::Tie;
use super::line::{Door, Line, unexpected};
use super::message::{Hello, Note, Offer, VERSION};
use crate::backend::Backends;
use crate::cache::Cache;
use crate::listed_name::ListedName;
use crate::payments::Payments;

/// An elder attends to one heir at a time, so this is longer than it waits for one.
const ANSWER_LIMIT: Duration = Duration::from_secs(45);
/// How long the ledger and the pools have to become as usable as they are for the elder.
const READY_LIMIT: Duration = Duration::from_secs(15);

/// All that an elder has offered. Dropping it declines.
pub(crate) struct Inheritance {
    pub(crate) estate: Estate,
    pub(crate) admin: TcpListener,
    /// Brings the elder's cache.
    pub(crate) bequest: UnixStream,
    /// To all elders, the youngest first.
    pub(crate) ties: Vec<Tie>,
    pub(crate) claim: Claim,
}

/// The talk with an elder that has yet to yield.
pub(crate) struct Claim {
    line: Line,
    offer: Offer,
    door: Door,
}

impl Inheritance {
    /// `None` if no edge waits for an heir at `port`.
    pub(crate) async fn ask(port: SocketAddr, workers: usize) -> io::Result<Option<Self>> {
        let Some((line, answer)) = greet(port, workers, None).await? else { return Ok(None) };
        match answer {
            Note::Offer(offer) if offer.version == VERSION => {
                in_time(Self::receive(line, offer)).await.map(Some)
            }
            other => Err(unexpected(other)),
        }
    }

    async fn receive(line: Line, offer: Offer) -> io::Result<Self> {
        let door = Door::from_fd(line.receive_socket().await?)?;
        let mut ties = vec![Line::from_fd(line.receive_socket().await?)?];
        let bequest = line.receive_socket().await?.into();
        let admin = line.receive_socket().await?.into();
        let mut estate = Estate {
            udp: line.receive_sockets(offer.udp).await?,
            tcp: line.receive_sockets(offer.tcp).await?,
            feeds: Vec::new(),
            steering_key: offer.steering_key[..].try_into().map_err(io::Error::other)?,
        };
        for &count in &offer.feeds {
            estate.feeds.push(line.receive_sockets(count).await?);
        }
        for tie in line.receive_sockets::<OwnedFd>(offer.elder_ties).await? {
            ties.push(Line::from_fd(tie)?);
        }
        let reports = offer.always_reports.iter().copied().chain(std::iter::repeat(false));
        let processes: Vec<_> = ties.iter().map(|line| line.maker(&ties[0])).collect();
        let ties = ties.into_iter().zip(reports).zip(processes);
        let ties = ties.map(|((line, reports), process)| Tie::new(line, reports, process)).collect();
        Ok(Self { estate, admin, bequest, ties, claim: Claim { line, offer, door } })
    }
}

impl Claim {
    /// What the elder has seen committed.
    pub(crate) fn testimony(&self) -> Vec<Vec<u8>> {
        self.offer.testimony.clone()
    }

    pub(crate) fn listed_names(&self) -> &[ListedName] {
        &self.offer.listed_names
    }

    /// Waits until this edge can do all that its elder can.
    pub(crate) async fn check(&mut self, payments: &Payments, backends: &Backends) -> io::Result<()> {
        backends.survey(&self.offer.failing_backends).await;
        let limit = Instant::now() + READY_LIMIT;
        while let Some(lack) = self.lack(payments, backends) {
            let ledger = &payments.ledger;
            if let Some(cause) = self.needed_shards(ledger).find_map(|shard| ledger.refutation(shard)) {
                return Err(io::Error::other(cause));
            }
            if Instant::now() >= limit {
                return Err(io::Error::other(lack));
            }
            if let Ok(note) = timeout(Duration::from_millis(20), self.line.receive()).await {
                self.on_news(note?)?;
            }
        }
        if payments.ledger.is_unnamed() && !self.offer.is_unnamed && self.offer.ledger.is_some() {
            return Err(io::Error::other(
                "it takes undated keys, which this edge would refuse. Set `ledger`",
            ));
        }
        match (self.offer.ledger, payments.ledger.identity()) {
            (Some(theirs), Some(ours)) if theirs != ours => Err(io::Error::other(format!(
                "its ledger is {theirs:016x} and this edge's is {ours:016x}, so a payment could run on both. \
                 Give the same ledger, or stop it first"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns once the elder has gone, or has withdrawn its offer.
    pub(crate) async fn until_broken_off(&mut self) -> io::Error {
        loop {
            if let Err(error) = self.line.receive().await.and_then(|note| self.on_news(note)) {
                return error;
            }
        }
    }

    fn on_news(&mut self, note: Note) -> io::Result<()> {
        let Note::Shards(shards) = note else { return Err(unexpected(note)) };
        self.offer.shards_up = shards.up;
        self.offer.is_paying = shards.is_paying;
        Ok(())
    }

    /// Those that work for the elder, and any that this edge has elsewhere, which could turn out to be another store.
    fn needed_shards(&self, ledger: &Ledger) -> impl Iterator<Item = usize> {
        let shards_up = &self.offer.shards_up;
        (0..shards_up.len()).filter(|&shard| shards_up[shard] || ledger.may_have_moved(shard))
    }

    fn lack(&self, payments: &Payments, backends: &Backends) -> Option<String> {
        let ours = payments.ledger.shards_available();
        if let Some(shard) =
            self.needed_shards(&payments.ledger).find(|&shard| ours.get(shard) != Some(&true))
        {
            return Some(match self.offer.shards_up[shard] {
                true => format!("it can use shard {shard} of its ledger, and this edge cannot"),
                false => format!(
                    "it has shard {shard} of its ledger elsewhere, and this edge cannot check that its own is the same"
                ),
            });
        }
        if self.offer.testimony.is_empty()
            && self.offer.ledger.is_some()
            && payments.ledger.identity().is_none()
        {
            return Some("the ledger is down, so this edge cannot check that it has the same one".into());
        }
        payments.terms.review();
        if self.offer.is_paying && !payments.terms.is_paying() {
            return Some("it takes payments that this edge would refuse, as the warning above says".into());
        }
        let is_deserted = |name, members: usize| members == 0 && self.offer.staffed_pools.contains(name);
        let pools = backends.rosters();
        let pool = pools.iter().find(|pool| is_deserted(&pool.name, pool.members().len()))?;
        Some(format!("it has backends in the pool `{}`, and this edge finds none", pool.name))
    }

    /// Has the elder retire, after it has named what its cache has lost since the copy began.
    pub(crate) async fn press(self, cache: &Cache) -> io::Result<Door> {
        // If the elder has hung up, its answer says why.
        _ = self.line.send(&Note::Ready(())).await;
        loop {
            match in_time(self.line.receive()).await? {
                Note::Removal(removal) => cache.repeat_removal(&removal.what).await,
                Note::Shards(_) => {}
                Note::Yielded(()) => return Ok(self.door),
                other => return Err(unexpected(other)),
            }
        }
    }
}

/// Has the edge at `port` reload, if it had this `launch`. Says whether it then runs as a new one would.
pub(crate) async fn ask_for_reload(port: SocketAddr, launch: Vec<u8>) -> io::Result<bool> {
    match greet(port, 0, Some(launch)).await? {
        None => Err(io::Error::other("no edge runs there, or it is of 0.3.0 or earlier and needs a restart")),
        Some((_, Note::Reloaded(is_enough))) => Ok(is_enough),
        Some((_, other)) => Err(unexpected(other)),
    }
}

async fn greet(
    port: SocketAddr,
    workers: usize,
    reload_if: Option<Vec<u8>>,
) -> io::Result<Option<(Line, Note)>> {
    let Some(line) = Line::dial(port)? else { return Ok(None) };
    line.check_user()?;
    // If the elder has hung up, its answer says why.
    _ = line.send(&Note::Hello(Hello { versions: vec![VERSION], workers: workers as u32, reload_if })).await;
    let answer = in_time(line.receive()).await?;
    Ok(Some((line, answer)))
}

async fn in_time<T>(answer: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(ANSWER_LIMIT, answer)
        .await
        .map_err(|_| io::Error::other("it does not answer. If it hangs, restart it"))?
}

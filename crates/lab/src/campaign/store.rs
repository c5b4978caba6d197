//! The ledger under test: a SQLite file, or sharded PostgreSQL behind its launcher.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, ensure};
use larkwire_ledger::operator::{Operator, State};
use tokio::process::Command;

use super::waiting::{STUCK_AFTER, eventually};
use crate::history::Doubt;
use crate::link::{Direction, Wire};

/// The largest file system that a campaign will fill.
const MAX_DISK_BYTES: u64 = 1 << 30;
/// Each node of a cluster gets a disk of its own in memory, of this size a shard, so that it can be filled.
const NODE_DISK_MB: &str = "400";
/// The nodes of a cluster.
pub(super) const NODES: [usize; 3] = [0, 1, 2];

/// Which ledger a campaign runs on.
#[derive(Clone, Debug)]
pub enum Ledger {
    /// A SQLite file.
    Sqlite {
        /// A folder on a small file system of its own, which the campaign may fill. The file goes there.
        small_disk: Option<PathBuf>,
    },
    /// Shards of PostgreSQL under Patroni, on three nodes.
    Cluster {
        /// The program that runs them, called as `LAUNCHER FOLDER VERB [NODE]`.
        launcher: PathBuf,
    },
}

pub(super) enum Store {
    Sqlite(PathBuf),
    Cluster(Cluster),
}

/// A running cluster. Dropping it stops every node.
pub(super) struct Cluster {
    launcher: PathBuf,
    folder: PathBuf,
    urls: Vec<ShardUrl>,
    /// How many of the shards an edge is told of when it starts.
    in_use: usize,
}

/// A shard's `ACCOUNT@SERVERS/DATABASE`.
#[derive(Clone)]
pub(super) struct ShardUrl {
    pub(super) account: String,
    /// Each node's.
    pub(super) servers: Vec<SocketAddr>,
    pub(super) database: String,
}

/// Keeps one edge from writing to the ledger until it is dropped.
pub(super) enum Stall {
    /// SQLite has one write lock, so this stalls every edge.
    Lock {
        _holder: rusqlite::Connection,
    },
    Network(Wire),
}

/// Keeps a SQLite ledger's disk full until it is dropped.
pub(super) struct Ballast(PathBuf);

impl Store {
    pub(super) async fn start(ledger: &Ledger, folder: &Path, will_grow: bool) -> anyhow::Result<Self> {
        match ledger {
            Ledger::Sqlite { small_disk } => {
                Ok(Self::Sqlite(small_disk.as_deref().unwrap_or(folder).join("ledger.db")))
            }
            Ledger::Cluster { launcher } => {
                let mut cluster =
                    Cluster::start(launcher, folder.join("cluster"), &["--disk-mb", NODE_DISK_MB]).await?;
                if will_grow {
                    cluster.in_use = 1;
                }
                let store = Self::Cluster(cluster);
                let init = async || Ok(larkwire_ledger::init(&store.location(), &[]).await?);
                eventually("the ledger to be created", init).await?;
                Ok(store)
            }
        }
    }

    pub(super) fn location(&self) -> String {
        match self {
            Self::Sqlite(path) => path.display().to_string(),
            Self::Cluster(cluster) => cluster.location(),
        }
    }

    /// The location for an edge whose connections, if it makes any, go through `relay`.
    pub(super) async fn location_through(&self, relay: &Wire) -> anyhow::Result<String> {
        let Self::Cluster(cluster) = self else { return Ok(self.location()) };
        let mut shards = Vec::new();
        for mut url in cluster.urls().iter().cloned() {
            for server in &mut url.servers {
                *server =
                    relay.relay((Ipv4Addr::LOCALHOST, 0).into(), &server.to_string(), Duration::ZERO).await?;
            }
            shards.push(url.to_string());
        }
        Ok(shards.join(" "))
    }

    pub(super) async fn operator(&self) -> anyhow::Result<Operator> {
        eventually("an operator to reach the ledger", async || Ok(Operator::open(&self.location()).await?))
            .await
    }

    /// Stalls the edge whose connections go through `relay`.
    pub(super) fn stall(&self, relay: &Wire) -> anyhow::Result<Stall> {
        let Self::Sqlite(path) = self else {
            relay.set_cut(&[Direction::Up]);
            return Ok(Stall::Network(relay.clone()));
        };
        let connection = rusqlite::Connection::open(path)?;
        connection.busy_timeout(STUCK_AFTER)?;
        connection.execute_batch("BEGIN IMMEDIATE")?;
        Ok(Stall::Lock { _holder: connection })
    }

    pub(super) fn cluster(&self) -> anyhow::Result<&Cluster> {
        match self {
            Self::Cluster(cluster) => Ok(cluster),
            Self::Sqlite(_) => anyhow::bail!("this fault needs a replicated ledger"),
        }
    }
}

impl Cluster {
    /// Starts the nodes, with these flags for the launcher's `up`. They hold no ledger yet.
    pub(super) async fn start(launcher: &Path, folder: PathBuf, flags: &[&str]) -> anyhow::Result<Self> {
        let mut cluster = Self { launcher: launcher.to_owned(), folder, urls: Vec::new(), in_use: 0 };
        let owner = std::process::id().to_string();
        let urls = cluster.run(&[&["up", "--owner", &owner], flags].concat()).await?;
        cluster.urls = urls.split(' ').map(ShardUrl::parse).collect::<anyhow::Result<_>>()?;
        cluster.use_every_shard();
        Ok(cluster)
    }

    /// Those of the shards that are in use.
    pub(super) fn urls(&self) -> &[ShardUrl] {
        &self.urls[..self.in_use]
    }

    pub(super) fn location(&self) -> String {
        self.urls().iter().map(ShardUrl::to_string).collect::<Vec<_>>().join(" ")
    }

    /// The IDs of one node's processes, or of every node's.
    pub(super) async fn processes(&self, node: Option<usize>) -> anyhow::Result<Vec<u32>> {
        let ids = match node {
            Some(node) => self.run(&["processes", &node.to_string()]).await?,
            None => self.run(&["processes"]).await?,
        };
        Ok(ids.split_whitespace().map(str::parse).collect::<Result<_, _>>()?)
    }

    /// Does `verb` to one node.
    pub(super) async fn node(&self, verb: &str, node: usize) -> anyhow::Result<()> {
        self.run(&[verb, &node.to_string()]).await.map(drop)
    }

    pub(super) fn use_every_shard(&mut self) {
        self.in_use = self.urls.len();
    }

    pub(super) fn shards(&self) -> usize {
        self.in_use
    }

    pub(super) async fn primary(&self, shard: usize) -> anyhow::Result<usize> {
        let ask = async || Ok(self.run(&["primary", "--shard", &shard.to_string()]).await?.parse()?);
        eventually("a shard to have a primary", ask).await
    }

    pub(super) async fn wait_until_healthy(&self) -> anyhow::Result<()> {
        eventually("the ledger to be whole again", async || self.run(&["healthy"]).await.map(drop)).await
    }

    pub(super) async fn run(&self, args: &[&str]) -> anyhow::Result<String> {
        let output =
            Command::new(&self.launcher).arg(&self.folder).args(args).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.launcher.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "the launcher's `{}` failed: {}", args.join(" "), complaint.trim());
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }
}

impl ShardUrl {
    fn parse(url: &str) -> anyhow::Result<Self> {
        let parts = url.split_once('@').and_then(|(account, rest)| Some((account, rest.split_once('/')?)));
        let (account, (servers, database)) =
            parts.context("the launcher's URL is not USER@HOSTS/DATABASE")?;
        let servers = servers.split(',').map(str::parse).collect::<Result<_, _>>()?;
        Ok(Self { account: account.to_owned(), servers, database: database.to_owned() })
    }
}

impl fmt::Display for ShardUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let servers: Vec<_> = self.servers.iter().map(SocketAddr::to_string).collect();
        write!(f, "{}@{}/{}", self.account, servers.join(","), self.database)
    }
}

/// Waits until no claim is running, and lists those in doubt whose method and path are wanted.
pub(super) async fn doubts(location: &str, is_wanted: fn(&str) -> bool) -> anyhow::Result<Vec<Doubt>> {
    let list = async || {
        let claims = Operator::open(location).await?.list().await?;
        ensure!(claims.iter().all(|claim| claim.state != State::Running), "a claim is still running");
        Ok(claims)
    };
    let claims = eventually("the last payments to end", list).await?;
    let wanted = claims.iter().filter(|claim| is_wanted(&claim.request));
    Ok(wanted
        .map(|claim| Doubt { key: claim.key.text().escape_ascii().to_string(), pid: claim.claimant.pid })
        .collect())
}

impl Ballast {
    /// Fills the file system that holds `ledger`.
    pub(super) fn beside(ledger: &Path) -> anyhow::Result<Self> {
        let disk = nix::sys::statvfs::statvfs(ledger)?;
        let bytes = u128::from(disk.blocks()) * u128::from(disk.fragment_size());
        ensure!(
            bytes <= MAX_DISK_BYTES.into(),
            "{} is on a disk of over 1 GiB: not filling it",
            ledger.display()
        );
        let ballast = Self(ledger.with_file_name("ballast"));
        match io::copy(&mut io::repeat(0), &mut File::create(&ballast.0)?) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(ballast),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let status = std::process::Command::new(&self.launcher).arg(&self.folder).arg("down").status();
        if !status.is_ok_and(|status| status.success()) {
            tracing::error!(folder = %self.folder.display(), "the ledger's cluster may still be running");
        }
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        if let Self::Network(relay) = self {
            relay.set_cut(&[]);
        }
    }
}

impl Drop for Ballast {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

//! The ledger under test: a SQLite file, or sharded PostgreSQL behind its launcher.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use larkwire_ledger::operator::Operator;
use tokio::process::Command;

use super::relay::Relay;
use super::waiting::{STUCK_AFTER, eventually};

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
    urls: Vec<String>,
    /// How many of the shards an edge is told of when it starts.
    in_use: usize,
}

/// Keeps one edge from writing to the ledger until it is dropped.
pub(super) enum Stall {
    /// SQLite has one write lock, so this stalls every edge.
    Lock {
        _holder: rusqlite::Connection,
    },
    Network(Relay),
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
                let mut cluster = Cluster {
                    launcher: launcher.clone(),
                    folder: folder.join("cluster"),
                    urls: Vec::new(),
                    in_use: 1,
                };
                let owner = std::process::id().to_string();
                let urls = cluster.run(&["up", "--disk-mb", NODE_DISK_MB, "--owner", &owner]).await?;
                cluster.urls = urls.split(' ').map(str::to_owned).collect();
                if !will_grow {
                    cluster.use_every_shard();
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
            Self::Cluster(cluster) => cluster.urls[..cluster.in_use].join(" "),
        }
    }

    /// The location for an edge whose connections, if it makes any, go through `relay`.
    pub(super) async fn location_through(&self, relay: &Relay) -> anyhow::Result<String> {
        let Self::Cluster(cluster) = self else { return Ok(self.location()) };
        let mut shards = Vec::new();
        for url in &cluster.urls[..cluster.in_use] {
            let parts = url.split_once('@').and_then(|(user, rest)| Some((user, rest.split_once('/')?)));
            let (user, (nodes, database)) = parts.context("the launcher's URL is not USER@HOSTS/DATABASE")?;
            let mut relayed = Vec::new();
            for node in nodes.split(',') {
                relayed.push(relay.to(node).await?.to_string());
            }
            shards.push(format!("{user}@{}/{database}", relayed.join(",")));
        }
        Ok(shards.join(" "))
    }

    pub(super) async fn operator(&self) -> anyhow::Result<Operator> {
        eventually("an operator to reach the ledger", async || Ok(Operator::open(&self.location()).await?))
            .await
    }

    /// Stalls the edge whose connections go through `relay`.
    pub(super) fn stall(&self, relay: &Relay) -> anyhow::Result<Stall> {
        let Self::Sqlite(path) = self else {
            relay.set_cut(&[crate::link::Direction::Up]);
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

//! Scenes in which the ledger fails. The harm lasts until every shard has resumed by itself.

use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::RngExt;

use crate::campaign::store::{Ballast, NODES, Store};
use crate::campaign::waiting::within;
use crate::campaign::{Campaign, Fault, eventually};

/// A payment that takes this long shows that a full disk has taken effect.
const STANDSTILL: Duration = Duration::from_secs(3);
/// Long enough for every shard to confirm payments that an old disk lacks.
const DISK_AGE: Duration = Duration::from_secs(3);

/// What a machine returns with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Disk {
    Old,
    Empty,
}

/// Whether it returns before its leases have run out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Return {
    AtOnce,
    Late,
}

impl Campaign {
    /// Does the launcher's `harm` to a primary's machine, and `undo` once another has taken over.
    pub(super) async fn lose_primary(&mut self, fault: Fault, harm: &str, undo: &str) -> anyhow::Result<()> {
        let primary = self.draw_primary().await?;
        self.strike(fault, None);
        self.replace_primary(primary, harm, undo).await
    }

    pub(super) async fn spoil_primary(
        &mut self,
        fault: Fault,
        disk: Disk,
        when: Return,
    ) -> anyhow::Result<()> {
        let primary = self.draw_primary().await?;
        self.strike(fault, None);
        self.spoil(primary, disk, when).await?;
        self.every_shard_resumes().await
    }

    /// The primary dies as soon as the replica is back, so the replica gets its chance to be wrongly promoted.
    pub(super) async fn spoil_replica(
        &mut self,
        fault: Fault,
        disk: Disk,
        when: Return,
    ) -> anyhow::Result<()> {
        let primary = self.draw_primary().await?;
        let replica = (primary + self.rng.random_range(1..NODES.len())) % NODES.len();
        self.strike(fault, None);
        self.spoil(replica, disk, when).await?;
        self.rig.store.cluster()?.node("kill", primary).await?;
        // The replica may have been the only other node with every commit. Then the cluster is right to wait.
        self.linger(10_000..30_000).await;
        self.rig.store.cluster()?.node("start", primary).await?;
        self.every_shard_resumes().await
    }

    /// Takes the steps that the manual gives, while edges that know only the first shard are still about.
    pub(super) async fn grow_ledger(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::LedgerGrowth, None);
        if let Store::Cluster(cluster) = &mut self.rig.store {
            cluster.use_every_shard();
        }
        self.rig.operate("join").await?;
        self.restart_edges().await?;
        self.rig.operate("spread").await?;
        self.every_shard_resumes().await
    }

    /// The clocks stay wrong until their nodes next start.
    pub(super) async fn set_ledger_clocks(&mut self) -> anyhow::Result<()> {
        let primary = self.draw_primary().await?;
        self.strike(Fault::LedgerClock, None);
        for replica in NODES.into_iter().filter(|&node| node != primary) {
            let offset = format!("{:+}h", self.draw_hours());
            let cluster = self.rig.store.cluster()?;
            cluster.node("kill", replica).await?;
            cluster.run(&["start", &replica.to_string(), "--", &offset]).await?;
            cluster.wait_until_healthy().await?;
        }
        self.replace_primary(primary, "kill", "start").await
    }

    pub(super) async fn fill_ledger(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::LedgerFull, None);
        match &self.rig.store {
            Store::Sqlite(path) => {
                let _ballast = Ballast::beside(path)?;
                self.payments_stop().await?;
            }
            Store::Cluster(cluster) => {
                let primary = cluster.primary(0).await?;
                // The other shards go on, and so may this one on another machine.
                let since = Instant::now();
                let stopped = eventually("a full disk to hold payments up", async || {
                    // A replica that fails for want of room frees some.
                    cluster.node("fill", primary).await?;
                    let has_moved = cluster.primary(0).await? != primary;
                    ensure!(
                        has_moved || self.timeline.longest_payment_since(since) > STANDSTILL,
                        "they go on"
                    );
                    Ok(())
                })
                .await;
                cluster.node("free", primary).await?;
                stopped?;
            }
        }
        self.every_shard_resumes().await
    }

    async fn draw_primary(&mut self) -> anyhow::Result<usize> {
        let cluster = self.rig.store.cluster()?;
        cluster.primary(self.rng.random_range(0..cluster.shards())).await
    }

    /// Kills a machine, and starts it with a disk that lacks confirmed payments.
    async fn spoil(&self, node: usize, disk: Disk, when: Return) -> anyhow::Result<()> {
        let cluster = self.rig.store.cluster()?;
        if disk == Disk::Old {
            cluster.node("save", node).await?;
            tokio::time::sleep(DISK_AGE).await;
            self.every_shard_resumes().await?;
        }
        cluster.node("kill", node).await?;
        cluster.node(if disk == Disk::Old { "restore" } else { "wipe" }, node).await?;
        if when == Return::Late {
            self.every_shard_resumes().await?;
        }
        cluster.node("start", node).await
    }

    async fn replace_primary(&self, primary: usize, harm: &str, undo: &str) -> anyhow::Result<()> {
        let cluster = self.rig.store.cluster()?;
        cluster.node(harm, primary).await?;
        let resumed = self.every_shard_resumes().await;
        cluster.node(undo, primary).await?;
        resumed
    }

    async fn payments_stop(&self) -> anyhow::Result<()> {
        eventually("a full disk to stop payments", async || {
            ensure!(
                self.timeline.last_payment().is_none_or(|(_, ended)| ended.elapsed() > STANDSTILL),
                "they go on"
            );
            Ok(())
        })
        .await
    }

    /// Waits until every shard commits, and the load has had a payment confirmed that began after that.
    async fn every_shard_resumes(&self) -> anyhow::Result<()> {
        let resume = async {
            eventually("every shard to answer", async || Ok(self.rig.store.operator().await?.list().await?))
                .await?;
            let since = Instant::now();
            eventually("payments to resume", async || {
                ensure!(
                    self.timeline.last_payment().is_some_and(|(due, _)| due > since),
                    "none was confirmed"
                );
                Ok(())
            })
            .await
        };
        within("every shard to resume", Box::pin(resume)).await?
    }
}

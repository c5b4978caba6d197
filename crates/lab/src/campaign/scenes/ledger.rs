//! Scenes in which the ledger fails. The harm lasts until payments have resumed by themselves.

use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::RngExt;

use crate::campaign::store::{Ballast, NODES, Store};
use crate::campaign::{Campaign, Fault, eventually};

/// With no payment confirmed for this long, a full disk has taken effect.
const STANDSTILL: Duration = Duration::from_secs(3);

impl Campaign {
    /// Does the launcher's `harm` to the primary, and `undo` once another node has taken over.
    pub(super) async fn lose_primary(&mut self, fault: Fault, harm: &str, undo: &str) -> anyhow::Result<()> {
        self.strike(fault, None);
        self.replace_primary(harm, undo).await
    }

    /// The primary dies as soon as the replica is back, so the replica gets its chance to be wrongly promoted.
    pub(super) async fn spoil_replica(&mut self, fault: Fault) -> anyhow::Result<()> {
        let primary = self.rig.store.cluster()?.primary().await?;
        let replica = (primary + self.rng.random_range(1..NODES.len())) % NODES.len();
        self.strike(fault, None);
        let cluster = self.rig.store.cluster()?;
        cluster.node("kill", replica).await?;
        if fault == Fault::ReplicaOldDisk {
            cluster.node("save", replica).await?;
            cluster.node("start", replica).await?;
            cluster.wait_until_healthy().await?;
            self.payments_resume().await?;
            cluster.node("kill", replica).await?;
            cluster.node("restore", replica).await?;
        } else {
            cluster.node("wipe", replica).await?;
        }
        cluster.node("start", replica).await?;
        cluster.node("kill", primary).await?;
        // The replica may have been the only other node with every commit. Then the cluster is right to wait.
        self.linger(10_000..25_000).await;
        self.rig.store.cluster()?.node("start", primary).await?;
        self.payments_resume().await
    }

    /// The clocks stay wrong until their nodes next start.
    pub(super) async fn set_ledger_clocks(&mut self) -> anyhow::Result<()> {
        let primary = self.rig.store.cluster()?.primary().await?;
        self.strike(Fault::LedgerClock, None);
        for replica in NODES.into_iter().filter(|&node| node != primary) {
            let offset = format!("{:+}h", self.draw_hours());
            let cluster = self.rig.store.cluster()?;
            cluster.node("kill", replica).await?;
            cluster.run(&["start", &replica.to_string(), "--", &offset]).await?;
            cluster.wait_until_healthy().await?;
        }
        self.replace_primary("kill", "start").await
    }

    pub(super) async fn fill_ledger(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::LedgerFull, None);
        match &self.rig.store {
            Store::Sqlite(path) => {
                let _ballast = Ballast::beside(path)?;
                self.payments_stop().await?;
            }
            Store::Cluster(cluster) => {
                let primary = cluster.primary().await?;
                cluster.node("fill", primary).await?;
                let stopped = self.payments_stop().await;
                cluster.node("free", primary).await?;
                stopped?;
            }
        }
        self.payments_resume().await
    }

    async fn replace_primary(&self, harm: &str, undo: &str) -> anyhow::Result<()> {
        let cluster = self.rig.store.cluster()?;
        let primary = cluster.primary().await?;
        cluster.node(harm, primary).await?;
        let resumed = self.payments_resume().await;
        cluster.node(undo, primary).await?;
        resumed
    }

    async fn payments_stop(&self) -> anyhow::Result<()> {
        eventually("a full disk to stop payments", async || {
            ensure!(
                self.witness.last_payment().is_none_or(|(_, ended)| ended.elapsed() > STANDSTILL),
                "they go on"
            );
            Ok(())
        })
        .await
    }

    /// Waits until the load has had a payment confirmed that began after now.
    async fn payments_resume(&self) -> anyhow::Result<()> {
        let since = Instant::now();
        eventually("payments to resume", async || {
            ensure!(self.witness.last_payment().is_some_and(|(due, _)| due > since), "none was confirmed");
            Ok(())
        })
        .await
    }
}

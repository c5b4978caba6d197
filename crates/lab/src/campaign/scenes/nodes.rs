//! Scenes in which an edge or a backend fails at no particular moment, and the load is the test.

use std::ops::Range;
use std::time::Duration;

use nix::sys::signal::Signal;
use rand::RngExt;

use super::Harm;
use crate::campaign::rig::{BACKENDS, EDGES};
use crate::campaign::{Campaign, Fault, within};
use crate::link::Direction;

/// How long no edge is left.
const BLACKOUT: Duration = Duration::from_secs(15);

impl Campaign {
    pub(super) async fn stop_edge(
        &mut self,
        fault: Fault,
        harm: Harm,
        for_ms: Range<u64>,
    ) -> anyhow::Result<()> {
        let index = self.busiest_edge();
        self.harm_edge(fault, index, harm).await?;
        self.linger(for_ms).await;
        Ok(())
    }

    pub(super) async fn cut_edge(&mut self, fault: Fault, directions: &[Direction]) -> anyhow::Result<()> {
        let index = self.busiest_edge();
        self.strike(fault, Some(index));
        self.rig.cut(index, directions);
        self.linger(3_000..7_000).await;
        Ok(())
    }

    /// The clock stays wrong through later faults.
    pub(super) async fn set_edge_clock(&mut self) -> anyhow::Result<()> {
        let index = self.busiest_edge();
        self.rig.edges[index].clock_hours = self.draw_hours();
        self.harm_edge(Fault::EdgeClock, index, Harm::Kill).await?;
        self.rig.start_edge(index).await?;
        self.linger(1_000..2_000).await;
        Ok(())
    }

    pub(super) async fn stop_every_edge(&mut self) -> anyhow::Result<()> {
        let harm = self.draw_harm();
        self.strike(Fault::NoEdgeLeft, None);
        for edge in &mut self.rig.edges {
            match harm {
                Harm::Kill => edge.node.kill().await?,
                Harm::Freeze => edge.node.freeze()?,
            }
        }
        tokio::time::sleep(BLACKOUT).await;
        // The phones' return is part of this fault, and must not be blamed on the next.
        self.rig.mend().await?;
        self.linger(5_000..6_000).await;
        Ok(())
    }

    pub(super) async fn restart_in_turn(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::RollingRestart, None);
        self.restart_edges().await
    }

    pub(super) async fn restart_edges(&mut self) -> anyhow::Result<()> {
        for index in 0..EDGES {
            within("an edge to drain", self.rig.edges[index].node.drain()).await??;
            self.rig.start_edge(index).await?;
            self.linger(500..1_500).await;
        }
        Ok(())
    }

    pub(super) async fn stop_backend(&mut self, fault: Fault, harm: Harm) -> anyhow::Result<()> {
        self.strike(fault, None);
        let backend = &mut self.rig.backends[self.rng.random_range(0..BACKENDS)];
        match harm {
            Harm::Kill => backend.kill().await?,
            Harm::Freeze => backend.freeze()?,
        }
        self.linger(1_000..4_000).await;
        Ok(())
    }

    pub(super) async fn refuse_at_backend(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::BackendRefusing, None);
        let index = self.rng.random_range(0..BACKENDS);
        self.rig.backends[index].signal(Signal::SIGUSR1)?;
        self.linger(3_000..6_000).await;
        self.rig.backends[index].signal(Signal::SIGUSR2)
    }

    pub(super) async fn restart_backends(&mut self) -> anyhow::Result<()> {
        self.strike(Fault::BackendRestart, None);
        for index in (0..BACKENDS).cycle().take(2 * BACKENDS) {
            within("a backend to drain", self.rig.backends[index].drain()).await??;
            self.rig.start_backend(index).await?;
            self.linger(1_000..2_000).await;
        }
        Ok(())
    }

    /// Phones do not return to an edge that they have left, so an edge drawn at random would often be idle.
    fn busiest_edge(&self) -> usize {
        (0..EDGES).max_by_key(|&index| self.timeline.traffic(self.rig.edges[index].node.address)).unwrap_or(0)
    }
}

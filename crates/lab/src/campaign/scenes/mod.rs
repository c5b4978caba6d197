//! How each fault is played. A scene may leave its harm in place: the campaign mends everything afterwards.

mod ledger;
mod nodes;
mod payments;
mod phones;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use rand::RngExt;

use self::ledger::{Disk, Return};
use super::{Campaign, Fault};
use crate::history::{Blow, Reach, Victim};
use crate::link::Direction::{Down, Up};

/// The two ways in which an edge stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Harm {
    Kill,
    Freeze,
}

impl Campaign {
    pub(super) async fn play(&mut self, fault: Fault) -> anyhow::Result<()> {
        self.played.push(fault);
        match fault {
            Fault::EdgeKilled => self.stop_edge(fault, Harm::Kill, 3_000..5_000).await,
            Fault::EdgePaused => self.stop_edge(fault, Harm::Freeze, 3_000..6_000).await,
            Fault::EdgePausedLong => self.stop_edge(fault, Harm::Freeze, 62_000..65_000).await,
            Fault::EdgeDeaf => self.cut_edge(fault, &[Up]).await,
            Fault::EdgeMute => self.cut_edge(fault, &[Down]).await,
            Fault::EdgeCutOff => self.cut_edge(fault, &[Up, Down]).await,
            Fault::EdgeWiped => self.wipe_edge().await,
            Fault::EdgeClock => self.set_edge_clock().await,
            Fault::NoEdgeLeft => self.stop_every_edge().await,
            Fault::RollingRestart => self.restart_in_turn().await,
            Fault::AtClaim => self.stop_at_claim().await,
            Fault::AtForward => self.stop_at_forward().await,
            Fault::AtExecution => self.stop_at_execution().await,
            Fault::AtStore => self.stop_at_store().await,
            Fault::AtAnswer => self.stop_at_answer().await,
            Fault::Race => self.race().await,
            Fault::TokenExpiry => self.expire_token().await,
            Fault::Operator => self.settle_for_frozen_edge().await,
            Fault::PhoneKilled => self.kill_phone().await,
            Fault::PhoneOutage => self.take_coverage().await,
            Fault::BackendStall => self.stall_backend().await,
            Fault::BackendKilled => self.stop_backend(fault, Harm::Kill).await,
            Fault::BackendPaused => self.stop_backend(fault, Harm::Freeze).await,
            Fault::BackendRefusing => self.refuse_at_backend().await,
            Fault::BackendRestart => self.restart_backends().await,
            Fault::LedgerFull => self.fill_ledger().await,
            Fault::PrimaryKilled => self.lose_primary(fault, "kill", "start").await,
            Fault::PrimaryPaused => self.lose_primary(fault, "pause", "resume").await,
            Fault::PrimaryCutOff => self.lose_primary(fault, "cut", "heal").await,
            Fault::PrimaryOldDisk => self.spoil_primary(fault, Disk::Old, Return::AtOnce).await,
            Fault::PrimaryOldDiskLate => self.spoil_primary(fault, Disk::Old, Return::Late).await,
            Fault::PrimaryEmptyDisk => self.spoil_primary(fault, Disk::Empty, Return::AtOnce).await,
            Fault::PrimaryEmptyDiskLate => self.spoil_primary(fault, Disk::Empty, Return::Late).await,
            Fault::ReplicaOldDisk => self.spoil_replica(fault, Disk::Old, Return::AtOnce).await,
            Fault::ReplicaOldDiskLate => self.spoil_replica(fault, Disk::Old, Return::Late).await,
            Fault::ReplicaEmptyDisk => self.spoil_replica(fault, Disk::Empty, Return::AtOnce).await,
            Fault::ReplicaEmptyDiskLate => self.spoil_replica(fault, Disk::Empty, Return::Late).await,
            Fault::LedgerGrowth => self.grow_ledger().await,
            Fault::LedgerClock => self.set_ledger_clocks().await,
        }
    }

    /// Notes that harm begins now, to one edge or else to something that all edges use.
    fn strike(&mut self, fault: Fault, edge: Option<usize>) {
        let node = edge.map(|index| &self.rig.edges[index].node);
        let victim = node.and_then(|node| Some(Victim { address: node.address, pid: node.id()? }));
        let reach = match victim {
            _ if fault.is_planned() => Reach::Planned,
            Some(_) => Reach::Edges,
            None if fault.strikes_ledger() => Reach::Ledger,
            None => Reach::Shared,
        };
        self.blows.push(Blow::now(fault, reach, victim.into_iter().collect()));
    }

    async fn harm_edge(&mut self, fault: Fault, index: usize, harm: Harm) -> anyhow::Result<()> {
        self.strike(fault, Some(index));
        let node = &mut self.rig.edges[index].node;
        match harm {
            Harm::Kill => node.kill().await,
            Harm::Freeze => node.freeze(),
        }
    }

    fn index_of(&self, edge: SocketAddr) -> anyhow::Result<usize> {
        self.rig
            .edges
            .iter()
            .position(|known| known.node.address == edge)
            .context("a phone is on an unknown edge")
    }

    fn draw_harm(&mut self) -> Harm {
        if self.rng.random() { Harm::Kill } else { Harm::Freeze }
    }

    /// From 1 to 12 hours, ahead or behind.
    fn draw_hours(&mut self) -> i32 {
        self.rng.random_range(1..=12) * if self.rng.random() { 1 } else { -1 }
    }

    async fn linger(&mut self, ms: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.rng.random_range(ms))).await;
    }
}

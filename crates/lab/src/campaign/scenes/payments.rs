//! Scenes that stop one payment at an exact step, and check what becomes of it.

use anyhow::{Context, bail, ensure};
use larkwire_ledger::operator::{Entry, Resolution, ResolveError, State, Unsettled};
use rand::RngExt;
use tokio::task::JoinHandle;

use super::Harm;
use crate::campaign::gate::{EXPIRED_TOKEN, Hold};
use crate::campaign::probe::{self, Probe};
use crate::campaign::{Campaign, Fault, eventually};
use crate::fleet::{Finished, Handling};
use crate::history::{Outcome, Purpose, Response};
use crate::link::Direction;
use crate::workload::Class;

const RACED_KEYS: usize = 20;
const DID_NOT_RUN: Resolution = Resolution::DidNotRun { dead_edge: None };

/// A payment on its way, through a known edge.
struct Flight {
    probe: Probe,
    edge: usize,
    call: JoinHandle<Finished>,
}

impl Campaign {
    /// The claim may or may not be committed by an edge that is killed while writing it.
    pub(super) async fn stop_at_claim(&mut self) -> anyhow::Result<()> {
        let (harm, probe) = (self.draw_harm(), self.probes.payment(None, Hold::Nowhere).await?);
        let stall = self.rig.store.stall(&self.rig.edges[self.index_of(probe.edge()?)?].relay)?;
        let flight = self.launch(probe)?;
        self.linger(200..400).await;
        flight.probe.assert_executions(0)?;
        self.harm_edge(Fault::AtClaim, flight.edge, harm).await?;
        drop(stall);
        let (probe, finished) = self.land(flight).await?;
        if harm == Harm::Kill && !finished.is_confirmed() && self.entry(&probe).await?.is_some() {
            probe.assert_in_doubt(0).await?;
            self.free_after_kill(&probe).await?;
        }
        self.confirm(probe).await
    }

    pub(super) async fn stop_at_forward(&mut self) -> anyhow::Result<()> {
        let (harm, flight) = (self.draw_harm(), self.fly_to(Hold::BeforeExecution).await?);
        self.harm_edge(Fault::AtForward, flight.edge, harm).await?;
        if harm == Harm::Freeze {
            flight.probe.gate.open();
            let (probe, _) = self.land(flight).await?;
            return self.confirm(probe).await;
        }
        flight.probe.gate.lose();
        let (probe, _) = self.land(flight).await?;
        probe.assert_in_doubt(0).await?;
        self.free_after_kill(&probe).await?;
        self.confirm(probe).await
    }

    pub(super) async fn stop_at_execution(&mut self) -> anyhow::Result<()> {
        let (harm, flight) = (self.draw_harm(), self.fly_to(Hold::AfterExecution).await?);
        self.harm_edge(Fault::AtExecution, flight.edge, harm).await?;
        flight.probe.gate.open();
        let (probe, _) = self.land(flight).await?;
        if harm == Harm::Freeze {
            return self.confirm(probe).await;
        }
        probe.assert_in_doubt(1).await?;
        self.settle_as_run(&probe).await
    }

    /// The response may or may not be committed by an edge that is killed while storing it.
    pub(super) async fn stop_at_store(&mut self) -> anyhow::Result<()> {
        let (harm, flight) = (self.draw_harm(), self.fly_to(Hold::AfterExecution).await?);
        let stall = self.rig.store.stall(&self.rig.edges[flight.edge].relay)?;
        flight.probe.gate.open();
        self.linger(200..400).await;
        ensure!(!flight.call.is_finished(), "a payment was answered before its response was stored");
        self.harm_edge(Fault::AtStore, flight.edge, harm).await?;
        drop(stall);
        let (probe, _) = self.land(flight).await?;
        if harm == Harm::Kill && matches!(self.entry(&probe).await?, Some(Entry::Unsettled(_))) {
            probe.assert_in_doubt(1).await?;
            return self.settle_as_run(&probe).await;
        }
        self.confirm(probe).await
    }

    pub(super) async fn stop_at_answer(&mut self) -> anyhow::Result<()> {
        let (harm, flight) = (self.draw_harm(), self.fly_to(Hold::AfterExecution).await?);
        self.probes.cuts.cut(self.rig.edges[flight.edge].node.address, Direction::Down);
        flight.probe.gate.open();
        let stored = async || match self.entry(&flight.probe).await? {
            Some(Entry::Settled { .. }) => Ok(()),
            entry => bail!("its entry is {entry:?}"),
        };
        eventually("a response to be stored", stored).await?;
        self.harm_edge(Fault::AtAnswer, flight.edge, harm).await?;
        let (probe, finished) = self.land(flight).await?;
        let replayed = matches!(finished.outcome, Outcome::Response(Response { replayed: true, .. }));
        ensure!(
            replayed,
            "a stored payment ended as {:?}, and not as another edge's replay",
            finished.outcome
        );
        self.confirm(probe).await
    }

    /// An edge that keeps its own ledger runs a payment and loses its disk. No ledger may run that payment again.
    pub(super) async fn wipe_edge(&mut self) -> anyhow::Result<()> {
        let mut loner = self.rig.start_loner().await?;
        let probe = self.probes.payment(Some(loner.address), Hold::AfterExecution).await?;
        let call = probe.launch();
        probe.gate.reached().await?;
        loner.kill().await?;
        probe.gate.open();
        let _wiped = self.rig.start_loner().await?;
        let outcome = call.await?.outcome;
        ensure!(matches!(outcome, Outcome::Unknown(_)), "a wiped ledger answered {outcome:?}");
        probe.assert_in_doubt(1).await?;
        self.probes.restart(&probe, None)?.assert_in_doubt(1).await
    }

    pub(super) async fn race(&mut self) -> anyhow::Result<()> {
        let first = self.rng.random_range(0..self.rig.edges.len());
        let [here, there] =
            [first, first + 1].map(|index| self.rig.edges[index % self.rig.edges.len()].node.address);
        for _ in 0..RACED_KEYS {
            let probe = self.probes.payment(Some(here), Hold::Nowhere).await?;
            let rival = self.probes.restart(&probe, Some(there))?;
            rival.phone.client.connect().await?;
            for call in [probe.launch(), rival.launch()] {
                let finished = call.await?;
                ensure!(finished.is_confirmed(), "one side of a race got {:?}", finished.outcome);
            }
            self.confirm(probe).await?;
        }
        Ok(())
    }

    /// A refusal must not use up the key, and a payment that ran must be replayed whatever the token is by then.
    pub(super) async fn expire_token(&mut self) -> anyhow::Result<()> {
        let probe = self.probes.payment(None, Hold::AfterExecution).await?;
        let refused = probe.send_as_new(EXPIRED_TOKEN).await.outcome;
        ensure!(
            matches!(refused, Outcome::Response(Response { status: 401, .. })),
            "an old token got {refused:?}"
        );
        let flight = self.launch(probe)?;
        flight.probe.gate.reached().await?;
        self.probes.cuts.cut(self.rig.edges[flight.edge].node.address, Direction::Down);
        flight.probe.gate.open();
        let late = self.probes.restart(&flight.probe, None)?.send(Purpose::Resume, Some(EXPIRED_TOKEN)).await;
        ensure!(late.is_confirmed(), "a retry whose token had expired got {:?}", late.outcome);
        flight.call.await?;
        self.confirm(flight.probe).await
    }

    /// Silence is no proof: the edge wakes, and its payment reaches the backend after all.
    pub(super) async fn settle_for_frozen_edge(&mut self) -> anyhow::Result<()> {
        let Flight { probe, edge, call } = self.fly_to(Hold::BeforeExecution).await?;
        // Frozen with SQLite's lock in hand, the edge would keep the operator out altogether.
        let stall = self.rig.store.stall(&self.rig.edges[edge].relay)?;
        self.harm_edge(Fault::Operator, edge, Harm::Freeze).await?;
        drop(stall);
        let verdict = self.resolve(&probe, DID_NOT_RUN).await?;
        ensure!(matches!(verdict, Err(ResolveError::NoProof(_))), "marking it as not run gave {verdict:?}");
        probe.assert_in_doubt(0).await?;
        call.await?;

        probe.gate.open();
        eventually("the late payment to run", async || probe.assert_executions(1)).await?;
        // Seeing it in the backend's records, the operator settles it. The edge's own late word changes nothing.
        self.settle_as_run(&probe).await?;
        self.rig.mend().await?;
        self.linger(500..1_000).await;
        assert_settled_as_run(&probe).await
    }

    pub(super) async fn stall_backend(&mut self) -> anyhow::Result<()> {
        let Flight { probe, call, .. } = self.fly_to(Hold::MidBody).await?;
        let outcome = call.await?.outcome;
        ensure!(matches!(outcome, Outcome::Unknown(_)), "a payment with half a response got {outcome:?}");
        probe.gate.open();
        probe.assert_in_doubt(1).await?;
        self.settle_as_run(&probe).await?;

        // A download may fail or be fetched again, but the history's checker would catch half a body.
        let gate = self.rig.gatehouse.gate(Hold::MidBody);
        let download = probe::request(Class::Tile, &gate.path, gate.path.len() as u64);
        let outlast_the_edge = async {
            self.linger(2_200..2_600).await;
            gate.open();
        };
        tokio::join!(probe.phone.call(&download, Handling::None), outlast_the_edge);
        Ok(())
    }

    fn launch(&self, probe: Probe) -> anyhow::Result<Flight> {
        Ok(Flight { edge: self.index_of(probe.edge()?)?, call: probe.launch(), probe })
    }

    async fn fly_to(&mut self, hold: Hold) -> anyhow::Result<Flight> {
        let probe = self.probes.payment(None, hold).await?;
        let flight = self.launch(probe)?;
        flight.probe.gate.reached().await?;
        // Its first edge may have been slow, and the one that holds the claim is the one to strike.
        let claimant = self.claim(&flight.probe).await?.claimant.pid;
        let edge = self.rig.edges.iter().position(|edge| edge.node.id() == Some(claimant));
        Ok(Flight { edge: edge.context("an unknown process holds the claim")?, ..flight })
    }

    /// Gives the phone time to try another edge, mends the rig, and waits for the call to end.
    async fn land(&mut self, flight: Flight) -> anyhow::Result<(Probe, Finished)> {
        self.linger(1_500..3_000).await;
        self.rig.mend().await?;
        Ok((flight.probe, flight.call.await?))
    }

    /// Sees the payment through, keeps another caller from it, and lists it for the audit.
    async fn confirm(&mut self, probe: Probe) -> anyhow::Result<()> {
        probe.confirm().await?;
        self.probes.steal(&probe).await?;
        // Without its connection, which would stay open until the audit.
        self.confirmed.push(self.probes.restart(&probe, None)?);
        Ok(())
    }

    /// Only the word of an operator who has seen the edge die frees its claim.
    async fn free_after_kill(&self, probe: &Probe) -> anyhow::Result<()> {
        let unnamed = self.resolve(probe, DID_NOT_RUN).await?;
        ensure!(matches!(unnamed, Err(ResolveError::NoProof(_))), "freeing it with no word gave {unnamed:?}");
        let dead_edge = Some(self.claim(probe).await?.claimant.id());
        Ok(self.resolve(probe, Resolution::DidNotRun { dead_edge }).await??)
    }

    async fn settle_as_run(&mut self, probe: &Probe) -> anyhow::Result<()> {
        self.resolve(probe, Resolution::RanUnstored(200)).await??;
        assert_settled_as_run(probe).await
    }

    /// Waits until the payment's claim is in doubt, and returns what the ledger says to `resolution`.
    async fn resolve(
        &self,
        probe: &Probe,
        resolution: Resolution,
    ) -> anyhow::Result<Result<(), ResolveError>> {
        let in_doubt = async || {
            let claim = self.claim(probe).await?;
            ensure!(claim.state != State::Running, "it is running");
            Ok(claim)
        };
        let claim = eventually("a claim to fall into doubt", in_doubt).await?;
        Ok(self.rig.store.operator().await?.resolve(&claim, resolution).await)
    }

    async fn claim(&self, probe: &Probe) -> anyhow::Result<Unsettled> {
        self.entry(probe).await?.and_then(Entry::into_unsettled).context("the key has no open claim")
    }

    async fn entry(&self, probe: &Probe) -> anyhow::Result<Option<Entry>> {
        Ok(self.rig.store.operator().await?.get(&probe.ledger_key()?).await?)
    }
}

async fn assert_settled_as_run(probe: &Probe) -> anyhow::Result<()> {
    let finished = probe.send(Purpose::Resume, None).await;
    let is_gone = matches!(&finished.outcome, Outcome::Unknown(why) if why.contains("410"));
    ensure!(is_gone, "a settled payment got {:?}", finished.outcome);
    probe.assert_executions(1)
}

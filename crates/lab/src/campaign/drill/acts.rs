//! How each act is played. It returns once the fleet is whole again.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::try_join_all;
use larkwire::tls::ClientTls;
use larkwire::{ConnectOptions, Connection};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::{Rng, RngExt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::part::{Job, Part};
use super::plan::{Act, Plan, ZONES, seconds};
use super::world::World;
use crate::campaign::waiting::within;
use crate::history::{Blow, Event, Knocks, Reach, Victim, Writer, unix_ms};
use crate::stage::Process;
use crate::workload::SERVER_NAME;

const KNOCK_GAP: Duration = Duration::from_millis(40);
/// An edge is dialled until this long after its successor has said that it serves.
const KNOCK_AFTER: Duration = Duration::from_millis(300);

/// The edges that have been taken over from, with their names.
type Replaced = Vec<(String, Process)>;

pub(super) struct Director<'a> {
    pub(super) plan: &'a Plan,
    pub(super) world: &'a mut World,
    pub(super) history: &'a Writer,
}

impl Director<'_> {
    /// The blow is recorded even if the fleet does not recover.
    pub(super) async fn play(&mut self, act: Act, rng: &mut impl Rng) -> anyhow::Result<()> {
        let reach = match act {
            Act::Release => Reach::Release,
            Act::LoseEdge | Act::LoseCity => Reach::Edges,
            Act::LoseZone => Reach::Shared,
            Act::IsolateRegion | Act::LoseRegionLedger => Reach::Outage,
        };
        let mut blow = Blow::now(act, reach, Vec::new());
        let played = self.strike_and_mend(act, &mut blow, rng).await;
        if played.is_ok() {
            blow.mended_ms = unix_ms();
        }
        self.history.record(&Event::Blow(blow));
        // Counted as part of the release, this quiet time would flatter its waits. No request may fail in it either.
        for (name, mut old) in played? {
            let status = within("an edge to exit after its take-over", old.wait()).await??;
            ensure!(status.success(), "{name} ended with {status} after its take-over");
        }
        Ok(())
    }

    async fn strike_and_mend(
        &mut self,
        act: Act,
        blow: &mut Blow,
        rng: &mut impl Rng,
    ) -> anyhow::Result<Replaced> {
        let mut replaced = Vec::new();
        let per_city = usize::from(self.plan.edges_per_city);
        let city = rng.random_range(0..self.world.map.cities.len());
        let region = self.world.map.cities[city].region;
        let is_edge = |part: &Part, is_lost: &dyn Fn(usize) -> bool| matches!(part.job, Job::Edge { index, .. } if is_lost(index));
        match act {
            Act::Release => replaced = self.release().await?,
            Act::LoseEdge => {
                let place = city % 4 * per_city + rng.random_range(0..per_city);
                self.lose(blow, |part| is_edge(part, &|index| index % (4 * per_city) == place)).await?;
            }
            Act::LoseCity => self.lose(blow, |part| is_edge(part, &|index| index / per_city == city)).await?,
            Act::LoseZone => {
                self.lose_zone(blow, region, rng.random_range(0..ZONES.min(self.plan.shards.into()))).await?
            }
            Act::IsolateRegion => self.cut(|from, to| (from == region) != (to == region)).await?,
            Act::LoseRegionLedger => self.cut(|_, to| to == region).await?,
        }
        self.world.start_the_dead().await?;
        self.world.wait_until_whole().await?;
        Ok(replaced)
    }

    /// The cities take turns, so that few of one city's edges change at once.
    async fn release(&mut self) -> anyhow::Result<Replaced> {
        let World { stage, map, parts, .. } = &mut *self.world;
        let options = ConnectOptions::new(ClientTls::from_pem_file(stage.root())?);
        let per_city = usize::from(self.plan.edges_per_city);
        let gap = seconds(self.plan.release_seconds) / map.edges.len() as u32;
        let history = self.history;
        let replace = async |part: &mut Part| {
            let Job::Edge { index, .. } = part.job else { return anyhow::Ok(None) };
            sleep(gap * (index % per_city * map.cities.len() + index / per_city) as u32).await;
            let done = CancellationToken::new();
            let take_over = async {
                let old = part.start(stage, &["--take-over"]).await;
                sleep(KNOCK_AFTER).await;
                done.cancel();
                old
            };
            let (old, knocks) = tokio::join!(take_over, knock(map.edges[index].address, &options, &done));
            history.record(&Event::Knocks(knocks));
            Ok(old?.map(|old| (part.name.clone(), old)))
        };
        Ok(try_join_all(parts.iter_mut().map(replace)).await?.into_iter().flatten().collect())
    }

    /// The zone's node leads a shard, which therefore fails over, and back.
    async fn lose_zone(&mut self, blow: &mut Blow, region: usize, zone: usize) -> anyhow::Result<()> {
        // The launcher would take a second to find and stop them, and a zone goes at once.
        let node = self.world.ledgers[region].processes(Some(zone)).await?;
        for id in node {
            // Some are a moment's helpers, and have ended.
            let _ = kill(Pid::from_raw(id.try_into()?), Signal::SIGSTOP);
        }
        self.lose(blow, |part| part.region == region && part.zone() == Some(zone)).await?;
        self.world.ledgers[region].node("power-off", zone).await?;
        self.world.ledgers[region].node("start", zone).await?;
        self.world.start_the_dead().await?;
        self.world.ledgers[region].wait_until_healthy().await
    }

    async fn lose(&mut self, blow: &mut Blow, is_lost: impl Fn(&Part) -> bool) -> anyhow::Result<()> {
        blow.struck_ms = unix_ms();
        let lost: Vec<_> = self.world.parts.iter_mut().filter(|part| is_lost(part)).collect();
        for part in &lost {
            part.signal(Signal::SIGSTOP)?;
            if let (Job::Edge { index, .. }, Some(pid)) = (part.job, part.id()) {
                blow.edges.push(Victim { address: self.world.map.edges[index].address, pid });
            }
        }
        sleep(seconds(self.plan.act_seconds)).await;
        try_join_all(lost.into_iter().map(Part::kill)).await.map(drop)
    }

    /// Freezes the wires from one region's edges to another's ledger, for the pairs that `is_cut` names.
    async fn cut(&self, is_cut: impl Fn(usize, usize) -> bool) -> anyhow::Result<()> {
        let parts = self.world.parts.iter();
        let wires = parts.filter(|part| matches!(part.job, Job::Wire { from } if is_cut(from, part.region)));
        wires.clone().try_for_each(|wire| wire.signal(Signal::SIGSTOP))?;
        sleep(seconds(self.plan.act_seconds)).await;
        wires.clone().try_for_each(|wire| wire.signal(Signal::SIGCONT))
    }
}

/// A phone would hide a refusal by trying again, so this dials with no client around it.
async fn knock(edge: SocketAddr, options: &ConnectOptions, done: &CancellationToken) -> Knocks {
    let mut knocks = Knocks { edge, tried: 0, refused: Vec::new() };
    while !done.is_cancelled() {
        knocks.tried += 2;
        knocks.refused.extend(TcpStream::connect(edge).await.err().map(|error| format!("TCP: {error}")));
        let connected = Connection::connect(edge, SERVER_NAME, options).await;
        knocks.refused.extend(connected.err().map(|error| error.to_string()));
        sleep(KNOCK_GAP).await;
    }
    knocks
}

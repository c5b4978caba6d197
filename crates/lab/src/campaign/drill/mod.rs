//! The drill: a whole fleet on one machine, through a release and the loss of an edge, a city, a zone and a region.
//!
//! Every part is a `larkwire` command that takes its addresses as flags. The drill only starts them, strikes them and
//! writes a conductor's history, so the same checker judges it as judges a campaign.

mod acts;
mod crews;
mod part;
mod plan;
mod usage;
mod world;

use std::path::PathBuf;
use std::{fmt, fs};

use anyhow::Context;
use futures_util::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::Serialize;
use tokio::time::sleep;

use self::acts::Director;
use self::crews::Crews;
use self::part::Job;
pub use self::plan::{Act, Plan};
use self::plan::{WAVES, seconds};
pub use self::usage::Usage;
use self::usage::{Census, CoreTime, Meter};
use self::world::World;
use super::store::doubts;
use crate::history::{self, Blow, Event, Findings, Reach, Role, Writer, unix_ms};
use crate::stage::Stage;
use crate::workload::SERVER_NAME;

/// The first wave has this many phones for each core.
const FIRST_WAVE: u32 = 250;

/// The results of a drill.
#[derive(Debug, Serialize)]
pub struct Debrief {
    /// What the checker found in the histories.
    pub findings: Findings,
    /// What each kind of process took in the calm time.
    pub usage: Vec<Usage>,
    /// How many phones were on whole trips.
    pub phones: u32,
    /// The load then.
    pub requests_per_second: u64,
}

struct Drill<'a> {
    plan: &'a Plan,
    crews: Crews,
    world: World,
    history: Writer,
    usage: Vec<Usage>,
    phones: u32,
}

/// Runs a drill with `program`, and tells `announce` of each step. Dropping the future stops every process.
///
/// A broken promise is in the debrief. An error means that the fleet could not be started.
pub async fn run(plan: &Plan, program: PathBuf, announce: impl Fn(&str)) -> anyhow::Result<Debrief> {
    fs::create_dir(&plan.out)
        .with_context(|| format!("cannot make the new folder {}", plan.out.display()))?;
    let stage = Stage::new(program, plan.out.canonicalize()?, SERVER_NAME)?;
    announce("starting the ledger");
    let mut world = World::start_ledger(plan, stage.clone()).await?;
    announce(&format!("starting {} edges", world.map.edges.len()));
    world.start_servers(plan).await?;
    let history = Writer::create(&stage.file("conductor.jsonl"), Role::Conductor)?;
    history.record(&Event::Map(world.map.clone()));
    let crews = Crews::start(plan, stage.clone())?;

    let mut drill = Drill { plan, crews, world, history, usage: Vec::new(), phones: 0 };
    let played = drill.play(&announce).await;
    announce("sending every payment again");
    let finished = drill.finish().await;
    let Drill { crews, world, history, usage, phones, .. } = drill;
    drop((crews, world));
    for mishap in [played, finished].into_iter().filter_map(Result::err) {
        history.record(&Event::Mishap(format!("{mishap:#}")));
    }
    for log in files(&stage, "log")? {
        if String::from_utf8_lossy(&fs::read(&log)?).contains("panicked") {
            history.record(&Event::Mishap(format!("there is a panic in {}", log.display())));
        }
    }
    history.verify()?;
    announce("checking the histories");
    let findings = history::check_files(&files(&stage, "jsonl")?)?;
    let calm_requests = findings.tolls.first().map_or(0, |calm| calm.requests);
    Ok(Debrief {
        findings,
        usage,
        phones,
        requests_per_second: calm_requests / u64::from(plan.act_seconds.max(1)),
    })
}

impl Drill<'_> {
    async fn play(&mut self, announce: &impl Fn(&str)) -> anyhow::Result<()> {
        let plan = self.plan;
        self.warm_up(announce).await?;
        announce("calm");
        let meter = Meter::start(&self.census().await?);
        let calm = Blow::now("calm", Reach::Calm, Vec::new());
        sleep(seconds(plan.act_seconds)).await;
        self.history.record(&Event::Blow(Blow { mended_ms: unix_ms(), ..calm }));
        self.usage = meter.read(&self.census().await?);

        let mut rng = Xoshiro256PlusPlus::seed_from_u64(plan.seed);
        for &act in &plan.acts {
            // An edge's peaks end with its process.
            tokio::join!(self.record_peaks(), sleep(seconds(plan.rest_seconds))).0?;
            announce(&act.to_string());
            let before = CoreTime::now()?;
            let mut director = Director { plan, world: &mut self.world, history: &self.history };
            director.play(act, &mut rng).await.with_context(|| format!("in {act}"))?;
            announce(&format!("  the machine was {:.0}% busy", before.busy_since()?));
            self.crews.check_alive()?;
        }
        sleep(seconds(plan.rest_seconds) + seconds(plan.last_rest_seconds)).await;
        Ok(())
    }

    /// Phones that are short of CPU miss their deadlines, which says nothing about the fleet. So each wave is sized
    /// from what the last one cost. That errs on the safe side, since a first launch costs more than later stays.
    async fn warm_up(&mut self, announce: &impl Fn(&str)) -> anyhow::Result<()> {
        let plan = self.plan;
        let (mut wanted, waves, idle) = match plan.busy_percent {
            Some(_) => {
                (FIRST_WAVE * std::thread::available_parallelism()?.get() as u32, WAVES, self.watch(3).await?)
            }
            None => (plan.phones, 1, 0.0),
        };
        for _ in 0..waves {
            self.phones = self.crews.grow(plan, wanted)?;
            announce(&format!("{} phones", self.phones));
            self.watch(plan.warm_up_seconds - plan.warm_up_seconds / 3).await?;
            let busy = self.watch(plan.warm_up_seconds / 3).await?;
            announce(&format!("  the machine was {busy:.0}% busy"));
            let room = (f64::from(plan.busy_percent.unwrap_or(100)) - idle) / (busy - idle).max(1.0);
            wanted = (f64::from(self.phones) * room.min(3.0)) as u32;
        }
        Ok(())
    }

    /// Waits, and gives how busy the machine was meanwhile.
    async fn watch(&mut self, for_seconds: u16) -> anyhow::Result<f64> {
        let before = CoreTime::now()?;
        for _ in 0..for_seconds {
            sleep(seconds(1)).await;
            self.crews.check_alive()?;
        }
        before.busy_since()
    }

    async fn finish(&mut self) -> anyhow::Result<()> {
        let header_bytes = self.crews.finish().await?;
        self.history.record(&Event::Peak(header_bytes));
        for doubt in doubts(&self.world.ledger(), |_| true).await? {
            self.history.record(&Event::Doubt(doubt));
        }
        self.world.wait_until_whole().await?;
        self.record_peaks().await
    }

    async fn record_peaks(&self) -> anyhow::Result<()> {
        self.world.peaks().await?.into_iter().for_each(|peak| self.history.record(&Event::Peak(peak)));
        Ok(())
    }

    async fn census(&self) -> anyhow::Result<Census> {
        let ids = |has_job: fn(Job) -> bool| {
            self.world.parts.iter().filter(|part| has_job(part.job)).filter_map(|part| part.id()).collect()
        };
        let ledgers = try_join_all(self.world.ledgers.iter().map(|ledger| ledger.processes(None))).await?;
        let is_postgres =
            |id: &u32| fs::read(format!("/proc/{id}/comm")).is_ok_and(|name| name == b"postgres\n");
        let (postgres, keepers) = ledgers.into_iter().flatten().partition(is_postgres);
        Ok(vec![
            ("edges", ids(|job| matches!(job, Job::Edge { .. }))),
            ("PostgreSQL", postgres),
            ("Patroni and etcd", keepers),
            ("gatherers", ids(|job| matches!(job, Job::Gatherer { .. }))),
            ("backends", ids(|job| matches!(job, Job::Backend { .. }))),
            ("phones", self.crews.ids()),
            ("wires", ids(|job| matches!(job, Job::Wire { .. }))),
        ])
    }
}

fn files(stage: &Stage, extension: &str) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths =
        fs::read_dir(stage.file(""))?.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|own| own == extension));
    paths.sort();
    Ok(paths)
}

impl fmt::Display for Debrief {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{}\nIn the calm time, with {} phones at about {} requests a second",
            self.findings, self.phones, self.requests_per_second
        )?;
        writeln!(
            f,
            "{:<24}{:>10}{:>10}{:>10}{:>10}{:>10}",
            "", "processes", "cores", "busiest", "MiB", "largest"
        )?;
        for Usage { part, processes, cores, busiest_cores, memory_mib, largest_mib } in &self.usage {
            writeln!(
                f,
                "{part:<24}{processes:>10}{cores:>10.2}{busiest_cores:>10.2}{memory_mib:>10.0}{largest_mib:>10.0}"
            )?;
        }
        Ok(())
    }
}

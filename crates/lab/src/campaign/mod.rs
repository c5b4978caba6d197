//! The fault campaign: real processes under load on lossy links, hurt in a seeded order, with every history checked.
//!
//! Each fault is played as a *scene*. A scene hurts the *rig*, may follow single *probe* payments through the harm, and
//! checks what must hold for them. The rig is then mended, and the next scene begins once every edge takes payments.
//! Meanwhile a fleet keeps up the load, and the checker sets its history against the faults' at the end.

pub mod drill;
mod fault;
mod gate;
mod options;
mod probe;
mod rig;
mod scenes;
mod store;
mod summary;
mod timeline;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

pub use self::fault::Fault;
use self::gate::Hold;
pub use self::options::Options;
use self::probe::{Probe, Probes};
use self::rig::Rig;
pub use self::store::Ledger;
pub use self::summary::Summary;
use self::timeline::Timeline;
use self::waiting::{eventually, within};
use crate::fleet::{self, Fleet};
use crate::history::{self, Blow, Event, Purpose, Reach, Role, Waits, Writer, millis, unix_ms};
use crate::link::LinkSpec;
use crate::report::Marker;
use crate::workload::{Generator, Kind, Workload};

/// The load runs alone for this long before the first fault, to show that nothing is left in doubt without one.
const CALM: Duration = Duration::from_secs(5);
/// The load has no end of its own: it is stopped after the last fault.
const LOAD_TIME: Duration = Duration::from_secs(7 * 86_400);
const PAYMENT_GAP: Duration = Duration::from_secs(1);

/// Everything that a scene works with.
struct Campaign {
    rig: Rig,
    probes: Probes,
    timeline: Arc<Timeline>,
    rng: Xoshiro256PlusPlus,
    played: Vec<Fault>,
    blows: Vec<Blow>,
    /// Probes that were confirmed, for the audit.
    confirmed: Vec<Probe>,
    /// For each phone outage, the wait from the link's return to the first answer to a new request.
    recoveries: Vec<Duration>,
}

/// Runs a campaign, and tells `announce` of each fault as it begins. Dropping the future stops every process.
///
/// It needs Linux and a multi-threaded runtime. A broken promise is in the summary; an error means that the campaign
/// could not be run.
pub async fn run(options: &Options, announce: impl Fn(usize, usize, Fault)) -> anyhow::Result<Summary> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let deck = Fault::deal(&options.allowed_kinds()?, options.faults, &mut rng);
    let mut rig = Rig::start(options, deck.contains(&Fault::LedgerGrowth)).await?;
    let path = rig.stage.file("phones.jsonl");
    let history = Arc::new(Writer::create(&path, fleet::history_role(larkwire::Timeouts::default()))?);
    rig.histories.push(path);
    let path = rig.stage.file("conductor.jsonl");
    let conductor = Writer::create(&path, Role::Conductor)?;
    rig.histories.push(path);
    let probes = Probes::new(rig.target.clone(), rig.gatehouse.clone(), history.clone());
    let (timeline, played, blows, confirmed, recoveries) = Default::default();
    let mut campaign = Campaign { rig, probes, timeline, rng, played, blows, confirmed, recoveries };
    campaign.mend().await?;

    let mut load = campaign.start_load(options, history)?;
    tokio::time::sleep_until((load.epoch() + CALM).into()).await;
    let epoch_ms = unix_ms() - millis(load.epoch().elapsed());
    let calm = Blow::now("calm", Reach::Calm, Vec::new());
    conductor.record(&Event::Blow(Blow { struck_ms: epoch_ms, mended_ms: unix_ms(), ..calm }));
    for (index, &fault) in deck.iter().enumerate() {
        announce(index + 1, deck.len(), fault);
        if let Err(problem) = campaign.play(fault).await {
            tracing::error!(%fault, "{problem:#}");
            conductor.record(&Event::Mishap(format!("fault {} ({fault}): {problem:#}", index + 1)));
        }
        campaign.mend().await.with_context(|| format!("no recovery from fault {} ({fault})", index + 1))?;
        tokio::time::sleep(options.rest).await;
    }

    load.stop();
    let mut report = load.report().await?;
    for probe in std::mem::take(&mut campaign.confirmed) {
        campaign.probes.restart(&probe, None)?.send(Purpose::Audit, None).await;
    }
    // Scenes judge their own probes.
    for doubt in
        store::doubts(&campaign.rig.store.location(), |request| !request.contains(gate::PREFIX)).await?
    {
        conductor.record(&Event::Doubt(doubt));
    }
    for blow in campaign.blows {
        report.markers.push(Marker { at_ms: blow.struck_ms - epoch_ms, label: blow.fault.clone() });
        conductor.record(&Event::Blow(blow));
    }
    conductor.verify()?;
    Ok(Summary {
        faults: campaign.played,
        findings: history::check_files(&campaign.rig.histories)?,
        recoveries: Waits::of(campaign.recoveries.into_iter().map(millis)),
        load: report,
    })
}

impl Campaign {
    fn start_load(&self, options: &Options, history: Arc<Writer>) -> anyhow::Result<Fleet> {
        let rush_hour = Generator::new(Kind::RushHour, options.phones, LOAD_TIME, options.seed);
        let workload = Workload::generated(Generator { payment_gap: PAYMENT_GAP, ..rush_hour });
        let timeline = self.timeline.clone();
        Fleet::start(fleet::Options {
            link: Some(Arc::new(LinkSpec { seed: options.seed, ..LinkSpec::city() })),
            audit: true,
            client_keys: |request| request.phone % 2 == 0,
            marks_puts: |phone| phone % 4 < 2,
            history: Some(history),
            threads: (options.phones as usize).div_ceil(fleet::PHONES_PER_THREAD),
            cuts: self.rig.cuts.clone(),
            observer: Some(Arc::new(move |observation| timeline.note(observation))),
            ..fleet::Options::new(self.rig.target.clone(), workload)
        })
    }

    /// Undoes whatever a scene left, and waits until every edge has taken a payment.
    async fn mend(&mut self) -> anyhow::Result<()> {
        self.rig.mend().await?;
        if let Ok(cluster) = self.rig.store.cluster() {
            cluster.wait_until_healthy().await?;
        }
        for edge in &self.rig.edges {
            self.probes.cuts.heal(edge.node.address);
            let probe = self.probes.payment(Some(edge.node.address), Hold::Nowhere).await?;
            probe.confirm().await.with_context(|| format!("at {}", edge.node.address))?;
        }
        let now_ms = unix_ms();
        self.blows.iter_mut().for_each(|blow| blow.mended_ms = blow.mended_ms.min(now_ms));
        Ok(())
    }
}

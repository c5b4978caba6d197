//! Sets what the load saw against the faults, and says what came of a campaign.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::time::{Duration, Instant};

use larkwire_ledger::operator::Unsettled;
use serde::Serialize;

use super::scenes::BLACKOUT;
use super::timeline::{Blow, Sighting};
use super::{Campaign, Fault, gate};
use crate::history::{Findings, millis};
use crate::report::{Marker, Report, grouped};

/// Within this, 99% of the safe requests that a failed edge catches should be answered.
const FAILOVER_TARGET: Duration = Duration::from_secs(3);
/// The silence limit, and a second more.
const NO_EDGE_TARGET: Duration = Duration::from_secs(11);

/// The results of a campaign.
#[derive(Debug, Serialize)]
pub struct Summary {
    /// The faults, in the order in which they were played.
    pub faults: Vec<Fault>,
    /// What went wrong that the histories cannot show: a scene's own check, or harm beyond a fault's reach.
    pub problems: Vec<String>,
    /// What the checker found in the histories.
    pub findings: Findings,
    /// The load's payments that were left in doubt, by the fault that caught them. Probes are not counted.
    pub in_doubt: BTreeMap<Fault, u64>,
    /// How long recoveries took. These depend on the machine, so they are reported and not judged.
    pub timings: Vec<Timing>,
    /// The load's own report, with a marker for each blow.
    pub load: Report,
}

/// A distribution of waits.
#[derive(Debug, Serialize)]
pub struct Timing {
    /// What was timed.
    pub name: &'static str,
    /// How many times.
    pub count: usize,
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The longest.
    pub max_ms: u64,
}

impl Summary {
    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.problems.is_empty() && self.findings.violations.is_empty()
    }

    pub(super) fn new(
        campaign: &Campaign,
        epoch: Instant,
        claims: &[Unsettled],
        mut load: Report,
        findings: Findings,
        problems: Vec<String>,
    ) -> Self {
        let (blows, sightings) = (&campaign.blows, campaign.timeline.sightings());
        let marker =
            |blow: &Blow| Marker { at_ms: millis(blow.struck - epoch), label: blow.fault.to_string() };
        load.markers.extend(blows.iter().map(marker));
        let timings = timings(blows, &sightings, &campaign.recoveries);
        let mut summary = Self {
            faults: campaign.played.clone(),
            problems,
            findings,
            in_doubt: BTreeMap::new(),
            timings,
            load,
        };
        summary.account_for_doubt(claims, blows, &sightings);
        summary.account_for_failures(blows, &sightings);
        summary
    }

    /// A payment may be in doubt only if it was under way at a node when that node was struck.
    fn account_for_doubt(&mut self, claims: &[Unsettled], blows: &[Blow], sightings: &[Sighting]) {
        let payments: HashMap<_, _> =
            sightings.iter().filter_map(|seen| Some((seen.key.as_deref()?, seen))).collect();
        // Scenes judge their own probes.
        for claim in claims.iter().filter(|claim| !claim.request.contains(gate::PREFIX)) {
            // A key that its client has swapped for another can be left behind only by an edge that was struck.
            let seen = payments.get(claim.key.text());
            let explains = |blow: &&Blow| {
                let is_its_node = blow.edge.is_none_or(|(_, process)| process == claim.claimant.pid);
                seen.map_or(blow.edge.is_some(), |seen| blow.touches(seen))
                    && is_its_node
                    && !blow.fault.is_planned()
            };
            // A payment can be open across several faults. The likeliest cause is the one nearest its edge.
            let distance = |blow: &&Blow| (blow.edge.is_none(), blow.fault.strikes_ledger());
            match blows.iter().filter(explains).min_by_key(distance) {
                Some(blow) => *self.in_doubt.entry(blow.fault).or_default() += 1,
                None => self.problems.push(format!(
                    "key {} is in doubt ({:?}), but no fault struck its edge, process {}, while it ran",
                    claim.key.text().escape_ascii(),
                    claim.state,
                    claim.claimant.pid,
                )),
            }
        }
    }

    /// A planned change may fail no request, and a fault of the ledger none but payments.
    fn account_for_failures(&mut self, blows: &[Blow], sightings: &[Sighting]) {
        let mut failures = BTreeMap::<_, u64>::new();
        for seen in sightings.iter().filter(|seen| !seen.answered) {
            let spares =
                |blow: &&Blow| blow.fault.is_planned() || (blow.fault.strikes_ledger() && !seen.is_payment);
            let around: Vec<_> = blows.iter().filter(|blow| blow.touches(seen)).collect();
            if let Some(blow) = around.first().filter(|_| around.iter().all(spares)) {
                *failures.entry(blow.fault).or_default() += 1;
            }
        }
        let complaint = |(fault, count)| format!("{count} requests failed that {fault} must not harm");
        self.problems.extend(failures.into_iter().map(complaint));
    }
}

fn timings(blows: &[Blow], sightings: &[Sighting], recoveries: &[Duration]) -> Vec<Timing> {
    let of = |kind: fn(Fault) -> bool| blows.iter().filter(move |blow| kind(blow.fault));
    let during = |blow| sightings.iter().filter(move |seen| Blow::touches(blow, seen));
    let caught = |blow| {
        let edge = Blow::address(blow);
        during(blow).filter(move |seen| seen.fails_over && seen.left() == edge).map(move |seen| (blow, seen))
    };
    let until_answer = |seen: &Sighting, from| if seen.answered { seen.ended - from } else { Duration::MAX };
    let failover = |kind| {
        let caught = of(kind).flat_map(caught).inspect(|(blow, seen)| trace_if_slow(seen, blow, blows));
        caught.map(|(_, seen)| until_answer(seen, seen.due)).collect()
    };
    // This leaves out no request, but the time that an earlier fault had already cost it.
    let since_the_blow = of(|fault| is_kill(fault) || is_freeze(fault) || is_cut(fault))
        .flat_map(caught)
        .map(|(blow, seen)| until_answer(seen, seen.due.max(blow.struck)));
    // A request that began later could be saved by the edges' return, and would say nothing of the limit.
    let stranded = of(|fault| fault == Fault::NoEdgeLeft).flat_map(|blow| {
        let cutoff = blow.struck + BLACKOUT - NO_EDGE_TARGET;
        during(blow).filter(move |seen| seen.due < cutoff).map(|seen| seen.ended - seen.due.max(blow.struck))
    });
    let longest_gap = |blow| {
        let paid = during(blow).filter(|seen| seen.is_paid()).map(|seen| seen.ended);
        let times: Vec<_> = std::iter::once(blow.struck).chain(paid).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(Duration::MAX)
    };
    let new_payments = |steerable| {
        let begun = of(is_machine_loss).flat_map(|blow| during(blow).filter(|seen| seen.due >= blow.struck));
        let payments = begun.filter(|seen| seen.is_payment && seen.steerable == steerable);
        payments.map(|seen| until_answer(seen, seen.due)).collect()
    };
    let is_ride = |seen: &&Sighting| seen.interactive && !seen.is_payment;
    let rides = of(Fault::needs_cluster).flat_map(|blow| during(blow).filter(is_ride));
    let first_blow = blows.first().map(|blow| blow.struck);
    let calm_rides = sightings.iter().take_while(|seen| Some(seen.ended) < first_blow).filter(is_ride);

    let all = [
        ("safe requests caught by a killed edge", failover(is_kill)),
        ("... by a frozen edge", failover(is_freeze)),
        ("... by an edge cut off", failover(is_cut)),
        ("... all three, from when the fault struck", since_the_blow.collect()),
        ("until a request ends, with no edge left", stranded.collect()),
        ("link's return to a new request's answer", recoveries.to_vec()),
        ("no payment, after losing a ledger machine", of(is_machine_loss).map(longest_gap).collect()),
        ("payments meanwhile, with the client's keys", new_payments(true)),
        ("... with the app's", new_payments(false)),
        ("rides meanwhile", rides.map(Sighting::wait).collect()),
        ("rides before the first fault", calm_rides.map(Sighting::wait).collect()),
    ];
    all.into_iter().filter_map(|(name, waits)| Timing::new(name, waits)).collect()
}

fn is_kill(fault: Fault) -> bool {
    fault == Fault::EdgeKilled
}

fn is_machine_loss(fault: Fault) -> bool {
    matches!(fault, Fault::PrimaryKilled | Fault::PrimaryPaused | Fault::PrimaryCutOff)
}

fn is_freeze(fault: Fault) -> bool {
    matches!(fault, Fault::EdgePaused | Fault::EdgePausedLong)
}

fn is_cut(fault: Fault) -> bool {
    matches!(fault, Fault::EdgeDeaf | Fault::EdgeMute | Fault::EdgeCutOff)
}

/// Logs how much of a long wait came before `blow`, and which faults the request met.
fn trace_if_slow(seen: &Sighting, blow: &Blow, blows: &[Blow]) {
    if seen.wait() > FAILOVER_TARGET {
        let met: Vec<_> = blows.iter().filter(|blow| blow.touches(seen)).map(|blow| blow.fault).collect();
        let (wait_ms, before_ms) =
            (millis(seen.wait()), millis(blow.struck.saturating_duration_since(seen.due)));
        tracing::debug!(fault = %blow.fault, wait_ms, before_ms, ?met, "a caught request was slow");
    }
}

impl Timing {
    fn new(name: &'static str, mut waits: Vec<Duration>) -> Option<Self> {
        waits.sort();
        let max_ms = millis(*waits.last()?);
        let at = |percent: usize| millis(waits[(waits.len() * percent).div_ceil(100) - 1]);
        Some(Self { name, count: waits.len(), p50_ms: at(50), p99_ms: at(99), max_ms })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Played {} faults. {}", self.faults.len(), self.findings)?;
        let Report { requests, failed, wrong, unfinished, .. } = self.load;
        writeln!(
            f,
            "\nThe load: {requests} requests, {failed} failed, {wrong} wrong, {unfinished} unfinished."
        )?;
        writeln!(f, "Its payments left in doubt: {}", self.in_doubt.values().sum::<u64>())?;
        for (fault, count) in &self.in_doubt {
            writeln!(f, "  {count:>5} by {fault}")?;
        }
        writeln!(f, "\n{:<44}{:>9}{:>9}{:>9}{:>9}", "Waits, in ms", "count", "median", "p99", "longest")?;
        for Timing { name, count, p50_ms, p99_ms, max_ms } in &self.timings {
            let text = |ms: &u64| if *ms == u64::MAX { "failed".into() } else { grouped(*ms) };
            let [p50, p99, max] = [p50_ms, p99_ms, max_ms].map(text);
            writeln!(f, "  {name:<42}{:>9}{p50:>9}{p99:>9}{max:>9}", grouped(*count as u64))?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "\nPROBLEM: {problem}"))
    }
}

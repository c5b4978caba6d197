//! One case's results: a table of every stack, plots, and on constant links how Larkwire stands against its targets.

use std::fmt::{self, Display};

use larkwire_lab::report::{Chart, NEVER_MS, Report, Waits};

use super::figures::{
    CANCELLED, FAILED, Figures, MEGABYTES, Measure, P50, P99, P999, Row, SCREEN_P50, SCREEN_P99, TILE_P50,
    TILE_P99, TILE_P999, TRANSFER,
};
use super::table::Table;
use super::trips::{CONNECTED_P99, EARLY, OPENINGS, SECOND};
use crate::run::case::Traffic;
use crate::run::link::{Capacity, Faults};
use crate::run::stack::Role;

pub(super) struct Summary<'a>(pub(super) &'a Figures<'a>);

impl Summary<'_> {
    /// The distributions of each stack's median run, with a word for the file's name.
    pub(super) fn charts(&self) -> Vec<(&'static str, Chart)> {
        let chart = |what: &str, by: Measure, waits: fn(&Report) -> &Waits| {
            let lines = self.0.rows.iter().map(|row| (row.stack, waits(row.median_run(by))));
            Chart::waits(&format!("{what}, {}", self.0.case), lines)
        };
        let interactive = ("interactive", chart("Ride updates and payments", P99, |r| &r.interactive_ms));
        match self.0.case.traffic {
            Traffic::Workload { .. } | Traffic::Trips { .. } => {
                vec![interactive, ("tiles", chart("Map tiles", TILE_P99, |r| &r.tile_ms))]
            }
            Traffic::ColdStart | Traffic::Starts => vec![interactive],
            Traffic::Floor | Traffic::Download | Traffic::Upload => Vec::new(),
        }
    }

    fn measures(&self) -> Vec<Measure> {
        match self.0.case.traffic {
            Traffic::Workload { .. } => vec![P50, P99, P999, TILE_P50, TILE_P99, MEGABYTES, FAILED],
            Traffic::Trips { .. } => {
                let waits = [P50, P99, CONNECTED_P99, TILE_P50, TILE_P99, SCREEN_P50, SCREEN_P99];
                waits.into_iter().chain([CANCELLED, MEGABYTES, SECOND, FAILED, EARLY]).collect()
            }
            Traffic::Starts => OPENINGS.into_iter().chain([MEGABYTES, FAILED, EARLY]).collect(),
            Traffic::Floor | Traffic::ColdStart => vec![P50, P99, MEGABYTES, FAILED],
            Traffic::Download | Traffic::Upload => vec![TRANSFER, MEGABYTES],
        }
    }

    /// The most that each of Larkwire's measures should be, as a share of the best peer's.
    fn targets(&self) -> Vec<(Measure, f64)> {
        match (self.0.case.traffic, &*self.0.case.link.name) {
            (Traffic::Workload { .. }, "clean") => {
                let waits = [P50, P99, P999, TILE_P50, TILE_P99, TILE_P999].map(|measure| (measure, 1.05));
                waits.into_iter().chain([(MEGABYTES, 1.0)]).collect()
            }
            (Traffic::Workload { .. }, link) => {
                let p99 = if link == "rural" { 0.5 } else { 0.25 };
                vec![(P99, p99), (P999, 0.5), (TILE_P50, 1.0), (TILE_P99, 0.75), (MEGABYTES, 1.0)]
            }
            (Traffic::ColdStart, _) => vec![(P99, 0.5)],
            _ => Vec::new(),
        }
    }

    fn verdicts(&self) -> Vec<String> {
        let (case, ours) = (self.0.case, self.0.row("larkwire"));
        if (case.link.capacity, case.link.faults) != (Capacity::Constant, Faults::Usual) {
            return Vec::new();
        }
        let against_best =
            |(measure, target)| Some(verdict(ours?, self.0.best(Role::Peer, measure)?, measure, target));
        let mut lines: Vec<_> = self.targets().into_iter().filter_map(against_best).collect();
        if let (Traffic::Workload { .. }, Some(stock), Some(nginx)) =
            (case.traffic, self.0.row("stock-client"), self.0.row("nginx"))
            && case.link.name != "clean"
        {
            lines.push(verdict(stock, nginx, P99, 0.5));
        }
        if let Some((ours, fastest)) = ours.zip(case.traffic.fastest_transfer()) {
            let percent = fastest.as_secs_f64() * 1e5 / ours.median(TRANSFER);
            let met = met(percent >= 85.0);
            lines
                .push(format!("{met}: larkwire got {percent:.1}% of what the link can deliver (target 85%)"));
        }
        lines
    }
}

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = Table::new(["stack"].into_iter().chain(self.measures().iter().map(|it| it.name)));
        for row in &self.0.rows {
            table.push(row.stack, self.measures().iter().map(|&measure| row.cell(measure)));
        }
        writeln!(f, "\n## {}\n\n{table}", self.0.case)?;
        self.verdicts().iter().try_for_each(|line| writeln!(f, "- {line}"))
    }
}

fn verdict(ours: &Row, theirs: &Row, measure: Measure, target: f64) -> String {
    let ratio = ours.median(measure) / theirs.median(measure);
    let met = met(ratio <= target && ours.median(measure) < NEVER_MS);
    let ratio =
        if ours.median(measure) < NEVER_MS { format!("{ratio:.2} of") } else { "endless beside".into() };
    format!("{met}: {}'s {} is {ratio} {}'s (target {target})", ours.stack, measure.name, theirs.stack)
}

fn met(is_met: bool) -> &'static str {
    if is_met { "met" } else { "MISSED" }
}

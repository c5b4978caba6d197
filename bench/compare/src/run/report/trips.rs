//! How each build of Larkwire stands on whole trips: the README's tables.

use std::fmt::{self, Display};

use larkwire_lab::report::{Report, Trips};

use super::figures::{CANCELLED, FAILED, Figures, MEGABYTES, Measure, P99, Row, TILE_P50, TILE_P99, wait};
use super::table::Table;
use crate::run::case::Traffic;
use crate::run::stack::Role;

pub(super) const CONNECTED_P99: Measure =
    wait("connected, to 3 kB, p99", |r| trips(r).connected_small_ms.p99);
pub(super) const OPENINGS: [Measure; 12] = [
    wait("launch, first answer p50", |r| trips(r).launch.first_answer_ms.p50),
    wait("launch, first answer p99", |r| trips(r).launch.first_answer_ms.p99),
    wait("launch, first screen p50", |r| trips(r).launch.first_screen_ms.p50),
    wait("launch, first screen p99", |r| trips(r).launch.first_screen_ms.p99),
    wait("return, first answer p50", |r| trips(r).return_.first_answer_ms.p50),
    wait("return, first answer p99", |r| trips(r).return_.first_answer_ms.p99),
    wait("return, first screen p50", |r| trips(r).return_.first_screen_ms.p50),
    wait("return, first screen p99", |r| trips(r).return_.first_screen_ms.p99),
    wait("restart, first answer p50", |r| trips(r).restart.first_answer_ms.p50),
    wait("restart, first answer p99", |r| trips(r).restart.first_answer_ms.p99),
    wait("restart, first screen p50", |r| trips(r).restart.first_screen_ms.p50),
    wait("restart, first screen p99", |r| trips(r).restart.first_screen_ms.p99),
];
/// The share of returns and restarts that sent requests in their first flight, and had them accepted.
pub(super) const EARLY: Measure = Measure::share("0-RTT", |r| {
    let comebacks = trips(r).return_.first_answer_ms.count + trips(r).restart.first_answer_ms.count;
    r.counters
        .get("connections_with_early_data")
        .map_or(f64::NAN, |&early| early as f64 / comebacks.max(1) as f64)
});

/// The share of link bytes that crossed the second network.
pub(super) const SECOND: Measure = Measure::share("second network", |r| {
    r.link_bytes.second.unwrap_or(0) as f64 / (r.link_bytes.up + r.link_bytes.down) as f64
});

pub(super) struct WholeTrips<'a>(pub(super) &'a [Figures<'a>]);

impl Display for WholeTrips<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.trips(f)?;
        self.0.iter().filter(|it| it.case.traffic == Traffic::Starts).try_for_each(|case| starts(f, case))
    }
}

impl WholeTrips<'_> {
    fn trips(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut cases =
            self.0.iter().filter(|it| matches!(it.case.traffic, Traffic::Trips { .. })).peekable();
        if cases.peek().is_none() {
            return Ok(());
        }
        let measures = [P99, CONNECTED_P99, TILE_P50, TILE_P99, CANCELLED, FAILED, MEGABYTES];
        let mut table = Table::new(["case", "stack"].into_iter().chain(measures.map(|it| it.name)));
        for case in cases {
            for build in builds(case) {
                table.push(
                    case.case,
                    [build.stack.into()].into_iter().chain(measures.map(|it| build.cell(it))),
                );
            }
            for (name, role) in [
                ("best peer", Role::Peer),
                ("hedging peer", Role::Hedged),
                ("multipath peer", Role::Multipath),
            ] {
                let cells = measures.iter().map(|&it| case.best(role, it).map(|best| best.cell(it)));
                if let Some(cells) = cells.collect::<Option<Vec<_>>>() {
                    table.push(case.case, [name.into()].into_iter().chain(cells));
                }
            }
        }
        writeln!(
            f,
            "\n## Whole trips\n\nWaits are in ms. Each of a peer's figures is the best of its group.\n\n{table}"
        )
    }
}

fn starts(f: &mut fmt::Formatter<'_>, case: &Figures) -> fmt::Result {
    let stacks = builds(case).map(|build| build.stack).chain(["best peer", "hedging peer"]);
    let mut table = Table::new(["in ms"].into_iter().chain(stacks));
    for measure in OPENINGS.into_iter().chain([FAILED, MEGABYTES]) {
        let best = [Role::Peer, Role::Hedged].map(|role| {
            case.best(role, measure).map_or("-".into(), |row| format!("{}, {}", row.cell(measure), row.stack))
        });
        table.push(measure.name, builds(case).map(|build| build.cell(measure)).chain(best));
    }
    writeln!(f, "\n## Starts on city, each with one read and 40 tiles of 8 kB\n\n{table}")
}

fn builds<'a>(case: &'a Figures<'a>) -> impl Iterator<Item = &'a Row<'a>> {
    case.rows.iter().filter(|row| row.role == Role::Build)
}

fn trips(report: &Report) -> &Trips {
    report.trips.as_ref().expect("a run of whole trips is kept only if it has their figures")
}

//! How each build of Larkwire stands on links that behave like radios: geometric means, and then link by link.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use super::figures::{FAILED, Figures, MEGABYTES, Measure, P50, P99, TILE_P50, TILE_P99};
use super::table::Table;
use crate::run::case::Traffic;
use crate::run::link::{Capacity, Faults};
use crate::run::stack::Role;

/// In a ratio of waits, a longer one counts as this long, and so does a percentile that falls among failures.
const LONGEST_MS: f64 = 15_000.0;

pub(super) struct Headline<'a>(pub(super) &'a [Figures<'a>]);

/// One build's figures on one kind of link, with or without the `priority` header.
struct Column<'a> {
    all: &'a [Figures<'a>],
    stack: &'a str,
    capacity: Capacity,
    priority: bool,
}

/// A line of the table: what it says, its target, and its cell in a column.
type Line = (&'static str, &'static str, fn(&Column) -> String);

const BOTH: &[Faults] = &[Faults::Usual, Faults::NoLoss];
const LINES: [Line; 10] = [
    ("Interactive p99 over the best peer's, 8% loss / none", "0.4 / 0.5", |column| {
        by_loss(|faults| column.mean_over_best(faults, Role::Peer, P99))
    }),
    ("Interactive p99 over the link's floor, 8% loss / none", "1.4", |column| {
        by_loss(|faults| geometric_mean(column.cases(faults).map(|case| column.over_floor(case))))
    }),
    ("Tile p99 / p50 over the best peer's, 8% loss", "0.85 / 0.85", |column| column.tiles(Faults::Usual)),
    ("Tile p99 / p50 over the best peer's, no loss", "0.85 / 0.85", |column| column.tiles(Faults::NoLoss)),
    ("Worst link over the best peer: interactive p99 / tile p99 / bytes", "1", |column| {
        [P99, TILE_P99, MEGABYTES].map(|it| text(column.worst_over_best(Role::Peer, it))).join(" / ")
    }),
    ("Cases with more failures than the best peer", "0", |column| column.more_failures()),
    ("With grants, batches and link-layer retries: interactive p99 over the floor", "1.25", |column| {
        column.with_radio_delays()
    }),
    ("Constant links: the worst figure over another build's", "1.05", |column| column.worst_regression()),
    ("Interactive p99 over the hedging peer's, 8% loss / none", "under 1", |column| {
        by_loss(|faults| column.mean_over_best(faults, Role::Hedged, P99))
    }),
    ("Worst link over the hedging peer: interactive p99", "under 1", |column| {
        text(column.worst_over_best(Role::Hedged, P99))
    }),
];

impl Display for Headline<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.0.iter().flat_map(|case| &case.rows);
        let builds: BTreeSet<_> = rows.filter(|row| row.role == Role::Build).map(|row| row.stack).collect();
        for (title, capacity) in [("Recorded", Capacity::Recorded), ("Generated", Capacity::Generated)] {
            let column =
                |stack| [true, false].map(|priority| Column { all: self.0, stack, capacity, priority });
            let mut columns: Vec<_> = builds.iter().copied().flat_map(column).collect();
            columns.retain(|column| column.cases(BOTH).next().is_some());
            if columns.is_empty() {
                continue;
            }
            let names = columns.iter().map(Column::to_string);
            let mut table =
                Table::new(["Geometric mean over links".into(), "Target".into()].into_iter().chain(names));
            for (name, target, cell) in LINES {
                table.push(name, [target.into()].into_iter().chain(columns.iter().map(cell)));
            }
            writeln!(f, "\n## {title} links\n\n{table}")?;
            writeln!(
                f,
                "In a ratio, a wait of over {LONGEST_MS} ms or no answer counts as {LONGEST_MS} ms."
            )?;
        }
        let is_radio = |it: &Figures| it.case.link.capacity != Capacity::Constant;
        if self.0.iter().any(|it| is_radio(it) && matches!(it.case.traffic, Traffic::Workload { .. })) {
            self.link_by_link(f, &builds)?;
        }
        Ok(())
    }
}

impl Headline<'_> {
    fn link_by_link(&self, f: &mut fmt::Formatter<'_>, builds: &BTreeSet<&str>) -> fmt::Result {
        let measures = [P99, TILE_P50, TILE_P99, FAILED, MEGABYTES];
        let mut table = Table::new(["case", "floor"].into_iter().chain(measures.map(|it| it.name)));
        for case in self.0.iter().filter(|it| matches!(it.case.traffic, Traffic::Workload { .. })) {
            let cell = |measure: Measure| {
                let ours = builds.iter().map(|build| case.row(build));
                let rows = ours.chain([Role::Peer, Role::Hedged].map(|role| case.best(role, measure)));
                let texts = rows.map(|row| row.map_or("-".into(), |row| (measure.text)(row.median(measure))));
                Vec::from_iter(texts).join(" : ")
            };
            let floor = floor(self.0, case).map_or("-".into(), P99.text);
            table.push(case.case, [floor].into_iter().chain(measures.map(cell)));
        }
        let stacks = Vec::from_iter(builds.iter().copied().chain(["best peer", "hedging peer"])).join(" : ");
        write!(f, "\n## Link by link\n\nEach cell is {stacks}. Waits are in ms.\n\n{table}")
    }
}

impl Display for Column<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.stack, if self.priority { "" } else { ", no priority" })
    }
}

impl<'a> Column<'a> {
    /// The cases on links of any kind that this build ran.
    fn workloads(&self) -> impl Iterator<Item = &'a Figures<'a>> {
        let traffic = Traffic::Workload { priority: self.priority };
        self.all.iter().filter(move |it| it.case.traffic == traffic && it.row(self.stack).is_some())
    }

    fn cases(&self, faults: &[Faults]) -> impl Iterator<Item = &'a Figures<'a>> {
        self.workloads()
            .filter(|it| it.case.link.capacity == self.capacity && faults.contains(&it.case.link.faults))
    }

    fn ours(&self, case: &Figures, measure: Measure) -> f64 {
        case.row(self.stack).expect("only its own cases are asked about").median(measure)
    }

    fn over_best(&self, case: &Figures, role: Role, measure: Measure) -> Option<f64> {
        Some(ratio(measure, self.ours(case, measure), case.best(role, measure)?.median(measure)))
    }

    fn over_floor(&self, case: &Figures) -> Option<f64> {
        Some(ratio(P99, self.ours(case, P99), floor(self.all, case)?))
    }

    fn mean_over_best(&self, faults: &[Faults], role: Role, measure: Measure) -> Option<f64> {
        geometric_mean(self.cases(faults).map(|case| self.over_best(case, role, measure)))
    }

    fn worst_over_best(&self, role: Role, measure: Measure) -> Option<f64> {
        self.cases(BOTH).filter_map(|case| self.over_best(case, role, measure)).reduce(f64::max)
    }

    fn tiles(&self, faults: Faults) -> String {
        [TILE_P99, TILE_P50].map(|it| text(self.mean_over_best(&[faults], Role::Peer, it))).join(" / ")
    }

    fn more_failures(&self) -> String {
        let is_worse = |case| Some(self.ours(case, FAILED) > case.best(Role::Peer, FAILED)?.median(FAILED));
        let cases: Vec<_> = self.cases(BOTH).filter_map(is_worse).collect();
        format!("{} of {}", cases.iter().filter(|&&worse| worse).count(), cases.len())
    }

    fn with_radio_delays(&self) -> String {
        let cases = self.workloads().filter(|it| it.case.link.faults == Faults::RadioDelays);
        let cells = cases.map(|it| format!("{} {}", it.case.link.name, text(self.over_floor(it))));
        cells.reduce(|all, cell| format!("{all}, {cell}")).unwrap_or(text(None))
    }

    fn worst_regression(&self) -> String {
        let mut ratios = Vec::new();
        for case in self.workloads() {
            let link = &case.case.link;
            if (link.capacity, link.faults) == (Capacity::Constant, Faults::Usual) {
                for other in case.rows.iter().filter(|row| row.role == Role::Build && row.stack != self.stack)
                {
                    ratios.extend(
                        [P50, P99, TILE_P50, TILE_P99, MEGABYTES].map(|it| {
                            (ratio(it, self.ours(case, it), other.median(it)), &link.name, it.name)
                        }),
                    );
                }
            }
        }
        let worst = ratios.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
        worst.map_or(text(None), |(ratio, link, measure)| format!("{ratio:.2} ({link}, {measure})"))
    }
}

/// The shortest interactive p99 of any stack on this case's link, with no tiles, headers or loss.
fn floor(all: &[Figures], of: &Figures) -> Option<f64> {
    let case = of.case.floor()?;
    all.iter().find(|it| *it.case == case)?.rows.iter().map(|row| row.median(P99)).reduce(f64::min)
}

fn ratio(measure: Measure, ours: f64, theirs: f64) -> f64 {
    let most = if measure.name == MEGABYTES.name { f64::MAX } else { LONGEST_MS };
    ours.min(most) / theirs.min(most)
}

/// Nothing if any ratio is missing, since a mean over fewer links would look like one over all.
fn geometric_mean(ratios: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    let logs: Vec<_> = ratios.map(|ratio| ratio.map(f64::ln)).collect::<Option<_>>()?;
    (!logs.is_empty()).then(|| (logs.iter().sum::<f64>() / logs.len() as f64).exp())
}

fn by_loss(figure: impl Fn(&[Faults]) -> Option<f64>) -> String {
    [Faults::Usual, Faults::NoLoss].map(|faults| text(figure(&[faults]))).join(" / ")
}

fn text(ratio: Option<f64>) -> String {
    ratio.map_or("-".into(), |ratio| format!("{ratio:.2}"))
}

//! One case's results: a Markdown table, how Larkwire stands against its targets, and plots.

use std::fmt::{self, Display};

use larkwire_lab::report::{Chart, NEVER_MS, Report, Waits, wait_text};

use super::case::{Case, Traffic, fastest_transfer};
use super::stack::{Kind, Stack};
use super::trial::Outcome;

/// Beyond this, the machine was too busy for the link to keep time.
const LATE_LIMIT_MS: f64 = 5.0;

pub(super) struct Summary<'a> {
    case: Case,
    rows: Vec<Row<'a>>,
}

struct Row<'a> {
    stack: &'a Stack,
    /// At least one.
    runs: Vec<&'a Outcome>,
}

/// Something measured in a run. Less is better.
#[derive(Clone, Copy)]
struct Measure {
    name: &'static str,
    of: fn(&Report) -> f64,
    text: fn(f64) -> String,
}

const P50: Measure = Measure { name: "interactive p50, ms", of: |r| r.interactive_ms.p50, text: wait_text };
const P99: Measure = Measure { name: "interactive p99, ms", of: |r| r.interactive_ms.p99, text: wait_text };
const P999: Measure =
    Measure { name: "interactive p99.9, ms", of: |r| r.interactive_ms.p999, text: wait_text };
const TILE_P50: Measure = Measure { name: "tile p50, ms", of: |r| r.tile_ms.p50, text: wait_text };
const TILE_P99: Measure = Measure { name: "tile p99, ms", of: |r| r.tile_ms.p99, text: wait_text };
const TILE_P999: Measure = Measure { name: "tile p99.9, ms", of: |r| r.tile_ms.p999, text: wait_text };
const TRANSFER: Measure = Measure { name: "transfer, ms", of: |r| r.other_ms.max, text: wait_text };
const MEGABYTES: Measure = Measure {
    name: "MB up + down",
    of: |r| (r.link_bytes.up + r.link_bytes.down) as f64 / 1e6,
    text: |megabytes| format!("{megabytes:.1}"),
};
const UNANSWERED: Measure = Measure {
    name: "no right answer",
    of: |r| (r.failed + r.wrong + r.unfinished) as f64 / r.requests as f64,
    text: |share| if share == 0.0 { "0".into() } else { format!("{:.3}%", share * 100.0) },
};

impl<'a> Summary<'a> {
    pub(super) fn new(case: Case, stacks: &'a [Stack], outcomes: &'a [Outcome]) -> Self {
        let rows = stacks.iter().map(|stack| {
            let runs = outcomes.iter().filter(|run| run.case == case.name && run.stack == stack.name);
            Row { stack, runs: runs.collect() }
        });
        Self { case, rows: rows.filter(|row| !row.runs.is_empty()).collect() }
    }

    /// The distributions of each stack's median run, with a word for the file's name.
    pub(super) fn charts(&self) -> Vec<(&'static str, Chart)> {
        let chart = |what: &str, by: Measure, waits: fn(&Report) -> &Waits| {
            let lines = self.rows.iter().map(|row| (&*row.stack.name, waits(row.median_run(by))));
            Chart::waits(&format!("{what}, {}", self.case.name), lines)
        };
        let interactive = ("interactive", chart("Ride updates and payments", P99, |r| &r.interactive_ms));
        match self.case.traffic {
            Traffic::Workload { .. } => {
                vec![interactive, ("tiles", chart("Map tiles", TILE_P99, |r| &r.tile_ms))]
            }
            Traffic::ColdStart => vec![interactive],
            Traffic::Bulk(_) => Vec::new(),
        }
    }

    fn measures(&self) -> &'static [Measure] {
        match self.case.traffic {
            Traffic::Workload { .. } => &[P50, P99, P999, TILE_P50, TILE_P99, MEGABYTES, UNANSWERED],
            Traffic::ColdStart => &[P50, P99, MEGABYTES, UNANSWERED],
            Traffic::Bulk(_) => &[TRANSFER, MEGABYTES],
        }
    }

    /// The most that each of Larkwire's measures should be, as a share of the best peer's.
    fn targets(&self) -> Vec<(Measure, f64)> {
        match (self.case.traffic, self.case.link) {
            (Traffic::Workload { .. }, "clean") => {
                let waits = [P50, P99, P999, TILE_P50, TILE_P99, TILE_P999].map(|measure| (measure, 1.05));
                waits.into_iter().chain([(MEGABYTES, 1.0)]).collect()
            }
            (Traffic::Workload { .. }, link) => {
                let p99 = if link == "rural" { 0.5 } else { 0.25 };
                vec![(P99, p99), (P999, 0.5), (TILE_P50, 1.0), (TILE_P99, 0.75), (MEGABYTES, 1.0)]
            }
            (Traffic::ColdStart, _) => vec![(P99, 0.5)],
            (Traffic::Bulk(_), _) => Vec::new(),
        }
    }

    fn best_peer(&self, measure: Measure) -> Option<&Row<'a>> {
        // A peer that leaves work undone has not saved bytes.
        let counts = |row: &Row| measure.name != MEGABYTES.name || row.median(UNANSWERED) == 0.0;
        let peers = self.rows.iter().filter(|row| row.stack.is_peer() && counts(row));
        peers.min_by(|a, b| a.median(measure).total_cmp(&b.median(measure)))
    }

    fn row(&self, kind: Kind) -> Option<&Row<'a>> {
        self.rows.iter().find(|row| row.stack.kind == kind)
    }

    fn verdicts(&self) -> Vec<String> {
        let ours = self.row(Kind::Larkwire);
        let against_best =
            |(measure, target)| Some(verdict(ours?, self.best_peer(measure)?, measure, target));
        let mut lines: Vec<_> = self.targets().into_iter().filter_map(against_best).collect();
        match (self.case.traffic, self.row(Kind::StockClient), self.row(Kind::Nginx)) {
            (Traffic::Workload { .. }, Some(stock), Some(nginx)) if self.case.link != "clean" => {
                lines.push(verdict(stock, nginx, P99, 0.5));
            }
            (Traffic::Bulk(direction), ..) => lines.extend(ours.map(|ours| {
                let share = fastest_transfer(direction).as_secs_f64() * 1e3 / ours.median(TRANSFER);
                format!(
                    "{}: larkwire got {:.1}% of what the link can deliver (target 85%)",
                    met(share >= 0.85),
                    share * 100.0
                )
            })),
            _ => {}
        }
        let runs = self.rows.iter().flat_map(|row| &row.runs);
        let late = runs.map(|run| run.link.late_p99_ms).fold(0.0, f64::max);
        if late > LATE_LIMIT_MS {
            lines.push(format!(
                "the machine was busy: in one run, 1% of packets left the link over {late:.0} ms late"
            ));
        }
        lines
    }
}

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["stack"].into_iter().chain(self.measures().iter().map(|measure| measure.name));
        let mut table: Vec<Vec<String>> = vec![header.map(String::from).collect()];
        for row in &self.rows {
            let cells = self.measures().iter().map(|&measure| row.cell(measure));
            table.push([row.stack.name.clone()].into_iter().chain(cells).collect());
        }
        let width = |column: usize| table.iter().map(|line| line[column].len()).max().unwrap_or(0);
        let widths: Vec<_> = (0..table[0].len()).map(width).collect();
        table.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());

        writeln!(f, "\n## {}\n", self.case.name)?;
        for line in table {
            line.iter().zip(&widths).try_for_each(|(cell, width)| write!(f, "| {cell:width$} "))?;
            writeln!(f, "|")?;
        }
        writeln!(f)?;
        self.verdicts().iter().try_for_each(|line| writeln!(f, "- {line}"))
    }
}

impl Row<'_> {
    /// Best first.
    fn ranked(&self, measure: Measure) -> Vec<&Report> {
        let mut reports: Vec<_> = self.runs.iter().map(|run| &run.report).collect();
        reports.sort_by(|a, b| (measure.of)(a).total_cmp(&(measure.of)(b)));
        reports
    }

    fn median_run(&self, measure: Measure) -> &Report {
        self.ranked(measure)[self.runs.len() / 2]
    }

    fn median(&self, measure: Measure) -> f64 {
        (measure.of)(self.median_run(measure))
    }

    fn cell(&self, measure: Measure) -> String {
        let worst = (measure.of)(self.ranked(measure)[self.runs.len() - 1]);
        let [median, worst] = [self.median(measure), worst].map(measure.text);
        if median == worst { median } else { format!("{median} ({worst})") }
    }
}

fn verdict(ours: &Row, theirs: &Row, measure: Measure, target: f64) -> String {
    let ratio = ours.median(measure) / theirs.median(measure);
    let (name, what, peer) = (&ours.stack.name, measure.name.trim_end_matches(", ms"), &theirs.stack.name);
    let met = met(ratio <= target && ours.median(measure) < NEVER_MS);
    let ratio =
        if ours.median(measure) < NEVER_MS { format!("{ratio:.2} of") } else { "endless beside".into() };
    format!("{met}: {name}'s {what} is {ratio} {peer}'s (target {target})")
}

fn met(is_met: bool) -> &'static str {
    if is_met { "met" } else { "MISSED" }
}

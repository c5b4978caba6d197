//! What each stack measured on one case.

use larkwire_lab::report::{Report, wait_text};

use crate::run::case::Case;
use crate::run::stack::Role;
use crate::run::trial::Outcome;

/// Something measured in a run. Less is better.
#[derive(Clone, Copy)]
pub(super) struct Measure {
    pub(super) name: &'static str,
    of: fn(&Report) -> f64,
    pub(super) text: fn(f64) -> String,
}

pub(super) const P50: Measure = wait("interactive p50", |r| r.interactive_ms.p50);
pub(super) const P99: Measure = wait("interactive p99", |r| r.interactive_ms.p99);
pub(super) const P999: Measure = wait("interactive p99.9", |r| r.interactive_ms.p999);
pub(super) const TILE_P50: Measure = wait("tile p50", |r| r.tile_ms.p50);
pub(super) const TILE_P99: Measure = wait("tile p99", |r| r.tile_ms.p99);
pub(super) const TILE_P999: Measure = wait("tile p99.9", |r| r.tile_ms.p999);
pub(super) const SCREEN_P50: Measure = wait("screen p50", |r| r.screen_ms.p50);
pub(super) const SCREEN_P99: Measure = wait("screen p99", |r| r.screen_ms.p99);
pub(super) const TRANSFER: Measure = wait("transfer", |r| r.other_ms.max);
pub(super) const MEGABYTES: Measure = Measure {
    name: "MB",
    of: |r| (r.link_bytes.up + r.link_bytes.down) as f64 / 1e6,
    text: |megabytes| format!("{megabytes:.1}"),
};
/// The share of requests with no right answer.
pub(super) const FAILED: Measure =
    Measure::share("failed", |r| (r.failed + r.wrong + r.unfinished) as f64 / r.requests as f64);
/// The share of requests that the app gave up on, as it does on the tiles that a pan leaves behind.
pub(super) const CANCELLED: Measure = Measure::share("cancelled", |r| r.cancelled as f64 / r.requests as f64);

impl Measure {
    pub(super) const fn share(name: &'static str, of: fn(&Report) -> f64) -> Self {
        Self {
            name,
            of,
            text: |share| match share {
                0.0 => "0".into(),
                _ if share.is_nan() => "not counted".into(),
                _ => format!("{:.2}%", share * 100.0),
            },
        }
    }
}

pub(super) const fn wait(name: &'static str, of: fn(&Report) -> f64) -> Measure {
    Measure { name, of, text: wait_text }
}

pub(super) struct Figures<'a> {
    pub(super) case: &'a Case,
    pub(super) rows: Vec<Row<'a>>,
}

pub(super) struct Row<'a> {
    pub(super) stack: &'a str,
    pub(super) role: Role,
    /// At least one.
    runs: Vec<&'a Outcome>,
}

impl<'a> Figures<'a> {
    pub(super) fn of_each_case(runs: &'a [Outcome]) -> Vec<Self> {
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_cached_key(|run| {
            let link = &run.case.link;
            (link.capacity as u8, &link.name, link.faults as u8, run.case.to_string(), run.role, &run.stack)
        });
        let row = |runs: &[&'a Outcome]| Row { stack: &runs[0].stack, role: runs[0].role, runs: runs.into() };
        let figures = |runs: &[&'a Outcome]| Self {
            case: &runs[0].case,
            rows: runs.chunk_by(|a, b| a.stack == b.stack).map(row).collect(),
        };
        runs.chunk_by(|a, b| a.case == b.case).map(figures).collect()
    }

    pub(super) fn row(&self, stack: &str) -> Option<&Row<'a>> {
        self.rows.iter().find(|row| row.stack == stack)
    }

    /// The stack in this role that is best at this one measure.
    pub(super) fn best(&self, role: Role, measure: Measure) -> Option<&Row<'a>> {
        let rows = || self.rows.iter().filter(|row| row.role == role);
        // A stack that leaves more work undone than another has not saved bytes.
        let undone = |row: &Row| row.median(FAILED) + row.median(CANCELLED);
        let fewest = rows().map(undone).reduce(f64::min)?;
        let counts = |row: &&Row| measure.name != MEGABYTES.name || undone(row) == fewest;
        rows().filter(counts).min_by(|a, b| a.median(measure).total_cmp(&b.median(measure)))
    }
}

impl Row<'_> {
    /// Best first.
    fn ranked(&self, measure: Measure) -> Vec<&Report> {
        let mut reports: Vec<_> = self.runs.iter().map(|run| &run.report).collect();
        reports.sort_by(|a, b| (measure.of)(a).total_cmp(&(measure.of)(b)));
        reports
    }

    pub(super) fn median_run(&self, measure: Measure) -> &Report {
        self.ranked(measure)[self.runs.len() / 2]
    }

    pub(super) fn median(&self, measure: Measure) -> f64 {
        (measure.of)(self.median_run(measure))
    }

    /// The median, and the worst if it differs.
    pub(super) fn cell(&self, measure: Measure) -> String {
        let worst = (measure.of)(self.ranked(measure)[self.runs.len() - 1]);
        let [median, worst] = [self.median(measure), worst].map(measure.text);
        if median == worst { median } else { format!("{median} ({worst})") }
    }
}

use larkwire_lab::report::{NEVER_MS, Report, Waits};

use super::*;
use crate::run::case::{Case, Traffic};
use crate::run::link::{Capacity, Faults, Link};
use crate::run::stack::Role;

fn outcome(link: &str, stack: &str, role: Role, p99: f64) -> Outcome {
    let link = Link { name: link.into(), capacity: Capacity::Recorded, faults: Faults::Usual };
    let report =
        Report { requests: 10, interactive_ms: Waits { p99, ..Waits::default() }, ..Report::default() };
    let case = Case { link, traffic: Traffic::Workload { priority: true } };
    Outcome { case, stack: stack.into(), role, seed: 1, report, link: Default::default() }
}

fn cell(runs: &[Outcome], line: &str) -> String {
    let text = Headline(&Figures::of_each_case(runs)).to_string();
    text.lines().find(|it| it.contains(line)).unwrap().split('|').nth(3).unwrap().trim().into()
}

#[test]
fn the_headline_is_a_geometric_mean_against_each_links_best_peer() {
    let runs = [
        outcome("a", "larkwire", Role::Build, 100.0),
        outcome("a", "quinn", Role::Peer, 800.0),
        outcome("a", "nginx", Role::Peer, 900.0),
        outcome("a", "quinn-hedged", Role::Hedged, 200.0),
        outcome("b", "larkwire", Role::Build, NEVER_MS),
        outcome("b", "quinn", Role::Peer, NEVER_MS),
        outcome("b", "nginx", Role::Peer, 7_500.0),
    ];
    assert_eq!(cell(&runs, "Interactive p99 over the best peer's"), "0.50 / -");
    assert!(cell(&runs, "Worst link over the best peer").starts_with("2.00"));
    assert_eq!(cell(&runs, "Interactive p99 over the hedging peer's"), "- / -", "it ran on only one link");
}

#[test]
fn merging_keeps_the_later_run_and_refuses_another_workload() {
    let results = |run| Results { runs: vec![run], ..Results::default() };
    let mut all = results(outcome("a", "larkwire", Role::Build, 100.0));
    all.merge(results(outcome("a", "larkwire", Role::Build, 50.0))).unwrap();
    assert_eq!(Vec::from_iter(all.runs.iter().map(|run| run.report.interactive_ms.p99)), [50.0]);

    let mut smaller = outcome("a", "quinn", Role::Peer, 100.0);
    smaller.report.requests = 5;
    assert!(all.merge(results(smaller)).is_err());
}

//! Phones with two paths in the simulator, where every byte of every answer is checked.

use std::time::Duration;

use larkwire_lab::link::{LinkSpec, Outage, Preset, RateChange, Rates, SecondLinkUse, Tunnels};
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Generator, Kind, Workload};

const BOTH: [SecondLinkUse; 2] = [SecondLinkUse::WhenLate, SecondLinkUse::Always];

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn city(seed: u64) -> LinkSpec {
    LinkSpec { seed, ..Preset::City.spec() }
}

fn run(kind: Kind, first: LinkSpec, second: LinkSpec, second_link: SecondLinkUse) -> Report {
    let workload = Workload::generated(Generator::new(kind, 16, secs(40), first.seed));
    let mut simulation = Simulation::new(workload, LinkSpec { second: Some(second.into()), ..first });
    simulation.second_link = second_link;
    let report = simulation.run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
    report
}

fn second_share(report: &Report) -> f64 {
    report.link_bytes.second.unwrap() as f64 / (report.link_bytes.up + report.link_bytes.down) as f64
}

#[test]
fn a_walk_out_of_wi_fi_costs_a_fraction_of_what_a_handover_does() {
    let wi_fi = LinkSpec { outages: vec![Outage { at: secs(20), length: secs(900) }], ..city(1) };
    let handover = run(Kind::RushHour, wi_fi.clone(), city(2), SecondLinkUse::Handover);
    for choice in BOTH {
        let report = run(Kind::RushHour, wi_fi.clone(), city(2), choice);
        assert!(report.interactive_ms.max < handover.interactive_ms.max / 4.0, "{report}{handover}");
        assert!(report.tile_ms.max < handover.tile_ms.max * 0.7, "{report}{handover}");
        assert_eq!(report.counters["connections"], 16);
    }
}

#[test]
fn tiles_stay_on_a_preferred_network_that_only_loses_packets() {
    for choice in BOTH {
        let report =
            run(Kind::RushHour, city(1), LinkSpec { rtt: secs(1) / 50, ..LinkSpec::clean() }, choice);
        assert!(second_share(&report) < 0.06, "{report}");
    }
}

#[test]
fn a_sound_first_network_lets_the_second_radio_sleep() {
    let report = run(Kind::RushHour, LinkSpec::clean(), city(2), SecondLinkUse::WhenLate);
    assert_eq!(report.counters["second_path_copy_bytes"], 0);
    // Only the opening of the path wakes it.
    assert!(report.counters["second_radio_awake_ms"] < 16 * 10_000, "{report}");
}

#[test]
fn tiles_leave_a_network_that_crawls_and_come_back_when_it_has_recovered() {
    let change = |at, up_kbit, down_kbit| RateChange { at: secs(at), rates: Rates { up_kbit, down_kbit } };
    let wi_fi = LinkSpec { rate_changes: vec![change(5, 100, 200), change(15, 1500, 8000)], ..city(1) };
    for choice in BOTH {
        let report = run(Kind::RushHour, wi_fi.clone(), city(2), choice);
        assert!(report.tile_ms.max < 4000.0, "{report}");
        assert!((0.1..0.5).contains(&second_share(&report)), "{report}");
    }
}

#[test]
fn a_launch_on_dead_wi_fi_connects_over_the_other_network() {
    let wi_fi = LinkSpec { outages: vec![Outage { at: secs(0), length: secs(900) }], ..city(1) };
    for choice in BOTH {
        let report = run(Kind::Trips, wi_fi.clone(), LinkSpec::clean(), choice);
        assert_eq!(report.counters["handshakes_won_on_second"], report.counters["connections"]);
        assert!(report.interactive_ms.p99 < 1500.0, "{report}");
    }
}

#[test]
fn wi_fi_may_die_at_any_moment_of_a_launch() {
    let line = r#"{"phone": 0, "at_ms": 1000, "method": "POST", "path": "/book", "headers": [], "request_bytes": 100, "response_bytes": 30000, "class": "ride", "start": "launch"}"#;
    for dies_at in (1000..1800).step_by(20).map(Duration::from_millis) {
        for choice in BOTH {
            let outages = vec![Outage { at: dies_at, length: secs(900) }];
            let link = LinkSpec { outages, second: Some(LinkSpec::clean().into()), ..LinkSpec::clean() };
            let mut simulation = Simulation::new(Workload::parse("launch", line.as_bytes()).unwrap(), link);
            simulation.second_link = choice;
            let report = simulation.run();
            assert!(report.interactive_ms.max < 2500.0, "{dies_at:?}: {report}");
            assert_eq!((report.wrong, report.counters["connections"]), (0, 1));
        }
    }
}

#[test]
fn every_answer_is_right_while_both_networks_come_and_go() {
    for seed in 0..6 {
        let flapping = |seed, period| {
            let tunnels = Tunnels { period: secs(period), mean_length: secs(1) };
            LinkSpec { tunnels: Some(tunnels), duplicate: 0.02, reorder: 0.05, ..city(seed) }
        };
        let kind = [Kind::RushHour, Kind::Trips, Kind::RushHour][seed as usize % 3];
        run(kind, flapping(seed, 4), flapping(!seed, 5), BOTH[seed as usize % 2]);
    }
}

fn trips(first: LinkSpec, second: LinkSpec, bulk_on_both: bool) -> Report {
    let workload = Workload::generated(Generator::new(Kind::Trips, 12, secs(60), first.seed));
    let mut simulation = Simulation::new(workload, LinkSpec { second: Some(second.into()), ..first });
    simulation.bulk_on_both = bulk_on_both;
    let report = simulation.run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
    report
}

#[test]
fn screens_load_sooner_over_both_networks_and_small_requests_stay_quick() {
    let [one, both] = [false, true].map(|bulk_on_both| trips(city(1), city(2), bulk_on_both));
    assert!(second_share(&one) < 0.06 && (0.25..0.5).contains(&second_share(&both)), "{one}{both}");
    assert!(both.screen_ms.p50 < 0.8 * one.screen_ms.p50, "{one}{both}");
    let first_screen = |report: &Report| report.trips.as_ref().unwrap().launch.first_screen_ms.p50;
    assert!(first_screen(&both) < 0.85 * first_screen(&one), "{one}{both}");
    let slowest = |report: &Report| report.trips.as_ref().unwrap().launch.first_screen_ms.p99;
    assert!(slowest(&both) < 0.85 * slowest(&one), "{one}{both}");
    assert!(both.screen_ms.p99 < 0.85 * one.screen_ms.p99, "{one}{both}");
    assert!(both.interactive_ms.p50 < 1.05 * one.interactive_ms.p50, "{one}{both}");
}

#[test]
fn a_second_network_that_is_slow_distant_or_failing_makes_screens_no_slower() {
    let crawling = LinkSpec { rates: Rates { up_kbit: 100, down_kbit: 200 }, queue: secs(5), ..city(2) };
    let tunnels = Some(Tunnels { period: secs(4), mean_length: secs(1) });
    let distant = LinkSpec { rtt: secs(1), ..city(2) };
    for second in [LinkSpec::rural(), crawling, distant, LinkSpec { tunnels, ..city(2) }] {
        let [one, both] = [false, true].map(|bulk_on_both| trips(city(1), second.clone(), bulk_on_both));
        assert!(both.screen_ms.p50 < 1.1 * one.screen_ms.p50, "{second:?}\n{one}{both}");
        assert!(both.screen_ms.p99 < 1.1 * one.screen_ms.p99, "{second:?}\n{one}{both}");
    }
}

#[test]
fn every_tile_is_right_while_two_networks_that_share_them_come_and_go() {
    for seed in 0..4 {
        let flapping = |seed, period| {
            let tunnels = Tunnels { period: secs(period), mean_length: secs(1) };
            LinkSpec { tunnels: Some(tunnels), duplicate: 0.02, reorder: 0.05, ..city(seed) }
        };
        assert!(second_share(&trips(flapping(seed, 4), flapping(!seed, 5), true)) > 0.25);
    }
}

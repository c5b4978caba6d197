//! The simulator on whole trips.

use std::time::Duration;

use larkwire::tls::SAVES_TICKETS;
use larkwire_lab::link::{LinkSpec, Outage, RateChange, Rates, SecondLinkUse, Tunnels};
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Apps, Generator, Kind, Workload};

fn trips(apps: Apps, phones: u32, seconds: u64) -> Workload {
    Workload::generated(Generator {
        apps,
        ..Generator::new(Kind::Trips, phones, Duration::from_secs(seconds), 3)
    })
}

/// One phone's requests, each a time, a response's size and further keys.
fn run(link: LinkSpec, requests: &[(u32, u32, &str)]) -> Report {
    let line = |(at_ms, bytes, more): &(u32, u32, &str)| {
        format!(
            r#"{{"phone": 0, "at_ms": {at_ms}, "method": "GET", "path": "/{bytes}", "headers": [], "request_bytes": 0, "response_bytes": {bytes}, {more}}}"#
        )
    };
    let file = Vec::from_iter(requests.iter().map(line)).join("\n");
    let mut simulation = Simulation::new(Workload::parse("trip", file.as_bytes()).unwrap(), link);
    simulation.second_link = SecondLinkUse::Handover;
    simulation.run()
}

const LAUNCH: &str = r#""class": "ride", "start": "launch""#;
const RETURN: &str = r#""class": "ride", "start": "return""#;
const RESTART: &str = r#""class": "ride", "start": "restart""#;

#[test]
fn every_answer_is_right_through_tunnels_and_a_run_repeats_exactly() {
    let tunnels = Some(Tunnels { period: Duration::from_secs(30), mean_length: Duration::from_secs(6) });
    let simulation = Simulation::new(trips(Apps::Tuning, 9, 90), LinkSpec { tunnels, ..LinkSpec::city() });
    let report = simulation.run();
    assert_eq!((report.wrong, report.unfinished), (0, 0), "{report}");
    assert!(report.cancelled > 0 && report.interactive_ms.max > 4_000.0, "{report}");
    assert_eq!(simulation.run(), report);
}

#[test]
fn each_stay_has_a_connection_of_its_own() {
    let workload = trips(Apps::Starts, 6, 40);
    let requests = workload.phones().into_iter().flat_map(|phone| workload.requests(phone));
    let stays = requests.filter(|request| request.start.is_some()).count() as u64;
    let report = Simulation::new(workload, LinkSpec::city()).run();
    let trips = report.trips.as_ref().unwrap();
    let openings = [&trips.launch, &trips.return_, &trips.restart];
    assert_eq!(openings.iter().map(|it| it.first_answer_ms.count).sum::<u64>(), stays, "{report}");
    assert_eq!(report.counters["connections"], stays);
}

#[test]
fn a_return_and_a_restart_resume_their_session_and_a_launch_is_sent_the_chain_again() {
    let bytes_down =
        |second| run(LinkSpec::clean(), &[(0, 100, LAUNCH), (5_000, 100, second)]).link_bytes.down;
    assert!(bytes_down(RETURN) + 2_500 < bytes_down(LAUNCH));
    assert_eq!(bytes_down(RESTART) + 2_500 < bytes_down(LAUNCH), SAVES_TICKETS);
}

#[test]
fn the_first_answer_takes_two_round_trips_with_a_long_chain_and_one_on_a_return_or_a_restart() {
    let report = run(LinkSpec::clean(), &[(0, 100, LAUNCH), (5_000, 100, RETURN), (10_000, 100, RESTART)]);
    let trips = report.trips.as_ref().unwrap();
    let round_trips =
        [&trips.launch, &trips.return_, &trips.restart].map(|it| it.first_answer_ms.max as u32 / 120);
    assert_eq!(round_trips, [2, 1, if SAVES_TICKETS { 1 } else { 2 }], "{report}");
}

#[test]
fn a_cancelled_tile_waits_until_then_and_stops_using_the_link() {
    let tile = r#""class": "tile", "cancel_after_ms": 1000"#;
    let report = run(
        LinkSpec::clean(),
        &[(0, 100, LAUNCH), (0, 9_000_000, tile), (20_000, 100, r#""class": "ride""#)],
    );
    assert_eq!((report.cancelled, report.failed, report.tile_ms.p50.round()), (1, 0, 1_000.0), "{report}");
    assert!(report.link_bytes.down < 1_200_000, "{report}");
}

#[test]
fn a_stay_is_no_return_while_a_request_of_the_last_is_open() {
    let outages = vec![Outage { at: Duration::from_secs(1), length: Duration::from_secs(4) }];
    let requests = [(0, 100, LAUNCH), (2_000, 100, r#""class": "ride""#), (3_000, 100, RETURN)];
    let report = run(LinkSpec { outages, ..LinkSpec::clean() }, &requests);
    let trips = report.trips.as_ref().unwrap();
    assert_eq!((trips.return_.first_answer_ms.count, trips.stays_on_an_old_connection), (0, 1));
    assert_eq!((report.requests, report.failed, report.counters["connections"]), (3, 0, 1));
}

#[test]
fn a_phone_with_a_second_network_takes_its_connection_there_in_a_fade() {
    let outages = vec![Outage { at: Duration::from_secs(2), length: Duration::from_secs(60) }];
    let link = LinkSpec { outages, second: Some(LinkSpec::clean().into()), ..LinkSpec::clean() };
    let report = run(link, &[(0, 100, LAUNCH), (4_000, 50_000, r#""class": "tile""#)]);
    assert_eq!((report.failed, report.counters["connections"], report.counters["handovers"]), (0, 1, 1));
    assert!((1_000.0..3_000.0).contains(&report.tile_ms.max), "{report}");
    assert!((50_000..70_000).contains(&report.link_bytes.second.unwrap()), "{report}");
}

#[test]
fn a_hello_that_a_faded_network_delivers_late_leaves_the_new_connection_alone() {
    let stall = RateChange { at: Duration::ZERO, rates: Rates { up_kbit: 2, down_kbit: 2 } };
    let link =
        LinkSpec { rate_changes: vec![stall], second: Some(LinkSpec::clean().into()), ..LinkSpec::clean() };
    let report = run(link, &[(0, 100, LAUNCH), (3_500, 4_000_000, r#""class": "tile""#)]);
    assert_eq!((report.failed, report.counters["connections"]), (0, 2), "{report}");
}

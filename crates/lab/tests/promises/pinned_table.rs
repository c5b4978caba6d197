//! The first failure at scale: late acknowledgements must not pin the table. The naive policy that does
//! collapse on this traffic is in the tests of `larkwire-qpack`.

use std::time::Duration;

use larkwire_lab::link::{LinkSpec, Rates};
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Class, Generator, Kind, Workload};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::json;

use crate::harness::SECOND;

fn distant_link() -> LinkSpec {
    LinkSpec {
        rtt: Duration::from_millis(300),
        loss: 0.05,
        rates: Rates { up_kbit: 4000, down_kbit: 12_000 },
        ..LinkSpec::clean()
    }
}

/// 200 streams in flight for long enough that every token rotates.
fn flood(blocked_streams: usize) -> Simulation {
    let workload = Workload::generated(Generator::new(Kind::Flood, 2, 65 * SECOND, 1));
    Simulation::new(workload, distant_link()).with_table(4096, blocked_streams)
}

fn rush_hour(loss: f64) -> Simulation {
    Simulation::new(
        Workload::generated(Generator::new(Kind::RushHour, 100, 60 * SECOND, 1)),
        LinkSpec { loss, ..LinkSpec::city() },
    )
}

fn run_without_failure(simulation: &Simulation) -> Report {
    let report = simulation.run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
    report
}

#[test]
fn a_flood_compresses_to_under_a_tenth_in_every_window() {
    for simulation in [flood(100), flood(16), flood(100).standard(), flood(16).standard()] {
        let report = run_without_failure(&simulation);
        assert_eq!(report.windows.len(), 13);
        for window in report.windows {
            assert!(window.header_bytes.median * 10 < window.header_bytes.raw_median, "{window:?}");
        }
    }
}

#[test]
fn values_that_live_for_less_than_a_round_trip_are_compressed_too() {
    let workload = Workload::generated(Generator::new(Kind::Surges, 2, 20 * SECOND, 1));
    let surges = || Simulation::new(workload.clone(), distant_link());
    for (simulation, percent) in [(surges().standard(), 10), (surges(), 4)] {
        let bytes = run_without_failure(&simulation).header_bytes;
        assert!(bytes.median * 100 < bytes.raw_median * percent, "{bytes:?}");
    }
}

#[test]
fn a_collapse_is_counted() {
    // The table is too small for this traffic, and the uplink wide enough for the literals.
    let mut simulation = flood(100).with_table(1024, 100).standard();
    std::sync::Arc::make_mut(&mut simulation.link).rates.up_kbit = 20_000;
    simulation.server.quic.connection_window = 1 << 20;
    let report = run_without_failure(&simulation);
    assert!(report.header_bytes.median * 4 > report.header_bytes.raw_median, "{report}");
    assert!(
        report.counters["refused_inserts"] + report.counters["literal_fallbacks"] > report.requests,
        "{report}"
    );
}

#[test]
fn standard_blocks_stay_small_under_sustained_loss() {
    for loss in [0.05, 0.10] {
        let bytes = run_without_failure(&rush_hour(loss).standard()).header_bytes;
        assert!(bytes.median <= 125 && bytes.mean <= 150.0, "{bytes:?} at a loss of {loss}");
    }
}

/// 200 rides every 300 ms. Each has an ID, and three values that last for a few round trips and never return.
fn flood_of_rides() -> Simulation {
    let day = Workload::generated(Generator::new(Kind::RushHour, 1, 60 * SECOND, 1));
    let ride = day.requests(0).find(|request| request.class == Class::Ride).unwrap();
    let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
    let value = |seed, length| Alphanumeric.sample_string(&mut StdRng::seed_from_u64(seed), length);
    let line = |number: u64| {
        let at_ms = number * 3 / 2;
        let mut headers = Vec::from_iter(ride.headers.iter().map(|(name, value)| [text(name), text(value)]));
        headers.push(["x-span".into(), value(number, 32)]);
        for (name, length, life_ms) in
            [("x-cursor", 200, 900), ("x-ticket", 330, 2300), ("x-plan", 530, 5100)]
        {
            headers.push([name.into(), value((life_ms << 32) | (at_ms / life_ms), length)]);
        }
        let line = json!({
            "phone": 0, "at_ms": at_ms, "method": "GET", "path": format!("/nearby/{}", number % 40),
            "headers": headers, "request_bytes": 0, "response_bytes": 200, "class": ride.class,
        });
        format!("{line}\n")
    };
    let workload = Workload::parse("rides", (0..8000).map(line).collect::<String>().as_bytes()).unwrap();
    Simulation::new(workload, distant_link())
}

#[test]
fn standard_blocks_meet_the_tenth_on_a_flood_of_long_values_where_the_table_may_grow() {
    let bytes = run_without_failure(&flood_of_rides().standard()).header_bytes;
    assert!(bytes.median * 10 < bytes.raw_median, "{bytes:?}");
}

/// With all three values spelled out a request takes a third of its raw size, and more than the uplink has.
#[test]
fn a_flood_of_long_values_never_stops_a_fixed_table() {
    for seed in 1..=3 {
        let mut simulation = flood_of_rides().with_table(4096, 100).standard();
        std::sync::Arc::make_mut(&mut simulation.link).seed = seed;
        let bytes = run_without_failure(&simulation).header_bytes;
        assert!(
            bytes.median * 5 < bytes.raw_median && bytes.mean * 4.0 < bytes.raw_median as f64,
            "{bytes:?}"
        );
    }
}

#[test]
#[should_panic(expected = "known bug F1085")]
fn standard_blocks_meet_the_tenth_on_a_flood_wherever_compact_ones_do() {
    let pinned = || flood_of_rides().with_table(4096, 100);
    let compact = run_without_failure(&pinned()).header_bytes;
    assert!(compact.median * 10 < compact.raw_median, "{compact:?}");
    let standard = run_without_failure(&pinned().standard()).header_bytes;
    assert!(standard.median * 10 < standard.raw_median, "known bug F1085: {standard:?}");
}

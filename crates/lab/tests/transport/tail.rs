//! Repair cuts the tail on a lossy link, and costs next to nothing on a clean one.

use std::time::Duration;

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::report::Report;
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Generator, Kind, Workload};

use crate::end::Stack;
use crate::net::{Ask, Meddle, Net, ms, percentile, secs};

fn rush_hour(link: LinkSpec, change: impl Fn(Workload) -> Workload) -> Report {
    Simulation::new(change(Workload::generated(Generator::new(Kind::RushHour, 100, secs(40), 1))), link).run()
}

#[test]
fn small_requests_take_under_two_round_trips_at_p99_with_or_without_priorities() {
    for change in [std::convert::identity, Workload::without_priority] {
        let json: serde_json::Value =
            serde_json::from_str(&rush_hour(LinkSpec::city(), change).to_json()).unwrap();
        assert_eq!([&json["failed"], &json["wrong"], &json["unfinished"]], [0, 0, 0]);
        let p99 = json["interactive_ms"]["p99"].as_f64().unwrap();
        assert!(p99 < 240.0, "{p99}");
    }
}

#[test]
fn repair_is_under_half_a_percent_of_a_clean_link() {
    let report = rush_hour(LinkSpec::clean(), std::convert::identity);
    let repair = report.counters["repair_bytes_up"] + report.counters["repair_bytes_down"];
    assert!(200 * repair < report.link_bytes.up + report.link_bytes.down, "{repair}");
}

#[test]
fn the_standard_setting_repairs_nothing_but_credit() {
    let without = |mut config: Config| {
        config.repair = false;
        Stack::Larkwire(config)
    };
    let mut net = Net::new(LinkSpec::city());
    // So wide that it grants no more, on the connection or on a stream.
    let mut client = Config::client();
    client.connection_window = 64 << 20;
    client.unread_stream_window = client.stream_window;
    net.add(without(client), without(Config::server()));
    for _ in 0..20 {
        net.ask(0, Ask::RIDE);
        net.time(Ask::download(500_000));
    }
    assert_eq!((net.client().stats().repair_bytes, net.server().stats().repair_bytes), (0, 0));
}

/// The 99th percentile of rides from `client` when only the downlink loses packets.
fn downlink_p99(client: Stack, server: Stack) -> Duration {
    let mut net = Net::new(LinkSpec::clean());
    net.add(client, server);
    let mut count = 0u32;
    net.meddler = Some(Box::new(move |direction, _, _| {
        count += u32::from(direction == Direction::Down);
        if direction == Direction::Down && count % 23 > 20 { Meddle::Drop } else { Meddle::Pass }
    }));
    for _ in 0..50 {
        net.time(Ask::RIDE);
    }
    percentile((0..500).map(|_| net.time(Ask::RIDE)), 0.99)
}

#[test]
fn a_stock_client_gains_from_the_edges_copies() {
    let (ours, stock) = (
        downlink_p99(Stack::Stock, Stack::Larkwire(Config::server())),
        downlink_p99(Stack::Stock, Stack::Stock),
    );
    assert!(ours < ms(200) && stock > 2 * ours, "{ours:?} against {stock:?}");
}

#[test]
fn parity_saves_a_burst_its_last_round_trip() {
    let median = |repair| {
        let mut client = Config::client();
        client.repair = repair;
        let mut net = Net::new(LinkSpec::city());
        net.add(Stack::Larkwire(client), Stack::Larkwire(Config::server()));
        let bursts = (0..60).map(|_| {
            net.run(secs(1));
            net.time(Ask::download(440_000))
        });
        percentile(bursts, 0.5)
    };
    let (with, without) = (median(true), median(false));
    println!("a 440 kB burst: {with:.0?} with parity, {without:.0?} without");
    assert!(with + ms(80) < without);
}

//! Links whose rate swings and stalls, and links that are very fast. `--nocapture` shows the figures.

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec, Radio, RateChange, Rates};
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Generator, Kind, Workload};

use crate::end::Stack;
use crate::net::{Ask, Net, ms, percentile, secs};

/// `city`, with one direction all but stopped from 10 s to 14 s.
fn stalling(direction: Direction) -> LinkSpec {
    let usual = LinkSpec::city().rates;
    let rates = match direction {
        Direction::Up => Rates { up_kbit: 1, ..usual },
        Direction::Down => Rates { down_kbit: 1, ..usual },
    };
    let rate_changes = vec![RateChange { at: secs(10), rates }, RateChange { at: secs(14), rates: usual }];
    LinkSpec { rate_changes, queue_bytes: Some(1_000_000), ..LinkSpec::city() }
}

#[test]
fn waits_stay_near_what_a_radio_itself_imposes() {
    let radios = [Radio::Steady, Radio::Walking, Radio::Driving, Radio::Highway, Radio::Subway];
    let (mut interactive, mut tiles) = (1.0, 1.0);
    for (seed, radio) in (1..).zip(radios) {
        let workload = Workload::generated(Generator::new(Kind::RushHour, 40, secs(40), seed));
        let report = Simulation::new(workload, LinkSpec { seed, ..LinkSpec::city() }.over(radio)).run();
        let floor = report.floor.unwrap();
        let over =
            [report.interactive_ms.p99 / floor.interactive_ms.p99, report.tile_ms.p99 / floor.tile_ms.p99];
        println!("{radio:?}: p99 over the floor, interactive and tiles: {over:.2?}");
        assert_eq!(report.wrong + report.unfinished, 0);
        (interactive, tiles) = (interactive * over[0].powf(0.2), tiles * over[1].powf(0.2));
    }
    assert!(interactive < 1.5 && tiles < 1.8, "{interactive:.2} and {tiles:.2}");
}

#[test]
fn a_stalled_uplink_is_not_filled_with_copies_or_tile_requests() {
    let mut net = Net::with_phone(stalling(Direction::Up));
    let start = net.now;
    while net.now - start < secs(11) {
        net.ask(0, Ask::RIDE);
        net.run(ms(500));
    }
    let before = net.links[Direction::Up as usize].stats().bytes;
    (0..40).for_each(|_| _ = net.ask(0, Ask { up: 100, urgency: Some(5), ..Ask::download(8_000) }));
    for _ in 0..5 {
        net.ask(0, Ask::RIDE);
        net.run(ms(500));
    }
    let queued = net.links[Direction::Up as usize].stats().bytes - before;
    assert!(queued < 5 * 2 * (Ask::RIDE.up + 100) + 1_000, "{queued}");
    net.run(secs(3));
    assert!(net.flows[0].exchanges.iter().all(|exchange| exchange.wait.is_some()));
}

#[test]
fn a_crawling_uplink_is_not_filled_with_copies() {
    let rates = Rates { up_kbit: 16, ..LinkSpec::city().rates };
    let link = LinkSpec { rates, queue_bytes: Some(1_000_000), ..LinkSpec::city() };
    let mut waits = Vec::new();
    for seed in 1..=5 {
        let mut net = Net::with_phone(LinkSpec { seed, ..link.clone() });
        net.time(Ask::RIDE);
        net.run(secs(10));
        for second in 0..60 {
            if second % 10 == 9 {
                (0..20).for_each(|_| _ = net.ask(0, Ask { urgency: Some(5), ..Ask::download(1_000) }));
                net.run(ms(200));
            }
            net.ask(0, Ask::RIDE);
            net.run(secs(1));
        }
        net.run(secs(30));
        waits.extend(net.flows[0].waits(|ask| ask.urgency.is_none()));
    }
    let p95 = percentile(waits, 0.95);
    println!("rides on an uplink of 2 kB/s: p95 {p95:.0?}");
    assert!(p95 < ms(900), "{p95:?}");
}

#[test]
fn a_run_of_losses_is_not_taken_for_a_stall() {
    let workload = Workload::generated(Generator::new(Kind::RushHour, 200, secs(40), 1));
    let p999 = Simulation::new(workload, LinkSpec::city()).run().interactive_ms.p999;
    println!("interactive p99.9 on `city`: {p999:.0} ms");
    assert!(p999 < 380.0, "{p999}");
}

#[test]
fn under_lasting_overload_only_the_longest_messages_are_late() {
    let rates = Rates { down_kbit: 400, ..LinkSpec::clean().rates };
    let mut net = Net::with_phone(LinkSpec { rates, ..LinkSpec::clean() });
    for _ in 0..20 {
        for down in [2_000, 2_000, 2_000, 2_000, 2_000, 2_000, 30_000, 30_000, 30_000] {
            net.ask(0, Ask { urgency: Some(5), ..Ask::download(down) });
        }
        net.run(secs(1));
    }
    net.run(secs(40));
    assert!(net.flows[0].exchanges.iter().all(|exchange| exchange.wait.is_some()));
    let worst = percentile(net.flows[0].waits(|ask| ask.down == 2_000), 1.0);
    assert!(worst < secs(8), "{worst:?}");
}

#[test]
fn a_download_sends_little_into_a_stall_and_goes_on_at_its_old_rate() {
    let mut net = Net::with_phone(stalling(Direction::Down));
    net.ask(0, Ask::download(1 << 40));
    net.run(secs(10));
    let before = net.links[Direction::Down as usize].stats().bytes;
    net.run(secs(4));
    let queued = net.links[Direction::Down as usize].stats().bytes - before;
    net.run(secs(1));
    let resumed = net.links[Direction::Down as usize].stats().bytes - before - queued;
    assert!(queued < 200_000 && resumed > 750_000, "{queued} bytes queued, then {resumed} in a second");
}

#[test]
fn reordering_is_not_taken_for_loss() {
    let copied = |reorder| {
        let workload = Workload::generated(Generator::new(Kind::RushHour, 20, secs(40), 1));
        Simulation::new(workload, LinkSpec { reorder, ..LinkSpec::clean() }).run().counters["repair_bytes_up"]
    };
    let (in_order, reordered) = (copied(0.0), copied(0.01));
    assert!(reordered < 3 * in_order, "{reordered} bytes of copies against {in_order}");
}

#[test]
fn one_transfer_fills_300_mbit_at_100_ms_each_way() {
    let rates = Rates { up_kbit: 300_000, down_kbit: 300_000 };
    let mut server = Config::server();
    (server.receive_limit, server.send_buffer) = (32 << 20, 16 << 20);
    for ask in [Ask::download(1 << 40), Ask::upload(1 << 40)] {
        let mut net = Net::new(LinkSpec { rtt: ms(100), rates, ..LinkSpec::clean() });
        net.add(Stack::Larkwire(Config::client()), Stack::Larkwire(server.clone()));
        net.ask(0, ask);
        net.run(secs(2));
        let mbit = net.rates(secs(4))[0] * 8e-6;
        println!("{mbit:.0} Mbit/s after 2 s");
        assert!(mbit > 250.0, "{mbit:.0}");
    }
}

#[test]
fn rides_need_no_retransmission_among_200_small_requests_at_300_ms() {
    let rates = Rates { up_kbit: 4_000, down_kbit: 12_000 };
    let link = LinkSpec { rtt: ms(300), loss: 0.05, rates, ..LinkSpec::clean() };
    let report =
        Simulation::new(Workload::generated(Generator::new(Kind::Surges, 4, secs(20), 1)), link).run();
    let (rides, rest) = (report.ride_ms.p99, report.other_ms.p99);
    assert!(rides < 600.0 && rest < 750.0, "{rides} and {rest}");
}

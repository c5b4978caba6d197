//! What arrived during a fault, or while the app had little to send, is not taken for the link's rate.

use std::time::Duration;

use bytes::Bytes;
use larkwire_h3::quic::Dir;
use larkwire_lab::link::{Direction, LinkSpec, Outage, RateChange, Rates};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::net::{Ask, Meddle, Net, ms, percentile, secs};

const FAULT_AT: Duration = secs(4);

/// An endless upload at 4 Mbit/s and 5% loss, up to the moment of its fault.
fn uploading(seed: u64, outages: Vec<Outage>) -> Net {
    let rates = Rates { up_kbit: 4_000, ..LinkSpec::city().rates };
    let mut net = Net::with_phone(LinkSpec { seed, rates, loss: 0.05, outages, ..LinkSpec::city() });
    net.ask(0, Ask::upload(1 << 40));
    net.run(FAULT_AT);
    net
}

/// How long it takes to deliver what the link carries in 0.3 s.
fn recovery(net: &mut Net) -> Duration {
    let (start, before) = (net.now, net.flows[0].delivered);
    while net.flows[0].delivered - before < 150_000 && net.now - start < secs(30) {
        net.run(ms(20));
    }
    net.now - start
}

fn assert_all_within(limit: Duration, times: impl Iterator<Item = Duration>) {
    let mut times: Vec<_> = times.collect();
    times.sort();
    let slowest = &times[times.len() - 12..];
    println!("median {:?}, slowest {slowest:?}", times[times.len() / 2]);
    assert!(slowest.iter().all(|time| *time <= limit), "{slowest:?}");
}

#[test]
fn an_upload_flows_again_soon_after_a_flickering_signal_and_an_outage() {
    let flicker = (1..=15).map(|gap| Outage { at: FAULT_AT - ms(20) * gap, length: ms(8) }).rev();
    let times = (1..=200).map(|seed| {
        let outage = Outage { at: FAULT_AT, length: ms(500 + seed % 4 * 500) };
        let mut net = uploading(seed, flicker.clone().chain([outage]).collect());
        net.run(outage.length);
        recovery(&mut net)
    });
    assert_all_within(ms(1_500), times);
}

#[test]
fn an_upload_flows_again_soon_after_a_fall_of_the_mtu() {
    let times = (1..=300).map(|seed| {
        let mut net = uploading(seed, Vec::new());
        net.meddler =
            Some(Box::new(|_, datagram, _| if datagram.len() > 1_252 { Meddle::Drop } else { Meddle::Pass }));
        recovery(&mut net)
    });
    assert_all_within(ms(1_500), times);
}

/// The worst median wait of any 3 s, on a clean link that begins to lose a fifth of what comes down.
fn wait_once_losses_begin(seed: u64, bytes: u64, gap_ms: u64) -> Duration {
    let mut net = Net::with_phone(LinkSpec { seed, ..LinkSpec::clean() });
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let load = |net: &mut Net, seconds: u64| {
        for number in 0..seconds * 1000 / gap_ms {
            net.ask(0, Ask { urgency: Some(if number % 4 == 0 { 1 } else { 5 }), ..Ask::download(bytes) });
            net.run(ms(gap_ms));
        }
    };
    load(&mut net, 3);
    net.meddler = Some(Box::new(move |direction, _, _| {
        if direction == Direction::Down && rng.random_bool(0.2) { Meddle::Drop } else { Meddle::Pass }
    }));
    load(&mut net, 15);
    net.run(secs(2));
    let waits: Vec<_> = net.flows[0].waits(|_| true).collect();
    let median = |waits: &[Duration]| percentile(waits.iter().copied(), 0.5);
    waits.chunks(3000 / gap_ms as usize).map(median).max().unwrap().min(secs(30))
}

#[test]
fn a_light_load_is_not_slowed_when_a_clean_link_begins_to_lose_packets() {
    for (bytes, gap_ms) in [(200, 16), (5_000, 100)] {
        assert_all_within(ms(600), (1..=60).map(|seed| wait_once_losses_begin(seed, bytes, gap_ms)));
    }
}

#[test]
fn no_rarer_run_of_losses_slows_a_light_load() {
    for seed in 61..=1000 {
        let wait = wait_once_losses_begin(seed, 5_000, 100);
        assert!(wait <= ms(600), "{wait:?} with seed {seed}");
    }
}

#[test]
fn a_stall_during_one_small_response_does_not_slow_a_later_burst() {
    let tile = |bytes| Ask { urgency: Some(5), ..Ask::download(bytes) };
    let burst = |net: &mut Net| {
        let tiles: Vec<_> = (0..40).map(|_| net.ask(0, tile(10_000))).collect();
        percentile(tiles.into_iter().map(|tile| net.finish(tile)), 1.0)
    };
    for (rtt, stall) in [(120, 400), (300, 2_000), (700, 2_000)] {
        let usual = LinkSpec::clean().rates;
        let rate_changes = vec![
            RateChange { at: secs(15), rates: Rates { down_kbit: 1, ..usual } },
            RateChange { at: secs(15) + ms(rtt / 2 + stall), rates: usual },
        ];
        let (rtt, queue_bytes) = (ms(rtt), Some(1_000_000));
        let mut net = Net::with_phone(LinkSpec { rtt, rate_changes, queue_bytes, ..LinkSpec::clean() });
        let start = net.now;
        let before = [(); 3].map(|()| burst(&mut net))[2];
        net.run(start + secs(15) - net.now);
        assert!(net.time(tile(5_000)) > ms(stall));
        net.run(secs(20));
        let after = burst(&mut net);
        println!("{rtt:?}: {before:.2?} before, {after:.2?} after");
        assert!(after < before * 3 / 2, "{rtt:?}: {before:?} before, {after:?} after");
    }
}

#[test]
fn what_the_edge_sends_to_a_quiet_phone_in_an_outage_arrives_soon_after_it() {
    for (quiet, length) in [(1, 8), (23, 8), (9, 15), (1, 36)] {
        let times = (0..40).map(|step| {
            let outage = Outage { at: secs(2 + quiet), length: secs(length) + ms(97) * step };
            let mut net = Net::with_phone(LinkSpec { outages: vec![outage], ..LinkSpec::clean() });
            let start = net.now;
            net.time(Ask::RIDE);
            net.run(start + outage.at + ms(10) - net.now);
            let (server, back) = (net.server(), start + outage.at + outage.length);
            let events = server.open(Dir::Uni).unwrap();
            server.write(events, &mut &mut [Bytes::from_static(b"an event")][..]).unwrap();
            net.run(back - net.now);
            while net.client().accept(Dir::Uni).is_none() {
                net.run(ms(10));
            }
            net.now - back
        });
        assert_all_within(ms(1_500), times);
    }
}

/// The longest that 650 kB of a download take, just after its link has gone from 150 kB/s to 1,000.
fn wait_once_a_crawl_ends(queue: Duration) -> Duration {
    let waits = (10..30).map(|end| {
        let fast = LinkSpec::clean().rates;
        let rates = Rates { down_kbit: 1_200, ..fast };
        let rate_changes = vec![RateChange { at: secs(end), rates: fast }];
        let mut net = Net::with_phone(LinkSpec { rates, rate_changes, queue, ..LinkSpec::clean() });
        net.ask(0, Ask::download(1 << 40));
        net.run(secs(end));
        let start = net.now;
        let before = net.flows[0].delivered;
        while net.flows[0].delivered - before < 650_000 && net.now - start < secs(30) {
            net.run(ms(20));
        }
        net.now - start
    });
    dbg!(waits.max().unwrap())
}

#[test]
#[should_panic(expected = "known bug F1392")]
fn a_link_with_a_short_buffer_is_soon_used_in_full_once_it_stops_crawling() {
    assert!(wait_once_a_crawl_ends(LinkSpec::clean().queue) < secs(2));
    let wait = wait_once_a_crawl_ends(ms(20));
    assert!(wait < secs(2), "known bug F1392: {wait:?}");
}

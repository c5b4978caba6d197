//! What the edge does for a client that is noq as it comes.

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::end::Stack;
use crate::net::{Ask, Meddle, Net, address, ms, percentile, secs};

/// Its headers are not compressed.
const RIDE: Ask = Ask { up: 1100, ..Ask::RIDE };

fn stock_phone(link: LinkSpec, repair: bool) -> Net {
    let (mut net, mut server) = (Net::new(link), Config::server());
    server.repair = repair;
    net.add(Stack::Stock, Stack::Larkwire(server));
    net
}

fn packets(net: &Net) -> [u64; 2] {
    net.links.each_ref().map(|link| link.stats().packets)
}

#[test]
fn a_lost_request_is_sent_again_before_its_timeout() {
    let p99 = |repair| {
        let mut net = stock_phone(LinkSpec::clean(), repair);
        let mut count = 0u32;
        // Runs of three, which take a lone request and both of its probes.
        net.meddler = Some(Box::new(move |direction, _, _| {
            count += u32::from(direction == Direction::Up);
            if direction == Direction::Up && count % 41 > 37 { Meddle::Drop } else { Meddle::Pass }
        }));
        let rides = (0..1050).map(|n| {
            net.run(ms(n * 37 % 1000));
            net.time(RIDE)
        });
        percentile(rides.collect::<Vec<_>>().split_off(50), 0.99)
    };
    let (with, without) = (p99(true), p99(false));
    println!("p99 of a stock client's lone requests: {with:.0?} with help, {without:.0?} without");
    assert!(with < ms(450) && without > ms(600));
}

#[test]
fn pings_stop_soon_after_the_last_request() {
    let mut net = stock_phone(LinkSpec::city(), true);
    for _ in 0..100 {
        net.time(RIDE);
    }
    let [_, answered] = packets(&net);
    net.run(secs(10));
    let quiet = packets(&net);
    assert!(quiet[1] - answered < 150, "{answered} and then {quiet:?}");
    net.run(secs(15));
    assert_eq!(packets(&net), quiet);
    // Only a busy client earns a steady beat.
    (0..60)
        .map(|_| net.ask(0, Ask::RIDE))
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|ride| _ = net.finish(ride));
    let [_, answered] = packets(&net);
    net.run(secs(10));
    let quiet = packets(&net);
    assert!((40..150).contains(&(quiet[1] - answered)), "{answered} and then {quiet:?}");
    net.run(secs(15));
    assert_eq!(packets(&net), quiet);
}

#[test]
fn help_adds_under_five_packets_to_a_request_that_comes_each_second() {
    for link in [LinkSpec::city(), LinkSpec::fading(), LinkSpec::clean()] {
        let [with, without] = [true, false].map(|repair| {
            let mut net = stock_phone(link.clone(), repair);
            for _ in 0..1000 {
                net.ask(0, RIDE);
                net.run(secs(1));
            }
            packets(&net).iter().sum::<u64>()
        });
        assert!(with < without + 5000, "{with} against {without}");
    }
}

#[test]
fn a_link_that_loses_nothing_gets_no_pings() {
    let mut net = stock_phone(LinkSpec::clean(), true);
    for _ in 0..100 {
        net.time(RIDE);
    }
    net.run(secs(1));
    let before = packets(&net);
    net.run(secs(10));
    assert_eq!(packets(&net), before);
}

#[test]
fn requests_that_fill_the_uplink_do_not_slow_their_responses() {
    let p99 = |up| {
        let waits = (1..=20).flat_map(|seed| {
            let mut net = Net::new(LinkSpec { seed, ..LinkSpec::clean() });
            net.add(Stack::Unpaced, Stack::Larkwire(Config::server()));
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            for _ in 0..20 {
                net.run(ms(rng.random_range(200..3000)));
                for _ in 0..rng.random_range(20..60) {
                    net.ask(0, Ask { up, ..Ask::download(1000 << rng.random_range(0..5)) });
                }
            }
            net.run(secs(10));
            net.flows[0].waits(|_| true).collect::<Vec<_>>()
        });
        percentile(waits, 0.99)
    };
    let (large, small) = (p99(1100), p99(50));
    println!("p99 of tiles: {large:.0?} with large requests, {small:.0?} with small ones");
    // The uplink takes this long to carry 60 large requests.
    assert!(large < small + ms(352));
}

#[test]
fn a_new_address_gets_acknowledgements_before_it_is_validated() {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.time(Ask::RIDE);
    net.run(secs(1));
    net.flows[0].address = address(2, 40_000);
    // A PATH_RESPONSE comes in a padded datagram.
    net.meddler =
        Some(Box::new(|direction, datagram, _| match direction == Direction::Up && datagram.len() >= 1200 {
            true => Meddle::Drop,
            false => Meddle::Pass,
        }));
    // The response is more than the amplification limit lets through.
    let ride = net.ask(0, Ask { down: 5_000, ..Ask::RIDE });
    net.run(ms(200));
    assert_eq!((net.client().memory().unacked, net.flows[0].exchanges[ride].wait), (0, None));
    net.meddler = None;
    assert!(net.finish(ride) < secs(5));
}

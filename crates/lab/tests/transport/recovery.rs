//! Handshakes through loss, outages, and changes of address and keys, with repair on.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec, Outage};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::end::{End, Stack};
use crate::net::{Ask, Meddle, Net, address, ms, percentile, secs};

fn cold_start_p99(client: &Stack, server: &Stack) -> Duration {
    let waits = (1..=500).map(|seed| {
        let mut net = Net::new(LinkSpec { seed, ..LinkSpec::city() });
        net.add(client.clone(), server.clone());
        net.ask(0, Ask::RIDE);
        net.run(secs(20));
        net.flows[0].exchanges[0].wait.unwrap_or(secs(20))
    });
    percentile(waits, 0.99)
}

#[test]
fn a_cold_start_takes_under_half_as_long_as_a_stock_one_at_p99() {
    let (client, server) = (Stack::Larkwire(Config::client()), Stack::Larkwire(Config::server()));
    let (ours, stock) = (cold_start_p99(&client, &server), cold_start_p99(&Stack::Stock, &Stack::Stock));
    let (stock_client, stock_server) =
        (cold_start_p99(&Stack::Stock, &server), cold_start_p99(&client, &Stack::Stock));
    println!(
        "p99: ours {ours:.2?}, stock {stock:.2?}, stock client {stock_client:.2?}, stock server {stock_server:.2?}"
    );
    assert!(ours < stock / 2 && stock_client < stock && stock_server < stock);
}

#[test]
fn handshakes_survive_heavy_loss_and_long_delays() {
    for seed in 1..=3000 {
        let mut net = Net::with_phone(LinkSpec { seed, ..LinkSpec::clean() });
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (loss, late) = (rng.random_range(0.0..0.5), rng.random_range(1..3000));
        net.meddler = Some(Box::new(move |_, _, _| match rng.random::<f64>() {
            draw if draw < loss => Meddle::Drop,
            draw if draw < loss + 0.3 => Meddle::Hold(ms(rng.random_range(0..late))),
            _ => Meddle::Pass,
        }));
        net.time(Ask::RIDE);
    }
}

#[test]
fn a_handshake_outlasts_a_run_of_18_lost_hellos_within_10_s() {
    let (mut net, mut hellos) = (Net::with_phone(LinkSpec::clean()), 0);
    net.meddler = Some(Box::new(move |direction, _, _| {
        hellos += u32::from(direction == Direction::Up);
        if hellos <= 18 { Meddle::Drop } else { Meddle::Pass }
    }));
    assert!(net.time(Ask::RIDE) < secs(10));
}

#[test]
fn replays_keep_to_the_amplification_limit() {
    let mut net = Net::with_phone(LinkSpec::clean());
    let bytes = Rc::new([Cell::new(0), Cell::new(0)]);
    let seen = bytes.clone();
    // Only the first datagram arrives, as if its source address were forged.
    net.meddler = Some(Box::new(move |direction, datagram, _| {
        let count = &seen[direction as usize];
        if direction == Direction::Up && count.get() > 0 {
            return Meddle::Drop;
        }
        count.set(count.get() + datagram.len());
        if direction == Direction::Up { Meddle::Pass } else { Meddle::Drop }
    }));
    net.run(secs(30));
    assert!(net.server().stats().repair_bytes > 0);
    assert!(bytes[1].get() <= 3 * bytes[0].get(), "{bytes:?}");
}

#[test]
fn dialling_a_dead_edge_sends_little() {
    let mut net = Net::with_phone(LinkSpec { loss: 1.0, ..LinkSpec::clean() });
    net.run(secs(10));
    let packets = net.links[Direction::Up as usize].stats().packets;
    assert!(packets <= 20, "{packets}");
}

#[test]
fn a_handshake_that_fails_is_closed_with_a_few_packets() {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.flows[0].client = End::new(Stack::Larkwire(Config::client()), 7);
    net.flows[0].client.dial(net.now, address(1, 443), Some("other.example"));
    net.run(secs(10));
    assert!(net.flows[0].error.is_some());
    assert!(net.links[Direction::Up as usize].stats().packets < 10);
}

#[test]
fn requests_flow_within_a_second_and_a_half_of_an_outage() {
    let mut waits = Vec::new();
    for (seed, seconds) in (1..).zip([1, 2, 3, 5, 9, 17, 28, 40].repeat(6)) {
        let outage = Outage { at: secs(5), length: secs(seconds) + ms(seed * 37) };
        let mut net = Net::with_phone(LinkSpec { seed, outages: vec![outage], ..LinkSpec::city() });
        // Both windows are full when the link goes, and requests pile up while it is gone.
        let transfers = [net.ask(0, Ask::download(8_000_000)), net.ask(0, Ask::upload(1_500_000))];
        net.run(outage.at + ms(500));
        let caught: Vec<_> = (0..60).map(|_| net.ask(0, Ask::RIDE)).collect();
        net.run(outage.length - ms(500));
        waits.push(net.time(Ask::RIDE));
        for exchange in transfers.into_iter().chain(caught) {
            net.finish(exchange);
        }
    }
    println!(
        "first answer after an outage: p50 {:.0?}, worst {:.2?}",
        percentile(waits.clone(), 0.5),
        percentile(waits.clone(), 1.0)
    );
    assert!(percentile(waits.clone(), 1.0) < ms(1500), "{waits:.2?}");
}

#[test]
#[should_panic(expected = "known bug F1284")]
fn a_stock_client_that_only_waits_is_served_as_soon_after_an_outage() {
    let delays = [2, 3, 5, 7, 9].map(|seconds| {
        let outage = Outage { at: secs(1), length: secs(seconds) };
        let [calm, cut] = [vec![], vec![outage]].map(|outages| {
            let mut net = Net::new(LinkSpec { outages, ..LinkSpec::clean() });
            net.add(Stack::Stock, Stack::Larkwire(Config::server()));
            net.time(Ask::download(2_000_000))
        });
        cut.saturating_sub(calm + outage.length)
    });
    assert!(delays.iter().all(|delay| *delay < ms(1500)), "known bug F1284: {delays:.2?}");
}

/// With the doubling of RFC 9002 section 6.2.1, the second half of a silence has one round of probes at most.
#[test]
#[should_panic(expected = "known bug F1282")]
fn probes_back_off_between_two_larkwire_ends() {
    let outage = Outage { at: secs(1), length: secs(40) };
    let mut net = Net::with_phone(LinkSpec { outages: vec![outage], ..LinkSpec::clean() });
    net.ask(0, Ask::download(8_000_000));
    let sent = [21, 19].map(|seconds| {
        net.run(secs(seconds));
        net.links[Direction::Down as usize].stats().packets
    });
    assert!(sent[1] - sent[0] <= 2, "known bug F1282: {sent:?}");
}

#[test]
fn an_idle_connection_is_silent() {
    let mut net = Net::with_phone(LinkSpec::city());
    net.time(Ask::download(500_000));
    net.run(secs(10));
    let sent = net.links.each_ref().map(|link| link.stats().packets);
    net.run(secs(200));
    assert_eq!(net.links.each_ref().map(|link| link.stats().packets), sent);
    assert!(net.time(Ask::RIDE) < ms(500));
}

/// Runs tiles and rides on `city`, calling `disturb` every 700 ms. Every byte is checked on the way.
fn everything_arrives(mut disturb: impl FnMut(&mut Net, u16)) {
    for seed in 1..=10 {
        let mut net = Net::with_phone(LinkSpec { seed, ..LinkSpec::city() });
        net.time(Ask::RIDE);
        for round in 0..30 {
            for _ in 0..if round % 2 == 0 { 50 } else { 0 } {
                net.ask(0, Ask::download(12_000));
            }
            net.run(ms(round as u64 * 20));
            net.ask(0, Ask::RIDE);
            net.run(ms(5));
            disturb(&mut net, round);
            net.run(ms(700));
        }
        net.run(secs(20));
        let unanswered =
            net.flows[0].exchanges.iter().filter(|exchange| exchange.runs != 1 || exchange.wait.is_none());
        assert_eq!(unanswered.count(), 0, "seed {seed}: {:?}", net.flows[0].error);
        assert_eq!((net.client().memory().unacked, net.server().memory().unacked), (0, 0));
        assert!(net.client().stats().repair_bytes > 0 && net.server().stats().repair_bytes > 0);
    }
}

#[test]
fn repair_carries_on_through_key_updates() {
    everything_arrives(|net, round| {
        if round % 2 == 0 { net.client() } else { net.server() }.update_keys();
    });
}

#[test]
fn repair_carries_on_through_nat_rebinding() {
    everything_arrives(|net, round| net.flows[0].address = address(2, 40_000 + round / 3));
}

#[test]
fn repair_carries_on_through_a_change_of_network() {
    everything_arrives(|net, round| {
        if round % 3 == 0 {
            net.flows[0].address = address(10 + round as u8, 50_000);
            let now = net.now;
            net.client().network_changed(now);
        }
    });
}

#[test]
fn a_new_address_is_challenged_until_it_answers() {
    for client in [Stack::Larkwire(Config::client()), Stack::Stock] {
        let mut net = Net::new(LinkSpec::clean());
        net.add(client, Stack::Larkwire(Config::server()));
        net.time(Ask::RIDE);
        net.flows[0].address = address(2, 40_000);
        net.meddler = Some(Box::new(
            |direction, _, _| if direction == Direction::Down { Meddle::Drop } else { Meddle::Pass },
        ));
        let ride = net.ask(0, Ask::RIDE);
        net.run(secs(3));
        net.meddler = None;
        assert!(net.finish(ride) < secs(15));
    }
}

/// Makes a small request from a new address, and loses the first `losses` PATH_RESPONSE frames. Returns the wait,
/// and how many probes were padded.
fn ask_from_a_new_address(mut losses: u32) -> (Duration, u32) {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.time(Ask::RIDE);
    net.run(secs(3));
    net.flows[0].address = address(9, 40_000);
    let padded = Rc::new(Cell::new(0));
    let count = padded.clone();
    net.meddler = Some(Box::new(move |direction, datagram, _| {
        match (direction, datagram.len()) {
            (Direction::Up, 1200) if losses > 0 => {
                losses -= 1;
                return Meddle::Drop;
            }
            (Direction::Up, 400..1200) => count.set(count.get() + 1),
            _ => {}
        }
        Meddle::Pass
    }));
    let wait = net.time(Ask::download(50));
    net.run(secs(3));
    (wait, padded.get())
}

#[test]
fn a_lost_path_response_is_asked_for_again_without_a_restart() {
    let (wait, padded) = ask_from_a_new_address(1);
    // Validation would start again only after a second.
    assert!(wait < secs(1) && padded <= 4, "{wait:?}, {padded} padded");
}

#[test]
fn a_new_address_costs_no_padded_probe_if_nothing_is_lost() {
    assert_eq!(ask_from_a_new_address(0).1, 0);
}

#[test]
fn a_paused_edge_wakes_to_many_timeouts_at_once() {
    for seed in 1..=1500 {
        let mut net = Net::with_phone(LinkSpec { seed, loss: 0.4, ..LinkSpec::city() });
        let ride = net.ask(0, Ask::RIDE);
        for pause in [2, 4, 14] {
            net.run(ms(150 + seed % 300));
            net.now += secs(pause);
        }
        net.finish(ride);
    }
}

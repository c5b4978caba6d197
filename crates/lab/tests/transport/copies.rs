//! A copy may arrive first, twice, after a reset, or after the table has wrapped. None of that may show.
//!
//! The harness checks every byte, and counts how often each request ran and was answered.

use std::cell::RefCell;
use std::rc::Rc;

use larkwire_h3::quic::StreamRange;
use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::{Generator, Kind, Workload};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::net::{Ask, Meddle, Net, ms, secs};

/// A connection that has seen enough loss to send copies, on a link that now loses only what it is told to.
fn wary() -> Net {
    let mut net = Net::with_phone(LinkSpec::clean());
    let mut count = 0u32;
    net.meddler = Some(Box::new(move |_, _, _| {
        count += 1;
        if count % 17 > 14 { Meddle::Drop } else { Meddle::Pass }
    }));
    for _ in 0..30 {
        net.time(Ask::RIDE);
    }
    net.meddler = None;
    net.run(secs(2));
    net
}

/// Lets `choose` decide the fate of each datagram with stream data, given how many such went before in its
/// direction. Returns the pieces that each direction has carried.
fn meddle(net: &mut Net, choose: fn(usize) -> Meddle) -> Rc<RefCell<[Vec<StreamRange>; 2]>> {
    net.client().record_sent(true);
    net.server().record_sent(true);
    let carried = Rc::new(RefCell::new([Vec::new(), Vec::new()]));
    let seen = carried.clone();
    net.meddler = Some(Box::new(move |direction, _, sender| {
        let (pieces, seen) = (sender.unwrap().take_sent(), &mut seen.borrow_mut()[direction as usize]);
        let fate = if pieces.is_empty() { Meddle::Pass } else { choose(seen.len()) };
        seen.extend(pieces);
        fate
    }));
    carried
}

fn ran_once(net: &mut Net) {
    net.run(secs(10));
    assert!(net.flows[0].error.is_none());
    assert!(net.flows[0].exchanges.iter().all(|exchange| exchange.runs == 1 && exchange.wait.is_some()));
}

#[test]
fn a_links_first_run_of_losses_costs_a_small_message_no_probe_timeout() {
    let time = |choose: fn(usize) -> Meddle| {
        let mut net = Net::with_phone(LinkSpec::clean());
        net.time(Ask::download(200_000));
        net.time(Ask::upload(200_000));
        net.run(secs(5));
        let carried = meddle(&mut net, choose);
        let wait = net.time(Ask::RIDE);
        ran_once(&mut net);
        (wait, carried.borrow().each_ref().map(Vec::len))
    };
    let (clean, pieces) = time(|_| Meddle::Pass);
    assert_eq!(pieces, [1, 1]);
    // Each way then waits for one overdue acknowledgement, or for one and a half.
    let (short, _) = time(|n| if n < 4 { Meddle::Drop } else { Meddle::Pass });
    let (long, _) = time(|n| if n < 8 { Meddle::Drop } else { Meddle::Pass });
    assert!(short < clean + 2 * ms(220) && long < clean + 3 * ms(220), "{clean:?} {short:?} {long:?}");
}

#[test]
fn a_copy_may_arrive_before_its_original() {
    let mut net = wary();
    meddle(&mut net, |n| if n == 0 { Meddle::Hold(secs(1)) } else { Meddle::Pass });
    assert!(net.time(Ask::RIDE) < ms(170));
    ran_once(&mut net);
}

#[test]
fn copies_may_arrive_long_after_their_stream_has_closed() {
    let mut net = wary();
    let carried =
        meddle(&mut net, |n| if (1..4).contains(&n) { Meddle::Hold(secs(3)) } else { Meddle::Pass });
    net.time(Ask::RIDE);
    assert!(carried.borrow().iter().all(|pieces| pieces.len() > 2));
    net.time(Ask::RIDE);
    ran_once(&mut net);
}

#[test]
fn copies_stop_once_one_is_acknowledged() {
    let mut net = wary();
    let carried = meddle(&mut net, |_| Meddle::Pass);
    net.time(Ask::RIDE);
    let copies = carried.borrow()[Direction::Up as usize].len();
    net.run(secs(5));
    assert!((2..=8).contains(&copies) && carried.borrow()[Direction::Up as usize].len() == copies);
}

#[test]
fn no_copy_follows_a_reset_and_those_under_way_run_nothing() {
    let mut net = wary();
    let carried = meddle(&mut net, |_| Meddle::Hold(secs(1)));
    let ride = net.ask(0, Ask::RIDE);
    net.run(ms(20));
    let (stream, copies) = (net.flows[0].exchanges[ride].stream.unwrap(), carried.borrow()[0].len());
    net.client().reset(stream, 0u32.into());
    net.run(secs(5));
    assert!(copies > 1 && carried.borrow()[0].len() == copies);
    assert_eq!(net.flows[0].exchanges[ride].runs, 0);
    assert_eq!(net.client().memory().unacked, 0);
    net.meddler = None;
    net.time(Ask::RIDE);
}

#[test]
fn every_packet_may_arrive_twice() {
    let mut net = Net::with_phone(LinkSpec { duplicate: 1.0, reorder: 0.3, ..LinkSpec::city() });
    for _ in 0..20 {
        net.ask(0, Ask::download(450_000));
        net.ask(0, Ask::RIDE);
        net.run(secs(2));
    }
    ran_once(&mut net);
}

#[test]
fn stale_copies_never_corrupt_a_table_that_wraps_all_the_time() {
    // The Required Insert Count of a 256-byte table wraps every 16 inserts.
    let link = LinkSpec { duplicate: 0.2, reorder: 0.3, loss: 0.15, ..LinkSpec::city() };
    for table_bytes in [256, 512, 4096] {
        let workload = Workload::generated(Generator::new(Kind::RushHour, 8, secs(130), 1));
        let report = Simulation::new(workload, link.clone()).with_table(table_bytes, 100).run();
        let json: serde_json::Value = serde_json::from_str(&report.to_json()).unwrap();
        assert_eq!(
            [&json["failed"], &json["wrong"], &json["unfinished"]],
            [0, 0, 0],
            "{table_bytes}: {report}"
        );
        assert!(report.counters["repair_bytes_up"] > 0);
    }
}

#[test]
fn a_first_request_may_overtake_the_handshake_and_then_arrive_again() {
    for seed in 1..=400 {
        let mut net = Net::with_phone(LinkSpec { seed, duplicate: 0.3, reorder: 0.3, ..LinkSpec::city() });
        let wait = net.time(Ask::upload(1_500));
        assert!(wait < secs(10), "seed {seed}: {wait:?}");
    }
}

#[test]
fn a_first_request_is_answered_when_every_packet_comes_twice_in_any_order() {
    for seed in 1..=300 {
        let mut net = Net::with_phone(LinkSpec { seed, ..LinkSpec::clean() });
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        net.meddler =
            Some(Box::new(move |_, _, _| Meddle::Repeat([(); 2].map(|()| ms(rng.random_range(60..90))))));
        let wait = net.time(Ask::upload(1_500));
        assert!(wait < secs(10), "seed {seed}: {wait:?}");
    }
}

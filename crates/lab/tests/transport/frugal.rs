//! A small request takes few packets, in few sends, since each send wakes a phone's radio and an edge's core.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::sim::Simulation;
use larkwire_lab::workload::Workload;

use crate::end::Stack;
use crate::net::{Ask, Meddle, Net, ms, percentile, secs};

#[test]
fn with_no_loss_a_request_takes_one_packet_and_its_response_one_and_an_acknowledgement() {
    const REQUESTS: u64 = 1000;
    let line = |n| {
        let request = serde_json::json!({
            "phone": 0, "at_ms": 700 * n, "method": "PUT", "path": "/position", "headers": [["x-app", "rider"]],
            "request_bytes": 160, "response_bytes": 400, "class": "ride",
        });
        format!("{request}\n")
    };
    let workload = Workload::parse("rides", (0..REQUESTS).map(line).collect::<String>().as_bytes()).unwrap();
    let report = Simulation::new(workload, LinkSpec::clean()).run();
    assert_eq!((report.requests, report.failed, report.wrong, report.unfinished), (REQUESTS, 0, 0, 0));
    let [up, down] =
        ["packets_up", "packets_down"].map(|name| report.counters[name] as f64 / REQUESTS as f64);
    println!("{up:.2} packets up and {down:.2} down");
    assert!(up < 2.2 && down < 1.2);
}

/// Runs a ride every second. Returns their p99 wait, and at how many moments the phone sent a part of each.
fn rides(net: &mut Net, count: u32) -> (Duration, f64) {
    let sent = Rc::new(RefCell::new(false));
    let seen = sent.clone();
    net.client().record_sent(true);
    net.meddler = Some(Box::new(move |direction, _, sender| {
        *seen.borrow_mut() |= direction == Direction::Up && !sender.unwrap().take_sent().is_empty();
        Meddle::Pass
    }));
    let (first, mut sends) = (net.flows[0].exchanges.len(), 0);
    for _ in 0..count {
        net.ask(0, Ask::RIDE);
        for _ in 0..500 {
            net.run(ms(2));
            sends += u32::from(sent.take());
        }
    }
    net.run(secs(5));
    (percentile(net.flows[0].waits(|_| true).skip(first), 0.99), f64::from(sends) / f64::from(count))
}

fn accustomed_to(link: LinkSpec) -> Net {
    let mut net = Net::with_phone(link);
    net.time(Ask::RIDE);
    rides(&mut net, 100);
    net
}

#[test]
fn copies_leave_together_where_the_link_does_not_fade() {
    let (p99, sends) = rides(&mut accustomed_to(LinkSpec::city()), 3000);
    println!("city: p99 {p99:.0?}, {sends:.1} sends");
    assert!(p99 < ms(200) && sends < 2.5);
}

#[test]
fn fades_are_found_with_no_burst_to_show_them() {
    let (p99, sends) = rides(&mut accustomed_to(LinkSpec::fading()), 3000);
    println!("fading: p99 {p99:.0?}, {sends:.1} sends");
    assert!(p99 < ms(270) && sends > 4.0);
}

#[test]
fn a_stock_clients_answers_set_the_beat_of_its_pings() {
    let mut net = Net::new(LinkSpec::city());
    net.add(Stack::Stock, Stack::Larkwire(Config::server()));
    let (mut woken, mut timers) = (0, 0);
    for _ in 0..200 {
        // Only a busy client earns a steady beat.
        (0..20).for_each(|_| _ = net.ask(0, Ask::RIDE));
        net.time(Ask::RIDE);
        net.run(ms(500));
        for _ in 0..1000 {
            let (before, due) =
                (net.links[Direction::Down as usize].stats().packets, net.server().poll_timeout());
            net.run(ms(1));
            if net.links[Direction::Down as usize].stats().packets > before {
                woken += 1;
                timers += u32::from(due.is_some_and(|due| due <= net.now));
            }
        }
    }
    println!("{timers} of {woken} sends were on a timer");
    assert!(woken > 2000 && 2 * timers < woken);
}

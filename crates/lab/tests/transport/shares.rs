//! Every stream keeps a share of the link beside any number of newer, shorter or more urgent ones.

use std::time::Duration;

use larkwire_lab::link::LinkSpec;

use crate::net::{Ask, Net, ms, secs};

const ENDLESS: u64 = 1 << 40;
const KINDS: [fn(u64) -> Ask; 2] = [Ask::upload, Ask::download];

/// Keeps `count` exchanges like `ask` open for `length`.
fn keep_open(net: &mut Net, count: usize, ask: Ask, length: Duration) {
    let until = net.now + length;
    while net.now < until {
        let is_alike = |other: &Ask| (other.up, other.down, other.urgency) == (ask.up, ask.down, ask.urgency);
        let open = net.flows[0].waits(is_alike).filter(|wait| *wait == Duration::MAX).count();
        (open..count).for_each(|_| _ = net.ask(0, ask));
        net.run(ms(10));
    }
}

/// The share of all that is delivered during `work` that each of `exchanges` gets.
fn shares(net: &mut Net, exchanges: &[usize], work: impl FnOnce(&mut Net)) -> Vec<f64> {
    let read = |net: &Net| {
        let own = exchanges.iter().map(|&it| net.flows[0].exchanges[it].read.iter().sum::<u64>());
        (own.collect::<Vec<_>>(), net.flows[0].delivered)
    };
    let before = read(net);
    work(net);
    let (own, all) = read(net);
    own.iter().zip(before.0).map(|(now, then)| (now - then) as f64 / (all - before.1) as f64).collect()
}

#[test]
fn a_long_transfer_keeps_its_turns_among_newer_ones() {
    for (link, count, bytes) in
        [(LinkSpec::rural(), 6, 300_000), (LinkSpec::city(), 12, 2_000_000), (LinkSpec::rural(), 60, 8_000)]
    {
        for kind in KINDS {
            let mut net = Net::with_phone(link.clone());
            let long = net.ask(0, kind(ENDLESS));
            net.run(secs(20));
            keep_open(&mut net, count, kind(bytes), secs(10));
            for _ in 0..4 {
                let share = shares(&mut net, &[long], |net| keep_open(net, count, kind(bytes), secs(25)))[0];
                println!("{share:.3} beside {count} of {:?}", kind(bytes));
                assert!(share > 0.03, "{share:.3} beside {count} of {:?}", kind(bytes));
            }
        }
    }
}

#[test]
fn every_urgency_has_a_part_of_the_less_urgent_quarter() {
    for urgencies in [&[3, 3, 4, 4, 5][..], &[3, 3, 3, 5, 5, 5, 6], &[0, 0, 1, 2, 3, 4, 5, 6, 7]] {
        for kind in KINDS {
            let mut net = Net::with_phone(LinkSpec::city());
            let ask = |&urgency| net.ask(0, Ask { urgency: Some(urgency), ..kind(ENDLESS) });
            let all: Vec<_> = urgencies.iter().map(ask).collect();
            net.run(secs(10));
            let shares = shares(&mut net, &all, |net| net.run(secs(40)));
            let first = urgencies.iter().filter(|urgency| **urgency == urgencies[0]).count();
            let (urgent, fair) = (shares[..first].iter().sum::<f64>(), 0.25 / (all.len() - first) as f64);
            println!("{urgencies:?}: {shares:.3?}");
            assert!(urgent > 0.6 && shares.iter().all(|share| *share > fair / 2.0), "{shares:.3?}");
        }
    }
}

#[test]
fn a_flood_of_short_urgent_messages_leaves_the_rest_their_quarter() {
    for (count, bytes) in [(60, 8_000), (20, 30_000), (400, 1_000)] {
        for kind in KINDS {
            let (mut net, urgent) =
                (Net::with_phone(LinkSpec::city()), Ask { urgency: Some(2), ..kind(bytes) });
            let long = net.ask(0, kind(ENDLESS));
            keep_open(&mut net, count, urgent, secs(10));
            let small = [Ask::upload(300), Ask { urgency: Some(5), ..Ask::download(5_000) }];
            let small = small.map(|ask| net.ask(0, ask));
            let share = shares(&mut net, &[long], |net| keep_open(net, count, urgent, secs(20)))[0];
            let waits = small.map(|it| net.flows[0].exchanges[it].wait.unwrap_or(Duration::MAX));
            println!("{share:.3} and {waits:.1?} beside {count} of {urgent:?}");
            assert!(share > 0.15 && waits.iter().all(|wait| *wait < secs(4)), "{share:.3}, {waits:?}");
        }
    }
}

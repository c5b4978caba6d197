//! The controller fills a link, shares it, and is not brittle. `--nocapture` shows the figures.

use std::time::Duration;

use larkwire_lab::link::{Direction, LinkSpec, LossRuns, Policer, RateChange, Rates};

use crate::end::Stack;
use crate::net::{Ask, Meddle, Net, ms, percentile, secs};

const ENDLESS: Ask = Ask::download(1 << 40);
/// The presets' downlink, in bytes a second.
const DOWN: f64 = 1e6;

fn seeded(spec: &LinkSpec) -> impl Iterator<Item = LinkSpec> {
    (1..=3).map(|seed| LinkSpec { seed, ..spec.clone() })
}

fn dropped(net: &Net) -> f64 {
    let stats = net.links[Direction::Down as usize].stats();
    stats.dropped as f64 / stats.packets as f64
}

/// Runs for `length`, and returns the share of the presets' downlink that the sender has used meanwhile.
fn link_use(net: &mut Net, length: Duration) -> f64 {
    let before = net.links[Direction::Down as usize].stats().bytes;
    net.run(length);
    (net.links[Direction::Down as usize].stats().bytes - before) as f64 / (DOWN * length.as_secs_f64())
}

#[test]
fn a_large_transfer_gets_most_of_what_a_lossy_link_can_deliver() {
    const BYTES: u64 = 20_000_000;
    let mut shares = Vec::new();
    for spec in [LinkSpec::city(), LinkSpec::fading()].iter().flat_map(seeded) {
        for (direction, ask) in [(Direction::Down, Ask::download(BYTES)), (Direction::Up, Ask::upload(BYTES))]
        {
            let possible = spec.rates.bytes_per_second(direction) * (1.0 - spec.loss);
            let share = BYTES as f64 / Net::with_phone(spec.clone()).time(ask).as_secs_f64() / possible;
            println!("{:?} {direction:?}: {share:.3}", spec.loss_runs);
            shares.push(share);
        }
    }
    assert!(shares.iter().all(|share| *share >= 0.85), "{shares:.3?}");
}

#[test]
fn a_download_keeps_the_queue_short() {
    for spec in [LinkSpec::clean(), LinkSpec::city()] {
        let mut net = Net::with_phone(spec.clone());
        net.ask(0, ENDLESS);
        let rate = net.rates(secs(60))[0];
        let queue = percentile(net.delays, 0.95) - spec.rtt / 2;
        println!("loss {}: {:.3} of the link, p95 of queue and jitter {queue:.0?}", spec.loss, rate / DOWN);
        assert!(queue < ms(60), "{queue:?}");
    }
}

#[test]
fn it_works_from_20_to_800_ms_and_from_0_to_20_percent_loss() {
    let mut shares = Vec::new();
    for rtt in [20, 120, 300, 800] {
        for (loss, run) in [(0.0, 1.0), (0.02, 1.0), (0.1, 2.0), (0.2, 2.0), (0.2, 1.0)] {
            // The edge's send buffer holds several round trips of this rate even at 800 ms.
            let rates = Rates { up_kbit: 1_000, down_kbit: (200_000 / rtt).min(8_000) as u32 };
            let spec = LinkSpec {
                rtt: ms(rtt),
                loss,
                loss_runs: LossRuns::Packets(run),
                rates,
                queue: ms(250.max(rtt)),
                ..LinkSpec::clean()
            };
            let mut net = Net::with_phone(spec);
            net.ask(0, ENDLESS);
            net.run(ms(10 * rtt));
            let share = net.rates(ms(10_000 + 100 * rtt))[0]
                / (rates.bytes_per_second(Direction::Down) * (1.0 - loss));
            println!("{rtt} ms, loss {loss} in runs of {run}: {share:.3}, dropped {:.3}", dropped(&net));
            shares.push(share);
        }
    }
    assert!(shares.iter().all(|share| *share > 0.75), "{shares:.2?}");
}

#[test]
fn heavy_jitter_is_not_taken_for_a_queue() {
    for spec in [LinkSpec::clean(), LinkSpec::city()] {
        let mut net = Net::with_phone(LinkSpec {
            jitter: ms(60),
            rates: Rates { up_kbit: 1_000, down_kbit: 2_000 },
            ..spec
        });
        net.ask(0, ENDLESS);
        let share = net.rates(secs(60))[0] / (DOWN / 4.0 * (1.0 - spec.loss));
        println!("loss {}: {share:.3}, p50 delay {:.0?}", spec.loss, percentile(net.delays, 0.5));
        assert!(share > 0.8, "{share:.3}");
    }
}

/// Lone packets show the least delay, and the dense ones of a fast link hold each other up by nearly the most.
#[test]
fn nor_is_the_jitter_that_dense_packets_pass_on_to_each_other() {
    const LOAD: u64 = 1_500_000;
    for (jitter, down_kbit) in [(25, 8_000), (40, 8_000), (40, 16_000)] {
        let rates = Rates { up_kbit: 1_500, down_kbit };
        for spec in seeded(&LinkSpec { jitter: ms(jitter), rates, ..LinkSpec::clean() }) {
            let mut net = Net::with_phone(spec.clone());
            let loads = (0..9).map(|_| {
                (0..5).for_each(|_| _ = net.time(Ask::RIDE));
                net.time(Ask::download(LOAD)) - spec.rtt - spec.jitter
            });
            let took = percentile(loads, 0.5).as_secs_f64();
            let share = LOAD as f64 / took / rates.bytes_per_second(Direction::Down);
            let queue = percentile(net.delays, 0.5) - spec.rtt / 2;
            println!("{jitter} ms at {down_kbit} kbit/s: {share:.2}, p50 of queue and jitter {queue:.0?}");
            assert!(share > 0.8 && queue < spec.jitter + ms(20), "{share:.2}, {queue:?}");
        }
    }
}

#[test]
fn neither_it_nor_cubic_gets_less_than_a_quarter() {
    let mut shares = Vec::new();
    for queue in [30, 60, 120, 250, 500] {
        for cubic_first in [false, true] {
            let mut net = Net::with_phone(LinkSpec { queue: ms(queue), ..LinkSpec::clean() });
            net.add(Stack::Stock, Stack::Stock);
            net.ask(cubic_first.into(), ENDLESS);
            net.run(secs(5));
            net.ask((!cubic_first).into(), ENDLESS);
            let rates = net.rates(secs(90));
            let share = rates[0] / (rates[0] + rates[1]);
            println!("{queue} ms of buffer, Cubic first {cubic_first}: Larkwire has {share:.2}");
            shares.push(share);
        }
    }
    assert!(shares.iter().all(|share| (0.25..0.75).contains(share)), "{shares:.2?}");
}

#[test]
fn the_queue_shortens_again_once_cubic_has_left() {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.add(Stack::Stock, Stack::Stock);
    net.ask(0, ENDLESS);
    let rival = net.ask(1, Ask::download(15_000_000));
    while net.flows[1].exchanges[rival].wait.is_none() {
        net.run(secs(1));
    }
    net.run(secs(20));
    net.delays.clear();
    net.run(secs(20));
    let delay = percentile(net.delays, 0.95);
    assert!(delay < ms(60 + 60), "{delay:?}");
}

#[test]
fn ten_phones_share_a_link_fairly() {
    for spec in [LinkSpec::clean(), LinkSpec::city()] {
        let mut net = Net::new(spec.clone());
        for _ in 0..10 {
            let phone = net.add_phone();
            net.ask(phone, ENDLESS);
            net.run(secs(1));
        }
        net.run(secs(10));
        let rates = net.rates(secs(60));
        let total: f64 = rates.iter().sum();
        let jain = total.powi(2) / (10.0 * rates.iter().map(|rate| rate * rate).sum::<f64>());
        let delay = percentile(net.delays.clone(), 0.5);
        println!(
            "loss {}: Jain's index {jain:.3}, p50 delay {delay:.0?}, dropped {:.3}, {rates:.0?}",
            spec.loss,
            dropped(&net)
        );
        assert!(jain > 0.9 && total > 0.85 * DOWN * (1.0 - spec.loss), "{rates:.0?}");
    }
}

fn policed(burst_bytes: u32) -> LinkSpec {
    let policer = Policer { rates: Rates { up_kbit: 1_000, down_kbit: 2_000 }, burst_bytes };
    LinkSpec { policer: Some(policer), ..LinkSpec::clean() }
}

fn tight_links() -> [(&'static str, LinkSpec, f64); 4] {
    [
        ("a policer with a 16 kB bucket", policed(16_000), DOWN / 4.0),
        ("a policer with a 200 kB bucket", policed(200_000), DOWN / 4.0),
        ("a 10 ms buffer", LinkSpec { queue: ms(10), ..LinkSpec::clean() }, DOWN),
        ("a 10 ms buffer and radio loss", LinkSpec { queue: ms(10), ..LinkSpec::city() }, DOWN * 0.92),
    ]
}

#[test]
fn a_download_loses_under_5_percent_to_a_policer_or_a_shallow_buffer() {
    let mut results = Vec::new();
    for (name, spec, possible) in tight_links() {
        for spec in seeded(&spec) {
            let mut net = Net::with_phone(spec);
            net.ask(0, ENDLESS);
            let share = net.rates(secs(60))[0] / possible;
            println!("{name}: {share:.3} of the link, dropped {:.3}", dropped(&net));
            results.push((share, dropped(&net)));
        }
    }
    assert!(results.iter().all(|(share, dropped)| *share > 0.7 && *dropped < 0.05), "{results:.3?}");
}

/// The first flights, which no sender can fit to such a link, are a third of what it carries in that time.
#[test]
fn a_slow_policer_on_a_short_path_is_not_taken_for_a_fading_radio() {
    download_through_a_slow_policer(LinkSpec::clean().seed, "it sent too much");
}

#[test]
#[should_panic(expected = "known bug F1391")]
fn no_jitter_has_a_slow_policer_sent_twice_its_rate() {
    for seed in 1..=300 {
        download_through_a_slow_policer(seed, "known bug F1391");
    }
}

fn download_through_a_slow_policer(seed: u64, if_overrun: &str) {
    let rates = Rates { up_kbit: 100_000, down_kbit: 100_000 };
    let limit = Rates { down_kbit: 200, ..rates };
    for (rtt, batch, burst_bytes) in [(1, 0, 3_000), (1, 20, 16_000), (20, 0, 16_000), (20, 20, 3_000)] {
        let policer = Some(Policer { rates: limit, burst_bytes });
        let (rtt, jitter, batch) = (ms(rtt), ms(rtt / 12), ms(batch));
        let mut net =
            Net::with_phone(LinkSpec { seed, rtt, jitter, batch, rates, policer, ..LinkSpec::clean() });
        net.ask(0, ENDLESS);
        let possible = limit.bytes_per_second(Direction::Down);
        let share = net.rates(secs(40))[0] / possible;
        let sent = net.links[Direction::Down as usize].stats().bytes as f64 / 40.0 / possible;
        println!("{rtt:?}, batches of {batch:?}: got {share:.2} of the rate, and sent {sent:.2} times it");
        assert!(share > 0.7, "{share:.2} with seed {seed}");
        assert!(sent < 2.0, "{if_overrun}: {sent:.2} times the rate with seed {seed}");
    }
}

#[test]
fn bursts_lose_under_5_percent_there_too_and_repair_backs_off() {
    let mut results = Vec::new();
    for (name, spec, _) in tight_links() {
        let mut net = Net::with_phone(spec.clone());
        for second in 0..120 {
            for _ in 0..if second % 3 == 1 { 40 } else { 0 } {
                net.ask(0, Ask::download(8_000));
            }
            net.ask(0, Ask::RIDE);
            net.run(secs(1));
        }
        let stats = net.server().stats();
        let repair = stats.repair_bytes as f64 / stats.sent_bytes as f64;
        let tiles = percentile(net.flows[0].waits(|ask| ask.down > 1_000), 0.5);
        println!("{name}: dropped {:.3}, repair {repair:.3} of bytes, tile p50 {tiles:.0?}", dropped(&net));
        results.push((dropped(&net), if spec.loss == 0.0 { repair } else { 0.0 }));
    }
    assert!(results.iter().all(|(dropped, repair)| *dropped < 0.05 && *repair < 0.02), "{results:.3?}");
}

/// Each load that outlasts the bucket loses most of a round trip before the sender can know, so the worst are those
/// that end just after that.
fn shares_dropped_by_link_and_load() -> Vec<[f64; 6]> {
    let share_dropped = |spec: LinkSpec, tiles: u32| {
        let mut net = Net::with_phone(spec);
        // A policer passes each load in under half of this.
        let period = (3 * tiles).div_ceil(10);
        for second in 0..120 {
            for _ in 0..if second % period == 1 { tiles } else { 0 } {
                net.ask(0, Ask::download(32_000));
            }
            net.ask(0, Ask::RIDE);
            net.run(secs(1));
        }
        dropped(&net)
    };
    let links = tight_links().map(|(name, spec, _)| (name, spec));
    let larger = [("a 500 kB bucket", policed(500_000)), ("a 1 MB bucket", policed(1_000_000))];
    let mut results = Vec::new();
    for (name, spec) in links.into_iter().chain(larger) {
        let shares = [5, 10, 15, 25, 40, 80]
            .map(|tiles| seeded(&spec).map(|spec| share_dropped(spec, tiles)).sum::<f64>() / 3.0);
        println!("{name}: dropped {shares:.3?}");
        results.push(shares);
    }
    results
}

#[test]
fn loads_of_any_size_lose_little_to_a_bucket_of_any_size_or_a_shallow_buffer() {
    let results = shares_dropped_by_link_and_load();
    assert!(results.iter().all(|shares| shares.iter().sum::<f64>() / 6.0 < 0.05), "{results:.3?}");
    assert!(results.iter().flatten().all(|share| *share < 0.075), "{results:.3?}");
}

#[test]
#[should_panic(expected = "known bug F1286")]
fn each_such_load_loses_under_5_percent() {
    let results = shares_dropped_by_link_and_load();
    assert!(results.iter().flatten().all(|share| *share < 0.05), "known bug F1286: {results:.3?}");
}

#[test]
fn it_follows_a_rate_that_changes_tenfold() {
    let change = |at, down_kbit| RateChange { at: secs(at), rates: Rates { up_kbit: 1_500, down_kbit } };
    let mut rises = Vec::new();
    for spec in [LinkSpec::clean(), LinkSpec::city()].iter().flat_map(seeded) {
        let possible = DOWN * (1.0 - spec.loss);
        let mut net =
            Net::with_phone(LinkSpec { rate_changes: vec![change(10, 800), change(20, 8_000)], ..spec });
        net.ask(0, ENDLESS);
        net.run(secs(11));
        let before = net.links[1].stats();
        net.delays.clear();
        net.run(secs(3));
        let slow = net.rates(secs(6))[0] / (possible / 10.0);
        let after = net.links[1].stats();
        let dropped = (after.dropped - before.dropped) as f64 / (after.packets - before.packets) as f64;
        let delay = percentile(std::mem::take(&mut net.delays), 0.5);
        let used: Vec<_> = (0..30).map(|_| link_use(&mut net, ms(100))).collect();
        let risen = used.iter().position(|used| *used > 0.8).map_or(secs(3), |n| ms(100) * (n as u32 + 1));
        let fast = net.rates(secs(5))[0] / possible;
        println!(
            "slow {slow:.2}, dropped {dropped:.3}, p50 delay {delay:.0?}; risen in {risen:?}; then {fast:.2}"
        );
        assert!(slow > 0.8 && dropped < 0.05 && delay < ms(150) && fast > 0.85);
        rises.push(risen);
    }
    assert!(
        percentile(rises.clone(), 0.5) <= ms(1_200) && rises.iter().all(|rise| *rise < secs(2)),
        "{rises:?}"
    );
}

#[test]
fn it_takes_up_a_longer_route_in_mid_download() {
    for down_kbit in [2_000, 4_000] {
        for (spec, extra) in [(LinkSpec::clean(), 40), (LinkSpec::city(), 40), (LinkSpec::city(), 150)] {
            let mut net =
                Net::with_phone(LinkSpec { rates: Rates { up_kbit: 1_500, down_kbit }, ..spec.clone() });
            net.ask(0, ENDLESS);
            net.run(secs(5));
            net.meddler = Some(Box::new(move |direction, _, _| match direction {
                Direction::Up => Meddle::Hold(ms(60 + extra)),
                Direction::Down => Meddle::Pass,
            }));
            net.run(secs(45));
            let share = net.rates(secs(10))[0] / (f64::from(down_kbit) * 125.0 * (1.0 - spec.loss));
            assert!(share > 0.8, "{extra} ms more at {down_kbit} kbit/s and loss {}: {share:.2}", spec.loss);
        }
    }
}

//! The second failure at scale: blocked streams must not pile up or exhaust memory.

use std::sync::Arc;
use std::time::Instant;

use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Code, Config, Connection};
use larkwire_lab::link::{LinkSpec, Rates};
use larkwire_lab::sim::{Pair, Simulation, Site};
use larkwire_lab::workload::{Generator, Kind, Workload};

use crate::harness::*;

const LIMITS: [usize; 4] = [0, 1, 16, 100];
/// A block that needs the first insert.
const BLOCKED: [u8; 3] = [2, 0, 0x80];

fn edge_config(blocked_streams: usize) -> Config {
    let mut config = Config::server();
    config.headers.blocked_streams = blocked_streams;
    config
}

fn busy_phones_stay_within_the_limits(phones: u32) {
    let workload = Workload::generated(Generator::new(Kind::RushHour, phones, 4 * SECOND, 1));
    for limit in LIMITS {
        let default = Simulation::new(workload.clone(), LinkSpec::city()).with_table(4096, limit);
        let mut cold = default.clone().standard();
        cold.cold = true;
        // A run shows nothing unless it presses on the limit. No burst reaches 100, and a warm standard
        // encoder finds no use for a single blocked stream.
        let some = limit.min(1);
        let full = if limit <= 16 { limit } else { some };
        let warm = if limit == 1 { 0 } else { some };
        for (simulation, least) in [(default.clone().standard(), warm), (cold, full), (default, full)] {
            let report = simulation.run();
            println!(
                "limit {limit}: {} blocked, {} bytes",
                report.blocked_streams_peak, report.decoder_bytes_peak
            );
            assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
            assert!((least..=limit).contains(&(report.blocked_streams_peak as usize)), "{report}");
            assert!(report.decoder_bytes_peak <= simulation.server.decoder_memory_bound() as u64);
        }
    }
}

/// The edge's connection to a peer that never sends its inserts, and fills every stream that it may: first
/// with blocked requests and their bodies, then with heads that lack their last byte.
fn hoarded(site: &Site, phone: u32, config: &Config, share: usize) -> Connection {
    let link = LinkSpec { rates: Rates { up_kbit: 100_000, down_kbit: 8000 }, ..LinkSpec::city() };
    let mut pair: Pair<Quic, Connection> =
        Pair::new(site, &Arc::new(link), phone, Config::client(), config.clone(), Instant::now());
    pair.dial();
    run(&mut pair, 8 * SECOND);

    let mut streams = Vec::new();
    let blocked = [frame(HEADERS, &BLOCKED), frame(DATA, &vec![0; share])].concat();
    let mut partial = frame(HEADERS, &vec![0; share]);
    partial.pop();
    for _ in 0..25 {
        streams.extend(std::iter::from_fn(|| pair.client().unwrap().open(Dir::Bi)).map(|id| (id, 0)));
        for (index, (id, written)) in streams.iter_mut().enumerate() {
            let bytes = if index < config.headers.blocked_streams { &blocked } else { &partial };
            if *written < bytes.len() {
                *written += pair.client().unwrap().put(*id, &bytes[*written..]);
            }
        }
        run(&mut pair, SECOND);
    }
    assert_eq!(pair.client().unwrap().close_code(), None, "the peer broke no rule");
    pair.take_server().unwrap()
}

/// What the allocator gets back when `value` is dropped.
fn heap_bytes<T>(value: T) -> usize {
    allocation_counter::measure(|| drop(value)).bytes_current.unsigned_abs() as usize
}

fn hoarding_peers_stay_within_the_bound(phones: u32) {
    std::thread::scope(|scope| {
        for limit in LIMITS {
            scope.spawn(move || {
                let (site, config, mut largest) = (Site::new(1), edge_config(limit), 0);
                for phone in 0..phones {
                    // Small shares fill the most streams, and large ones the most bytes in each.
                    let connection = hoarded(&site, phone, &config, [400, 2500, 30_000][phone as usize % 3]);
                    let stats = connection.stats();
                    assert!(stats.blocked_streams_peak <= limit && stats.blocked_streams >= limit.min(1));
                    assert!(stats.decoder_bytes_peak <= config.decoder_memory_bound());
                    largest = largest.max(heap_bytes(connection));
                }
                println!("limit {limit}: at most {largest} bytes, of {}", config.decoder_memory_bound());
                assert!(largest <= config.decoder_memory_bound(), "{largest} bytes");
            });
        }
    });
}

#[test]
fn blocked_streams_stay_within_the_limit_at_8_percent_loss() {
    busy_phones_stay_within_the_limits(150);
}

#[test]
fn peers_that_hold_back_their_inserts_stay_within_the_memory_bound() {
    hoarding_peers_stay_within_the_bound(12);
}

#[test]
#[ignore = "takes minutes; `.ci/run whole-edge` runs it"]
fn both_hold_for_a_whole_edge_of_7500_connections() {
    busy_phones_stay_within_the_limits(7500);
    hoarding_peers_stay_within_the_bound(7500);
}

#[test]
fn a_naive_edge_with_generous_limits_lets_one_peer_take_megabytes() {
    let mut naive = edge_config(1000);
    naive.quic.connection_window = u32::MAX;
    let connection = hoarded(&Site::new(1), 0, &naive, 30_000);
    assert!(heap_bytes(connection) > 4 * Config::server().decoder_memory_bound());
}

#[test]
fn one_blocked_stream_too_many_ends_that_connection_and_no_other() {
    for limit in LIMITS {
        let (site, link, start) = (Site::new(1), Arc::new(LinkSpec::clean()), Instant::now());
        let mut offender: Pair<Quic, Connection> =
            Pair::new(&site, &link, 0, Config::client(), edge_config(limit), start);
        let mut bystander: Pair = Pair::new(&site, &link, 1, Config::client(), edge_config(limit), start);
        offender.dial();
        bystander.dial();
        run(&mut offender, SECOND);
        run(&mut bystander, SECOND);
        let id = send(&mut bystander, &request("GET", &[]), true);

        for (streams, verdict) in [(limit, None), (1, Some(Code::DECOMPRESSION_FAILED))] {
            for _ in 0..streams {
                offender.client().unwrap().start(Dir::Bi, &frame(HEADERS, &BLOCKED));
            }
            run(&mut offender, SECOND);
            run(&mut bystander, SECOND);
            assert_eq!(offender.client().unwrap().close_code(), verdict, "limit {limit}");
        }
        respond(&mut bystander, id, Vec::new(), true);
        run(&mut bystander, SECOND);
        assert_eq!(heads(bystander.client()), [(id, ok())]);
    }
}

#[test]
fn a_wide_receive_window_lets_the_decoder_hold_no_more() {
    let mut config = Config::server();
    config.quic.receive_limit = 16 << 20;
    let mut pair: Pair<Quic, Connection> =
        Pair::new(&Site::new(1), &Arc::new(LinkSpec::clean()), 0, Config::client(), config, Instant::now());
    pair.dial();
    run(&mut pair, SECOND);
    for _ in 0..100 {
        pair.client().unwrap().start(Dir::Bi, &frame(HEADERS, &[&BLOCKED[..], &[0x80; 30_000]].concat()));
        run(&mut pair, SECOND);
    }
    let peak = pair.server().unwrap().stats().decoder_bytes_peak;
    assert!((90 << 10..192 << 10).contains(&peak), "{peak} bytes");
}

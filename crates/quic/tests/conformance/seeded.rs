//! The fuzz targets' drivers, on scripts from a seeded generator.

use larkwire_quic::Side;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::peer::script;

/// Runs each script, and names the seeds of those that fail.
fn run<T>(count: u64, driver: impl Fn(&[u8]) -> T + std::panic::RefUnwindSafe) -> Vec<T> {
    let results: Vec<_> = (0..count)
        .map(|seed| {
            let mut rng = StdRng::seed_from_u64(seed);
            let script: Vec<u8> = (0..rng.random_range(0..3000)).map(|_| rng.random()).collect();
            std::panic::catch_unwind(|| driver(&script)).map_err(|_| seed)
        })
        .collect();
    let failed: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
    results.into_iter().flatten().collect()
}

fn connections(side: Side) {
    let steps: usize = run(1500, |script| script::connection(side, script)).iter().sum();
    assert!(steps > 1500 * 50, "connections lived for only {steps} steps");
}

#[test]
fn a_server_survives_seeded_peers() {
    connections(Side::Server);
}

#[test]
fn a_client_survives_seeded_peers() {
    connections(Side::Client);
}

#[test]
fn either_end_survives_seeded_peers_with_several_paths() {
    for side in [Side::Server, Side::Client] {
        let steps: usize = run(750, |script| script::connection_with_paths(side, script)).iter().sum();
        assert!(steps > 750 * 30, "connections lived for only {steps} steps");
    }
}

#[test]
fn an_endpoint_survives_seeded_datagrams() {
    run(1000, script::endpoint);
}

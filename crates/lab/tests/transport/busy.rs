//! An end that is short of CPU, and so comes to each connection only once in a long turn.

use std::time::Duration;

use larkwire_lab::link::LinkSpec;

use crate::net::{Ask, Net, ms, percentile, secs};

const TILE: Ask = Ask::download(6700);

/// The p99 wait of the tiles and of the rides of phones that pan every 4 s, with turns at phone and edge.
fn waits(turns: [Option<Duration>; 2]) -> (Duration, Duration) {
    let (mut tiles, mut rides) = (Vec::new(), Vec::new());
    for seed in 1..=6 {
        let mut net = Net::with_phone(LinkSpec { seed, ..LinkSpec::city() });
        net.time(Ask::download(270_000));
        net.turns = turns;
        for _ in 0..12 {
            (0..40).for_each(|_| _ = net.ask(0, TILE));
            for _ in 0..20 {
                net.run(ms(197));
                net.ask(0, Ask::RIDE);
            }
        }
        net.run(secs(10));
        tiles.extend(net.flows[0].waits(|ask| ask.down == TILE.down));
        rides.extend(net.flows[0].waits(|ask| ask.down == Ask::RIDE.down));
    }
    let waits = (percentile(tiles, 0.99), percentile(rides, 0.99));
    println!("turns of {turns:?}: {waits:.0?}");
    waits
}

#[test]
fn long_turns_add_a_few_of_their_own_length_to_a_wait() {
    let (tile, ride) = waits([None, None]);
    for (phone, edge) in [(0, 10), (0, 20), (0, 40), (0, 80), (20, 0), (23, 40)] {
        let late = waits([phone, edge].map(|turn| (turn > 0).then(|| ms(turn))));
        let turns = ms(phone + edge);
        assert!(late.0 < tile + ms(100) + 6 * turns, "tiles take {:?}, up from {tile:?}", late.0);
        assert!(late.1 < ride + ms(20) + 4 * turns, "rides take {:?}, up from {ride:?}", late.1);
    }
}

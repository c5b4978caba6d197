//! What a connection holds for its header tables is among the memory that it reports.

use std::time::Instant;

use larkwire_h3::Connection;
use larkwire_lab::sim::Pair;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// What a server charges for any connection.
const FIXED_BYTES: usize = 48 * 1024;

/// A server's end, and the time.
fn after_changing_values(names: usize, value_bytes: usize) -> (Connection, Instant) {
    let mut random = StdRng::seed_from_u64(1);
    let mut pair: Pair<Connection, Connection> = connect();
    for _ in 0..20 {
        let mut head = ok();
        for name in 0..names {
            let value: String =
                (0..value_bytes / 16).map(|_| format!("{:016x}", random.random::<u64>())).collect();
            head.extend(fields(&[(&format!("x-field-{name}"), &value)]));
        }
        let id = send(&mut pair, &request("GET", &[]), true);
        run(&mut pair, SECOND);
        events(pair.server());
        let now = pair.now;
        pair.server().unwrap().send_response(now, id, &head, true).unwrap();
        run(&mut pair, SECOND);
    }
    (pair.take_server().unwrap(), pair.now)
}

fn weigh(connection: Connection) -> usize {
    allocation_counter::measure(|| drop(connection)).bytes_current.unsigned_abs() as usize
}

#[test]
fn header_values_that_keep_changing_are_counted() {
    for (names, value_bytes) in [(2, 32), (20, 240), (100, 32), (10, 1600)] {
        let (connection, _) = after_changing_values(names, value_bytes);
        let counted = FIXED_BYTES + connection.buffered_bytes();
        let held = weigh(connection);
        println!("{names} values of {value_bytes} bytes: {held} held, {counted} counted");
        assert!(held <= counted && counted < FIXED_BYTES + 2 * held);
    }
}

/// A server takes the memory of a connection that it has closed for free, though that has yet to drain.
#[test]
fn a_closed_connection_keeps_nothing_that_its_encoder_learned() {
    let (mut connection, now) = after_changing_values(20, 240);
    connection.close(now);
    let held = weigh(connection);
    assert!(held <= FIXED_BYTES, "{held}");
}

//! What a connection holds for its header tables is among the memory that it reports.

use larkwire_h3::Connection;
use larkwire_lab::sim::Pair;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// What a server charges for any connection.
const FIXED_BYTES: usize = 48 * 1024;

#[test]
fn header_values_that_keep_changing_are_counted() {
    for (names, value_bytes) in [(2, 32), (20, 240), (100, 32), (10, 1600)] {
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
        let connection = pair.take_server().unwrap();
        let counted = FIXED_BYTES + connection.buffered_bytes();
        let held = allocation_counter::measure(|| drop(connection)).bytes_current.unsigned_abs() as usize;
        println!("{names} values of {value_bytes} bytes: {held} held, {counted} counted");
        assert!(held <= counted && counted < FIXED_BYTES + 2 * held);
    }
}

//! Whatever a client writes on its streams, a server's HTTP/3 state machine does not panic.

#![no_main]

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Config, Connection, Event, Recv};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::{Pair, Site};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

#[derive(Debug, Arbitrary)]
enum Step<'a> {
    /// Opens a stream with one of `OPENINGS`.
    Open(u8),
    Write(u8, &'a [u8]),
    Finish(u8),
    Reset(u8),
    Wait,
}

const OPENINGS: [(Dir, &[u8]); 6] = [
    (Dir::Uni, b""),
    (Dir::Uni, b"\x00\x04\x00"),
    (Dir::Uni, b"\x02"),
    (Dir::Uni, b"\x03"),
    (Dir::Bi, b""),
    (Dir::Bi, b"\x01\x08\x00\x00\xd4\xd7\xc1\x50\x01a"), // POST https://a/
];

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let mut pair = Pair::new(
        &Site::new(1),
        &Arc::new(LinkSpec::clean()),
        0,
        Config::client(),
        Config::server(),
        Instant::now(),
    );
    pair.dial();
    serve(&mut pair);
    let mut streams = Vec::new();
    for step in steps {
        let Some(client) = pair.client() else { return };
        let stream = |number: u8| streams.get(usize::from(number) % streams.len().max(1)).copied();
        let write = |client: &mut Quic, id, bytes| {
            client.write(id, &mut &mut [Bytes::copy_from_slice(bytes)][..]).ok()
        };
        match step {
            Step::Open(opening) => {
                let (dir, bytes) = OPENINGS[usize::from(opening) % OPENINGS.len()];
                streams.extend(client.open(dir).inspect(|&id| _ = write(client, id, bytes)));
            }
            Step::Write(number, bytes) => _ = stream(number).and_then(|id| write(client, id, bytes)),
            Step::Finish(number) => _ = stream(number).map(|id| client.finish(id)),
            Step::Reset(number) => _ = stream(number).map(|id| client.reset(id, 0u32.into())),
            Step::Wait => serve(&mut pair),
        }
    }
    serve(&mut pair);
});

/// Lets half a second pass, then reads all that the server has.
fn serve(pair: &mut Pair<Quic, Connection>) {
    let until = pair.now + Duration::from_millis(500);
    while pair.step(until) {}
    let Some(server) = pair.server() else { return };
    while let Some(event) = server.poll() {
        if let Event::Head { id, end: false, .. } | Event::Readable(id) = event {
            while let Recv::Body(_) | Recv::Trailers(_) = server.recv(until, id) {}
        }
    }
}

//! The third failure at scale: a held-up decoder stream must not stall the encoder.

use std::time::Duration;

use larkwire_h3::quic::{self, Class, Dir, Quic, Side, StreamEvent};
use larkwire_h3::{Config, Connection, Field, StreamId, Timeouts, qpack};
use larkwire_lab::link::{LinkSpec, Rates};
use larkwire_lab::sim::Pair;
use larkwire_lab::workload::{Generator, Kind, Workload};
use rustc_hash::FxHashMap;

use crate::harness::*;

const HELD_UP: std::ops::Range<Duration> = Duration::from_secs(5)..Duration::from_secs(10);

/// A server that decodes and answers at once, but whose decoder stream the test controls.
struct Server {
    decoder: qpack::Decoder,
    inserts_started: bool,
    partial: FxHashMap<StreamId, Vec<u8>>,
    blocked: Vec<(StreamId, qpack::Section, Vec<u8>)>,
}

impl Server {
    fn decode(&mut self, quic: &mut Quic) -> Vec<(StreamId, Vec<Field>)> {
        let mut readable: Vec<_> = std::iter::from_fn(|| quic.accept(Dir::Bi)).collect();
        while let Some(event) = quic.poll() {
            if let quic::Event::Stream(StreamEvent::Readable { id }) = event {
                readable.extend((id.dir() == Dir::Bi).then_some(id));
            }
        }
        let inserts = quic.take(StreamId::new(Side::Client, Dir::Uni, 1)).unwrap();
        let skip = usize::from(!inserts.is_empty() && !std::mem::replace(&mut self.inserts_started, true));
        self.decoder.on_encoder_stream(&inserts[skip..]).unwrap();
        while self.decoder.next_unblocked().is_some() {}

        for id in readable {
            let bytes = self.partial.entry(id).or_default();
            bytes.extend(quic.take(id).unwrap());
            let mut rest = quic::Reader(bytes.get(1..).unwrap_or_default());
            if rest.varint().is_some_and(|length| length == rest.0.len() as u64) {
                let block = rest.0;
                let section = self.decoder.begin(qpack::StreamId(id.into()), block).unwrap().unwrap();
                self.blocked.push((id, section, block.to_vec()));
                self.partial.remove(&id);
            }
        }
        let ready: Vec<_> =
            self.blocked.extract_if(.., |(_, section, _)| self.decoder.is_ready(section)).collect();
        ready
            .into_iter()
            .map(|(id, section, block)| (id, self.decoder.decode(section, &block).unwrap()))
            .collect()
    }
}

/// For each request of a steady stream with churning values: when it was due, its header bytes, and how long
/// it took to be decoded.
fn run_with_acknowledgements_held_up(config: Config) -> Vec<(Duration, u64, Duration)> {
    let link = LinkSpec { rates: Rates { up_kbit: 4000, down_kbit: 12_000 }, ..LinkSpec::clean() };
    let limits = qpack::Limits { compact: config.headers.compact, ..Config::server().headers };
    let mut pair: Pair<Connection, Quic> = connect_with(link, config, Config::server());
    let quic = pair.server().unwrap();
    quic.start(Dir::Uni, &control(&[1, 4096, 7, 100, 0x4c57_0001, limits.compact.into()]));
    let acknowledgements = quic.start(Dir::Uni, &[3]);
    quic.classify(acknowledgements, Class::Control);
    run(&mut pair, SECOND);

    let decoder = qpack::Decoder::new(limits);
    let mut server =
        Server { decoder, inserts_started: false, partial: FxHashMap::default(), blocked: Vec::new() };
    let (epoch, mut sent, mut results) = (pair.now, FxHashMap::default(), Vec::new());
    let workload = Workload::generated(Generator::new(Kind::Flood, 1, 20 * SECOND, 1));
    for request in workload.requests(0).step_by(5) {
        while pair.step(epoch + request.at) {
            let (clock, quic) = (pair.now - epoch, pair.server().unwrap());
            for (id, decoded) in server.decode(quic) {
                let (at, bytes, list) = sent.remove(&id).unwrap();
                assert_eq!(decoded, list);
                results.push((at, bytes, clock - at));
                quic.put(id, &headers(&ok()));
                quic.finish(id).unwrap();
            }
            if !HELD_UP.contains(&clock) {
                let mut instructions = Vec::new();
                server.decoder.take_instructions(&mut instructions);
                assert!(
                    instructions.is_empty()
                        || quic.put(acknowledgements, &instructions) == instructions.len()
                );
            }
            assert_eq!(failures(pair.client()), []);
        }
        let (now, list) = (pair.now, request.fields());
        let stream = pair.client().unwrap().send_request(now, &list, Timeouts::default(), true).unwrap();
        sent.insert(stream.id, (request.at, stream.header_bytes.encoded, list));
    }
    assert!(sent.values().all(|(at, ..)| *at > 19 * SECOND), "a request was never decoded");
    results
}

#[test]
fn no_request_waits_for_acknowledgements_and_compression_recovers() {
    for config in [Config::client().standard(), Config::client()] {
        let results = run_with_acknowledgements_held_up(config);
        let slowest = results.iter().filter(|r| r.0 > 2 * SECOND).map(|r| r.2).max().unwrap();
        assert!(slowest < 2 * LinkSpec::clean().rtt, "{slowest:?}");

        let median = |seconds: std::ops::Range<u64>| {
            let mut bytes: Vec<_> =
                results.iter().filter(|r| seconds.contains(&r.0.as_secs())).map(|r| r.1).collect();
            bytes.sort_unstable();
            bytes[bytes.len() / 2]
        };
        let (before, after) = (median(1..5), median(11..15));
        assert!(after <= before + before / 10, "{before} bytes before, {after} after");
    }
}

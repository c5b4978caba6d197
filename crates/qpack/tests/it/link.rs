//! An encoder and a decoder joined by lossy streams, in virtual time.
//!
//! A lost piece arrives after a retransmission. Each block is a stream of its own, so blocks
//! overtake one another and the inserts; the encoder and decoder streams deliver in order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use larkwire_qpack::{Decoder, Encoder, Field, Hints, Limits, Minter, Section, Stats, StreamId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use uuid::Uuid;

/// A header list, and when it is sent.
#[derive(Clone)]
pub(crate) struct Message {
    pub(crate) at_ms: u64,
    pub(crate) interactive: bool,
    pub(crate) fields: Vec<Field>,
}

#[derive(Clone)]
pub(crate) struct Link {
    pub(crate) rtt_ms: u64,
    pub(crate) loss: f64,
    /// Acknowledgements wait for the next multiple of this, unless an insert has just arrived.
    pub(crate) batch_ms: u64,
    /// What the decoder sends in this time is held until its end.
    pub(crate) decoder_stream_held_ms: Range<u64>,
    /// Swaps `traceparent` and `x-request-id` for minted IDs as each message is sent.
    pub(crate) minter: Option<Minter>,
    pub(crate) seed: u64,
}

/// What became of one message.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub(crate) at_ms: u64,
    pub(crate) raw: usize,
    /// The block and the instructions that it caused.
    pub(crate) sent: usize,
    /// How long the block lay at the decoder, waiting for inserts.
    pub(crate) blocked_ms: u64,
}

#[derive(Default)]
pub(crate) struct Run {
    pub(crate) samples: Vec<Sample>,
    pub(crate) stats: Stats,
    pub(crate) blocked_peak: usize,
    pub(crate) open_sections_peak: usize,
}

enum Arrival {
    Block(usize, Vec<u8>),
    Inserts(Vec<u8>),
    Feedback(Vec<u8>),
    Timer,
}

impl Link {
    pub(crate) fn new(rtt_ms: u64, loss: f64) -> Self {
        Self { rtt_ms, loss, batch_ms: rtt_ms / 5, decoder_stream_held_ms: 0..0, minter: None, seed: 1 }
    }

    /// Sends every message, and checks that each is decoded exactly and within the limits.
    pub(crate) fn run(&self, mut encoder: Encoder, limits: Limits, messages: &[Message]) -> Run {
        encoder.allow_wide_table();
        encoder.set_peer_limits(limits);
        self.minter.iter().for_each(|minter| encoder.set_minter(minter.clone()));
        let mut world = World {
            link: self,
            rng: StdRng::seed_from_u64(self.seed),
            sent: Vec::new(),
            traces: HashMap::new(),
            encoder,
            decoder: Decoder::new(limits),
            in_flight: BTreeMap::new(),
            sequence: 0,
            inserts_due: 0,
            feedback_due: 0,
            blocked: HashMap::new(),
            run: Run::default(),
        };
        for (number, message) in messages.iter().enumerate() {
            world.advance(message.at_ms);
            world.send(number, message);
            assert!(world.decoder.memory_bytes() <= limits.memory_bound());
        }
        world.advance(u64::MAX);
        assert!(world.blocked.is_empty() && world.encoder.open_sections() == 0);
        assert!(world.run.blocked_peak <= limits.blocked_streams);
        Run { stats: world.encoder.stats(), ..world.run }
    }
}

pub(crate) fn median(values: impl IntoIterator<Item = usize>) -> usize {
    let mut values: Vec<_> = values.into_iter().collect();
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}

/// The median size of `samples`, as a percentage of their median raw size.
pub(crate) fn median_percent(samples: &[Sample]) -> f64 {
    100.0 * median(samples.iter().map(|s| s.sent)) as f64 / median(samples.iter().map(|s| s.raw)) as f64
}

/// The same for each five seconds of one connection.
pub(crate) fn window_percents(samples: &[Sample]) -> impl Iterator<Item = f64> {
    samples.chunk_by(|a, b| a.at_ms / 5000 == b.at_ms / 5000).map(median_percent)
}

struct World<'a> {
    link: &'a Link,
    rng: StdRng,
    sent: Vec<Vec<Field>>,
    /// The minted ID that stands for each trace.
    traces: HashMap<Vec<u8>, u128>,
    encoder: Encoder,
    decoder: Decoder,
    in_flight: BTreeMap<(u64, u64), Arrival>,
    sequence: u64,
    inserts_due: u64,
    feedback_due: u64,
    blocked: HashMap<StreamId, (u64, Section, Vec<u8>)>,
    run: Run,
}

impl World<'_> {
    fn send(&mut self, number: usize, message: &Message) {
        let (mut block, mut inserts) = (Vec::new(), Vec::new());
        let hints = Hints { interactive: message.interactive, ..Hints::default() };
        let fields: Vec<_> = message.fields.iter().map(|field| self.minted(field.clone())).collect();
        self.encoder.encode(StreamId(4 * number as u64), &fields, hints, &mut block, &mut inserts);
        self.sent.push(fields);
        let raw = message.fields.iter().map(|field| field.name.len() + field.value.len()).sum();
        self.run.samples.push(Sample {
            at_ms: message.at_ms,
            raw,
            sent: block.len() + inserts.len(),
            blocked_ms: 0,
        });
        self.run.open_sections_peak = self.run.open_sections_peak.max(self.encoder.open_sections());
        // A block shares a packet with its own inserts.
        let due = message.at_ms + self.delay();
        if !inserts.is_empty() {
            self.inserts_due = self.inserts_due.max(due);
            self.post(self.inserts_due, Arrival::Inserts(inserts));
        }
        self.post(due, Arrival::Block(number, block));
    }

    fn minted(&mut self, field: Field) -> Field {
        let value = match (&self.link.minter, &field.name[..]) {
            (Some(minter), b"traceparent") => {
                let trace = self.traces.entry(field.value[..35].to_vec());
                let trace = trace.or_insert_with(|| u128::from_be_bytes(minter.trace_id()));
                format!("00-{trace:032x}-{:016x}-01", u64::from_be_bytes(minter.span_id()))
            }
            (Some(minter), b"x-request-id") => Uuid::from_bytes(minter.uuid()).to_string(),
            _ => return field,
        };
        Field { value: value.into(), ..field }
    }

    fn advance(&mut self, until: u64) {
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= until) {
            let ((now, _), arrival) = next.remove_entry();
            let urgent = self.link.batch_ms == 0 || matches!(arrival, Arrival::Inserts(_) | Arrival::Timer);
            match arrival {
                Arrival::Timer => {}
                Arrival::Feedback(bytes) => self.encoder.on_decoder_stream(&bytes).unwrap(),
                Arrival::Inserts(bytes) => self.decoder.on_encoder_stream(&bytes).unwrap(),
                Arrival::Block(number, block) => {
                    let stream = StreamId(4 * number as u64);
                    let section = self.decoder.begin(stream, &block).unwrap().unwrap();
                    let ready = self.decoder.is_ready(&section);
                    self.blocked.insert(stream, (now, section, block));
                    if ready {
                        self.decode(now, stream);
                    }
                }
            }
            self.run.blocked_peak = self.run.blocked_peak.max(self.decoder.blocked_streams());
            while let Some(stream) = self.decoder.next_unblocked() {
                self.decode(now, stream);
            }
            if urgent {
                self.acknowledge(now);
            } else {
                self.in_flight.insert(((now + 1).next_multiple_of(self.link.batch_ms), 0), Arrival::Timer);
            }
        }
    }

    fn decode(&mut self, now: u64, stream: StreamId) {
        let (arrived, section, block) = self.blocked.remove(&stream).unwrap();
        let number = stream.0 as usize / 4;
        assert_eq!(self.decoder.decode(section, &block).unwrap(), std::mem::take(&mut self.sent[number]));
        self.run.samples[number].blocked_ms = now - arrived;
    }

    fn acknowledge(&mut self, now: u64) {
        let mut bytes = Vec::new();
        self.decoder.take_instructions(&mut bytes);
        if !bytes.is_empty() {
            let held = &self.link.decoder_stream_held_ms;
            let sent = if held.contains(&now) { held.end } else { now };
            self.feedback_due = self.feedback_due.max(sent + self.delay());
            self.post(self.feedback_due, Arrival::Feedback(bytes));
        }
    }

    /// Half a round trip, and a round trip and a quarter for each time that the packet is lost.
    fn delay(&mut self) -> u64 {
        let losses =
            std::iter::repeat_with(|| self.rng.random_bool(self.link.loss)).take_while(|&lost| lost).count();
        self.link.rtt_ms / 2 + losses as u64 * self.link.rtt_ms * 5 / 4
    }

    fn post(&mut self, due: u64, arrival: Arrival) {
        self.sequence += 1;
        self.in_flight.insert((due, self.sequence), arrival);
    }
}

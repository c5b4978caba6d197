//! One connection on which everything that may legally happen does, in an order drawn from a seed.

use std::collections::{BTreeMap, VecDeque};

use larkwire_qpack::{
    Decoder, Encoder, Field, Hints, Limits, MAX_OPEN_SECTIONS, Minter, Section, Stats, StreamId,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::pair::as_decoded;
use crate::policies::{Naive, Reckless};
use crate::values::Lists;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    Standard,
    Compact,
    /// Compact, with hundreds of names.
    Wide,
    Naive,
    Reckless,
}

/// Sends `count` lists, and panics unless each arrives exactly or is reset.
pub(crate) fn run(mode: Mode, seed: u64, count: u64) -> Stats {
    run_with(mode, seed, count, |_, _| ()).0
}

/// The same with a `pause` between any two steps. It also returns all that the encoder wrote.
pub(crate) fn run_with(
    mode: Mode,
    seed: u64,
    count: u64,
    pause: fn(&mut Encoder, &mut Decoder),
) -> (Stats, Vec<u8>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let is_compact = matches!(mode, Mode::Compact | Mode::Wide);
    let odd_size = rng.random_range(0..=65_536);
    let limits = Limits {
        table_bytes: *[0, 31, 32, 64, 100, 256, 300, 1024, 4096, 4096, 4096, 65_536, odd_size]
            .choose(&mut rng)
            .unwrap(),
        blocked_streams: *[0, 1, 2, 16, 100].choose(&mut rng).unwrap(),
        section_bytes: 1 << 20,
        compact: is_compact || rng.random(),
    };
    let own_bytes = if rng.random_bool(0.8) { usize::MAX } else { rng.random_range(0..=limits.table_bytes) };
    let mut encoder = match mode {
        Mode::Standard | Mode::Compact | Mode::Wide => Encoder::new(own_bytes),
        Mode::Naive => Encoder::with_policy(own_bytes, Naive),
        Mode::Reckless => Encoder::with_policy(own_bytes, Reckless(SmallRng::from_rng(&mut rng))),
    };
    if mode == Mode::Wide {
        encoder.allow_wide_table();
    }
    let minter = Minter::new(rng.random());
    encoder.set_minter(minter.clone());
    let mut chaos = Chaos {
        lists: Lists::new(rng.random(), minter),
        settings_after: *[0, 0, 3].choose(&mut rng).unwrap(),
        agreed: Limits { compact: is_compact, ..limits },
        is_wide: mode == Mode::Wide,
        rng,
        limits,
        encoder,
        decoder: Decoder::new(limits),
        streams: BTreeMap::new(),
        inserts: VecDeque::new(),
        feedback: VecDeque::new(),
        straggler: None,
        pause,
        written: Vec::new(),
        context: format!("{mode:?}, seed {seed}"),
    };
    while chaos.encoder.stats().sections < count {
        chaos.phase(count);
    }
    chaos.settle();
    (chaos.encoder.stats(), chaos.written)
}

struct Chaos {
    rng: SmallRng,
    lists: Lists,
    limits: Limits,
    agreed: Limits,
    is_wide: bool,
    /// How many lists are sent before the decoder's SETTINGS arrive.
    settings_after: u64,
    encoder: Encoder,
    decoder: Decoder,
    streams: BTreeMap<StreamId, Stream>,
    inserts: VecDeque<u8>,
    feedback: VecDeque<u8>,
    /// A stream whose blocks are held back for a whole phase.
    straggler: Option<StreamId>,
    pause: fn(&mut Encoder, &mut Decoder),
    written: Vec<u8>,
    context: String,
}

#[derive(Default)]
struct Stream {
    blocks: VecDeque<(Vec<u8>, Vec<Field>)>,
    /// The first block's section, while it is blocked.
    blocked: Option<Section>,
}

impl Chaos {
    /// A stretch of time in which each kind of event has its own odds, which may be none.
    fn phase(&mut self, count: u64) {
        let mut odds = || *[0.0, 0.05, 0.5, 1.0, 1.0, 1.0].choose(&mut self.rng).unwrap();
        let (blocks, inserts, feedback, resets) = (odds(), odds(), odds(), odds() / 20.0);
        if self.rng.random() {
            self.straggler = self.any_stream();
        }
        for _ in 0..self.rng.random_range(1..150).min(count - self.encoder.stats().sections) {
            self.send();
            for _ in 0..3 {
                (self.pause)(&mut self.encoder, &mut self.decoder);
                if self.rng.random_bool(inserts) {
                    let len = self.cut(self.inserts.len());
                    self.deliver_inserts(len);
                }
                if let Some(stream) = self.any_stream().filter(|&stream| Some(stream) != self.straggler)
                    && self.rng.random_bool(blocks)
                {
                    self.deliver_block(stream);
                }
                if self.rng.random_bool(feedback) {
                    let len = self.cut(self.feedback.len());
                    self.deliver_feedback(len);
                }
            }
            if self.rng.random_bool(resets)
                && let Some(stream) = self.any_stream()
            {
                self.streams.remove(&stream);
                self.decoder.cancel(stream);
            }
            (self.pause)(&mut self.encoder, &mut self.decoder);
            self.check_limits();
        }
    }

    /// Once everything has arrived, nothing may be left blocked or pinned.
    fn settle(&mut self) {
        self.deliver_inserts(self.inserts.len());
        while let Some(stream) = self.any_stream() {
            assert!(self.streams[&stream].blocked.is_none(), "{}: a stream stays blocked", self.context);
            self.deliver_block(stream);
        }
        self.check_limits();
        self.deliver_feedback(self.feedback.len());
        assert_eq!(
            (self.decoder.blocked_streams(), self.encoder.open_sections()),
            (0, 0),
            "{}",
            self.context
        );
    }

    fn send(&mut self) {
        let number = self.encoder.stats().sections;
        if number == self.settings_after {
            self.encoder.set_peer_limits(self.agreed);
        }
        let trailers = self.any_stream().filter(|_| self.rng.random_bool(0.1));
        let (stream, mut fields) = (trailers.unwrap_or(StreamId(4 * number)), self.lists.next());
        if self.is_wide {
            let (first, count) = (self.rng.random_range(0..600), self.rng.random_range(0..200));
            fields.extend(
                (first..first + count)
                    .map(|it| Field::new(format!("x-{it}"), format!("{it:x}-{}", number / 99))),
            );
        }
        let credit = if self.rng.random_bool(0.9) { usize::MAX } else { self.rng.random_range(0..60) };
        let (mut block, mut inserts) = (Vec::new(), Vec::new());
        let hints = Hints { interactive: self.rng.random(), instruction_credit: credit };
        self.encoder.encode(stream, &fields, hints, &mut block, &mut inserts);
        assert!(inserts.len() <= credit, "{}: the credit is overdrawn", self.context);
        self.written.extend(block.iter().chain(&inserts));
        self.inserts.extend(inserts);
        self.streams.entry(stream).or_default().blocks.push_back((block, as_decoded(&fields)));
    }

    fn deliver_block(&mut self, id: StreamId) {
        let stream = self.streams.get_mut(&id).unwrap();
        let section = stream.blocked.take().unwrap_or_else(|| {
            let block = &stream.blocks[0].0;
            let begun = (0..=block.len()).find_map(|len| self.decoder.begin(id, &block[..len]).transpose());
            begun.expect(&self.context).expect(&self.context)
        });
        if !self.decoder.is_ready(&section) {
            stream.blocked = Some(section);
            return;
        }
        let (block, fields) = stream.blocks.pop_front().unwrap();
        assert_eq!(self.decoder.decode(section, &block), Ok(fields), "{}", self.context);
        if stream.blocks.is_empty() {
            self.streams.remove(&id);
        }
    }

    fn deliver_inserts(&mut self, len: usize) {
        let bytes: Vec<_> = self.inserts.drain(..len).collect();
        self.decoder.on_encoder_stream(&bytes).expect(&self.context);
        while let Some(stream) = self.decoder.next_unblocked() {
            self.deliver_block(stream);
        }
    }

    fn deliver_feedback(&mut self, len: usize) {
        let bytes: Vec<_> = self.feedback.drain(..len).collect();
        self.encoder.on_decoder_stream(&bytes).expect(&self.context);
    }

    fn check_limits(&mut self) {
        self.feedback.extend(crate::pair::feedback(&mut self.decoder));
        assert!(self.decoder.blocked_streams() <= self.limits.blocked_streams, "{}", self.context);
        assert!(self.decoder.memory_bytes() <= self.limits.memory_bound(), "{}", self.context);
        assert!(self.encoder.open_sections() <= MAX_OPEN_SECTIONS, "{}", self.context);
    }

    /// All of `len` bytes, or any number of them.
    fn cut(&mut self, len: usize) -> usize {
        if self.rng.random() { len } else { self.rng.random_range(0..=len) }
    }

    fn any_stream(&mut self) -> Option<StreamId> {
        let (first, last) = (self.streams.first_key_value()?.0.0, self.streams.last_key_value()?.0.0);
        self.streams.range(StreamId(self.rng.random_range(first..=last))..).next().map(|(&id, _)| id)
    }
}

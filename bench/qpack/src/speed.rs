//! Time per header list. A first pass records each codec's traffic and checks every list; the timed
//! passes then replay it to the encoder alone and to the decoder alone, cold start included.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use larkwire_qpack::{Decoder, Encoder, Field, Hints, Limits, StreamId};

use crate::link::Message;
use crate::{lsqpack, traffic};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A workload (JSON lines) or a .qif file
    file: PathBuf,
    /// Timed passes over each connection, with the codecs taking turns. The median counts
    #[arg(long, default_value_t = 9)]
    passes: usize,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let phones = traffic::read(&args.file)?;
    let mut totals = [[Duration::ZERO; 2]; 3];
    for messages in &phones {
        // Both codecs read each list from one buffer.
        let messages: Vec<_> = messages.iter().map(repacked).collect();
        let lists: Vec<_> = messages.iter().map(|message| lsqpack::List::new(&message.fields)).collect();
        let mut timers: [Box<dyn FnMut() -> [Duration; 2]>; 3] =
            [timer(LsQpack(&lists)), timer(Larkwire(&messages, false)), timer(Larkwire(&messages, true))];
        let passes: Vec<_> = (0..args.passes).map(|_| timers.each_mut().map(|timer| timer())).collect();
        for (codec, totals) in totals.iter_mut().enumerate() {
            for (side, total) in totals.iter_mut().enumerate() {
                let mut times: Vec<_> = passes.iter().map(|pass| pass[codec][side]).collect();
                *total += *times.select_nth_unstable(args.passes / 2).1;
            }
        }
    }
    let lists = phones.iter().map(Vec::len).sum::<usize>() as u32;
    for (name, [encode, decode]) in ["ls-qpack", "standard", "compact"].into_iter().zip(totals) {
        let ratio = (encode + decode).div_duration_f64(totals[0].iter().sum());
        let (encode, decode) = ((encode / lists).as_nanos(), (decode / lists).as_nanos());
        println!("{name:<9} encode {encode:>5} ns  decode {decode:>5} ns  both {ratio:.2} of ls-qpack");
    }
    Ok(())
}

fn repacked(message: &Message) -> Message {
    let mut text = Field::new("", lsqpack::List::new(&message.fields).text).value;
    let fields = message
        .fields
        .iter()
        .map(|field| Field::new(text.split_to(field.name.len()), text.split_to(field.value.len())));
    Message { fields: fields.collect(), ..*message }
}

/// The bytes that one list puts on each stream.
#[derive(Default, Clone)]
struct Wire {
    block: Vec<u8>,
    inserts: Vec<u8>,
    feedback: Vec<u8>,
}

/// One connection's lists, and both ends for them. Ends take the list's number.
trait Codec {
    fn lists(&self) -> usize;
    /// Takes the feedback on the previous list, then fills the block and inserts.
    fn encoder(&self) -> impl FnMut(usize, &[u8], &mut Wire);
    /// Decodes into the feedback, and compares with the original if `check`.
    fn decoder(&self, check: bool) -> impl FnMut(usize, &Wire, &mut Vec<u8>);
}

fn timer<'a>(codec: impl Codec + 'a) -> Box<dyn FnMut() -> [Duration; 2] + 'a> {
    let mut record: Vec<Wire> = Vec::new();
    {
        let (mut encode, mut decode) = (codec.encoder(), codec.decoder(true));
        for number in 0..codec.lists() {
            let (mut wire, mut feedback) = (Wire::default(), Vec::new());
            encode(number, record.last().map_or(&[], |wire| &wire.feedback), &mut wire);
            decode(number, &wire, &mut feedback);
            record.push(Wire { feedback, ..wire });
        }
    }
    Box::new(move || {
        let (mut encode, mut decode) = (codec.encoder(), codec.decoder(false));
        let (mut scratch, mut feedback) = (Wire::default(), &[][..]);
        let start = Instant::now();
        for (number, wire) in record.iter().enumerate() {
            encode(number, feedback, black_box(&mut scratch));
            feedback = &wire.feedback;
        }
        let encoded = Instant::now();
        for (number, wire) in record.iter().enumerate() {
            decode(number, wire, black_box(&mut scratch.feedback));
        }
        [encoded - start, encoded.elapsed()]
    })
}

struct LsQpack<'a>(&'a [lsqpack::List]);

impl Codec for LsQpack<'_> {
    fn lists(&self) -> usize {
        self.0.len()
    }

    fn encoder(&self) -> impl FnMut(usize, &[u8], &mut Wire) {
        let mut encoder = lsqpack::Encoder::new(Limits::default());
        move |number, feedback, wire| {
            encoder.on_decoder_stream(feedback);
            encoder.encode(4 * number as u64, &self.0[number], &mut wire.block, &mut wire.inserts);
        }
    }

    fn decoder(&self, check: bool) -> impl FnMut(usize, &Wire, &mut Vec<u8>) {
        let mut decoder = lsqpack::Decoder::new(Limits::default());
        move |number, wire, feedback| {
            let text = decoder.decode(4 * number as u64, &wire.block, &wire.inserts, feedback);
            assert!(!check || text == self.0[number].text);
        }
    }
}

/// The lists, and whether blocks are compact.
struct Larkwire<'a>(&'a [Message], bool);

impl Codec for Larkwire<'_> {
    fn lists(&self) -> usize {
        self.0.len()
    }

    fn encoder(&self) -> impl FnMut(usize, &[u8], &mut Wire) {
        let mut encoder = Encoder::new(4096);
        encoder.set_peer_limits(Limits { compact: self.1, ..Limits::default() });
        move |number, feedback, Wire { block, inserts, .. }| {
            let Message { fields, interactive, .. } = &self.0[number];
            block.clear();
            inserts.clear();
            encoder.on_decoder_stream(feedback).unwrap();
            let hints = Hints { interactive: *interactive, ..Hints::default() };
            encoder.encode(StreamId(4 * number as u64), fields, hints, block, inserts);
        }
    }

    fn decoder(&self, check: bool) -> impl FnMut(usize, &Wire, &mut Vec<u8>) {
        let mut decoder = Decoder::new(Limits { compact: self.1, ..Limits::default() });
        move |number, wire, feedback| {
            decoder.on_encoder_stream(&wire.inserts).unwrap();
            let section = decoder.begin(StreamId(4 * number as u64), &wire.block).unwrap().unwrap();
            let fields = black_box(decoder.decode(section, &wire.block).unwrap());
            assert!(!check || fields == self.0[number].fields);
            feedback.clear();
            decoder.take_instructions(feedback);
        }
    }
}

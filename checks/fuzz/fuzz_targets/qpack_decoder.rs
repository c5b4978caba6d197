//! Whatever a peer sends, the decoder does not panic and keeps to its limits.
//!
//! Honest lists are mixed in, so that the fuzzer starts from tables with patterns and templates.

#![no_main]

use larkwire_qpack::{Decoder, Encoder, Error, Field, Hints, Limits, Minter, Section, StreamId};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

#[derive(Debug, Arbitrary)]
struct Input<'a> {
    table_bytes: u16,
    blocked_streams: u8,
    compact: bool,
    honest_lists: u8,
    steps: Vec<Step<'a>>,
}

#[derive(Debug, Arbitrary)]
enum Step<'a> {
    Instructions(&'a [u8]),
    Block(&'a [u8]),
    /// The last honest block, with one byte changed.
    Damaged(u8, u8),
    Cancel(u8),
}

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let _connection_error = run(input);
});

fn run(Input { table_bytes, blocked_streams, compact, honest_lists, steps }: Input<'_>) -> Result<(), Error> {
    let limits = Limits {
        table_bytes: table_bytes.into(),
        blocked_streams: blocked_streams.into(),
        section_bytes: 4096,
        compact,
    };
    let mut decoder = Decoder::new(limits);
    let honest = warm_up(&mut decoder, limits, honest_lists % 8);
    let mut blocked: Vec<(StreamId, Section, Vec<u8>)> = Vec::new();
    for (stream, step) in (0..).map(StreamId).zip(steps) {
        let mut block = honest.clone();
        match step {
            Step::Instructions(bytes) => decoder.on_encoder_stream(bytes)?,
            Step::Cancel(stream) => {
                decoder.cancel(StreamId(stream.into()));
                blocked.retain(|&(other, ..)| other != StreamId(stream.into()));
            }
            Step::Block(bytes) => {
                blocked.extend(decoder.begin(stream, bytes)?.map(|section| (stream, section, bytes.to_vec())))
            }
            Step::Damaged(at, change) => {
                block.get_mut(usize::from(at)).into_iter().for_each(|byte| *byte ^= change);
                blocked.extend(decoder.begin(stream, &block)?.map(|section| (stream, section, block)));
            }
        }
        for (stream, section, block) in
            blocked.extract_if(.., |(_, section, _)| decoder.is_ready(section)).collect::<Vec<_>>()
        {
            match decoder.decode(section, &block) {
                Err(Error::SectionTooLarge) => decoder.cancel(stream),
                fields => assert!(fields?.iter().map(Field::size).sum::<usize>() <= limits.section_bytes),
            }
        }
        decoder.take_instructions(&mut Vec::new());
        assert!(
            decoder.blocked_streams() <= limits.blocked_streams
                && decoder.memory_bytes() <= limits.memory_bound()
        );
    }
    Ok(())
}

/// Sends honest lists, and returns the last block.
fn warm_up(decoder: &mut Decoder, limits: Limits, lists: u8) -> Vec<u8> {
    let (mut encoder, minter, mut block) =
        (Encoder::new(limits.table_bytes), Minter::new([7; 16]), Vec::new());
    encoder.set_peer_limits(limits);
    encoder.set_minter(minter.clone());
    for number in 0..u64::from(lists) {
        let span = u64::from_be_bytes(minter.span_id());
        let fields = [
            Field::new(":path", format!("/tiles/{}/{}.png", number * 97, "abc".repeat(number as usize))),
            Field::new("date", format!("Fri, 15 Jan 2027 08:00:{number:02} GMT")),
            Field::new("trace", format!("4bf92f3577b34da6a3ce929d0e0e4736-{span:016x};{span}")),
            Field::new("agent", "fuzz"),
        ];
        let (stream, mut instructions, mut feedback) = (StreamId(1 << 32 | number), Vec::new(), Vec::new());
        block.clear();
        encoder.encode(stream, &fields, Hints::default(), &mut block, &mut instructions);
        decoder.on_encoder_stream(&instructions).unwrap();
        let section = decoder.begin(stream, &block).unwrap().unwrap();
        assert_eq!(decoder.decode(section, &block).unwrap(), fields);
        decoder.take_instructions(&mut feedback);
        encoder.on_decoder_stream(&feedback).unwrap();
    }
    block
}

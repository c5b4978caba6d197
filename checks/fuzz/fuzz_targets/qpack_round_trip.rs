//! Any lists arrive exactly, above all values that nearly fit a pattern learned from earlier ones.
//! After that, no decoder stream makes the encoder panic.

#![no_main]

use std::time::Duration;

use larkwire_qpack::{Decoder, Encoder, Field, Hints, Limits, StreamId};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

#[derive(Debug, Arbitrary)]
struct Input<'a> {
    table_bytes: u16,
    compact: bool,
    /// By how many seconds the encoder's clock, if it has one, is past the times in [`VALUES`].
    clock: Option<i8>,
    decoder_stream: [u8; 8],
    edits: Vec<Edit<'a>>,
}

/// Replaces part of one value, which makes the next list.
#[derive(Debug, Arbitrary)]
struct Edit<'a> {
    field: u8,
    at: u8,
    removed: u8,
    added: &'a [u8],
}

const VALUES: [&str; 9] = [
    "s=1800000000&ms=1800000000123&us=1800000000123456",
    "/v2/7/0042.png?t=2027-01-15T08:00:00.123Z&key=a-b",
    "Fri, 15 Jan 2027 08:00:00 GMT",
    "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01",
    "1d51d990-20f0-448d-a6e6-9c14be8384fc",
    "Root=1-6b49d200-bd862e3fe1be46a994272793",
    "01M2PA8FP9BAFE14W8JM5WFYFQ",
    "18446744073709551615",
    "SASLTVtJVp+AQ2p1v8FGiCfz/MTFyXtCl4jQU8bx3H==",
];

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let limits = Limits {
        table_bytes: input.table_bytes.into(),
        section_bytes: usize::MAX,
        compact: input.compact,
        ..Limits::default()
    };
    let (mut encoder, mut decoder) = (Encoder::new(limits.table_bytes), Decoder::new(limits));
    encoder.allow_wide_table();
    encoder.set_peer_limits(limits);
    if let Some(seconds) = input.clock {
        encoder.set_time(Duration::from_secs(1_800_000_000_u64.strict_add_signed(seconds.into())));
    }
    let mut values = VALUES.map(Vec::from);
    for (stream, Edit { field, at, removed, added }) in (0..).map(StreamId).zip(input.edits) {
        let field = usize::from(field) % values.len();
        let value = &mut values[field];
        let at = usize::from(at) % (value.len() + 1);
        value.splice(at..value.len().min(at + usize::from(removed % 4)), added.iter().copied());
        let fields = [Field::new(vec![b'a' + field as u8], value.clone()), Field::new("any", value.clone())];

        let (mut block, mut instructions, mut feedback) = (Vec::new(), Vec::new(), Vec::new());
        encoder.encode(stream, &fields, Hints::default(), &mut block, &mut instructions);
        let section = decoder.begin(stream, &block).unwrap().unwrap();
        decoder.on_encoder_stream(&instructions).unwrap();
        assert_eq!(decoder.decode(section, &block).unwrap(), fields);
        decoder.take_instructions(&mut feedback);
        encoder.on_decoder_stream(&feedback).unwrap();
    }
    let _connection_error = encoder.on_decoder_stream(&input.decoder_stream);
});

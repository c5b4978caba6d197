//! What h2 is given of a server's frames does not depend on how their bytes were split on the way.

#![no_main]

use futures_util::FutureExt;
use larkwire_runtime::http2::check_http2_sections;
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tokio::io::{AsyncReadExt, join, sink};

#[derive(Debug, Arbitrary)]
struct Input<'a> {
    section_limit: u16,
    cuts: [u16; 2],
    frames: Vec<Frame<'a>>,
    rest: &'a [u8],
}

#[derive(Debug, Arbitrary)]
struct Frame<'a> {
    kind: u8,
    flags: u8,
    stream: u8,
    payload: &'a [u8],
}

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let mut bytes = Vec::new();
    for Frame { kind, flags, stream, payload } in input.frames {
        bytes.extend(&(payload.len() as u32).to_be_bytes()[1..]);
        bytes.extend([kind % 11, flags, 0, 0, 0, stream % 4]);
        bytes.extend(payload);
    }
    bytes.extend(input.rest);
    let passed = |cuts: [u16; 2]| {
        let (first, rest) = bytes.split_at(usize::from(cuts[0]) % (bytes.len() + 1));
        let (second, third) = rest.split_at(usize::from(cuts[1]) % (rest.len() + 1));
        let server = join(first.chain(second).chain(third), sink());
        let mut checked = check_http2_sections(server, input.section_limit.into());
        let mut passed = Vec::new();
        checked.read_to_end(&mut passed).now_or_never().expect("nothing waits").ok().map(|_| passed)
    };
    assert_eq!(passed(input.cuts), passed([0, 0]));
});

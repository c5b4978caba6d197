//! What h2 is given of a server's frames does not depend on how their bytes were split on the way.

#![no_main]

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};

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

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// The reader yields after each head, but has nothing to wait for.
fn finish<T>(read: impl Future<Output = T>) -> T {
    let woken = Arc::new(Woken(false.into()));
    let waker = Waker::from(woken.clone());
    let mut read = pin!(read);
    loop {
        if let Poll::Ready(result) = read.as_mut().poll(&mut Context::from_waker(&waker)) {
            return result;
        }
        assert!(woken.0.swap(false, Relaxed), "nothing waits");
    }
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
        finish(checked.read_to_end(&mut passed)).ok().map(|_| passed)
    };
    assert_eq!(passed(input.cuts), passed([0, 0]));
});

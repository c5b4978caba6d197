//! The reader of QUIC frames stays inside the packet, whatever the packet holds.

#![no_main]

/// The reader is private to a module of this name.
#[path = "../../crates/proto/src/quic/wire"]
mod quic {
    #[allow(dead_code, reason = "only the reading half is fuzzed")]
    mod frame;

    pub(crate) fn read(payload: &[u8]) {
        let mut end = 0;
        for (range, frame) in frame::frames(payload) {
            assert!(end <= range.start && range.start < range.end && range.end <= payload.len());
            end = range.end;
            if let frame::Frame::Ack(ack) = frame {
                assert!(ack.ranges().all(|range| !range.is_empty() && *range.end() <= ack.largest));
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|payload: &[u8]| quic::read(payload));

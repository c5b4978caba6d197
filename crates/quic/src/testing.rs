//! Lets a fuzzer reach the parsers without a connection around them.

use crate::coding::{Reader, VarInt};
use crate::frame::{Frame, Frames};
use crate::packet::Header;
use crate::repair::Decoder;
use crate::stream_id::Side;
use crate::time::Time;
use crate::transport_parameters::TransportParameters;

/// Gives `input` to the parser that its first byte picks, and panics if the result cannot be right.
#[cfg_attr(not(feature = "testing"), allow(unreachable_pub))]
pub fn fuzz_parsers(input: &[u8]) {
    let Some((parser, bytes)) = input.split_first() else { return };
    match parser % 5 {
        0 => headers(bytes),
        1 => frames(bytes),
        2 => [Side::Client, Side::Server].into_iter().for_each(|sender| parameters(sender, bytes)),
        3 => _ = crate::endpoint::token::fuzz(bytes),
        _ => parity(bytes),
    }
}

fn headers(mut datagram: &[u8]) {
    while let Some(header) = Header::parse(datagram) {
        assert!(
            header.number_at <= header.len && header.len > header.destination.len() + header.source.len()
        );
        datagram = &datagram[header.len..];
    }
}

fn frames(payload: &[u8]) {
    for (count, frame) in Frames::new(payload).enumerate() {
        assert!(count < payload.len());
        match frame {
            Ok(Frame::Ack(ack)) => {
                let mut above = ack.largest + 2;
                for range in ack.ranges().take(64) {
                    assert!(!range.is_empty() && range.end() + 2 <= above && ack.contains(*range.start()));
                    assert!(!ack.contains(range.end() + 1));
                    above = *range.start();
                }
            }
            Ok(Frame::Stream(range, data)) => {
                let mut again = Vec::new();
                range.put_header(true, &mut again);
                again.extend(data);
                assert!(range.end() <= VarInt::MAX.0 && again.len() == range.frame_len());
                let read = Frames::new(&again).next();
                assert!(
                    matches!(read, Some(Ok(Frame::Stream(same, bytes))) if same == range && bytes == data)
                );
            }
            _ => {}
        }
    }
}

fn parameters(sender: Side, encoded: &[u8]) {
    if let Ok(read) = TransportParameters::decode(sender, encoded) {
        let again = TransportParameters::decode(sender, &read.encode());
        assert_eq!(again, Ok(TransportParameters { preferred_id: None, ..read }));
    }
}

/// Packets, each as its number and its counted payload.
fn parity(packets: &[u8]) {
    let (mut rest, mut decoder) = (Reader(packets), Decoder::default());
    while let Some((number, payload)) = rest.varint().zip(rest.counted()) {
        for frame in Frames::new(payload).flatten() {
            match frame {
                Frame::Stream(range, data) => decoder.on_stream(range, data),
                Frame::Parity(body) => decoder.on_parity(body),
                Frame::Ping => decoder.on_ping(),
                _ => {}
            }
        }
        let rebuilt = decoder.on_packet(Time::START, number).unwrap_or_default();
        assert!(
            rebuilt.iter().map(Vec::len).sum::<usize>() <= packets.len(),
            "more is rebuilt than was sent"
        );
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn the_parsers_survive_seeded_bytes() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200_000 {
            // Small bytes make the lengths and types that parse.
            let (len, top) = (rng.random_range(0..120), [3, 17, 32, 255][rng.random_range(0..4)]);
            let mut input: Vec<u8> = (0..len).map(|_| rng.random_range(0..=top)).collect();
            if rng.random_ratio(1, 8) {
                // The types of RFC 10069 take two bytes.
                input.splice(..0, [0x7e, rng.random_range(0x75..=0x7c)]);
            }
            input.insert(0, rng.random());
            super::fuzz_parsers(&input);
        }
    }
}

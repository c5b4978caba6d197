//! Faults that other QPACK implementations have shipped.

use larkwire_qpack::{Decoder, Encoder, Error, Fault, Field, Hints, Limits, MAX_OPEN_SECTIONS, StreamId};

use crate::pair::{Pair, decode, feedback, limits};
use crate::policies::Naive;

/// Three entries of `numbered` fill it, and insert counts wrap at eight.
const SMALL: Limits = Limits { table_bytes: 128, blocked_streams: 2, section_bytes: 1000, compact: false };

fn numbered(number: usize) -> [Field; 1] {
    [Field::new("x", format!("{number:04}"))]
}

fn naive(limits: Limits) -> Pair {
    Pair::with_encoder(Encoder::with_policy(limits.table_bytes, Naive), limits)
}

/// A small decoder that has been given the entries `numbered(0..count)`.
fn decoder_after(count: usize) -> Decoder {
    let mut decoder = Decoder::new(SMALL);
    decoder.on_encoder_stream(b"\x3f\x61").unwrap();
    (0..count)
        .for_each(|number| decoder.on_encoder_stream(format!("\x41x\x04{number:04}").as_bytes()).unwrap());
    decoder
}

#[test]
fn relative_indices_stay_relative_after_many_evictions() {
    let mut decoder = decoder_after(1003);
    assert_eq!(
        decode(&mut decoder, 0, &[4, 0, 0x80, 0x82]).unwrap(),
        [numbered(1002), numbered(1000)].concat()
    );
    decoder.on_encoder_stream(&[0x01]).unwrap();
    assert_eq!(
        decode(&mut decoder, 4, &[5, 0x81, 0x11, 0x10]).unwrap(),
        [numbered(1001), numbered(1002)].concat()
    );
}

#[test]
fn a_duplicate_or_a_name_reference_may_evict_its_own_source() {
    let mut decoder = decoder_after(3);
    decoder.on_encoder_stream(b"\x02\x82\x04next").unwrap();
    assert_eq!(
        decode(&mut decoder, 0, &[6, 0, 0x81, 0x80]).unwrap(),
        [numbered(0), [Field::new("x", "next")]].concat()
    );
}

#[test]
fn a_required_insert_count_that_wraps_to_zero_or_below_is_rejected() {
    for encoded in [1, 6, 8] {
        let begun = decoder_after(0).begin(StreamId(0), &[encoded, 0]);
        assert_eq!(begun.unwrap_err(), Error::Block(Fault::BadInsertCount));
    }
}

#[test]
fn an_unacknowledged_entry_is_not_evicted() {
    let mut pair = naive(Limits { blocked_streams: 0, ..SMALL });
    (0..10).for_each(|number| drop(pair.encode(&numbered(number))));
    assert_eq!((pair.encoder.stats().inserts, pair.encoder.open_sections()), (3, 0));
}

#[test]
fn an_entry_is_not_evicted_while_an_unacknowledged_block_refers_to_it() {
    for (mut pair, repeats) in
        [(naive(SMALL), 1), (Pair::new(Limits { table_bytes: 256, ..limits(true) }), 6)]
    {
        let first = [Field::new("x", "the value that a late block uses")];
        pair.send(&first);
        let (stream, late) = pair.encode(&first);
        for number in 0..100 {
            (0..repeats)
                .for_each(|_| _ = pair.send(&[Field::new("x", format!("{:x}", u128::MAX / (number + 7)))]));
        }
        assert_eq!(decode(&mut pair.decoder, stream, &late).unwrap(), first);
    }
}

#[test]
fn an_insert_is_acknowledged_once() {
    let mut decoder = decoder_after(3);
    decode(&mut decoder, 4, &[3, 0, 0x80]).unwrap();
    assert_eq!(feedback(&mut decoder), [0x84, 0x01]);
    decode(&mut decoder, 8, &[4, 0, 0x80]).unwrap();
    assert_eq!(feedback(&mut decoder), [0x88]);

    let mut pair = naive(SMALL);
    pair.encode(&numbered(0));
    assert_eq!(pair.encoder.on_decoder_stream(&[0x84, 0x01]), Err(Error::DecoderStream(Fault::BadIncrement)));
}

#[test]
fn exactly_as_many_streams_as_the_limit_may_block() {
    for blocked_streams in [0, 1, 16, 100] {
        let limits = Limits { blocked_streams, ..SMALL };
        let mut decoder = Decoder::new(limits);
        (0..blocked_streams as u64).for_each(|stream| _ = decoder.begin(StreamId(stream), &[2, 0]).unwrap());
        assert_eq!(
            decoder.begin(StreamId(999), &[2, 0]).unwrap_err(),
            Error::Block(Fault::TooManyBlockedStreams)
        );

        for mut pair in [naive(limits), Pair::new(Limits { blocked_streams, ..crate::pair::limits(true) })] {
            (0..200).for_each(|_| drop(pair.encode(&numbered(0))));
            assert_eq!(pair.encoder.stats().risked_sections, blocked_streams as u64);
        }
    }
}

#[test]
fn an_unblocked_or_reset_stream_is_no_longer_counted() {
    let mut decoder = decoder_after(0);
    for round in 0..1000 {
        let (block, streams) =
            ([(round + 1) as u8 % 8 + 1, 0], [StreamId(8 * round), StreamId(8 * round + 4)]);
        streams.iter().for_each(|&stream| _ = decoder.begin(stream, &block).unwrap());
        assert_eq!(decoder.blocked_streams(), 2);
        decoder.cancel(streams[0]);
        decoder.on_encoder_stream(b"\x41x\x00").unwrap();
        assert_eq!(
            (decoder.blocked_streams(), decoder.next_unblocked(), decoder.next_unblocked()),
            (0, Some(streams[1]), None)
        );
        feedback(&mut decoder);
    }
    assert!(decoder.memory_bytes() <= SMALL.memory_bound());
}

#[test]
fn a_small_block_cannot_expand_past_the_limit_in_headers_or_in_trailers() {
    let mut decoder = decoder_after(1);
    let block = |lines| [vec![2, 0], vec![0x80; lines]].concat();
    assert_eq!(decode(&mut decoder, 0, &block(27)).unwrap().len(), 27);
    assert_eq!(decode(&mut decoder, 0, &block(28)), Err(Error::SectionTooLarge));
    assert_eq!(decode(&mut decoder, 4, &block(1 << 20)), Err(Error::SectionTooLarge));
}

#[test]
fn nothing_is_queued_for_an_encoder_stream_that_has_no_credit() {
    for compact in [false, true] {
        let mut pair = Pair::new(limits(compact));
        for stream in 0..100 {
            let (hints, mut block) = (Hints { instruction_credit: 0, ..Hints::default() }, Vec::new());
            pair.encoder.encode(StreamId(stream), &numbered(0), hints, &mut block, &mut pair.inserts);
            assert_eq!(decode(&mut pair.decoder, stream, &block).unwrap(), numbered(0));
        }
        assert!(pair.inserts.is_empty() && pair.encoder.stats().refused_inserts > 0);
    }
}

#[test]
fn a_peer_that_never_acknowledges_blocks_gets_literals() {
    for compact in [false, true] {
        let mut pair = Pair::new(limits(compact));
        pair.send(&numbered(0));
        for _ in 0..3 * MAX_OPEN_SECTIONS {
            let (stream, block) = pair.encode(&numbered(0));
            pair.decoder.on_encoder_stream(&std::mem::take(&mut pair.inserts)).unwrap();
            assert_eq!(decode(&mut pair.decoder, stream, &block).unwrap(), numbered(0));
        }
        assert_eq!(pair.encoder.open_sections(), MAX_OPEN_SECTIONS);
    }
}

#[test]
fn a_cancelled_stream_frees_the_entries_that_it_pinned() {
    let mut pair = naive(SMALL);
    let (stream, _) = pair.encode(&numbered(0));
    (1..10).for_each(|number| _ = pair.send(&numbered(number)));
    assert_eq!(pair.encoder.stats().inserts, 3);
    pair.decoder.cancel(StreamId(stream));
    pair.exchange();
    pair.send(&numbered(10));
    assert_eq!(pair.encoder.stats().inserts, 4);
}

#[test]
fn a_block_encoded_after_hundreds_of_streams_were_cancelled_pins_nothing() {
    for compact in [false, true] {
        let mut pair = Pair::new(limits(compact));
        pair.send(&numbered(0));
        (0..300).for_each(|number| pair.decoder.cancel(StreamId(8 + 4 * number)));
        pair.exchange();
        for number in 0..300 {
            assert_eq!(pair.encode(&numbered(0)).0, 8 + 4 * number);
        }
        assert_eq!(pair.encoder.open_sections(), 0);
        pair.encode(&numbered(0));
        assert_eq!(pair.encoder.open_sections(), 1, "a later stream uses the table again");
    }
}

#[test]
fn a_block_encoded_after_its_stream_was_cancelled_pins_nothing() {
    for compact in [false, true] {
        let mut pair = Pair::new(limits(compact));
        pair.send(&numbered(0));
        pair.decoder.cancel(StreamId(8));
        pair.exchange();
        assert_eq!(pair.encode(&numbered(0)).0, 8);
        assert_eq!(pair.encoder.open_sections(), 0);
    }
}

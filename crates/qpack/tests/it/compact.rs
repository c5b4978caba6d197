//! What compact blocks save, and how they get along with standard ones.

use larkwire_qpack::{Decoder, Encoder, Error, Field, Hints, Limits, Minter, StreamId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::link::{Link, median};
use crate::pair::{Pair, decode, limits};
use crate::traffic::Rider;
use crate::values::{BASE64, HEX, random_uuid, text};

/// The median and mean size of a rider's requests at 10% loss.
fn sizes(compact: bool, minter: Option<Minter>) -> (usize, u64) {
    let run = Link { minter, ..Link::new(120, 0.1) }.run(
        Encoder::new(4096),
        limits(compact),
        &Rider::new(1).panning(120),
    );
    let mean = (run.stats.block_bytes + run.stats.instruction_bytes) / run.stats.sections;
    (median(run.samples.iter().map(|sample| sample.sent)), mean)
}

#[test]
fn a_riders_request_takes_125_bytes_in_standard_blocks() {
    let (median, mean) = sizes(false, None);
    assert!(median <= 125 && mean <= 150, "{median} {mean}");
}

#[test]
fn a_riders_request_takes_40_bytes_in_compact_blocks() {
    let (median, mean) = sizes(true, None);
    assert!(median <= 40 && mean <= 55, "{median} {mean}");
}

#[test]
fn a_riders_request_takes_17_bytes_with_minted_ids() {
    let (median, mean) = sizes(true, Some(Minter::new([7; 16])));
    assert!(median <= 17 && mean <= 30, "{median} {mean}");
}

#[test]
fn the_same_list_again_takes_one_byte() {
    let (mut pair, list) = (Pair::new(limits(true)), Rider::new(1).panning(1).remove(0).fields);
    assert_eq!(median((0..20).map(|_| pair.send(&list))), 1);
}

#[test]
fn each_convention_costs_little_more_than_its_random_bits() {
    type Spell = fn(&mut SmallRng, u64) -> String;
    // A time counts as 4 bytes, since it is not sent as a difference from the last.
    let conventions: [(&str, usize, Spell); 10] = [
        ("UUID", 16, |rng, _| random_uuid(rng)),
        ("W3C", 24, |rng, _| format!("00-{}-{}-01", text(rng, HEX, 32), text(rng, HEX, 16))),
        ("Jaeger", 24, |rng, _| format!("{:x}:{:x}:0:1", rng.random::<u128>(), rng.random::<u64>())),
        ("X-Ray", 12 + 4, |rng, now| format!("Root=1-{now:08x}-{};Sampled=1", text(rng, HEX, 24))),
        ("Datadog", 8, |rng, _| (rng.random::<u64>() >> 1).to_string()),
        ("ULID", 10 + 4, |rng, now| {
            format!("01MCB{:05}{}", now % 100_000, text(rng, "0123456789ABCDEFGHJKMNPQRSTVWXYZ", 16))
        }),
        ("ISO date", 2 + 4, |rng, now| {
            format!("2027-01-15T08:{:02}:{:02}.{:03}Z", now / 60 % 60, now % 60, rng.random_range(0..1000))
        }),
        ("HTTP date", 4, |_, now| format!("Fri, 15 Jan 2027 08:{:02}:{:02} GMT", now / 60 % 60, now % 60)),
        ("signed URL", 24 + 4, |rng, now| {
            format!("/img/a.jpg?Expires={now}&Signature={}&Key-Pair-Id=K2JC", text(rng, BASE64, 32))
        }),
        ("one ID twice", 16, |rng, _| {
            format!(
                "{0:032x}, dd={1}",
                {
                    let id: u128 = rng.clone().random();
                    id
                },
                rng.random::<u128>() as u64
            )
        }),
    ];
    for (convention, random_bytes, spell) in conventions {
        let (mut pair, mut rng) = (Pair::new(limits(true)), SmallRng::seed_from_u64(1));
        let size = median(
            (0..200).map(|second| pair.send(&[Field::new("x-any", spell(&mut rng, 1_800_000_000 + second))])),
        );
        assert!(size <= random_bytes + 4, "{convention}: {size} bytes");
    }
}

#[test]
fn minted_ids_are_unique_and_differ_between_keys() {
    let ids = |key| {
        let minter = Minter::new([key; 16]);
        (0..10_000).map(move |_| minter.span_id())
    };
    assert_eq!(ids(1).chain(ids(2)).collect::<std::collections::HashSet<_>>().len(), 20_000);
}

#[test]
fn a_minted_id_is_the_same_bytes_on_another_connection_however_old_it_is() {
    let minter = Minter::new([7; 16]);
    let request = || [Field::new("x-span", format!("{:016x}", u64::from_be_bytes(minter.span_id())))];
    let first = request();
    for later in [20, 5000] {
        let mut pair = Pair::new(limits(true));
        pair.encoder.set_minter(minter.clone());
        assert!(median((0..later).map(|_| pair.send(&request()))) <= 4);
        pair.send(&first);
    }
}

#[test]
fn a_decoder_that_did_not_offer_compact_blocks_rejects_them() {
    let mut pair = Pair::new(limits(true));
    let (_, block) = pair.encode(&[Field::new("x-any", "value")]);
    assert_eq!(Decoder::new(limits(false)).begin(StreamId(0), &block).unwrap_err().code(), 0x200);
    assert_eq!(Decoder::new(limits(false)).on_encoder_stream(&pair.inserts).unwrap_err().code(), 0x201);
}

#[test]
fn a_standard_block_sent_before_settings_may_arrive_after_compact_ones() {
    let (list, mut encoder, mut early) = ([Field::new("x-any", "value")], Encoder::new(4096), Vec::new());
    encoder.encode(StreamId(0), &list, Hints::default(), &mut early, &mut Vec::new());
    let mut pair = Pair::with_encoder(encoder, limits(true));
    pair.send(&list);
    assert_eq!(decode(&mut pair.decoder, 0, &early).unwrap(), list);
}

#[test]
fn a_template_cannot_expand_past_the_limit_on_a_list() {
    let list = vec![Field::new("x-any", "v".repeat(1000)); 20];
    let mut pair = Pair::new(limits(true));
    pair.decoder = Decoder::new(Limits { section_bytes: 10_000, ..limits(true) });
    let mut smallest = usize::MAX;
    for _ in 0..10 {
        let (stream, block) = pair.encode(&list);
        pair.exchange();
        assert_eq!(decode(&mut pair.decoder, stream, &block), Err(Error::SectionTooLarge));
        pair.decoder.cancel(StreamId(stream));
        smallest = smallest.min(block.len());
    }
    assert_eq!(smallest, 1);
}

#[test]
fn a_block_that_waited_is_still_right_after_hundreds_of_later_inserts() {
    let (mut pair, mut rng) = (Pair::new(limits(true)), SmallRng::seed_from_u64(1));
    let late_list = [Field::new("x-late", "a value that is inserted at first sight")];
    let (stream, late_block) = pair.encode(&late_list);
    for _ in 0..400 {
        let list = [Field::new("x-any", text(&mut rng, BASE64, 60))];
        (0..4).for_each(|_| _ = pair.send(&list));
    }
    assert_eq!(decode(&mut pair.decoder, stream, &late_block).unwrap(), late_list);
    assert!(pair.encoder.stats().refused_inserts > 0, "the count was never about to wrap");
}

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;

use super::*;
use crate::frame::{Frame, Frames};
use crate::stream_id::{Dir, Side, StreamId};

const ROOM: usize = 1400;

/// A packet with one STREAM frame of `len` bytes that no other packet has.
fn source(number: u64, len: u16) -> (u64, Vec<u8>) {
    let stream = StreamId::new(Side::Client, Dir::Bi, number % 7);
    let data: Vec<_> =
        (0..u64::from(len)).map(|at| (((number * 31 + at) * 2_654_435_761) >> 16) as u8).collect();
    let mut frames = Vec::new();
    StreamRange { stream, offset: number * 2000, len, fin: false }.put_header(true, &mut frames);
    frames.extend(data);
    (number, frames)
}

/// Delivers what is not `lost` of `sources`, then `parity`, and returns the frames that this adds.
fn deliver(sources: &[(u64, Vec<u8>)], lost: &[usize], parity: &[Vec<u8>]) -> Vec<u8> {
    let arriving = sources
        .iter()
        .enumerate()
        .filter(|(n, _)| !lost.contains(n))
        .map(|(_, (number, frames))| (*number, frames));
    let (mut decoder, mut added) = (Decoder::default(), Vec::new());
    for (number, payload) in arriving.chain((1 << 20..).zip(parity)) {
        for frame in Frames::new(payload) {
            match frame.unwrap() {
                Frame::Stream(range, data) => decoder.on_stream(range, data),
                Frame::Parity(body) => decoder.on_parity(body),
                other => panic!("{other:?}"),
            }
        }
        for source in decoder.on_packet(Time::START, number).unwrap_or_default() {
            for frame in Frames::new(&source) {
                if let Ok(Frame::Stream(range, data)) = frame {
                    range.put_header(true, &mut added);
                    added.extend(data);
                }
            }
        }
    }
    added
}

fn frames_of(sources: &[(u64, Vec<u8>)], lost: &[usize]) -> Vec<u8> {
    lost.iter().flat_map(|&n| sources[n].1.clone()).collect()
}

fn body(first: u64, width: u64, index: u64, members: &[u8], shard_bytes: usize) -> Vec<u8> {
    let mut body = Vec::new();
    [first, width, index, members.len() as u64].into_iter().for_each(|field| put_varint(field, &mut body));
    [&body, members, &vec![0; shard_bytes]].concat()
}

#[test]
fn the_frame_is_as_specified() {
    // The line through (0, 1) and (2, 3) is x + 1, which is 193 at the first parity point, 192.
    let parity = protect(&[(300, vec![1]), (302, vec![3])], 1, HEADER_BYTES + SHARD_BYTES);
    let header = [0x6c, 0x57, 0x40, 70, 0x41, 0x2c, 1, 0, 1, 0b101];
    assert_eq!(parity, [[&header[..], &[193], &[0; 63]].concat()]);
}

#[test]
fn the_largest_block_mends_a_third_of_its_packets() {
    let sources: Vec<_> = (0..MAX_BLOCK_PACKETS as u64).map(|n| source(1000 + n, 1500)).collect();
    let lost: Vec<_> = (0..MAX_BLOCK_PACKETS).step_by(3).collect();
    assert_eq!(deliver(&sources, &lost, &protect(&sources, 100, ROOM)), frames_of(&sources, &lost));
}

#[test]
fn each_lost_frame_of_parity_costs_one_packet() {
    let sources: Vec<_> = (0..60).map(|n| source(n, 1390)).collect();
    let parity = protect(&sources, 10, ROOM);
    for spared in 0..10 {
        let lost: Vec<_> = (spared..10).collect();
        assert_eq!(deliver(&sources, &lost, &parity[spared..]), frames_of(&sources, &lost));
        assert_eq!(deliver(&sources, &lost, &parity[spared + 1..]), b"");
    }
}

#[test]
fn a_whole_block_and_repeated_parity_add_nothing() {
    let sources: Vec<_> = (0..20).map(|n| source(n, 900)).collect();
    let parity = protect(&sources, 3, ROOM);
    assert_eq!(deliver(&sources, &[], &parity), b"");
    assert_eq!(deliver(&sources, &[4], &[&parity[..], &parity].concat()), sources[4].1);
    assert_eq!(deliver(&sources, &[4, 5, 6], &vec![parity[0].clone(); 3]), b"");
}

#[test]
fn fields_out_of_range_are_refused() {
    let is_read = |body: Vec<u8>| Block::read(&body).is_some();
    assert!(is_read(body((1 << 62) - 1, 24, 24 * 64 - 1, &[0xff; 24], 64)));
    assert!(!is_read(body(0, 0, 0, &[1], 0)), "no width");
    assert!(!is_read(body(0, 25, 0, &[1], 64)), "too wide");
    assert!(!is_read(body(0, 1, 0, &[1; 25], 64)), "too many members");
    assert!(!is_read(body(0, 1, 63, &[1], 128)), "a 65th row");
    assert!(!is_read(body(0, 1, (1 << 62) - 1, &[1], 64)), "an index far past the rows");
    assert!(!is_read(body(0, 1, 0, &[1], 65)), "part of a shard");
    let header = body(300, 2, 0, &[1, 1], 0);
    assert!((0..header.len()).all(|len| !is_read(header[..len].to_vec())), "cut short");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_losses_that_were_provided_for_are_rebuilt_exactly(
        numbers in subsequence((0..MAX_BLOCK_PACKETS as u64).collect::<Vec<_>>(), 1..MAX_BLOCK_PACKETS),
        lengths in vec(0..1400u16, MAX_BLOCK_PACKETS),
        mut lost in subsequence((0..MAX_BLOCK_PACKETS).collect::<Vec<_>>(), 1..=MAX_PARITY_ROWS),
        room in 1100..1500usize,
    ) {
        let sources: Vec<_> = numbers.iter().zip(lengths).map(|(number, len)| source(*number, len)).collect();
        lost.retain(|&n| n < sources.len());
        let mut parity = protect(&sources, lost.len(), room);
        prop_assert!(parity.iter().all(|frame| frame.len() <= room));
        parity.reverse();
        prop_assert_eq!(deliver(&sources, &lost, &parity), frames_of(&sources, &lost));
    }

    #[test]
    fn made_up_parity_yields_no_more_than_its_own_length(
        (width, index) in (1..4usize, 0..200usize),
        members in vec(any::<u8>(), 0..3),
        shards in vec(any::<Shard>(), 0..22),
    ) {
        let sources: Vec<_> = (0..12).map(|n| source(n, 300)).collect();
        let added = deliver(&sources, &[], &[Block { first: 0, members, width }.frame(index, &shards)]);
        // A last frame with no Length field gains one.
        prop_assert!(added.len() <= shards.len() * (SHARD_BYTES + 2));
    }
}

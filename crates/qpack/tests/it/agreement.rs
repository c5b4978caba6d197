//! Never silently wrong: under any delay, reordering, reset and policy, a list arrives exactly.

use std::sync::atomic::{AtomicU64, Ordering};

use larkwire_qpack::policy::StaticIndex;
use larkwire_qpack::{Field, Limits, PLAIN_PREFIX, Sensitivity, write_plain_lines};
use proptest::prelude::*;

use crate::chaos::{self, Mode};
use crate::pair::{Pair, decode, limits};

fn holds_for_many_seeds(mode: Mode) {
    let runs: Vec<_> = (0..120).map(|seed| chaos::run(mode, seed, 600)).collect();
    assert!(runs.iter().any(|stats| stats.inserts > 256), "no insert count wrapped around");
    assert!(
        runs.iter().any(|stats| stats.risked_sections > 0)
            && runs.iter().any(|stats| stats.refused_inserts > 0)
    );
}

#[test]
fn standard_blocks_arrive_exactly() {
    holds_for_many_seeds(Mode::Standard);
}

#[test]
fn compact_blocks_arrive_exactly() {
    holds_for_many_seeds(Mode::Compact);
}

#[test]
fn blocks_of_a_wide_table_arrive_exactly() {
    let runs: Vec<_> = (0..40).map(|seed| chaos::run(Mode::Wide, seed, 400)).collect();
    assert!(runs.iter().any(|stats| stats.inserts > 1024 && stats.risked_sections > 0));
}

#[test]
fn resting_at_any_moment_changes_no_byte() {
    for (mode, seeds) in [(Mode::Compact, 60), (Mode::Wide, 8), (Mode::Standard, 5)] {
        for seed in 0..seeds {
            let (_, rested) = chaos::run_with(mode, seed, 300, |encoder, decoder| {
                encoder.rest();
                decoder.rest();
            });
            assert!(rested == chaos::run_with(mode, seed, 300, |_, _| ()).1, "{mode:?}, seed {seed}");
        }
    }
}

#[test]
fn a_peer_that_has_not_allowed_a_wide_table_is_sent_no_more_entries_than_a_narrow_one_holds() {
    let mut pair = Pair::new(Limits { table_bytes: 16 * 1024, ..limits(true) });
    let fields: Vec<_> = (0..200).map(|it| Field::new(format!("x-{it}"), format!("value-{it}"))).collect();
    (0..10).for_each(|_| _ = pair.send(&fields));
    assert!((122..=128).contains(&pair.decoder.insert_count()), "{}", pair.decoder.insert_count());
}

#[test]
fn a_naive_policy_cannot_break_agreement() {
    holds_for_many_seeds(Mode::Naive);
}

#[test]
fn a_reckless_policy_cannot_break_agreement() {
    holds_for_many_seeds(Mode::Reckless);
}

/// An entry of the static table or else a name, any other value, and whether it may never be indexed.
type Line = (Option<u8>, Vec<u8>, Option<Vec<u8>>, bool);

proptest! {
    #[test]
    fn any_bytes_round_trip(fields: Vec<(Vec<u8>, Vec<u8>)>, compact: bool) {
        let fields: Vec<_> = fields.into_iter().map(|(name, value)| Field::new(name, value)).collect();
        let mut pair = Pair::new(limits(compact));
        for _ in 0..3 {
            pair.send(&fields);
        }
    }

    #[test]
    fn a_plain_block_arrives_exactly_among_any_others(lines: Vec<Line>, compact: bool) {
        let field = |(index, name, value, is_secret): Line| {
            let entry = index.and_then(|index| StaticIndex::new(u64::from(index) % 99));
            let name = entry.map_or(name, |entry| entry.name().into());
            let value = value.or(entry.map(|entry| entry.value().into())).unwrap_or_default();
            Field::new(name, value).with_sensitivity(if is_secret { Sensitivity::NeverIndex } else { Sensitivity::Normal })
        };
        let fields = Vec::from_iter(lines.into_iter().map(field));
        let mut block = PLAIN_PREFIX.to_vec();
        write_plain_lines(&fields, &mut block);
        let mut pair = Pair::new(limits(compact));
        for stream in 0..4 {
            prop_assert_eq!(&decode(&mut pair.decoder, 1000 + 4 * stream, &block).unwrap(), &fields);
            pair.send(&fields);
        }
    }
}

#[test]
#[ignore = "takes many minutes; run it with --release"]
fn a_hundred_million_lists_arrive_exactly() {
    const LISTS_PER_SEED: u64 = 4000;
    const MODES: [Mode; 5] = [Mode::Standard, Mode::Compact, Mode::Compact, Mode::Reckless, Mode::Naive];
    let next_seed = AtomicU64::new(0);
    let work = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let seeds = seeds.take_while(|&seed| seed < 100_000_000 / LISTS_PER_SEED);
        seeds
            .map(|seed| chaos::run(MODES[seed as usize % MODES.len()], seed, LISTS_PER_SEED).sections)
            .sum::<u64>()
    };
    let total: u64 = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..std::thread::available_parallelism().unwrap().get()).map(|_| scope.spawn(work)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert_eq!(total, 100_000_000);
}

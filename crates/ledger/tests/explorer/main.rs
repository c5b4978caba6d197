//! Explores the guard's rules exhaustively: no order of steps and faults may lose a confirmed commit, and with any one
//! rule taken out, some order has to. Every decision is made by `deploy/patroni/bin/larkwire_guard/rules.py` itself.
//!
//! `cargo test -p larkwire-ledger --test explorer -- --nocapture` prints the number of states and each counterexample.

mod a_commit_is_lost_unless;
mod hash;
mod rules;
mod search;
mod shard;
mod steps;
mod wal;

use self::search::explore;
use self::shard::Shard;
use self::steps::{Scenario, Step};

const FAILOVERS: Scenario = Scenario {
    start: Shard::healthy,
    elections: 2,
    commits: 2,
    loses_record: false,
    spoils_all_disks: false,
    looks_past_the_watermark: false,
};
const THREE_ELECTIONS: Scenario = Scenario { elections: 3, commits: 1, ..FAILOVERS };
const LOST_RECORD: Scenario = Scenario { loses_record: true, ..FAILOVERS };
const OLD_DISKS: Scenario = Scenario { spoils_all_disks: true, commits: 1, ..FAILOVERS };
const FOREIGN_DISKS: Scenario = Scenario { start: Shard::upgrading, commits: 1, ..FAILOVERS };

fn assert_loses_nothing(scenario: Scenario) {
    let explored =
        explore(scenario, None).unwrap_or_else(|steps| panic!("a confirmed commit is lost:\n{steps}"));
    println!("{} states", explored.states);
    // Rules that allowed nothing would lose nothing either.
    assert_eq!(explored.last_confirming_timeline, (scenario.start)().standing.reserved + scenario.elections);
    for step in [Step::FetchesWal, Step::TakesACopy, Step::EmptiesItsFolder, Step::ReturnsWithAnotherDisk] {
        assert!(explored.has_taken(step), "no node ever {step:?}");
    }
    assert_eq!(explored.has_taken(Step::SeesEtcdLoseTheRecord), scenario.loses_record);
    assert_eq!(explored.has_taken(Step::RaisesTheWatermark), scenario.spoils_all_disks);
}

/// It includes every state of [`FAILOVERS`].
#[test]
fn two_elections_lose_nothing_even_if_etcd_loses_the_record() {
    assert_loses_nothing(LOST_RECORD);
}

#[test]
fn three_elections_lose_nothing() {
    assert_loses_nothing(THREE_ELECTIONS);
}

#[test]
fn nothing_below_the_watermark_is_lost_however_many_disks_come_back_old() {
    assert_loses_nothing(OLD_DISKS);
}

/// A limit. Two disks that went back to just before a commit are the same as two that never had it, and so is etcd. Every
/// member must be able to lead in the second case. An edge or a witness that saw the commit declares the loss.
#[test]
fn a_commit_above_the_watermark_is_lost_if_both_its_disks_come_back_old() {
    assert!(explore(Scenario { looks_past_the_watermark: true, ..OLD_DISKS }, None).is_err());
}

#[test]
fn nothing_is_lost_to_a_disk_from_before_the_guard() {
    assert_loses_nothing(FOREIGN_DISKS);
}

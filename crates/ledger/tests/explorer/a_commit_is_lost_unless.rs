//! Each rule, taken out by itself.

use crate::search::explore;
use crate::{FAILOVERS, FOREIGN_DISKS, LOST_RECORD, OLD_DISKS, THREE_ELECTIONS};

/// Makes a test of each rule: its name, a scenario, its text in `rules.py`, and the text that takes it out.
macro_rules! rules {
    ($($name:ident: $scenario:expr, $rule:literal => $without_it:literal;)*) => {
        $(#[test]
        fn $name() {
            match explore($scenario, Some(($rule, $without_it))) {
                Ok(explored) => panic!("none of {} states needs this rule", explored.states),
                Err(steps) => println!("{steps}"),
            }
        })*
    };
}

rules! {
    a_proof_needs_more_than_one_trusted_node: FAILOVERS,
        "len(trusted) >= MEMBERS - 1" => "len(trusted) >= 1";
    two_untrusted_nodes_prove_nothing: FAILOVERS,
        "len(covered) == MEMBERS" => "len(covered) >= MEMBERS - 1";
    a_node_that_has_not_caught_up_is_not_trusted: FAILOVERS,
        "for report in covered if report.trusted" => "for report in covered";
    a_winner_is_at_or_past_those_that_it_counts: FAILOVERS,
        "return self.position(other) <= self.position(name)" => "return True";
    positions_are_on_the_established_timeline: FAILOVERS,
        "self.ends(name).get(self.established, 0)" => "self.reports[name].end";
    a_node_reports_only_once_it_follows_the_candidate: FAILOVERS,
        "return name == candidate or follows_only_the_candidate" => "return True";
    a_reserved_number_is_never_used_again: FAILOVERS,
        "used = [record.reserved, " => "used = [";
    a_trials_winner_is_not_its_own_follower: FAILOVERS,
        "name != record.winner and report.trusted" => "report.trusted";
    a_trials_follower_counts_only_if_trusted: FAILOVERS,
        "name != record.winner and report.trusted" => "name != record.winner";
    a_trial_needs_a_follower: FAILOVERS,
        "if followers >= 1 else" => "if True else";
    a_primary_on_trial_confirms_nothing: FAILOVERS,
        "else Duty.STAND_TRIAL" => "else Duty.SERVE";
    a_trial_ends_with_the_key: FAILOVERS,
        " and record.winners_key == self.key_revision" => "";
    a_replaced_primary_serves_no_more: FAILOVERS,
        "return Duty.STOP" => "return Duty.SERVE";
    a_disk_from_before_an_election_streams_from_nobody: FAILOVERS,
        " and timeline >= self.record.reserved" => "";
    that_election_need_not_have_been_established: FAILOVERS,
        "timeline >= self.record.reserved" => "timeline >= self.record.established";
    trust_takes_the_primarys_position: FAILOVERS,
        " and replayed.lsn >= goal.lsn" => "";
    only_a_current_primary_or_one_on_trial_is_proved: FAILOVERS,
        "return self.is_current(timeline) or self.is_on_trial(timeline)" => "return True";
    data_is_replaced_only_from_a_proved_primary: FAILOVERS,
        "if not self.is_proved(primarys_timeline):" => "if False:";
    a_folder_is_rewound_only_to_an_established_timeline: FAILOVERS,
        "if self.is_current(primarys_timeline) else" => "if True else";
    a_node_that_is_behind_is_emptied_only_while_a_member_streams: FAILOVERS,
        "if set(streaming) & set(self.record.members) else" => "if streaming else";
    a_winner_follows_nobody_until_it_is_promoted: THREE_ELECTIONS,
        "return not awaits_promotion" => "return True";
    positions_prove_nothing_if_a_timeline_is_not_on_record: LOST_RECORD,
        "if self.unrecorded:" => "if False:";
    a_winner_has_reached_the_watermark: OLD_DISKS,
        " and not self.is_behind(name)" => "";
    foreign_data_counts_as_none: FOREIGN_DISKS,
        "return {} if report.origin == Origin.FOREIGN else report.ends" => "return report.ends";
    inherited_data_has_replayed_this_very_upgrade: FOREIGN_DISKS,
        "if self.record.upgrade and replayed_upgrade == self.record.upgrade:" => "if self.record.upgrade:";
    only_native_data_streams: FOREIGN_DISKS,
        "origin == Origin.NATIVE and " => "";
    only_a_primary_is_streamed_from: FOREIGN_DISKS,
        "SOURCES = \"primary\"" => "SOURCES = \"any\"";
    inherited_data_stays_until_its_copy_is_whole: FOREIGN_DISKS,
        "Origin.NATIVE:\n            return Replacement.BESIDE" => "Origin.NATIVE:\n            return Replacement.IN_PLACE";
}

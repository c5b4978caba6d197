//! What can happen next: what PostgreSQL, Patroni and etcd do, the faults, and what the guard does on each decision.
//!
//! Any step may be put off for ever, so pauses, cuts and nodes that stay down need none of their own. Nothing rests
//! on a lease, so any node may get the key at any time.
//!
//! Three things keep the states few, and each only allows more than can really happen:
//!
//! - A step that can only widen what a node may do is taken at once: see [`settle`].
//! - A node that crashes with its disk intact is one that restarts, and may report as untrusted.
//! - A node streams from anybody, unless it has reported to the holder of the key.
//!
//! An election takes all its reports at one instant. A node that has reported gains nothing from a primary, so
//! whatever happens to it meanwhile can as well happen before the verdict is written.

use crate::rules::{Duty, Mark, Name, Replacement, Report, Rules, Standing};
use crate::shard::{Gate, NAMES, Node, Role, Shard};
use crate::wal::Log;

/// Crashes, restarts and changes of the key have no bound. Nor have disks that come back empty, or with any history
/// that was ever written, but one does so only once the last has caught up.
#[derive(Clone, Copy)]
pub(crate) struct Scenario {
    pub(crate) start: fn() -> Shard,
    pub(crate) elections: u8,
    pub(crate) commits: usize,
    /// etcd may lose the record while all three nodes are on the current timeline.
    pub(crate) loses_record: bool,
    /// Any number of disks may come back old at once. A primary must then hold the commits up to the watermark.
    pub(crate) spoils_all_disks: bool,
    /// It must hold the later ones too.
    pub(crate) looks_past_the_watermark: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    GetsTheKey,
    Streams,
    StreamsOverItsOwnWal,
    FetchesWal,
    IsProved,
    Reserves,
    IsPromoted,
    SeesItsFollowers,
    Establishes,
    Commits,
    RaisesTheWatermark,
    Restarts,
    ReturnsWithAnotherDisk,
    TakesACopy,
    EmptiesItsFolder,
    SeesEtcdLoseTheRecord,
}

/// A confirmed commit is lost.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    NoDiskHoldsIt,
    TheCurrentPrimaryLacksIt,
    AHistoryWithoutItIsConfirmed,
}

pub(crate) struct Successor {
    pub(crate) name: Name,
    pub(crate) step: Step,
    pub(crate) shard: Shard,
}

pub(crate) struct Model {
    scenario: Scenario,
    start: Shard,
    rules: Rules,
}

/// The steps of one node from one state.
struct Turn<'a> {
    scenario: Scenario,
    start: &'a Shard,
    rules: &'a mut Rules,
    shard: &'a Shard,
    name: Name,
    node: Node,
    successors: &'a mut Vec<Successor>,
}

impl Model {
    pub(crate) fn new(scenario: Scenario, rules: Rules) -> Self {
        Self { scenario, start: (scenario.start)(), rules }
    }

    pub(crate) fn start(&self) -> Shard {
        self.start
    }

    pub(crate) fn expand(&mut self, shard: &Shard, successors: &mut Vec<Successor>) {
        successors.clear();
        for name in NAMES {
            let Self { scenario, start, rules } = self;
            Turn { scenario: *scenario, start, rules, shard, name, node: shard.node(name), successors }
                .take();
        }
    }
}

pub(crate) fn loss(scenario: Scenario, before: &Shard, after: &Shard) -> Option<Loss> {
    let Shard { wal, confirmed, standing, .. } = after;
    let leader = after.node(standing.holder);
    let is_current = leader.role == Role::Primary && wal.timeline(leader.log) == standing.reserved;
    if scenario.spoils_all_disks {
        let needed = if scenario.looks_past_the_watermark { *confirmed } else { after.watermark };
        return (is_current && !wal.holds(leader.log, needed)).then_some(Loss::TheCurrentPrimaryLacksIt);
    }
    if !wal.holds(*confirmed, before.confirmed) {
        return Some(Loss::AHistoryWithoutItIsConfirmed);
    }
    if !after.nodes.iter().any(|node| wal.holds(node.log, *confirmed)) {
        return Some(Loss::NoDiskHoldsIt);
    }
    if is_current
        && wal.timeline(leader.log) >= wal.timeline(*confirmed)
        && !wal.holds(leader.log, *confirmed)
    {
        return Some(Loss::TheCurrentPrimaryLacksIt);
    }
    None
}

impl Turn<'_> {
    fn take(&mut self) {
        self.get_key();
        self.fail();
        if self.node.log == Log::EMPTY {
            self.copy_holder();
        } else if self.node.is_primary() {
            self.commit();
            self.establish();
            self.raise_watermark();
        } else {
            self.stream();
            if self.node.gate != Gate::Missing {
                self.stream_from_a_twin();
                self.fetch();
                self.hold_election();
                self.reserve();
                self.be_promoted();
                self.replace_data();
            }
        }
    }

    fn step(&mut self, step: Step, change: impl FnOnce(&mut Shard, Name)) {
        let mut shard = *self.shard;
        change(&mut shard, self.name);
        if shard != *self.shard {
            settle(&mut shard, self.rules);
            self.successors.push(Successor { name: self.name, step, shard });
        }
    }

    fn timeline(&self, log: Log) -> u8 {
        self.shard.wal.timeline(log)
    }

    fn holder(&self) -> Node {
        self.shard.node(self.shard.standing.holder)
    }

    /// Whether its gate lets it ask, and PostgreSQL would serve it.
    fn can_stream(&mut self, name: Name, source: Name) -> bool {
        let node = self.shard.node(name);
        name != source
            && !node.is_primary()
            && node.gate != Gate::Closed
            && (!node.is_bound || source == self.shard.standing.holder)
            && self.shard.wal.holds(self.shard.node(source).log, node.log)
            && self.rules.may_follow(node.role != Role::Standby)
    }

    /// A running primary takes it unchecked. A Patroni of an earlier release exits before it can.
    fn get_key(&mut self) {
        if self.node.gate != Gate::Missing {
            self.step(Step::GetsTheKey, |shard, name| {
                shard.standing.holder = name;
                shard.standing.winner_has_kept_key = false;
                shard.verdict = None;
                for node in &mut shard.nodes {
                    node.is_bound = false;
                }
            });
        }
    }

    fn fail(&mut self) {
        let node = self.node;
        if node.role != Role::Standby || node.gate == Gate::Missing {
            self.step(Step::Restarts, |shard, name| {
                restart(shard, name, node.log, node.mark);
                if node.gate == Gate::Trusted {
                    shard.node_mut(name).gate = Gate::Trusted;
                }
            });
        }
        let is_bounded = !self.scenario.spoils_all_disks;
        if self.shard.spoiled.is_none_or(|spoiled| spoiled == self.name) {
            for log in self.shard.wal.logs().chain([Log::EMPTY]) {
                for &mark in self.marks_of(log) {
                    self.step(Step::ReturnsWithAnotherDisk, |shard, name| {
                        restart(shard, name, log, mark);
                        shard.spoiled = is_bounded.then_some(name);
                    });
                }
            }
        }
        let standing = self.shard.standing;
        let is_at_rest = self.shard.nodes.iter().all(|node| self.timeline(node.log) == standing.reserved);
        if self.scenario.loses_record && is_at_rest && standing.established == standing.reserved {
            self.step(Step::SeesEtcdLoseTheRecord, |shard, _| {
                shard.standing = Standing { holder: standing.holder, ..Shard::healthy().standing };
                shard.verdict = None;
            });
        }
    }

    /// Those that a folder with that WAL can have had.
    fn marks_of(&self, log: Log) -> &'static [Mark] {
        let Shard { wal, standing, .. } = self.shard;
        let proof = self.start.nodes[0].log;
        if !self.start.standing.is_upgrading || log == Log::EMPTY {
            &[Mark::Native]
        } else if !wal.holds(log, proof) {
            &[Mark::Missing]
        } else if wal.timeline(log) != wal.timeline(proof) {
            &[Mark::Native]
        } else if standing.winner.is_some() {
            &[Mark::Missing, Mark::ReplayedUpgrade, Mark::Native]
        } else {
            &[Mark::Missing, Mark::ReplayedUpgrade]
        }
    }

    /// How many commits, or else promotions, the WAL has gained since the start.
    fn written(&self, are_commits: bool) -> usize {
        let wal = &self.shard.wal;
        wal.logs()
            .skip(self.start.wal.logs().count())
            .filter(|&log| wal.is_commit(log) == are_commits)
            .count()
    }

    fn commit(&mut self) {
        if self.node.role == Role::Primary && self.written(true) < self.scenario.commits {
            self.step(Step::Commits, |shard, name| {
                let log = shard.node(name).log;
                shard.node_mut(name).log = shard.wal.append(log, shard.wal.timeline(log));
            });
        }
    }

    /// `primary.py`. A primary that is told to stop restarts, which it may do at any time.
    fn establish(&mut self) {
        let standing = self.shard.standing;
        if standing.holder != self.name || self.node.gate == Gate::Missing {
            return;
        }
        let timeline = self.timeline(self.node.log);
        if self.shard.verdict.is_some() {
            let standing = self.rules.establish(standing, timeline);
            self.step(Step::Establishes, |shard, _| {
                shard.standing = standing;
                shard.verdict = None;
            });
            return;
        }
        let mut followers = 0;
        for other in NAMES {
            if self.timeline(self.shard.node(other).log) == timeline && self.can_stream(other, self.name) {
                followers += 1;
            }
        }
        if (0..=followers).any(|seen| self.rules.duty(standing, timeline, seen) == Duty::Establish) {
            self.step(Step::SeesItsFollowers, |shard, _| shard.verdict = Some([timeline; 2]));
        }
    }

    /// It can only refuse a candidate, so the other scenarios do without it.
    fn raise_watermark(&mut self) {
        let standing = self.shard.standing;
        let timeline = self.timeline(self.node.log);
        if !self.scenario.spoils_all_disks
            || standing.holder != self.name
            || self.rules.duty(standing, timeline, 0) != Duty::Serve
        {
            return;
        }
        for other in NAMES {
            let replayed = self.shard.node(other).log;
            if self.timeline(replayed) == timeline
                && self.shard.wal.holds(replayed, self.shard.watermark)
                && self.can_stream(other, self.name)
            {
                self.step(Step::RaisesTheWatermark, |shard, _| shard.watermark = replayed);
            }
        }
    }

    /// A standby passes WAL on too, to an earlier release or to `launch.py`. Only a primary that serves confirms what has been replayed.
    fn stream(&mut self) {
        let wal = self.shard.wal;
        for source in NAMES {
            if !self.can_stream(self.name, source) {
                continue;
            }
            let source = self.shard.node(source);
            for log in [Some(self.node.log), wal.next(source.log, self.node.log)].into_iter().flatten() {
                self.step(Step::Streams, |shard, name| {
                    shard.node_mut(name).log = log;
                    if source.role == Role::Primary
                        && let Some(commit) = wal.history(log).find(|&record| wal.is_commit(record))
                        && !wal.holds(shard.confirmed, commit)
                    {
                        shard.confirmed = commit;
                    }
                });
            }
        }
    }

    /// PostgreSQL tells histories apart only by their timelines' numbers, and a stream writes its first file anew.
    fn stream_from_a_twin(&mut self) {
        let wal = self.shard.wal;
        let own = self.node.log;
        for source in self.shard.nodes {
            let is_twin = wal.timeline(source.log) == wal.timeline(own)
                && !wal.holds(source.log, own)
                && !wal.holds(own, source.log);
            if is_twin && self.node.gate != Gate::Closed && self.rules.accepts_source(source.is_primary()) {
                self.step(Step::StreamsOverItsOwnWal, |shard, name| shard.node_mut(name).log = source.log);
            }
        }
    }

    /// `gate.py` fetches from a proved primary, and a candidate from a node that holds more but may not lead.
    fn fetch(&mut self) {
        let node = self.node;
        if node.role != Role::Standby || node.mark == Mark::Missing {
            return;
        }
        for name in NAMES {
            let source = self.shard.node(name);
            let may_fetch = if self.shard.standing.holder == self.name {
                !source.is_primary() && source.mark != Mark::Missing && source.gate != Gate::Missing
            } else {
                node.gate == Gate::Closed
                    && node.mark == Mark::Native
                    && proved_primary(self.shard, self.rules) == Some(name)
            };
            if may_fetch && let Some(log) = self.shard.wal.next(source.log, node.log) {
                self.step(Step::FetchesWal, |shard, name| shard.node_mut(name).log = log);
            }
        }
    }

    /// Each way in which a node can answer the candidate, and whether it is then seen to follow that.
    fn answers(&mut self, name: Name) -> Vec<(Option<Report>, bool)> {
        let node = self.shard.node(name);
        let mut answers = if name == self.name { vec![] } else { vec![(None, node.is_bound)] };
        if node.is_primary() || node.gate == Gate::Missing {
            return answers;
        }
        // One that has no data says so whomever it follows, and then copies the holder.
        let follows = [node.is_bound, true]
            .into_iter()
            .find(|&follows| self.rules.may_report(name, self.name, follows));
        if let Some(follows) = follows {
            let report = Report { ends: self.shard.wal.ends(node.log), is_trusted: false, mark: node.mark };
            answers.push((Some(report), follows));
            if node.gate == Gate::Trusted {
                answers.push((Some(Report { is_trusted: true, ..report }), follows));
            }
        }
        answers
    }

    /// `election.py`.
    fn hold_election(&mut self) {
        let standing = self.shard.standing;
        if standing.holder != self.name || self.node.role != Role::Standby || self.shard.verdict.is_some() {
            return;
        }
        let watermark = self.shard.wal.position(self.shard.watermark);
        let [firsts, seconds, thirds] = NAMES.map(|name| self.answers(name));
        for &first in &firsts {
            for &second in &seconds {
                for &third in &thirds {
                    let answers = [first, second, third];
                    if let Some(verdict @ [_, reserved]) =
                        self.rules.elect(standing, watermark, answers.map(|answer| answer.0))
                        && self.is_within_bounds(reserved)
                    {
                        self.step(Step::IsProved, |shard, _| {
                            shard.verdict = Some(verdict);
                            for (node, (_, follows)) in shard.nodes.iter_mut().zip(answers) {
                                node.is_bound = follows;
                            }
                        });
                    }
                }
            }
        }
    }

    /// A change of the key has dropped the verdict, as etcd would refuse it.
    fn reserve(&mut self) {
        let standing = self.shard.standing;
        if standing.holder == self.name
            && let Some([established, reserved]) = self.shard.verdict
        {
            self.step(Step::Reserves, |shard, name| {
                shard.standing = Standing {
                    established,
                    reserved,
                    winner: Some(name),
                    winner_has_kept_key: true,
                    ..standing
                };
                shard.verdict = None;
                shard.node_mut(name).role = Role::Approved { timeline: reserved };
                shard.node_mut(name).mark = Mark::Native;
            });
        }
    }

    fn is_within_bounds(&self, timeline: u8) -> bool {
        let elections = self.scenario.elections;
        timeline <= self.start.standing.reserved + elections && self.written(false) < usize::from(elections)
    }

    /// PostgreSQL takes the first number past all that it knows.
    fn be_promoted(&mut self) {
        let node = self.node;
        let Role::Approved { timeline } = node.role else { return };
        let timeline = timeline.max(self.timeline(node.log) + 1);
        if self.is_within_bounds(timeline) {
            self.step(Step::IsPromoted, |shard, name| {
                let log = shard.wal.append(node.log, timeline);
                let gate = if node.gate == Gate::Trusted { Gate::Trusted } else { Gate::Closed };
                *shard.node_mut(name) =
                    Node { log, role: Role::ReadOnlyPrimary, gate, goal: Log::EMPTY, ..node };
            });
        }
    }

    /// `copies.py`. A rewind can fail at any point, so it counts as emptying the folder.
    fn replace_data(&mut self) {
        let Shard { wal, standing, .. } = *self.shard;
        let node = self.node;
        let primary = self.holder();
        if node.role != Role::Standby || !primary.is_primary() {
            return;
        }
        let replacement = if node.mark != Mark::Native || !wal.holds(primary.log, node.log) {
            self.rules.replacement(standing, node.mark, wal.timeline(node.log), wal.timeline(primary.log))
        } else if node.log != primary.log && proved_primary(self.shard, self.rules).is_some() {
            // The primary has dropped the WAL that this node needs, so whoever streams is past that.
            let streams = NAMES.into_iter().find(|&name| {
                !wal.holds(node.log, self.shard.node(name).log) && self.can_stream(name, standing.holder)
            });
            self.rules.replacement_when_behind(standing, streams)
        } else {
            Replacement::NotYet
        };
        if matches!(replacement, Replacement::Beside | Replacement::InPlace) {
            self.copy_holder();
        }
        if matches!(replacement, Replacement::InPlace) {
            self.step(Step::EmptiesItsFolder, |shard, name| restart(shard, name, Log::EMPTY, Mark::Native));
        }
    }

    /// Patroni has an empty node copy whichever node holds the key.
    fn copy_holder(&mut self) {
        let holder = self.holder();
        self.step(Step::TakesACopy, |shard, name| restart(shard, name, holder.log, holder.mark));
    }
}

/// Takes each of the guard's steps that only lets a node do more: it opens a gate, notes the earliest goal that it
/// can, trusts a node or lets a primary serve.
fn settle(shard: &mut Shard, rules: &mut Rules) {
    let Shard { wal, standing, .. } = *shard;
    let primary = proved_primary(shard, rules);
    for name in NAMES {
        let mut node = shard.node(name);
        let timeline = wal.timeline(node.log);
        if node.gate == Gate::Missing || node.log == Log::EMPTY {
            continue;
        }
        if primary == Some(name) {
            node.gate = Gate::Trusted;
        }
        if node.role == Role::ReadOnlyPrimary && rules.duty(standing, timeline, 0) == Duty::Serve {
            node.role = Role::Primary;
        }
        if node.gate == Gate::Closed && !node.is_primary() && rules.may_stream(standing, node.mark, timeline)
        {
            node.gate = Gate::Open;
        }
        if node.gate == Gate::Open
            && let Some(primary) = primary.map(|name| shard.node(name).log)
        {
            if wal.timeline(node.goal) != wal.timeline(primary) {
                node.goal = primary;
            }
            if rules.has_caught_up(wal.position(node.log), wal.position(node.goal)) {
                node.gate = Gate::Trusted;
                node.goal = Log::EMPTY;
            }
        }
        if node.gate == Gate::Trusted && shard.spoiled == Some(name) {
            shard.spoiled = None;
        }
        *shard.node_mut(name) = node;
    }
}

fn proved_primary(shard: &Shard, rules: &mut Rules) -> Option<Name> {
    let holder = shard.node(shard.standing.holder);
    let is_proved = holder.is_primary() && rules.is_proved(shard.standing, shard.wal.timeline(holder.log));
    is_proved.then_some(shard.standing.holder)
}

/// Patroni starts every server as a standby. A node that it has pointed at the holder stays so.
fn restart(shard: &mut Shard, name: Name, log: Log, mark: Mark) {
    let is_bound = shard.node(name).is_bound;
    *shard.node_mut(name) =
        Node { log, mark, role: Role::Standby, gate: Gate::Closed, is_bound, goal: Log::EMPTY };
    if shard.standing.holder == name {
        shard.verdict = None;
    }
}

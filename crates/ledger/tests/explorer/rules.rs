//! Asks the guard's own `rules.py` for each decision, once for each set of arguments.

use std::collections::HashMap;
use std::fmt::{self, Display};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use crate::hash::QuickHash;
use crate::wal::{Ends, Position};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/explorer");

/// A member, from 0 to 2.
pub(crate) type Name = u8;

/// A piece of `rules.py`, and the text that takes the rule out.
pub(crate) type Change = (&'static str, &'static str);

/// The record and the leader key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Standing {
    pub(crate) established: u8,
    pub(crate) reserved: u8,
    pub(crate) winner: Option<Name>,
    /// Whether the key has the revision with which that node won.
    pub(crate) winner_has_kept_key: bool,
    pub(crate) is_upgrading: bool,
    pub(crate) holder: Name,
}

/// The files that tell a folder's origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Mark {
    Native,
    ReplayedUpgrade,
    Missing,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Report {
    pub(crate) ends: Ends,
    pub(crate) is_trusted: bool,
    pub(crate) mark: Mark,
}

/// In the order of `rules.Duty`.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Duty {
    StandTrial,
    AwaitBothStandbys,
    Establish,
    Serve,
    Stop,
}

/// In the order of `rules.Replacement`.
#[derive(Clone, Copy)]
pub(crate) enum Replacement {
    NotYet,
    Beside,
    InPlace,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question {
    IsProved(Standing, u8),
    Duty(Standing, u8, usize),
    Establish(Standing, u8),
    MayStream(Standing, Mark, u8),
    Replacement(Standing, Mark, u8, u8),
    ReplacementWhenBehind(Standing, Option<Name>),
    HasCaughtUp(Position, Position),
    MayReport(Name, Name, bool),
    MayFollow(bool),
    AcceptsSource { is_primary: bool },
    Elect(Standing, Position, [Option<Report>; 3]),
}

pub(crate) struct Rules {
    python: Child,
    output: BufReader<ChildStdout>,
    answers: HashMap<Question, [u8; 3], QuickHash>,
}

impl Rules {
    pub(crate) fn new(change: Option<Change>) -> Self {
        let mut python = Command::new("python3");
        python.arg(format!("{HERE}/oracle.py"));
        python.arg(format!("{HERE}/../../../../deploy/patroni/bin/larkwire_guard/rules.py"));
        if let Some((rule, without_it)) = change {
            python.args([rule, without_it]);
        }
        let mut python = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("no python3");
        let output = BufReader::new(python.stdout.take().unwrap());
        Self { python, output, answers: HashMap::default() }
    }

    pub(crate) fn is_proved(&mut self, standing: Standing, timeline: u8) -> bool {
        self.holds(Question::IsProved(standing, timeline))
    }

    pub(crate) fn duty(&mut self, standing: Standing, timeline: u8, followers: usize) -> Duty {
        use Duty::*;
        let [value, ..] = self.ask(Question::Duty(standing, timeline, followers));
        [StandTrial, AwaitBothStandbys, Establish, Serve, Stop][usize::from(value) - 1]
    }

    pub(crate) fn establish(&mut self, standing: Standing, timeline: u8) -> Standing {
        let [established, reserved, upgrade] = self.ask(Question::Establish(standing, timeline));
        Standing { established, reserved, is_upgrading: upgrade == 1, ..standing }
    }

    pub(crate) fn may_stream(&mut self, standing: Standing, mark: Mark, timeline: u8) -> bool {
        self.holds(Question::MayStream(standing, mark, timeline))
    }

    pub(crate) fn replacement(
        &mut self,
        standing: Standing,
        mark: Mark,
        own: u8,
        primarys: u8,
    ) -> Replacement {
        self.choose_replacement(Question::Replacement(standing, mark, own, primarys))
    }

    /// A backup streams too.
    pub(crate) fn replacement_when_behind(
        &mut self,
        standing: Standing,
        streams: Option<Name>,
    ) -> Replacement {
        self.choose_replacement(Question::ReplacementWhenBehind(standing, streams))
    }

    pub(crate) fn has_caught_up(&mut self, replayed: Position, goal: Position) -> bool {
        self.holds(Question::HasCaughtUp(replayed, goal))
    }

    pub(crate) fn may_report(&mut self, name: Name, candidate: Name, follows_it: bool) -> bool {
        self.holds(Question::MayReport(name, candidate, follows_it))
    }

    pub(crate) fn may_follow(&mut self, awaits_promotion: bool) -> bool {
        self.holds(Question::MayFollow(awaits_promotion))
    }

    /// Whether libpq lets a server with an open gate stream from such a one.
    pub(crate) fn accepts_source(&mut self, is_primary: bool) -> bool {
        self.holds(Question::AcceptsSource { is_primary })
    }

    /// The established and the reserved timeline that the holder of the key writes, if those reports prove it.
    pub(crate) fn elect(
        &mut self,
        standing: Standing,
        watermark: Position,
        reports: [Option<Report>; 3],
    ) -> Option<[u8; 2]> {
        let [is_proved, established, reserved] = self.ask(Question::Elect(standing, watermark, reports));
        (is_proved == 1).then_some([established, reserved])
    }

    fn holds(&mut self, question: Question) -> bool {
        self.ask(question)[0] == 1
    }

    fn choose_replacement(&mut self, question: Question) -> Replacement {
        [Replacement::NotYet, Replacement::Beside, Replacement::InPlace]
            [usize::from(self.ask(question)[0]) - 1]
    }

    fn ask(&mut self, question: Question) -> [u8; 3] {
        *self.answers.entry(question).or_insert_with(|| {
            let input = self.python.stdin.as_mut().unwrap();
            input.write_all(format!("{question}\n").as_bytes()).expect("the rules did not load");
            let mut line = String::new();
            assert!(self.output.read_line(&mut line).unwrap() > 0, "the rules failed on {question}");
            let mut numbers = line.split_whitespace().map(|number| number.parse().unwrap());
            [(); 3].map(|()| numbers.next().unwrap_or(0))
        })
    }
}

impl Drop for Rules {
    fn drop(&mut self) {
        drop(self.python.stdin.take());
        let _ = self.python.wait();
    }
}

/// A Python expression for a list of numbers.
impl Display for Question {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::IsProved(standing, timeline) => write!(f, "[{standing}.is_proved({timeline})]"),
            Self::Duty(standing, timeline, followers) => {
                write!(f, "[{standing}.duty({timeline}, {followers}).value]")
            }
            Self::Establish(standing, timeline) => {
                write!(
                    f,
                    "[(r := {standing}.record.establish({timeline})).established, r.reserved, bool(r.upgrade)]"
                )
            }
            Self::MayStream(standing, mark, timeline) => {
                write!(f, "[(s := {standing}).may_stream(s.origin({mark}), {timeline})]")
            }
            Self::Replacement(standing, mark, own, primarys) => {
                write!(f, "[(s := {standing}).replacement(s.origin({mark}), {own}, {primarys}).value]")
            }
            Self::ReplacementWhenBehind(standing, streams) => {
                let member = streams.map_or(String::new(), |name| format!("'{name}'"));
                write!(f, "[{standing}.replacement_when_behind(['pg_basebackup', {member}]).value]")
            }
            Self::HasCaughtUp(replayed, goal) => write!(f, "[has_caught_up({replayed}, {goal})]"),
            Self::MayReport(name, candidate, follows_it) => {
                write!(f, "[may_report('{name}', '{candidate}', {})]", u8::from(follows_it))
            }
            Self::MayFollow(awaits_promotion) => write!(f, "[may_follow({})]", u8::from(awaits_promotion)),
            Self::AcceptsSource { is_primary } => {
                let role = if is_primary { "primary" } else { "standby" };
                write!(f, "[SOURCES in ('any', '{role}')]")
            }
            Self::Elect(standing, watermark, reports) => {
                write!(f, "[(t := Tally(s := replace({standing}, watermark={watermark}), {{")?;
                for (name, report) in reports.iter().enumerate() {
                    if let Some(Report { ends, is_trusted, mark }) = report {
                        write!(f, "'{name}': Report({ends}, {}, s.origin({mark})), ", u8::from(*is_trusted))?;
                    }
                }
                write!(
                    f,
                    "}})).proves(s.holder), (r := t.reservation(s.holder, [])).established, r.reserved]"
                )
            }
        }
    }
}

impl Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { established, reserved, holder, .. } = self;
        let winner = self.winner.map_or(String::new(), |name| name.to_string());
        let winners_key = u8::from(self.winner_has_kept_key);
        let upgrade = if self.is_upgrading { "proof" } else { "" };
        let record = format!(
            "Record(('0', '1', '2'), {established}, {reserved}, '{winner}', {winners_key}, '{upgrade}')"
        );
        write!(f, "Standing({record}, '{holder}', 1, Position(0, 0))")
    }
}

/// The arguments of `Standing.origin`.
impl Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Native => "True, None",
            Self::ReplayedUpgrade => "False, 'proof'",
            Self::Missing => "False, 'an earlier try'",
        })
    }
}

impl Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Position({}, {})", self.timeline, self.lsn)
    }
}

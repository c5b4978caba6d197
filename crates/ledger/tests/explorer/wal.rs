//! All the WAL that any primary has written, as a tree. A disk holds the path to one record.

use std::fmt::{self, Display};

const RECORDS: usize = 11;
const TIMELINES: usize = 8;

/// The last record on a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Log(u8);

impl Log {
    pub(crate) const EMPTY: Self = Self(0);
}

/// For each record, its parent in the high four bits and its timeline in the low ones. One that has its parent's
/// timeline is a commit, and any other begins its timeline.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Wal([u8; RECORDS]);

/// Where each timeline of a history ends, or 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ends([u8; TIMELINES]);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Position {
    pub(crate) timeline: u8,
    pub(crate) lsn: u8,
}

impl Wal {
    pub(crate) fn append(&mut self, parent: Log, timeline: u8) -> Log {
        let free = self.logs().count() + 1;
        self.0[free] = parent.0 << 4 | timeline;
        Log(free as u8)
    }

    pub(crate) fn logs(&self) -> impl Iterator<Item = Log> {
        (1..RECORDS as u8).map(Log).take_while(|&log| self.timeline(log) > 0)
    }

    pub(crate) fn timeline(&self, log: Log) -> u8 {
        self.0[usize::from(log.0)] & 15
    }

    pub(crate) fn parent(&self, log: Log) -> Log {
        Log(self.0[usize::from(log.0)] >> 4)
    }

    pub(crate) fn is_commit(&self, log: Log) -> bool {
        self.timeline(log) == self.timeline(self.parent(log))
    }

    /// Its records, from the last to the first.
    pub(crate) fn history(&self, log: Log) -> impl Iterator<Item = Log> {
        std::iter::successors(Some(log), |&log| Some(self.parent(log))).take_while(|&log| log != Log::EMPTY)
    }

    pub(crate) fn length(&self, log: Log) -> u8 {
        self.history(log).count() as u8
    }

    pub(crate) fn position(&self, log: Log) -> Position {
        Position { timeline: self.timeline(log), lsn: self.length(log) }
    }

    pub(crate) fn holds(&self, whole: Log, part: Log) -> bool {
        part == Log::EMPTY || self.history(whole).any(|log| log == part)
    }

    /// The record that follows `part` in `whole`.
    pub(crate) fn next(&self, whole: Log, part: Log) -> Option<Log> {
        self.history(whole).find(|&log| self.parent(log) == part)
    }

    pub(crate) fn ends(&self, log: Log) -> Ends {
        let mut ends = Ends::default();
        for record in self.history(log) {
            let end = &mut ends.0[usize::from(self.timeline(record))];
            *end = self.length(record).max(*end);
        }
        ends
    }
}

/// As a Python `dict`.
impl Display for Ends {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ends = self.0.iter().enumerate().filter(|(_, end)| **end > 0);
        f.debug_map().entries(ends).finish()
    }
}

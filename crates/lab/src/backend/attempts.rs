//! The demo backend's table of attempts, in which an attempt and a payment each have one row at most.
//!
//! Processes share it through a file to which each appends the rows that it wants. A row counts if it conflicts with
//! none before it, so all agree once they have read as far. There is no lock that a paused process could hold.

use std::collections::{HashMap, HashSet};
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::Path;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The table.
#[derive(Default)]
pub struct Attempts(Mutex<Table>);

/// An execution, with all that its response is made from. Its row is its only effect, so the two commit together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Charge {
    pub(super) attempt: String,
    pub(super) payment: String,
    pub(super) key: String,
    pub(super) execution: String,
    pub(super) received: String,
    pub(super) path: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Row {
    Charge(Charge),
    /// The key is for whoever reads the file.
    Void {
        attempt: String,
        key: String,
    },
}

#[derive(Default)]
struct Table {
    attempts: HashSet<String>,
    /// By payment.
    charges: HashMap<String, Charge>,
    shared: Option<Shared>,
}

struct Shared {
    appender: File,
    reader: File,
    /// The start of a line that another process is still writing.
    unread: Vec<u8>,
}

impl Attempts {
    /// A table that every process with this `path` shares, and that outlasts them. The file must be on a local disk.
    pub fn shared(path: &Path) -> anyhow::Result<Self> {
        let open = || {
            let appender = OpenOptions::new().append(true).create(true).open(path)?;
            let shared = Shared { appender, reader: File::open(path)?, unread: Vec::new() };
            let mut table = Table { shared: Some(shared), ..Table::default() };
            table.catch_up()?;
            io::Result::Ok(Self(table.into()))
        };
        open().with_context(|| format!("cannot keep the attempts in {}", path.display()))
    }

    /// The handler's statement. Returns whether the row was inserted.
    pub(super) fn insert(&self, charge: &Charge) -> io::Result<bool> {
        let mut table = self.0.lock();
        table.insert(Row::Charge(charge.clone()))?;
        Ok(table.charges.get(&charge.payment) == Some(charge))
    }

    /// The two statements that settle an attempt.
    pub(super) fn settle(&self, attempt: &str, payment: &str, key: String) -> io::Result<Option<Charge>> {
        let mut table = self.0.lock();
        table.insert(Row::Void { attempt: attempt.to_owned(), key })?;
        Ok(table.charges.get(payment).cloned())
    }

    /// The key of each execution.
    pub(super) fn keys(&self) -> io::Result<Vec<String>> {
        let mut table = self.0.lock();
        table.catch_up()?;
        Ok(table.charges.values().map(|charge| charge.key.clone()).collect())
    }
}

impl Table {
    fn insert(&mut self, row: Row) -> io::Result<()> {
        let Some(shared) = &mut self.shared else {
            self.apply(row);
            return Ok(());
        };
        // The first line break ends whatever a killed process has left half written.
        let line = [b"\n", &serde_json::to_vec(&row)?[..], b"\n"].concat();
        if shared.appender.write(&line)? < line.len() {
            return Err(io::Error::other("the table's disk is full"));
        }
        self.catch_up()
    }

    fn catch_up(&mut self) -> io::Result<()> {
        let Some(Shared { reader, unread, .. }) = &mut self.shared else { return Ok(()) };
        reader.read_to_end(unread)?;
        let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let lines = Vec::from_iter(unread.drain(..whole));
        for line in lines.split(|&byte| byte == b'\n') {
            if let Ok(row) = serde_json::from_slice(line) {
                self.apply(row);
            }
        }
        Ok(())
    }

    fn apply(&mut self, row: Row) {
        match row {
            Row::Void { attempt, .. } => _ = self.attempts.insert(attempt),
            Row::Charge(charge) => {
                if !self.charges.contains_key(&charge.payment) && self.attempts.insert(charge.attempt.clone())
                {
                    self.charges.insert(charge.payment.clone(), charge);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charge(attempt: &str, payment: &str) -> Charge {
        Charge {
            attempt: attempt.into(),
            payment: payment.into(),
            key: payment.into(),
            execution: rand::random::<u64>().to_string(),
            received: String::new(),
            path: "/".into(),
        }
    }

    #[test]
    fn of_a_handler_and_a_void_that_race_in_two_tables_on_one_file_exactly_one_wins() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("attempts");
        std::fs::write(&path, b"\n{\"charge\":{\"attempt\":\"cut sh").unwrap();
        let names = Vec::from_iter((0..2000).map(|number| number.to_string()));
        let [handler, settler] = [(); 2].map(|()| Attempts::shared(&path).unwrap());
        let (ran, found) = std::thread::scope(|scope| {
            let ran = scope
                .spawn(|| Vec::from_iter(names.iter().map(|it| handler.insert(&charge(it, it)).unwrap())));
            let found =
                Vec::from_iter(names.iter().map(|it| settler.settle(it, it, it.clone()).unwrap().is_some()));
            (ran.join().unwrap(), found)
        });
        assert_eq!(ran, found);
        let later = Attempts::shared(&path).unwrap();
        assert_eq!(later.keys().unwrap().len(), ran.iter().filter(|&&ran| ran).count());
    }

    #[test]
    fn a_void_bars_its_attempt_alone_and_a_payment_runs_once() {
        let table = Attempts::default();
        assert_eq!(table.settle("a", "p", "p".into()).unwrap(), None);
        assert!(!table.insert(&charge("a", "p")).unwrap());
        let second = charge("b", "p");
        assert!(table.insert(&second).unwrap());
        assert!(!table.insert(&charge("b", "p")).unwrap() && !table.insert(&charge("c", "p")).unwrap());
        assert_eq!(table.settle("c", "p", "p".into()).unwrap(), Some(second));
    }
}

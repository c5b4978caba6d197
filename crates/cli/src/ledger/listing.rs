//! The output of `ledger list --json`, read back. It ties the backend's records to the attempts that they came after.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail};
use larkwire_ledger::operator::{State, Unsettled};

use super::doubts::{claim_id, state_words};
use super::export;

/// The claims that no edge could send any more when they were listed. Any other may have run since the export.
pub(super) struct Listing {
    ended: HashSet<String>,
    /// Their edges were silent, and the operator says that they were destroyed.
    destroyed: HashSet<String>,
    /// Their edges were silent, and have a destroyed machine's name, but came after another edge of that name.
    of_successors: HashSet<String>,
}

struct Line {
    claim: String,
    state: String,
    machine: String,
    edge: Option<String>,
    claimed_at: u64,
}

impl Listing {
    pub(super) fn read(path: &Path, destroyed_machines: &[String]) -> Result<Self> {
        let mut lines = Vec::new();
        export::read(path, |row| {
            let text = |name| anyhow::Ok(row.text(name)?.map(str::to_owned));
            let (Some(claim), Some(state), Some(claimed_at)) =
                (text("claim")?, text("state")?, text("claimed_at")?)
            else {
                bail!("it is not from `larkwire ledger list --json`")
            };
            let (machine, edge) = (text("machine")?.unwrap_or_default(), text("edge")?);
            lines.push(Line { claim, state, machine, edge, claimed_at: claimed_at.parse()? });
            Ok(())
        })?;
        let is = |line: &Line, state| line.state == state_words(state).0;
        let ended = lines.iter().filter(|line| is(line, State::Abandoned) || is(line, State::EdgeGone));
        let ended = ended.map(|line| line.claim.clone()).collect();
        let (mut destroyed, mut of_successors) = (HashSet::new(), HashSet::new());
        // A machine comes back under its name, so only the first edge of that name is known to have gone with it.
        for machine in destroyed_machines {
            let there = lines.iter().filter(|line| line.machine == *machine);
            let first = there.clone().min_by_key(|line| line.claimed_at).and_then(|line| line.edge.as_ref());
            for line in there.filter(|line| is(line, State::EdgeSilent)) {
                let is_first = first.is_some() && line.edge.as_ref() == first;
                if is_first { &mut destroyed } else { &mut of_successors }.insert(line.claim.clone());
            }
        }
        Ok(Self { ended, destroyed, of_successors })
    }

    pub(super) fn had_ended(&self, claim: &Unsettled) -> bool {
        // An edge that has given a claim up since it was listed had not been destroyed.
        self.ended.contains(&claim_id(claim))
            || claim.state != State::Abandoned && self.destroyed.contains(&claim_id(claim))
    }

    pub(super) fn may_be_of_a_successor(&self, claim: &Unsettled) -> bool {
        claim.state == State::EdgeSilent && self.of_successors.contains(&claim_id(claim))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_machines_name_covers_only_the_first_edge_that_had_it() {
        let line = |claim, machine, edge, claimed_at| json!({"claim": claim, "state": "edge-silent", "machine": machine, "edge": edge, "claimed_at": claimed_at});
        let lines = [line("new", "e7", "2", 20), line("old", "e7", "1", 10), line("other", "e8", "3", 5)];
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, json!(lines).to_string()).unwrap();
        let listing = Listing::read(file.path(), &["e7".into()]).unwrap();
        assert_eq!(listing.destroyed, ["old".into()].into());
        assert_eq!(listing.of_successors, ["new".into()].into());
    }
}

//! The output of `ledger list --json`, read back. It ties the backend's records to the attempts that they came after.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail};
use larkwire_ledger::operator::{State, Unsettled};

use super::doubts::{claim_id, state_words};
use super::export;

/// The claims in doubt, by what could become of them after they were listed.
#[derive(Default)]
pub(super) struct Listing {
    /// No edge could send these any more.
    ended: HashSet<String>,
    /// These may have run since the export, unless their edges were dead.
    silent: HashSet<String>,
}

impl Listing {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let mut listing = Self::default();
        export::read(path, |row| {
            let (Some(claim), Some(listed)) = (row.text("claim")?, row.text("state")?) else {
                bail!("it is not from `larkwire ledger list --json`")
            };
            let is = |state| listed == state_words(state).0;
            if is(State::Abandoned) {
                listing.ended.insert(claim.into());
            } else if is(State::EdgeSilent) {
                listing.silent.insert(claim.into());
            }
            Ok(())
        })?;
        Ok(listing)
    }

    /// `is_dead` is the operator's word about the claim's edge.
    pub(super) fn had_ended(&self, claim: &Unsettled, is_dead: bool) -> bool {
        // An edge that has given a claim up since it was listed was not dead.
        self.ended.contains(&claim_id(claim))
            || is_dead && claim.state != State::Abandoned && self.silent.contains(&claim_id(claim))
    }
}

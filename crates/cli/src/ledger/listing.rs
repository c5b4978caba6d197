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
    /// These may have run since the export, unless their edges had been destroyed.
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
            if is(State::Abandoned) || is(State::EdgeGone) {
                listing.ended.insert(claim.into());
            } else if is(State::EdgeSilent) {
                listing.silent.insert(claim.into());
            }
            Ok(())
        })?;
        Ok(listing)
    }

    /// `is_destroyed` is the operator's word about the claim's edge.
    pub(super) fn had_ended(&self, claim: &Unsettled, is_destroyed: bool) -> bool {
        // An edge that has given a claim up since it was listed had not been destroyed.
        self.ended.contains(&claim_id(claim))
            || is_destroyed && claim.state != State::Abandoned && self.silent.contains(&claim_id(claim))
    }
}

//! What an operator has yet to do about lost commits. It does no I/O.

use std::collections::BTreeSet;

use crate::Error;
use crate::charter::Charter;
use crate::key::KeyId;

/// The hosts whose lost keys may run again, by an operator's word that nobody retries them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiver {
    /// Only these. Every other host needs an import.
    Hosts(Vec<String>),
    /// Every host that has had no import.
    All,
}

impl Waiver {
    /// Fails if a host is neither imported nor waived. `noted` are the notes of the shared hosts that have had a key.
    pub(crate) fn check(&self, charter: &Charter, noted: &BTreeSet<KeyId>) -> Result<(), Error> {
        let (Self::Hosts(waived), Some(imported)) = (self, &charter.recovery.imported) else { return Ok(()) };
        let mut covered = imported.clone();
        covered.extend(waived.iter().map(|host| KeyId::of_host(host)));

        let mut lacking = Vec::from_iter(charter.per_user.keys().cloned());
        lacking.retain(|host| !covered.contains(&KeyId::of_host(host)));
        match noted.difference(&covered).count() {
            0 => {}
            count => lacking.push(format!(
                "{count} of the hosts with shared keys, which the ledger knows only by hashes"
            )),
        }
        // A backup may be older than every host's first key.
        if lacking.is_empty() && covered.is_empty() {
            lacking.push("any host".into());
        }
        if lacking.is_empty() {
            return Ok(());
        }
        Err(Error::Unusable(format!(
            "since the last loss, no paid keys have been imported for {}, so a lost payment could run again; run \
             `larkwire ledger import` for each host. If nobody retries a host's payments, add --no-import HOST, or \
             --no-import '*' for all that are left",
            lacking.join(", or for ")
        )))
    }
}

//! What an operator has yet to do about lost commits. It does no I/O.

use std::collections::BTreeSet;

use crate::Error;
use crate::charter::Charter;
use crate::key::KeyId;

/// The name under which a host is noted once a loss has refused one of its payments. The host may be newer than the
/// backup. A note under its own name would keep it from being declared per user again.
pub(crate) fn refused_name(host: &str) -> String {
    format!("refused {host}")
}

/// The notes that a host may have.
pub(crate) fn notes_of(host: &str) -> [KeyId; 2] {
    [KeyId::of_host(host), KeyId::of_host(&refused_name(host))]
}

/// The hosts whose lost keys may run again, by an operator's word that nobody retries them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiver {
    /// Only these. Every other host needs an import.
    Hosts(Vec<String>),
    /// Every host that has had no import.
    All,
}

impl Waiver {
    /// Fails if a host is neither imported nor waived. `noted` are the notes of the hosts that have had a shared key, or a
    /// [refusal](refused_name).
    pub(crate) fn check(&self, charter: &Charter, noted: &BTreeSet<KeyId>) -> Result<(), Error> {
        let (Self::Hosts(waived), Some(imported)) = (self, &charter.recovery.imported) else { return Ok(()) };
        let mut covered = imported.clone();
        covered.extend(waived.iter().flat_map(|host| notes_of(host)));

        let mut lacking = Vec::from_iter(charter.per_user.keys().cloned());
        lacking.retain(|host| !covered.contains(&KeyId::of_host(host)));
        match noted.difference(&covered).count() {
            0 => {}
            count => lacking.push(format!(
                "up to {count} of the hosts with shared keys, which the ledger knows only by hashes"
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operator::Operator;
    use crate::record;
    use crate::store::{IfMissing, Op, Session};

    /// Writes the charter again as a command of 0.6.0 does, which knows nothing of its last field.
    async fn drop_recovery(location: &str) {
        let mut session = Session::new(location, IfMissing::Fail).unwrap();
        let (seen, _) = session.commit(&[]).await.unwrap();
        let mut membership = (*seen.membership.unwrap()).clone();
        membership.charter.version += 1;
        let mut record = record::write(&membership);
        record.truncate(record.len() - record::encode(&membership.charter.recovery).len());
        let version = membership.charter.version;
        session.commit(&[Op::WriteCharter { previous: seen.view.version, version, record }]).await.unwrap();
    }

    #[tokio::test]
    async fn a_command_of_an_earlier_release_does_not_lift_the_need_for_an_import() {
        let folder = tempfile::tempdir().unwrap();
        let location = folder.path().join("ledger.db").display().to_string();
        let accept = async |waiver| Operator::open(&location).await?.accept_imported_loss(&waiver).await;
        crate::init(&location, &[]).await.unwrap();
        Operator::after_restore(&location, &[]).await.unwrap();
        drop_recovery(&location).await;
        let refusal = accept(Waiver::Hosts(Vec::new())).await.unwrap_err().to_string();
        assert!(refusal.contains("no paid keys have been imported"), "{refusal}");

        accept(Waiver::All).await.unwrap();
        drop_recovery(&location).await;
        accept(Waiver::Hosts(Vec::new())).await.unwrap();
    }
}

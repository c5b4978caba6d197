//! Gathers what an export says of each doubt.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use larkwire_ledger::Key;
use larkwire_ledger::operator::{Operator, Resolution, Unsettled};

use super::doubts::printable;
use super::export::Extent;
use super::records::{Record, Records, Says, SignOfRun};

/// How many keys the ledger is asked about at once.
const PAGE: usize = 256;

/// What an export says.
pub(super) struct Gathered {
    /// Of each doubt, in their order.
    pub(super) evidence: Vec<Evidence>,
    pub(super) extent: Extent,
    /// The key of a run that the ledger does not hold. It may be any doubt's, which the export has changed.
    pub(super) stray: Option<Vec<u8>>,
}

/// All that the rows say of one doubt.
#[derive(Default)]
pub(super) struct Evidence {
    ran: Option<Resolution>,
    did_not_run: bool,
    /// The backend has recorded that since this attempt began.
    has_failed: bool,
    /// A record has no end, so its attempt may have run.
    is_open: bool,
    turned_away: bool,
    /// Why a record that may be about it cannot be used.
    unclear: Option<&'static str>,
    /// A record names its host, and its user if it has one. The others with its key are then of other payments.
    names_scope: bool,
    /// A record that was used could as well be about another payment with the same key.
    lacks_scope: bool,
    /// Such a record names a user, and the doubt is an earlier release's that has none.
    pub(super) adds_a_user: bool,
    other_scope: bool,
    /// Its key may have run for another user, which may have been its own handle under another login.
    pub(super) may_have_run_for_another: bool,
    /// Its key may have run for another user, and the ledger lacks that. So nothing ties its handle to that run.
    has_lost_run: bool,
}

pub(super) enum Finding {
    Ran(Resolution),
    Failed,
    /// It is said not to have run, as a search that missed it would say too.
    NotFound,
    Unclear(&'static str),
    /// No record is about it.
    Lacking,
}

/// `host` is that of records which name none. Strays are looked for only if the export answers a list, and so may free a key.
pub(super) async fn gather(
    path: &Path,
    host: Option<&str>,
    doubts: &[Unsettled],
    sign: SignOfRun,
    operator: &mut Operator,
) -> Result<Gathered> {
    let mut by_key: HashMap<Vec<u8>, Vec<usize>> = HashMap::new();
    for (index, claim) in doubts.iter().enumerate() {
        let mut spellings = vec![claim.key.text().to_vec(), printable(claim.key.text()).into_bytes()];
        spellings.dedup();
        spellings.into_iter().for_each(|spelling| by_key.entry(spelling).or_default().push(index));
    }
    let mut evidence: Vec<_> = doubts.iter().map(|_| Evidence::default()).collect();
    let may_free = sign == SignOfRun::Nothing;
    let mut records = Records::read(path, sign);
    let mut unchecked = Vec::new();
    let mut stray = None;
    while let Some(mut record) = records.next().await {
        record.host = record.host.or_else(|| host.map(String::from));
        let same_key = by_key.get(&record.key).map_or(&[][..], Vec::as_slice);
        let fitting = same_key.iter().filter(|&&index| record.fits(&doubts[index].key)).count();
        let mut is_lost = HashMap::new();
        for &index in same_key {
            evidence[index].add(&record, &doubts[index], fitting);
            let key = &doubts[index].key;
            if may_free && is_run_of_another_user(&record, key) {
                if !is_lost.contains_key(key.host()) {
                    is_lost.insert(key.host(), !is_held_for(record.user.as_deref(), key, operator).await?);
                }
                evidence[index].may_have_run_for_another = true;
                evidence[index].has_lost_run |= is_lost[key.host()];
            }
        }
        if may_free && stray.is_none() && same_key.is_empty() && matches!(record.says, Says::Ran(_)) {
            unchecked.push(record.key);
        }
        if unchecked.len() == PAGE {
            stray = operator.not_held(std::mem::take(&mut unchecked)).await?.pop();
        }
    }
    let extent = records.finish()?;
    let stray = stray.or(operator.not_held(unchecked).await?.pop());
    Ok(Gathered { evidence, extent, stray })
}

/// Whether `record` says that `key` may have run for another user of its host.
fn is_run_of_another_user(record: &Record, key: &Key) -> bool {
    // As for the doubt's own user, only a recorded failure rules out a run.
    let has_failed = matches!(record.says, Says::DidNotRun(Some(_)));
    !has_failed && record.host.as_ref().is_none_or(|host| host == key.host()) && !record.fits(key)
}

async fn is_held_for(user: Option<&[u8]>, key: &Key, operator: &mut Operator) -> Result<bool> {
    Ok(match Key::new(key.host(), user, key.text()) {
        Ok(other) => operator.get(&other).await?.is_some(),
        Err(_) => false,
    })
}

impl Evidence {
    /// `fitting` counts the doubts that the record could be about.
    fn add(&mut self, record: &Record, claim: &Unsettled, fitting: usize) {
        if !record.fits(&claim.key) {
            self.other_scope = true;
        } else if record.user.is_none() && claim.key.user().is_some() {
            self.unclear = Some("its key belongs to a user, and the record names none");
        } else if fitting > 1 {
            self.unclear = Some("its key is in doubt on several hosts, and the record names none");
        } else {
            // Today a host has one scope, so a user that its keys do not belong to says nothing.
            let adds_a_user = claim.is_old && record.user.is_some() && claim.key.user().is_none();
            let names_scope = record.host.is_some() && !adds_a_user;
            *(if names_scope { &mut self.names_scope } else { &mut self.lacks_scope }) = true;
            self.adds_a_user |= adds_a_user;
            match &record.says {
                Says::Ran(outcome) if self.ran.as_ref().is_some_and(|known| known != outcome) => {
                    self.unclear = Some("its records give different responses; keep only the last attempt's");
                }
                Says::Ran(outcome) => self.ran = Some(outcome.clone()),
                Says::DidNotRun(failed_at) => {
                    self.did_not_run = true;
                    self.is_open |= failed_at.is_none();
                    self.has_failed |= failed_at.is_some_and(|time| time >= claim.claimed_at);
                }
                Says::TurnedAway => self.turned_away = true,
            }
        }
    }

    /// Whether it holds only if no other payment has the same key.
    pub(super) fn lacks_scope(&self) -> bool {
        self.lacks_scope
    }

    pub(super) fn weigh(self) -> Finding {
        match self {
            Self { unclear: Some(why), .. } => Finding::Unclear(why),
            Self { ran: Some(_), did_not_run: true, .. } => Finding::Unclear(
                "its records say both that it ran and that it did not, so one may be of another key; look it up by \
                 hand and use `resolve`",
            ),
            Self { ran: Some(outcome), .. } => Finding::Ran(outcome),
            Self { other_scope: true, names_scope: false, .. } => Finding::Unclear(
                "a record has its key with another `host` or `user`; if that column means something else, leave it out",
            ),
            Self { has_lost_run: true, .. } => Finding::Unclear(
                "its key may have run for another user, which the ledger does not hold; if that was this payment under \
                 another login, use `resolve --ran`",
            ),
            Self { turned_away: true, .. } => Finding::Unclear(
                "its record has a status that asks for another attempt, so it may be of an earlier one",
            ),
            Self { has_failed: true, is_open: false, .. } => Finding::Failed,
            Self { did_not_run: true, .. } => Finding::NotFound,
            Self { .. } => Finding::Lacking,
        }
    }
}

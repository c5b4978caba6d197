//! What a backend's records say of each doubt. It does no I/O.
//!
//! Only a record that names the attempt in doubt frees its key, or gives it an error as its result. Any other record of
//! the key may be of an earlier attempt. It can show that the payment ran, and never that it did not.

use std::collections::HashMap;

use larkwire_ledger::operator::{Resolution, Unsettled};
use larkwire_ledger::{AttemptId, Response};

use super::doubts::{is_spelling, printable};
use super::records::{Record, Says, meanings_of_user};

const BOTH: &str =
    "its records say both that it ran and that it did not; look it up by hand and use `resolve`";
const DIFFERENT: &str = "its records give different responses; look it up by hand and use `resolve`";
const OTHER_KEY: &str = "a record gives its attempt with another key; export each attempt with its own";
const OTHER_ATTEMPT: &str =
    "its key ran in another attempt, whose response may be another caller's; use `resolve --ran`";
const OTHER_SCOPE: &str = "the records of its key name another `host` or `user`";
const NO_SCOPE: &str = "a record says that its key ran, and not whose it was; add `attempt`, or `host` and on a per-user \
                        host `user`, or give --host";
const SECOND_COPY: &str = "its record is an error of a retry that took the claim over, and an earlier attempt may have \
                           run; look the payment up by hand and use `resolve`";
const RESTORED: &str = "its claim may have come back with a backup, and the record may be of another caller who paid with \
                        that key since; export the request's `larkwire-attempt` as `attempt`";
const NO_ATTEMPT: &str = "a failure that names no attempt may be an earlier one's; export the request's `larkwire-attempt` \
                          as `attempt`, or look it up by hand and use `resolve`";
const TURNED_AWAY: &str = "its record has a status that asks for another attempt; if that came before the handler acted, \
                           export it with `ran` false";

/// The doubts, and what has been said of each so far.
pub(super) struct Inquiry<'a> {
    doubts: &'a [Unsettled],
    by_attempt: HashMap<AttemptId, usize>,
    by_key: HashMap<Vec<u8>, Vec<usize>>,
    evidence: Vec<Evidence>,
}

#[derive(Default)]
struct Evidence {
    ran: Option<Resolution>,
    did_not_run: bool,
    /// Why the records cannot be believed at all.
    conflict: Option<&'static str>,
    /// Why a record may be of a run of this payment, although it settles nothing.
    may_have_run: Option<&'static str>,
    /// Why a record with its key was of no use.
    hint: Option<&'static str>,
}

pub(super) enum Finding {
    Ran(Resolution),
    DidNotRun,
    Unclear(&'static str),
    /// No record is about it.
    Lacking,
}

/// Whose key a record has, to a doubt with the same text.
#[derive(PartialEq, Eq)]
enum Scope {
    Same,
    Unnamed,
    Other,
}

impl<'a> Inquiry<'a> {
    pub(super) fn new(doubts: &'a [Unsettled]) -> Self {
        let mut by_key: HashMap<Vec<u8>, Vec<usize>> = HashMap::new();
        for (index, claim) in doubts.iter().enumerate() {
            let mut spellings = vec![claim.key.text().to_vec(), printable(claim.key.text()).into_bytes()];
            spellings.dedup();
            spellings.into_iter().for_each(|spelling| by_key.entry(spelling).or_default().push(index));
        }
        let by_attempt = doubts.iter().enumerate().map(|(index, claim)| (claim.attempt(), index)).collect();
        Self { doubts, by_attempt, by_key, evidence: doubts.iter().map(|_| Evidence::default()).collect() }
    }

    pub(super) fn hear(&mut self, record: &Record) {
        let named = record.attempt.and_then(|attempt| self.by_attempt.get(&attempt).copied());
        if let Some(index) = named {
            return self.evidence[index].add_own(record, &self.doubts[index]);
        }
        let same_key = record.key.as_ref().and_then(|key| self.by_key.get(key));
        for &index in same_key.into_iter().flatten() {
            self.evidence[index].add_by_key(record, &self.doubts[index]);
        }
    }

    /// One for each doubt, in their order.
    pub(super) fn findings(self) -> impl Iterator<Item = Finding> {
        self.evidence.into_iter().map(Evidence::weigh)
    }
}

impl Evidence {
    fn add_own(&mut self, record: &Record, claim: &Unsettled) {
        if record.key.as_ref().is_some_and(|key| !is_spelling(key, claim.key.text())) {
            self.conflict = Some(OTHER_KEY);
        }
        match &record.says {
            // As at an edge, only a success or a decline of such a retry is the payment's result.
            Says::Ran(outcome) if claim.reclaimed && !matches!(status(outcome), Some(200..300 | 402)) => {
                self.may_have_run = Some(SECOND_COPY);
            }
            Says::Ran(outcome) => self.add_run(outcome),
            Says::DidNotRun => self.did_not_run = true,
            Says::TurnedAway => self.may_have_run = Some(TURNED_AWAY),
        }
    }

    fn add_by_key(&mut self, record: &Record, claim: &Unsettled) {
        let success = match &record.says {
            Says::Ran(outcome) if !is_an_error(outcome) => Some(outcome),
            _ => None,
        };
        match (scope(record, claim), success, record.attempt) {
            (Scope::Other, _, None) => self.hint = self.hint.or(Some(OTHER_SCOPE)),
            (Scope::Other, _, Some(_)) | (_, None, Some(_)) => {}
            (_, None, None) => self.hint = Some(NO_ATTEMPT),
            (Scope::Unnamed, Some(_), _) => self.may_have_run = Some(NO_SCOPE),
            (Scope::Same, Some(_), Some(_)) => self.may_have_run = Some(OTHER_ATTEMPT),
            (Scope::Same, Some(outcome), None)
                if claim.may_be_anothers()
                    && (record.user.is_some() || matches!(outcome, Resolution::Ran(_))) =>
            {
                self.may_have_run = Some(RESTORED);
            }
            (Scope::Same, Some(outcome), None) => self.add_run(outcome),
        }
    }

    fn add_run(&mut self, outcome: &Resolution) {
        if self.ran.get_or_insert_with(|| outcome.clone()) != outcome {
            self.conflict = Some(DIFFERENT);
        }
    }

    fn weigh(self) -> Finding {
        if let Some(why) = self.conflict {
            return Finding::Unclear(why);
        }
        match (self.ran, self.may_have_run) {
            (Some(_), _) if self.did_not_run => Finding::Unclear(BOTH),
            (Some(outcome), Some(why)) if is_an_error(&outcome) => Finding::Unclear(why),
            (Some(outcome), _) => Finding::Ran(outcome),
            (None, Some(why)) => Finding::Unclear(why),
            (None, None) if self.did_not_run => Finding::DidNotRun,
            (None, None) => self.hint.map_or(Finding::Lacking, Finding::Unclear),
        }
    }
}

fn scope(record: &Record, claim: &Unsettled) -> Scope {
    let user = match (&record.user, claim.key.user()) {
        (Some(named), Some(user)) if is_spelling(named, user) => Scope::Same,
        // Another user may have that very name.
        (Some(named), Some(user)) if meanings_of_user(named).iter().any(|it| it == user) => Scope::Unnamed,
        (Some(_), Some(_)) => Scope::Other,
        (None, Some(_)) => Scope::Unnamed,
        // In format 1, a route's users had keys of their own on any host.
        (Some(_), None) if claim.is_old => Scope::Unnamed,
        _ => Scope::Same,
    };
    match &record.host {
        Some(host) if host == claim.key.host() => user,
        None if user != Scope::Other => Scope::Unnamed,
        _ => Scope::Other,
    }
}

fn is_an_error(outcome: &Resolution) -> bool {
    status(outcome).is_none_or(|status| status >= 400)
}

fn status(outcome: &Resolution) -> Option<u16> {
    match outcome {
        Resolution::Ran(Response { status, .. }) | Resolution::RanUnstored(status) => Some(*status),
        Resolution::DidNotRun { .. } => None,
    }
}

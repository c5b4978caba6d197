//! Keeps a handle from running once for each login, on a host where the user is part of a key's address.
//!
//! An attempt writes its claim first, and then looks for its handle's row in another scope. So of two that race, at least
//! one sees the other.
//!
//! A row is a handle's only if the handle's secret opens it, or an attempt of the handle has matched its request. The
//! credentials that come with a handle show who is signed in now, and nothing about whom it was prepared for.

use std::ops::RangeInclusive;

use futures_util::future::{try_join, try_join_all};
use serde::Serialize;

use super::Lookup;
use crate::charter::Scope;
use crate::clock::{MAX_LEAD, SILENCE};
use crate::format1::{self, OldClaim, OldResult};
use crate::key::KeyId;
use crate::record::{ClaimRecord, SettledRecord};
use crate::seal::Lock;
use crate::shards::Halt;
use crate::store::{KeyOp, Op, Page, Row, Settled, Table};
use crate::{Error, Status, record, rules};

/// The tables whose rows have locks, in the order in which rows move. One that has expired belongs to a stale handle.
pub(super) const LOCKED: [Table; 3] = [Table::Unsettled, Table::Results, Table::Old];
/// A text with so many rows in one table is crowded.
const CROWD: usize = 4;

/// What leads to a handle's rows.
enum Trail {
    /// Nobody else has a key that was drawn, so any row of its text is the handle's.
    Text,
    /// Many users may choose one key. So each claim leaves a note here, whose address ends as the claim's does.
    Notes(RangeInclusive<KeyId>),
}

/// How long a note keeps its handle from other users.
#[derive(Clone, Copy, Serialize)]
pub(super) enum Tie {
    /// An attempt that did not run binds nobody.
    WhileRowStands,
    /// The row is of format 1, and so not where the note leads.
    ForGood,
    /// Like the first, for an attempt that has matched the request of the row with this [`Lock::serial`].
    Matched([u8; 16]),
}

impl Lookup<'_> {
    /// For an attempt that has written its claim. It may run only if this gives [`Status::Absent`].
    pub(super) async fn tie_to_login(&self) -> Result<Status, Halt> {
        // Only the look for other notes has to wait until this one is committed.
        match try_join(self.note_login(Tie::WhileRowStands), Box::pin(self.has_unnoted_row())).await? {
            ((), true) => Ok(Status::Taken),
            ((), false) => self.follow_trail().await,
        }
    }

    /// An attempt that hears of its payment from the `row` at its address is tied to that, as if it had made the claim.
    /// It is refused, and nothing is tied, if the handle may be another user's already.
    pub(super) async fn tie_to_row(&self, row: &Row, status: &Status) -> Result<Result<(), Status>, Halt> {
        if !tells_of_payment(status) || self.own_note().is_none() {
            return Ok(Ok(()));
        }
        let Some(lock) = lock_of(row)? else { return Ok(Ok(())) };
        // No note is written again: on PostgreSQL, one of two batches that write the same note at once fails.
        let matched = Tie::Matched(lock.serial());
        if lock.is_of_handle(self.id, &self.attempt.caller) {
            // The note of a running claim is its holder's to write.
            if *status != Status::Running && !self.has_noted(Tie::WhileRowStands).await? {
                self.note_login(Tie::WhileRowStands).await?;
            }
        } else if !self.has_noted(matched).await? {
            match self.judge_other_logins().await? {
                Status::Absent => self.note_login(matched).await?,
                refusal => return Ok(Err(refusal)),
            }
        }
        Ok(Ok(()))
    }

    /// The same for a row of format 1.
    pub(super) async fn tie_to_old_row(&self, status: &Status) -> Result<(), Halt> {
        if tells_of_payment(status) {
            self.note_login(Tie::ForGood).await?;
        }
        Ok(())
    }

    /// Whether a question may be answered from the `row` at its address. It has no request to compare.
    pub(super) async fn may_ask_of(&self, row: &Row) -> Result<bool, Halt> {
        if self.own_note().is_none() {
            return Ok(true);
        }
        match lock_of(row)? {
            Some(lock) => self.has_shown(&lock).await,
            None => Ok(true),
        }
    }

    /// Whether a question may open a row of format 1 by anything but its secret.
    pub(super) async fn may_ask_of_old_rows(&self) -> Result<bool, Halt> {
        Ok(self.own_note().is_none() || self.has_noted(Tie::ForGood).await?)
    }

    /// Whether the handle has shown that the row with this `lock`, at the attempt's address, is its payment.
    async fn has_shown(&self, lock: &Lock) -> Result<bool, Halt> {
        Ok(lock.is_of_handle(self.id, &self.attempt.caller)
            || self.has_noted(Tie::Matched(lock.serial())).await?)
    }

    async fn has_noted(&self, tie: Tie) -> Result<bool, Halt> {
        let Some(id) = self.own_note() else { return Ok(false) };
        for shard in self.holders(self.route) {
            let (_, outcome) = self.ask(shard, Op::Key(id, KeyOp::Read)).await?;
            if outcome.into_row().is_some_and(|note| says(&note, tie)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where the handle's note for this user belongs, if it is one that leaves notes.
    fn own_note(&self) -> Option<KeyId> {
        match self.trail()? {
            Trail::Text => None,
            Trail::Notes(notes) => Some(self.id.moved_to(&notes)),
        }
    }

    /// Leads later attempts of the handle to this address.
    async fn note_login(&self, tie: Tie) -> Result<(), Halt> {
        if let Some(id) = self.own_note() {
            // It expires only once the handle's stamp is too old to run.
            let at = rules::earliest_date(self.attempt.stamp, self.layout.now());
            let note = Settled { record: record::write(&tie), at, is_kept: false, is_old: false };
            self.ask(self.route.home, Op::Key(id, KeyOp::Put(note))).await?;
        }
        Ok(())
    }

    /// [`Status::Absent`], unless the handle may have run for another user.
    pub(super) async fn judge_other_logins(&self) -> Result<Status, Halt> {
        if Box::pin(self.has_unnoted_row()).await? {
            return Ok(Status::Taken);
        }
        // This comes last, so that it also judges what expired or was lost during the search.
        self.follow_trail().await
    }

    /// Edges up to 0.4.0 leave no notes. Only its secret, tried on every user's row of the text, finds what a handle paid there.
    async fn has_unnoted_row(&self) -> Result<bool, Halt> {
        if self.own_note().is_none() {
            return Ok(false);
        }
        let text = KeyId::in_any_scope(self.key.bare().text());
        let pages = LOCKED.map(|table| Page { rows: CROWD, ..Page::new(table, text.clone()) });
        for shard in self.holders(self.route) {
            let answers =
                try_join_all(pages.iter().map(|page| self.ask(shard, Op::Read(page.clone())))).await?;
            let mut is_crowded = false;
            for (page, (_, outcome)) in pages.iter().zip(answers) {
                let rows = outcome.into_rows()?;
                for (id, row) in rows.iter().filter(|(id, _)| *id != self.id) {
                    if lock_of(row)?.is_some_and(|lock| lock.is_of_handle(*id, &self.attempt.caller)) {
                        return Ok(true);
                    }
                }
                is_crowded |= page.after(&rows).is_some();
            }
            if is_crowded && self.may_be_unnoted(shard).await? && self.search(shard).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether an edge that leaves no notes may have used the shard since the handle was prepared.
    async fn may_be_unnoted(&self, shard: usize) -> Result<bool, Halt> {
        let (view, outcome) = self.ask(shard, Op::LastUnnoted).await?;
        let heard = outcome.into_numbers()?.pop().ok_or(Error::Damaged)?;
        let charter = self.layout.charter();
        // Stamps come from the latest of the shards' clocks, which may be out of this edge's reach.
        let lag = (self.layout.now() - view.clock.now).max(0);
        let slack = if charter.shards.len() > 1 { MAX_LEAD } else { SILENCE };
        let until = (heard + lag + slack).max(charter.migration.map_or(0, |old| old.until));
        Ok(self.attempt.stamp.is_some_and(|stamp| stamp.millis() <= until))
    }

    async fn follow_trail(&self) -> Result<Status, Halt> {
        let text = KeyId::in_any_scope(self.key.bare().text());
        let notes = match self.trail() {
            None => return Ok(Status::Absent),
            Some(Trail::Text) => return self.judge_rows(text, |_, _| true).await,
            Some(Trail::Notes(notes)) => {
                match self.others_in(vec![Page::new(Table::Results, notes)]).await? {
                    Ok(notes) => notes,
                    Err(status) => return Ok(status),
                }
            }
        };
        for (address, note) in notes {
            if says(&note, Tie::ForGood) {
                return Ok(Status::Taken);
            }
            // A note outlasts a claim that came to nothing, and its user may have made another payment since.
            let is_own = |id, lock: &Lock| {
                lock.is_of_handle(id, &self.attempt.caller) || says(&note, Tie::Matched(lock.serial()))
            };
            let id = address.moved_to(&text);
            match self.judge_rows(id..=id, is_own).await? {
                Status::Absent => {}
                status => return Ok(status),
            }
        }
        Ok(Status::Absent)
    }

    /// Whether another user's row in `range` is the handle's. One that has lost its lock may be.
    async fn judge_rows(
        &self,
        range: RangeInclusive<KeyId>,
        is_own: impl Fn(KeyId, &Lock) -> bool,
    ) -> Result<Status, Halt> {
        let pages = Table::ALL.map(|table| Page::new(table, range.clone()));
        let rows = match self.others_in(pages.into()).await? {
            Ok(rows) => rows,
            Err(status) => return Ok(status),
        };
        for (id, row) in rows {
            if lock_of(&row)?.is_none_or(|lock| is_own(id, &lock)) {
                return Ok(Status::Taken);
            }
        }
        Ok(Status::Absent)
    }

    /// Only an attempt with a stamp is a handle's.
    fn trail(&self) -> Option<Trail> {
        if self.scope == Scope::Shared || self.attempt.stamp.is_none() {
            return None;
        }
        if self.attempt.is_dated() {
            return Some(Trail::Text);
        }
        Some(Trail::Notes(self.id.of_handle(self.attempt.caller.secret()?)))
    }

    /// The rows in other scopes that `pages` lead to, or why a shard may no longer have them.
    async fn others_in(&self, pages: Vec<Page>) -> Result<Result<Vec<(KeyId, Row)>, Status>, Halt> {
        let mut others = Vec::new();
        for shard in self.holders(self.route) {
            let mut pages = pages.clone();
            while !pages.is_empty() {
                let answers =
                    try_join_all(pages.iter().map(|page| self.ask(shard, Op::Read(page.clone())))).await?;
                for (page, (view, outcome)) in std::mem::take(&mut pages).iter().zip(answers) {
                    // A handle is no older than its stamp, even if its key is.
                    match rules::judge_absence(true, self.past.memory(self.layout, shard, &view)) {
                        Status::Absent => {}
                        status => return Ok(Err(status)),
                    }
                    let rows = outcome.into_rows()?;
                    pages.extend(page.after(&rows));
                    others.extend(rows.into_iter().filter(|(id, _)| *id != self.id.moved_to(&page.range)));
                }
            }
        }
        Ok(Ok(others))
    }
}

fn says(note: &Row, tie: Tie) -> bool {
    matches!(note, Row::Settled(note) if note.record == record::write(&tie))
}

fn tells_of_payment(status: &Status) -> bool {
    matches!(
        status,
        Status::Running
            | Status::InDoubt
            | Status::Completed(_)
            | Status::Unstored { .. }
            | Status::RanForAnother
            | Status::Withheld
            | Status::Redirected(_)
    )
}

pub(super) fn lock_of(row: &Row) -> Result<Option<Lock>, Error> {
    Ok(Some(match (row, format1::is_old(row)) {
        (Row::Claim(row), false) => ClaimRecord::read(&row.record)?.terms.lock,
        (Row::Claim(row), true) => OldClaim::read(&row.record)?.lock.lock,
        (Row::Settled(row), false) => record::read::<SettledRecord>(&row.record)?.lock,
        (Row::Settled(row), true) => OldResult::read(&row.record)?.lock.lock,
        (Row::Kept(_), _) => return Ok(None),
    }))
}

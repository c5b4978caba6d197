//! Keeps a handle from running once for each login, on a host where the user is part of a key's address.
//!
//! An attempt writes its claim first, and then looks for its handle's row in another scope. So of two that race, at least
//! one sees the other.

use std::ops::RangeInclusive;

use futures_util::future::try_join_all;
use serde::Serialize;

use super::Lookup;
use crate::charter::Scope;
use crate::key::KeyId;
use crate::shards::Halt;
use crate::store::{KeyOp, Op, Page, Row, Settled, Table};
use crate::{Status, record, rules};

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
}

impl Lookup<'_> {
    /// For an attempt that has written its claim. It may run only if this gives [`Status::Absent`].
    pub(super) async fn tie_to_login(&self) -> Result<Status, Halt> {
        self.note_login(Tie::WhileRowStands).await?;
        self.judge_other_logins().await
    }

    /// An attempt that hears of its payment from a row is tied to that, as if it had made the claim.
    pub(super) async fn tie_if_told_of_payment(&self, status: &Status, tie: Tie) -> Result<(), Halt> {
        match status {
            Status::Running
            | Status::InDoubt
            | Status::Completed(_)
            | Status::Unstored { .. }
            | Status::Withheld
            | Status::Redirected(_) => self.note_login(tie).await,
            _ => Ok(()),
        }
    }

    /// Leads later attempts of the handle to this address.
    async fn note_login(&self, tie: Tie) -> Result<(), Halt> {
        if let Some(Trail::Notes(notes)) = self.trail() {
            // It expires only once the handle's stamp is too old to run.
            let at = rules::earliest_date(self.stamp, self.layout.now());
            let note = Settled { record: record::write(&tie), at, is_kept: false, is_old: false };
            self.ask(self.route.home, Op::Key(self.id.moved_to(&notes), KeyOp::Put(note))).await?;
        }
        Ok(())
    }

    /// [`Status::Absent`], unless the handle may have run for another user.
    pub(super) async fn judge_other_logins(&self) -> Result<Status, Halt> {
        let text = KeyId::in_any_scope(self.key.bare().text());
        let ranges = match self.trail() {
            None => return Ok(Status::Absent),
            Some(Trail::Text) => vec![text],
            Some(Trail::Notes(notes)) => {
                match self.others_in(vec![Page::new(Table::Results, notes)]).await? {
                    Ok(notes) if notes.iter().any(|(_, note)| is_for_good(note)) => return Ok(Status::Taken),
                    Ok(notes) => {
                        notes.iter().map(|(note, _)| note.moved_to(&text)).map(|id| id..=id).collect()
                    }
                    Err(status) => return Ok(status),
                }
            }
        };
        let pages = ranges.iter().flat_map(|range| Table::ALL.map(|table| Page::new(table, range.clone())));
        Ok(match self.others_in(pages.collect()).await? {
            Ok(others) if others.is_empty() => Status::Absent,
            Ok(_) => Status::Taken,
            Err(status) => status,
        })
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
                    match self.judge_absence(shard, &view) {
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

fn is_for_good(note: &Row) -> bool {
    matches!(note, Row::Settled(note) if note.record == record::write(&Tie::ForGood))
}

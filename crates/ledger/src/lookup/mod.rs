//! The steps of one attempt: its address is read or claimed, and [`rules`] say what that comes to.

mod logins;
mod search;

use futures_util::future::{try_join, try_join_all};
use larkwire_runtime::payment::drawn_at;

use crate::charter::{Scope, Slot};
use crate::claim::{Bid, Draft};
use crate::clock::View;
use crate::driver::IfLate;
use crate::format1::{self, Asker, Places};
use crate::key::KeyId;
use crate::rules::{self, Finding};
use crate::safeguard::Safeguard;
use crate::shards::{Halt, Layout, Past, Shards};
use crate::store::{KeyOp, Op, Outcome, Page, Row};
use crate::{Attempt, Decision, Error, Key, Payment, Reclaim, Stamp, Status};

/// One attempt, under one layout.
pub(crate) struct Lookup<'a> {
    shards: &'a Shards,
    layout: &'a Layout,
    attempt: &'a Attempt,
    scope: Scope,
    /// The attempt's key in that scope.
    key: Key,
    id: KeyId,
    route: Slot,
    past: Past,
    /// The time in the key's own text, unless the stamp dates it.
    drawn_at: Option<u64>,
}

/// What the key's address holds on one shard.
enum Look {
    Row {
        shard: usize,
        view: View,
        row: Row,
    },
    /// Nothing, and what that means.
    Empty(Status),
}

impl<'a> Lookup<'a> {
    pub(crate) async fn new(
        shards: &'a Shards,
        layout: &'a Layout,
        attempt: &'a Attempt,
        past: Past,
    ) -> Result<Self, Halt> {
        let claim = attempt.key.named_user().map(|user| user.claim);
        let scope = match layout.charter().scope(attempt.key.host(), claim) {
            // The change of scope may have ended since this charter was read.
            Err(pending @ Error::Unavailable(_)) => {
                shards.drivers[0].flush().await?;
                let is_outdated = shards.layout()?.charter().version != layout.charter().version;
                return Err(if is_outdated { Halt::Outdated } else { pending.into() });
            }
            scope => scope?,
        };
        let key = scope.apply(&attempt.key);
        let id = key.bare().id();
        let route = layout.route(id.slot());
        let drawn_at = if attempt.is_dated() { None } else { drawn_at(key.bare().text()) };
        Ok(Self { shards, layout, attempt, scope, key, id, route, past, drawn_at })
    }

    pub(crate) async fn status(self) -> Result<Status, Halt> {
        let look = match self.early_look(None).await? {
            Some(look) => look,
            None => self.look().await?,
        };
        Ok(match look {
            Look::Empty(Status::Absent) => self.judge_other_logins().await?,
            Look::Empty(status) => status,
            Look::Row { row, .. } if !self.may_ask_of(&row).await? => Status::Taken,
            Look::Row { shard, view, row } => match self.judge_row(shard, &view, row, None)? {
                Finding::Status(status) => status,
                Finding::InDoubt(_) => Status::InDoubt,
            },
        })
    }

    pub(crate) async fn claim(self, payment: &Payment, reclaim: Reclaim) -> Result<Decision, Halt> {
        match self.early_look(Some(payment)).await? {
            Some(Look::Row { shard, view, row }) => {
                return self.meet(shard, view, row, payment, reclaim).await;
            }
            Some(Look::Empty(status)) => {
                self.tie_to_old_row(&status).await?;
                return Ok(Decision::Refused(status));
            }
            None => {}
        }
        let shard = self.route.home;
        let Some(known) = self.layout.view(shard) else {
            self.read(shard).await?;
            return Err(Halt::Outdated);
        };
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in doubt by a crash.
        if self.route.from.is_some()
            || self.judge_absence(shard, &known) != Status::Absent
            || self.shards.drivers[shard].check_takes_payments().is_err()
        {
            match self.look().await? {
                Look::Row { shard, view, row } => return self.meet(shard, view, row, payment, reclaim).await,
                Look::Empty(Status::Absent) => {}
                Look::Empty(status) => return Ok(Decision::Refused(status)),
            }
        }
        self.shards.drivers[shard].check()?;
        let note = async {
            match self.scope {
                Scope::Shared => Ok(self.shards.note_host(shard, known.identity, self.key.host()).await?),
                Scope::PerUser => Ok(()),
            }
        };
        let draft = self.bid(payment, reclaim).draft(&self.shards.drivers[shard], known.version);
        let ((), written) = try_join(note, self.write(shard, draft)).await?;
        match written {
            (view, Ok(draft)) => Ok(match self.judge_absence(shard, &view) {
                status if status != Status::Absent && Safeguard::SameTransaction.holds() => {
                    Decision::Refused(status)
                }
                _ => match self.tie_to_login().await? {
                    Status::Absent => Decision::Claimed(draft.grant()),
                    status => Decision::Refused(status),
                },
            }),
            (view, Err(Some(row))) => self.meet(shard, view, row, payment, reclaim).await,
            (_, Err(None)) => Err(Halt::Outdated),
        }
    }

    /// Answers from the key's row, or takes it over if it is a doubt and that is allowed.
    async fn meet(
        &self,
        shard: usize,
        view: View,
        row: Row,
        payment: &Payment,
        reclaim: Reclaim,
    ) -> Result<Decision, Halt> {
        let finding = self.judge_row(shard, &view, row.clone(), Some(payment))?;
        let status = match &finding {
            Finding::Status(status) => status,
            Finding::InDoubt(_) => &Status::InDoubt,
        };
        if let Err(refusal) = self.tie_to_row(&row, status).await? {
            return Ok(Decision::Refused(refusal));
        }
        match (finding, reclaim) {
            (Finding::Status(status), _) => Ok(Decision::Refused(status)),
            // 0.4.0 did not note its terms, but took a claim over on no others.
            (Finding::InDoubt(doubt), Reclaim::InDoubt)
                if doubt.record.is_deduplicated || doubt.record.reclaimed =>
            {
                // The claim's edge may have died before it looked for the handle under other users.
                if self.judge_other_logins().await? != Status::Absent {
                    return Ok(Decision::Refused(Status::InDoubt));
                }
                let draft = self.bid(payment, reclaim).take_over(&self.shards.drivers[shard], *doubt);
                match self.write(shard, draft).await {
                    Ok((_, Ok(draft))) => Ok(Decision::Claimed(draft.grant())),
                    Ok((_, Err(_))) | Err(Halt::Outdated) => Err(Halt::Outdated),
                    Err(Halt::Failed(_)) => Ok(Decision::Refused(Status::InDoubt)),
                }
            }
            (Finding::InDoubt(_), _) => Ok(Decision::Refused(Status::InDoubt)),
        }
    }

    fn bid<'b>(&'b self, payment: &'b Payment, reclaim: Reclaim) -> Bid<'b> {
        let not_before = rules::earliest_date(self.attempt.stamp, self.layout.now());
        let is_deduplicated = reclaim == Reclaim::InDoubt;
        Bid {
            attempt: self.attempt,
            payment,
            is_deduplicated,
            key: &self.key,
            id: self.id,
            not_before,
            stamp: self.attempt.stamp,
        }
    }

    /// Gives the draft back if it was written, and otherwise the row that was in its way.
    async fn write(
        &self,
        shard: usize,
        (draft, op): (Draft, KeyOp),
    ) -> Result<(View, Result<Draft, Option<Row>>), Halt> {
        let driver = &self.shards.drivers[shard];
        driver.check_takes_payments()?;
        let (view, outcome) = driver.submit(Op::Key(self.id, op), IfLate::Drop).await?;
        match draft.if_written(&outcome) {
            Some(draft) => {
                // It may have waited for another connection.
                driver.check_takes_payments()?;
                Ok((view, Ok(draft)))
            }
            None if self.layout.covers(shard, &view) => Ok((view, Err(outcome.into_row()))),
            None => Err(Halt::Outdated),
        }
    }

    /// Reads the address on the shard that its slot is leaving, if any, and then at its home.
    async fn look(&self) -> Result<Look, Halt> {
        let mut status = Status::Absent;
        for shard in self.holders(self.route) {
            match self.read(shard).await? {
                (view, Some(row)) => return Ok(Look::Row { shard, view, row }),
                (view, None) if status == Status::Absent => status = self.judge_absence(shard, &view),
                (_, None) => {}
            }
        }
        Ok(Look::Empty(status))
    }

    /// What keeps the attempt from its address: a row of format 1, or a key that is too short to share.
    async fn early_look(&self, payment: Option<&Payment>) -> Result<Option<Look>, Halt> {
        if let Some(old) = self.layout.charter().migration
            && format1::may_hold(old, self.attempt)
        {
            let was_per_user = self.layout.charter().was_per_user(self.key.host());
            let places = Places::new(&self.attempt.key, self.scope, Some(old), was_per_user);
            let by_secret;
            let attempt = if payment.is_some() || self.may_ask_of_old_rows().await? {
                self.attempt
            } else {
                by_secret =
                    Box::new(Attempt { caller: self.attempt.caller.by_secret(), ..self.attempt.clone() });
                &by_secret
            };
            let asker = Asker { attempt, payment, places, crowded: &self.shards.crowded };
            if let Some(status) = asker.judge(|pages| self.read_pages(pages)).await? {
                // A stranger's row bars the text only once it has expired, and the key may have run before that.
                return Ok(Some(match self.look().await? {
                    Look::Row { shard, view, row } if !format1::is_old(&row) => {
                        Look::Row { shard, view, row }
                    }
                    _ => Look::Empty(status),
                }));
            }
        }
        if self.scope == Scope::Shared && self.key.text().len() < Key::MIN_BYTES {
            // The host may have been made per user since this charter was read.
            self.read(self.route.home).await?;
            return Ok(Some(Look::Empty(Status::ShortKey)));
        }
        Ok(None)
    }

    /// The rows of each of `pages`, from every shard that may hold some, and the pages that follow.
    async fn read_pages(&self, pages: Vec<Page>) -> Result<(Vec<(KeyId, Row)>, Vec<Page>), Halt> {
        let places = pages.iter().flat_map(|page| {
            self.holders(self.layout.route(page.range.start().slot())).map(move |shard| (shard, page))
        });
        let places = Vec::from_iter(places);
        let answers =
            try_join_all(places.iter().map(|&(shard, page)| self.ask(shard, Op::Read(page.clone())))).await?;
        let mut all = Vec::new();
        let mut next: Vec<Page> = Vec::new();
        for ((_, page), (_, outcome)) in places.into_iter().zip(answers) {
            let rows = outcome.into_rows()?;
            if let Some(after) = page.after(&rows) {
                // Of two shards' pages, the one that ended sooner says where to go on.
                match next
                    .last_mut()
                    .filter(|it| (it.table, it.range.end()) == (after.table, after.range.end()))
                {
                    Some(other) => {
                        other.range = *other.range.start().min(after.range.start())..=*after.range.end()
                    }
                    None => next.push(after),
                }
            }
            all.extend(rows);
        }
        Ok((all, next))
    }

    fn holders(&self, route: Slot) -> impl Iterator<Item = usize> + use<> {
        let route = if Safeguard::LookBack.holds() { route } else { Slot { from: None, ..route } };
        route.holders()
    }

    fn judge_row(
        &self,
        shard: usize,
        view: &View,
        row: Row,
        payment: Option<&Payment>,
    ) -> Result<Finding, Error> {
        let loss = rules::judge_loss(self.attempt.is_dated(), self.past.memory(self.layout, shard, view));
        rules::judge_row(view, self.id, self.scope, row, self.attempt, payment, loss)
    }

    fn judge_absence(&self, shard: usize, view: &View) -> Status {
        let memory = self.past.memory(self.layout, shard, view);
        match rules::judge_absence(self.attempt.is_dated(), memory) {
            Status::Absent
                if self.drawn_at.is_some_and(|time| Stamp { ledger: 0, time }.millis() < memory.horizon) =>
            {
                Status::DrawnTooLongAgo
            }
            status => status,
        }
    }

    async fn read(&self, shard: usize) -> Result<(View, Option<Row>), Halt> {
        let (view, outcome) = self.ask(shard, Op::Key(self.id, KeyOp::Read)).await?;
        Ok((view, outcome.into_row()))
    }

    async fn ask(&self, shard: usize, op: Op) -> Result<(View, Outcome), Halt> {
        self.shards.ask(self.layout, shard, op).await
    }
}

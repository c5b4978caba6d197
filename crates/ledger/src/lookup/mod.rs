//! The steps of one attempt: its address is read or claimed, and [`rules`] say what that comes to.

mod logins;
mod search;

use futures_util::future::{try_join, try_join_all};
use larkwire_runtime::payment::drawn_at;

use self::logins::Excuse;
use crate::charter::{Scope, Slot};
use crate::claim::{Bid, Draft};
use crate::clock::View;
use crate::driver::IfLate;
use crate::format1::{self, Asker, Places};
use crate::key::KeyId;
use crate::record::{Freeing, FreeingOf};
use crate::rules::{self, Finding};
use crate::safeguard::Safeguard;
use crate::shards::readings::Judged;
use crate::shards::{Halt, Layout, Shards};
use crate::store::{KeyOp, Op, Outcome, Page, Row, Table};
use crate::{Attempt, Decision, Error, Key, Payment, Reclaim, Stamp, Status, record};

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
    /// The attempt's, under the ledger's own identity if a run of this SQLite ledger gave it out.
    stamp: Option<Stamp>,
    /// Its reading is from after this copy of the ledger was made, so it is a stamp of no ledger.
    is_refuted: bool,
    /// Its reading is from before this copy was made, so the original may run a key that is absent here.
    predates_copy: bool,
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
        &Judged { attempt, is_refuted, predates_copy }: &Judged<'a>,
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
        let mut lookup = Self {
            shards,
            layout,
            attempt,
            scope,
            key,
            id,
            route,
            stamp: None,
            is_refuted,
            predates_copy,
            drawn_at,
        };
        if let Some(stamp) = attempt.stamp {
            lookup.stamp =
                Some(if is_refuted { Stamp { ledger: 0, ..stamp } } else { lookup.vouch_for(stamp).await? });
        }
        Ok(lookup)
    }

    pub(crate) async fn status(mut self) -> Result<Status, Halt> {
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

    pub(crate) async fn claim(mut self, payment: &Payment, reclaim: Reclaim) -> Result<Decision, Halt> {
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
            || self.predates_copy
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
        let not_before = rules::earliest_date(self.stamp, self.layout.now());
        let is_deduplicated = reclaim == Reclaim::InDoubt;
        Bid {
            attempt: self.attempt,
            payment,
            is_deduplicated,
            key: &self.key,
            id: self.id,
            not_before,
            stamp: self.stamp,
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
    async fn look(&mut self) -> Result<Look, Halt> {
        let look = self.look_once().await?;
        if let Look::Empty(status @ (Status::TooOld | Status::DrawnTooLongAgo | Status::WrongLedger)) = &look
            && self.take_stamp_of_freeing(status == &Status::WrongLedger).await?
        {
            return self.look_once().await;
        }
        if matches!(look, Look::Empty(Status::Absent)) && self.predates_copy && !self.was_text_freed().await?
        {
            return Ok(Look::Empty(Status::WrongLedger));
        }
        Ok(look)
    }

    /// Whether an operator has freed the key's text in any scope. A handle may come back under another login.
    async fn was_text_freed(&self) -> Result<bool, Halt> {
        let text = KeyId::in_any_scope(self.key.bare().text());
        let notes = text.start().of_freeing()..=text.end().of_freeing();
        let page = Page { rows: 1, ..Page::new(Table::Results, notes) };
        for shard in self.holders(self.route) {
            if !self.ask(shard, Op::Read(page.clone())).await?.1.into_rows()?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn look_once(&self) -> Result<Look, Halt> {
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

    /// An operator who frees a key states that it had not run by then, and notes a stamp of that moment. That stands in for
    /// an earlier one, even if that `is_void`. Returns whether anything has changed.
    async fn take_stamp_of_freeing(&mut self, is_void: bool) -> Result<bool, Halt> {
        let before = (self.stamp, self.drawn_at);
        for shard in self.holders(self.route) {
            let (_, outcome) = self.ask(shard, Op::Key(self.id.of_freeing(), KeyOp::Read)).await?;
            let Some(Row::Settled(note)) = outcome.into_row() else { continue };
            let Freeing { time, ledger } = record::read(&note.record)?;
            self.drawn_at = self.drawn_at.map(|own| time.max(own));
            match Box::pin(self.excuse_by(record::read(&note.record)?, is_void)).await? {
                Excuse::Nothing => continue,
                Excuse::Identity => {}
                Excuse::IdentityAndTime => {
                    self.stamp = self.stamp.map(|own| Stamp { time: time.max(own.time), ..own });
                }
            }
            // A later stamp shows a loss that may have come after the note. Shards' clocks differ, so a reading knows best.
            let is_earlier = match self.attempt.reading.iter().any(|&number| number != 0) {
                true => !self.is_refuted,
                // Within the note's second, only the handle that made the freed row is known to have come first.
                false => {
                    let FreeingOf { lock, .. } = record::read(&note.record)?;
                    let is_own = lock.is_some_and(|(id, lock)| lock.is_of_handle(id, &self.attempt.caller));
                    self.attempt.stamp.is_some_and(|own| own.time < time || own.time == time && is_own)
                }
            };
            if is_void && is_earlier {
                let Stamp { ledger, .. } = self.vouch_for(Stamp { ledger, time }).await?;
                self.stamp = self.stamp.map(|own| Stamp { ledger, ..own });
            }
        }
        Ok((self.stamp, self.drawn_at) != before)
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
                return Ok(Some(match self.look_once().await? {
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

    /// A SQLite ledger honours the stamps that its own runs have given out, as far as it has their heartbeats.
    async fn vouch_for(&self, stamp: Stamp) -> Result<Stamp, Halt> {
        if !self.shards.drivers[0].is_file {
            return Ok(stamp);
        }
        let (view, last_heard) = match self.layout.stamp_of_run().zip(self.layout.view(0)) {
            Some((own, view)) if own.ledger == stamp.ledger && own.time >= stamp.time => {
                (view, Some(view.clock.now))
            }
            _ => {
                let (view, outcome) = self.ask(0, Op::LastHeard(stamp.ledger.cast_signed())).await?;
                (view, outcome.into_numbers()?.pop())
            }
        };
        Ok(match rules::was_given_out(stamp, last_heard) {
            true => Stamp { ledger: self.layout.memory(0, &view).identity.cast_unsigned(), ..stamp },
            // No ledger has this identity.
            false => Stamp { ledger: 0, ..stamp },
        })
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
        let loss = rules::judge_loss(self.stamp, self.attempt.is_dated(), self.layout.memory(shard, view));
        rules::judge_row(view, self.id, self.scope, row, self.attempt, payment, loss)
    }

    fn judge_absence(&self, shard: usize, view: &View) -> Status {
        let memory = self.layout.memory(shard, view);
        match rules::judge_absence(self.stamp, self.attempt.is_dated(), memory) {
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

    /// Fails at once for a shard that is known to be down. An answer counts only under the charter that the layout knows.
    async fn ask(&self, shard: usize, op: Op) -> Result<(View, Outcome), Halt> {
        self.shards.drivers[shard].check()?;
        let (view, outcome) = self.shards.drivers[shard].submit(op, IfLate::Drop).await?;
        if !self.layout.covers(shard, &view) {
            return Err(Halt::Outdated);
        }
        self.layout.check_place(shard)?;
        Ok((view, outcome))
    }
}

//! The steps of one attempt: its handle is pinned, and its address is read or claimed. This only fetches and writes.
//! What it finds goes to [`Ask::judge`].

mod losses;
mod old_rows;
mod pins;

use futures_util::future::try_join;

use crate::charter::{Scope, Slot};
use crate::claim::{Bid, Doubt, Draft};
use crate::clock::View;
use crate::driver::IfLate;
use crate::key::KeyId;
use crate::pin::Pin;
use crate::rules::{self, Ask, Finding, Found, Purpose};
use crate::safeguard::Safeguard;
use crate::shards::{Halt, Layout, Past, Shards};
use crate::store::{KeyOp, Op, Outcome, Row};
use crate::{Attempt, Decision, Error, Key, Payment, Reclaim, Status};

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
}

/// What the key's address holds.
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
        Ok(Self { shards, layout, attempt, scope, key, id, route, past })
    }

    pub(crate) async fn status(self) -> Result<Status, Halt> {
        let ask = self.prepare(Purpose::Question).await?;
        let look = match self.early_look(&ask).await? {
            Some(look) => look,
            None => self.look(&ask).await?,
        };
        match look {
            Look::Empty(status) => Ok(status),
            Look::Row { shard, view, row } => {
                Ok(ask.judge(self.found(shard, &view, row).await?)?.into_status())
            }
        }
    }

    pub(crate) async fn claim(self, payment: &Payment, reclaim: Reclaim) -> Result<Decision, Halt> {
        let ask = self.prepare(Purpose::Payment(payment, reclaim)).await?;
        let bid = self.bid(payment, reclaim);
        if let Some(look) = self.early_look(&ask).await? {
            return self.answer(&ask, &bid, look).await;
        }
        let shard = self.route.home;
        let driver = &self.shards.drivers[shard];
        let known = self.last_view(shard).await?;
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in doubt by a crash.
        if self.route.from.is_some()
            || self.judge_absence(&ask, shard, &known)? != Status::Absent
            || driver.check_takes_payments().is_err()
        {
            match self.look(&ask).await? {
                Look::Empty(Status::Absent) => {}
                look => return self.answer(&ask, &bid, look).await,
            }
        }
        assert!(ask.pin.allows_a_claim(), "a claim needs its handle's pin");
        driver.check()?;
        if self.may_have_lost_its_scope(shard, &known) {
            Box::pin(self.check_was_shared(shard, &known)).await?;
        }
        let note = async {
            match self.scope {
                Scope::Shared => Ok(self.shards.note_host(shard, known.identity, self.key.host()).await?),
                Scope::PerUser => Ok(()),
            }
        };
        let ((), written) = try_join(note, self.write(shard, bid.draft(driver, known.version))).await?;
        match written {
            (view, Ok(draft)) => Ok(match self.judge_absence(&ask, shard, &view)? {
                status if status != Status::Absent && Safeguard::SameTransaction.holds() => {
                    Decision::Refused(status)
                }
                _ => Decision::Claimed(draft.grant()),
            }),
            (view, Err(Some(row))) => self.answer(&ask, &bid, Look::Row { shard, view, row }).await,
            (_, Err(None)) => Err(Halt::Outdated),
        }
    }

    async fn prepare(&self, purpose: Purpose<'a>) -> Result<Ask<'a>, Halt> {
        let pin = match self.scope {
            Scope::Shared => Pin::Needless,
            Scope::PerUser => Box::pin(self.pin(purpose.payment())).await?,
        };
        Ok(Ask { attempt: self.attempt, purpose, scope: self.scope, id: self.id, pin })
    }

    /// Answers a payment that gets no first claim.
    async fn answer(&self, ask: &Ask<'_>, bid: &Bid<'_>, look: Look) -> Result<Decision, Halt> {
        let status = match look {
            Look::Empty(status) => status,
            Look::Row { shard, view, row } => match ask.judge(self.found(shard, &view, row).await?)? {
                Finding::Status(status) => status,
                Finding::TakeOver(doubt) => return self.take_over(shard, bid, *doubt).await,
            },
        };
        if status == Status::MayBeLost {
            Box::pin(self.note_refusal()).await;
        }
        debug_assert_ne!(status, Status::Absent, "an absent key is claimed");
        Ok(Decision::Refused(status))
    }

    async fn take_over(&self, shard: usize, bid: &Bid<'_>, doubt: Doubt) -> Result<Decision, Halt> {
        match self.write(shard, bid.take_over(&self.shards.drivers[shard], doubt)).await {
            Ok((_, Ok(draft))) => Ok(Decision::Claimed(draft.grant())),
            Ok((_, Err(_))) | Err(Halt::Outdated) => Err(Halt::Outdated),
            Err(Halt::Failed(_)) => Ok(Decision::Refused(Status::InDoubt)),
        }
    }

    fn bid<'b>(&'b self, payment: &'b Payment, reclaim: Reclaim) -> Bid<'b> {
        let not_before =
            rules::earliest_date(self.attempt.stamp, self.layout.now(), self.layout.latest_stamp());
        let is_deduplicated = reclaim == Reclaim::InDoubt;
        let may_be_imported = self
            .attempt
            .stamp
            .is_some_and(|stamp| stamp.millis() <= self.layout.charter().history.imported_until);
        Bid {
            is_never_kept: self.attempt.is_dated() && !may_be_imported,
            attempt: self.attempt,
            payment,
            is_deduplicated,
            key: &self.key,
            id: self.id,
            not_before,
            identity: self.layout.era(),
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

    /// What keeps the attempt from its address: another user's pin, a row of format 1, or a key that is too short to share.
    async fn early_look(&self, ask: &Ask<'_>) -> Result<Option<Look>, Halt> {
        if let Pin::Another = ask.pin {
            return Ok(Some(Look::Empty(Status::Taken)));
        }
        if let Some(look) = self.look_at_old_rows(ask).await? {
            return Ok(Some(look));
        }
        if self.scope == Scope::Shared && self.key.text().len() < Key::MIN_BYTES {
            // The host may have been made per user since this charter was read.
            self.read(self.route.home, self.id).await?;
            return Ok(Some(Look::Empty(Status::ShortKey)));
        }
        Ok(None)
    }

    /// Reads the address on the shard that its slot is leaving, if any, and then at its home.
    async fn look(&self, ask: &Ask<'_>) -> Result<Look, Halt> {
        let mut status = Status::Absent;
        for shard in self.holders(self.route) {
            match self.read(shard, self.id).await? {
                (view, Some(row)) => return Ok(Look::Row { shard, view, row }),
                (view, None) if status == Status::Absent => status = self.judge_absence(ask, shard, &view)?,
                (_, None) => {}
            }
        }
        Ok(Look::Empty(status))
    }

    async fn found<'b>(&self, shard: usize, view: &'b View, row: Row) -> Result<Found<'b>, Halt> {
        let row = Box::pin(self.unless_imported(row)).await?;
        Ok(Found::Row(view, row, self.past.memory(self.layout, shard, view)))
    }

    fn judge_absence(&self, ask: &Ask<'_>, shard: usize, view: &View) -> Result<Status, Error> {
        Ok(ask.judge(Found::Nothing(self.past.memory(self.layout, shard, view)))?.into_status())
    }

    fn holders(&self, route: Slot) -> impl Iterator<Item = usize> + use<> {
        let route = if Safeguard::LookBack.holds() { route } else { Slot { from: None, ..route } };
        route.holders()
    }

    /// The shard as it last answered. If it has yet to, the lookup starts again once it has.
    async fn last_view(&self, shard: usize) -> Result<View, Halt> {
        if let Some(view) = self.layout.view(shard) {
            return Ok(view);
        }
        self.read(shard, self.id).await?;
        Err(Halt::Outdated)
    }

    async fn read(&self, shard: usize, id: KeyId) -> Result<(View, Option<Row>), Halt> {
        let (view, outcome) = self.ask(shard, Op::Key(id, KeyOp::Read)).await?;
        Ok((view, outcome.into_row()))
    }

    async fn ask(&self, shard: usize, op: Op) -> Result<(View, Outcome), Halt> {
        self.shards.ask(self.layout, shard, op).await
    }
}

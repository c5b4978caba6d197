//! Fetches a handle's [pin], or inserts it.

use futures_util::future::try_join_all;

use super::Lookup;
use crate::clock::View;
use crate::pin::{self, Handle, Pin, Trail};
use crate::shards::Halt;
use crate::store::{KeyOp, Op, Outcome, Page};
use crate::{Error, Payment, Status};

impl Lookup<'_> {
    /// Finds whose handle the attempt has. With a `payment`, one that is nobody's becomes this user's if it can.
    pub(super) async fn pin(&self, payment: Option<&Payment>) -> Result<Pin, Halt> {
        let Some(handle) = Handle::of(self.attempt, self.scope, self.id) else { return Ok(Pin::Needless) };
        let home = self.route.home;
        let mut view = self.last_view(home).await?;
        // Edges of 0.5.0 may be at work, and know nothing of pins.
        let Some(format_3) = self.layout.format_3_at(home) else {
            self.read(home, self.id).await?;
            return Err(Error::Unavailable(
                "handles on per-user hosts wait for format 3; once every edge is upgraded, run `larkwire ledger migrate`"
                    .into(),
            )
            .into());
        };
        let trail = handle.trail(format_3);

        // The insert finds a pin that is there, so most payments read nothing first.
        let may_insert_at_once = payment.is_some()
            && trail.is_none()
            && self.route.from.is_none()
            && self.judge_missing_pin(home, &view) == Status::Absent;
        if !may_insert_at_once {
            let mut status = Status::Absent;
            for shard in self.holders(self.route) {
                let row;
                (view, row) = self.read(shard, handle.address()).await?;
                match row {
                    Some(row) => return Ok(handle.judge_pin(&row)?),
                    None if status == Status::Absent => status = self.judge_missing_pin(shard, &view),
                    None => {}
                }
            }
            if let (Status::Absent, Some(trail)) = (&status, &trail) {
                status = self.follow(trail).await?;
            }
            if status != Status::Absent {
                return Ok(Pin::Missing(status));
            }
        }
        match payment {
            Some(payment) => self.insert_pin(&handle, payment, &view).await,
            None => Ok(Pin::Missing(Status::Absent)),
        }
    }

    /// The store inserts it only while it is as it was in `view`, under which the handle's stamp vouched.
    async fn insert_pin(&self, handle: &Handle<'_>, payment: &Payment, view: &View) -> Result<Pin, Halt> {
        debug_assert_eq!(self.judge_missing_pin(self.route.home, view), Status::Absent);
        let (record, own) = handle.pin(payment);
        let op = KeyOp::Pin {
            record,
            stamp: handle.stamp.millis(),
            version: view.version,
            identity: view.identity,
        };
        match self.ask(self.route.home, Op::Key(handle.address(), op)).await?.1 {
            Outcome::Applied => Ok(own),
            Outcome::Found(Some(row)) => Ok(handle.judge_pin(&row)?),
            _ => Err(Halt::Outdated),
        }
    }

    /// [`Status::Absent`], unless the trail shows another user, or may have lost one.
    async fn follow(&self, trail: &Trail) -> Result<Status, Halt> {
        for shard in self.holders(self.route) {
            // Of two rows, one is another user's. A long response must not end the page after the first.
            let page = |&table| {
                Op::Read(Page { rows: 2, bytes: usize::MAX >> 1, ..Page::new(table, trail.range.clone()) })
            };
            let pages = trail.tables.iter().map(|table| self.ask(shard, page(table)));
            for (view, outcome) in try_join_all(pages).await? {
                if outcome.into_rows()?.iter().any(|(id, _)| *id != trail.own) {
                    return Ok(Status::Taken);
                }
                match self.judge_missing_pin(shard, &view) {
                    Status::Absent => {}
                    status => return Ok(status),
                }
            }
        }
        Ok(Status::Absent)
    }

    fn judge_missing_pin(&self, shard: usize, view: &View) -> Status {
        pin::judge_absence(self.past.memory(self.layout, shard, view))
    }
}

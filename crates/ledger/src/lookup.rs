//! The rows that may hold one attempt's key, and the steps that read and claim them.

use futures_util::future::try_join_all;

use crate::claim::Hold;
use crate::clock::View;
use crate::driver::{Driver, IfLate};
use crate::finding::Finding;
use crate::key::KeyId;
use crate::shards::{Halt, Layout};
use crate::store::{KeyOp, Op, Outcome, Row};
use crate::{Attempt, Claim, Decision, Error, Key, Origin, Payment, Reclaim, Status};

/// One attempt, under one layout.
pub(crate) struct Lookup<'a> {
    pub(crate) drivers: &'a [Driver],
    pub(crate) layout: &'a Layout,
    pub(crate) attempt: &'a Attempt,
    pub(crate) payment: Option<&'a Payment>,
}

/// A row on one shard.
pub(crate) struct Address {
    pub(crate) shard: usize,
    pub(crate) key: Key,
    pub(crate) id: KeyId,
    role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// A new claim is written here.
    Claimed,
    /// The key may be here under another spelling.
    Read,
    /// The key may still be here, on the shard that its slot is leaving.
    Left,
}

/// What came of one step towards a claim.
struct Visit {
    hold: Option<Hold>,
    /// What the address holds apart from that.
    finding: Finding,
    /// Another attempt changed the row first.
    was_outrun: bool,
}

impl Lookup<'_> {
    /// Every attempt claims the bare key. While 0.1.0 edges are about, one in quotes also claims the key as it came.
    pub(crate) fn addresses(&self, origin: Origin) -> Vec<Address> {
        let (mut spellings, key) = (self.attempt.key.spellings(), &self.attempt.key);
        let bare = spellings.next().expect("the bare key comes first");
        let mut addresses = self.places(bare.id(), bare, Role::Claimed);
        let home = addresses[0].shard;
        if origin == Origin::Caller && self.layout.has_other_spellings(home, self.drivers[home].view()) {
            for other in spellings {
                let role =
                    if other == *key && self.layout.admits_old_edges() { Role::Claimed } else { Role::Read };
                addresses.extend(self.places(other.id(), other, role));
            }
        }
        // If 0.1.0 ran two spellings as two payments, each keeps its own response.
        addresses.sort_by_key(|address| address.key != *key);
        addresses
    }

    /// The first is where a redirect of `payment` is written.
    pub(crate) fn redirect_addresses(&self, payment: &Payment) -> Vec<Address> {
        self.places(self.attempt.key.redirect_id(payment), self.attempt.key.clone(), Role::Claimed)
    }

    /// Fails at once for a shard that is known to be down, and asks for a newer layout if this one will not do.
    pub(crate) fn check(&self, addresses: &[Address]) -> Result<(), Halt> {
        addresses.iter().try_for_each(|address| self.drivers[address.shard].check())?;
        let is_ready = |&Address { shard, role, .. }: &Address| {
            self.drivers[shard]
                .view()
                .map_or(!self.layout.is_sharded(), |view| self.layout.covers(shard, &view))
                && (role != Role::Left || self.layout.has_let_go(shard))
        };
        addresses.iter().all(is_ready).then_some(()).ok_or(Halt::Outdated)
    }

    pub(crate) async fn status(&self, addresses: &[Address]) -> Result<Status, Halt> {
        self.check(addresses)?;
        Ok(Finding::verdict(&self.find(addresses).await?))
    }

    pub(crate) async fn claim(&self, addresses: &[Address], reclaim: Reclaim) -> Result<Decision, Halt> {
        self.check(addresses)?;
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in
        // doubt by a crash.
        let looks_new = |address: &Address| {
            let view = self.drivers[address.shard].view();
            view.is_some_and(|view| self.judge_absence(address, view) == Ok(Status::Absent))
        };
        let mut findings = match addresses.iter().all(looks_new) {
            true => addresses.iter().map(|_| Finding::ABSENT).collect(),
            false => self.find(addresses).await?,
        };
        loop {
            let expected = Finding::verdict(&findings);
            let is_doubt = expected == Status::InDoubt;
            if !(expected == Status::Absent || is_doubt && reclaim == Reclaim::InDoubt) {
                return Ok(Decision::Refused(expected));
            }
            let visits = addresses.iter().zip(findings).map(|(address, known)| self.hold(address, known));
            // What these find is from the claim's own transaction, so it cannot be out of date.
            let visits = try_join_all(visits).await?;
            let is_clear = visits.iter().all(|visit| match visit.finding {
                Finding::Status(Status::Absent) => !visit.was_outrun,
                Finding::Status(Status::Completed(_) | Status::Unstored { .. } | Status::Running)
                | Finding::InDoubt(_) => false,
                // It bars a new payment, but not one that has its own record.
                Finding::Status(_) => is_doubt && !visit.was_outrun,
            });
            if is_clear {
                let holds = visits.into_iter().filter_map(|visit| visit.hold).map(Hold::grant).collect();
                return Ok(Decision::Claimed(Claim { holds }));
            }
            findings = visits.into_iter().map(|visit| visit.finding).collect();
            if is_doubt {
                // The doubts that were just taken over and put back are not among those findings.
                findings = self.find(addresses).await?;
            }
        }
    }

    fn places(&self, id: KeyId, key: Key, role: Role) -> Vec<Address> {
        let slot = self.layout.slot(id.slot());
        let left = slot.from.map(|shard| Address { shard, key: key.clone(), id, role: Role::Left });
        [Address { shard: slot.home, key, id, role }].into_iter().chain(left).collect()
    }

    async fn find(&self, addresses: &[Address]) -> Result<Vec<Finding>, Halt> {
        let visits = try_join_all(addresses.iter().map(|address| self.read(address))).await?;
        Ok(visits.into_iter().map(|visit| visit.finding).collect())
    }

    /// Claims the address or takes it over, if what is `known` of it calls for that, and otherwise reads it.
    async fn hold(&self, address: &Address, known: Finding) -> Result<Visit, Halt> {
        let stale = match known {
            Finding::InDoubt(stale) => Some(stale),
            Finding::Status(Status::Mismatch | Status::Taken) => return self.read(address).await,
            Finding::Status(_) if address.role == Role::Claimed => None,
            Finding::Status(_) => return self.read(address).await,
        };
        let (driver, payment) =
            (&self.drivers[address.shard], self.payment.expect("a claim is for a payment"));
        let (hold, op) =
            Hold::draft(driver, (address.id, &address.key), &self.attempt.caller, payment, stale);
        let (view, outcome) = self.submit(address, op).await?;
        let hold = hold.if_written(&outcome);
        let finding = self.judge(address, view, outcome.into_row().filter(|_| hold.is_none()))?;
        Ok(Visit { was_outrun: hold.is_none(), hold, finding })
    }

    async fn read(&self, address: &Address) -> Result<Visit, Halt> {
        let (view, outcome) = self.submit(address, KeyOp::Read).await?;
        Ok(Visit { hold: None, finding: self.judge(address, view, outcome.into_row())?, was_outrun: false })
    }

    async fn submit(&self, address: &Address, op: KeyOp) -> Result<(View, Outcome), Halt> {
        let (view, outcome) =
            self.drivers[address.shard].submit(Op::Key(address.id, op), IfLate::Drop).await?;
        self.layout.covers(address.shard, &view).then_some((view, outcome)).ok_or(Halt::Outdated)
    }

    fn judge(&self, address: &Address, view: View, row: Option<Row>) -> Result<Finding, Error> {
        match row {
            Some(row) => Finding::of_row((&view, address.id, row), &self.attempt.caller, self.payment),
            None => self.judge_absence(address, view).map(Finding::Status),
        }
    }

    /// A missing key is new only if this ledger would still remember every attempt since the stamp.
    fn judge_absence(&self, address: &Address, own_view: View) -> Result<Status, Error> {
        let view = self.layout.in_ledger_terms(address.shard, own_view);
        Ok(match self.attempt.stamp {
            Some(stamp) if stamp.ledger != view.stamp().ledger => Status::WrongLedger,
            Some(stamp) if view.may_have_expired(stamp) => Status::TooOld,
            Some(stamp)
                if address.role == Role::Claimed
                    && !self.layout.has_reached(address.shard, own_view, stamp) =>
            {
                return Err(Error::Unavailable(format!(
                    "the clock of shard {} is catching up",
                    address.shard
                )));
            }
            stamp if (stamp.is_none() || self.attempt.key_may_be_older) && view.may_have_lost_keys() => {
                Status::MayBeLost
            }
            _ => Status::Absent,
        })
    }
}

//! The rows that may hold one attempt's key, and the steps that read and claim them.

use bytes::Bytes;
use futures_util::future::try_join_all;

use crate::claim::Hold;
use crate::clock::View;
use crate::driver::{Driver, IfLate};
use crate::finding::{Finding, Owner};
use crate::key::{KeyId, MAX_HOPS};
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
struct Address {
    shard: usize,
    key: Key,
    id: KeyId,
    role: Role,
    owner: Owner,
    is_trail: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// A new claim is written here.
    Claimed,
    /// The key may be here under another spelling or name.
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
    /// What became of the key's last request, after any redirects.
    pub(crate) async fn status(&self) -> Result<Status, Halt> {
        for hop in 0..=MAX_HOPS {
            let mut addresses = self.addresses(Origin::Caller, hop);
            addresses.sort_by_key(|address| address.owner != Owner::Key);
            self.check(&addresses)?;
            let findings = self.find(&addresses).await?;
            // With no request to compare, a row of another scope may be about another one.
            let own = Finding::verdict(&findings[..addresses.partition_point(|it| it.owner == Owner::Key)]);
            match if own == Status::Absent { Finding::verdict(&findings) } else { own } {
                Status::Redirected(_) => {}
                // It may have run in another scope.
                Status::Absent if hop > 0 => break,
                status => return Ok(status),
            }
        }
        Ok(Status::Redirected(None))
    }

    /// Claims the key's first hop that has not redirected some other request.
    pub(crate) async fn claim(&self, origin: Origin, reclaim: Reclaim) -> Result<Decision, Halt> {
        for hop in 0..=MAX_HOPS {
            match self.claim_at(&self.addresses(origin, hop), reclaim).await? {
                Decision::Refused(Status::Redirected(None)) => {}
                decision => return Ok(decision),
            }
        }
        Ok(Decision::Refused(Status::Mismatch))
    }

    /// Every attempt claims the bare key. While 0.1.0 edges are about, one in quotes also claims the key as it came.
    ///
    /// A user's key also claims its address without a user, unless somebody has that. Every route looks there, so a
    /// retry finds its payment whatever has become of the route's `user`. If somebody had, or an earlier release ran the
    /// payment, it is found under one of the caller's aliases.
    ///
    /// The redirects that lead to a hop expire before its payment does. So a later hop also claims the key's trail, and
    /// an empty hop is passed over while that has a row.
    fn addresses(&self, origin: Origin, hop: u8) -> Vec<Address> {
        let (mut spellings, key) = (self.attempt.key.spellings(), &self.attempt.key);
        let bare = spellings.next().expect("the bare key comes first");
        let mut addresses = self.places(bare.id_at(hop), &bare, Role::Claimed, Owner::Key);
        let home = addresses[0].shard;
        let shared = bare.without_user();
        if let Some(shared) = &shared {
            addresses.extend(self.places(shared.id_at(hop), &bare, Role::Claimed, Owner::Anyone));
        }
        if hop > 0 || origin == Origin::Caller {
            let role = if hop > 0 { Role::Claimed } else { Role::Read };
            for (key, owner) in [(&bare, Owner::Key)].into_iter().chain(shared.iter().zip([Owner::Anyone])) {
                let places = self.places(key.trail_id(), &bare, role, owner);
                addresses.extend(places.into_iter().map(|place| Address { is_trail: true, ..place }));
            }
        }
        if let Some(former) = bare.of_former_user().filter(|_| hop == 0) {
            addresses.extend(self.places(former.id(), &bare, Role::Claimed, Owner::Anyone));
        }
        if origin == Origin::Caller {
            for [_, user] in self.attempt.caller.aliases() {
                let id = bare.of_user(user).id_at(hop);
                if addresses.iter().all(|address| address.id != id) {
                    addresses.extend(self.places(id, &bare, Role::Read, Owner::Anyone));
                }
            }
            if let Some(payment) = self.payment.filter(|_| hop == 0) {
                for key in [&bare].into_iter().chain(&shared) {
                    addresses.extend(self.places(key.note_id(payment), &bare, Role::Read, Owner::Note));
                }
            }
        }
        if hop == 0
            && origin == Origin::Caller
            && self.layout.has_other_spellings(home, self.drivers[home].view())
        {
            for other in spellings {
                let role =
                    if other == *key && self.layout.admits_old_edges() { Role::Claimed } else { Role::Read };
                addresses.extend(self.places(other.id(), &other, role, Owner::Key));
            }
        }
        // If 0.1.0 ran two spellings as two payments, each keeps its own response.
        addresses.sort_by_key(|address| address.key != *key);
        addresses
    }

    /// Fails at once for a shard that is known to be down, and asks for a newer layout if this one will not do.
    fn check(&self, addresses: &[Address]) -> Result<(), Halt> {
        addresses.iter().try_for_each(|address| self.drivers[address.shard].check())?;
        let is_ready = |&Address { shard, role, .. }: &Address| {
            self.drivers[shard]
                .view()
                .map_or(!self.layout.is_sharded(), |view| self.layout.covers(shard, &view))
                && (role != Role::Left || self.layout.has_let_go(shard))
        };
        addresses.iter().all(is_ready).then_some(()).ok_or(Halt::Outdated)
    }

    async fn claim_at(&self, addresses: &[Address], reclaim: Reclaim) -> Result<Decision, Halt> {
        self.check(addresses)?;
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in
        // doubt by a crash. So would one for a key that is still on the shard that its slot is leaving.
        // An attempt that only passes a hop must not hold the trail, or another would take that hop to be past.
        let looks_new = |address: &Address| {
            let view = self.drivers[address.shard].view();
            address.role != Role::Left
                && !(address.is_trail && address.role == Role::Claimed)
                && view.is_some_and(|view| self.judge_absence(address, view) == Ok(Status::Absent))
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
            let first_spelling = self.first_spelling(&findings);
            let spelling = first_spelling.as_deref().unwrap_or(self.attempt.key.text());
            let visits =
                addresses.iter().zip(findings).map(|(address, known)| self.hold(address, known, spelling));
            // What these find is from the claim's own transaction, so it cannot be out of date.
            let visits = try_join_all(visits).await?;
            let is_clear = visits.iter().all(|visit| match visit.finding {
                Finding::Foreign => true,
                Finding::Status(Status::Absent) => !visit.was_outrun,
                Finding::Status(Status::Completed(_) | Status::Unstored { .. } | Status::Running)
                | Finding::InDoubt(_) => false,
                // It bars a new payment, but not one that has its own record.
                Finding::Status(_) | Finding::Trail(_) => is_doubt && !visit.was_outrun,
            });
            if is_clear {
                let holds = visits.into_iter().filter_map(|visit| visit.hold).map(Hold::grant).collect();
                let request = Box::new((self.attempt.key.bare(), self.payment().clone()));
                return Ok(Decision::Claimed(Claim { holds, first_spelling, request }));
            }
            findings = visits.into_iter().map(|visit| visit.finding).collect();
            if is_doubt {
                // The doubts that were just taken over and put back are not among those findings.
                findings = self.find(addresses).await?;
            }
        }
    }

    fn payment(&self) -> &Payment {
        self.payment.expect("a claim is for a payment")
    }

    /// How the attempt that is in doubt wrote the key.
    fn first_spelling(&self, findings: &[Finding]) -> Option<Bytes> {
        let spellings = findings.iter().filter_map(|finding| {
            let Finding::InDoubt(stale) = finding else { return None };
            let text = |key: &Key| Bytes::copy_from_slice(key.text());
            match &stale.lock.annex {
                Some(annex) => Some(annex.spelling.clone().unwrap_or_else(|| text(&stale.name.bare()))),
                // Earlier releases claimed the key as it came, but for 0.2.0 on a sharded ledger.
                None => (stale.lock.meaning.is_none() || self.layout.admits_old_edges())
                    .then(|| text(&stale.name)),
            }
        });
        // A key in quotes may have claimed the bare one too.
        spellings.max_by_key(Bytes::len)
    }

    fn places(&self, id: KeyId, key: &Key, role: Role, owner: Owner) -> Vec<Address> {
        let slot = self.layout.slot(id.slot());
        let at = |shard, role| Address { shard, key: key.clone(), id, role, owner, is_trail: false };
        [at(slot.home, role)].into_iter().chain(slot.from.map(|shard| at(shard, Role::Left))).collect()
    }

    async fn find(&self, addresses: &[Address]) -> Result<Vec<Finding>, Halt> {
        let visits = try_join_all(addresses.iter().map(|address| self.read(address))).await?;
        Ok(visits.into_iter().map(|visit| visit.finding).collect())
    }

    /// Claims the address or takes it over, if what is `known` of it calls for that, and otherwise reads it.
    async fn hold(&self, address: &Address, known: Finding, spelling: &[u8]) -> Result<Visit, Halt> {
        let stale = match known {
            Finding::InDoubt(stale) | Finding::Trail(Some(stale)) => Some(*stale),
            Finding::Status(Status::Mismatch | Status::Taken) | Finding::Foreign | Finding::Trail(None) => {
                return self.read(address).await;
            }
            Finding::Status(_) if address.role == Role::Claimed => None,
            Finding::Status(_) => return self.read(address).await,
        };
        let is_copy = address.is_trail || address.owner == Owner::Anyone && stale.is_none();
        let (driver, payment) = (&self.drivers[address.shard], self.payment());
        let (mut hold, op) = Hold::draft(
            driver,
            (address.id, &address.key),
            (self.attempt, spelling),
            payment,
            (stale, is_copy),
        );
        hold.is_trail = address.is_trail;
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
            Some(row) => Finding::of_row((&view, address.id, row), self.attempt, self.payment, address.owner)
                .map(|finding| if address.is_trail { finding.at_trail() } else { finding }),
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

//! The rows that may hold one attempt's key, and the steps that read and claim them.

use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::{try_join, try_join_all};

use crate::claim::Hold;
use crate::clock::View;
use crate::driver::{Driver, IfLate};
use crate::finding::{Finding, Owner, follows_own_row, lock_of};
use crate::key::KeyId;
use crate::seal::Lock;
use crate::shards::{Halt, Layout};
use crate::store::{KeyOp, Op, Outcome, Row};
use crate::{Attempt, Claim, Decision, Error, Key, Origin, Payment, Reclaim, Stamp, Status};

/// How many rows of other scopes are read at a time. Each may hold a whole response.
const STRAYS_AT_ONCE: usize = 4;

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
    is_note: bool,
}

impl Address {
    /// Whether it is the key's own, in its scope and with no quotes, which every attempt that runs has to hold.
    fn decides(&self) -> bool {
        self.owner == Owner::Key && !self.is_note && self.key == self.key.bare()
    }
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

/// A scope in which the attempt's key may be on record.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Own,
    /// Its user's, as earlier releases named them.
    Former,
    /// That of no user.
    Shared,
    /// Its user's, by another naming.
    Alias,
}

/// What came of one step towards a claim.
struct Visit {
    hold: Option<Hold>,
    /// What the address holds apart from that.
    finding: Finding,
    /// Another attempt changed the row first.
    was_outrun: bool,
    /// The row only repeats the one that [decides](Address::decides), or is left by an attempt that lost that one.
    repeats: bool,
}

impl Visit {
    /// Whether the address lets the attempt run. `is_takeover` says that the payment has a record, in doubt.
    fn is_clear(&self, is_takeover: bool) -> bool {
        match self.finding {
            Finding::Foreign => true,
            Finding::Status(Status::Absent) => !self.was_outrun,
            Finding::Status(Status::Completed(_) | Status::Unstored { .. } | Status::Running)
            | Finding::InDoubt(_)
            | Finding::Note { .. } => false,
            // It bars a new payment, but not one that has its own record.
            Finding::Status(_) | Finding::Mismatch(_) => is_takeover && !self.was_outrun,
        }
    }
}

impl Lookup<'_> {
    /// What became of the key's last request, after any redirects.
    pub(crate) async fn status(&self) -> Result<Status, Halt> {
        let is_own = |address: &Address| address.owner == Owner::Key && !address.is_note;
        let mut addresses = self.addresses(Origin::Caller);
        addresses.sort_by_key(|address| !is_own(address));
        self.check(&addresses)?;
        let findings = self.find(&addresses).await?;
        // With no request to compare, a row of another scope may be about another one.
        let own = Finding::verdict(&findings[..addresses.partition_point(is_own)]);
        let is_on_record =
            !matches!(own, Status::Absent | Status::WrongLedger | Status::TooOld | Status::MayBeLost);
        match if is_on_record { own } else { Finding::verdict(&findings) } {
            Status::Absent => self.judge_strays(&self.strays(Origin::Caller, &addresses).await?).await,
            status => Ok(status),
        }
    }

    /// Every attempt claims the bare key. While 0.1.0 edges are about, one in quotes also claims the key as it came.
    ///
    /// A user's key also claims its address without a user, unless somebody has that. Every route looks there, so a
    /// retry finds its payment whatever has become of the route's `user`. If somebody had, or an earlier release ran the
    /// payment, it is found under one of the caller's aliases.
    ///
    /// The notes of redirects come last.
    fn addresses(&self, origin: Origin) -> Vec<Address> {
        let (key, bare) = (&self.attempt.key, self.attempt.key.bare());
        let may_be_old = origin == Origin::Caller;
        let home = self.layout.slot(bare.id().slot()).home;
        let has_spellings = may_be_old && self.layout.has_other_spellings(home, self.drivers[home].view());
        let may_redirect = self.payment.is_some_and(|payment| payment.may_redirect);
        // This release leaves the bare key, and its notes, without a user too. Earlier ones did not.
        let has_old_rows = self.may_have_old_rows();

        let mut scopes = vec![(bare.clone(), Reach::Own)];
        scopes.extend(bare.of_former_user().map(|key| (key, Reach::Former)));
        scopes.extend(bare.without_user().map(|key| (key, Reach::Shared)));
        for [_, user] in self.attempt.caller.aliases().filter(|_| may_be_old) {
            if scopes.iter().all(|(known, _)| known.user() != Some(user)) {
                scopes.push((bare.of_user(user), Reach::Alias));
            }
        }
        let (mut addresses, mut notes) = (Vec::new(), Vec::new());
        for (scope, reach) in scopes {
            let owner = match reach {
                Reach::Own => Owner::Key,
                Reach::Former => Owner::Former,
                Reach::Shared | Reach::Alias => Owner::Anyone,
            };
            let role = if reach == Reach::Alias { Role::Read } else { Role::Claimed };
            addresses.extend(self.places(scope.id(), &bare, role, owner));
            // An edge of 0.1.0 on this route looks under the user that it knows, and by the key as it came.
            let is_known = matches!(reach, Reach::Own | Reach::Former);
            for other in key
                .spellings()
                .skip(1)
                .filter(|other| has_spellings && (is_known || has_old_rows || other == key))
            {
                let is_claimed = is_known && other == *key && self.layout.admits_old_edges();
                let role = if is_claimed { Role::Claimed } else { Role::Read };
                addresses.extend(self.places(scope.spelt_as(&other).id(), &other, role, owner));
            }
            if may_redirect || may_be_old && (reach != Reach::Alias || has_old_rows) {
                notes.extend(
                    scope.note_ids(self.payment).flat_map(|id| self.places(id, &bare, Role::Read, owner)),
                );
            }
        }
        // If 0.1.0 ran two spellings as two payments, each keeps its own response.
        addresses.sort_by_key(|address| address.key != *key);
        addresses.extend(notes.into_iter().map(|note| Address { is_note: true, ..note }));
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

    pub(crate) async fn claim(&self, origin: Origin, reclaim: Reclaim) -> Result<Decision, Halt> {
        let addresses = &self.addresses(origin);
        self.check(addresses)?;
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in
        // doubt by a crash. So would one for a key that is still on the shard that its slot is leaving.
        // So would one for a retry that is only to be redirected again.
        // So would one at an address that the first attempt did not claim, having another spelling, scope or release.
        let claims_several = addresses.iter().filter(|address| address.role == Role::Claimed).count() > 1;
        let looks_first = origin == Origin::Caller
            && (self.payment().may_redirect || claims_several || self.may_have_old_rows());
        let looks_new = |address: &Address| {
            let view = self.drivers[address.shard].view();
            address.role != Role::Left
                && view.is_some_and(|view| self.judge_absence(address, view) == Ok(Status::Absent))
        };
        let mut findings = match !looks_first && addresses.iter().all(looks_new) {
            true => addresses.iter().map(|_| Finding::ABSENT).collect(),
            false => self.find(addresses).await?,
        };
        loop {
            let expected = Finding::verdict(&findings);
            let is_doubt = expected == Status::InDoubt;
            let is_noted = findings.iter().any(|finding| matches!(finding, Finding::Note { .. }));
            if !(expected == Status::Absent || is_doubt && reclaim == Reclaim::InDoubt && !is_noted) {
                return Ok(Decision::Refused(expected));
            }
            let first_spelling = self.first_spelling(addresses, &findings);
            let spelling = first_spelling.as_deref().unwrap_or(self.attempt.key.text());
            let visits =
                addresses.iter().zip(findings).map(|(address, known)| self.hold(address, known, spelling));
            // What these find is from the claim's own transaction, so it cannot be out of date.
            let (mut visits, mut strays) =
                try_join(self.in_order(addresses, visits), self.strays(origin, addresses)).await?;
            let is_clear = |visits: &[Visit]| visits.iter().all(|visit| visit.is_clear(is_doubt));
            if is_clear(&visits) && Self::may_have_missed(addresses, &visits) {
                (_, strays) =
                    try_join(self.look_again(addresses, &mut visits), self.strays(origin, addresses)).await?;
            }
            if is_clear(&visits) {
                match self.judge_strays(if is_doubt { &[] } else { &strays }).await? {
                    Status::Absent => {}
                    status => return Ok(Decision::Refused(status)),
                }
                let holds = visits.into_iter().filter_map(|visit| visit.hold).map(Hold::grant).collect();
                let home = self.drivers[self.layout.slot(self.attempt.key.bare().id().slot()).home].clone();
                return Ok(Decision::Claimed(Claim { holds, first_spelling, home }));
            }
            findings = visits.into_iter().map(|visit| visit.finding).collect();
            if is_doubt {
                // The doubts that were just taken over and put back are not among those findings.
                findings = self.find(addresses).await?;
            }
        }
    }

    /// Attempts under two namings of a user meet at the address without one, unless somebody else has that just then.
    /// Each then claims a row that the other only reads, and two transactions at once would both miss. So an attempt
    /// that relies on such a row reads again once it has written.
    fn may_have_missed(addresses: &[Address], visits: &[Visit]) -> bool {
        let mut rows = addresses.iter().zip(visits);
        rows.any(|(address, visit)| address.owner != Owner::Key && !address.is_note && visit.hold.is_none())
    }

    async fn look_again(&self, addresses: &[Address], visits: &mut [Visit]) -> Result<(), Halt> {
        let unwritten = addresses
            .iter()
            .zip(&mut *visits)
            .filter(|(address, visit)| !address.is_note && visit.hold.is_none());
        let looks = unwritten.map(|(address, visit)| {
            self.read(address).map_ok(|again| *visit = Visit { was_outrun: visit.was_outrun, ..again })
        });
        try_join_all(looks).await?;
        Self::set_leftovers_aside(addresses, visits);
        Ok(())
    }

    /// Where else the key's text is on record. The attempt cannot name an address if its token has lost the claim that
    /// named its user. Nor can a question name a note of 0.2.0, which is under a hash of the request.
    async fn strays(&self, origin: Origin, known: &[Address]) -> Result<Vec<Address>, Halt> {
        if origin != Origin::Caller {
            return Ok(Vec::new());
        }
        let bare = self.attempt.key.bare();
        let may_miss_notes =
            self.payment.is_none() || self.may_have_old_rows() && self.attempt.caller.has_secret();
        let notes = bare.note_ids(None).filter(|_| may_miss_notes).map(|id| (id, true));
        let is_looked_for = |key: &Key| self.may_have_old_rows() && known.iter().any(|it| it.key == *key);
        let spellings = self.attempt.key.spellings().skip(1).filter(is_looked_for);
        let records = [bare.clone()].into_iter().chain(spellings).map(|key| (key.id(), false));
        let ranges = records.chain(notes).flat_map(|(id, is_note)| {
            self.places(id, &bare, Role::Read, Owner::Anyone)
                .into_iter()
                .map(move |it| Address { is_note, ..it })
        });
        let lists = ranges.map(|range| async move {
            let (_, Outcome::Listed(ids)) = self.send(range.shard, Op::List(range.id)).await? else {
                return Err(Halt::from(Error::Damaged));
            };
            let unknown = ids.into_iter().filter(|id| known.iter().all(|address| address.id != *id));
            Ok(Vec::from_iter(unknown.map(|id| Address { id, key: range.key.clone(), ..range })))
        });
        Ok(try_join_all(lists).await?.into_iter().flatten().collect())
    }

    async fn judge_strays(&self, strays: &[Address]) -> Result<Status, Halt> {
        let mut findings = vec![Finding::ABSENT];
        for some in strays.chunks(STRAYS_AT_ONCE) {
            let rows = try_join_all(some.iter().map(|stray| self.submit(stray, KeyOp::Read))).await?;
            for (stray, (view, outcome)) in some.iter().zip(rows) {
                let judge = |row| {
                    Finding::of_stray((&view, stray.id, row), self.attempt, self.payment, stray.is_note)
                };
                findings.extend(outcome.into_row().map(judge).transpose()?);
            }
        }
        Ok(Finding::verdict(&findings))
    }

    fn payment(&self) -> &Payment {
        self.payment.expect("a claim is for a payment")
    }

    /// How the attempt that is in doubt wrote the key.
    fn first_spelling(&self, addresses: &[Address], findings: &[Finding]) -> Option<Bytes> {
        let doubts = addresses.iter().zip(findings).filter_map(|(address, finding)| match finding {
            Finding::InDoubt(stale) => Some((address, stale)),
            _ => None,
        });
        let is_told = doubts.clone().any(|(address, stale)| address.decides() && stale.lock.annex.is_some());
        let witnesses = doubts.filter(|(address, stale)| !(is_told && self.repeats(address, &stale.lock)));
        let spellings = witnesses.filter_map(|(_, stale)| {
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

    fn repeats(&self, address: &Address, lock: &Lock) -> bool {
        !address.is_note && !address.decides() && follows_own_row(lock, self.attempt)
    }

    fn places(&self, id: KeyId, key: &Key, role: Role, owner: Owner) -> Vec<Address> {
        let slot = self.layout.slot(id.slot());
        let at = |shard, role| Address { shard, key: key.clone(), id, role, owner, is_note: false };
        [at(slot.home, role)].into_iter().chain(slot.from.map(|shard| at(shard, Role::Left))).collect()
    }

    /// Rows move with their slot, also to a shard that no earlier release has used.
    fn may_have_old_rows(&self) -> bool {
        self.drivers.iter().any(Driver::may_have_old_rows)
    }

    async fn find(&self, addresses: &[Address]) -> Result<Vec<Finding>, Halt> {
        let visits = self.in_order(addresses, addresses.iter().map(|address| self.read(address))).await?;
        Ok(visits.into_iter().map(|visit| visit.finding).collect())
    }

    /// A killed edge leaves the rows of an attempt that the key's own row refused. They must not pass for a payment.
    fn set_leftovers_aside(addresses: &[Address], visits: &mut [Visit]) {
        let is_refused = addresses.iter().zip(&*visits).any(|(address, visit)| {
            matches!(visit.finding, Finding::Status(Status::Taken) | Finding::Mismatch(_))
                && address.decides()
        });
        for visit in visits.iter_mut().filter(|visit| is_refused && visit.repeats) {
            visit.finding = Finding::Foreign;
        }
    }

    /// A redirect is noted before its key is freed. So notes that are read after the key's rows miss none.
    async fn in_order(
        &self,
        addresses: &[Address],
        mut visits: impl Iterator<Item = impl Future<Output = Result<Visit, Halt>>>,
    ) -> Result<Vec<Visit>, Halt> {
        let may_redirect = self.payment.is_some_and(|payment| payment.may_redirect);
        let first = addresses.partition_point(|address| !(address.is_note && may_redirect));
        let mut done = try_join_all(visits.by_ref().take(first)).await?;
        done.extend(try_join_all(visits).await?);
        Self::set_leftovers_aside(addresses, &mut done);
        Ok(done)
    }

    /// Claims the address or takes it over, if what is `known` of it calls for that, and otherwise reads it.
    async fn hold(&self, address: &Address, known: Finding, spelling: &[u8]) -> Result<Visit, Halt> {
        let stale = match known {
            Finding::InDoubt(stale) => Some(*stale),
            Finding::Status(Status::Taken)
            | Finding::Mismatch(_)
            | Finding::Foreign
            | Finding::Note { .. } => {
                return self.read(address).await;
            }
            Finding::Status(_) if address.role == Role::Claimed => None,
            Finding::Status(_) => return self.read(address).await,
        };
        let is_copy = address.owner != Owner::Key && stale.is_none();
        let (driver, payment) = (&self.drivers[address.shard], self.payment());
        let (hold, op) = Hold::draft(
            driver,
            (address.id, &address.key),
            (self.attempt, spelling),
            payment,
            (stale, is_copy),
        );
        let (view, outcome) = self.submit(address, op).await?;
        let hold = hold.if_written(&outcome);
        let visit = self.judge(address, view, outcome.into_row().filter(|_| hold.is_none()))?;
        Ok(Visit { was_outrun: hold.is_none(), hold, ..visit })
    }

    async fn read(&self, address: &Address) -> Result<Visit, Halt> {
        let (view, outcome) = self.submit(address, KeyOp::Read).await?;
        Ok(self.judge(address, view, outcome.into_row())?)
    }

    async fn submit(&self, address: &Address, op: KeyOp) -> Result<(View, Outcome), Halt> {
        self.send(address.shard, Op::Key(address.id, op)).await
    }

    async fn send(&self, shard: usize, op: Op) -> Result<(View, Outcome), Halt> {
        let (view, outcome) = self.drivers[shard].submit(op, IfLate::Drop).await?;
        self.layout.covers(shard, &view).then_some((view, outcome)).ok_or(Halt::Outdated)
    }

    fn judge(&self, address: &Address, view: View, row: Option<Row>) -> Result<Visit, Error> {
        let read = if address.is_note { Finding::of_note } else { Finding::of_row };
        let repeats = row.as_ref().map(lock_of).transpose()?.is_some_and(|lock| self.repeats(address, &lock));
        let finding = match row {
            Some(row) => read((&view, address.id, row), self.attempt, self.payment, address.owner)?,
            None => Finding::Status(self.judge_absence(address, view)?),
        };
        Ok(Visit { hold: None, finding, was_outrun: false, repeats })
    }

    /// A missing key is new only if this ledger would still remember every attempt since the stamp.
    fn judge_absence(&self, address: &Address, own_view: View) -> Result<Status, Error> {
        let view = self.layout.in_ledger_terms(address.shard, own_view);
        let ledger = view.stamp().ledger;
        let is_own = |stamp: Stamp| stamp.ledger == ledger || self.drivers[0].rename(stamp).ledger == ledger;
        Ok(match self.attempt.stamp {
            Some(stamp) if !is_own(stamp) => Status::WrongLedger,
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
            _ if self.attempt.key_may_be_older && view.may_have_lost_proofs() => Status::MayBeLost,
            None if view.may_have_lost_keys() => Status::MayBeLost,
            _ => Status::Absent,
        })
    }
}

//! An operator's lines to every shard, and the changes of the charter. Calls on SQLite block the thread.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use futures_util::future::join_all;

use super::layout::Layout;
use crate::charter::Recovery;
use crate::charter::{Charter, Membership, PerUser, SLOTS, Seat, Slot, host_name};
use crate::clock::{Clock, MAX_LEAD, View};
use crate::key::KeyId;
use crate::recovery::Waiver;
use crate::safeguard::Safeguard;
use crate::store::{
    Day, EarlierRuns, IfMissing, KeyOp, Op, Outcome, Page, Row, Seen, Session, Table, shard_locations,
};
use crate::{Error, record, signs};

const NOTES_IN_A_BATCH: usize = 512;
/// In milliseconds. A seat that never had a loss has a random date, so only a recent date shows an announcement.
const LONGEST_RECOVERY: i64 = 30 * 86_400_000;

pub(crate) struct Stores {
    sessions: Vec<Session>,
    /// As its last batch left each, or why it is [out of reach](Self::open_in_reach).
    seen: Vec<Result<Seen, Error>>,
    /// The newest when they were opened, or that this has written since.
    charter: Option<Charter>,
    /// The version that each had then. A change fails if someone else has made one meanwhile.
    versions: Vec<i64>,
}

impl Stores {
    /// Connects to stores that are the shards of one ledger, or are not shards yet.
    pub(crate) async fn open(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let stores = Self::reach(location, if_missing).await?;
        stores.check_all_in_reach()?;
        Ok(stores)
    }

    /// Connects to those shards of a ledger that answer and are in their places. All work on any other fails.
    pub(crate) async fn open_in_reach(location: &str) -> Result<Self, Error> {
        let mut stores = Self::reach(location, IfMissing::Fail).await?;
        if stores.charter.is_none() {
            stores.check_all_in_reach()?;
        }
        let layout = stores.layout()?;
        for shard in stores.shards() {
            if let Err(error) = layout.check_place(shard) {
                stores.seen[shard] = Err(error);
            }
        }
        Ok(stores)
    }

    async fn reach(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let open = |location| Session::new(location, if_missing);
        let mut sessions = shard_locations(location)?.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let greet = async |session: &mut Session| {
            // A deposed primary may answer first. The second try prefers the other servers.
            let (first, _) = match session.commit(&[]).await {
                Err(Error::Unavailable(_)) => session.commit(&[]).await,
                result => result,
            }?;
            Ok(first)
        };
        let seen: Vec<Result<Seen, Error>> = join_all(sessions.iter_mut().map(greet)).await;
        let versions = seen.iter().map(|seen| seen.as_ref().map_or(0, |seen| seen.view.version)).collect();
        let layout = Layout::new(seen.iter().cloned().map(Result::ok).collect())?;
        Ok(Self { sessions, seen, charter: layout.map(|it| it.charter().clone()), versions })
    }

    pub(crate) fn in_reach(&self) -> Vec<usize> {
        self.shards().filter(|&shard| self.seen[shard].is_ok()).collect()
    }

    pub(crate) fn out_of_reach(&self) -> Vec<(usize, Error)> {
        self.shards().filter_map(|shard| Some((shard, self.seen[shard].as_ref().err()?.clone()))).collect()
    }

    fn check_all_in_reach(&self) -> Result<(), Error> {
        self.out_of_reach().into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Connects to a whole ledger: every shard that holds keys.
    pub(crate) async fn open_whole(location: &str) -> Result<Self, Error> {
        let stores = Self::open(location, IfMissing::Fail).await?;
        stores.check_places_but(&[])?;
        Ok(stores)
    }

    pub(crate) fn check_places_but(&self, excused: &[usize]) -> Result<(), Error> {
        let layout = self.layout()?;
        self.shards().filter(|shard| !excused.contains(shard)).try_for_each(|shard| layout.check_place(shard))
    }

    pub(crate) fn shards(&self) -> Range<usize> {
        0..self.sessions.len()
    }

    pub(crate) fn view(&self, shard: usize) -> View {
        self.seen[shard].as_ref().expect("the shard has answered").view
    }

    pub(crate) fn is_member(&self, shard: usize) -> bool {
        self.membership(shard).is_some()
    }

    fn membership(&self, shard: usize) -> Option<&Membership> {
        self.seen[shard].as_ref().ok()?.membership.as_deref()
    }

    pub(crate) fn charter(&self) -> Result<&Charter, Error> {
        self.charter.as_ref().ok_or_else(not_opened)
    }

    pub(crate) fn layout(&self) -> Result<Layout, Error> {
        Layout::new(self.seen.iter().cloned().map(Result::ok).collect())?.ok_or_else(not_opened)
    }

    /// See [`Layout::era`].
    pub(crate) fn era(&self) -> Result<u64, Error> {
        Ok(self.layout()?.era().cast_unsigned())
    }

    pub(crate) async fn commit(&mut self, shard: usize, ops: &[Op]) -> Result<Vec<Outcome>, Error> {
        if let Err(error) = &self.seen[shard] {
            return Err(error.clone());
        }
        let (seen, outcomes) = self.sessions[shard].commit(ops).await?;
        self.seen[shard] = Ok(seen);
        Ok(outcomes)
    }

    pub(crate) async fn apply(&mut self, shard: usize, op: Op) -> Result<Outcome, Error> {
        self.commit(shard, &[op]).await?.pop().ok_or(Error::Damaged)
    }

    /// See [`Session::upgrade`].
    pub(crate) async fn upgrade(&mut self, shard: usize) -> Result<i64, Error> {
        self.sessions[shard].upgrade().await
    }

    /// See [`Session::admit_format_2`].
    pub(super) async fn admit_format_2(&mut self, shard: usize) -> Result<(), Error> {
        self.sessions[shard].admit_format_2().await
    }

    /// See [`Session::earlier_runs`].
    pub(crate) async fn earlier_runs(&mut self, shard: usize) -> Result<EarlierRuns, Error> {
        self.sessions[shard].earlier_runs().await
    }

    /// Commits `ops` on every shard, and returns their views.
    pub(crate) async fn on_all(&mut self, ops: &[Op]) -> Result<Vec<View>, Error> {
        for shard in self.shards() {
            self.commit(shard, ops).await?;
        }
        Ok(self.shards().map(|shard| self.view(shard)).collect())
    }

    /// Every row of `table` in `range`.
    pub(crate) async fn scan(
        &mut self,
        shard: usize,
        table: Table,
        range: RangeInclusive<KeyId>,
    ) -> Result<Vec<(KeyId, Row)>, Error> {
        let mut all = Vec::new();
        let mut next = Some(Page::new(table, range));
        while let Some(page) = next {
            let rows = self.apply(shard, Op::Read(page.clone())).await?.into_rows()?;
            next = page.after(&rows);
            all.extend(rows);
        }
        Ok(all)
    }

    pub(super) async fn is_empty(&mut self, shard: usize) -> Result<bool, Error> {
        let reads = Table::ALL.map(|table| Op::Read(Page { rows: 1, ..Page::new(table, KeyId::ALL) }));
        for outcome in self.commit(shard, &reads).await? {
            if !outcome.into_rows()?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives a store the ledger's retention, and its time, which is `now`. The store's results age by that.
    pub(super) async fn bring_in_step(&mut self, shard: usize, now: i64) -> Result<(), Error> {
        let least = self.shards().map(|shard| self.view(shard).retention).max().unwrap_or(0);
        self.commit(shard, &[Op::BoundRetention { least, most: i64::MAX }]).await?;
        self.set_clock(shard, now).await
    }

    pub(crate) async fn set_clock(&mut self, shard: usize, now: i64) -> Result<(), Error> {
        let view = self.view(shard);
        // If an edge ticks first, the store stays behind, which only keeps its results for longer.
        let next = Clock { now, ticked_at: view.wall, ..view.clock };
        self.commit(shard, &[Op::Tick { previous: view.clock.ticked_at, next }]).await.map(drop)
    }

    /// Makes `charter` the next version, on every shard. The caller has made sure that each store belongs in its place.
    pub(crate) async fn change(&mut self, charter: Charter) -> Result<(), Error> {
        self.check_all_in_reach()?;
        self.change_to(self.next_version(&charter), charter).await
    }

    fn next_version(&self, charter: &Charter) -> i64 {
        (charter.version + 1).max(self.view(0).wall)
    }

    async fn change_to(&mut self, version: i64, mut charter: Charter) -> Result<(), Error> {
        charter.check_all_listed(self.sessions.len())?;
        for (slot, former) in self.forgotten_arrivals() {
            let slot = &mut charter.slots[slot];
            if slot.from.is_none() {
                slot.from = Some(former);
            }
        }
        self.take_in_losses(&mut charter)?;
        let mut open_losses = Vec::new();
        for shard in self.shards() {
            let view = self.view(shard);
            if view.is_lost && charter.confines_loss(shard, view.identity) {
                open_losses.push(view.identity);
            }
        }
        charter.open_losses = Some(open_losses);
        charter.version = version;
        self.charter = Some(charter);
        self.write_charter().await
    }

    /// The slots whose moves have ended, although their homes have not heard so, each with its former shard. Such a home
    /// may be a backup that lacks the copied rows, so the slot has to move again.
    fn forgotten_arrivals(&self) -> Vec<(usize, usize)> {
        let Some(newest) = &self.charter else { return Vec::new() };
        let owns = self.shards().filter_map(|shard| Some((shard, &self.membership(shard)?.charter)));
        let behind = owns.filter(|(_, own)| own.version < newest.version);
        behind.flat_map(|(shard, own)| newest.arrivals_since(own, shard)).collect()
    }

    /// Seats each store under its present identity. If one has changed that, `charter` notes what its loss may concern.
    fn take_in_losses(&self, charter: &mut Charter) -> Result<(), Error> {
        if !charter.recovery.is_known {
            charter.recovery.is_known = true;
            if self.shards().any(|shard| self.may_need_an_import(charter, shard)) {
                charter.recovery.lost_at = self.layout()?.now();
                charter.recovery.imported = Some(BTreeSet::new());
            }
        }
        let changed =
            Vec::from_iter(self.shards().filter(|&shard| !charter.seats(shard, self.view(shard).identity)));
        if changed.is_empty() {
            return Ok(());
        }
        let is_a_copy = |shard: usize| signs::is_of_a_copy(self.view(shard).identity);
        let has_spread =
            changed.iter().any(|&shard| !is_a_copy(shard) && self.may_have_spread_a_loss(charter, shard));
        let is_lost = |slot: Slot| has_spread || slot.holders().any(|holder| changed.contains(&holder));
        let lost = Vec::from_iter((0..SLOTS).filter(|&slot| is_lost(charter.slots[slot])));
        charter.history.note_loss(charter.declared_identity(), lost);

        let Recovery { lost_at, imported, .. } = &mut charter.recovery;
        *lost_at = self.layout()?.now().max(*lost_at);
        if changed.iter().any(|&shard| self.view(shard).is_lost && !is_a_copy(shard)) {
            *imported = Some(BTreeSet::new());
        }
        for (seat, shard) in charter.shards.iter_mut().zip(self.shards()) {
            seat.identity = self.view(shard).identity;
        }
        Ok(())
    }

    /// Whether the shard's open loss may be more than a move or a long stop, judged by what every release keeps. A long
    /// stop leaves the store with the identity that it was seated with.
    fn may_need_an_import(&self, charter: &Charter, shard: usize) -> bool {
        let view = self.view(shard);
        let Some(seat) = charter.shards.get(shard) else { return false };
        let is_recent = charter.has_announced_since(shard, charter.version - LONGEST_RECOVERY);
        view.is_lost && !signs::is_of_a_copy(view.identity) && (seat.term != view.identity || is_recent)
    }

    /// Whether a store that was rolled back may have given slots to others before anyone knew. The last shard never
    /// has more than its share, and so gives none.
    fn may_have_spread_a_loss(&self, charter: &Charter, shard: usize) -> bool {
        let retention = self.shards().map(|shard| self.view(shard).retention).max().unwrap_or(0);
        let moved_at = charter.history.moved_at.max(charter.horizon.saturating_add(retention));
        let is_recent =
            self.shards().any(|shard| self.view(shard).clock.horizon <= moved_at.saturating_add(MAX_LEAD));
        let has_moved = charter.history.moved_at > 0 || charter.horizon > 0;
        let is_last = charter.shards.iter().skip(shard + 1).all(|seat| !seat.has_slots);
        has_moved && is_recent && self.is_member(shard) && !is_last
    }

    /// Gives the newest charter to each shard that lacks it.
    pub(crate) async fn publish(&mut self) -> Result<(), Error> {
        // A change would seat a store that is not in its place.
        if self.forgotten_arrivals().is_empty() || self.check_places_but(&[]).is_err() {
            return self.write_charter().await;
        }
        self.change(self.charter()?.clone()).await
    }

    /// The first shard has it first, so of two operators who change it at once, one fails before any other shard has
    /// heard of it.
    async fn write_charter(&mut self) -> Result<(), Error> {
        self.check_all_in_reach()?;
        let charter = self.charter()?.clone();
        for (index, seat) in charter.shards.iter().enumerate().take(self.sessions.len()) {
            let previous = self.versions[index];
            let belongs =
                self.view(index).identity == seat.identity || self.layout()?.check_place(index).is_ok();
            if previous == charter.version || !belongs {
                continue;
            }
            // The store may be a backup from before the migration.
            let has_format_3 = self.membership(index).is_some_and(|own| own.charter.format_3.is_some());
            if charter.format_3.is_some() && !has_format_3 {
                self.upgrade(index).await?;
            }
            let record = record::write(&Membership { index, charter: charter.clone() });
            let outcome =
                self.apply(index, Op::WriteCharter { previous, version: charter.version, record }).await?;
            if !matches!(outcome, Outcome::Applied) {
                return Err(Error::Unavailable("another command is changing the ledger; try again".into()));
            }
            self.versions[index] = charter.version;
        }
        Ok(())
    }

    /// Takes the stores that are listed as `shards` to be those shards, less some commits. Any other store that has held
    /// such a place is shut out.
    pub(crate) async fn seat(&mut self, mut charter: Charter, shards: &[usize]) -> Result<(), Error> {
        self.judge_addresses().await?;
        charter.check_all_listed(self.sessions.len())?;
        let now = self.layout()?.now();
        // A loss that an edge has found counts on every shard, also once it has been announced.
        let was_noticed = !shards.is_empty() && self.layout()?.noticed_losses().next().is_some();
        if was_noticed || shards.iter().any(|&shard| self.may_have_spread_a_loss(&charter, shard)) {
            for shard in self.shards() {
                self.commit(shard, &[Op::DeclareLoss { identity: self.view(shard).identity }]).await?;
            }
        }
        let version = self.next_version(&charter);
        for &shard in shards {
            self.sessions[shard].check_intact()?;
            let identity = Seat::term_in(version);
            self.commit(shard, &[Op::DeclareLoss { identity }]).await?;
            self.bring_in_step(shard, now).await?;
            charter.shards[shard].term = identity;
        }
        self.change_to(version, charter).await
    }

    /// The notes of the shared hosts that have had a key, on any shard.
    pub(crate) async fn host_notes(&mut self) -> Result<BTreeSet<KeyId>, Error> {
        let mut notes = BTreeSet::new();
        for shard in self.shards() {
            notes.extend(self.scan(shard, Table::Kept, KeyId::HOSTS).await?.into_iter().map(|(id, _)| id));
        }
        Ok(notes)
    }

    /// Has every shard keep these notes of hosts.
    pub(crate) async fn note_hosts(&mut self, notes: impl IntoIterator<Item = KeyId>) -> Result<(), Error> {
        let writes = Vec::from_iter(notes.into_iter().map(|id| Op::Key(id, KeyOp::Keep(Day::FOR_GOOD))));
        for some in writes.chunks(NOTES_IN_A_BATCH) {
            self.on_all(some).await?;
        }
        Ok(())
    }

    /// Finds the copies that only their addresses show. It is for a command that must not take one for the original.
    pub(crate) async fn judge_addresses(&mut self) -> Result<(), Error> {
        self.sessions.iter_mut().for_each(Session::judge_address);
        self.on_all(&[]).await.map(drop)
    }

    /// Ends every shard's loss.
    pub(crate) async fn accept_loss(&mut self, waiver: &Waiver) -> Result<(), Error> {
        self.judge_addresses().await?;
        let noted = self.host_notes().await?;
        let mut charter = self.charter()?.clone();
        self.take_in_losses(&mut charter)?;
        waiver.check(&charter, &noted)?;
        charter.recovery.imported = None;
        // This fails any move that is under way, whose copies may be among the lost commits.
        self.change(charter).await?;
        for shard in self.shards() {
            let view = self.view(shard);
            if view.is_lost {
                self.note_known_loss(shard, view.wall.max(view.version)).await?;
            }
        }
        self.on_all(&[Op::AcceptLoss]).await.map(drop)
    }

    /// This ends the witnesses from before `time`.
    async fn note_known_loss(&mut self, shard: usize, time: i64) -> Result<(), Error> {
        self.apply(shard, Op::Key(KeyId::of_known_loss(shard, time), KeyOp::Keep(Day::FOR_GOOD)))
            .await
            .map(drop)
    }

    /// First the host stops taking keys, on every shard. Only then can the lack of a note show that it never had one.
    /// `was_so` is as in [`PerUser`].
    pub(crate) async fn make_per_user(&mut self, host: &str, claim: &str, was_so: bool) -> Result<(), Error> {
        let host = host_name(host, claim)?;
        self.publish().await?;
        match self.charter()?.per_user.get(&host) {
            Some(scope) if !scope.is_pending && scope.claim == claim => {
                if was_so && !scope.was_so {
                    return self.set_scope(&host, Some(PerUser { was_so, ..scope.clone() })).await;
                }
                return Ok(());
            }
            Some(PerUser { is_pending: false, claim, .. }) => {
                return Err(Error::Unusable(format!("{host} is per user by the claim `{claim}`, for good")));
            }
            _ => {}
        }
        let scope = |is_pending| Some(PerUser { claim: claim.into(), is_pending, was_so });
        // The first look only spares a host that is in use from a pause.
        if !self.has_had_a_key(&host).await? {
            self.set_scope(&host, scope(true)).await?;
            if !self.has_had_a_key(&host).await? {
                return self.set_scope(&host, scope(false)).await;
            }
        }
        if self.charter()?.per_user.contains_key(&host) {
            self.set_scope(&host, None).await?;
        }
        Err(Error::Unusable(format!(
            "{host} has had a key, so it stays shared: a retry must find its key where the first attempt put it; serve \
             keys that belong to users from another host"
        )))
    }

    async fn set_scope(&mut self, host: &str, scope: Option<PerUser>) -> Result<(), Error> {
        let mut charter = self.charter()?.clone();
        match scope {
            Some(scope) => charter.per_user.insert(host.into(), scope),
            None => charter.per_user.remove(host),
        };
        self.change(charter).await
    }

    async fn has_had_a_key(&mut self, host: &str) -> Result<bool, Error> {
        let mut is_noted = false;
        for shard in self.shards() {
            is_noted |=
                self.apply(shard, Op::Key(KeyId::of_host(host), KeyOp::Read)).await?.into_row().is_some();
        }
        Ok(is_noted && Safeguard::UsedHost.holds())
    }
}

fn not_opened() -> Error {
    Error::Unusable(
        "it has not been opened; run `larkwire ledger init` or `migrate` again if one was cut short".into(),
    )
}

//! All that knows format 1, which releases up to 0.3.0 wrote: the migration, and the rows that it leaves.
//!
//! Those rows hold only hashes, so they cannot be given new addresses, and their scopes followed settings that may have
//! changed. But the first half of every address hashes the key's text alone. So an old row bars its text, unless it shows
//! that it is another host's, or on a per-user host another user's. It can only replay or refuse, and is never taken over.

mod migrate;
mod places;
mod postgres;
mod records;
mod sqlite;
mod steps;

pub use self::migrate::{Migrated, migrate};
pub(crate) use self::places::{Places, spellings};
use self::records::Kin;
pub(crate) use self::records::{OldClaim, OldLock, OldResult};
pub use self::steps::Migration;
use crate::charter::{OldRows, Scope};
use crate::key::KeyId;
use crate::memo::Memo;
use crate::record::{self, SettledRecord};
use crate::rules::{self, Ask};
use crate::seal::Login;
use crate::shards::Halt;
use crate::store::{Page, Row, Table};
use crate::{Attempt, Error, Status};

/// Most texts have a row or two. Any number of users may have a short one.
const FIRST_ROWS: usize = 8;

/// Whether an edge of format 1 can have met the attempt's key. Only a stamp can rule that out: a client that has just
/// drawn a key does not know what has become of a stored copy of its handle.
pub(crate) fn may_hold(old: OldRows, attempt: &Attempt) -> bool {
    !(attempt.is_dated() && attempt.stamp.is_some_and(|stamp| stamp.millis() > old.until))
}

/// Whether format 1 wrote the row, or the result of which it is the address.
pub(crate) fn is_old(row: &Row) -> bool {
    match row {
        Row::Claim(row) => record::is_old(&row.record),
        Row::Settled(row) => row.is_old,
        Row::Kept(day) => day.is_old(),
    }
}

/// An attempt that old rows may concern.
pub(crate) struct Asker<'a> {
    pub(crate) ask: &'a Ask<'a>,
    pub(crate) places: Places,
    /// The texts, each on one host, that have many rows, of which the old are all of other hosts or of users that this
    /// host's claim names. A user's own row is then at its own address, and the rest need not be read again.
    ///
    /// A text's [`KeyId::of_old_user`] says the same of its kept addresses, if no old row has yet to join those.
    pub(crate) crowded: &'a Memo<KeyId>,
}

impl Asker<'_> {
    /// The answer that old rows give, unless none bars the key. `read` gives some pages' rows, and the pages that follow.
    ///
    /// No old row is ever added, so what this finds missing stays so.
    pub(crate) async fn judge<F>(&self, read: impl Fn(Vec<Page>) -> F) -> Result<Option<Status>, Halt>
    where
        F: Future<Output = Result<(Vec<(KeyId, Row)>, Vec<Page>), Halt>>,
    {
        let text = self.ask.attempt.key.without_user().bare().id();
        let of_strangers = self.crowded.contains(&text);
        let at_rest = self.crowded.contains(&text.of_old_user());
        let pages_of = |table| {
            let is_known = if table == Table::Kept { at_rest } else { of_strangers };
            let ranges = if is_known { self.places.exact_ranges(table) } else { self.places.ranges(table) };
            Vec::from_iter(
                ranges.into_iter().map(|range| Page { rows: FIRST_ROWS, ..Page::new(table, range) }),
            )
        };
        // Rows move on while they are read, so each page has the later tables read again after it.
        let after = |table| match table {
            Table::Unsettled => [pages_of(Table::Old), pages_of(Table::Kept)].concat(),
            Table::Old => pages_of(Table::Kept),
            Table::Results | Table::Kept => Vec::new(),
        };
        let mut pages = [pages_of(Table::Unsettled), after(Table::Unsettled)].concat();
        let mut may_expire = of_strangers;
        let mut is_crowded = false;
        loop {
            let (rows, mut next) = read(pages).await?;
            may_expire |= rows.iter().any(|(_, row)| is_old(row) && !matches!(row, Row::Kept(_)));
            if let Some(status) = self.judge_rows(rows)? {
                return Ok(Some(status));
            }
            let Some(table) = next.first().map(|page| page.table) else {
                if is_crowded && self.places.scope == Scope::PerUser {
                    self.crowded.insert(text);
                    if !may_expire {
                        self.crowded.insert(text.of_old_user());
                    }
                }
                return Ok(None);
            };
            is_crowded = true;
            next.retain(|page| page.table == table);
            pages = next.into_iter().map(|page| Page::new(table, page.range)).chain(after(table)).collect();
        }
    }

    /// Of the answers that the rows give, the one that says most about this caller's payment.
    fn judge_rows(&self, mut rows: Vec<(KeyId, Row)>) -> Result<Option<Status>, Error> {
        // If 0.1.0 ran two spellings as two payments, each keeps its own response.
        let as_sent = KeyId::in_any_scope(self.ask.attempt.key.text());
        rows.sort_by_key(|(id, _)| !as_sent.contains(id));
        let mut statuses = Vec::new();
        for (id, row) in rows {
            if !self.places.bars(id, &row)? {
                continue;
            }
            statuses.push(match row {
                Row::Claim(row) => self.judge_row(id, OldClaim::read(&row.record)?.lock, None)?,
                Row::Settled(row) => {
                    let OldResult { lock, record } = OldResult::read(&row.record)?;
                    self.judge_row(id, lock, Some(record))?
                }
                Row::Kept(_) => Status::Forgotten,
            });
        }
        Ok(statuses.into_iter().min_by_key(|status| match status {
            Status::Completed(_) => 0,
            Status::Unstored { .. } | Status::RanForAnother | Status::Withheld => 1,
            Status::InDoubt => 2,
            // The key may have gone to the request that followed the redirect.
            Status::Redirected(Some(_)) => 3,
            Status::Mismatch => 4,
            Status::Taken => 5,
            _ => 6,
        }))
    }

    /// A row with no `result` is a doubt.
    fn judge_row(&self, id: KeyId, lock: OldLock, result: Option<SettledRecord>) -> Result<Status, Error> {
        let Ask { attempt, purpose, .. } = *self.ask;
        let payment = purpose.payment();
        let is_note = self.places.is_note(id);
        let kin = lock.kin(&self.places.key, self.places.scope);
        let caller = match kin {
            Kin::Same => attempt.caller.clone(),
            // Another scope's row may be of another request, and a question has none to compare.
            Kin::Maybe if payment.is_none() => attempt.caller.by_secret(),
            // The address does not keep users apart here. Only the proof can.
            Kin::Maybe => attempt.caller.in_person(),
            // Such a row has no trace of the headers that its release overlooked.
            Kin::Unknown | Kin::Stranger => attempt.caller.by_secret(),
        };
        let opened = match lock.lock.open(id, &caller) {
            Some(_) if lock.lock.is_anonymous() => Err(Status::Taken),
            Some(key) => match self.ask.request_for(&lock.lock, id) {
                Ok(Some(request)) if !lock.is_for(&key, request) => Err(self.ask.mismatch()),
                Ok(_) => Ok(key),
                Err(status) => Err(status),
            },
            None => Err(Status::Taken),
        };
        // A handle's secret opens its row under any login.
        let login = match kin {
            Kin::Same => Login::Payer,
            Kin::Unknown if self.places.own().any(|own| own == id) => Login::Payer,
            _ if lock.lock.has_credentials_of(id, &attempt.caller.in_person()) => Login::Payer,
            _ => Login::Unproven,
        };
        Ok(match (opened, result) {
            // 0.2.0 noted only the first of a request's redirects, so to repeat one could run the payment at a second place.
            (Ok(key), Some(note)) if is_note && payment.is_some() && lock.is_of_last_release() => {
                match rules::replay(note, &key, id, attempt, payment, login)? {
                    Status::Completed(redirect) => Status::Redirected(Some(redirect)),
                    _ => Status::Redirected(None),
                }
            }
            _ if is_note => Status::Redirected(None),
            (Ok(key), Some(result)) => rules::replay(result, &key, id, attempt, payment, login)?,
            (Ok(_), None) => Status::InDoubt,
            (Err(status), _) => status,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use futures_util::FutureExt;

    use super::places::note_of;
    use super::*;
    use crate::hash::hash;
    use crate::pin::Pin;
    use crate::record::Stored;
    use crate::rules::Purpose;
    use crate::seal::{Fingerprint, Lock};
    use crate::store::{Day, Settled};
    use crate::{Caller, Key, Payment};

    fn attempt(claim: &str, user: &str) -> Attempt {
        let key = Key::new("host", Some(user.as_bytes()), b"17").unwrap().named_by(claim);
        let caller = Caller::new([("authorization", user.as_bytes())], Some(user.as_bytes()));
        Attempt { key, caller, stamp: None, reading: Vec::new(), key_may_be_older: false }
    }

    /// The result that 0.3.0 stored for such an attempt.
    fn row(claim: &str, user: &str) -> (KeyId, Row) {
        let Attempt { key, caller, .. } = attempt(claim, user);
        let (lock, secret) = Lock::new(key.id(), &caller);
        let digest = Fingerprint::new(&secret, &Payment::new("POST", "/", b"")).digest;
        let of = |part: &str| hash("scope", [&b"17"[..], part.as_bytes()]);
        let short = |part| *of(part).first_chunk::<8>().unwrap();
        let user = Some((short(claim), *of(user).first_chunk::<16>().unwrap(), short("")));
        let annex = (2_usize, None::<()>, None::<()>, [false; 4], short("host"), [0_u8; 4], user);
        let record = record::encode(&(lock, digest, 201_u16, Stored::Nothing, digest, annex)).into();
        (key.id(), Row::Settled(Settled { record, at: 0, is_kept: true, is_old: true }))
    }

    struct Host {
        scope: Scope,
        old: OldRows,
        was_per_user: bool,
    }

    /// The answer, and how many rows were read for it.
    fn ask(rows: &BTreeMap<KeyId, Row>, attempt: &Attempt, crowded: &Memo<KeyId>) -> (Option<Status>, usize) {
        ask_at(|_| (), rows, attempt, crowded)
    }

    fn ask_at(
        adjust: impl Fn(&mut Host),
        rows: &BTreeMap<KeyId, Row>,
        attempt: &Attempt,
        crowded: &Memo<KeyId>,
    ) -> (Option<Status>, usize) {
        let count = Cell::new(0);
        let read = |pages: Vec<Page>| {
            let mut answer = (Vec::new(), Vec::new());
            for page in pages {
                let is_in_table =
                    |row: &Row| page.table == if let Row::Kept(_) = row { Table::Kept } else { Table::Old };
                let found =
                    rows.range(page.range.clone()).filter(|(_, row)| is_in_table(row)).take(page.rows);
                let found = Vec::from_iter(found.map(|(id, row)| (*id, row.clone())));
                count.set(count.get() + found.len());
                answer.1.extend(page.after(&found));
                answer.0.extend(found);
            }
            std::future::ready(Ok(answer))
        };
        let old = OldRows { until: 0, has_spellings: false, name: 0 };
        let mut host = Host { scope: Scope::PerUser, old, was_per_user: true };
        adjust(&mut host);
        let places = Places::new(&attempt.key, host.scope, Some(host.old), host.was_per_user);
        let id = host.scope.apply(&attempt.key).id();
        let ask = Ask { attempt, purpose: Purpose::Question, scope: host.scope, id, pin: Pin::Needless };
        let asker = Asker { ask: &ask, places, crowded };
        (asker.judge(read).now_or_never().unwrap().ok().unwrap(), count.get())
    }

    #[test]
    fn among_many_users_rows_one_under_a_former_claim_bars_the_key() {
        let mut rows = BTreeMap::from_iter((0..1000).map(|user| row("sub", &user.to_string())));
        let crowded = Memo::default();
        assert_eq!(ask(&rows, &attempt("sub", "ann"), &crowded), (None, 1000));
        assert_eq!(ask(&rows, &attempt("sub", "bob"), &crowded), (None, 0));
        assert_eq!(ask(&rows, &attempt("sub", "7"), &crowded).0, Some(Status::Unstored { status: 201 }));

        rows.extend([row("email", "ann@example")]);
        let crowded = Memo::default();
        for user in ["ann", "bob"] {
            assert_eq!(ask(&rows, &attempt("sub", user), &crowded).0, Some(Status::Taken));
        }
    }

    #[test]
    fn an_expired_row_under_a_former_claim_bars_the_key_unless_the_operator_said_that_there_is_none() {
        let kept = |claim, user: &str, day| (attempt(claim, user).key.id(), Row::Kept(Day(day)));
        let mut rows = BTreeMap::from_iter((0..1000).map(|user| kept("sub", &user.to_string(), 1)));
        let status = |rows: &_, was_so| {
            ask_at(|it| it.was_per_user = was_so, rows, &attempt("sub", "ann"), &Memo::default()).0
        };
        assert_eq!(status(&rows, false), None);
        rows.extend([kept("email", "ann@example", -1)]);
        assert_eq!([status(&rows, false), status(&rows, true)], [Some(Status::Forgotten), None]);
    }

    #[test]
    fn where_an_earlier_release_ran_any_expired_row_bars_its_text() {
        let rounded = attempt("sub", "1.122334455667789e+20").key.id();
        for id in [rounded, note_of(rounded)] {
            let rows = BTreeMap::from([(id, Row::Kept(Day(-1)))]);
            let exact = attempt("sub", "112233445566778899001");
            let (status, _) = ask_at(|it| it.old.has_spellings = true, &rows, &exact, &Memo::default());
            assert_eq!(status, Some(Status::Forgotten));
        }
    }

    #[test]
    fn on_a_shared_host_any_users_row_bars_the_key_and_opens_to_its_secret() {
        let rows = BTreeMap::from([row("sub", "ann")]);
        let status = |attempt| ask_at(|it| it.scope = Scope::Shared, &rows, &attempt, &Memo::default()).0;
        assert_eq!(status(attempt("sub", "bob")), Some(Status::Taken));
        let renamed = Attempt { caller: attempt("sub", "ann").caller, ..attempt("sub", "u-4711") };
        assert_eq!(status(renamed), Some(Status::Unstored { status: 201 }));
        let lent = Attempt { caller: Caller::new([], Some(b"ann")), ..attempt("sub", "bob") };
        assert_eq!(status(lent), Some(Status::RanForAnother));
    }

    #[test]
    fn a_question_opens_another_scopes_row_only_with_the_secret() {
        let rows = BTreeMap::from([row("email", "ann")]);
        let status = |caller| ask(&rows, &Attempt { caller, ..attempt("sub", "ann") }, &Memo::default()).0;
        assert_eq!(status(Caller::new([("authorization", &b"ann"[..])], None)), Some(Status::Taken));
        assert_eq!(status(Caller::new([], Some(b"ann"))), Some(Status::RanForAnother));
        assert_eq!(status(attempt("sub", "ann").caller), Some(Status::Unstored { status: 201 }));
    }

    #[test]
    fn an_expired_payment_with_no_user_bars_every_user_and_a_users_only_that_user() {
        let own = attempt("sub", "ann").key.id();
        let shared = attempt("sub", "ann").key.without_user().id();
        let elsewhere = Key::new("other", Some(b"ann"), b"17").unwrap().without_user().id();
        let are_barred = |ids: &[KeyId]| {
            let rows = BTreeMap::from_iter(ids.iter().map(|id| (*id, Row::Kept(Day(-1)))));
            ["ann", "bob"].map(|user| ask(&rows, &attempt("sub", user), &Memo::default()).0.is_some())
        };
        let [left, copy] = [own, shared].map(KeyId::of_old_user);
        assert_eq!(are_barred(&[left, copy]), [true, false]);
        assert_eq!(are_barred(&[own, copy]), [true, false]);
        for ids in [&[shared][..], &[note_of(shared)], &[shared, elsewhere], &[shared, left]] {
            assert_eq!(are_barred(ids), [true, true]);
        }
        assert_eq!(are_barred(&[elsewhere]), [false, false]);
    }
}

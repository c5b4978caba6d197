//! The right to forward one payment once.

use std::fmt;

use bytes::Bytes;
use futures_util::future::{join, join_all};

use crate::claimant::Claimant;
use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, Record, SettledRecord, Stored};
use crate::seal::{Lock, RecordKey};
use crate::store::{KeyOp, Op, Outcome, Row};
use crate::token::Token;
use crate::{Attempt, Audience, Error, Key, Payment, Response, clock};

/// A durable claim on a key. Its holder may forward the request once.
///
/// Dropping it puts the key in doubt and tells operators that this process will send nothing more. So
/// keep it for as long as the request could still leave.
///
/// The methods that end a claim keep trying in the background after [`Error::Unavailable`], until the
/// ledger is back.
#[must_use = "dropping a claim leaves its key in doubt"]
pub struct Claim {
    /// One for each address at which the key is on record. Most keys have one.
    pub(crate) holds: Vec<Hold>,
    pub(crate) first_spelling: Option<Bytes>,
    /// The shard of the bare key.
    pub(crate) home: Driver,
}

impl Claim {
    /// Stores the response. Answer with it only if this succeeds.
    ///
    /// A response over the size limit still settles the key, as [`Status::Unstored`](crate::Status::Unstored).
    pub async fn complete(self, response: &Response) -> Result<(), Error> {
        self.end_each(|hold| hold.settle(response.status, Some(response))).await
    }

    /// Records that the request ran and got `status`, without its response.
    pub async fn complete_unstored(self, status: u16) -> Result<(), Error> {
        self.end_each(|hold| hold.settle(status, None)).await
    }

    /// Notes that the request provably did not run, and was sent to another URL, and then frees the key for the request
    /// that follows. Answer with `redirect` only if this succeeds. `payment` must have said that it
    /// [may redirect](Payment::may_redirect).
    ///
    /// Its retries get the same redirect, so that they all end where the payment runs. Anyone else with the same key
    /// and request is refused, unless `audience` has them. A claim that was taken over is only [released](Self::release).
    pub async fn redirect(
        self,
        attempt: &Attempt,
        payment: &Payment,
        redirect: &Response,
        audience: Audience,
    ) -> Result<(), Error> {
        if self.is_reclaimed() {
            return self.release().await;
        }
        let (home, bare) = (self.home.clone(), attempt.key.bare());
        let scopes = [bare.clone()].into_iter().chain(bare.without_user());
        let notes =
            scopes.flat_map(|key| key.note_ids(Some(payment)).chain(key.note_ids(None))).map(async |id| {
                let (mut hold, claim) =
                    Hold::draft(&home, (id, &bare), (attempt, bare.text()), payment, (None, false));
                home.send(Op::Key(id, claim));
                hold.lock.turn_to_redirect(&mut hold.key, (id, &bare), (&attempt.caller, audience), payment);
                hold.settle(redirect.status, Some(redirect)).await
            });
        // A shard commits in the order of submission, so the key is never free without its notes, even after a stall.
        let (noted, released) = join(join_all(notes), self.release()).await;
        // Only the first is the request's alone. Other requests or users may have written the others.
        noted.into_iter().take(1).chain([released]).collect()
    }

    /// Whether [`complete`](Self::complete) would keep `response` for retries.
    pub fn would_keep(&self, response: &Response) -> bool {
        self.holds.iter().all(|hold| hold.would_keep(response))
    }

    /// The key as the first attempt wrote it, if this claim took over from that one. A backend may know no other.
    pub fn first_spelling(&self) -> Option<&[u8]> {
        self.first_spelling.as_deref()
    }

    /// Frees the key. Call it only if this attempt provably did not run.
    ///
    /// A claim that was taken over goes back into doubt instead, since an earlier attempt may have run.
    pub async fn release(self) -> Result<(), Error> {
        self.end_each(Hold::release).await
    }

    /// Puts the key in doubt, as dropping the claim does.
    pub fn abandon(self) {}

    /// Whether this claim took over from one in doubt, which may have run.
    pub fn is_reclaimed(&self) -> bool {
        self.holds.iter().any(|hold| hold.reclaimed)
    }

    async fn end_each<F>(self, end: impl FnMut(Hold) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        join_all(self.holds.into_iter().map(end)).await.into_iter().collect()
    }
}

impl fmt::Debug for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Claim").field("reclaimed", &self.is_reclaimed()).finish_non_exhaustive()
    }
}

/// What it takes to take over a claim in doubt.
pub(crate) struct StaleClaim {
    pub(crate) token: Token,
    pub(crate) lock: Lock,
    pub(crate) key: RecordKey,
    pub(crate) name: Key,
}

/// A claim on one address. Until it is [granted](Self::grant), dropping it takes it back.
pub(crate) struct Hold {
    driver: Driver,
    id: KeyId,
    token: Token,
    lock: Lock,
    key: RecordKey,
    reclaimed: bool,
    on_drop: Option<KeyOp>,
}

impl Hold {
    /// A hold on `id`, and the write that would make it real. Operators are not shown a copy as a second payment.
    pub(crate) fn draft(
        driver: &Driver,
        (id, name): (KeyId, &Key),
        (attempt, spelling): (&Attempt, &[u8]),
        payment: &Payment,
        (stale, is_copy): (Option<StaleClaim>, bool),
    ) -> (Self, KeyOp) {
        let previous = stale.as_ref().map(|stale| stale.token);
        let (mut lock, key) = stale.map_or_else(
            || Lock::new((id, name), &attempt.caller, spelling, payment),
            |stale| (stale.lock, stale.key),
        );
        if let Some(annex) = &mut lock.annex {
            annex.leaves_proof |= !attempt.is_dated();
            annex.is_copy |= is_copy;
        }
        let repeats = lock.annex.as_ref().is_some_and(|annex| annex.is_copy) || *name != name.bare();
        let token = if repeats { Token::repeating() } else { Token::random() };
        let reclaimed = previous.is_some();
        let claimed_at = clock::unix_time().as_secs();
        let record = ClaimRecord {
            lock: lock.clone(),
            key: name.clone(),
            summary: payment.summary.clone(),
            claimant: Claimant::for_a_claim(claimed_at),
            claimed_at,
            reclaimed,
        }
        .into_bytes();
        let op = match previous {
            None => KeyOp::Claim { token, record },
            Some(previous) => KeyOp::Reclaim { previous, token, record },
        };
        let mut hold = Self { driver: driver.clone(), id, token, lock, key, reclaimed, on_drop: None };
        hold.on_drop = Some(hold.undo());
        (hold, op)
    }

    /// Keeps the hold only if its write took effect.
    pub(crate) fn if_written(mut self, outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Applied => Some(self),
            // An earlier try committed, and its answer was lost.
            Outcome::Found(Some(Row::Claim(row))) if row.token == self.token => Some(self),
            _ => {
                self.on_drop = None;
                None
            }
        }
    }

    /// From now on the request may leave, so dropping the hold puts its key in doubt.
    pub(crate) fn grant(mut self) -> Self {
        self.on_drop = Some(KeyOp::Abandon { token: self.token });
        self
    }

    async fn settle(self, status: u16, response: Option<&Response>) -> Result<(), Error> {
        let response = match response.filter(|response| self.would_keep(response)) {
            Some(response) => {
                let data = Bytes::from(self.key.seal(self.token, record::encode(response)));
                Stored::Sealed { token: self.token, data }
            }
            None => Stored::Nothing,
        };
        let record = SettledRecord { lock: self.lock.clone(), status, response }.into_row();
        let op = KeyOp::Settle { token: self.token, record: record.clone() };
        match self.finish(op).await? {
            Outcome::Applied => Ok(()),
            // An earlier try committed, and its answer was lost.
            Outcome::Found(Some(Row::Settled(stored))) if stored == record => Ok(()),
            _ => Err(Error::Superseded),
        }
    }

    fn would_keep(&self, response: &Response) -> bool {
        response.size() <= self.driver.options.max_response_bytes && !self.lock.is_anonymous()
    }

    async fn release(self) -> Result<(), Error> {
        let op = self.undo();
        self.finish(op).await.map(drop)
    }

    fn undo(&self) -> KeyOp {
        if self.reclaimed {
            KeyOp::Abandon { token: self.token }
        } else {
            KeyOp::Release { token: self.token }
        }
    }

    async fn finish(mut self, op: KeyOp) -> Result<Outcome, Error> {
        self.on_drop = None;
        Ok(self.driver.submit(Op::Key(self.id, op), IfLate::Persist).await?.1)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some(op) = self.on_drop.take() {
            self.driver.send(Op::Key(self.id, op));
        }
    }
}

//! Ends a claim by the word of its backend, which keeps a row for each attempt.
//!
//! Any edge may ask about a claim that was made under a route's `settle_path`, at any time. The backend gives the
//! result, or voids that one attempt for good. So nothing here rests on the claim's own edge being dead.

mod barring;
mod belief;
mod proofs;
mod sweep;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub use self::belief::{Belief, Sample, Void};
use crate::charter::Charter;
use crate::clock::{self, View};
use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::record::{ClaimRecord, Forward, Stored, Terms};
use crate::safeguard::Safeguard;
use crate::shards::{Halt, Layout};
use crate::store::{ClaimRow, KeyOp, Op, Outcome, Row, Settled};
use crate::{Author, Claim, Ending, Error, Key, Ledger, Question};

/// An open claim that its backend can be asked about.
pub struct Inquiry {
    ledger: Ledger,
    shard: usize,
    question: Question,
    route: Arc<str>,
    /// A claim of 0.6.0 has none.
    forward: Option<Forward>,
    terms: Terms,
    /// Since the Unix epoch, by its edge's clock.
    claimed_at: Duration,
    is_running: bool,
}

/// The claim on a key.
#[derive(Debug)]
pub enum Standing {
    /// It was made under a `settle_path`.
    Askable(Box<Inquiry>),
    /// It was not.
    Unaskable,
    /// There is none any more.
    Gone,
}

/// What a key holds once the claim of a void attempt has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freed {
    /// Nothing.
    Unused,
    /// A later attempt's claim or result.
    Succeeded,
}

impl Ledger {
    /// Whether its format has room for [settling](crate::Payment::settled_through).
    pub fn can_settle(&self) -> bool {
        self.format().is_some_and(|format| format >= 3)
    }

    /// The means to ask about a claim that this process has just made, if that was [under a
    /// `settle_path`](crate::Payment::settled_through).
    pub fn own_inquiry(&self, claim: &Claim) -> Option<Inquiry> {
        let (key, route, forward) = claim.settling.as_deref()?;
        debug_assert!(!claim.is_reclaimed(), "an earlier attempt may have run, and have no row");
        Some(Inquiry {
            ledger: self.clone(),
            shard: self.shards.drivers.iter().position(|driver| driver.is(&claim.driver))?,
            forward: Some(*forward),
            question: Question::new(key.clone(), claim.token),
            route: route.clone(),
            terms: (*claim.terms).clone(),
            claimed_at: clock::unix_time(),
            is_running: true,
        })
    }

    /// The claim that stands on `key`. This gives out nothing of a payment, so it needs no caller's proof.
    pub async fn inquiry(&self, key: &Key) -> Result<Standing, Error> {
        let shards = &self.shards;
        let find = |layout: Layout| async move {
            let scope = layout.charter().scope(key.host(), key.named_user().map(|user| user.claim))?;
            let id = scope.apply(key).bare().id();
            for shard in layout.route(id.slot()).holders() {
                let driver = &shards.drivers[shard];
                driver.check()?;
                let (view, outcome) = driver.submit(Op::Key(id, KeyOp::Read), IfLate::Drop).await?;
                layout.check_place(shard)?;
                if let Some(Row::Claim(row)) = outcome.into_row() {
                    let inquiry = Inquiry::of_row(self, shard, &view, id, &row).map(Box::new);
                    return Ok(inquiry.map_or(Standing::Unaskable, Standing::Askable));
                }
            }
            Ok::<_, Halt>(Standing::Gone)
        };
        shards.by_layout(find).await
    }
}

impl Inquiry {
    /// A claim from before the setting may have gone to a handler that kept no row, so its void would be false.
    fn of_row(ledger: &Ledger, shard: usize, view: &View, id: KeyId, row: &ClaimRow) -> Option<Self> {
        let record = ClaimRecord::read(&row.record).ok()?;
        let route = match record.settle_route {
            Some(route) => route,
            None if Safeguard::BeganUnder.holds() => return None,
            None => "/".to_owned(),
        };
        let question = Question::new(record.key, row.token);
        // A record that does not belong at its address is damaged.
        (question.address() == id).then(|| Self {
            ledger: ledger.clone(),
            shard,
            forward: record.forward,
            question,
            route: route.into(),
            terms: record.terms,
            claimed_at: Duration::new(record.claimed_at, record.nanos.unwrap_or(0)),
            is_running: row.is_running(view),
        })
    }

    /// What to ask the backend.
    pub fn question(&self) -> &Question {
        &self.question
    }

    /// The name of the route that the claim was made under. Only that route's backends can answer.
    pub fn route(&self) -> &str {
        &self.route
    }

    /// The time since the claim was made, as far as its edge's clock agrees with this one.
    pub fn age(&self) -> Duration {
        clock::unix_time().saturating_sub(self.claimed_at)
    }

    /// Whether its edge was alive, and had not given it up, when it was read.
    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// Whether the claim is still in the ledger.
    pub async fn stands(&self) -> Result<bool, Error> {
        let (_, outcome) =
            self.driver().submit(Op::Key(self.question.address(), KeyOp::Read), IfLate::Drop).await?;
        Ok(matches!(outcome.into_row(), Some(Row::Claim(row)) if row.token == self.question.token()))
    }

    /// Stores the backend's word that the payment ran, unless the claim has ended meanwhile, and says whether it did. The
    /// response stays with the backend. After an error or a drop the ledger keeps trying.
    pub async fn store(&self, author: Author, ending: Ending) -> Result<bool, Error> {
        let token = self.question.token();
        let response = match author {
            Author::Another if Safeguard::OwnReceipt.holds() => Stored::Nothing,
            Author::This | Author::Another => Stored::AtBackend { token },
        };
        if author == Author::This {
            self.prove();
        }
        let row = Settled::new(&self.terms, ending, response);
        Ok(matches!(self.submit(KeyOp::Settle { token, row }).await?, Outcome::Applied))
    }

    fn driver(&self) -> &Driver {
        &self.ledger.shards.drivers[self.shard]
    }

    async fn submit(&self, op: KeyOp) -> Result<Outcome, Error> {
        let op = Op::Key(self.question.address(), op);
        Ok(self.driver().submit(op, IfLate::Persist).await?.1)
    }
}

/// The ledger's identity at a shard that has given `view`. Proofs and allowances hold only under the one that they name.
pub(crate) fn era(charter: &Charter, shard: usize, view: &View) -> i64 {
    if !Safeguard::LostProof.holds() {
        return 0;
    }
    charter.identity(|other| (other == shard).then_some(view.identity))
}

impl fmt::Debug for Inquiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Inquiry").field("attempt", &self.question.attempt()).finish_non_exhaustive()
    }
}

//! Whether a stamp vouches for a slot: it is within the retention, and the slot has lost nothing since.
//!
//! Every sign of a loss ends here. Witnesses, signs of a copy and operators change a store's identity. The charter's
//! [history](crate::history) says which slots each change concerned. Heartbeats and [readings] refute single stamps.

use super::readings::{self, Judged};
use super::{Halt, Layout, Shards};
use crate::clock::{MAX_LEAD, View};
use crate::safeguard::Safeguard;
use crate::store::Op;
use crate::{Attempt, Stamp};

/// What a stamp shows about a key that its slot lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The slot would still hold every attempt that was made under it.
    Vouches,
    /// The slot may have lost commits since, or it is the stamp of another ledger or copy.
    Lost,
    /// It is from before the horizon, and nothing has been lost since.
    Expired,
}

/// How much of its past one slot can answer for, to one attempt.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Memory {
    /// That of the attempt's stamp, if it has one.
    pub(crate) standing: Option<Standing>,
    /// Dated keys that were settled before this may be gone.
    pub(crate) horizon: i64,
    /// Commits that an undated key may be among were lost, and no operator has accepted that.
    pub(crate) is_lost: bool,
    /// Another machine may have made a ledger of its own.
    pub(crate) is_unnamed: bool,
}

/// What the stores have said about one attempt's stamp.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Past {
    slot: usize,
    evidence: Evidence,
}

#[derive(Clone, Copy, Debug)]
enum Evidence {
    NoStamp,
    /// The stamp comes from commits that this ledger lacks, or that another copy has too.
    Refuted,
    /// The stamp was given out under this identity of the ledger, at this time.
    Given {
        identity: i64,
        millis: i64,
    },
}

impl Past {
    /// Asks the stores whatever this process does not know already.
    pub(crate) async fn gather(shards: &Shards, layout: &Layout, attempt: &Attempt) -> Result<Self, Halt> {
        let slot = attempt.key.bare().id().slot();
        let Some(stamp) = attempt.stamp else { return Ok(Self { slot, evidence: Evidence::NoStamp }) };
        let evidence = if readings::judge(&shards.drivers, layout, attempt).await? == Judged::Refuted {
            Evidence::Refuted
        } else if shards.drivers[0].is_file {
            hear_run(shards, layout, stamp).await?
        } else {
            Evidence::Given { identity: stamp.ledger.cast_signed(), millis: stamp.millis() }
        };
        Ok(Self { slot, evidence })
    }

    /// The worst case, for an attempt whose true one needs other shards than its key's. Any answer under it but
    /// [`WrongLedger`](crate::Status::WrongLedger) stands without them.
    pub(crate) fn presume(layout: &Layout, attempt: &Attempt) -> Option<Self> {
        if attempt.stamp.is_none() || !readings::needs_other_shards(layout, attempt) {
            return None;
        }
        Some(Self { slot: attempt.key.bare().id().slot(), evidence: Evidence::Refuted })
    }

    /// What the slot can answer for at a shard that has just given `view`. It does no I/O.
    pub(crate) fn memory(&self, layout: &Layout, shard: usize, view: &View) -> Memory {
        let charter = layout.charter();
        // What rolled one shard back unannounced may have done the same to this one, and slots may have moved since.
        let is_suspect = layout.noticed_losses().any(|other| other != shard);
        let is_intact = charter.seats(shard, view.identity) && (layout.is_for_a_new_key || !is_suspect);
        let horizon = view.clock.horizon.max(charter.horizon);
        let standing = match self.evidence {
            Evidence::NoStamp => None,
            Evidence::Refuted => Some(Standing::Lost),
            Evidence::Given { identity, millis } => {
                let is_current = identity == layout.identity_with(shard, view);
                let is_in_charter = charter.has_lost_nothing_since(identity, self.slot);
                let is_honoured = is_current || is_in_charter && (is_intact || !Safeguard::Intact.holds());
                let is_ahead = millis > layout.latest_stamp().max(view.clock.now + MAX_LEAD);
                if is_ahead || !is_honoured && Safeguard::Identity.holds() {
                    Some(Standing::Lost)
                } else if millis < horizon && Safeguard::Horizon.holds() {
                    Some(Standing::Expired)
                } else {
                    Some(Standing::Vouches)
                }
            }
        };
        Memory { standing, horizon, is_lost: view.is_lost || is_suspect, is_unnamed: layout.lacks_a_name() }
    }
}

/// A SQLite ledger's stamps name runs. It honours those that its own runs have given out, as far as it has their heartbeats.
async fn hear_run(shards: &Shards, layout: &Layout, stamp: Stamp) -> Result<Evidence, Halt> {
    let (view, last_heard) = match layout.stamp_of_run().zip(layout.view(0)) {
        Some((own, view)) if own.ledger == stamp.ledger && own.time >= stamp.time => {
            (view, Some(view.clock.now))
        }
        _ => {
            let (view, outcome) = shards.ask(layout, 0, Op::LastHeard(stamp.ledger.cast_signed())).await?;
            (view, outcome.into_numbers()?.pop())
        }
    };
    Ok(match last_heard {
        Some(heard) if stamp.millis() <= heard || !Safeguard::Heartbeat.holds() => {
            Evidence::Given { identity: layout.identity_with(0, &view), millis: stamp.millis() }
        }
        _ => Evidence::Refuted,
    })
}

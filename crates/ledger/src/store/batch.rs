//! The operations that a batch is made of, and what each can come to.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, View};
use crate::key::KeyId;
use crate::record::{self, SettledRecord, Stored, Terms};
use crate::token::Token;
use crate::{Ending, Error};

/// A transaction takes on no more work once it holds this many operations, or this many [bytes](Op::bytes).
pub(super) const MAX_BATCH_OPS: usize = 256;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// The most keys that one [`Op::Expire`] removes.
pub(super) const EXPIRY_STEP: i64 = 512;

/// What one sender has committed together.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub(super) header: Header,
    pub(super) ops: Vec<Op>,
}

/// What a store says to a batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Its state after the batch.
    pub(crate) view: View,
    /// Its record of the charter, if it has one and the sender knows another version.
    pub(crate) charter: Option<Bytes>,
    pub(crate) outcomes: Vec<Outcome>,
}

/// The answer to a batch that has been sent.
pub(super) type Pending = BoxFuture<'static, Result<Answer, Error>>;

/// Who sends a batch, and what it knows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(super) run: i64,
    pub(super) sequence: i64,
    /// The last batch that is known to be durable.
    pub(super) confirmed: i64,
    /// The batch before it was still in flight. It may be confirmed by now, so this one must not hide its loss.
    pub(super) follows: bool,
    /// The store's next identity, should it turn out to have lost that batch.
    pub(super) spare_identity: i64,
    /// That of the store's charter, as the sender last heard.
    pub(super) version: i64,
}

/// One step of a batch. Doing it twice is the same as doing it once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Op {
    Key(KeyId, KeyOp),
    Read(Page),
    /// Sets the clock, unless someone else has since the tick at `previous`. It goes back only in a store with no charter.
    Tick {
        previous: i64,
        next: Clock,
    },
    /// Removes the oldest keys beyond the horizon. It counts as applied if more may be left.
    Expire,
    /// Counts the claims that are abandoned, or whose holder is silent.
    CountInDoubt,
    /// Gives the time of a run's last batch, unless the store has changed its identity since that run began.
    LastHeard(i64),
    /// Brings the retention on record within bounds.
    BoundRetention {
        least: i64,
        most: i64,
    },
    /// Gives the store a new identity, and has it refuse undated keys.
    DeclareLoss {
        identity: i64,
    },
    AcceptLoss,
    /// Replaces the charter if it has the `previous` version. A claim under that one has committed by then, or never will.
    WriteCharter {
        previous: i64,
        version: i64,
        record: Bytes,
    },
    /// Drops some of the kept addresses that are from before `day`, starting at `from`.
    Forget {
        day: i16,
        from: KeyId,
    },
    /// Gives the number of kept addresses, and then their bytes.
    WeighKept,
    /// Gives the numbers of a run's [`Batches`], if the store knows the run. A file gives only the last.
    LastBatch(i64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyOp {
    Read,
    /// Adds a claim if the key has no row, and the charter has that `version`. A dated key has no kept address to look for.
    Claim {
        token: Token,
        record: Bytes,
        version: i64,
        is_dated: bool,
    },
    /// Replaces a claim.
    Reclaim {
        previous: Token,
        token: Token,
        record: Bytes,
    },
    /// Marks a claim as given up by its holder.
    Abandon {
        token: Token,
    },
    /// Removes a claim.
    Release {
        token: Token,
    },
    /// Turns a claim into a result.
    Settle {
        token: Token,
        row: Settled,
    },
    /// Writes a result, whatever is there.
    Put(Settled),
    /// Adds a kept address.
    Keep(Day),
    /// Adds a [pin](crate::pin) among the results, dated no earlier than `stamp`, if the address has no row. The charter must
    /// have that `version`, the store that `identity`, and the horizon must not have passed `stamp`. Format 2 lacks it.
    Pin {
        record: Bytes,
        stamp: i64,
        version: i64,
        identity: i64,
    },
}

/// What a store has of one run, as sequence numbers.
#[derive(Clone, Copy)]
pub(crate) struct Batches {
    /// The last that came with a dump, or zero.
    pub(crate) copied: i64,
    pub(crate) last: i64,
}

/// The first rows of one table in a range of addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub(crate) table: Table,
    pub(crate) range: RangeInclusive<KeyId>,
    pub(crate) rows: usize,
    /// It ends with the row that brings its records to this size.
    pub(crate) bytes: usize,
}

/// A row only ever moves to a later one of these. So reads in this order miss none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Table {
    Unsettled,
    Results,
    /// The results of format 1.
    Old,
    Kept,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Applied,
    /// Nothing was written. For a [`KeyOp`], this is the key's row, unless that is in [`Table::Old`].
    Found(Option<Row>),
    Rows(Vec<(KeyId, Row)>),
    Numbers(Vec<i64>),
    Forgot {
        count: i64,
        next: Option<KeyId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Row {
    Claim(ClaimRow),
    Settled(Settled),
    Kept(Day),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClaimRow {
    pub(crate) token: Token,
    pub(crate) abandoned: bool,
    /// The ledger's clock at the holder's last batch.
    pub(crate) last_heard: Option<i64>,
    pub(crate) record: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Settled {
    pub(crate) record: Bytes,
    /// Its date. A store that writes it takes its own time instead, if that is later.
    pub(crate) at: i64,
    /// Its address is kept when it expires.
    pub(crate) is_kept: bool,
    /// It belongs in [`Table::Old`].
    pub(crate) is_old: bool,
}

/// When a kept address lost its result: days since 2020, by the later of the ledger's clock and its machine's. It is
/// negated for a result of format 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Day(pub(crate) i16);

impl Batch {
    /// The runs that it asks for the [last batch](Op::LastBatch) of.
    pub(super) fn runs_to_read(&self) -> impl Iterator<Item = i64> {
        self.ops.iter().filter_map(|op| if let Op::LastBatch(run) = op { Some(*run) } else { None })
    }
}

impl Op {
    /// The size of the response that it stores. All else is small.
    fn bytes(&self) -> usize {
        match self {
            Self::Key(_, KeyOp::Settle { row, .. } | KeyOp::Put(row)) => row.record.len(),
            _ => 0,
        }
    }
}

impl KeyOp {
    /// That of the claim which it writes or ends.
    pub(super) fn token(&self) -> Option<Token> {
        match *self {
            Self::Claim { token, .. } | Self::Reclaim { token, .. } | Self::Settle { token, .. } => {
                Some(token)
            }
            Self::Abandon { token } | Self::Release { token } => Some(token),
            Self::Read | Self::Put(_) | Self::Keep(_) | Self::Pin { .. } => None,
        }
    }
}

impl Page {
    pub(crate) fn new(table: Table, range: RangeInclusive<KeyId>) -> Self {
        Self { table, range, rows: MAX_BATCH_OPS, bytes: 1 << 20 }
    }

    /// The page after the one that gave `rows`, unless they were the last.
    pub(crate) fn after(&self, rows: &[(KeyId, Row)]) -> Option<Self> {
        let bytes: usize = rows.iter().map(|(_, row)| row.bytes()).sum();
        if rows.len() < self.rows && bytes < self.bytes {
            return None;
        }
        let range = rows.last()?.0.next()?..=*self.range.end();
        (!range.is_empty()).then_some(Self { range, ..*self })
    }
}

impl Table {
    pub(crate) const ALL: [Self; 4] = [Self::Unsettled, Self::Results, Self::Old, Self::Kept];
}

impl Outcome {
    pub(crate) fn into_row(self) -> Option<Row> {
        if let Self::Found(row) = self { row } else { None }
    }

    pub(crate) fn into_rows(self) -> Result<Vec<(KeyId, Row)>, Error> {
        if let Self::Rows(rows) = self { Ok(rows) } else { Err(Error::Damaged) }
    }

    pub(crate) fn into_batches(self) -> Result<Option<Batches>, Error> {
        match self.into_numbers()?[..] {
            [] => Ok(None),
            [last] => Ok(Some(Batches { copied: 0, last })),
            [.., copied, last] => Ok(Some(Batches { copied, last })),
        }
    }

    pub(crate) fn into_numbers(self) -> Result<Vec<i64>, Error> {
        if let Self::Numbers(numbers) = self { Ok(numbers) } else { Err(Error::Damaged) }
    }
}

impl Row {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Claim(ClaimRow { record, .. }) | Self::Settled(Settled { record, .. }) => record.len(),
            Self::Kept(_) => 0,
        }
    }
}

impl ClaimRow {
    /// This decides only whether to wait. Safety never rests on it.
    pub(crate) fn is_running(&self, view: &View) -> bool {
        !self.abandoned && !view.is_silent(self.last_heard)
    }
}

impl Settled {
    /// The row that ends a claim with these terms.
    pub(crate) fn new(terms: &Terms, ending: impl Into<Ending>, response: Stored) -> Self {
        let Ending { status, grpc_status } = ending.into();
        let record = SettledRecord {
            is_final: status >= 400,
            is_earlier: false,
            grpc_status,
            lock: terms.lock.clone(),
            fingerprint: terms.fingerprint,
            status,
            response,
            owner: terms.owner,
        };
        Self { record: record::write(&record), at: terms.not_before, is_kept: terms.is_kept, is_old: false }
    }
}

impl Day {
    /// That of a [host's note](KeyId::of_host), which is never dropped or counted.
    pub(crate) const FOR_GOOD: Self = Self(i16::MAX);

    pub(crate) fn at(unix_millis: i64) -> Self {
        Self((unix_millis / 86_400_000 - 18_262).clamp(1, i64::from(i16::MAX) - 1) as i16)
    }

    pub(crate) fn is_old(self) -> bool {
        self.0 < 0
    }
}

/// How many of some pieces of work, from the first on, one transaction takes.
pub(crate) fn batch_len<'a>(pieces: impl Iterator<Item: IntoIterator<Item = &'a Op>>) -> usize {
    let mut taken = 0;
    let mut count = 0;
    let mut bytes = 0;
    for piece in pieces {
        taken += 1;
        for op in piece {
            count += 1;
            bytes += op.bytes();
        }
        if count >= MAX_BATCH_OPS || bytes >= MAX_BATCH_BYTES {
            break;
        }
    }
    taken
}

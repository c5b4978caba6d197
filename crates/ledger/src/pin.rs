//! Keeps a handle from running once for each login, on a host where the user is part of a key's address.
//!
//! A handle's first payment request inserts a *pin*: one row in its key's slot, which names its user. The first login
//! wins, and a claim needs the pin. A missing pin is judged as a missing key is, so a new one needs a stamp that vouches.
//!
//! These functions do no I/O.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::charter::{Format3, Scope};
use crate::key::KeyId;
use crate::record::{self, Record};
use crate::safeguard::Safeguard;
use crate::seal::RecordKey;
use crate::shards::{Memory, Standing};
use crate::store::{Row, Table};
use crate::token::Token;
use crate::{Attempt, Error, Payment, Stamp, Status};

/// Whose handle an attempt comes with.
#[derive(Debug)]
pub(crate) enum Pin {
    /// It comes with none, or its key has one address for all users.
    Needless,
    /// This user's. With an app's own key, the pin also has the handle's first request.
    Own(Option<Box<Payment>>),
    Another,
    /// Nobody's. The status says why it cannot be pinned, or is [`Status::Absent`] if it can.
    Missing(Status),
}

/// An attempt that needs a pin.
pub(crate) struct Handle<'a> {
    /// The address of its key under its present user.
    id: KeyId,
    pub(crate) stamp: Stamp,
    is_dated: bool,
    /// The hash of its retry secret. A key that was drawn is a handle's even without one.
    secret: &'a [u8],
}

/// Where the rows are that show whether a handle met another user before there were pins.
pub(crate) struct Trail {
    pub(crate) tables: &'static [Table],
    pub(crate) range: RangeInclusive<KeyId>,
    /// The one address in the range that is the present user's.
    pub(crate) own: KeyId,
}

#[derive(Serialize, Deserialize)]
struct PinRecord {
    /// The address of the key under the handle's user.
    address: KeyId,
    /// The first request's digests, which only the handle's secret unseals.
    request: Option<(Token, Bytes)>,
}

impl Record for PinRecord {}

impl<'a> Handle<'a> {
    /// `id` is the address of the attempt's key in `scope`.
    pub(crate) fn of(attempt: &'a Attempt, scope: Scope, id: KeyId) -> Option<Self> {
        if scope == Scope::Shared || !Safeguard::Pin.holds() {
            return None;
        }
        let stamp = attempt.stamp?;
        let secret: &[u8] = match attempt.caller.secret() {
            Some(secret) => secret,
            None if attempt.is_dated() => &[],
            None => return None,
        };
        Some(Self { id, stamp, is_dated: attempt.is_dated(), secret })
    }

    /// Where its pin is, under every login.
    pub(crate) fn address(&self) -> KeyId {
        self.id.of_pin(self.secret)
    }

    /// The record that pins it to its present user, and what that then means.
    pub(crate) fn pin(&self, payment: &Payment) -> (Bytes, Pin) {
        // Nobody else has a key that was drawn, so every row of it is the handle's whatever the request.
        if self.is_dated {
            return (record::write(&PinRecord { address: self.id, request: None }), Pin::Own(None));
        }
        let token = Token::random();
        let digests = record::encode(&(payment.digest, payment.meaning, payment.operation));
        let request = Some((token, self.key().seal(token, digests).into()));
        (record::write(&PinRecord { address: self.id, request }), Pin::Own(Some(Box::new(payment.clone()))))
    }

    /// What the row at its [address](Self::address) means.
    pub(crate) fn judge_pin(&self, row: &Row) -> Result<Pin, Error> {
        let Row::Settled(row) = row else { return Err(Error::Damaged) };
        let PinRecord { address, request } = record::read(&row.record)?;
        if address != self.id {
            return Ok(Pin::Another);
        }
        let Some((token, sealed)) = request else { return Ok(Pin::Own(None)) };
        let mut sealed = Vec::from(sealed);
        let digests = self.key().unseal(token, &mut sealed).ok_or(Error::Damaged)?;
        let (digest, meaning, operation) = record::decode(digests)?;
        Ok(Pin::Own(Some(Box::new(Payment { digest, meaning, operation, ..Payment::new("", "", b"") }))))
    }

    /// What has to be read before it is pinned, if it is from before the ledger came to format 3.
    pub(crate) fn trail(&self, format_3: Format3) -> Option<Trail> {
        if self.stamp.millis() > format_3.unpinned_until || !Safeguard::Trail.holds() {
            return None;
        }
        let may_lack_notes = self.stamp.millis() <= format_3.unnoted_until && Safeguard::Unnoted.holds();
        // For an app's own key, 0.5.0 noted each user that the handle met. Without such notes, any user of the key may be one.
        let (tables, range): (&[Table], _) = match self.is_dated || may_lack_notes {
            true => (&Table::ALL, self.id.in_every_scope()),
            false => (&[Table::Results], self.id.of_notes(self.secret)),
        };
        Some(Trail { tables, own: self.id.moved_to(&range), range })
    }

    fn key(&self) -> RecordKey {
        RecordKey::of_handle(self.address(), self.secret)
    }
}

impl Pin {
    pub(crate) fn allows_a_claim(&self) -> bool {
        matches!(self, Self::Needless | Self::Own(_))
    }
}

/// What it means that a shard has neither a handle's pin nor its [`Trail`]. A handle is no older than its stamp, even if
/// its key is. No backend can tell that two users' payments are one, so no loss is passed here.
pub(crate) fn judge_absence(memory: Memory) -> Status {
    match memory.standing {
        Some(Standing::Lost) if Safeguard::LostPin.holds() => Status::WrongLedger,
        Some(Standing::Expired) => Status::TooOld,
        _ => Status::Absent,
    }
}

//! The records that the stores keep as opaque bytes.
//!
//! They are in postcard's wire format, which has no field names. Any change to these types, or to a type inside them,
//! needs a new [format](crate::store::FORMAT). The exceptions are a new last variant of an enum, which only format 3 may
//! hold, and a new [tail](Record::read_tail).

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::claimant::Claimant;
use crate::letter::{Letter, Recipient};
use crate::seal::{Fingerprint, Lock, Owner};
use crate::token::Token;
use crate::{Deployment, Error, Key, Response};

/// A record's first byte. One of format 1 starts with the number of its lock's masks, which is far less.
const TAG: u8 = 0xf2;
/// Room for a claim, so that its buffer seldom grows.
const USUAL_BYTES: usize = 256;

/// An unsettled key. These are few, so they can afford all that an operator wants to know.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClaimRecord {
    pub(crate) terms: Terms,
    /// In its host's scope, and as the first attempt wrote it.
    pub(crate) key: Key,
    pub(crate) summary: String,
    pub(crate) claimant: Claimant,
    /// Seconds since the Unix epoch by the claimant's clock.
    pub(crate) claimed_at: u64,
    /// An earlier claim on this key may have run.
    pub(crate) reclaimed: bool,
    /// Its request went to a backend that was said to run a key only once.
    #[serde(skip_deserializing)]
    pub(crate) is_deduplicated: bool,
    #[serde(skip_deserializing)]
    pub(crate) owner: Option<Owner>,
    /// The nanoseconds that `claimed_at` leaves out.
    #[serde(skip_deserializing)]
    pub(crate) nanos: Option<u32>,
    /// The ledger and time of a stamp that dates the key, so that no attempt at it is older.
    #[serde(skip_deserializing)]
    pub(crate) stamp: Option<(u64, u64)>,
    /// The route under whose `settle_path` it was made. Only such a claim may be asked about.
    #[serde(skip_deserializing)]
    pub(crate) settle_route: Option<String>,
    /// For an operator's response.
    #[serde(skip_deserializing)]
    pub(crate) recipient: Option<Recipient>,
    /// It comes with `settle_route`, except from 0.6.0.
    #[serde(skip_deserializing)]
    pub(crate) forward: Option<Forward>,
    /// The ledger's identity when the key was first claimed. Each loss changes that, so it shows a restored claim.
    #[serde(skip_deserializing)]
    pub(crate) identity: Option<i64>,
}

/// Where and when a claim's request was sent, which decides whose void is believed and for how long.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Forward {
    pub(crate) handler: u64,
    pub(crate) deployment: Deployment,
    /// In milliseconds, as its edge had it. The backend keeps the attempt's row for at least this long.
    pub(crate) retention: i64,
    /// Its shard's clock, and the time on that shard's machine, shortly before the claim.
    pub(crate) clock: i64,
    pub(crate) wall: i64,
}

impl ClaimRecord {
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, Error> {
        read(bytes)
    }
}

impl Record for ClaimRecord {
    fn read_tail(&mut self, tail: &mut Tail<'_>) -> Result<(), Error> {
        (self.is_deduplicated, self.owner, self.nanos, self.stamp) = tail.next()?;
        self.settle_route = tail.next()?;
        self.recipient = tail.next()?;
        self.forward = tail.next()?;
        self.identity = tail.next()?;
        self.terms.owner = self.owner;
        Ok(())
    }
}

/// What a claim hands on to its result, whoever settles it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) lock: Lock,
    pub(crate) fingerprint: Fingerprint,
    /// The earliest date that the result may have, in the ledger's milliseconds.
    pub(crate) not_before: i64,
    /// No stamp dates the key, so its address outlasts the result.
    pub(crate) is_kept: bool,
    /// It is stored at the record's end.
    #[serde(skip)]
    pub(crate) owner: Option<Owner>,
}

/// A settled key. A day can bring hundreds of millions, so it holds only what a replay needs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SettledRecord {
    pub(crate) lock: Lock,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) status: u16,
    pub(crate) response: Stored,
    #[serde(skip_deserializing)]
    pub(crate) owner: Option<Owner>,
    /// The command of 0.5.0 cannot free or replace this error. Its operator has confirmed it, or a later release has
    /// stored it.
    #[serde(skip_deserializing)]
    pub(crate) is_final: bool,
    /// The status of a gRPC call, whose HTTP status is 200 even if it fails.
    #[serde(skip_deserializing)]
    pub(crate) grpc_status: Option<u32>,
    /// 0.5.0 or an earlier release wrote it, and so ended it before that field.
    #[serde(skip)]
    pub(crate) is_earlier: bool,
}

impl Record for SettledRecord {
    fn read_tail(&mut self, tail: &mut Tail<'_>) -> Result<(), Error> {
        self.owner = tail.next()?;
        self.is_final = tail.next()?;
        self.is_earlier = tail.0.is_empty();
        self.grpc_status = tail.next()?;
        Ok(())
    }
}

impl SettledRecord {
    /// An operator of 0.5.0 could free or replace a backend's error. Every other result holds in any backup or copy.
    pub(crate) fn may_have_been_corrected(&self) -> bool {
        self.is_earlier
            && self.status >= 400
            && !self.is_final
            && !matches!(self.response, Stored::ByOperator(_))
    }

    pub(crate) fn is_by_operator(&self) -> bool {
        let is_confirmed = self.is_earlier && self.is_final;
        is_confirmed || matches!(self.response, Stored::ByOperator(_) | Stored::Letter(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stored {
    /// It was too large or cut short, or nobody could prove a right to it.
    Nothing,
    /// An encrypted [`Response`].
    Sealed { token: Token, data: Bytes },
    /// An operator gave only the status. Up to 0.5.0, a response that one gave is here too, unencrypted.
    ByOperator(Option<Response>),
    /// The backend keeps it, under the attempt of the claim with this token.
    AtBackend { token: Token },
    /// An operator's response. On format 2, an edge of 0.5.0 cannot read it, and has its caller try again.
    Letter(Letter),
}

/// What is stored behind the [`TAG`].
pub(crate) trait Record: DeserializeOwned {
    /// Reads the fields that releases have added at the end, oldest first. Those are marked `skip_deserializing`.
    ///
    /// An earlier release never reads that far, and drops them if it writes the record again.
    fn read_tail(&mut self, _tail: &mut Tail<'_>) -> Result<(), Error> {
        Ok(())
    }
}

/// The bytes that follow a record's first fields.
pub(crate) struct Tail<'a>(&'a [u8]);

impl Tail<'_> {
    /// Reads one addition, which is a tuple if it has several fields. It has its default only in a record that ends
    /// before it. One that is cut short or malformed is damage.
    pub(crate) fn next<T: DeserializeOwned + Default>(&mut self) -> Result<T, Error> {
        if self.0.is_empty() {
            return Ok(T::default());
        }
        let (addition, rest) = postcard::take_from_bytes(self.0).map_err(|_| Error::Damaged)?;
        self.0 = rest;
        Ok(addition)
    }
}

/// Whether a record is of format 1.
pub(crate) fn is_old(record: &[u8]) -> bool {
    record.first() != Some(&TAG)
}

pub(crate) fn write(record: &impl Serialize) -> Bytes {
    encode(&(TAG, record)).into()
}

/// Bytes behind the last addition that this release knows are a later one's, and are left unread.
pub(crate) fn read<T: Record>(bytes: &[u8]) -> Result<T, Error> {
    let fields = bytes.strip_prefix(&[TAG]).ok_or(Error::Damaged)?;
    let (mut record, tail): (T, _) = postcard::take_from_bytes(fields).map_err(|_| Error::Damaged)?;
    record.read_tail(&mut Tail(tail))?;
    Ok(record)
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(USUAL_BYTES))
        .expect("every list in a record has a known length")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|_| Error::Damaged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::KeyId;
    use crate::{Caller, Payment};

    /// A result's first fields, which are all that 0.4.0 wrote, and an owner for its tail.
    fn result_of_0_4_0() -> (Vec<u8>, Owner) {
        let key = Key::new("host", Some(b"ann"), b"17").unwrap();
        let (lock, secret) = Lock::new(KeyId([7; 16]), &Caller::new([], Some(b"secret")));
        let fingerprint = Fingerprint::new(&secret, &Payment::new("POST", "/", b""));
        let head = write(&(lock, fingerprint, 402_u16, Stored::Nothing));
        (head.into(), Owner::new(&secret, key.named_user().unwrap()))
    }

    fn tail_of(head: &[u8], tail: &[u8]) -> Result<(bool, bool, Option<u32>), Error> {
        let record: SettledRecord = read(&[head, tail].concat())?;
        assert_eq!(record.status, 402);
        Ok((record.owner.is_some(), record.is_final, record.grpc_status))
    }

    #[test]
    fn each_releases_tail_is_read_and_the_rest_has_its_default() {
        let (head, owner) = result_of_0_4_0();
        assert_eq!(tail_of(&head, &[]), Ok((false, false, None)));
        assert_eq!(tail_of(&head, &encode(&Some(owner))), Ok((true, false, None)));
        assert_eq!(tail_of(&head, &encode(&(None::<Owner>, true))), Ok((false, true, None)));
        assert_eq!(
            tail_of(&head, &encode(&(Some(owner), false, Some(300_u32)))),
            Ok((true, false, Some(300)))
        );
    }

    #[test]
    fn a_field_that_is_cut_short_or_malformed_is_damage_and_no_default() {
        let (head, owner) = result_of_0_4_0();
        let tail = encode(&(Some(owner), false, Some(300_u32)));
        let owners_end = encode(&Some(owner)).len();
        for length in (1..tail.len()).filter(|length| ![owners_end, owners_end + 1].contains(length)) {
            assert_eq!(tail_of(&head, &tail[..length]), Err(Error::Damaged), "{length} bytes");
        }
        for flag in [0, owners_end, owners_end + 1] {
            let mut tail = tail.clone();
            tail[flag] = 2;
            assert_eq!(tail_of(&head, &tail), Err(Error::Damaged), "byte {flag}");
        }
    }
}

//! The body of an owner's response, whose head has accepted the request. It holds:
//!
//!  1. any number of [`WAIT`], while the owner's own fetch lasts;
//!  2. [`LOAN`], a [`Loan`] with its length, the body, and its packed form. If it has nothing to lend, it says
//!     [`UNSENT`] if the origin has surely not been sent this request, and otherwise no more.

use bytes::Bytes;
use prost::Message;

use crate::cache::record::Record;

pub(super) const WAIT: &[u8] = &[0];
const LOAN: u8 = 1;
pub(super) const UNSENT: &[u8] = &[2];

#[derive(Message)]
pub(super) struct Loan {
    #[prost(message, required, tag = "1")]
    pub(super) record: Record,
    /// From the ask's arrival to this.
    #[prost(uint64, tag = "2")]
    pub(super) took_us: u64,
    /// The length of the body under the ask's coding, or 0 if that does not follow.
    #[prost(uint32, tag = "3")]
    pub(super) packed_bytes: u32,
}

impl Loan {
    /// What stands before its bodies.
    pub(super) fn write(&self) -> Bytes {
        [vec![LOAN], self.encode_length_delimited_to_vec()].concat().into()
    }

    /// Reads all of a response's body. Gives the stored body and its packed form too.
    pub(super) fn read(bytes: &[u8]) -> Option<(Self, &[u8], &[u8])> {
        let mut rest = after_waits(bytes).strip_prefix(&[LOAN])?;
        let loan = Self::decode_length_delimited(&mut rest).ok()?;
        let (body, packed) = rest.split_at_checked(loan.record.body_bytes as usize)?;
        (packed.len() == loan.packed_bytes as usize).then_some((loan, body, packed))
    }
}

pub(super) fn after_waits(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|byte| WAIT.contains(byte)).count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_that_is_cut_or_followed_by_more_is_none() {
        let loan =
            Loan { record: Record { body_bytes: 4, ..Record::default() }, took_us: 7, packed_bytes: 2 };
        let bytes = [WAIT, WAIT, &loan.write(), b"tile", b"ti"].concat();
        assert!(matches!(Loan::read(&bytes), Some((Loan { took_us: 7, .. }, b"tile", b"ti"))));
        assert!((0..bytes.len()).all(|length| Loan::read(&bytes[..length]).is_none()));
        assert!(Loan::read(&[&bytes, WAIT].concat()).is_none());
    }
}

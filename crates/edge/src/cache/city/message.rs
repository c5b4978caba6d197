//! What neighbours say to each other, in the bodies of one HTTP/2 request. `succession::message` has the rule for changes.
//!
//! The request's body is an [`Ask`], or is empty in a probe. The response's head accepts it, and its body is:
//!
//!  1. any number of [`WAIT`], while the owner's own fetch lasts;
//!  2. [`LOAN`], a [`Loan`] with its length, the body, and its packed form. If it has nothing to lend, it says
//!     [`UNSENT`] if the origin has surely not been sent this request, and otherwise no more.

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Uri};
use larkwire_h3::{Priority, Profile};
use prost::Message;

use crate::cache::record::{Field, Record};
use crate::head::Head;

pub(super) const WAIT: &[u8] = &[0];
const LOAN: u8 = 1;
pub(super) const UNSENT: &[u8] = &[2];
/// Of either message. A head has 64 KiB at most.
pub(super) const MOST_BYTES: usize = 512 << 10;

/// A GET that has passed its first edge's guards and steps.
#[derive(Message)]
pub(super) struct Ask {
    /// The route's name.
    #[prost(string, tag = "1")]
    pub(super) route: String,
    /// The text of its key. An owner whose settings give another lends nothing.
    #[prost(bytes, tag = "2")]
    pub(super) resource: Vec<u8>,
    /// The origin must have been asked for the response within this time.
    #[prost(uint64, tag = "3")]
    pub(super) unchanged_for_us: u64,
    #[prost(string, tag = "4")]
    uri: String,
    #[prost(bytes, tag = "5")]
    target: Vec<u8>,
    #[prost(string, tag = "6")]
    backend_uri: String,
    #[prost(bytes, tag = "7")]
    backend_target: Vec<u8>,
    #[prost(message, repeated, tag = "8")]
    fields: Vec<Field>,
    #[prost(bool, tag = "9")]
    has_no_credentials: bool,
    /// The name of the coding that its client is to get, if any.
    #[prost(string, tag = "10")]
    pub(super) coding: String,
}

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

impl Ask {
    /// All of it that `head` says.
    pub(super) fn of(head: &Head) -> Self {
        let mut ask = Self {
            uri: head.uri.to_string(),
            target: head.target().into(),
            fields: head.as_fields().iter().map(Into::into).collect(),
            has_no_credentials: !head.has_credentials,
            ..Self::default()
        };
        if head.backend_target() != head.target() {
            ask.backend_uri = head.backend_uri().to_string();
            ask.backend_target = head.backend_target().into();
        }
        ask
    }

    /// `None` if it is not one that a client could have sent.
    pub(super) fn head(&self) -> Option<Head> {
        let url = |uri: &str, target: &[u8]| {
            let uri = uri.parse::<Uri>().ok().filter(|uri| uri.authority().is_some())?;
            let is_target =
                target.starts_with(b"/") && target.iter().all(|&byte| byte > b' ' && byte != 0x7f);
            is_target.then(|| (uri, Bytes::copy_from_slice(target)))
        };
        let rewritten = match self.backend_uri.is_empty() {
            true => None,
            false => Some(url(&self.backend_uri, &self.backend_target)?),
        };
        let mut head = Head::of_neighbour(url(&self.uri, &self.target)?, rewritten, !self.has_no_credentials);
        for field in self.fields.iter().map(larkwire_h3::Field::from) {
            HeaderName::from_lowercase(&field.name).ok()?;
            HeaderValue::from_bytes(&field.value).ok()?;
            head.push(field);
        }
        let priority = Priority::from_lines(
            head.as_fields().iter().filter(|it| it.name == "priority").map(|it| &it.value),
        );
        head.profile = Profile::new(b"GET", false, priority);
        Some(head)
    }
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

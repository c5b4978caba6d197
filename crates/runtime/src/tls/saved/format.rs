//! What a ticket's file holds. Version 1 is, with QUIC's variable-length integers, and a length before each string:
//!
//! ```text
//! "larkwire ticket 1\n" | expires | misses | flags | address, as text | address token | HTTP/3 settings |
//! transport parameters | BoringSSL's session | count of certificates | each certificate | checksum
//! ```
//!
//! The checksum is the SHA-256 hash of the [`Binding`] and of all that comes before it.

use std::net::SocketAddr;

use bytes::Bytes;
use larkwire_h3::EarlySettings;
use larkwire_h3::quic::{Reader, put_varint};
use ring::digest;

use super::{Binding, Ticket};
use crate::tls::known_server::KnownServer;

const MAGIC: &[u8] = b"larkwire ticket 1\n";
const IS_LARKWIRE: u64 = 1;
const IS_PORTABLE: u64 = 2;

/// A ticket for early data, and all that a dial needs with it.
#[derive(Debug)]
pub(in crate::tls) struct Record {
    pub(in crate::tls) ticket: Ticket,
    pub(in crate::tls) address: SocketAddr,
    pub(in crate::tls) server: KnownServer,
    pub(in crate::tls) token: Option<Bytes>,
    pub(in crate::tls) misses: u32,
}

impl Record {
    pub(super) fn encode(&self, binding: Binding) -> Vec<u8> {
        let Self { ticket, address, server, token, misses } = self;
        let put = |bytes: &[u8], out: &mut Vec<u8>| {
            put_varint(bytes.len() as u64, out);
            out.extend_from_slice(bytes);
        };
        let mut out = MAGIC.to_vec();
        put_varint(ticket.expires, &mut out);
        put_varint((*misses).into(), &mut out);
        let flags = u64::from(server.is_larkwire) * IS_LARKWIRE + u64::from(server.is_portable) * IS_PORTABLE;
        put_varint(flags, &mut out);
        put(address.to_string().as_bytes(), &mut out);
        put(token.as_deref().unwrap_or_default(), &mut out);
        put(&server.settings.encode(), &mut out);
        put(&ticket.parameters, &mut out);
        put(&ticket.session, &mut out);
        put_varint(server.certificates.len() as u64, &mut out);
        server.certificates.iter().for_each(|certificate| put(certificate, &mut out));
        out.extend(checksum(binding, &out).as_ref());
        out
    }

    /// Fails if the file is damaged, or was written under another `binding`.
    pub(super) fn decode(bytes: &[u8], binding: Binding) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk::<32>()?;
        if checksum(binding, body).as_ref() != sum {
            return None;
        }
        let mut rest = Reader(body.strip_prefix(MAGIC)?);
        let expires = rest.varint()?;
        let misses = rest.varint()?.try_into().ok()?;
        let flags = rest.varint()?;
        let address = str::from_utf8(take(&mut rest)?).ok()?.parse().ok()?;
        let token = take(&mut rest)?;
        let settings = EarlySettings::decode(take(&mut rest)?)?;
        let parameters = take(&mut rest)?.to_vec();
        let session = take(&mut rest)?.to_vec();
        let certificates = (0..rest.varint()?).map(|_| Some(take(&mut rest)?.to_vec().into()));
        let server = KnownServer {
            settings,
            is_larkwire: flags & IS_LARKWIRE != 0,
            is_portable: flags & IS_PORTABLE != 0,
            certificates: certificates.collect::<Option<_>>()?,
        };
        let token = (!token.is_empty()).then(|| Bytes::copy_from_slice(token));
        Some(Self { ticket: Ticket { session, parameters, expires }, address, server, token, misses })
    }
}

fn take<'a>(rest: &mut Reader<'a>) -> Option<&'a [u8]> {
    let length = usize::try_from(rest.varint()?).ok()?;
    rest.0.split_off(..length)
}

fn checksum(binding: Binding, body: &[u8]) -> digest::Digest {
    let mut hash = digest::Context::new(&digest::SHA256);
    hash.update(&binding.0);
    hash.update(body);
    hash.finish()
}

/// Gives `body` the start and the checksum of a file, and checks that what is read from it is read again once written.
pub fn fuzz(body: &[u8]) {
    let binding = Binding([0; 32]);
    let mut file = [MAGIC, body].concat();
    file.extend(checksum(binding, &file).as_ref());
    if let Some(record) = Record::decode(&file, binding) {
        let written = record.encode(binding);
        let again = Record::decode(&written, binding).expect("it was just written");
        assert_eq!(again.encode(binding), written);
        assert!(Record::decode(&written, Binding([1; 32])).is_none());
    }
}

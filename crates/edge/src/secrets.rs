//! The API keys and passwords that a route may ask for, each read from a file. Only their hashes are compared, so the time
//! that a comparison takes tells nothing of them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use http::{HeaderName, Uri};
use larkwire_h3::Field;
use percent_encoding::percent_decode_str;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, digest};

use crate::fields::Fields;
use crate::followed_file;
use crate::headers::credentials_of;

const MOST_BYTES: usize = 64 << 20;

pub(crate) struct ApiKeys {
    header: HeaderName,
    query: Option<String>,
    hashes: BTreeSet<[u8; 32]>,
}

/// By user: the SHA-256 of the SHA-1 of a password with its salt, and that salt.
pub(crate) struct Passwords(BTreeMap<Vec<u8>, ([u8; 32], Vec<u8>)>);

impl ApiKeys {
    pub(crate) fn load(path: &Path, header: HeaderName, query: Option<String>) -> Result<Self, String> {
        let hashes = read_lines(path, |key| match key.bytes().all(|byte| byte.is_ascii_graphic()) {
            true => Ok(sha256(key.as_bytes())),
            false => Err("write one key a line, in ASCII with no space"),
        })?;
        Ok(Self { header, query, hashes: hashes.into_iter().collect() })
    }

    /// A backend may go by any key that a request shows, so each must be a listed one.
    pub(crate) fn admit(&self, fields: &[Field], uri: &Uri) -> bool {
        let pairs = uri.query().unwrap_or_default().split('&').filter_map(|pair| pair.split_once('='));
        let is_named =
            |name: &str| self.query.as_ref().is_some_and(|own| percent_decode_str(name).eq(own.bytes()));
        let in_query =
            pairs.filter(|(name, _)| is_named(name)).map(|(_, key)| Cow::from(percent_decode_str(key)));
        let mut shown = fields.values(self.header.as_str()).map(Cow::from).chain(in_query).peekable();
        shown.peek().is_some() && shown.all(|key| self.hashes.contains(&sha256(&key)))
    }
}

impl Passwords {
    /// Reads an `htpasswd` file. A slow hash would let any client use up a worker, so only the quick kinds are taken.
    pub(crate) fn load(path: &Path) -> Result<Self, String> {
        const FORM: &str = "write `USER:{SHA}HASH` as `htpasswd -s` does, or use {SSHA} or {PLAIN}";
        let users = read_lines(path, |line| {
            let (user, secret) = line.split_once(':').ok_or(FORM)?;
            let (scheme, text) = secret.split_once('}').ok_or(FORM)?;
            let salted = match scheme {
                "{PLAIN" if !text.is_empty() => sha1(text.as_bytes()),
                "{SHA" | "{SSHA" => {
                    STANDARD.decode(text.split(':').next().unwrap_or_default()).map_err(|_| FORM)?
                }
                _ => return Err(FORM),
            };
            let (hash, salt) = salted.split_at_checked(20).ok_or(FORM)?;
            Ok((user.into(), (sha256(hash), salt.into())))
        })?;
        // A user's first line counts.
        Ok(Self(users.into_iter().rev().collect()))
    }

    /// RFC 7617.
    pub(crate) fn admit(&self, fields: &[Field]) -> bool {
        let shown = fields.only("authorization").and_then(|value| credentials_of(value, "basic"));
        let Some(pair) = shown.and_then(|text| STANDARD.decode(text).ok()) else { return false };
        let Some(colon) = memchr::memchr(b':', &pair) else { return false };
        let known = self.0.get(&pair[..colon]);
        let salt = known.map_or(&[][..], |(_, salt)| salt);
        let hash = sha256(&sha1(&[&pair[colon + 1..], salt].concat()));
        known.is_some_and(|(own, _)| *own == hash)
    }
}

/// Skips blank lines and comments. An error never quotes its line.
fn read_lines<T>(path: &Path, read: impl Fn(&str) -> Result<T, &'static str>) -> Result<Vec<T>, String> {
    let text = followed_file::read(path, MOST_BYTES).map_err(|error| error.to_string())?;
    let text = String::from_utf8(text).map_err(|_| "it is not UTF-8")?;
    let lines =
        (1..).zip(text.trim_start_matches('\u{feff}').split('\n').flat_map(|it| it.trim_end().split('\r')));
    let entries = lines
        .map(|(number, line)| (number, line.trim()))
        .filter(|(_, it)| !it.is_empty() && !it.starts_with('#'));
    let entries =
        entries.map(|(number, line)| read(line).map_err(|cause| format!("its line {number}: {cause}")));
    let entries = entries.collect::<Result<Vec<_>, _>>()?;
    if entries.is_empty() { Err("it has no entry".into()) } else { Ok(entries) }
}

fn sha1(text: &[u8]) -> Vec<u8> {
    digest(&SHA1_FOR_LEGACY_USE_ONLY, text).as_ref().into()
}

fn sha256(text: &[u8]) -> [u8; 32] {
    digest(&SHA256, text).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

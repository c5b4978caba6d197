//! The API keys and passwords that a route may ask for, each read from a file. Only their hashes are compared, so the time
//! that a comparison takes tells nothing of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use http::{HeaderName, Uri};
use larkwire_h3::Field;
use percent_encoding::percent_decode_str;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, digest};

use crate::fields::Fields;
use crate::followed_file;
use crate::headers::{credentials_of, may_be_read_as};

const MOST_BYTES: usize = 64 << 20;

pub(crate) struct ApiKeys {
    header: HeaderName,
    query: Option<String>,
    /// By the SHA-256 of each key.
    owners: BTreeMap<[u8; 32], Option<Field>>,
}

/// By user: the SHA-256 of the SHA-1 of a password with its salt, and that salt.
pub(crate) struct Passwords(BTreeMap<Vec<u8>, ([u8; 32], Vec<u8>)>);

impl ApiKeys {
    pub(crate) fn load(
        path: &Path,
        header: HeaderName,
        query: Option<String>,
        owner_header: Option<&str>,
    ) -> Result<Self, String> {
        let keys = read_lines(path, |line| {
            let words =
                Vec::from_iter(line.split_ascii_whitespace().take_while(|word| !word.starts_with('#')));
            let owner = match (&words[..], owner_header) {
                _ if !words.concat().bytes().all(|byte| byte.is_ascii_graphic()) => {
                    return Err("write it in ASCII");
                }
                ([_], None) => None,
                ([_, owner], Some(name)) => Some(Field::new(name.to_owned(), (*owner).to_owned())),
                (_, None) => return Err("write one key, with no space. A second word needs `owner_header`"),
                (_, Some(_)) => return Err("write a key, a space and one word for `owner_header`"),
            };
            Ok((sha256(words[0].as_bytes()), owner))
        })?;
        Ok(Self { header, query, owners: keys.into_iter().rev().collect() })
    }

    pub(crate) fn header(&self) -> &HeaderName {
        &self.header
    }

    /// The key that a request shows. A backend may go by any place that has one, so they must all agree.
    pub(crate) fn shown<'a>(&self, fields: &'a [Field], uri: &'a Uri) -> Option<Cow<'a, [u8]>> {
        let pairs = uri.query().unwrap_or_default().split(['&', ';']).filter_map(|pair| pair.split_once('='));
        let is_named =
            |name: &str| self.query.as_ref().is_some_and(|own| percent_decode_str(name).eq(own.bytes()));
        let in_query =
            pairs.filter(|(name, _)| is_named(name)).map(|(_, key)| Cow::from(percent_decode_str(key)));
        let in_fields = fields.iter().filter(|field| may_be_read_as(&field.name, self.header.as_str()));
        let mut shown = in_fields.map(|field| Cow::from(&field.value[..])).chain(in_query);
        let first = shown.next()?;
        shown.all(|other| other == first).then_some(first)
    }

    /// `None` unless the request shows a listed key. Gives the field that names its owner, if backends are told that.
    pub(crate) fn admit(&self, fields: &[Field], uri: &Uri) -> Option<&Option<Field>> {
        self.owners.get(&sha256(&self.shown(fields, uri)?))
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

/// Skips blank lines and comments. An error never quotes its line. A file may have no entry, or the last could not be revoked.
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
    entries.collect()
}

fn sha1(text: &[u8]) -> Vec<u8> {
    digest(&SHA1_FOR_LEGACY_USE_ONLY, text).as_ref().into()
}

fn sha256(text: &[u8]) -> [u8; 32] {
    digest(&SHA256, text).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

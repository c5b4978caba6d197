//! The ways in which a client may have written a paid key and its user, before a column or an export changed them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use larkwire_ledger::{Key, KeyError};

use super::doubts::{escaped, readings};
use super::export::Row;
use super::records;

/// One row of a file of paid keys.
pub(super) struct Paid {
    host: String,
    key: Vec<u8>,
    /// The spaces round a user may be the export's or the token's, and so may its escapes.
    users: Vec<Vec<u8>>,
}

/// What a file shows of the leading zeros that a column of integers may have dropped.
#[derive(Default)]
pub(super) struct Zeros {
    keys: Widths,
    users: Widths,
}

/// The lengths of one column's numbers. Those that began with no zero still have their full width.
#[derive(Default)]
struct Widths {
    seen: BTreeSet<usize>,
    keeps_zeros: bool,
}

impl Paid {
    pub(super) fn new(row: &Row<'_>, host: String) -> Result<Self> {
        let key = records::key(row)?.context("it has no `key` or `idempotency_key`")?;
        ensure!(
            str::from_utf8(&key).is_ok(),
            "its key is not UTF-8; save the file as UTF-8, or if the key really has those bytes, write it as {}",
            escaped(&key)
        );
        let users = row.spellings("user")?.into_iter().flat_map(records::meanings_of_user).collect();
        Ok(Self { host, key, users })
    }

    /// A key with a backslash may be as it was sent, or as `list` prints it. Each client writes a UUID in its own way,
    /// which a column of UUIDs does not keep. One issuer names all users, so a change of their form leaves no overlap.
    pub(super) fn spellings(&self, zeros: &Zeros) -> Result<Vec<Key>> {
        let users = with(self.users.clone(), |user| {
            let mut more = zeros.users.padded(user);
            if digits_of_uuid(user).is_some() {
                more.extend(both_cases(user));
            }
            more
        });
        let mut users = Vec::from_iter(users.iter().map(|user| Some(&user[..])));
        if users.is_empty() {
            users.push(None);
        }
        let texts = with(readings(&self.key), |key| [zeros.keys.padded(key), forms_of_uuid(key)].concat());
        let mut keys = Vec::new();
        for (user, text) in users.into_iter().flat_map(|user| texts.iter().map(move |it| (user, it))) {
            match Key::new(&self.host, user, text) {
                Ok(key) => keys.push(key),
                Err(_) if *text != self.key => {}
                Err(KeyError::TooShort) => bail!(
                    "its key {} is under {} bytes, as only a user's can be; export `user` with it, or leave it out",
                    escaped(text),
                    Key::MIN_BYTES
                ),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(keys)
    }
}

impl Zeros {
    /// Returns whether the row has a number, whose spellings are known only once the whole file has been read.
    pub(super) fn observe(&mut self, paid: &Paid) -> bool {
        let mut has_a_number = self.keys.observe(&paid.key);
        for user in &paid.users {
            has_a_number |= self.users.observe(user);
        }
        has_a_number
    }
}

impl Widths {
    fn observe(&mut self, text: &[u8]) -> bool {
        if !is_a_number(text) {
            return false;
        }
        self.seen.insert(text.len());
        self.keeps_zeros |= matches!(text, [b'0', _, ..]);
        true
    }

    fn padded(&self, text: &[u8]) -> Vec<Vec<u8>> {
        if self.keeps_zeros || !is_a_number(text) {
            return Vec::new();
        }
        let pad = |width: &usize| [&vec![b'0'; width - text.len()], text].concat();
        self.seen.range(text.len() + 1..).map(pad).collect()
    }
}

/// The spellings, and what `more` makes of each.
fn with(mut spellings: Vec<Vec<u8>>, more: impl Fn(&[u8]) -> Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    spellings.extend(Vec::from_iter(spellings.iter().flat_map(|text| more(text))));
    spellings.sort_unstable();
    spellings.dedup();
    spellings
}

fn is_a_number(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

fn both_cases(text: &[u8]) -> [Vec<u8>; 2] {
    [text.to_ascii_lowercase(), text.to_ascii_uppercase()]
}

fn forms_of_uuid(text: &[u8]) -> Vec<Vec<u8>> {
    let Some(digits) = digits_of_uuid(text) else { return Vec::new() };
    let dashed = [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join(&b'-');
    let braced = [b"{", &dashed[..], b"}"].concat();
    [digits, dashed, braced].iter().flat_map(|form| both_cases(form)).collect()
}

fn digits_of_uuid(text: &[u8]) -> Option<Vec<u8>> {
    let bare = text.strip_prefix(b"{").and_then(|rest| rest.strip_suffix(b"}")).unwrap_or(text);
    let digits = Vec::from_iter(bare.iter().copied().filter(|&byte| byte != b'-'));
    (digits.len() == 32 && digits.iter().all(u8::is_ascii_hexdigit)).then_some(digits)
}

//! Where format 1 may have left a key's rows, and which of those bar it. Edges and operators both go by this.

use std::ops::RangeInclusive;

use super::records::{Kin, OldClaim, OldResult};
use crate::Error;
use crate::charter::{OldRows, Scope};
use crate::hash::hash;
use crate::key::{Key, KeyId};
use crate::store::{Row, Table};

pub(crate) struct Places {
    /// With its user, whatever its host's scope.
    pub(super) key: Key,
    pub(super) scope: Scope,
    /// The bare key, and then the others under which 0.1.0, which took a key as it came, may have put it.
    spellings: Vec<Key>,
    /// Whether each user's old address can be worked out. 0.1.0 and 0.2.0 rounded numeric IDs, and put the note of a
    /// redirect under a hash of its request, so where they ran the operator's word is not enough.
    knows_users: bool,
}

impl Places {
    /// The tables that hold old rows, in the order in which those move.
    pub(crate) const TABLES: [Table; 3] = [Table::Unsettled, Table::Old, Table::Kept];

    /// `was_per_user` is the operator's word that the host's old rows are all under its present claim.
    pub(crate) fn new(key: &Key, scope: Scope, old: Option<OldRows>, was_per_user: bool) -> Self {
        Self {
            key: key.clone(),
            scope,
            spellings: spellings(old, key.text()).iter().map(|text| key.spelt(text)).collect(),
            knows_users: was_per_user && !old.is_some_and(|old| old.has_spellings),
        }
    }

    /// Every row of `table` that [bars](Self::bars) the key is in one of these, so each must be read to its end.
    pub(crate) fn ranges(&self, table: Table) -> Vec<RangeInclusive<KeyId>> {
        let texts = self.spellings.iter().map(|key| with_notes(key.text()));
        match table {
            Table::Kept if self.knows_users => self.exact_ranges(table),
            // Among many users' rows, the key's own may come late.
            Table::Unsettled | Table::Old if self.key.user().is_some() => {
                self.exact_ranges(table).into_iter().chain(texts).collect()
            }
            _ => texts.collect(),
        }
    }

    /// The same, if all of the text's other rows are known to be strangers'.
    pub(super) fn exact_ranges(&self, table: Table) -> Vec<RangeInclusive<KeyId>> {
        match table {
            Table::Kept => self.kept().map(|id| id..=id).collect(),
            _ => self.spellings.iter().flat_map(with_note).map(|id| id..=id).collect(),
        }
    }

    /// Whether a row in the [ranges](Self::ranges) keeps the key from running.
    ///
    /// An address alone shows no user, so it bars its text. Where users' addresses are known, a user's payment bars
    /// only that user, and one with no user bars them all.
    pub(crate) fn bars(&self, id: KeyId, row: &Row) -> Result<bool, Error> {
        let lock = match row {
            _ if !super::is_old(row) => return Ok(false),
            Row::Kept(_) => return Ok(!self.knows_users || self.kept().any(|kept| kept == id)),
            Row::Claim(row) => OldClaim::read(&row.record)?.lock,
            Row::Settled(row) => OldResult::read(&row.record)?.lock,
        };
        Ok(!matches!(lock.kin(&self.key, self.scope), Kin::Stranger))
    }

    /// The addresses of the key under exactly its host and user, before and after they expire.
    pub(crate) fn own(&self) -> impl Iterator<Item = KeyId> {
        self.spellings.iter().flat_map(with_note).flat_map(|id| [id, id.of_old_user()])
    }

    /// Whether the row at `id` is the note of a redirect.
    pub(super) fn is_note(&self, id: KeyId) -> bool {
        !self.spellings.iter().any(|key| KeyId::in_any_scope(key.text()).contains(&id))
    }

    fn kept(&self) -> impl Iterator<Item = KeyId> {
        self.own().chain(self.spellings.iter().flat_map(|key| with_note(&key.without_user())))
    }
}

/// The bare text, and then the others that 0.1.0 may have used.
pub(crate) fn spellings(old: Option<OldRows>, text: &[u8]) -> Vec<Vec<u8>> {
    let bare = Key::bare_text(text);
    if !old.is_some_and(|old| old.has_spellings) {
        return vec![bare];
    }
    let mut quoted = vec![b'"'];
    for &byte in &bare {
        if b"\"\\".contains(&byte) {
            quoted.push(b'\\');
        }
        quoted.push(byte);
    }
    quoted.push(b'"');
    let mut spellings = vec![bare, quoted];
    if !spellings.iter().any(|spelling| spelling == text) {
        spellings.push(text.into());
    }
    spellings
}

/// The key's address, and where it was noted that some request under it was redirected.
fn with_note(key: &Key) -> [KeyId; 2] {
    [key.id(), note_of(key.id())]
}

/// The addresses of a text's records, and of the notes that said where a request with it was redirected. Those differ
/// in the last bit of the first half.
fn with_notes(text: &[u8]) -> RangeInclusive<KeyId> {
    let (mut first, mut last) = KeyId::in_any_scope(text).into_inner();
    first.0[7] &= !1;
    last.0[7] |= 1;
    first..=last
}

/// Where it was noted that some request under the key at `id` was redirected.
pub(super) fn note_of(mut id: KeyId) -> KeyId {
    let scoped = hash("redirect", [&id.0[..]]);
    id.0[7] ^= 1;
    id.0[8..].copy_from_slice(&scoped[..8]);
    id
}

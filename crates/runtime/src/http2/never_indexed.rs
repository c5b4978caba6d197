//! Carries the never-index bit (RFC 7541 section 6.2.3) through h2, which reads it and does not report it.
//!
//! The names that had it travel in one more field, the last of their section.

use std::collections::{BTreeMap, BTreeSet};

use http::header::Entry;
use http::{Extensions, HeaderMap, HeaderName};
use larkwire_h3::Sensitivity;

use crate::message::{HeaderList, NoIndexing};

pub(super) const FIELD: &str = "larkwire-never-indexed";

/// The names in one section. A pseudo-header has no value to mark.
#[derive(Default)]
pub(super) struct Names(BTreeSet<Vec<u8>>);

impl Names {
    pub(super) fn add(&mut self, name: &[u8]) {
        if !name.starts_with(b":") {
            self.0.insert(name.to_vec());
        }
    }

    /// The value of [`FIELD`], if the section needs one.
    pub(super) fn into_value(self) -> Option<Vec<u8>> {
        (!self.0.is_empty()).then(|| Vec::from_iter(self.0).join(&b','))
    }
}

/// Marks as sensitive those fields of a head that came with the never-index bit, on a connection under
/// [`check_http2_sections`](super::check_http2_sections).
pub fn mark_never_indexed(fields: &mut HeaderMap) {
    let Some(names) = fields.remove(FIELD) else { return };
    for name in names.as_bytes().split(|&byte| byte == b',').flat_map(HeaderName::from_lowercase) {
        if let Ok(Entry::Occupied(mut entry)) = fields.try_entry(name) {
            entry.iter_mut().for_each(|value| value.set_sensitive(true));
        }
    }
}

/// Marks the fields that must stay out of HPACK's table, in a section that is about to be sent. h2 indexes nearly all
/// others, but never a path. `extensions` are those of its message.
pub fn keep_out_of_table(fields: &mut HeaderMap, extensions: &Extensions) {
    let least =
        if extensions.get::<NoIndexing>().is_some() { Sensitivity::NeverIndex } else { Sensitivity::Normal };
    let listed = extensions.get::<HeaderList>().map_or(&[][..], |list| &list.0);
    let mut marks = BTreeMap::new();
    for field in listed.iter().filter(|field| field.sensitivity > least) {
        let mark = marks.entry(&field.name[..]).or_insert(least);
        *mark = field.sensitivity.max(*mark);
    }
    for (name, value) in fields {
        let name: &[u8] = name.as_ref();
        if !marks.get(name).unwrap_or(&least).may_index(name, value.as_bytes()) {
            value.set_sensitive(true);
        }
    }
}

//! The methods that a query asks a backend to run in place of its request's own.

use std::borrow::Cow;

/// The values of `_method`, in each spelling that some framework reads as that.
pub fn methods_in_query(query: &str) -> impl Iterator<Item = Cow<'_, str>> {
    // Some parsers split at a semicolon too.
    let parameters = query.split(';').flat_map(|piece| form_urlencoded::parse(piece.as_bytes()));
    parameters.filter(|(name, _)| may_name_method(name)).map(|(_, method)| method)
}

/// PHP skips the spaces before a name, ends it at a NUL or an index, and reads a dot as an underscore.
fn may_name_method(parameter: &str) -> bool {
    matches!(parameter.trim_start_matches(' ').split(['\0', '[']).next(), Some("_method" | ".method"))
}

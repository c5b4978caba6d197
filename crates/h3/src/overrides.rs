//! How a request asks a backend to run another method in place of its own.

use std::borrow::Cow;

/// Whether a backend may run a request as the method that the field with this `name`, in lower case, gives.
///
/// CGI and its heirs read any sign in a name as a hyphen.
pub fn overrides_method(name: &[u8]) -> bool {
    if !name.ends_with(b"method") && !name.ends_with(b"override") {
        return false;
    }
    let mut words = name.rsplit(|byte| !byte.is_ascii_alphanumeric());
    matches!(
        (words.next(), words.next()),
        (Some(b"override"), Some(b"method")) | (Some(b"method"), Some(b"http" | b"override"))
    )
}

/// The values of `_method`, in each spelling that some framework reads as that.
pub fn methods_in_query(query: &str) -> impl Iterator<Item = Cow<'_, str>> {
    // Some parsers split at a semicolon too. A fragment ends the query for some, and not for others.
    let parameters = query.split([';', '#']).flat_map(|piece| form_urlencoded::parse(piece.as_bytes()));
    parameters.filter(|(name, _)| may_name_method(name)).map(|(_, method)| method)
}

/// PHP skips the spaces before a name, ends it at a NUL or an index, and reads a dot as an underscore.
fn may_name_method(parameter: &str) -> bool {
    matches!(parameter.trim_start_matches(' ').split(['\0', '[']).next(), Some("_method" | ".method"))
}

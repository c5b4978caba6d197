//! Reads a head that is an ordered list of fields, with names in lower case.

use larkwire_h3::Field;
use larkwire_server::ResponseHead;

use crate::headers;

pub(crate) trait Fields {
    fn lines(&self) -> impl Iterator<Item = &Field>;

    /// The value of each field of this name.
    fn values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.lines().filter(move |field| field.name == name).map(|field| &field.value[..])
    }

    fn first_value(&self, name: &str) -> Option<&[u8]> {
        self.values(name).next()
    }

    fn has(&self, name: &str) -> bool {
        self.first_value(name).is_some()
    }

    /// The value of a field that appears exactly once.
    fn only(&self, name: &str) -> Option<&[u8]> {
        let mut values = self.values(name);
        let first = values.next();
        if values.next().is_none() { first } else { None }
    }

    /// The items of a comma-separated field, over all of its lines.
    fn list(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        headers::items(self.values(name))
    }

    /// The length that it declares for the body, if that is one plain number, however often it is repeated.
    fn content_length(&self) -> Option<u64> {
        headers::one_number(self.list("content-length"))
    }
}

impl Fields for [Field] {
    fn lines(&self) -> impl Iterator<Item = &Field> {
        self.iter()
    }
}

impl Fields for ResponseHead {
    fn lines(&self) -> impl Iterator<Item = &Field> {
        self.fields()
    }
}

/// Puts `news` in the place of the fields that have their names, or else at the end.
pub(crate) fn update(fields: &mut Vec<Field>, news: &[Field]) {
    for (at, new) in news.iter().enumerate() {
        let is_named = |field: &Field| field.name == new.name;
        if news[..at].iter().any(is_named) {
            continue;
        }
        let place = fields.iter().position(is_named).unwrap_or(fields.len());
        fields.retain(|field| !is_named(field));
        fields.splice(place..place, news[at..].iter().filter(|field| is_named(field)).cloned());
    }
}

/// The content codings of a response's body, such as gzip.
pub(crate) fn codings(fields: &(impl Fields + ?Sized)) -> impl Iterator<Item = &[u8]> {
    fields
        .list("content-encoding")
        .filter(|coding| !coding.is_empty() && !coding.eq_ignore_ascii_case(b"identity"))
}

pub(crate) fn is_coded(fields: &(impl Fields + ?Sized)) -> bool {
    codings(fields).next().is_some()
}

/// The time in a field that holds one date.
pub(crate) fn date(value: &[u8]) -> Option<std::time::SystemTime> {
    httpdate::parse_http_date(str::from_utf8(value).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_take_the_place_of_all_fields_of_their_names() {
        let list =
            |text: &'static str| Vec::from_iter(text.split(' ').map(|it| Field::new(&it[..1], &it[1..])));
        let mut fields = list("a1 b1 c1 b2");
        update(&mut fields, &list("d1 b3 a2 b4"));
        assert_eq!(fields, list("a2 b3 b4 c1 d1"));
    }
}

//! Gives a header its value for one request.
//!
//! A variable is filled in once, from text that has passed the checks of a header's value or of a URL. So a client's
//! text can end no field, and is never read as a variable itself.

use std::net::IpAddr;

use bytes::Bytes;
use http::Uri;
use larkwire_h3::Field;

use crate::config::{Editable, Piece, Template, Values, Variable, host_name};
use crate::fields::Fields;
use crate::head::{Head, spell_address};

/// What variables are filled in from.
pub(super) struct Facts<'a> {
    /// As the client sent it.
    pub(super) uri: &'a Uri,
    pub(super) fields: &'a [Field],
    pub(super) client: Option<IpAddr>,
    pub(super) prefix_bytes: usize,
}

/// A header of the operator's.
pub(super) struct Line {
    pub(super) name: Bytes,
    pub(super) value: Value,
}

pub(super) enum Value {
    Constant(Bytes),
    Variable(Vec<Piece>),
}

impl<'a> Facts<'a> {
    pub(super) fn of(head: &'a Head, prefix_bytes: usize) -> Self {
        Self {
            uri: &head.uri,
            fields: head.as_fields(),
            client: head.peer.map(|peer| peer.addr.ip()),
            prefix_bytes,
        }
    }

    /// `None` if the request lacks that header or parameter.
    fn write(&self, variable: &Variable, out: &mut Vec<u8>) -> Option<()> {
        let path = self.uri.path().as_bytes();
        let query = self.uri.query();
        match variable {
            Variable::ClientIp => out.extend_from_slice(&spell_address(self.client?.to_canonical())),
            Variable::Host => {
                out.extend(host_name(self.uri.authority()?).bytes().map(|it| it.to_ascii_lowercase()))
            }
            Variable::Port => {
                out.extend(itoa::Buffer::new().format(self.uri.port_u16().unwrap_or(443)).bytes())
            }
            Variable::Target => {
                [Variable::Path, Variable::Query].iter().try_for_each(|it| self.write(it, out))?
            }
            Variable::Path => out.extend_from_slice(path),
            Variable::Prefix => out.extend_from_slice(&path[..self.prefix_bytes]),
            Variable::Rest => out.extend_from_slice(&path[self.prefix_bytes..]),
            Variable::Query => out.extend(query.iter().flat_map(|query| b"?".iter().chain(query.as_bytes()))),
            Variable::Parameter(name) => {
                let value =
                    query?.split('&').find_map(|pair| pair.strip_prefix(name.as_str())?.strip_prefix('='));
                out.extend_from_slice(value?.as_bytes());
            }
            Variable::Header(name) => {
                let separator = if name == "cookie" { b"; " } else { b", " };
                let mut values = self.fields.values(name).map(<[u8]>::trim_ascii);
                out.extend_from_slice(values.next()?);
                out.extend(values.flat_map(|value| separator.iter().chain(value)));
            }
        }
        Some(())
    }
}

impl Line {
    pub(super) fn all(values: &Values) -> Vec<Self> {
        let line = |(name, template): &(Editable, Template)| Self {
            name: Bytes::copy_from_slice(name.as_str().as_bytes()),
            value: match &template.0[..] {
                [Piece::Text(text)] => Value::Constant(text.clone().into()),
                pieces => Value::Variable(pieces.into()),
            },
        };
        values.0.iter().map(line).collect()
    }

    /// Its value, if that depends on the request. It is empty if the request lacks something that it names.
    pub(super) fn fill(&self, facts: &Facts<'_>) -> Option<Bytes> {
        let Value::Variable(pieces) = &self.value else { return None };
        let mut text = Vec::with_capacity(48);
        for piece in pieces {
            match piece {
                Piece::Text(plain) => text.extend_from_slice(plain.as_bytes()),
                Piece::Variable(variable) if facts.write(variable, &mut text).is_some() => {}
                Piece::Variable(_) => return Some(Bytes::new()),
            }
        }
        let text = Bytes::from(text);
        let text = text.slice_ref(text.trim_ascii());
        let names_a_host = matches!(&pieces[0], Piece::Text(start) if start.starts_with("//"));
        Some(if self.name == "location" && !names_a_host { stay_on_host(text) } else { text })
    }

    /// Its field, where `filled` gives what [`Self::fill`] did. Variables that come to nothing give none.
    pub(super) fn field(&self, filled: impl FnOnce() -> Option<Bytes>) -> Option<Field> {
        let value = match &self.value {
            Value::Constant(value) => value.clone(),
            Value::Variable(_) => filled().filter(|value| !value.is_empty())?,
        };
        Some(Field::new(self.name.clone(), value))
    }
}

/// A browser takes what follows two slashes, of either kind, for a host, and skips any tab between them.
pub(super) fn stay_on_host(location: Bytes) -> Bytes {
    match location.iter().take_while(|byte| b"/\\\t".contains(byte)).count() {
        0 | 1 => location,
        slashes => [b"/", &location[slashes..]].concat().into(),
    }
}

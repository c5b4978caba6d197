//! The settings that name headers and give them values.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::config::template::{self, Piece, Variable};
use crate::config::values::Header;
use crate::headers::may_be_read_as;

/// What frames a message, manages its connection, or carries a promise of the edge's.
const PROTECTED: [&str; 16] = [
    "alt-svc",
    "connection",
    "content-length",
    "content-range",
    "early-data",
    "expect",
    "grpc-status",
    "idempotency-key",
    "keep-alive",
    "proxy-authenticate",
    "proxy-authorization",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// The name of a header that a step may change, in lower case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Editable(String);

/// A value, which is one piece of text unless it has variables.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Template(pub(crate) Vec<Piece>);

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "BTreeMap<String, Template>")]
pub(crate) struct Values(pub(crate) Vec<(Editable, Template)>);

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct HeaderEdits {
    pub(crate) remove: Vec<Editable>,
    pub(crate) set: Values,
    /// Only for a response whose status is under 400.
    pub(crate) set_on_success: Values,
    /// Beside any of the same name.
    pub(crate) add: Values,
    /// Unless the message has that name.
    pub(crate) default: Values,
}

impl HeaderEdits {
    /// Those of the headers that it may take out.
    pub(crate) fn replaced(&self) -> impl Iterator<Item = &Editable> {
        self.remove.iter().chain(self.set.names()).chain(self.set_on_success.names())
    }

    /// The headers of the request that its values refer to.
    pub(super) fn quoted(&self) -> impl Iterator<Item = &str> {
        let values = [&self.set, &self.set_on_success, &self.add, &self.default];
        let pieces = values.into_iter().flat_map(|values| &values.0).flat_map(|(_, value)| &value.0);
        pieces.filter_map(|piece| match piece {
            Piece::Variable(Variable::Header(name)) => Some(name.as_str()),
            Piece::Variable(_) | Piece::Text(_) => None,
        })
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &Editable> {
        self.replaced().chain(self.add.names()).chain(self.default.names())
    }
}

impl Values {
    pub(crate) fn names(&self) -> impl Iterator<Item = &Editable> {
        self.0.iter().map(|(name, _)| name)
    }
}

impl Editable {
    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Editable {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = Header::try_from(text)?;
        let name = name.as_str();
        let is_own =
            name.get(.."larkwire-".len()).is_some_and(|it| may_be_read_as(it.as_bytes(), "larkwire-"));
        if name == "host" {
            Err("no route may change `host`: give its pool a `host`".into())
        } else if is_own || PROTECTED.iter().any(|other| may_be_read_as(name.as_bytes(), other)) {
            Err(format!("`{name}` is the edge's own to handle, so no route may change it"))
        } else {
            Ok(Self(name.into()))
        }
    }
}

impl TryFrom<String> for Template {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        template::parse(&text).map(Self)
    }
}

impl TryFrom<BTreeMap<String, Template>> for Values {
    type Error = String;

    fn try_from(table: BTreeMap<String, Template>) -> Result<Self, String> {
        let mut values = Self::default();
        for (name, value) in table {
            let name = Editable::try_from(name)?;
            if values.names().any(|other| *other == name) {
                return Err(format!("`{}` is named twice, since case does not count", name.0));
            }
            values.0.push((name, value));
        }
        Ok(values)
    }
}

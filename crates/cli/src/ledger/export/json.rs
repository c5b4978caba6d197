//! Rows as JSON objects, one after another or in arrays. Values stay as they are written, so no number is rounded.

use std::fmt;
use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{Field, Row, column};

pub(super) fn read(input: impl Read, take: &mut impl FnMut(&Row<'_>) -> Result<()>) -> Result<()> {
    let mut rows = 0;
    for value in serde_json::Deserializer::from_reader(input).into_iter::<Box<RawValue>>() {
        let value = value?;
        let objects =
            if value.get().starts_with('[') { serde_json::from_str(value.get())? } else { vec![&*value] };
        for object in objects {
            rows += 1;
            read_object(object.get(), take).with_context(|| format!("record {rows}"))?;
        }
    }
    Ok(())
}

fn read_object(source: &str, take: &mut impl FnMut(&Row<'_>) -> Result<()>) -> Result<()> {
    ensure!(source.starts_with('{'), "it is not an object");
    let members = serde_json::Deserializer::from_str(source).deserialize_map(Members)?;
    let fields = members.iter().map(|member| {
        let text = member.string.as_ref().map(|string| Field::Text(string.as_bytes()));
        (&*member.name, text.unwrap_or(Field::Json(member.source)))
    });
    take(&Row { fields: fields.collect(), is_exact: true })
}

struct Member<'a> {
    name: String,
    source: &'a str,
    string: Option<String>,
}

/// Unlike a map, this keeps both members of one name, as a join of two tables gives them.
struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Vec<Member<'a>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut members = Vec::new();
        while let Some((name, value)) = map.next_entry::<String, &RawValue>()? {
            let source = value.get();
            let string = source.starts_with('"').then(|| serde_json::from_str(source)).transpose();
            let string = string.map_err(serde::de::Error::custom)?;
            members.push(Member { name: column(name.as_bytes()), source, string });
        }
        Ok(members)
    }
}

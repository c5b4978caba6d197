//! `request_headers`.

use larkwire_h3::Field;

use super::is_among;
use super::values::{Facts, Line};
use crate::config::{Editable, HeaderEdits};
use crate::fields::Fields;
use crate::head::Head;

pub(super) struct RequestEdits {
    /// What the client sent under these names does not reach a backend, in any spelling.
    replaced: Vec<Editable>,
    /// Those that are set or added.
    always: Vec<Line>,
    defaults: Vec<Line>,
}

impl RequestEdits {
    pub(super) fn new(settings: &HeaderEdits) -> Self {
        Self {
            replaced: settings.replaced().cloned().collect(),
            always: [&settings.set, &settings.add].into_iter().flat_map(Line::all).collect(),
            defaults: Line::all(&settings.default),
        }
    }

    fn replaces(&self, name: &[u8]) -> bool {
        is_among(name, &self.replaced)
    }

    /// Variables see the head as it was, so a header can be moved to another name.
    pub(super) fn apply(&self, head: &mut Head, prefix_bytes: usize) {
        let facts = Facts::of(head, prefix_bytes);
        let fields = self.lines(facts.fields).filter_map(|line| line.field(|| line.fill(&facts))).collect();
        self.edit(head, fields);
    }

    /// For a request that has no client, and so no values for variables.
    pub(super) fn apply_constants(&self, head: &mut Head) {
        let fields = self.lines(head.as_fields()).filter_map(|line| line.field(|| None));
        // The edge's question has the type that its body needs.
        let fields = Vec::from_iter(fields.filter(|field| field.name != "content-type"));
        head.remove(|name| fields.iter().any(|field| field.name == name));
        fields.into_iter().for_each(|field| head.push(field));
    }

    fn lines<'a>(&'a self, fields: &'a [Field]) -> impl Iterator<Item = &'a Line> {
        let is_missing =
            |line: &&Line| self.replaces(&line.name) || !fields.lines().any(|field| field.name == line.name);
        self.always.iter().chain(self.defaults.iter().filter(is_missing))
    }

    fn edit(&self, head: &mut Head, fields: Vec<Field>) {
        if !self.replaced.is_empty() {
            head.remove(|name| self.replaces(name));
        }
        fields.into_iter().for_each(|field| head.push(field));
    }
}

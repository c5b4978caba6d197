//! `response_headers`.

use bytes::Bytes;
use larkwire_server::ResponseHead;

use super::Maker;
use super::values::{Facts, Line};
use crate::config::HeaderEdits;

pub(super) struct ResponseEdits {
    removed: Vec<Bytes>,
    lines: Vec<(Mode, Line)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Set,
    SetOnSuccess,
    Add,
    Default,
}

impl ResponseEdits {
    pub(super) fn new(settings: &HeaderEdits) -> Self {
        let lists = [
            (Mode::Set, &settings.set),
            (Mode::SetOnSuccess, &settings.set_on_success),
            (Mode::Add, &settings.add),
            (Mode::Default, &settings.default),
        ];
        let lines =
            lists.into_iter().flat_map(|(mode, list)| Line::all(list).into_iter().map(move |it| (mode, it)));
        Self {
            removed: settings.remove.iter().map(|name| name.as_str().to_owned().into()).collect(),
            lines: lines.collect(),
        }
    }

    /// Those that depend on the request, for [`Self::apply`].
    pub(super) fn values(&self, facts: &Facts<'_>) -> Vec<Bytes> {
        self.lines.iter().filter_map(|(_, line)| line.fill(facts)).collect()
    }

    pub(super) fn apply(&self, head: &mut ResponseHead, values: Vec<Bytes>, maker: Maker) {
        if maker != Maker::Refusal {
            remove(head, |name| self.removed.iter().any(|removed| removed == name));
        }
        let mut values = values.into_iter();
        for (mode, line) in &self.lines {
            let field = line.field(|| values.next());
            if *mode == Mode::SetOnSuccess && head.status().as_u16() >= 400 {
                continue;
            }
            let may_be_there = *mode != Mode::Add || maker == Maker::Refusal;
            if may_be_there && head.fields().any(|field| field.name == line.name) {
                if *mode == Mode::Default || maker == Maker::Refusal {
                    continue;
                }
                head.edit().retain(|field| field.name != line.name);
            }
            field.into_iter().for_each(|field| head.push(field));
        }
    }
}

/// A stored response's head is copied only if it has something to lose.
pub(super) fn remove(head: &mut ResponseHead, is_unwanted: impl Fn(&[u8]) -> bool) {
    if head.fields().any(|field| is_unwanted(&field.name)) {
        head.edit().retain(|field| !is_unwanted(&field.name));
    }
}

//! Inserts a field the second time it is seen, and copies entries that near eviction.

use std::collections::VecDeque;

use super::{Draft, Policy, Source, StaticIndex};
use crate::Field;

#[derive(Debug, Default)]
pub(crate) struct SecondSight {
    previous: VecDeque<Field>,
}

impl Policy for SecondSight {
    fn plan(&mut self, fields: &[Field], draft: &mut Draft<'_>, plan: &mut [Option<Source>]) {
        for (field, source) in fields.iter().zip(plan) {
            if StaticIndex::closest(&field.name, &field.value)
                .is_some_and(|index| index.value() == field.value)
            {
                continue;
            }
            let found = draft
                .entries()
                .rev()
                .find(|(_, entry)| entry.name == field.name && entry.value == field.value);
            let index = match found.map(|(index, _)| index) {
                Some(index) => {
                    let older = draft.entries().take_while(|&(other, _)| other < index);
                    let life = draft.free_bytes() + older.map(|(_, entry)| entry.size()).sum::<usize>();
                    if life < draft.capacity() / 4 { draft.duplicate(index).ok() } else { Some(index) }
                }
                None if self.previous.contains(field) => draft.insert(field).ok(),
                None => {
                    self.previous.truncate(63);
                    self.previous.push_front(field.clone());
                    None
                }
            };
            *source = index.map(Source::Dynamic);
        }
    }
}

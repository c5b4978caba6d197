//! A header list that is being decoded.

use std::cell::Cell;

use bytes::Bytes;

use crate::field::ENTRY_OVERHEAD;
use crate::{Error, Field, Sensitivity};

/// Gathers fields up to a limit. Their spelled-out names and values end up in one allocation of exactly
/// their size, so a list holds no more than it counts for.
pub(crate) struct List {
    fields: Vec<Field>,
    text: Vec<u8>,
    parts: Vec<Part>,
    room: usize,
}

/// A name or a value.
pub(crate) enum Text {
    Shared(Bytes),
    /// The next this many bytes of [`List::text`].
    Spelled(usize),
}

/// Where a part of [`List::text`] belongs, and its length.
type Part = (Place, usize);

enum Place {
    Name(usize),
    Value(usize),
}

/// The most of each buffer that is kept for the next list.
const KEPT_BYTES: usize = 4096;

thread_local! {
    /// The last list's `text` and `parts`, which are still in the cache.
    static SPARE: Cell<(Vec<u8>, Vec<Part>)> = const { Cell::new((Vec::new(), Vec::new())) };
}

impl List {
    /// A list whose size may reach `room`.
    pub(crate) fn new(room: usize) -> Self {
        let (text, parts) = SPARE.take();
        Self { fields: Vec::new(), text, parts, room }
    }

    pub(crate) fn reserve(&mut self, fields: usize) {
        self.fields.reserve_exact(fields);
        self.parts.reserve_exact(2 * fields);
    }

    /// What is left of the limit on the list's size.
    pub(crate) fn room(&self) -> usize {
        self.room
    }

    /// Where names and values are spelled out, in the order in which they are then pushed.
    pub(crate) fn text(&mut self) -> &mut Vec<u8> {
        &mut self.text
    }

    #[inline]
    pub(crate) fn copy(&mut self, text: &[u8]) -> Text {
        self.text.extend_from_slice(text);
        Text::Spelled(text.len())
    }

    #[inline]
    pub(crate) fn push(&mut self, name: Text, value: Text, never_index: bool) -> Result<(), Error> {
        let size = name.len() + value.len() + ENTRY_OVERHEAD;
        self.room = self.room.checked_sub(size).ok_or(Error::SectionTooLarge)?;
        let at = self.fields.len();
        let (name, value) = (self.place(name, Place::Name(at)), self.place(value, Place::Value(at)));
        let sensitivity = if never_index { Sensitivity::NeverIndex } else { Sensitivity::Normal };
        self.fields.push(Field { name, value, sensitivity });
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Vec<Field> {
        let mut text = Bytes::copy_from_slice(&self.text);
        for (place, len) in self.parts.drain(..) {
            match place {
                Place::Name(at) => self.fields[at].name = text.split_to(len),
                Place::Value(at) => self.fields[at].value = text.split_to(len),
            }
        }
        self.text.clear();
        self.text.shrink_to(KEPT_BYTES);
        self.parts.shrink_to(KEPT_BYTES / size_of::<Part>());
        SPARE.set((self.text, self.parts));
        self.fields
    }

    #[inline]
    fn place(&mut self, text: Text, place: Place) -> Bytes {
        match text {
            Text::Shared(bytes) => bytes,
            Text::Spelled(len) => {
                self.parts.push((place, len));
                Bytes::new()
            }
        }
    }
}

impl Text {
    #[inline]
    pub(crate) fn fixed(text: &'static [u8]) -> Self {
        Self::Shared(Bytes::from_static(text))
    }

    #[inline]
    fn len(&self) -> usize {
        match self {
            Self::Shared(bytes) => bytes.len(),
            Self::Spelled(len) => *len,
        }
    }
}

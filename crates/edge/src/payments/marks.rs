//! The fields `larkwire-result` and `larkwire-void` of a backend's response.

use http::{HeaderMap, HeaderValue};
use larkwire_ledger::{AttemptId, Author, Ending, Word};
use larkwire_runtime::semantics;

use crate::headers::{RESULT, VOID};

/// What a backend has said of an attempt in a head or in trailers.
#[derive(Default)]
pub(super) struct Marks {
    result: Option<HeaderValue>,
    void: Option<HeaderValue>,
}

impl Marks {
    /// Takes them out, since they are not for clients.
    pub(super) fn take(fields: &mut HeaderMap) -> Self {
        let marks = Self { result: fields.get(RESULT).cloned(), void: fields.get(VOID).cloned() };
        if marks.result.is_some() || marks.void.is_some() {
            semantics::remove_in_order(fields, |name| name == RESULT || name == VOID);
        }
        marks
    }

    pub(super) fn or(self, other: Self) -> Self {
        Self { result: self.result.or(other.result), void: self.void.or(other.void) }
    }

    pub(super) fn author(&self, attempt: AttemptId) -> Option<Author> {
        attempt.author(self.result.as_ref().map(HeaderValue::as_bytes))
    }

    /// A proxy or a failed handler could add a void to an error, so only a success has one.
    pub(super) fn judge(&self, attempt: AttemptId, ending: Ending) -> Word {
        let void = if ending.is_error() { None } else { self.void.as_ref() };
        attempt.judge(larkwire_ledger::Marks {
            result: self.result.as_ref().map(HeaderValue::as_bytes),
            void: void.map(HeaderValue::as_bytes),
        })
    }
}

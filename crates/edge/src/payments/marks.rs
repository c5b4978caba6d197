//! The fields `larkwire-result` and `larkwire-void` of a backend's response.

use http::{HeaderMap, HeaderValue};
use larkwire_ledger::{AttemptId, Author, Ending, Mark, Word};
use larkwire_runtime::semantics;

use crate::headers::{RESULT, VOID};

/// What a backend has said of an attempt in a head or in trailers.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks(larkwire_ledger::Marks);

impl Marks {
    /// Takes them out, since they are not for clients.
    pub(super) fn take(fields: &mut HeaderMap) -> Self {
        let [result, void] =
            [RESULT, VOID].map(|name| Mark::parse(fields.get_all(name).iter().map(HeaderValue::as_bytes)));
        if fields.contains_key(RESULT) || fields.contains_key(VOID) {
            semantics::remove_in_order(fields, |name| name == RESULT || name == VOID);
        }
        Self(larkwire_ledger::Marks { result, void })
    }

    pub(super) fn and(self, Self(other): Self) -> Self {
        Self(larkwire_ledger::Marks {
            result: self.0.result.and(other.result),
            void: self.0.void.and(other.void),
        })
    }

    pub(super) fn author(self, attempt: AttemptId) -> Option<Author> {
        attempt.author(self.0.result)
    }

    /// A proxy or a failed handler could add a void to an error, so only a success has one.
    pub(super) fn judge(mut self, attempt: AttemptId, ending: Ending) -> Word {
        if ending.is_error() {
            self.0.void = Mark::Absent;
        }
        attempt.judge(self.0)
    }
}

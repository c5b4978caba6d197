//! What an edge asks a gatherer to commit.

use serde::{Deserialize, Serialize};

use crate::store::{Header, Op};

/// What an edge sends.
#[derive(Serialize, Deserialize)]
pub(in crate::store::postgres) struct Batch {
    pub(in crate::store::postgres) header: Header,
    pub(in crate::store::postgres) ops: Vec<Op>,
}

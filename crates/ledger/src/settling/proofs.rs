//! Notes that a handler keeps its rows: it has named an attempt in a result.
//!
//! A note is a permission, so losing one is safe. It lies among the results of every shard, and expires as they do. Its
//! address hashes the ledger's identity, so a loss of commits, which may take a bar along, cancels it.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Inquiry, era};
use crate::driver::{Driver, IfLate};
use crate::hash::short_hash;
use crate::key::KeyId;
use crate::record::{self, Forward, Record};
use crate::store::{KeyOp, Op, Page, Row, Settled, Table};
use crate::{AttemptId, Error, PaymentId, random};

/// How often a process notes a subject within the retention.
const RENEWALS: u32 = 4;
/// How many of a subject's notes are read to choose among.
const NOTES_READ: usize = 32;

/// An attempt that has a result at its backend.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) payment: PaymentId,
    pub(super) attempt: AttemptId,
}

impl Record for Note {}

/// What a note is filed under.
#[derive(Clone, Copy)]
pub(super) struct Subject(u64);

impl Inquiry {
    /// Notes that the backend has named this attempt in a result. The notes commit before any later work.
    pub fn prove(&self) {
        let Ok(layout) = self.ledger.shards.layout() else { return };
        let note = Note { payment: self.question.payment(), attempt: self.question.attempt() };
        let handler = self.forward.as_ref().map(Subject::handler);
        let subjects = Vec::from_iter(Subject::service(self).into_iter().chain(handler));
        let now = Instant::now();
        for (shard, driver) in self.ledger.shards.drivers.iter().enumerate() {
            let Some(view) = layout.view(shard) else { continue };
            let life = Duration::from_millis(view.retention.cast_unsigned()) / RENEWALS;
            for subject in &subjects {
                let prefix = subject.prefix(era(layout.charter(), shard, &view));
                if driver.reach().is_some()
                    && self.ledger.proofs.lock().of(&self.route).take_due(prefix, shard, now, life)
                {
                    // Each note has an address of its own, since PostgreSQL fails a batch that races another to one row.
                    let row = Settled { record: record::write(&note), at: 0, is_kept: false, is_old: false };
                    driver.send(Op::Key(address(prefix, random::number()), KeyOp::Put(row)));
                }
            }
        }
    }
}

impl Subject {
    pub(super) fn handler(forward: &Forward) -> Self {
        Self(forward.handler)
    }

    /// The claim's route and host, from the narrowest: at the backends that it went to, if it names them, and at any.
    pub(super) fn service(inquiry: &Inquiry) -> Vec<Self> {
        let [route, host] = [&inquiry.route, inquiry.question.key().host()].map(str::as_bytes);
        let at = |backends: &[u8]| Self(short_hash("service", [route, host, backends]));
        let own = inquiry.forward.map(|forward| at(&forward.deployment.0.to_be_bytes()));
        own.into_iter().chain([at(&[])]).collect()
    }

    fn prefix(self, era: i64) -> u64 {
        short_hash("proof", [&era.to_be_bytes()[..], &self.0.to_be_bytes()])
    }

    fn addresses(self, era: i64) -> RangeInclusive<KeyId> {
        let prefix = self.prefix(era);
        address(prefix, 0)..=address(prefix, u64::MAX)
    }

    /// One of its notes from shortly before `time`, or else from shortly after. A route may have moved to another service
    /// since.
    pub(super) async fn read(self, driver: &Driver, era: i64, time: i64) -> Result<Option<Note>, Error> {
        let page = Page { rows: NOTES_READ, ..Page::new(Table::Results, self.addresses(era)) };
        let rows = driver.submit(Op::Read(page), IfLate::Drop).await?.1.into_rows()?;
        let notes = rows.into_iter().filter_map(|(_, row)| match row {
            Row::Settled(row) => Some(row),
            Row::Claim(_) | Row::Kept(_) => None,
        });
        notes
            .min_by_key(|row| (row.at > time, row.at.abs_diff(time)))
            .map(|row| record::read(&row.record))
            .transpose()
    }
}

fn address(prefix: u64, rest: u64) -> KeyId {
    KeyId((u128::from(prefix) << 64 | u128::from(rest)).to_be_bytes())
}

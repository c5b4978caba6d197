//! Decides whether a backend's void frees a key.
//!
//! A void says only that a table has no row. That shows that the attempt did not run if its handler keeps rows, the table
//! is that handler's, and the row would not have been pruned yet. Each of the three needs evidence.

use futures_util::future::join_all;

use super::proofs::{Note, Subject};
use super::{Freed, Inquiry, barring, era};
use crate::clock::{self, View};
use crate::safeguard::Safeguard;
use crate::store::{KeyOp, Outcome};
use crate::{AttemptId, Author, Deployment, Error, Key, PaymentId, Word};

/// What a void comes to.
#[derive(Debug)]
pub enum Belief<'a> {
    /// It is believed.
    Void(Void<'a>),
    /// It came from other backends than the attempt went to, which may be another service's.
    IfShared(Sample<'a>),
    /// A success on its route has named no attempt.
    Barred,
    /// Nothing shows yet that the handler keeps rows, or which backends have them.
    Unproven,
    /// The attempt's row may have been pruned.
    TooLate,
}

/// The backend's word that an attempt will never run, once that is believed.
#[derive(Debug)]
#[must_use = "the claim stays until its key is freed"]
pub struct Void<'a>(&'a Inquiry);

/// A finished attempt of the service that a claim went to. Backends that give its result have that service's table.
#[derive(Debug)]
pub struct Sample<'a> {
    inquiry: &'a Inquiry,
    note: Note,
}

impl Inquiry {
    /// Judges the word of the backends of `deployment` that the attempt is void.
    pub async fn weigh_void(&self, deployment: Deployment) -> Result<Belief<'_>, Error> {
        let view = self.read_bars().await?;
        let era = era(self.ledger.shards.layout()?.charter(), self.shard, &view);
        let is_allowed = {
            let bars = self.ledger.bars.lock();
            if bars.is_barred(&self.route) && Safeguard::VoidBar.holds() {
                return Ok(Belief::Barred);
            }
            bars.is_allowed(&self.route, era) || !Safeguard::VoidProof.holds()
        };
        if self.has_outlived_its_row(&view) && Safeguard::TimelyVoid.holds() {
            return Ok(Belief::TooLate);
        }
        let claimed_at = match self.forward {
            Some(forward) => {
                let handler = Subject::handler(&forward);
                if !is_allowed && handler.read(self.driver(), era, forward.clock).await?.is_none() {
                    return Ok(Belief::Unproven);
                }
                if deployment == forward.deployment || !Safeguard::SameService.holds() {
                    return Ok(Belief::Void(Void(self)));
                }
                forward.clock
            }
            // It names no handler and no backends. An allowance stands in only for the handler's proof.
            None if is_allowed => view.clock.now - clock::millis(self.age()),
            None => return Ok(Belief::Unproven),
        };
        // An edge may die before its own backends have given a result.
        for subject in Subject::service(self) {
            if let Some(note) = subject.read(self.driver(), era, claimed_at).await? {
                return Ok(Belief::IfShared(Sample { inquiry: self, note }));
            }
        }
        Ok(Belief::Unproven)
    }

    /// Reads those of the claim's shard, and of any other in reach that this process has yet to read. The claim's may have
    /// been down when a bar was raised.
    async fn read_bars(&self) -> Result<View, Error> {
        let ledger = &self.ledger;
        let unread = (0..ledger.shards.drivers.len()).filter(|&shard| {
            shard != self.shard
                && ledger.shards.drivers[shard].reach().is_some()
                && !ledger.bars.lock().has_read(shard)
        });
        let others = join_all(unread.map(|shard| barring::read(ledger, shard)));
        tokio::join!(barring::read(ledger, self.shard), others).0
    }

    /// The ledger's clock stands still in an outage, and a machine's can be set back. So either one decides.
    fn has_outlived_its_row(&self, view: &View) -> bool {
        match self.forward {
            Some(forward) => {
                (view.clock.now - forward.clock).max(view.wall - forward.wall) > forward.retention
            }
            None => clock::millis(self.age()) > clock::millis(self.driver().options.retention),
        }
    }
}

impl<'a> Sample<'a> {
    /// The backend's name for its payment.
    pub fn payment(&self) -> PaymentId {
        self.note.payment
    }

    /// The backend's name for it.
    pub fn attempt(&self) -> AttemptId {
        self.note.attempt
    }

    /// The ledger keeps no finished payment's key or user, so the payment's name stands for both.
    pub fn key(&self) -> Key {
        let claimed = self.inquiry.question.key();
        let name = self.payment().to_string();
        let key = Key::new(claimed.host(), claimed.user().and(Some(name.as_bytes())), name.as_bytes());
        key.expect("the host is a key's, and the name has 32 bytes")
    }

    /// Believes the void, if that is what its backends' `word` about this attempt allows.
    pub fn confirm(self, word: Word) -> Option<Void<'a>> {
        (word == Word::Ran(Author::This)).then_some(Void(self.inquiry))
    }
}

impl Void<'_> {
    /// Removes the claim, so that the key is as if it had never been used. After an error the ledger keeps trying.
    pub async fn free(self) -> Result<Freed, Error> {
        Ok(match self.0.submit(KeyOp::Release { token: self.0.question.token() }).await? {
            Outcome::Found(Some(_)) => Freed::Succeeded,
            _ => Freed::Unused,
        })
    }
}

//! Holds one store against the witnesses of earlier edges, and then keeps this edge's own.

use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;

use super::folder::{Found, Own};
use super::scribe::Scribe;
use super::verdict::{Hearing, Verdict};
use super::{Witness, WitnessFolder};
use crate::charter::Charter;
use crate::key::KeyId;
use crate::store::{self, Op, Page, Seen, Session, Table};
use crate::{Error, random, record};

pub(crate) struct Keeper {
    place: String,
    folder: Option<WitnessFolder>,
    /// The elder's, if this edge is an heir.
    inherited: Option<Vec<Witness>>,
    testimony: Testimony,
    own: Scribe<Option<Own>>,
    has_warned: bool,
}

/// What an edge would tell an heir about one store: its own witness, or else those that the store has yet to satisfy.
#[derive(Clone)]
pub(crate) struct Testimony {
    place: String,
    witnesses: Arc<Mutex<Vec<Witness>>>,
}

impl Keeper {
    /// For the store at `location`, which is listed as `shard`.
    pub(crate) fn new(
        location: &str,
        session: &Session,
        shard: usize,
        folder: Option<WitnessFolder>,
        elder: Option<&[Vec<u8>]>,
    ) -> Result<Self, Error> {
        let place = store::name(location)?;
        let mut inherited = None;
        if let Some(records) = elder {
            // With no witness, 0.5.0 sends one empty record.
            let all: Vec<Witness> = records
                .iter()
                .filter(|it| !it.is_empty())
                .map(|it| record::read(it))
                .collect::<Result<_, _>>()?;
            inherited = Some(Vec::from_iter(all.into_iter().filter(|witness| witness.shard == shard)));
        }
        let witnesses = Arc::new(Mutex::new(inherited.clone().unwrap_or_default()));
        let testimony = Testimony { place: place.clone(), witnesses };
        let own = match folder.is_none() || session.is_simulated() {
            true => Scribe::Inline(None),
            false => Scribe::on_a_thread(None)
                .map_err(|error| Error::Unusable(format!("cannot start its thread: {error}")))?,
        };
        Ok(Self { place, folder, inherited, testimony, own, has_warned: false })
    }

    pub(crate) fn testimony(&self) -> Testimony {
        self.testimony.clone()
    }

    /// Succeeds once the store has all that was witnessed, or has been told that it lost some. Until then it gets no work.
    pub(crate) async fn examine(&mut self, session: &mut Session) -> Result<(), Error> {
        if self.folder.is_none() && self.inherited.is_none() {
            return Ok(());
        }
        // The right store may take this one's place, and would lack the batches that were sent here.
        self.hear(session).await.inspect_err(|_| session.forget())
    }

    async fn hear(&mut self, session: &mut Session) -> Result<(), Error> {
        let found = self.find(None);
        let expected = Vec::from_iter(self.with_inherited(&found).cloned());
        self.testimony.witnesses.lock().clone_from(&expected);
        if let Some(witness) = expected.first()
            && session.would_create()
        {
            return Err(self.not_the_ledger(witness, "holds no ledger"));
        }
        let (first, _) = session.commit(&[]).await?;
        let Some(member) = first.membership else {
            return expected
                .first()
                .map_or(Ok(()), |it| Err(self.not_the_ledger(it, "has not joined a ledger")));
        };

        let found = self.find(Some(member.charter.name));
        let mut witnesses = Vec::from_iter(self.with_inherited(&found));
        witnesses.retain(|witness| witness.ledger != member.charter.name || witness.shard == member.index);
        let reads = Vec::from_iter(witnesses.iter().map(|witness| Op::LastBatch(witness.batch.run)));
        let (mut seen, outcomes) = session.commit(&reads).await?;
        let mut held = Vec::new();
        let mut missing = Vec::new();
        for (&witness, outcome) in witnesses.iter().zip(outcomes) {
            match witness.batch.is_within(outcome.into_numbers()?.pop()) {
                true => held.push(witness),
                false => missing.push(witness),
            }
        }

        let mut excused = Vec::new();
        for witness in std::mem::take(&mut missing) {
            let since = KeyId::of_known_loss(witness.shard, witness.last_commit() + 1)
                ..=KeyId::of_known_loss(witness.shard, i64::MAX);
            let (_, mut notes) = session.commit(&[Op::Read(Page::new(Table::Kept, since))]).await?;
            let is_known = !notes.pop().ok_or(Error::Damaged)?.into_rows()?.is_empty();
            match is_known && witness.ledger == member.charter.name && !witness.knows_seat_in(&member.charter)
            {
                true => excused.push(witness),
                false => missing.push(witness),
            }
        }

        let view = seen.view;
        let hearing =
            Hearing { place: &self.place, view: &view, member: &member, held: &held, missing: &missing };
        match hearing.verdict() {
            Verdict::Sound => {}
            // An heir's elder may well be paying at the real store.
            Verdict::RolledBack(witness) if self.inherited.is_none() => {
                (seen, _) = session.commit(&[Op::DeclareLoss { identity: random::identity() }]).await?;
                tracing::error!(
                    "the ledger has lost commits that an edge saw at {}, so retries from before now are refused",
                    witness.place
                );
            }
            Verdict::RolledBack(witness) | Verdict::Forked(witness) => return Err(self.behind(witness)),
            Verdict::AnotherLedger(witness) => {
                return Err(self.not_the_ledger(witness, "holds another ledger"));
            }
        }
        let past =
            missing.iter().chain(&excused).chain(&held).flat_map(|witness| witness.history.iter().copied());
        *self.testimony.witnesses.lock() = Vec::from_iter(Witness::new(&self.place, &seen, past));
        self.note(&seen);
        self.supersede(found);
        Ok(())
    }

    /// Call it with each batch that succeeds, before anything is done on the strength of it.
    pub(crate) fn note(&mut self, seen: &Seen) {
        let mut witnesses = self.testimony.witnesses.lock();
        let past = witnesses.iter().flat_map(|witness| witness.history.iter().copied());
        let Some(witness) = Witness::new(&self.place, seen, past) else { return };
        *witnesses = vec![witness.clone()];
        drop(witnesses);
        match self.write(witness) {
            Ok(()) => self.has_warned = false,
            Err(error) => self.warn(&error),
        }
    }

    fn write(&mut self, witness: Witness) -> io::Result<()> {
        let Some(folder) = self.folder.clone() else { return Ok(()) };
        self.own.write(move |own| {
            // Another ledger has come under this edge, whose batch has told it of the loss.
            if let Some(former) = own.take_if(|own| own.ledger != witness.ledger) {
                _ = fs::remove_file(former.path);
            }
            match own {
                Some(own) => own.write(&witness),
                none => none.insert(folder.create(&witness)?).write(&witness),
            }
        })
    }

    /// Removes the files that this edge's own now speaks for. One of another place stays, to guard that.
    fn supersede(&mut self, mut found: Vec<Found>) {
        found.retain(|file| file.is_final && file.witness.place == self.place);
        if found.is_empty() || self.has_warned {
            return;
        }
        // A file that stays is only checked again.
        _ = self.own.write(move |own| {
            let Some(own) = own else { return Ok(()) };
            own.file.sync_all()?;
            for file in found {
                _ = fs::remove_file(file.path);
            }
            Ok(())
        });
    }

    fn find(&mut self, ledger: Option<i64>) -> Vec<Found> {
        let Some(folder) = &self.folder else { return Vec::new() };
        folder.find(&self.place, ledger).inspect_err(|error| self.warn(error)).unwrap_or_default()
    }

    fn with_inherited<'a>(&'a self, found: &'a [Found]) -> impl Iterator<Item = &'a Witness> {
        self.inherited.iter().flatten().chain(found.iter().map(|file| &file.witness))
    }

    fn warn(&mut self, error: &io::Error) {
        if let Some(WitnessFolder(path)) = &self.folder
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(
                "cannot keep a witness in {}: {error}. A restore of the ledger while this edge is stopped can go \
                 unnoticed; set LARKWIRE_WITNESS to a lasting folder that the edge may write in",
                path.display()
            );
        }
    }

    fn behind(&self, witness: &Witness) -> Error {
        Error::Refuted(format!(
            "{} lacks commits that an edge saw at {}, so a payment could run on both; name the store that has them, or \
             if this one is to take its place, run `larkwire ledger identity --change`. If that was only a trial, {}",
            self.place,
            witness.place,
            self.how_to_discard(witness)
        ))
    }

    fn not_the_ledger(&self, witness: &Witness, state: &str) -> Error {
        let seen_at = if witness.place == self.place { "there" } else { &format!("at {}", witness.place) };
        Error::Refuted(format!(
            "{} {state}, and an edge has used a ledger {seen_at}, so a payment could run on both; bring that one \
             back, or a backup of it. To let its keys run again instead, {}",
            self.place,
            self.how_to_discard(witness)
        ))
    }

    fn how_to_discard(&self, witness: &Witness) -> String {
        let Some(WitnessFolder(path)) = &self.folder else { return "restart the edge".into() };
        format!(
            "stop the edge and run `larkwire ledger witness --discard --folder {path:?} --ledger {:?}`",
            witness.place
        )
    }
}

impl Testimony {
    pub(crate) fn records(&self) -> Vec<Vec<u8>> {
        self.witnesses.lock().iter().map(|witness| record::write(witness).into()).collect()
    }

    /// Whether an edge had found a loss at `shard`, and no command has been run since.
    pub(crate) fn tells_of_a_loss(&self, charter: &Charter, shard: usize) -> bool {
        self.witnesses.lock().iter().any(|witness| {
            let is_current = witness.ledger == charter.name && witness.version >= charter.version;
            is_current && witness.is_lost && !charter.confines_loss(shard, witness.identity)
        })
    }

    /// Whether the store has yet to satisfy a witness from another location.
    pub(crate) fn is_from_elsewhere(&self) -> bool {
        self.witnesses.lock().iter().any(|witness| witness.place != self.place)
    }
}

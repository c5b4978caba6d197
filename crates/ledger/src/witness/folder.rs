//! The files that witnesses are kept in: one for each process and shard, which that process keeps locked.
//!
//! A file's name starts with a hash of the store's location and with the ledger's name, so no other needs reading.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use super::Witness;
use crate::hash::hash;
use crate::{Error, record, store};

const CHECK_BYTES: usize = 8;
/// A read that meets a live edge's write can be torn.
const READS: usize = 4;

/// Where a machine's edges keep what they have seen committed. It must not be restored or moved with a ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WitnessFolder(pub PathBuf);

/// What an edge last saw of a store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witnessed {
    /// The store's location, without any password.
    pub store: String,
    /// Its place in its ledger.
    pub shard: usize,
    /// Its clock, in seconds.
    pub clock: u64,
    /// The file that says so.
    pub file: PathBuf,
}

/// Another process's file.
pub(super) struct Found {
    pub(super) witness: Witness,
    pub(super) path: PathBuf,
    /// Its process had ended before it was read.
    pub(super) is_final: bool,
}

/// This process's file.
pub(super) struct Own {
    pub(super) file: File,
    pub(super) path: PathBuf,
    pub(super) ledger: i64,
}

impl WitnessFolder {
    /// `$LARKWIRE_WITNESS`, or else `larkwire-witness` in the user's state folder.
    pub fn of_this_user() -> Option<Self> {
        match std::env::var_os("LARKWIRE_WITNESS") {
            Some(path) if !path.is_empty() => Some(Self(path.into())),
            _ => Some(Self(store::state_folder()?.join("larkwire-witness"))),
        }
    }

    /// The witnesses of the stores at `location`. It connects to none.
    pub fn list(&self, location: &str) -> Result<Vec<Witnessed>, Error> {
        let find = |place: &str| self.find(place, None).map_err(|error| unusable(&self.0, &error));
        let mut all = Vec::new();
        for location in store::shard_locations(location)? {
            // An edge's log gives the store's name, which for a Unix socket is no URL.
            let mut found = find(location)?;
            if found.is_empty() {
                found = find(&store::name(location)?)?;
            }
            all.extend(found.into_iter().map(|Found { witness, path, .. }| Witnessed {
                store: witness.place,
                shard: witness.shard,
                clock: (witness.heard / 1000).cast_unsigned(),
                file: path,
            }));
        }
        Ok(all)
    }

    /// Removes those, so that this machine's edges take whatever ledger is there. Keys that it lacks can then run again.
    pub fn discard(&self, location: &str) -> Result<Vec<Witnessed>, Error> {
        let all = self.list(location)?;
        for Witnessed { file, .. } in &all {
            fs::remove_file(file).map_err(|error| unusable(file, &error))?;
        }
        Ok(all)
    }

    /// The witnesses of any store at `place`, and of any shard of `ledger`.
    pub(super) fn find(&self, place: &str, ledger: Option<i64>) -> io::Result<Vec<Found>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let place = place_part(place);
        let ledger = ledger.map(ledger_part);
        let mut found = Vec::new();
        for entry in entries {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else { continue };
            if !name.starts_with(&place) && !ledger.as_ref().is_some_and(|part| name.contains(part)) {
                continue;
            }
            match read(entry.path()) {
                Ok(one) => found.extend(one),
                // An edge that started meanwhile has taken its place.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => tracing::warn!("doing without the witness {}: {error}", entry.path().display()),
            }
        }
        Ok(found)
    }

    pub(super) fn create(&self, witness: &Witness) -> io::Result<Own> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        let start = place_part(&witness.place) + &ledger_part(witness.ledger);
        let path = self.0.join(format!("{start}{:016x}", witness.batch.run));
        let file = File::create(&path)?;
        // Those who look at the lock leave an empty file alone.
        file.lock()?;
        Ok(Own { file, path, ledger: witness.ledger })
    }
}

impl Own {
    /// One write within a sector or two, and no sync. After a power cut the file is behind, which raises no alarm.
    pub(super) fn write(&self, witness: &Witness) -> io::Result<()> {
        let record = record::write(witness);
        self.file.write_all_at(&record::encode(&(check(&record), record)), 0)
    }
}

/// Gives nothing for a file that has yet to be written.
fn read(path: PathBuf) -> io::Result<Option<Found>> {
    let file = File::open(&path)?;
    if file.metadata()?.len() == 0 {
        return Ok(None);
    }
    let is_final = file.try_lock_shared().is_ok();
    for _ in 0..READS {
        if let Ok((sum, record)) = record::decode::<([u8; CHECK_BYTES], Vec<u8>)>(&fs::read(&path)?)
            && sum == check(&record)
            && let Ok(witness) = record::read(&record)
        {
            return Ok(Some(Found { witness, path, is_final }));
        }
    }
    Err(io::Error::other("it is damaged"))
}

fn check(record: &[u8]) -> [u8; CHECK_BYTES] {
    *hash("witness", [record]).first_chunk().expect("32 bytes")
}

fn place_part(place: &str) -> String {
    format!("{:016x}", u64::from_be_bytes(check(place.as_bytes())))
}

fn ledger_part(ledger: i64) -> String {
    format!("-{ledger:016x}-")
}

fn unusable(path: &Path, error: &io::Error) -> Error {
    Error::Unusable(format!("{}: {error}", path.display()))
}

//! Frees or replaces an error that was stored as a payment's result, on an operator's word.
//!
//! No batch can remove a result, and a PostgreSQL ledger keeps the functions that it was made with. So this has SQL of its own.

use std::path::Path;

use super::{Operator, Resolution, ResolveError, StoredError};
use crate::Error;
use crate::record::{self, SettledRecord, Stored};
use crate::store::postgres::Statements;
use crate::store::sqlite::Sqlite;
use crate::store::{self, IfMissing, Row, Table};

impl Operator {
    /// Frees the key of `error`, or gives it another result. Its own status, with no response, makes it final as it is.
    pub async fn correct(&mut self, error: &StoredError, resolution: Resolution) -> Result<(), ResolveError> {
        let StoredError { address, text, row, era } = error;
        let now = self.stamp_within(*era).await?;
        let rows = self.read(&[Table::Results], |_| vec![*address..=*address]).await?;
        if !rows.iter().any(|held| matches!(&held.row, Row::Settled(stored) if stored.record == row.record)) {
            return Err(Error::Superseded.into());
        }
        let [shard] = self.holders(*address)?[..] else { return Err(ResolveError::Moving) };
        let version = self.stores.view(shard).version;
        let location = store::locations(&self.location)[shard].to_owned();
        let is_file = store::is_file(&location);
        let blob = |bytes: &[u8]| {
            if is_file { format!("x'{}'", hex(bytes)) } else { format!("decode('{}', 'hex')", hex(bytes)) }
        };
        // A move that begins meanwhile waits for the lock, and so copies no row that is about to change.
        let (schema, id, lock) = match is_file {
            true => ("", blob(&address.0), ""),
            false => ("larkwire.", format!("'{}'", hex(&address.0)), "FOR SHARE"),
        };
        let stored: SettledRecord = record::read(&row.record)?;
        let update = |record: &[u8]| format!("UPDATE {schema}results SET record = {}", blob(record));
        let replace = |stored, status, response| {
            update(&record::write(&SettledRecord {
                status,
                response: Stored::ByOperator(response),
                ..stored
            }))
        };
        let change = match resolution {
            Resolution::RanUnstored(status) if status == stored.status => update(&stored.confirmed()),
            Resolution::RanUnstored(status) => replace(stored, status, None),
            Resolution::Ran(response) => replace(stored, response.status, Some(response)),
            // The operator speaks of a doubt, and its edge has answered since.
            Resolution::DidNotRun { dead_edge: Some(_) } => return Err(Error::Superseded.into()),
            Resolution::DidNotRun { dead_edge: None } => {
                // A result does not say which release stored it.
                let alone_since = self.alone_since(text, [*address], row.is_kept).await?;
                self.note_freeing(*address, now, None, (*address, stored.lock), alone_since).await?;
                format!("DELETE FROM {schema}results")
            }
        };
        let sql = format!(
            "{change} WHERE id = {id} AND record = {} AND (SELECT version FROM {schema}charter {lock}) = {version}",
            blob(&row.record)
        );
        let changed = match is_file {
            true => Sqlite::new(Path::new(&location), IfMissing::Fail)?
                .with_connection(|db| db.execute(&sql, []))?,
            false => Statements::new(&location)?.query(&(sql + " RETURNING 1")).await?.len(),
        };
        // A batch's commit reaches the standbys, behind this one.
        self.stores.commit(shard, &[]).await?;
        if changed == 0 { Err(Error::Superseded.into()) } else { Ok(()) }
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

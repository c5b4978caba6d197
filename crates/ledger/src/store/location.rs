//! Where a ledger is kept: a file's path, a PostgreSQL URL, or a list with one for each shard.

use std::path::{Path, PathBuf};

use crate::Error;

#[cfg(any(test, feature = "simulation"))]
pub(super) const SIMULATED: &str = "simulated://";

/// Makes one location of several shards' own.
pub fn join_locations(shards: impl IntoIterator<Item: AsRef<str>>) -> Option<String> {
    let shards: Vec<String> = shards.into_iter().map(|shard| shard.as_ref().into()).collect();
    (!shards.is_empty()).then(|| shards.join("\n"))
}

/// Each shard's location. They are on lines of their own, and URLs may also be parted by spaces.
pub(crate) fn locations(location: &str) -> Vec<&str> {
    let mut locations = Vec::new();
    for mut line in location.lines().filter(|line| !line.trim().is_empty()) {
        let next_url = |line: &str| {
            line.match_indices([' ', '\t']).find(|(at, _)| is_postgres(&line[at + 1..])).map(|it| it.0)
        };
        while let Some(at) = next_url(line).filter(|_| is_postgres(line)) {
            locations.push(line[..at].trim_end());
            line = &line[at + 1..];
        }
        locations.push(if is_postgres(line) { line.trim_end() } else { line });
    }
    if locations.is_empty() { vec![location] } else { locations }
}

/// Refuses what is neither a PostgreSQL URL nor plainly a file's path, or a list of those.
///
/// Taken as a path, a mistyped URL would give each edge a ledger of its own.
pub fn check_location(location: &str) -> Result<(), Error> {
    locations(location).into_iter().try_for_each(check_one_location)
}

pub(crate) fn check_one_location(location: &str) -> Result<(), Error> {
    if !is_file(location) {
        return Ok(());
    }
    let doubtful = location.is_empty()
        || location.starts_with(['~', '$', '"', '\'', '['])
        || location.contains([':', '=']);
    if doubtful && (!location.starts_with(['/', '.']) || location.contains("://")) {
        return Err(Error::Unusable("write a postgres:// URL or a file's plain path".into()));
    }
    if looks_like_a_list(location) && !Path::new(location).exists() {
        return Err(Error::Unusable(format!(
            "{location:?} looks like several paths, or one with stray characters; a SQLite ledger is one file, so name \
             one, or make an empty file of that name if it is meant"
        )));
    }
    Ok(())
}

/// A path may hold spaces and commas, but hardly just after a file's name or just before another path's start.
fn looks_like_a_list(path: &str) -> bool {
    let parts = |it: char| it.is_whitespace() || ",;:\\".contains(it);
    path.match_indices(parts).any(|(at, _)| {
        let (before, after) = (Path::new(&path[..at]), path[at..].trim_start_matches(parts));
        before.is_file()
            || before.extension().is_some_and(|it| it == "db" || it == "sqlite" || it == "sqlite3")
            || after.is_empty()
            || ["/", "./", "../", "~/"].iter().any(|start| after.starts_with(start))
    })
}

pub(crate) fn is_file(location: &str) -> bool {
    #[cfg(any(test, feature = "simulation"))]
    if location.starts_with(SIMULATED) {
        return false;
    }
    !is_postgres(location)
}

pub(crate) fn is_postgres(location: &str) -> bool {
    location.starts_with("postgres://") || location.starts_with("postgresql://")
}

/// Where the ledger is kept unless a location is given: `larkwire/ledger.db` in the user's state folder.
pub fn default_path() -> Option<PathBuf> {
    Some(state_folder()?.join("larkwire/ledger.db"))
}

pub(crate) fn state_folder() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))
}

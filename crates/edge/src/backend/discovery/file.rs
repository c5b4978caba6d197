//! Follows a file that lists backends.

use std::path::PathBuf;
use std::time::Duration;

use crate::config::{BackendUrl, PoolSettings};
use crate::followed_file;

const READ_EVERY: Duration = Duration::from_millis(250);

pub(super) async fn follow(
    path: PathBuf,
    pool: PoolSettings,
    report: impl Fn(Result<Vec<BackendUrl>, String>),
) {
    let parse = move |bytes| pool.parse_list(&String::from_utf8(bytes).map_err(|error| error.to_string())?);
    followed_file::follow(path, READ_EVERY, usize::MAX, move |content| report(content.and_then(&parse)))
        .await;
}

//! Follows a file that lists backends. It is read, not watched for events, so any way of replacing it works.

use std::path::PathBuf;
use std::time::Duration;

use crate::config::{BackendUrl, PoolSettings};

const READ_EVERY: Duration = Duration::from_millis(250);

/// A text counts once two reads in a row agree on it, since one may find the file half written.
pub(super) async fn follow(
    path: PathBuf,
    pool: PoolSettings,
    report: impl Fn(Result<Vec<BackendUrl>, String>),
) {
    let mut last = None;
    let mut is_reported = false;
    loop {
        let text = tokio::fs::read_to_string(&path).await.map_err(|error| error.to_string());
        if last.as_ref() != Some(&text) {
            last = Some(text);
            is_reported = false;
        } else if !is_reported {
            report(text.and_then(|text| pool.parse_list(&text)));
            is_reported = true;
        }
        tokio::time::sleep(READ_EVERY).await;
    }
}

//! Follows a file. It is read, not watched for events, so any way of replacing it works.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A content counts once two reads in a row agree on it, since one may find the file half written.
pub(crate) async fn follow(
    path: PathBuf,
    read_every: Duration,
    most_bytes: usize,
    report: impl Fn(Result<Vec<u8>, String>),
) {
    let mut last = None;
    let mut is_reported = false;
    loop {
        let path = path.clone();
        let reading = tokio::task::spawn_blocking(move || read(&path, most_bytes)).await;
        let content = reading.unwrap_or_else(|error| Err(error.into())).map_err(|error| error.to_string());
        if last.as_ref() != Some(&content) {
            last = Some(content);
            is_reported = false;
        } else if !is_reported {
            report(content);
            is_reported = true;
        }
        tokio::time::sleep(read_every).await;
    }
}

pub(crate) fn read(path: &Path, most_bytes: usize) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    File::open(path)?.take((most_bytes as u64).saturating_add(1)).read_to_end(&mut content)?;
    if content.len() > most_bytes {
        return Err(io::Error::other(format!("it is longer than {} MiB", most_bytes >> 20)));
    }
    Ok(content)
}

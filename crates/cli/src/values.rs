//! Parsers of the flag values that several commands take.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use http::{HeaderName, HeaderValue};

pub(crate) fn address(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| "write an IP address and a port, such as 127.0.0.1:4433 or [::]:443")
}

pub(crate) fn header(text: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').context("write it as 'name: value'")?;
    Ok((name.parse()?, HeaderValue::from_bytes(value.trim_ascii().as_bytes())?))
}

/// A file that is written when a run ends, which is too late to learn of a mistyped path.
pub(crate) fn output_file(text: &str) -> anyhow::Result<PathBuf> {
    let path = std::path::absolute(text)?;
    ensure!(!path.is_dir(), "this is a folder: name a file in it");
    ensure!(path.parent().is_some_and(Path::is_dir), "its folder does not exist");
    Ok(path)
}

pub(crate) fn seconds(text: &str) -> anyhow::Result<Duration> {
    let time = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    time.filter(|time| !time.is_zero()).context("write a number of seconds above zero, such as 2.5")
}

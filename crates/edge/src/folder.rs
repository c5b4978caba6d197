//! A small folder of files that a route serves. It is read whole with the settings, so no request touches the disk, and no
//! path can name a file outside it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use bytes::Bytes;
use ring::digest::{SHA256, digest};

use crate::followed_file;

const MOST_BYTES: usize = 256 << 20;
const MOST_FILES: usize = 100_000;
/// A link may lead in a circle.
const MOST_DEPTH: usize = 32;

/// By each file's path below it, which begins with a slash.
pub(crate) struct Folder {
    /// With no symbolic link.
    root: PathBuf,
    /// When the edge began to serve these contents, near enough. A file's own date may be older, or never change.
    pub(crate) read_at: SystemTime,
    files: HashMap<Vec<u8>, File>,
    bytes: usize,
}

pub(crate) struct File {
    pub(crate) content: Bytes,
    pub(crate) media_type: &'static str,
    /// It depends on the content alone, so all edges agree on it.
    pub(crate) etag: Bytes,
    /// With no symbolic link.
    place: PathBuf,
}

impl Folder {
    pub(crate) fn load(path: &Path) -> io::Result<Self> {
        let root = fs::canonicalize(path)?;
        let mut folder = Self { root, read_at: SystemTime::now(), files: HashMap::new(), bytes: 0 };
        folder.add(path, &[], 0)?;
        Ok(folder)
    }

    pub(crate) fn root(&self) -> &Path {
        &self.root
    }

    /// The paths below it of those files that really lie in `other`.
    pub(crate) fn names_of_files_in(&self, other: &Path) -> impl Iterator<Item = &[u8]> {
        self.files.iter().filter(move |(_, file)| file.place.starts_with(other)).map(|(name, _)| &name[..])
    }

    /// `path` has its escapes. A folder stands for its `index.html`.
    pub(crate) fn find(&self, path: &str) -> Option<&File> {
        let mut name = Vec::from_iter(percent_encoding::percent_decode_str(path));
        self.files.get(&name).or_else(|| {
            name.extend_from_slice(if name.ends_with(b"/") { b"index.html" } else { b"/index.html" });
            self.files.get(&name)
        })
    }

    fn add(&mut self, folder: &Path, prefix: &[u8], depth: usize) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.file_name().into_encoded_bytes());
            // Such as `.git` and `.env`.
            if name.starts_with(b".") && name != b".well-known" {
                continue;
            }
            let named = |error: io::Error| io::Error::other(format!("{}: {error}", path.display()));
            let kind = fs::metadata(&path).map_err(named)?;
            let below = [prefix, b"/", &name].concat();
            if depth == MOST_DEPTH || self.files.len() == MOST_FILES {
                return Err(io::Error::other(format!(
                    "it has over {MOST_FILES} files, or {MOST_DEPTH} levels"
                )));
            } else if kind.is_dir() {
                self.add(&path, &below, depth + 1)?;
            } else if kind.len() > (MOST_BYTES - self.bytes) as u64 {
                return Err(io::Error::other(format!(
                    "it has over {} MiB: serve it from a backend",
                    MOST_BYTES >> 20
                )));
            } else if kind.is_file() {
                let content = followed_file::read(&path, MOST_BYTES - self.bytes).map_err(named)?;
                self.bytes += content.len();
                let hash = u128::from_be_bytes(
                    *digest(&SHA256, &content).as_ref().first_chunk().expect("it has 32"),
                );
                let etag = format!("\"{hash:032x}\"").into();
                let place = fs::canonicalize(&path).map_err(named)?;
                self.files.insert(
                    below,
                    File { content: content.into(), media_type: media_type(&name), etag, place },
                );
            }
        }
        Ok(())
    }
}

fn media_type(name: &[u8]) -> &'static str {
    match &name.rsplit(|&byte| byte == b'.').next().unwrap_or_default().to_ascii_lowercase()[..] {
        b"html" | b"htm" => "text/html; charset=utf-8",
        b"txt" => "text/plain; charset=utf-8",
        b"css" => "text/css",
        b"js" | b"mjs" => "text/javascript",
        b"json" | b"map" | b"apple-app-site-association" => "application/json",
        b"webmanifest" => "application/manifest+json",
        b"xml" => "application/xml",
        b"wasm" => "application/wasm",
        b"pdf" => "application/pdf",
        b"pbf" | b"mvt" => "application/x-protobuf",
        b"png" => "image/png",
        b"jpg" | b"jpeg" => "image/jpeg",
        b"gif" => "image/gif",
        b"webp" => "image/webp",
        b"avif" => "image/avif",
        b"svg" => "image/svg+xml",
        b"ico" => "image/x-icon",
        b"woff" => "font/woff",
        b"woff2" => "font/woff2",
        b"ttf" => "font/ttf",
        b"mp4" => "video/mp4",
        _ => "application/octet-stream",
    }
}

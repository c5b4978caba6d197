//! `files`.

use std::sync::Arc;

use http::StatusCode;
use larkwire_h3::Field;

use super::respond;
use crate::folder::Folder;
use crate::outgoing::{Outgoing, Told};
use crate::refusal::Refusal;

pub(super) struct Files {
    folder: Arc<Folder>,
    start: Vec<Field>,
}

impl Files {
    pub(super) fn new(folder: Arc<Folder>) -> Self {
        let mut start = respond::start_of(StatusCode::OK, "file");
        start.push(Field::new("accept-ranges", "bytes"));
        Self { folder, start }
    }

    /// All of the file at `path`, which follows the route's prefix.
    pub(super) fn answer(&self, path: &str) -> Told {
        let file = self.folder.find(path).ok_or(Refusal::NO_FILE)?;
        let fields = [
            Field::new("content-type", file.media_type),
            Field::new("content-length", file.content.len().to_string()),
            Field::new("etag", file.etag.clone()),
        ];
        Ok(Outgoing::new(
            respond::head(StatusCode::OK, &self.start, fields.into_iter()),
            file.content.clone(),
        ))
    }
}

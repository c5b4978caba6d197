//! `files`.

use std::sync::Arc;

use http::StatusCode;
use httpdate::HttpDate;
use larkwire_h3::Field;
use larkwire_runtime::Body;

use super::respond;
use crate::fields::Fields;
use crate::folder::{File, Folder};
use crate::head::Head;
use crate::narrow::narrow;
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

    /// What a read gets of the file at `path`, which follows the route's prefix (RFC 9110 section 13.2.2).
    pub(super) fn answer(&self, request: &mut Head, path: &str) -> Told {
        let file = self.folder.find(path).ok_or(Refusal::NO_FILE)?;
        if self.has_changed_for(request, file) {
            let start = respond::start_of(StatusCode::PRECONDITION_FAILED, "file");
            let head = respond::head(StatusCode::PRECONDITION_FAILED, &start, std::iter::empty());
            return Ok(Outgoing::new(head, Body::empty()));
        }
        // A file has no date that all edges agree on and that every change moves, so only its tag can show it to be the
        // one that a client has (section 13.1.3).
        request.remove(|name| name == b"if-modified-since");
        let fields = [
            Field::new("content-type", file.media_type),
            Field::new("content-length", file.content.len().to_string()),
            Field::new("etag", file.etag.clone()),
        ];
        let head = respond::head(StatusCode::OK, &self.start, fields.into_iter());
        Ok(narrow(request, Outgoing::new(head, file.content.clone())))
    }

    /// Whether it may not be the file that the request's client has begun to read (sections 13.1.1 and 13.1.4).
    fn has_changed_for(&self, request: &Head, file: &File) -> bool {
        let fields = request.as_fields();
        if fields.has("if-match") {
            return !fields.list("if-match").any(|tag| tag == b"*" || tag == file.etag);
        }
        let since =
            fields.only("if-unmodified-since").and_then(|date| str::from_utf8(date).ok()?.parse().ok());
        since.is_some_and(|since: HttpDate| since < HttpDate::from(self.folder.read_at))
    }
}

//! Files that get a new version now and then, at a backend that may or may not serve ranges.

use http::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, IF_RANGE, RANGE};
use http::{HeaderMap, Response, StatusCode};
use larkwire::BoxError;
use serde::Deserialize;

use crate::record::now;

/// What the header `x-file` says.
#[derive(Deserialize)]
pub(crate) struct Versions {
    /// How long each version lasts. With 0, there is only one.
    seconds: u64,
    serves_ranges: bool,
}

impl Versions {
    /// The clock decides, so that all backends agree.
    pub(crate) fn current(&self) -> u64 {
        (now() as u64).checked_div(self.seconds).unwrap_or(0)
    }

    /// Leaves only the rest of the response, if the request asks for that of this very version.
    pub(crate) fn cut(
        &self,
        request: &HeaderMap,
        response: &mut Response<()>,
        body: &mut Vec<u8>,
    ) -> Result<(), BoxError> {
        let Some(range) = request.get(RANGE) else { return Ok(()) };
        let is_outdated = request.get(IF_RANGE).is_some_and(|tag| tag != response.headers()[ETAG]);
        if is_outdated || !self.serves_ranges {
            return Ok(());
        }
        let first: usize = range.to_str()?.trim_start_matches("bytes=").trim_end_matches('-').parse()?;
        let length = body.len();
        let (status, part) = if first < length {
            (StatusCode::PARTIAL_CONTENT, format!("{first}-{}", length - 1))
        } else {
            (StatusCode::RANGE_NOT_SATISFIABLE, "*".into())
        };
        body.drain(..first.min(length));
        *response.status_mut() = status;
        response.headers_mut().insert(CONTENT_RANGE, format!("bytes {part}/{length}").parse()?);
        response.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        Ok(())
    }
}

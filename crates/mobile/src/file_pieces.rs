//! A file's bytes for OkHttp to send, under the same check as a request's `body_file`.

use std::sync::{Mutex, PoisonError};

use http_body_util::BodyExt;
use larkwire::Body;

use crate::InvalidInput;
use crate::runtime::block_for;

/// For the bindings' own use: one reading of a file. It fails short of its end if the file changes.
#[derive(uniffi::Object)]
pub struct FilePieces(Mutex<Body>);

#[uniffi::export]
impl FilePieces {
    /// Opens the file.
    #[uniffi::constructor]
    pub fn new(path: &str) -> Result<Self, InvalidInput> {
        match Body::from_file(path) {
            Ok(body) => Ok(Self(body.into())),
            Err(error) => Err(InvalidInput::new(format!("cannot send {path}: {error}"))),
        }
    }

    /// Blocks for the next piece. There is none at the end.
    pub fn read(&self) -> Result<Option<Vec<u8>>, InvalidInput> {
        let mut body = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            match block_for(60_000, body.frame()) {
                None => {}
                Some(None) => return Ok(None),
                Some(Some(Ok(frame))) => return Ok(Some(frame.into_data().unwrap_or_default().into())),
                Some(Some(Err(error))) => return Err(InvalidInput::new(error.cause())),
            }
        }
    }
}

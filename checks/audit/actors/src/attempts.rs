//! The table of attempts that docs/reference/settling.md asks of a backend, as a folder that all backends share.
//!
//! A row is a file that has its attempt's name, and appears whole or not at all. It is the payment's effect, too.
//! No row is unique by payment, so an edge that runs a second attempt with no void of the first is found out.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use http::{HeaderMap, HeaderValue, Response, StatusCode};
use larkwire::{Body, BoxError};
use serde_json::Value;

use crate::record::{Fields, bytes};

pub(crate) struct Attempts(pub(crate) PathBuf);

impl Attempts {
    /// Whether the attempt had no row. An empty row is a void.
    pub(crate) fn insert(&self, attempt: &str, row: &str) -> io::Result<bool> {
        let draft = self.0.join(format!("{:x}.draft", rand::random::<u64>()));
        std::fs::write(&draft, row)?;
        let linked = std::fs::hard_link(&draft, self.row(attempt));
        std::fs::remove_file(draft)?;
        match linked {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            other => other.map(|()| true),
        }
    }

    /// Gives the result of the attempt that an edge asks about, or voids it.
    pub(crate) fn settle(&self, question: &HeaderMap) -> Result<Response<Body>, BoxError> {
        let attempt = question.get("larkwire-settle").ok_or("no attempt is named")?.to_str()?;
        self.insert(attempt, "")?;
        let row = std::fs::read(self.row(attempt))?;
        if row.is_empty() {
            let void = Response::builder().status(StatusCode::NO_CONTENT).header("larkwire-void", attempt);
            return Ok(void.body(Body::empty())?);
        }
        let run: Value = serde_json::from_slice(&row)?;
        let status = run["answer"]["status"].as_u64().ok_or("a row has no status")?;
        let mut response = Response::builder().status(status as u16).header("larkwire-result", attempt);
        for (name, value) in serde_json::from_value::<Fields>(run["answer"]["headers"].clone())? {
            response = response.header(name, HeaderValue::from_bytes(&bytes(&value))?);
        }
        Ok(response.body(hex::decode(run["saved"].as_str().ok_or("a row has no body")?)?.into())?)
    }

    fn row(&self, attempt: &str) -> PathBuf {
        self.0.join(format!("{attempt}.jsonl"))
    }
}

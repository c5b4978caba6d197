//! Workload files: one JSON request a line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue, Method};

use super::body::MAX_BODY_BYTES;
use super::line::{Header, Line};
use super::recorded::Builder;
use super::{Request, Source, Workload};

/// Why a workload could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file could not be opened or read.
    #[error("cannot read the workload {name}: {cause}")]
    Io {
        /// The file's name.
        name: String,
        /// What the system said.
        cause: io::Error,
    },
    /// A line is not a request.
    #[error("{name}, line {line}: {problem}")]
    Line {
        /// The file's name.
        name: String,
        /// The line's number, from 1.
        line: usize,
        /// What is wrong with it.
        problem: String,
    },
    /// There is no request at all.
    #[error("the workload {0} has no requests; write one JSON request a line")]
    Empty(String),
}

impl Workload {
    /// Reads a workload file. Its lines may come in any order.
    pub fn read(path: &Path) -> Result<Self, ReadError> {
        let name = path.display().to_string();
        match File::open(path) {
            Ok(file) => Self::parse(&name, BufReader::with_capacity(1 << 16, file)),
            Err(cause) => Err(ReadError::Io { name, cause }),
        }
    }

    /// Reads a workload from `text`, which errors will call `name`.
    pub fn parse(name: &str, text: impl BufRead) -> Result<Self, ReadError> {
        let mut builder = Builder::default();
        for (index, line) in text.lines().enumerate() {
            let at_line = |problem| ReadError::Line { name: name.into(), line: index + 1, problem };
            let line = line.map_err(|cause| match cause.kind() {
                io::ErrorKind::InvalidData => {
                    at_line("this is not UTF-8 text; save the file as UTF-8".into())
                }
                _ => ReadError::Io { name: name.into(), cause },
            })?;
            let line = line.trim_start_matches('\u{feff}');
            if !line.trim().is_empty() {
                add_line(&mut builder, line).map_err(at_line)?;
            }
        }
        let recorded = builder.finish().ok_or_else(|| ReadError::Empty(name.into()))?;
        Ok(Self::new(Source::Recorded(Arc::new(recorded))))
    }

    /// Writes the workload as a file, phone by phone.
    pub fn write(&self, out: impl Write) -> io::Result<()> {
        self.write_requests(self.phones().into_iter().flat_map(|phone| self.requests(phone)), out)
    }

    /// Writes these requests as a workload file. Their responses lack a length where this workload's do.
    pub fn write_requests(
        &self,
        requests: impl IntoIterator<Item = Request>,
        mut out: impl Write,
    ) -> io::Result<()> {
        let text = String::from_utf8_lossy;
        for request in requests {
            let line = Line {
                phone: request.phone,
                at_ms: (request.at.as_millis() as u64).into(),
                method: request.method.as_str().into(),
                path: String::from_utf8_lossy(&request.path),
                headers: request
                    .headers
                    .iter()
                    .map(|(name, value)| Header(text(name), text(value)))
                    .collect(),
                request_bytes: request.request_bytes,
                response_bytes: request.response_bytes,
                class: request.class,
                start: request.start,
                cancel_after_ms: request.cancel_after.map(|after| after.as_millis() as u32),
                no_length: self.answer(&request.path).is_some_and(|answer| !answer.has_length),
            };
            serde_json::to_writer(&mut out, &line)?;
            out.write_all(b"\n")?;
        }
        out.flush()
    }
}

fn add_line(builder: &mut Builder, text: &str) -> Result<(), String> {
    let mut line: Line = serde_json::from_str(text).map_err(|error| {
        let message = error.to_string().replace(" at line 1 column ", " at column ");
        if error.is_data() { message } else { format!("{message}; each line must be one whole JSON request") }
    })?;
    let at = line.at_ms.as_f64().filter(|ms| (0.0..=1e10).contains(ms)).ok_or_else(|| {
        format!("at_ms is {}, but must count milliseconds from the start of the workload", line.at_ms)
    })?;
    let method = Method::from_bytes(line.method.as_bytes())
        .map_err(|_| format!("{:?} is not an HTTP method", line.method))?;
    let parsed = PathAndQuery::try_from(&*line.path);
    if !line.path.starts_with('/') || !parsed.is_ok_and(|parsed| parsed == *line.path) {
        return Err(format!("the path {:?} must start with / and be percent-encoded", line.path));
    }
    if line.request_bytes.max(line.response_bytes) > MAX_BODY_BYTES {
        return Err(format!("request_bytes and response_bytes may be at most {MAX_BODY_BYTES}"));
    }
    for Header(name, value) in &mut line.headers {
        if HeaderName::from_bytes(name.as_bytes()).is_err() {
            return Err(format!("{name:?} is not a header name; leave out pseudo-headers and spaces"));
        }
        if HeaderValue::from_bytes(value.as_bytes()).is_err() {
            return Err(format!("the value of {name} holds a control character"));
        }
        if name.bytes().any(|byte| byte.is_ascii_uppercase()) {
            name.to_mut().make_ascii_lowercase();
        }
    }
    builder.add(&line, Duration::from_micros((at * 1e3).round() as u64), method)
}

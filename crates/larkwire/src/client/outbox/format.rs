//! An entry's file.
//!
//! ```text
//! SHA-256 of all that follows this line, in hex
//! larkwire-outbox 2
//! {"id": ..., "account": ..., "stage": ..., "method": ..., "uri": ..., "headers": [[NAME, VALUE]], ...}
//! BODY
//! ```
//!
//! Every format begins with such two lines, so that damage never passes for a later format.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::{HeaderValue, Request};
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use super::Expires;
use crate::client::{EdgeHost, NoIndexing};
use crate::payment::Handle;

const NAME: &str = "larkwire-outbox ";
/// The first differs only in that it lacks `file` and `names_account`.
const FORMAT: u32 = 2;

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub(super) id: String,
    pub(super) account: Option<String>,
    /// The edge is told the account. The account of an entry of format 1 need not be a user's ID.
    pub(super) names_account: bool,
    /// The file that it was written to, unless it is of format 1.
    pub(super) file: Option<FileId>,
    pub(super) stage: Stage,
    /// Of its extensions, [`Expires`], [`NoIndexing`] and [`EdgeHost`] are stored.
    pub(super) request: Request<Bytes>,
}

/// What a file keeps through renames, restarts and updates of its app, and no copy of it has.
///
/// Some file systems give a new file a deleted one's number, and some tools copy the time of birth. None does both.
/// A device's number is left out, since that can change at a restart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FileId {
    pub(super) inode: u64,
    /// Since 1970, if the system tells it.
    pub(super) born_ns: Option<u64>,
}

/// How far an entry has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Stage {
    /// No attempt has run, or can.
    Unsent,
    /// An attempt with this handle may have left. It gets no other.
    Sent(Handle),
    /// The app may have been told that it did not run, so it never may.
    Refused { status: u16, body: Latin1 },
    /// The same.
    Expired,
}

/// Any bytes, as a character each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(super) struct Latin1(pub(super) Bytes);

#[derive(Debug, PartialEq)]
pub(super) enum Unreadable {
    Damaged(String),
    Later(u32),
}

#[derive(Serialize, Deserialize)]
struct Head {
    id: String,
    account: Option<String>,
    #[serde(default)]
    names_account: bool,
    file: Option<FileId>,
    stage: Stage,
    method: String,
    uri: String,
    headers: Vec<(String, Latin1)>,
    /// Since 1970.
    expires_ms: Option<u64>,
    no_indexing: bool,
    is_for_edges: bool,
}

impl Entry {
    /// What comes before the body.
    pub(super) fn encode_head(&self) -> String {
        let Self { id, account, names_account, file, stage, request } = self;
        let fields = request.headers().iter();
        let expires =
            request.extensions().get().map(|Expires(at)| at.duration_since(UNIX_EPOCH).unwrap_or_default());
        let head = Head {
            id: id.clone(),
            account: account.clone(),
            names_account: *names_account,
            file: *file,
            stage: stage.clone(),
            method: request.method().to_string(),
            uri: request.uri().to_string(),
            headers: fields
                .map(|(name, value)| (name.to_string(), Latin1(value.as_bytes().to_vec().into())))
                .collect(),
            expires_ms: expires.map(|since| since.as_millis().try_into().unwrap_or(u64::MAX)),
            no_indexing: request.extensions().get::<NoIndexing>().is_some(),
            is_for_edges: request.extensions().get::<EdgeHost>().is_some(),
        };
        let lines = format!("{NAME}{FORMAT}\n{}\n", serde_json::to_string(&head).expect("it is plain data"));
        format!("{}\n{lines}", checksum(&[lines.as_bytes(), request.body()]))
    }

    pub(super) fn decode(mut file: Bytes) -> Result<Self, Unreadable> {
        if take_line(&mut file) != checksum(&[&file]) {
            return Err(Unreadable::Damaged("its checksum does not match".into()));
        }
        let title = take_line(&mut file);
        match str::from_utf8(&title).ok().and_then(|title| title.strip_prefix(NAME)?.parse().ok()) {
            Some(1..=FORMAT) => {
                Self::decode_rest(file).map_err(|cause| Unreadable::Damaged(cause.to_string()))
            }
            Some(later) if later > FORMAT => Err(Unreadable::Later(later)),
            _ => Err(Unreadable::Damaged("it names no format".into())),
        }
    }

    fn decode_rest(mut file: Bytes) -> Result<Self, crate::BoxError> {
        let head: Head = serde_json::from_slice(&take_line(&mut file))?;
        if let Stage::Refused { status, .. } = head.stage {
            http::StatusCode::from_u16(status)?;
        }
        let mut request = Request::builder().method(&*head.method).uri(head.uri);
        for (name, Latin1(value)) in head.headers {
            request = request.header(name, HeaderValue::from_maybe_shared(value)?);
        }
        if let Some(at) =
            head.expires_ms.and_then(|since| UNIX_EPOCH.checked_add(Duration::from_millis(since)))
        {
            request = request.extension(Expires(at));
        }
        if head.no_indexing {
            request = request.extension(NoIndexing);
        }
        if head.is_for_edges {
            request = request.extension(EdgeHost);
        }
        Ok(Self {
            id: head.id,
            account: head.account,
            names_account: head.names_account,
            file: head.file,
            stage: head.stage,
            request: request.body(file)?,
        })
    }
}

/// In hex.
pub(super) fn checksum(parts: &[&[u8]]) -> String {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    context.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// It is empty if no line ends.
fn take_line(file: &mut Bytes) -> Bytes {
    memchr::memchr(b'\n', file).map(|end| file.split_to(end + 1).slice(..end)).unwrap_or_default()
}

impl From<Latin1> for String {
    fn from(Latin1(bytes): Latin1) -> Self {
        bytes.iter().copied().map(char::from).collect()
    }
}

impl TryFrom<String> for Latin1 {
    type Error = std::char::TryFromCharError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.chars().map(u8::try_from).collect::<Result<Vec<_>, _>>().map(|bytes| Self(bytes.into()))
    }
}

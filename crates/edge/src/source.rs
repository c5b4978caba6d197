//! A document that an edge reads again and again, from a file or a URL.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{CACHE_CONTROL, ETAG, IF_NONE_MATCH};
use http::{HeaderValue, Request, StatusCode};
use larkwire_runtime::net::Network;
use larkwire_runtime::tls::ClientTls;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::followed_file;
use crate::web_client::{Url, WebClient};

const READ_LIMIT: Duration = Duration::from_secs(10);
/// A server may give a changed document its old ETag, as nginx does within one second or if files keep one date. So a tag
/// is trusted for a second for each so many bytes that it saves.
const BYTES_FOR_A_SECOND: usize = 256 << 10;
const LEAST_TRUST: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq)]
pub(crate) enum Source {
    File(PathBuf),
    Url(Url),
}

pub(crate) struct Reader {
    way: Way,
    most_bytes: usize,
}

enum Way {
    File(PathBuf),
    Url(Box<WebClient>, Mutex<Option<Tagged>>),
}

/// The last content that came whole, if it had an ETag.
#[derive(Clone)]
struct Tagged {
    tag: HeaderValue,
    content: Bytes,
    trusted_until: Instant,
}

impl Source {
    /// A relative path starts at `folder`.
    pub(crate) fn parse(text: &str, folder: &Path) -> Result<Self, String> {
        if text.contains("://") { text.parse().map(Self::Url) } else { Ok(Self::File(folder.join(text))) }
    }

    /// With no `tls`, an https URL is checked by the system's roots.
    pub(crate) fn reader(
        &self,
        most_bytes: usize,
        tls: Option<ClientTls>,
        network: Option<Arc<dyn Network>>,
    ) -> Reader {
        let way = match self {
            Self::File(path) => Way::File(path.clone()),
            Self::Url(url) => Way::Url(WebClient::new(url.clone(), tls, network).into(), Mutex::default()),
        };
        Reader { way, most_bytes }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => path.display().fmt(f),
            Self::Url(url) => url.fmt(f),
        }
    }
}

impl Reader {
    /// All of the document as it is now. It fails after 10 s.
    pub(crate) async fn read(&self) -> Result<Bytes, String> {
        let most_bytes = self.most_bytes;
        let read = async {
            match &self.way {
                Way::Url(client, known) => get(client, known, most_bytes).await,
                Way::File(path) => {
                    let path = path.clone();
                    let read =
                        tokio::task::spawn_blocking(move || followed_file::read(&path, most_bytes)).await;
                    read.unwrap_or_else(|error| Err(error.into()))
                        .map(Bytes::from)
                        .map_err(|it| it.to_string())
                }
            }
        };
        timeout(READ_LIMIT, read)
            .await
            .unwrap_or_else(|_| Err(format!("no answer has come in {READ_LIMIT:?}")))
    }
}

async fn get(client: &WebClient, known: &Mutex<Option<Tagged>>, most_bytes: usize) -> Result<Bytes, String> {
    let now = Instant::now();
    let earlier = known.lock().clone();
    let trusted = earlier.as_ref().filter(|earlier| now < earlier.trusted_until);
    let mut request = Request::new(Bytes::new());
    request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    request.headers_mut().extend(trusted.map(|trusted| (IF_NONE_MATCH, trusted.tag.clone())));
    let (mut head, content) = client.send(request, most_bytes).await?.into_parts();
    match (head.status, trusted) {
        (StatusCode::OK, _) => {
            // A new content may yet change within the second that its tag stands for (RFC 9110 section 8.8.2.2).
            let is_settled = earlier.as_ref().is_some_and(|earlier| earlier.content == content);
            let seconds = if is_settled { content.len() / BYTES_FOR_A_SECOND } else { 0 };
            let trusted_until = Instant::now() + Duration::from_secs(seconds as u64).max(LEAST_TRUST);
            *known.lock() =
                head.headers.remove(ETAG).map(|tag| Tagged { tag, content: content.clone(), trusted_until });
            Ok(content)
        }
        (StatusCode::NOT_MODIFIED, Some(trusted)) => Ok(trusted.content.clone()),
        (status, _) if status.is_redirection() => {
            Err(format!("it answers {status}: name the URL that it leads to"))
        }
        (status, _) => Err(format!("it answers {status}")),
    }
}

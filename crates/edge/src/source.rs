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
use tokio::time::timeout;

use crate::followed_file;
use crate::web_client::{Url, WebClient};

const READ_LIMIT: Duration = Duration::from_secs(10);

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
    /// With the last content that had an ETag.
    Url(Box<WebClient>, Mutex<Option<(HeaderValue, Bytes)>>),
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

async fn get(
    client: &WebClient,
    known: &Mutex<Option<(HeaderValue, Bytes)>>,
    most_bytes: usize,
) -> Result<Bytes, String> {
    let earlier = known.lock().clone();
    let mut request = Request::new(Bytes::new());
    request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    request.headers_mut().extend(earlier.iter().map(|(tag, _)| (IF_NONE_MATCH, tag.clone())));
    let (mut head, content) = client.send(request, most_bytes).await?.into_parts();
    match (head.status, earlier) {
        (StatusCode::OK, _) => {
            *known.lock() = head.headers.remove(ETAG).map(|tag| (tag, content.clone()));
            Ok(content)
        }
        (StatusCode::NOT_MODIFIED, Some((_, content))) => Ok(content),
        (status, _) if status.is_redirection() => {
            Err(format!("it answers {status}: name the URL that it leads to"))
        }
        (status, _) => Err(format!("it answers {status}")),
    }
}

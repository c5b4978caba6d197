//! How a client asks for an excerpt: `OPTIONS /?ADDRESS[&EDITION]`, with `larkwire-query: directory`.

use std::net::SocketAddr;

use http::request::Parts;
use http::{HeaderMap, Method, Request, Uri};

use super::Edition;
use crate::payment::{QUERY, Query};

const NAME: &str = "directory";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    /// Where the client has reached this edge.
    pub dialled: SocketAddr,
    /// The edition whose other cities it knows.
    pub known: Option<Edition>,
}

impl Question {
    pub fn to_head(self, authority: &str) -> Option<Parts> {
        let dialled = SocketAddr::new(self.dialled.ip(), self.dialled.port());
        let known = self.known.map(|edition| format!("&{:x}", edition.0)).unwrap_or_default();
        let uri =
            Uri::builder().scheme("https").authority(authority).path_and_query(format!("/?{dialled}{known}"));
        let request = Request::builder().method(Query::METHOD).uri(uri.build().ok()?).header(QUERY, NAME);
        Some(request.body(()).ok()?.into_parts().0)
    }

    pub fn from_head(head: &Parts) -> Option<Self> {
        Self::read(&head.method, &head.uri, &head.headers)
    }

    pub fn read(method: &Method, uri: &Uri, headers: &HeaderMap) -> Option<Self> {
        if method != Query::METHOD || headers.get(QUERY)? != NAME {
            return None;
        }
        let mut words = uri.query()?.split('&');
        let dialled = words.next()?.parse().ok()?;
        let known = words.next().and_then(|word| u32::from_str_radix(word, 16).ok());
        Some(Self { dialled, known: known.map(Edition) })
    }
}

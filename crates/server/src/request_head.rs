//! All that a server knows of a request but its body.

use std::time::Instant;

use bytes::Bytes;
use http::request::Parts;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{Method, Request, Uri, Version};
use larkwire_h3::Field;
use larkwire_runtime::{HeaderList, driver, message};

use super::heads::{Mapped, join_cookies};
use super::{Allowance, EarlyData, Interim, Peer, RawTarget, Software, Upgrade, UploadLimit, target};

/// A request's head, as a [`Handler`](super::Handler) gets it. A service finds the same in its request's extensions.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct RequestHead {
    /// Its method.
    pub method: Method,
    /// Over HTTP/1.1 it may have no authority.
    pub uri: Uri,
    /// Present where `uri` has had to escape the target.
    pub raw_target: Option<RawTarget>,
    /// In order and with names in lower case. Over HTTP/3 the pseudo-headers come first.
    pub fields: Vec<Field>,
    /// Who sent it.
    pub peer: Peer,
    /// When the worker read it, which is before it waited for its turn.
    pub arrived: Instant,
    /// Absent if the method is safe.
    pub software: Option<Software>,
    /// Its connection's memory.
    pub allowance: Allowance,
    /// Absent over HTTP/1.1.
    pub interim: Option<Interim>,
    /// Present if it has come before the end of its handshake.
    pub early: Option<EarlyData>,
    /// Present if it may switch protocols.
    pub upgrade: Option<Upgrade>,
    /// Present if it has a body, and has come over HTTP/3.
    pub upload_limit: Option<UploadLimit>,
}

/// The extension that holds [`RequestHead::arrived`] over TCP.
#[derive(Clone, Copy)]
pub(super) struct Arrived(pub(super) Instant);

/// What a request's pseudo-headers say.
pub(super) struct ControlData {
    pub(super) method: Method,
    pub(super) uri: Uri,
    pub(super) raw_target: Option<RawTarget>,
}

impl RequestHead {
    /// The head of a request that this server has given to a service over TCP.
    ///
    /// # Panics
    ///
    /// If the request has lost its [`Peer`] or its [`Allowance`].
    pub fn of_tcp(mut parts: Parts) -> Self {
        let extensions = &mut parts.extensions;
        Self {
            fields: message::all_fields(&[], &parts.headers),
            raw_target: extensions.remove(),
            peer: extensions.remove().expect("the server adds it to every request"),
            arrived: extensions.remove().map_or_else(driver::now, |Arrived(at)| at),
            software: extensions.remove(),
            allowance: extensions.remove().expect("the server adds it to every request"),
            interim: extensions.remove(),
            early: None,
            upgrade: extensions.remove(),
            upload_limit: None,
            method: parts.method,
            uri: parts.uri,
        }
    }

    /// For a service, over HTTP/3.
    pub(super) fn into_request(self, mapped: Mapped) -> Result<Request<()>, http::Error> {
        fn add<T: Clone + Send + Sync + 'static>(request: &mut Request<()>, extension: Option<T>) {
            if let Some(extension) = extension {
                request.extensions_mut().insert(extension);
            }
        }
        let mut request = Request::new(());
        *request.method_mut() = self.method;
        *request.uri_mut() = self.uri;
        *request.version_mut() = Version::HTTP_3;
        *request.headers_mut() = message::header_map_of(self.fields.iter().filter(|it| mapped(&it.name)))?;
        join_cookies(request.headers_mut())?;
        request.extensions_mut().insert(HeaderList(self.fields));
        request.extensions_mut().insert(self.peer);
        request.extensions_mut().insert(self.allowance);
        add(&mut request, self.raw_target);
        add(&mut request, self.software);
        add(&mut request, self.interim);
        add(&mut request, self.early);
        add(&mut request, self.upload_limit);
        Ok(request)
    }
}

impl ControlData {
    /// Reads fields that have passed HTTP/3's checks. The URI shares their memory.
    pub(super) fn read(fields: &[Field]) -> Result<Self, http::Error> {
        let mut method = Method::GET;
        let mut uri = http::uri::Parts::default();
        let mut raw_target = None;
        for Field { name, value, .. } in fields {
            match &name[..] {
                b":method" => method = Method::from_bytes(value)?,
                b":scheme" => uri.scheme = Some(Scheme::try_from(&value[..])?),
                b":authority" => uri.authority = Some(Authority::from_maybe_shared(value.clone())?),
                b":path" => {
                    let escaped = target::escape(value).map(Bytes::from);
                    if escaped.is_some() {
                        raw_target = Some(RawTarget(value.clone()));
                    }
                    let path = escaped.unwrap_or_else(|| value.clone());
                    uri.path_and_query = Some(PathAndQuery::from_maybe_shared(path)?);
                }
                _ if uri.authority.is_some() => break,
                b"host" => uri.authority = Some(Authority::from_maybe_shared(value.clone())?),
                _ => {}
            }
        }
        Ok(Self { method, uri: Uri::from_parts(uri)?, raw_target })
    }
}

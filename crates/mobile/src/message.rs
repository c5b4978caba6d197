//! Requests and responses, and their conversion to and from `http`'s types.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::{Extensions, HeaderMap, HeaderName, HeaderValue};
use larkwire::client::{EdgeHost, HandleUnused, Keyed, NoIndexing, SafeToRunLate, Status, Streaming};
use larkwire::{Body, MaxSilence, Timeouts};

use crate::{BypassProxy, Handle, Metrics, RequestError, codings, metrics};

/// The longest body that is handed over in one piece.
pub(crate) const WHOLE_BODY_LIMIT: usize = 64 << 20;

/// A request.
#[derive(uniffi::Record)]
pub struct Request {
    /// An absolute `https` URL.
    pub url: String,
    /// The method, in capitals.
    #[uniffi(default = "GET")]
    pub method: String,
    /// A name may be repeated.
    #[uniffi(default = [])]
    pub headers: Vec<Header>,
    /// The body.
    #[uniffi(default = None)]
    pub body: Option<Vec<u8>>,
    /// From 0, the most urgent, to 7 (RFC 9218). With none, small messages go ahead of large ones.
    #[uniffi(default = None)]
    pub urgency: Option<i32>,
    /// How long to wait for the response's head, and for a stalled body. The default is 75 s, and 0 is for ever.
    #[uniffi(default = None)]
    pub timeout_ms: Option<i64>,
    /// The handle of a payment: one from `prepare`, or one to resume from.
    #[uniffi(default = None)]
    pub handle: Option<Arc<Handle>>,
    /// Whether a request without an idempotency key is given one, which makes it a payment. By default it is not,
    /// and a route that requires a key answers 400.
    #[uniffi(default = None)]
    pub add_key: Option<bool>,
    /// For a PUT or DELETE with no key: a copy of it does no harm if it runs after later requests. It is then sent
    /// again when its edge fails, as a read is.
    #[uniffi(default = false)]
    pub safe_to_run_late: bool,
    /// Lists its host for this request, as `Config.edge_hosts` does for all.
    #[uniffi(default = false)]
    pub is_for_edges: bool,
    /// Declares a write to be a stream. Its response is handed over with its head, which is then no success, and
    /// closing it cancels the request.
    #[uniffi(default = false)]
    pub streaming: bool,
    /// The name of a value that this request makes the newest, such as a position. Requests of one name go one at a
    /// time, and a newer one replaces any that has yet to leave. A payment can have none.
    #[uniffi(default = None)]
    pub latest: Option<String>,
    /// For the bindings' own use, in place of `latest`.
    #[uniffi(default = None)]
    pub place: Option<Arc<Latest>>,
    /// Asks for brotli or gzip, in place of any `accept-encoding`, and unpacks the response.
    #[uniffi(default = false)]
    pub gzip: bool,
    /// For a URL or header with text from a stranger. Every value is spelled out, so that the request's size cannot
    /// confirm a guess at what other requests have carried.
    #[uniffi(default = false)]
    pub no_indexing: bool,
    /// The client pings, so as to notice a silence this long. A subscription then looks for another edge, and any other
    /// request fails.
    #[uniffi(default = None)]
    pub max_silence_ms: Option<i64>,
    /// In place of `body`, the path of a file that is read as it is sent. It can be sent again at any size, if the request
    /// may be repeated. If it changes meanwhile, the request fails and no server gets its end.
    #[uniffi(default = None)]
    pub body_file: Option<String>,
}

/// For the bindings' own use: a request's place in the order of its name, for one that is started some time later.
#[derive(uniffi::Object)]
pub struct Latest(pub(crate) larkwire::client::Latest);

/// One header.
#[derive(Clone, uniffi::Record)]
pub struct Header {
    /// In lower case, when received.
    pub name: String,
    /// The value.
    pub value: String,
    /// Each character of the value stands for one byte. That is so for a received value that is not UTF-8.
    #[uniffi(default = false)]
    pub is_latin1: bool,
}

/// A response's status and headers.
#[derive(Clone, uniffi::Record)]
pub struct Head {
    /// The status code.
    pub status: i32,
    /// The major version of HTTP: 3, or 2 or 1 while UDP is blocked.
    pub http_version: i32,
    /// The headers.
    pub headers: Vec<Header>,
    /// The handle, if the request had an idempotency key.
    #[uniffi(default = None)]
    pub handle: Option<Arc<Handle>>,
}

/// A whole response.
#[derive(uniffi::Record)]
pub struct Response {
    /// The status and headers.
    pub head: Head,
    /// The body.
    pub body: Vec<u8>,
    /// Its timings and sizes.
    pub metrics: Metrics,
}

/// The response behind a failure with the cause `Unauthorized`.
#[derive(Clone, uniffi::Record)]
pub struct Challenge {
    /// Its headers.
    pub headers: Vec<Header>,
    /// Its body, or nothing if that was late or over 1 KiB.
    pub body: Vec<u8>,
}

/// A request extension that is given the client's own error, which may hold a refusal.
pub(crate) type FailureSlot = Arc<OnceLock<larkwire::Error>>;

/// What the ledger knows of a payment.
#[derive(uniffi::Enum)]
pub enum PaymentStatus {
    /// It ran.
    Answered {
        /// Its response.
        response: Response,
    },
    /// It ran, but its response is not available.
    Completed,
    /// It is running now.
    Running,
    /// It has not run so far. An attempt that is still on its way yet may, so resume it: do not start anew.
    Absent,
    /// Its key belongs to another caller.
    Taken,
    /// Only an operator can say.
    Unknown,
}

impl Request {
    /// Checks the request on the caller's thread, and returns the work of sending it, with `body` if there is one.
    pub(crate) fn send(
        mut self,
        client: Result<larkwire::Client, RequestError>,
        proxy: BypassProxy,
        extensions: Extensions,
        body: Option<Body>,
    ) -> impl Future<Output = Result<http::Response<Body>, RequestError>> + use<> {
        let unpacks = self.gzip && self.method != "HEAD";
        let handle = self.handle.take();
        let first_use = handle.as_ref().and_then(|handle| handle.begin_use());
        let ready = client.and_then(|client| {
            let name = self.latest.take();
            let file = self.take_file(body.is_some())?;
            let mut request = self.into_http(proxy)?;
            if let Some(file) = file {
                *request.body_mut() = file;
            }
            if let Some(name) = name {
                request.extensions_mut().get_or_insert_with(|| client.latest(&name));
            }
            Ok((client, request))
        });
        async move {
            let sent = async {
                let (client, mut request) = ready?;
                if let Some(body) = body {
                    *request.body_mut() = body;
                }
                if unpacks {
                    codings::ask(request.headers_mut())?;
                }
                let slot = extensions.get::<FailureSlot>().cloned();
                request.extensions_mut().extend(extensions);
                let sent = match (&handle, first_use) {
                    (Some(handle), None) => client.resume(handle.inner(), request).await,
                    (_, Some(mut prepared)) => {
                        prepared.extend(std::mem::take(request.extensions_mut()));
                        *request.extensions_mut() = prepared;
                        client.send(request).await
                    }
                    (None, None) => client.send(request).await,
                };
                if let (Some(slot), Err(error)) = (slot, &sent) {
                    _ = slot.set(error.clone());
                }
                if let (Some(handle), Ok(response)) = (&handle, &sent)
                    && response.extensions().get::<HandleUnused>().is_some()
                {
                    handle.give_use_back();
                }
                Ok(if unpacks { codings::unpack(sent?) } else { sent? })
            };
            sent.await.map_err(|error| match &handle {
                Some(handle) if handle.is_used_beyond(1) => handle.in_doubt(error),
                _ => error,
            })
        }
    }

    /// Opens `body_file`, if there is one.
    fn take_file(&mut self, has_writer: bool) -> Result<Option<Body>, RequestError> {
        let Some(path) = self.body_file.take() else { return Ok(None) };
        if has_writer || self.body.is_some() {
            return Err(RequestError::invalid(
                "a request with a body file has no other body: use `send` or `start`",
            ));
        }
        let file = Body::from_file(&path);
        file.map(Some).map_err(|error| RequestError::invalid(format!("cannot send {path}: {error}")))
    }

    pub(crate) fn into_http(self, proxy: BypassProxy) -> Result<http::Request<Body>, RequestError> {
        let request = http::Request::builder().method(self.method.as_str()).uri(self.url);
        let mut request =
            request.body(self.body.unwrap_or_default().into()).map_err(RequestError::invalid)?;
        if let Some(host) = request.uri().host() {
            proxy.check(&format!("{host}:{}", request.uri().port_u16().unwrap_or(443)))?;
        }
        *request.headers_mut() = header_map(self.headers)?;
        if let Some(limit) = self.max_silence_ms {
            request.extensions_mut().insert(silence(limit).map_err(RequestError::invalid)?);
        }
        if let Some(urgency) = self.urgency {
            let urgency = check_urgency(urgency).map_err(RequestError::invalid)?;
            let priority = format!("u={urgency}").try_into().map_err(RequestError::invalid)?;
            request.headers_mut().append("priority", priority);
        }
        if let Some(timeout_ms) = self.timeout_ms {
            let timeout = match u64::try_from(timeout_ms) {
                Ok(0) => Duration::MAX,
                Ok(timeout_ms) => Duration::from_millis(timeout_ms),
                Err(_) => return Err(RequestError::invalid("the timeout is negative")),
            };
            request.extensions_mut().insert(Timeouts { head: timeout, body_stall: timeout });
        }
        if let Some(place) = self.place {
            request.extensions_mut().insert(place.0.clone());
        }
        if self.safe_to_run_late {
            request.extensions_mut().insert(SafeToRunLate);
        }
        if self.streaming {
            request.extensions_mut().insert(Streaming);
        }
        if self.no_indexing {
            request.extensions_mut().insert(NoIndexing);
        }
        if self.is_for_edges {
            request.extensions_mut().insert(EdgeHost);
        }
        if self.add_key == Some(true) {
            request.extensions_mut().insert(Keyed);
        }
        Ok(request)
    }
}

impl Head {
    pub(crate) fn of<B>(response: &http::Response<B>) -> Self {
        Self {
            status: response.status().as_u16().into(),
            http_version: metrics::major(response.version()),
            headers: headers(response.headers()),
            handle: response.extensions().get().cloned().map(|handle| Arc::new(Handle::sent(handle))),
        }
    }
}

impl Response {
    pub(crate) async fn read(response: http::Response<Body>) -> Result<Self, RequestError> {
        let (head, meter) = (Head::of(&response), metrics::meter(&response));
        let handle = response.extensions().get::<larkwire::payment::Handle>().cloned();
        let read = response.into_body().bytes(WHOLE_BODY_LIMIT).await;
        let body = read.map_err(|error| handle.into_iter().fold(error, larkwire::Error::with_handle))?.into();
        Ok(Self { head, body, metrics: Metrics::read(&meter) })
    }
}

impl PaymentStatus {
    pub(crate) async fn read(status: Status) -> Result<Self, RequestError> {
        Ok(match status {
            Status::Answered(response) => Self::Answered { response: Response::read(response).await? },
            Status::Completed => Self::Completed,
            Status::Running => Self::Running,
            Status::Absent => Self::Absent,
            Status::Taken => Self::Taken,
            Status::Unknown => Self::Unknown,
        })
    }
}

pub(crate) fn silence(milliseconds: i64) -> Result<MaxSilence, &'static str> {
    match u64::try_from(milliseconds) {
        Ok(limit @ 1..) => Ok(MaxSilence::new(Duration::from_millis(limit))),
        _ => Err("the longest silence must be above 0 ms"),
    }
}

pub(crate) fn check_urgency(urgency: i32) -> Result<u8, String> {
    match u8::try_from(urgency) {
        Ok(urgency @ 0..=7) => Ok(urgency),
        _ => Err(format!("the urgency is {urgency}, but must be from 0 to 7")),
    }
}

pub(crate) fn header_map(headers: Vec<Header>) -> Result<HeaderMap, RequestError> {
    let mut map = HeaderMap::new();
    for Header { name, value, is_latin1 } in headers {
        let invalid =
            || RequestError::invalid(format!("the header {name:?} has a character that HTTP forbids"));
        let bytes = match is_latin1 {
            true => value.chars().map(u8::try_from).collect::<Result<_, _>>().map_err(|_| invalid())?,
            false => value.into_bytes(),
        };
        let value = HeaderValue::try_from(bytes).map_err(|_| invalid())?;
        let name = HeaderName::try_from(&name).map_err(|_| invalid())?;
        map.try_append(name, value).map_err(RequestError::invalid)?;
    }
    Ok(map)
}

pub(crate) fn headers(map: &HeaderMap) -> Vec<Header> {
    map.iter().map(|(name, value)| header(name, value)).collect()
}

fn header(name: &HeaderName, value: &HeaderValue) -> Header {
    let (value, is_latin1) = match str::from_utf8(value.as_bytes()) {
        Ok(text) => (text.to_owned(), false),
        Err(_) => (value.as_bytes().iter().copied().map(char::from).collect(), true),
    };
    Header { name: name.to_string(), value, is_latin1 }
}

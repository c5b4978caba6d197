//! The Larkwire client for Kotlin, Swift and Python, through UniFFI. See docs/reference/mobile.md.
//!
//! Numbers are signed throughout, since Java cannot call Kotlin functions that take unsigned ones.

mod blocking;
mod call;
mod codings;
mod error;
mod file_pieces;
mod forks;
mod handle;
mod invalid_input;
mod message;
mod metrics;
mod mode;
mod networks;
mod outbox;
mod peer;
mod per_process;
mod proxy;
mod python;
mod reach;
mod records;
mod request_body;
mod runtime;
mod subscription;

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use http::Extensions;
use larkwire::client::{EdgeHost, ReplayLimit, UntimedBody};
use larkwire::payment::{QUERY, Query};
use larkwire::{Timeouts, UploadProgress};

pub use self::blocking::{ResponseEnd, ResponsePiece, ResponseStart};
pub use self::call::Call;
pub use self::error::{Cause, RequestError};
pub use self::file_pieces::FilePieces;
pub use self::handle::Handle;
pub use self::invalid_input::InvalidInput;
pub use self::message::{Challenge, Head, Header, Latest, PaymentStatus, Request, Response};
pub use self::metrics::Metrics;
pub use self::mode::Mode;
use self::networks::NetworkSettings;
pub use self::networks::{DeviceNetwork, SecondPath, SocketBinder};
pub use self::outbox::{Fate, Outbox, OutboxEntry, OutboxError, OutboxReport, OutboxSender};
pub use self::peer::{Peer, PeerCheck};
use self::per_process::PerProcess;
pub use self::proxy::{BypassProxy, ProxyLookup, set_proxy_lookup};
use self::reach::Lookout;
pub use self::records::{AttemptRecord, Records, RequestEnding, RequestRecord};
pub use self::runtime::wake_directly;
pub use self::subscription::{Event, EventFeed, HeadersQuestion, SubscriptionNews};

uniffi::setup_scaffolding!("larkwire");

/// The most of an upload that is kept, so that it can be sent again.
const KEPT_UPLOAD_BYTES: usize = 8 << 20;

/// A client's settings.
#[derive(Clone, uniffi::Record)]
pub struct Config {
    /// Each is `HOST`, `HOST:PORT` or `ZONE=HOST:PORT`. With none, a request goes to the host in its own URL.
    #[uniffi(default = [])]
    pub edges: Vec<String>,
    /// The name that certificates must be valid for. By default it is the host being dialled.
    #[uniffi(default = None)]
    pub server_name: Option<String>,
    /// The certificates to trust, in place of the platform's. On Android, pass `platformRoots()`.
    #[uniffi(default = None)]
    pub root_pem: Option<String>,
    /// What `save_state` gave in the app's last run. It is only a hint, so damaged text is ignored.
    #[uniffi(default = None)]
    pub saved_state: Option<String>,
    /// Whether to use HTTP/2 or HTTP/1.1 while UDP is blocked.
    #[uniffi(default = true)]
    pub tcp_fallback: bool,
    /// Each is `sha256/BASE64`. With any, one must be the server's key or have signed a path to it.
    #[uniffi(default = [])]
    pub pins: Vec<String>,
    /// Whether to connect directly even where the system names a proxy. Larkwire cannot use one, so by default it
    /// refuses.
    #[uniffi(default = false)]
    pub bypass_proxy: BypassProxy,
    /// Hosts that the edges serve although their certificates do not name them. A request for a host that is neither
    /// named nor listed is not processed.
    #[uniffi(default = [])]
    pub edge_hosts: Vec<String>,
    /// Fails a request once nothing has answered for this long. By default it waits until its own deadline.
    #[uniffi(default = None)]
    pub silence_limit_ms: Option<i64>,
    /// When the second network of `set_networks` is used. By default, when the first is late.
    #[uniffi(default = None)]
    pub second_path: Option<SecondPath>,
    /// A folder for TLS tickets, with which the app's next launch has its first answer in one round trip. They are
    /// credentials, so it must be private and left out of backups, as the app's cache folder is.
    #[uniffi(default = None)]
    pub ticket_folder: Option<String>,
}

impl Config {
    fn build(&self) -> Result<larkwire::Client, InvalidInput> {
        let saved = self.saved_state.as_ref().and_then(|text| serde_json::from_str(text).ok());
        let mut builder =
            larkwire::Client::builder().tcp_fallback(self.tcp_fallback).restore(saved.unwrap_or_default());
        builder =
            self.pins.iter().fold(builder.bypass_proxy(self.bypass_proxy.0), |builder, pin| builder.pin(pin));
        builder = self.edges.iter().fold(builder, |builder, edge| builder.edge(edge));
        builder = self.edge_hosts.iter().fold(builder, |builder, host| builder.edge_host(host));
        if let Some(limit) = self.silence_limit_ms {
            match u64::try_from(limit) {
                Ok(limit @ 1..) => builder = builder.silence_limit(Duration::from_millis(limit)),
                _ => return Err(InvalidInput::new("the silence limit must be above 0 ms, or be left out")),
            }
        }
        if let Some(second_path) = self.second_path {
            builder = builder.second_path(second_path.into());
        }
        if let Some(name) = &self.server_name {
            builder = builder.server_name(name);
        }
        match self.ticket_folder.as_deref() {
            None => {}
            Some("") => return Err(InvalidInput::new("the ticket folder must be a path, or be left out")),
            Some(folder) => builder = builder.ticket_folder(folder),
        }
        match &self.root_pem {
            Some(pem) => builder = builder.root_pem(pem),
            // Rust can reach Android's trust store only through JNI, which these bindings do not set up.
            None if cfg!(target_os = "android") => {
                return Err(InvalidInput::new("set rootPem to platformRoots()"));
            }
            None => {}
        }
        // A fork copies the caller's random generator, so two processes would mint the same IDs.
        let built = std::thread::spawn(|| builder.build()).join();
        built.unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map_err(InvalidInput::new)
    }
}

/// Sends requests over one connection, and retries what is safe. An app needs just one.
#[derive(uniffi::Object)]
pub struct Client {
    inner: PerProcess<larkwire::Client>,
    config: Config,
    edges: Mutex<Vec<String>>,
    networks: Mutex<NetworkSettings>,
    mode: Mutex<larkwire::client::Mode>,
    lookout: PerProcess<Lookout>,
    /// That of every subscription which states none.
    max_silence: PerProcess<larkwire::MaxSilence>,
}

#[uniffi::export]
impl Client {
    /// Checks the settings. Nothing is sent until the client is used.
    #[uniffi::constructor]
    pub fn new(config: Config) -> Result<Self, InvalidInput> {
        Ok(Self {
            inner: PerProcess::of(config.build()?),
            edges: Mutex::new(config.edges.clone()),
            networks: Mutex::default(),
            mode: Mutex::default(),
            lookout: PerProcess::new(),
            max_silence: PerProcess::new(),
            config,
        })
    }

    /// The settings that it was made with, and its current edges.
    pub fn config(&self) -> Config {
        Config { edges: self.edges(), ..self.config.clone() }
    }

    /// The current list of edges.
    pub fn edges(&self) -> Vec<String> {
        self.edges.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Replaces the list of edges. If the current edge is not on it, open requests finish there and new ones go
    /// elsewhere. On an error nothing changes.
    pub fn set_edges(&self, edges: Vec<String>) -> Result<(), InvalidInput> {
        let inner = self.try_inner()?;
        let mut current = self.edges.lock().unwrap_or_else(PoisonError::into_inner);
        inner.set_edges(&edges).map_err(InvalidInput::new)?;
        *current = edges;
        Ok(())
    }

    /// Sends a request and reads its whole response, of up to 64 MiB.
    pub async fn send(&self, request: Request) -> Result<Response, RequestError> {
        let sent = request.send(self.for_request(), self.config.bypass_proxy, Extensions::new(), None);
        runtime::run(async { Response::read(sent.await?).await }).await
    }

    /// Starts a request whose response is read as it comes, and which can be cancelled.
    pub fn start(&self, request: Request) -> Call {
        self.begin(request, BodyShape::Whole, None, Extensions::new())
    }

    /// Starts a stream both ways. Its body goes on after `request.body` with each `write`, until `finish`.
    ///
    /// It is `streaming`, and has no time limit unless it sets one, since either side may rightly be quiet.
    pub fn open(&self, request: Request) -> Call {
        self.begin(request, BodyShape::Duplex, None, Extensions::new())
    }

    /// Starts a request whose body, of any size, goes on after `request.body` with each `write`, until `finish`.
    ///
    /// A write waits until nearly all before it has left. The request can be sent again within its first 8 MiB.
    /// A file is better given as `request.body_file`.
    pub fn upload(&self, request: Request) -> Call {
        self.begin(request, BodyShape::Upload, None, Extensions::new())
    }

    /// For the bindings' own use: the next place in the order of `name`.
    pub fn latest(&self, name: &str) -> Latest {
        Latest(self.inner().latest(name))
    }

    /// For the bindings' own use: waits for an edge that answers, and fails as soon as the client is offline.
    pub async fn reach(&self) -> Result<(), RequestError> {
        self.lookout.get_or_default().reach(self.for_request()?).await
    }

    /// For the bindings' own use: the server that `request` would go to now. It connects, and sends nothing.
    /// There is none if the edge does not speak for the request's host.
    pub async fn peer(&self, request: Request) -> Result<Option<Peer>, RequestError> {
        let (client, request) = (self.for_request()?, request.into_http(self.config.bypass_proxy)?);
        peer::ask(request, async move |request| peer::of(&client, &request).await).await
    }

    /// For the bindings' own use: `peer`, but with no wait for a handshake that takes early data.
    pub async fn early_peer(&self, request: Request) -> Result<Option<Peer>, RequestError> {
        let client = self.for_request()?;
        let request = request.into_http(self.config.bypass_proxy)?;
        peer::ask(request, async move |request| peer::unless_foreign(client.early_peer(&request).await)).await
    }

    /// For the bindings' own use: `peer`, after a question that edges answer themselves, so that a dead one is left.
    pub async fn live_peer(&self, request: Request) -> Result<Option<Peer>, RequestError> {
        let client = self.for_request()?;
        let request = request.into_http(self.config.bypass_proxy)?;
        let has_others = !self.edges().is_empty();
        peer::ask(request, async move |mut request| {
            if has_others {
                *request.method_mut() = Query::METHOD;
                request.headers_mut().insert(QUERY, Query::Stamp.into());
                // Its failure says nothing of the app's request.
                _ = client.send_unrecorded(request.clone()).await;
            }
            peer::of(&client, &request).await
        })
        .await
    }

    /// For the bindings' own use: if `request` would go to `stale`, has it meet the server's present certificate.
    pub async fn forget_peer(&self, request: Request, stale: Peer) -> Result<(), RequestError> {
        let (client, request) = (self.for_request()?, request.into_http(self.config.bypass_proxy)?);
        runtime::run(async move {
            let peer = client.peer(&request.map(drop)).await?;
            if Peer::from(peer.clone()).certificates == stale.certificates {
                client.forget_peer(&peer);
            }
            Ok(())
        })
        .await
    }

    /// For the bindings' own use: `start` or `open`, but only to servers like `accepted` and to those that `others`
    /// accepts. The caller times the reads of the response's body, and every wait of a body that comes in pieces.
    pub fn start_checked(
        &self,
        request: Request,
        shape: BodyShape,
        accepted: Peer,
        others: Box<dyn PeerCheck>,
    ) -> Call {
        let others = Arc::from(others);
        let mut extensions = Extensions::new();
        extensions.insert(peer::check(accepted, Arc::downgrade(&others)));
        extensions.insert(UntimedBody);
        self.begin(request, shape, Some(others), extensions)
    }

    /// Makes a new payment's handle, also if the request has an old one. Store it, then send the request with it.
    pub async fn prepare(&self, request: Request) -> Result<Arc<Handle>, RequestError> {
        let (client, mut request) = (self.for_request()?, request.into_http(self.config.bypass_proxy)?);
        // The handle keeps the extensions. Of this request's own, only these two are used, and only now.
        let mut own = std::mem::take(request.extensions_mut());
        if let Some(timeouts) = own.remove::<Timeouts>() {
            request.extensions_mut().insert(timeouts);
        }
        if let Some(listed) = own.remove::<EdgeHost>() {
            request.extensions_mut().insert(listed);
        }
        runtime::run(async move {
            let handle = client.prepare(&mut request).await?;
            request.extensions_mut().remove::<Timeouts>();
            request.extensions_mut().remove::<EdgeHost>();
            Ok(Arc::new(Handle::prepared(handle, request.into_parts().0.extensions)))
        })
        .await
    }

    /// Asks what became of a payment, without running it. `request` gives its URL and the caller's credentials.
    pub async fn status(&self, handle: Arc<Handle>, request: Request) -> Result<PaymentStatus, RequestError> {
        let client = self.for_request().map_err(|error| handle.in_doubt(error))?;
        let request = request.into_http(self.config.bypass_proxy).map_err(|error| handle.in_doubt(error))?;
        runtime::run(async move { PaymentStatus::read(client.status(handle.inner(), request).await?).await })
            .await
    }

    /// Connects to an edge now, so that the first request need not wait for a handshake.
    pub async fn connect(&self) -> Result<(), RequestError> {
        for edge in self.edges() {
            self.config
                .bypass_proxy
                .check(edge.split_once('=').map_or(&*edge, |(_zone, host)| host).trim())?;
        }
        let client = self.for_request()?;
        runtime::run(async move { Ok(client.connect().await?) }).await
    }

    /// Whether requests are waiting and nothing has answered for some seconds. An idle client is never offline.
    pub fn is_offline(&self) -> bool {
        self.inner().is_offline()
    }

    /// Waits until `is_offline` gives `is_offline`, as for a banner.
    pub async fn until_offline(&self, is_offline: bool) {
        let mut state = self.inner().offline();
        // The sender lives as long as this client.
        runtime::run(async move { _ = state.wait_for(|now| *now == is_offline).await }).await;
    }

    /// Call this when the default network changes. Open requests move to the new one.
    pub fn network_changed(&self) {
        self.inner().network_changed();
    }

    /// Hands the client the device's networks, the preferred one first. Call it again whenever they change.
    ///
    /// The second is used while the first is late or failing. With an empty list, the system chooses one network.
    #[uniffi::method(default(binder = None))]
    pub fn set_networks(&self, networks: Vec<DeviceNetwork>, binder: Option<Box<dyn SocketBinder>>) {
        let inner = self.inner();
        let binder = binder.map(Arc::from);
        let mut settings = self.networks.lock().unwrap_or_else(PoisonError::into_inner);
        settings.networks = networks.into_iter().map(|network| network.bound_by(binder.clone())).collect();
        inner.set_networks(settings.networks.clone());
    }

    /// The UDP payload that this client has sent and received on metered networks.
    pub fn metered_bytes(&self) -> i64 {
        self.inner().metered_bytes().try_into().unwrap_or(i64::MAX)
    }

    /// Leaves metered networks once `metered_bytes` reaches `bytes`, unless all are metered. There is no cap at first.
    pub fn set_metered_cap(&self, bytes: Option<i64>) -> Result<(), InvalidInput> {
        let cap = bytes.map(u64::try_from).transpose();
        let cap =
            cap.map_err(|_| InvalidInput::new("the metered cap must be 0 or more bytes, or be left out"))?;
        let inner = self.try_inner()?;
        let mut settings = self.networks.lock().unwrap_or_else(PoisonError::into_inner);
        settings.metered_cap = cap;
        inner.set_metered_cap(cap);
        Ok(())
    }

    /// Lets tiles and other bulk responses come over both networks at once, until three quarters of the metered cap
    /// are spent. It is off at first, since the second network then carries up to half of the bytes.
    pub fn set_bulk_on_both_networks(&self, allowed: bool) -> Result<(), InvalidInput> {
        let inner = self.try_inner()?;
        let mut settings = self.networks.lock().unwrap_or_else(PoisonError::into_inner);
        settings.bulk_on_both = allowed;
        inner.set_bulk_on_both_networks(allowed);
        Ok(())
    }

    /// What the client has learned about its edges, for `saved_state` in the app's next run. It holds no secret.
    pub fn save_state(&self) -> String {
        serde_json::to_string(&self.inner().save()).expect("saved state is plain data")
    }

    /// A trace ID of 32 hex digits, which costs about a byte in a header. Never use a minted ID as a secret.
    pub fn mint_trace_id(&self) -> String {
        hex::encode(self.inner().minter().trace_id())
    }

    /// A span ID of 16 hex digits, which costs about a byte in a header.
    pub fn mint_span_id(&self) -> String {
        hex::encode(self.inner().minter().span_id())
    }

    /// A version 4 UUID, which costs about a byte in a header. Never use it as an idempotency key.
    pub fn mint_uuid(&self) -> String {
        uuid::Uuid::from_bytes(self.inner().minter().uuid()).to_string()
    }
}

/// For the bindings' own use: how a request's body is given.
#[derive(Clone, Copy, uniffi::Enum)]
pub enum BodyShape {
    /// With the request.
    Whole,
    /// A piece at a time, while the response is read.
    Duplex,
    /// A piece at a time, before the response.
    Upload,
}

impl Client {
    fn begin(
        &self,
        mut request: Request,
        shape: BodyShape,
        check: Option<Arc<dyn PeerCheck>>,
        mut extensions: Extensions,
    ) -> Call {
        let upload = UploadProgress::default();
        let open = |request: &mut Request, pace| {
            Some(request_body::open(request.body.take().unwrap_or_default(), pace))
        };
        let opened = match shape {
            BodyShape::Whole => None,
            BodyShape::Duplex => {
                request.streaming = true;
                request.timeout_ms.get_or_insert(0);
                open(&mut request, None)
            }
            BodyShape::Upload => {
                extensions.insert(ReplayLimit(KEPT_UPLOAD_BYTES));
                open(&mut request, Some(upload.clone()))
            }
        };
        if opened.is_some() || request.body.is_some() || request.body_file.is_some() {
            extensions.insert(upload.clone());
        }
        let (writer, body) = opened.unzip();
        // Only the interceptor has a check, and it has just asked the system about a proxy.
        let proxy = if check.is_some() { BypassProxy(true) } else { self.config.bypass_proxy };
        let stream = request.streaming.then(|| request.body.as_ref().map_or(0, Vec::len) as u64);
        Call::start(check, writer, upload, stream, |own| {
            extensions.extend(own);
            request.send(self.for_request(), proxy, extensions, body)
        })
    }

    fn try_inner(&self) -> Result<&larkwire::Client, InvalidInput> {
        self.inner.get_or_make(|| {
            let client = self.config().build()?;
            let settings = self.networks.lock().unwrap_or_else(PoisonError::into_inner);
            client.set_networks(settings.networks.clone());
            client.set_metered_cap(settings.metered_cap);
            client
                .set_mode(*self.mode.lock().unwrap_or_else(PoisonError::into_inner))
                .map_err(InvalidInput::new)?;
            client.set_bulk_on_both_networks(settings.bulk_on_both);
            Ok(client)
        })
    }

    fn for_request(&self) -> Result<larkwire::Client, RequestError> {
        self.try_inner().cloned().map_err(RequestError::invalid)
    }

    fn inner(&self) -> &larkwire::Client {
        self.try_inner().expect("the settings work after a fork as they did before it")
    }
}

/// Whether a request has no effect, so that it may be sent any number of times. The query is as the URL has it.
#[uniffi::export(default(query = None, header_names = []))]
pub fn is_read(method: &str, query: Option<String>, mut header_names: Vec<String>) -> bool {
    header_names.iter_mut().for_each(|name| name.make_ascii_lowercase());
    let names = header_names.iter().map(String::as_bytes);
    larkwire::proto::Effect::of(method.as_bytes(), query.unwrap_or_default().as_bytes(), names).is_read()
}

/// For the bindings' own use: whether an edge takes a request with this method and a key for a payment.
#[uniffi::export]
pub fn honours_key(method: &str) -> bool {
    !larkwire::semantics::is_surely_safe(method.as_bytes())
}

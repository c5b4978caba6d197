//! The edge's own requests to a URL in its settings, over HTTP/1.1. No client's request goes this way.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::header::{HOST, USER_AGENT};
use http::{HeaderValue, Request, Response, Uri};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use larkwire_runtime::BoxError;
use larkwire_runtime::net::{Network, Stream};
use larkwire_runtime::tls::ClientTls;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

/// How often the name of a kept connection is looked up again.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);
/// A kept connection serves on if that takes longer, so that an outage of DNS stops nothing.
const LOOKUP_WAIT: Duration = Duration::from_millis(500);
/// How long one address has before the next is tried too (RFC 8305 section 5).
const STAGGER: Duration = Duration::from_millis(250);

/// An absolute `http` or `https` URL. It is shown without its query, which may hold a token.
#[derive(Clone, PartialEq)]
pub(crate) struct Url(Uri);

/// It keeps one connection between requests, for as long as the URL's host has that address.
pub(crate) struct WebClient {
    url: Url,
    tls: OnceLock<ClientTls>,
    network: Option<Arc<dyn Network>>,
    idle: Mutex<Option<Connection>>,
    /// The address of a request that has not ended well. It may take connections and answer nothing, so it is tried last.
    suspect: Mutex<Option<SocketAddr>>,
}

/// One address of the URL's host.
struct Found {
    address: SocketAddr,
    looked_up_at: Instant,
}

struct Connection {
    peer: Found,
    sender: SendRequest<Full<Bytes>>,
    _driver: AbortOnDropHandle<hyper::Result<()>>,
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let form = "write a URL such as \"https://files.example.com/list.txt\"";
        let uri: Uri = text.parse().map_err(|error| format!("{error}: {form}"))?;
        let (Some("http" | "https"), Some(authority)) = (uri.scheme_str(), uri.authority()) else {
            return Err(form.into());
        };
        if authority.as_str().contains('@') {
            return Err("a URL may not hold a user or a password: put a token in its query".into());
        }
        if authority.host().is_empty() || authority.port().is_none() && authority.as_str() != authority.host()
        {
            return Err(format!("its host or port is wrong: {form}"));
        }
        Ok(Self(uri))
    }
}

impl Url {
    pub(crate) fn is_https(&self) -> bool {
        self.0.scheme_str() == Some("https")
    }

    /// Whether no request for it leaves this machine.
    pub(crate) fn is_loopback(&self) -> bool {
        self.host().eq_ignore_ascii_case("localhost")
            || self.host().parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
    }

    fn host(&self) -> &str {
        self.0.host().unwrap_or_default().trim_matches(['[', ']'])
    }

    async fn addresses(&self) -> std::io::Result<Vec<SocketAddr>> {
        let port = self.0.port_u16().unwrap_or(if self.is_https() { 443 } else { 80 });
        Ok(lookup_host((self.host(), port)).await?.collect())
    }

    fn authority(&self) -> &str {
        self.0.authority().map_or("", |authority| authority.as_str())
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}{}", self.0.scheme_str().unwrap_or_default(), self.authority(), self.0.path())
    }
}

impl WebClient {
    /// With no `tls`, an https URL is checked by the system's roots.
    pub(crate) fn new(url: Url, tls: Option<ClientTls>, network: Option<Arc<dyn Network>>) -> Self {
        Self {
            url,
            tls: tls.map(OnceLock::from).unwrap_or_default(),
            network,
            idle: Mutex::default(),
            suspect: Mutex::default(),
        }
    }

    /// Sends `request` to the URL, whatever its own, and reads all of the response. It has no time limit.
    ///
    /// If a kept connection fails, the request is sent once more on a new one. So it must be safe to repeat.
    pub(crate) async fn send(
        &self,
        mut request: Request<Bytes>,
        most_bytes: usize,
    ) -> Result<Response<Bytes>, String> {
        *request.uri_mut() = self.url.0.path_and_query().cloned().map(Uri::from).unwrap_or_default();
        let headers = request.headers_mut();
        headers.insert(HOST, HeaderValue::from_str(self.url.authority()).expect("it is part of a URL"));
        headers.insert(USER_AGENT, HeaderValue::from_static(concat!("larkwire/", env!("CARGO_PKG_VERSION"))));
        let idle = self.idle.lock().take();
        if let Some(mut connection) = idle
            && !connection.peer.has_moved(self.url.addresses()).await
            && let Ok(response) = self.exchange(connection, request.clone(), most_bytes).await
        {
            return Ok(response);
        }
        let sent = async { self.exchange(self.connect().await?, request, most_bytes).await };
        sent.await.map_err(|error| match error.source() {
            _ if error.is::<LengthLimitError>() => format!("it is longer than {most_bytes} bytes"),
            Some(cause) => format!("{error}: {cause}"),
            None => error.to_string(),
        })
    }

    async fn exchange(
        &self,
        mut connection: Connection,
        request: Request<Bytes>,
        most_bytes: usize,
    ) -> Result<Response<Bytes>, BoxError> {
        *self.suspect.lock() = Some(connection.peer.address);
        connection.sender.ready().await?;
        let (head, body) = connection.sender.send_request(request.map(Full::new)).await?.into_parts();
        let content = Limited::new(body, most_bytes).collect().await?.to_bytes();
        *self.suspect.lock() = None;
        *self.idle.lock() = Some(connection);
        Ok(Response::from_parts(head, content))
    }

    async fn connect(&self) -> Result<Connection, BoxError> {
        let mut addresses = self.url.addresses().await?;
        if let Some(at) = addresses.iter().position(|address| Some(*address) == *self.suspect.lock()) {
            addresses.rotate_left(at + 1);
        }
        first_to_connect(addresses, |address| self.connect_to(address)).await
    }

    async fn connect_to(&self, address: SocketAddr) -> Result<Connection, BoxError> {
        let mut stream: Box<dyn Stream> = match &self.network {
            Some(network) => network.connect(address).await?,
            None => {
                let tcp = TcpStream::connect(address).await?;
                tcp.set_nodelay(true)?;
                Box::new(tcp)
            }
        };
        if self.url.is_https() {
            let tls = match self.tls.get() {
                Some(tls) => tls,
                None => {
                    let platform = ClientTls::platform()?;
                    self.tls.get_or_init(|| platform)
                }
            };
            let connector = TlsConnector::from(tls.config(&[b"http/1.1"]));
            stream =
                Box::new(connector.connect(ServerName::try_from(self.url.host().to_owned())?, stream).await?);
        }
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        let _driver = AbortOnDropHandle::new(tokio::spawn(driver));
        Ok(Connection { peer: Found { address, looked_up_at: Instant::now() }, sender, _driver })
    }
}

impl Found {
    /// Whether the name has lost this address. It asks `lookup` only when that is due.
    async fn has_moved(&mut self, lookup: impl Future<Output = std::io::Result<Vec<SocketAddr>>>) -> bool {
        if self.looked_up_at.elapsed() < LOOKUP_PERIOD {
            return false;
        }
        let found = timeout(LOOKUP_WAIT, lookup).await;
        self.looked_up_at = Instant::now();
        matches!(found, Ok(Ok(addresses)) if !addresses.contains(&self.address))
    }
}

/// Tries the addresses in order. It goes on to the next when one fails or is slow, and gives the last error if all fail.
async fn first_to_connect<T, F: Future<Output = Result<T, BoxError>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> Result<T, BoxError> {
    let mut untried = addresses.into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut error = BoxError::from("its host has no address");
    loop {
        attempts.extend(untried.next().map(&connect));
        tokio::select! {
            biased;
            ended = attempts.next() => match ended {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(cause)) => error = cause,
                None => return Err(error),
            },
            () = sleep(STAGGER), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    fn address(port: u16) -> SocketAddr {
        SocketAddr::from(([127, 0, 0, 1], port))
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_or_refusing_address_keeps_no_other_from_being_tried() {
        let connect = async |address: SocketAddr| match address.port() {
            1 => pending().await,
            2 => Err("refused".into()),
            port => Ok(port),
        };
        let began = Instant::now();
        let connecting = first_to_connect([1, 2, 3, 4].map(address).into(), connect);
        assert_eq!(timeout(STAGGER * 10, connecting).await.unwrap().unwrap(), 3);
        assert_eq!(began.elapsed(), STAGGER);
        assert_eq!(first_to_connect(vec![address(2)], connect).await.unwrap_err().to_string(), "refused");
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_is_given_up_once_its_name_has_lost_it_and_not_while_dns_fails() {
        let mut found = Found { address: address(1), looked_up_at: Instant::now() };
        let names = |ports: &[u16]| ready(Ok(ports.iter().copied().map(address).collect()));
        assert!(!found.has_moved(names(&[2])).await, "no lookup is due");
        sleep(LOOKUP_PERIOD).await;
        assert!(!found.has_moved(names(&[2, 1])).await);
        sleep(LOOKUP_PERIOD).await;
        assert!(!found.has_moved(pending()).await);
        sleep(LOOKUP_PERIOD).await;
        assert!(!found.has_moved(ready(Err(std::io::ErrorKind::NotFound.into()))).await);
        sleep(LOOKUP_PERIOD).await;
        assert!(found.has_moved(names(&[2])).await);
    }
}

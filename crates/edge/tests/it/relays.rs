//! Writes that reach an edge through an HTTP proxy, which may repeat them or answer in the edge's place.

use std::convert::Infallible;
use std::future::ready;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http::{Request, Response};
use hyper_util::rt::TokioIo;
use larkwire::client::Keyed;
use larkwire::payment::{Handle, LedgerId, Slots, Stamp, Verdict};
use larkwire::{Body, Client, Connection, Outcome};
use larkwire_ledger::simulation::Simulated;
use tokio::net::TcpListener;

use crate::shards::{on, without_init};
use crate::support::{Mock, PREAMBLE, Site, acceptor, client_tls, folder, one_route, request, with};

/// One write, and after it a wait that no deadline has room for.
const ONE_WRITE: &str = "rate_limit = { requests = 1, per = '10h', writes_only = true }";

/// A write that the proxy has read.
struct Write {
    request: Request<Bytes>,
    edge: Connection,
}

impl Write {
    fn is_a_question(&self) -> bool {
        self.request.method().is_safe()
    }

    async fn forward(&self) -> Response<Body> {
        let request = with(self.request.clone().map(Body::from), &[("x-forwarded-for", "192.0.2.1")]);
        self.edge.send(request).await.unwrap()
    }

    async fn forward_twice(self) -> Response<Body> {
        self.forward().await;
        self.forward().await
    }
}

/// A client whose only edge is an HTTP/1.1 proxy, which answers each write with `treat`.
async fn behind<F>(site: &Site, treat: impl Fn(Write) -> F + Clone + Send + Sync + 'static) -> Client
where
    F: Future<Output = Response<Body>> + Send + 'static,
{
    let address = proxy(site, move |write| {
        let treat = treat.clone();
        async move { if write.is_a_question() { write.forward().await } else { treat(write).await } }
    });
    phone(site).edge(address.await).build().unwrap()
}

fn phone(site: &Site) -> larkwire::client::Builder {
    Client::builder().edge_host("api.test").server_name("localhost").tls(client_tls(site.folder.path()))
}

/// That proxy, with `treat` for questions too.
async fn proxy<F>(site: &Site, treat: impl Fn(Write) -> F + Clone + Send + Sync + 'static) -> SocketAddr
where
    F: Future<Output = Response<Body>> + Send + 'static,
{
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (tls, edge) = (acceptor(site.folder.path(), b"http/1.1"), site.phone.clone());
    let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
        let (treat, edge) = (treat.clone(), edge.clone());
        async move {
            let (mut head, body) = request.into_parts();
            head.uri = format!("https://api.test{}", head.uri).parse().unwrap();
            head.headers.remove("host");
            let request = Request::from_parts(head, Body::new(body).bytes(1024).await.unwrap());
            let write = Write { request, edge };
            let mut response = treat(write).await;
            *response.version_mut() = http::Version::HTTP_11;
            Ok::<_, Infallible>(response)
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (stream, service) = (tls.accept(stream), service.clone());
            tokio::spawn(async move {
                let stream = TokioIo::new(stream.await.ok()?);
                hyper::server::conn::http1::Builder::new().serve_connection(stream, service).await.ok()
            });
        }
    });
    address
}

fn post() -> Request<Body> {
    request("POST", "/pay", &[("authorization", "Bearer ann")], "10 EUR")
}

fn keyed() -> Request<Body> {
    let mut request = post();
    request.extensions_mut().insert(Keyed);
    request
}

fn status(status: u16) -> Response<Body> {
    Response::builder().status(status).body(Body::empty()).unwrap()
}

#[tokio::test]
async fn a_refused_repeat_does_not_make_a_write_not_processed() {
    let own_key = with(post(), &[("idempotency-key", crate::support::KEY)]);
    for (mut write, is_prepared) in [(post(), false), (keyed(), false), (own_key, false), (post(), true)] {
        let (site, mut backend) = Site::with_mock(ONE_WRITE).await;
        backend.always("paid");
        let client = behind(&site, Write::forward_twice).await;
        if is_prepared {
            client.prepare(&mut write).await.unwrap();
        }
        let error = client.send(write).await.unwrap_err();
        assert_eq!((error.outcome(), error.status().unwrap().as_u16()), (Outcome::OutcomeUnknown, 429));
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn nor_does_a_repeat_at_an_edge_that_lacks_the_route() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let other = site.sibling(&one_route(&[&backend.url], "path = '/tiles'")).await;
    let second = other.phone.clone();
    let client = behind(&site, move |write| {
        let edge = second.clone();
        async move {
            write.forward().await;
            Write { edge, ..write }.forward().await
        }
    });
    let error = client.await.send(keyed()).await.unwrap_err();
    assert_eq!((error.outcome(), error.status().unwrap().as_u16()), (Outcome::OutcomeUnknown, 404));
    assert!(error.handle().is_some());
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_proxys_own_error_is_not_taken_for_a_payments_result() {
    for (own, failures) in
        [(502, 1), (302, 1), (504, 3), (429, 1), (403, 1), (403, usize::MAX), (201, 1), (200, usize::MAX)]
    {
        let (site, mut backend) = Site::with_mock("").await;
        backend.always("paid");
        let writes = Arc::new(AtomicUsize::new(0));
        let client = behind(&site, move |write| {
            let fails = writes.fetch_add(1, Relaxed) < failures;
            async move { Some(write.forward().await).filter(|_| !fails).unwrap_or(status(own)) }
        });
        let result = client.await.send(keyed()).await;
        let expected = if failures == usize::MAX { Err(Outcome::OutcomeUnknown) } else { Ok(200) };
        assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected, "{own}");
        assert_eq!(backend.requests(), 1);
    }
}

/// How often a payment is sent to a proxy that has it answered with `own` by a server with no ledger.
async fn runs_past_the_edge(own: u16) -> usize {
    let (site, _backend) = Site::with_mock("").await;
    let runs = Arc::new(AtomicUsize::new(0));
    let counted = runs.clone();
    let client = behind(&site, move |_| {
        counted.fetch_add(1, Relaxed);
        ready(status(own))
    });
    assert_eq!(client.await.send(keyed()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    runs.load(Relaxed)
}

#[tokio::test]
async fn a_payment_that_has_succeeded_past_the_edge_is_not_sent_again() {
    for own in [200, 201, 303] {
        assert_eq!(runs_past_the_edge(own).await, 1, "{own}");
    }
}

#[tokio::test]
async fn nor_is_one_that_has_failed_there() {
    for own in [400, 402, 409, 500] {
        assert_eq!(runs_past_the_edge(own).await, 1, "{own}");
    }
}

/// The proxy gives the edge the question for a stamp, and answers the next `failures` requests with 503 in its place.
/// This gives the methods of those after the question.
async fn methods_during_an_outage(failures: usize) -> Vec<http::Method> {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let methods = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let seen = methods.clone();
    let address = proxy(&site, move |write| {
        seen.lock().push(write.request.method().clone());
        let fails = (2..2 + failures).contains(&seen.lock().len());
        async move { if fails { status(503) } else { write.forward().await } }
    });
    let client = phone(&site).edge(address.await).build().unwrap();
    assert_eq!(client.send(keyed()).await.unwrap().status(), 200);
    methods.lock().split_off(1)
}

#[tokio::test]
async fn after_a_gateways_error_a_payment_goes_again_only_once_an_edge_answers_at_its_uri() {
    assert_eq!(methods_during_an_outage(3).await, ["POST", "OPTIONS", "OPTIONS", "OPTIONS", "POST"]);
}

/// The 503 stands for that of a backup server, which has run the payment.
#[tokio::test]
#[should_panic(expected = "known bug F1306")]
async fn a_payment_that_got_a_gateways_error_past_the_edge_is_not_sent_again() {
    assert_eq!(methods_during_an_outage(1).await, ["POST", "OPTIONS"], "known bug F1306");
}

#[tokio::test]
async fn a_gateways_error_settles_no_keyed_request_even_at_a_server_with_no_ledger() {
    for own in [502, 503, 504, 201, 402, 500] {
        let (site, _backend) = Site::with_mock("").await;
        let address =
            proxy(&site, move |write| ready(status(if write.is_a_question() { 204 } else { own }))).await;
        let mut payment = keyed();
        *payment.uri_mut() = format!("https://{address}/pay").parse().unwrap();
        let result = phone(&site).build().unwrap().send(payment).await;
        let expected = if own > 500 { Err(Outcome::OutcomeUnknown) } else { Ok(own) };
        assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected);
    }
}

#[tokio::test]
async fn a_server_that_fails_the_question_gets_a_keyed_request_once_but_gives_no_handle() {
    let (site, _backend) = Site::with_mock("").await;
    let address = proxy(&site, |write| ready(status(if write.is_a_question() { 500 } else { 201 }))).await;
    let (client, mut payment) = (phone(&site).build().unwrap(), keyed());
    *payment.uri_mut() = format!("https://{address}/pay").parse().unwrap();
    assert_eq!(client.prepare(&mut payment).await.unwrap_err().outcome(), Outcome::NotProcessed);
    assert_eq!(client.send(payment).await.unwrap().status(), 201);
}

#[tokio::test]
async fn no_payment_leaves_for_a_named_edge_until_that_has_given_its_stamp() {
    for (own, failures) in [(502, 2), (429, 2), (200, 2), (204, usize::MAX)] {
        let (site, mut backend) = Site::with_mock("").await;
        backend.always("paid");
        for is_prepared in [true, false] {
            let seen = Arc::new(AtomicUsize::new(0));
            let address = proxy(&site, move |write| {
                let fails = seen.fetch_add(1, Relaxed) < failures;
                async move { if fails { status(own) } else { write.forward().await } }
            });
            let (client, mut payment) = (phone(&site).edge(address.await).build().unwrap(), keyed());
            if is_prepared && let Ok(handle) = client.prepare(&mut payment).await {
                assert!(handle.stamp().is_some(), "{own}");
            }
            match client.send(payment).await {
                Ok(response) => assert_eq!(response.into_body().bytes(9).await.unwrap(), "paid", "{own}"),
                Err(error) => assert_eq!((error.outcome(), failures), (Outcome::NotProcessed, usize::MAX)),
            }
        }
    }
}

#[tokio::test]
async fn a_backends_error_is_still_the_result() {
    for own in [402, 500, 503] {
        let (site, mut backend) = Site::with_mock("backend_is_direct = true").await;
        let client = behind(&site, async |write| write.forward().await).await;
        let declined = format!("HTTP/1.1 {own} No\r\ncontent-length: 0\r\n\r\n");
        let (result, _) =
            tokio::join!(client.send(keyed()), async { backend.next().await.respond(declined).await });
        assert_eq!(result.unwrap().status(), own);
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn an_operators_word_for_a_listed_balancer_brings_not_processed_back() {
    for (listed, outcome) in [("127.0.0.1", Outcome::NotProcessed), ("10.0.0.1", Outcome::OutcomeUnknown)] {
        let mut backend = Mock::start();
        backend.always("paid");
        let settings = format!("forwarded_for_from = ['{listed}']\nbalancers_send_writes_once = true\n");
        let site = Site::start(&(settings + &one_route(&[&backend.url], ONE_WRITE))).await;
        let client = behind(&site, async |write| write.forward().await).await;
        assert_eq!(client.send(keyed()).await.unwrap().status(), 200);
        assert_eq!(client.send(keyed()).await.unwrap_err().outcome(), outcome);
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn that_word_does_not_make_the_refusal_of_an_error_page_a_writes() {
    let mut backend = Mock::start();
    backend.always("paid");
    let settings = "forwarded_for_from = ['127.0.0.1']\nbalancers_send_writes_once = true\n".to_owned();
    let site = Site::start(&(settings + &one_route(&[&backend.url], "path = '/pay'"))).await;
    let client = behind(&site, async |mut write| {
        write.forward().await;
        *write.request.method_mut() = http::Method::GET;
        *write.request.uri_mut() = "https://api.test/50x.html".parse().unwrap();
        write.request.headers_mut().remove("content-length");
        write.request.body_mut().clear();
        write.forward().await
    });
    let client = client.await;
    for write in [keyed(), post()] {
        assert_eq!(client.send(write).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    }
    assert_eq!(backend.requests(), 2);
}

#[test]
fn that_word_is_refused_if_no_balancer_is_listed() {
    let settings =
        format!("{PREAMBLE}balancers_send_writes_once = true\n{}", one_route(&["http://127.0.0.1:1"], ""));
    let error = larkwire_edge::Config::parse(&settings, folder().path()).err().unwrap();
    assert!(error.to_string().contains("`forwarded_for_from`: list them"), "{error}");
}

#[tokio::test]
async fn a_shed_repeat_does_not_have_a_write_sent_again() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let client = behind(&site, async |write| {
        write.forward().await;
        let shed = Response::builder().status(503).header("larkwire-verdict", "unavailable");
        shed.header("larkwire-shedding", "?1").body(Body::empty()).unwrap()
    });
    assert_eq!(client.await.send(post()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert_eq!(backend.requests(), 1);
}

/// Sends on a connection of its own, as a peer that is not Larkwire.
async fn as_a_stranger(site: &Site, alpn: &[u8], request: Request<Body>) -> (u16, Option<Verdict>) {
    let head = head_for_a_stranger(site, alpn, request).await;
    (head.status.as_u16(), Verdict::from_headers(&head.headers))
}

async fn head_for_a_stranger(site: &Site, alpn: &[u8], request: Request<Body>) -> http::response::Parts {
    let stream = crate::tcp_clients::dial(site, alpn).await;
    if alpn == b"h2" {
        let (mut sender, connection) = h2::client::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(request.map(drop), true).unwrap().0.await.unwrap().into_parts().0
    } else {
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(with(request, &[("host", "api.test")])).await.unwrap().into_parts().0
    }
}

/// Phones up to 0.3.0 believe any refusal, and may then take another key or stamp.
#[tokio::test]
async fn an_earlier_phone_keeps_its_key_and_stamp_behind_any_proxy() {
    let through = async |settings: &str, alpn: &[u8], mark: (&'static str, &str)| {
        let mut backend = Mock::start();
        backend.always("paid");
        let ledger = Simulated::new(2);
        ledger.place(0, "eu", "eu-a");
        ledger.place(1, "us", "us-a");
        let site = on(&ledger, &backend, &format!("region = 'eu'\n{settings}")).await;
        let asked = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
        let stamp = Stamp::from_headers(&asked.headers).unwrap();
        let abroad = Handle::within(Some(Slots::matching(|slot| slot >= 512)), Some(stamp));
        let send = async |handle: &Handle, drawn| {
            let mut request = request("POST", "/pay", &[mark, ("authorization", "Bearer ann")], ());
            handle.apply(request.headers_mut());
            as_a_stranger(&site, alpn, with(request, &[("larkwire-drawn", drawn)])).await
        };
        assert_eq!(send(&abroad, "fixed").await, (200, None));
        assert_eq!(send(&abroad, "steerable").await, (200, Some(Verdict::Replayed)), "{mark:?}");
        let foreign = Handle::new(Some(Stamp { ledger: LedgerId::new(7).unwrap(), ..stamp }));
        for drawn in ["steerable", "no"] {
            assert_eq!(send(&foreign, drawn).await, (412, Some(Verdict::Unknown)), "{mark:?}");
        }
        let _cut = ledger.stall(1).await;
        let answers = tokio::join!(send(&abroad, "steerable"), send(&abroad, "fixed"), send(&abroad, "no"));
        // Such a peer may be the phone itself, which must still be able to leave this edge.
        let shows_no_sign = alpn == b"h2" && mark.0 == "accept";
        let others = (503, Some(if shows_no_sign { Verdict::Unavailable } else { Verdict::Running }));
        assert_eq!(answers, ((503, Some(Verdict::Running)), others, others), "{mark:?}");
        assert_eq!(backend.requests(), 1);
    };
    tokio::join!(
        through("", b"http/1.1", ("accept", "*/*")),
        through("", b"h2", ("accept", "*/*")),
        through("", b"h2", ("via", "1.1 proxy")),
        through("", b"h2", ("forwarded", "for=192.0.2.1")),
        through("", b"h2", ("x-forwarded-for", "192.0.2.1")),
        through("forwarded_for_from = ['127.0.0.0/8']\n", b"h2", ("accept", "*/*")),
    );
}

/// After a refusal it tries another edge, whose slots may have it draw again.
#[tokio::test]
async fn an_earlier_phone_keeps_its_key_after_a_refusal_that_names_no_slots() {
    for (shards, verdict) in [(2, Verdict::Running), (1, Verdict::Unavailable)] {
        let mut backend = Mock::start();
        backend.always("paid");
        let ledger = Simulated::new(shards);
        let route = "[[route]]\npath = '/pay'\nrate_limit = { requests = 1, per = '10h', by = 'address' }\n";
        let site = on(&ledger, &backend, route).await;
        let asked = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
        let handle = Handle::new(Stamp::from_headers(&asked.headers));
        for expected in [(200, None), (429, Some(verdict))] {
            let mut request = request("POST", "/pay", &[("authorization", "Bearer ann")], ());
            handle.apply(request.headers_mut());
            let request = with(request, &[("larkwire-drawn", "steerable")]);
            assert_eq!(as_a_stranger(&site, b"h2", request).await, expected);
        }
    }
}

#[tokio::test]
async fn it_also_keeps_its_key_at_an_edge_that_has_yet_to_reach_its_shards() {
    let backend = Mock::start();
    let ledger = Simulated::new(2);
    let _cut = tokio::join!(ledger.stall(0), ledger.stall(1));
    let site = without_init(&ledger, &backend, "").await;
    let mut request = request("POST", "/pay", &[("authorization", "Bearer ann")], ());
    Handle::new(Some(Stamp { ledger: LedgerId::new(7).unwrap(), time: 1 })).apply(request.headers_mut());
    let request = with(request, &[("larkwire-drawn", "steerable")]);
    assert_eq!(as_a_stranger(&site, b"h2", request).await, (503, Some(Verdict::Running)));
}

/// It believes a proxy's REFUSED_STREAM too, and would then draw a key that suits its next edge.
#[tokio::test]
async fn only_a_phone_that_doubts_proxies_hears_of_slots_to_avoid_through_one() {
    let mut backend = Mock::start();
    backend.always("paid");
    let ledger = Simulated::new(2);
    ledger.place(0, "eu", "eu-a");
    ledger.place(1, "us", "us-a");
    let settings = "region = 'eu'\nforwarded_for_from = ['127.0.0.0/8']\nbalancers_send_writes_once = true\n";
    let site = on(&ledger, &backend, settings).await;
    let client = behind(&site, async |write| write.forward().await).await;
    let mut stamp = None;
    for _ in 0..20 {
        let handle = client.prepare(&mut post()).await.unwrap();
        assert!(Slots::of(handle.key().as_bytes()) < 512);
        stamp = handle.stamp();
    }

    let every_slot = Some(Slots::matching(|_| true));
    let question = request("OPTIONS", "/", &[("larkwire-query", "stamp")], ());
    assert_eq!(Slots::from_headers(&head_for_a_stranger(&site, b"h2", question).await.headers), every_slot);
    let abroad = || {
        let mut request = request("POST", "/pay", &[("authorization", "Bearer ann")], ());
        Handle::within(Some(Slots::matching(|slot| slot >= 512)), stamp).apply(request.headers_mut());
        head_for_a_stranger(&site, b"h2", with(request, &[("larkwire-drawn", "steerable")]))
    };
    assert_eq!(abroad().await.status, 200);
    let _cut = ledger.stall(1).await;
    assert_eq!(Slots::from_headers(&abroad().await.headers), every_slot);
}

/// A body with no length, whose pieces come a moment apart.
fn trickle(pieces: Vec<Bytes>) -> Body {
    use futures_util::StreamExt;
    Body::new(http_body_util::StreamBody::new(futures_util::stream::iter(pieces).then(async |piece| {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        Ok::<_, Infallible>(http_body::Frame::data(piece))
    })))
}

/// Ends a body cleanly however it ended, as HAProxy 2.6 does.
async fn hide_a_cut(write: Write) -> Response<Body> {
    use http_body_util::BodyExt;
    let (head, mut body) = write.forward().await.into_parts();
    let mut pieces = Vec::new();
    while let Some(Ok(frame)) = body.frame().await {
        pieces.extend(frame.into_data());
    }
    Response::from_parts(head, trickle(pieces))
}

#[tokio::test]
async fn a_proxys_clean_end_does_not_make_a_cut_response_whole() {
    let text = "x".repeat(100_000);
    for end in ["0\r\n\r\n", ""] {
        for call in [request("GET", "/file", &[], ()), post(), keyed()] {
            let (site, mut backend) = Site::with_mock("").await;
            let client = phone(&site).edge(proxy(&site, hide_a_cut).await).build().unwrap();
            let answer =
                format!("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n186a0\r\n{text}\r\n{end}");
            let mut exchanges = backend.take_exchanges();
            tokio::spawn(async move {
                while let Some(mut exchange) = exchanges.recv().await {
                    exchange.body().await;
                    exchange.write(&answer).await;
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                    exchange.reset();
                }
            });
            let read = async {
                let response = client.send(call).await?;
                assert!(!["content-encoding", "vary"].iter().any(|it| response.headers().contains_key(*it)));
                response.into_body().bytes(usize::MAX).await
            };
            let expected = if end.is_empty() { Err(Outcome::OutcomeUnknown) } else { Ok(true) };
            assert_eq!(read.await.map(|body| body == text).map_err(|error| error.outcome()), expected);
        }
    }
}

#[tokio::test]
async fn a_proxy_gets_no_payment_without_its_length() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let client = behind(&site, async |write| match write.request.headers().get("content-length") {
        Some(length) if length == "10" => write.forward().await,
        _ => status(411),
    });
    let client = client.await;
    let payment = keyed().map(|_| trickle(vec!["cents=12".into(), "50".into()]));
    let response = client.send(payment).await.unwrap();
    assert_eq!(response.status(), 200);

    let mut again = post().map(|_| "cents=1250".into());
    response.extensions().get::<Handle>().unwrap().apply(again.headers_mut());
    assert_eq!(Verdict::from_headers(&site.ask(again).await.headers), Some(Verdict::Replayed));

    let too_long = keyed().map(|_| trickle(vec![vec![0; 1 << 20].into(); 17]));
    let error = client.send(too_long).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, larkwire::ErrorKind::TooLarge));
    assert_eq!(backend.requests(), 1);
}

fn upload() -> Request<Body> {
    post().map(|_| trickle(vec!["cents=12".into(), "50".into()]))
}

/// Passes on a write's first `bytes`, with a clean end.
async fn end_after(bytes: usize, write: Write) -> Response<Body> {
    if write.is_a_question() {
        return write.forward().await;
    }
    write.edge.send(write.request.map(|body| trickle(vec![body.slice(..bytes)]))).await.unwrap_or(status(502))
}

#[tokio::test]
#[should_panic(expected = "known bug F1200")]
async fn a_proxys_clean_end_does_not_make_a_cut_upload_whole() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("stored");
    for bytes in [8, 0] {
        _ = behind(&site, move |write| end_after(bytes, write)).await.send(upload()).await;
        assert_eq!(backend.requests(), 0, "known bug F1200: cut after {bytes} bytes");
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1200")]
async fn nor_does_it_for_an_app_that_names_no_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("stored");
    let address = proxy(&site, |write| end_after(8, write)).await;
    let mut upload = upload();
    *upload.uri_mut() = format!("https://{address}/pay").parse().unwrap();
    _ = phone(&site).build().unwrap().send(upload).await;
    assert_eq!(backend.requests(), 0, "known bug F1200");
}

#[tokio::test]
async fn an_upload_that_a_proxy_sends_past_the_edge_has_only_its_own_bytes() {
    let (site, _backend) = Site::with_mock("").await;
    let client = behind(&site, |write| ready(Response::new(write.request.into_body().into()))).await;
    let progress = larkwire::UploadProgress::default();
    let mut upload = upload();
    upload.extensions_mut().insert(progress.clone());
    let echo = client.send(upload).await.unwrap();
    assert_eq!(echo.into_body().bytes(99).await.unwrap(), "cents=1250");
    assert_eq!(progress.bytes(), 10);
}

#[tokio::test]
async fn a_whole_upload_reaches_its_backend_as_it_was_also_from_a_proxy_that_measures_it() {
    let (site, mut backend) = Site::with_mock("").await;
    let client = behind(&site, async |mut write| {
        let length = write.request.body().len();
        write.request.headers_mut().remove("transfer-encoding");
        write.request.headers_mut().insert("content-length", length.into());
        write.forward().await
    });
    let client = client.await;
    for fields in [&[][..], &[("larkwire-stream", "?1")]] {
        let store = async {
            let mut exchange = backend.next().await;
            assert_eq!(exchange.body().await, "cents=1250".as_bytes());
            exchange.write("HTTP/1.1 201 \r\ncontent-length: 0\r\nconnection: close\r\n\r\n").await;
        };
        let (response, ()) = tokio::join!(client.send(with(upload(), fields)), store);
        assert_eq!(response.unwrap().status(), 201);
    }
}

#[tokio::test]
async fn a_range_is_right_whether_the_backend_or_a_proxy_cuts_it() {
    for is_the_proxys in [false, true] {
        let (site, mut backend) = Site::with_mock("").await;
        let mut exchanges = backend.take_exchanges();
        tokio::spawn(async move {
            let (status, chunk) = if is_the_proxys { (200, "6\r\nabcdef") } else { (206, "2\r\ncd") };
            let answer = format!(
                "HTTP/1.1 {status} \r\ntransfer-encoding: chunked\r\nconnection: close\r\n\r\n{chunk}\r\n"
            );
            while let Some(mut exchange) = exchanges.recv().await {
                exchange.write(&answer).await;
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                exchange.write("0\r\n\r\n").await;
            }
        });
        let address = proxy(&site, move |write| async move {
            if !write.request.headers().contains_key("range") {
                return write.forward().await;
            }
            let (mut head, body) = write.forward().await.into_parts();
            let all = body.bytes(99).await.unwrap();
            head.status = http::StatusCode::PARTIAL_CONTENT;
            head.headers.remove("content-length");
            Response::from_parts(head, if is_the_proxys { all.slice(2..4) } else { all }.into())
        });
        let client = phone(&site).edge(address.await).build().unwrap();
        let response = client.send(request("GET", "/file", &[("range", "bytes=2-3")], ())).await.unwrap();
        assert!(!response.headers().contains_key("larkwire-end"));
        let (status, body) = if is_the_proxys { (200, "abcdef") } else { (206, "cd") };
        assert_eq!(response.status(), status);
        assert_eq!(response.into_body().bytes(99).await.unwrap(), body);
    }
}

#[tokio::test]
async fn a_proxys_range_of_a_cut_response_is_not_whole() {
    let (site, mut backend) = Site::with_mock("").await;
    let mut exchanges = backend.take_exchanges();
    tokio::spawn(async move {
        while let Some(mut exchange) = exchanges.recv().await {
            exchange.write("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n200000\r\n").await;
            exchange.write(vec![b'x'; 1 << 20]).await;
            exchange.shut_down().await;
        }
    });
    let address = proxy(&site, async |write| {
        let is_a_range = write.request.headers().contains_key("range");
        let mut response = hide_a_cut(write).await;
        if is_a_range {
            *response.status_mut() = http::StatusCode::PARTIAL_CONTENT;
        }
        response
    });
    let client = phone(&site).edge(address.await).build().unwrap();
    let response = client.send(request("GET", "/file", &[("range", "bytes=0-")], ())).await.unwrap();
    assert!(response.into_body().bytes(usize::MAX).await.is_err());
}

/// Its app must know that it can still run after a newer one.
#[tokio::test]
async fn a_gateways_error_leaves_a_latest_value_unknown() {
    for is_the_backends in [false, true] {
        let (site, mut backend) = Site::with_mock("").await;
        let client = behind(&site, move |write| async move {
            let response = write.forward().await;
            if is_the_backends { response } else { status(504) }
        });
        let (client, mut value) = (client.await, request("PUT", "/position", &[], "1"));
        value.extensions_mut().insert(client.latest("position"));
        let late =
            async { backend.next().await.respond("HTTP/1.1 504 No\r\ncontent-length: 0\r\n\r\n").await };
        let (result, _) = tokio::join!(client.send(value), late);
        let expected = if is_the_backends { Ok(504) } else { Err(Outcome::OutcomeUnknown) };
        assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected);
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn so_does_a_proxys_page_of_any_status() {
    for own in [200, 302, 404, 500] {
        let (site, _backend) = Site::with_mock("").await;
        let client = behind(&site, move |_| ready(status(own))).await;
        let mut value = request("PUT", "/position", &[], "1");
        value.extensions_mut().insert(client.latest("position"));
        assert_eq!(client.send(value).await.unwrap_err().outcome(), Outcome::OutcomeUnknown, "{own}");
    }
}

#[tokio::test]
async fn a_proxys_clean_end_does_not_make_a_cut_range_whole() {
    let (site, mut backend) = Site::with_mock("").await;
    let client = phone(&site).edge(proxy(&site, hide_a_cut).await).build().unwrap();
    assert!(sees_the_cut(&client, &mut backend, &[("range", "bytes=0-")]).await);
}

async fn sees_the_cut(client: &Client, backend: &mut Mock, fields: &[(&'static str, &str)]) -> bool {
    let cut = async {
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n200000\r\n").await;
        exchange.write(vec![b'x'; 1 << 20]).await;
        exchange.shut_down().await;
    };
    let (response, ()) = tokio::join!(client.send(request("GET", "/file", fields, ())), cut);
    let response = response.unwrap();
    assert_eq!(response.status(), 200);
    response.into_body().bytes(usize::MAX).await.is_err()
}

#[tokio::test]
#[should_panic(expected = "known bug J10")]
async fn a_write_that_a_proxy_sent_once_and_the_edge_refused_is_not_processed() {
    let (site, mut backend) = Site::with_mock(ONE_WRITE).await;
    backend.always("paid");
    let client = behind(&site, async |write| write.forward().await).await;
    assert_eq!(client.send(post()).await.unwrap().status(), 200);
    let outcome = client.send(post()).await.unwrap_err().outcome();
    assert_eq!(backend.requests(), 1);
    assert_eq!(outcome, Outcome::NotProcessed, "known bug J10");
}

/// The mock stands for a sidecar that has passed the payment on, lost its connection, and does not name itself.
async fn result_after_a_sidecars(status: u16) -> Result<http::StatusCode, Outcome> {
    let (site, mut sidecar) = Site::with_mock("").await;
    let client = behind(&site, async |write| write.forward().await).await;
    let own = format!("HTTP/1.1 {status} Failed\r\ncontent-length: 0\r\n\r\n");
    let (result, _) = tokio::join!(client.send(keyed()), async { sidecar.next().await.respond(&own).await });
    result.map(|it| it.status()).map_err(|it| it.outcome())
}

#[tokio::test]
async fn a_503_from_a_proxy_before_the_backend_is_not_a_payments_result() {
    assert_eq!(result_after_a_sidecars(503).await, Err(Outcome::OutcomeUnknown));
}

#[tokio::test]
#[should_panic(expected = "known bug F1202")]
async fn nor_is_such_a_proxys_500() {
    assert_eq!(result_after_a_sidecars(500).await, Err(Outcome::OutcomeUnknown), "known bug F1202");
}

#[tokio::test]
#[should_panic(expected = "known bug F1202")]
async fn nor_is_the_404_of_its_missing_error_page() {
    assert_eq!(result_after_a_sidecars(404).await, Err(Outcome::OutcomeUnknown), "known bug F1202");
}

/// Here the mock is the backend, and nothing has failed. The edge cannot tell it from that sidecar.
#[tokio::test]
#[should_panic(expected = "known bug F1570")]
async fn a_backend_that_turns_a_payment_away_with_503_leaves_no_doubt() {
    let result = result_after_a_sidecars(503).await.map(|status| status.as_u16());
    assert_eq!(result, Ok(503), "known bug F1570");
}

#[tokio::test]
async fn a_503_that_shows_a_proxy_leaves_a_doubt_unless_the_route_lists_it() {
    for sign in ["server: istio-envoy", "x-envoy-overloaded: true", "via: 1.1 mesh", "proxy-status: mesh"] {
        for (route, expected) in [
            ("backend_is_direct = true", Err(Outcome::OutcomeUnknown)),
            ("", Err(Outcome::OutcomeUnknown)),
            ("refused_statuses = [503]", Ok(503)),
        ] {
            let (site, mut sidecar) = Site::with_mock(route).await;
            let client = behind(&site, async |write| {
                let mut response = write.forward().await;
                response.headers_mut().insert("larkwire-once", "?1".parse().unwrap());
                response
            });
            let client = client.await;
            let own = format!("HTTP/1.1 503 \r\n{sign}\r\ncontent-length: 0\r\n\r\n");
            let (result, _) =
                tokio::join!(client.send(keyed()), async { sidecar.next().await.respond(own).await });
            assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected, "{sign}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1203")]
async fn a_new_payment_runs_after_the_ledger_behind_a_proxy_has_changed() {
    let (before, mut first_backend) = Site::with_mock("").await;
    let (after, mut backend) = Site::with_mock("").await;
    first_backend.always("paid");
    backend.always("paid");
    let edges = [before.phone.clone(), after.phone.clone()];
    let payments = Arc::new(AtomicUsize::new(0));
    let address = proxy(&before, move |write| {
        let edge = edges[payments.fetch_add(usize::from(!write.is_a_question()), Relaxed).min(1)].clone();
        async move { Write { edge, ..write }.forward().await }
    });
    let client = phone(&before).edge(address.await).build().unwrap();
    assert_eq!(client.send(keyed()).await.unwrap().status(), 200);
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    let result = client.send(keyed()).await.map(|it| it.status().as_u16()).map_err(|it| it.outcome());
    assert_eq!(result, Ok(200), "known bug F1203");
    assert_eq!(backend.requests(), 1);
}

/// A proxy's rate limit counts a question as it does a payment.
#[tokio::test]
async fn a_later_payment_is_one_request_to_a_proxy() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let address = proxy(&site, move |write| {
        counted.fetch_add(1, Relaxed);
        async move { write.forward().await }
    });
    let client = phone(&site).edge(address.await).build().unwrap();
    assert_eq!(client.send(keyed()).await.unwrap().status(), 200);
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    requests.store(0, Relaxed);
    assert_eq!(client.send(keyed()).await.unwrap().status(), 200);
    assert_eq!(requests.load(Relaxed), 1);
}

/// Without the header, today's phone and edge act as those up to 0.4.0 do.
#[tokio::test]
#[should_panic(expected = "known bug F1201")]
async fn a_proxys_clean_end_does_not_make_an_unmarked_response_whole() {
    let (site, mut backend) = Site::with_mock("").await;
    let address = proxy(&site, |mut write| {
        write.request.headers_mut().remove("larkwire-end");
        hide_a_cut(write)
    });
    let client = phone(&site).edge(address.await).build().unwrap();
    assert!(sees_the_cut(&client, &mut backend, &[]).await, "known bug F1201");
}

/// The proxy stands for one that passes on each request, and then says in its GOAWAY that it took none.
#[tokio::test]
#[should_panic(expected = "known bug J47")]
async fn a_proxys_goaway_does_not_have_a_write_sent_again() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HEADERS: u8 = 1;
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    const GOAWAY: [u8; 17] = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

    let (site, _backend) = Site::with_mock("").await;
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let client = phone(&site).edge(listener.local_addr().unwrap()).build().unwrap();
    let tls = acceptor(site.folder.path(), b"h2");
    let mut taken = Vec::new();
    let take_two = async {
        while taken.len() < 2 {
            let mut stream = tls.accept(listener.accept().await.unwrap().0).await.unwrap();
            stream.write_all(&SETTINGS).await.unwrap();
            stream.read_exact(&mut [0; 24]).await.unwrap();
            let mut frame = [0; 9];
            while frame[3] != HEADERS {
                stream.read_exact(&mut frame).await.unwrap();
                let length = u16::from_be_bytes([frame[1], frame[2]]);
                stream.read_exact(&mut vec![0; length.into()]).await.unwrap();
            }
            stream.write_all(&GOAWAY).await.unwrap();
            taken.push(stream);
        }
    };
    tokio::select! {
        _ = client.send(post()) => {}
        () = take_two => {}
    }
    assert!(taken.len() < 2, "known bug J47");
}

/// The question for its status takes what the limit allows, so the payment that follows is refused too.
#[tokio::test]
async fn a_payment_waits_out_a_proxys_rate_limit() {
    for own in [429, 408] {
        let (site, mut backend) = Site::with_mock("").await;
        backend.always("paid");
        let writes = Arc::new(AtomicUsize::new(0));
        let client = behind(&site, move |write| {
            let is_refused = writes.fetch_add(1, Relaxed) < 2;
            async move { if is_refused { status(own) } else { write.forward().await } }
        });
        assert_eq!(client.await.send(keyed()).await.unwrap().status(), 200);
        assert_eq!(backend.requests(), 1);
    }
}

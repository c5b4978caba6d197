//! Servers that are no edge, and end a stream or a connection in their own way.

use std::time::Duration;

use bytes::Bytes;
use h2::Reason;
use http::{Request, Response};
use larkwire::{Body, Client, Outcome};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use crate::wires::fetch;
use crate::{Firewall, Site};

/// Gives a client with no edges, and the URL of a server that has `serve` each connection.
async fn start<F>(
    alpn: &[u8],
    serve: impl Fn(TlsStream<TcpStream>) -> F + Copy + Send + 'static,
) -> (Client, String)
where
    F: Future<Output = Option<()>> + Send + 'static,
{
    let site = Site::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/", listener.local_addr().unwrap());
    let acceptor = site.acceptor(&[alpn]);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).unwrap();
            let stream = acceptor.accept(stream);
            tokio::spawn(async move {
                let stream = stream.await.ok()?;
                serve(stream).await
            });
        }
    });
    let client = site.client().network(std::sync::Arc::new(Firewall::blocking())).tcp_fallback(true);
    (client.build().unwrap(), url)
}

fn post(url: &str, bytes: usize) -> Request<Body> {
    Request::post(url).body(vec![7; bytes].into()).unwrap()
}

#[tokio::test]
async fn only_a_reset_that_reports_no_fault_declines_an_upload() {
    for (reason, expected) in
        [(Reason::NO_ERROR, Ok(Bytes::new())), (Reason::INTERNAL_ERROR, Err(Outcome::OutcomeUnknown))]
    {
        let (client, url) = start(b"h2", move |stream| async move {
            let mut connection = h2::server::handshake(stream).await.ok()?;
            let (request, mut respond) = connection.accept().await?.ok()?;
            let mut sending = respond.send_response(Response::new(()), true).ok()?;
            tokio::spawn(async move { connection.accept().await });
            let mut body = request.into_body();
            let mut read = 0;
            while read < 300_000 {
                let piece = body.data().await?.ok()?;
                read += piece.len();
                body.flow_control().release_capacity(piece.len()).ok()?;
            }
            sending.send_reset(reason);
            None
        })
        .await;
        assert_eq!(fetch(&client, post(&url, 5_000_000)).await.map_err(|error| error.outcome()), expected);
    }
}

#[tokio::test]
async fn a_whole_answer_counts_though_its_server_is_gone_at_once() {
    let (client, url) = start(b"h2", async |stream| {
        let mut connection = h2::server::handshake(stream).await.ok()?;
        let (_request, mut respond) = connection.accept().await?.ok()?;
        _ = timeout(Duration::from_secs(3), connection.accept()).await;
        respond.send_response(Response::new(()), true).ok()?;
        futures_util::FutureExt::now_or_never(connection.accept()).map(drop)
    })
    .await;
    fetch(&client, post(&url, 3000)).await.unwrap();
}

#[tokio::test]
async fn requests_that_wait_for_a_stream_outlast_any_number_of_graceful_closes() {
    let (client, url) = start(b"h2", async |stream| {
        let mut connection =
            h2::server::Builder::new().max_concurrent_streams(1).handshake::<_, Bytes>(stream).await.ok()?;
        loop {
            let (_, mut respond) = connection.accept().await?.ok()?;
            connection.graceful_shutdown();
            respond.send_response(Response::new(()), true).ok()?;
        }
    })
    .await;
    for answer in futures_util::future::join_all((0..40).map(|_| fetch(&client, post(&url, 0)))).await {
        answer.unwrap();
    }
}

#[tokio::test]
async fn a_body_that_follows_the_answer_to_a_head_is_no_other_requests_answer() {
    const STRAY: &str = "HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nstray";
    let (client, url) = start(b"http/1.1", async |stream| {
        let mut lines = BufReader::new(stream).lines();
        loop {
            let body = if lines.next_line().await.ok()??.starts_with("HEAD") { STRAY } else { "own" };
            while !lines.next_line().await.ok()??.is_empty() {}
            for part in [&format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len()), body] {
                lines.get_mut().write_all(part.as_bytes()).await.ok()?;
                sleep(Duration::from_millis(500)).await;
            }
        }
    })
    .await;
    fetch(&client, Request::head(&url).body(Body::empty()).unwrap()).await.unwrap();
    sleep(Duration::from_millis(50)).await;
    assert_eq!(fetch(&client, post(&url, 0)).await.unwrap(), "own");
}

#[tokio::test]
async fn late_answers_to_cancelled_reads_fail_no_write() {
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
    }
    // h2 would not answer a stream that it knows to be reset.
    let (client, url) = start(b"h2", async |mut stream| {
        stream.read_exact(&mut [0; 24]).await.ok()?;
        stream.write_all(&[frame(SETTINGS, 0, 0, &[]), frame(SETTINGS, 1, 0, &[])].concat()).await.ok()?;
        let mut answers = Vec::new();
        let read = async {
            loop {
                let head = stream.read_u32().await.ok()?;
                let _flags = stream.read_u8().await.ok()?;
                let id = stream.read_u32().await.ok()?;
                let mut payload = vec![0; head as usize >> 8];
                stream.read_exact(&mut payload).await.ok()?;
                match head as u8 {
                    // A whole response of status 200.
                    HEADERS => answers.insert(0, frame(HEADERS, 5, id, &[0x88])),
                    PING => stream.write_all(&frame(PING, 1, 0, &payload)).await.ok()?,
                    _ => {}
                }
            }
        };
        let _: Result<Option<()>, _> = timeout(Duration::from_secs(9), read).await;
        stream.write_all(&answers.concat()).await.ok()?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok().map(drop)
    })
    .await;
    client.peer(&post(&url, 0)).await.unwrap();
    let tiles = (0..1100).map(|_| fetch(&client, Request::get(&url).body(Body::empty()).unwrap()));
    let tiles = timeout(Duration::from_secs(2), futures_util::future::join_all(tiles));
    let (write, tiles) = tokio::join!(fetch(&client, post(&url, 0)), tiles);
    assert!(tiles.is_err());
    write.unwrap();
}

#[tokio::test]
async fn queued_requests_outlast_graceful_closes_that_come_before_any_response() {
    let (client, url) = start(b"h2", async |stream| {
        let mut connection =
            h2::server::Builder::new().max_concurrent_streams(1).handshake::<_, Bytes>(stream).await.ok()?;
        loop {
            let (_, mut respond) = connection.accept().await?.ok()?;
            connection.graceful_shutdown();
            tokio::spawn(async move {
                sleep(Duration::from_millis(100)).await;
                respond.send_response(Response::new(()), true).ok()
            });
        }
    })
    .await;
    for answer in futures_util::future::join_all((0..16).map(|_| fetch(&client, post(&url, 0)))).await {
        answer.unwrap();
    }
}

/// A proxy's GOAWAY can leave out a request that it has passed on.
#[tokio::test]
async fn a_goaway_has_no_write_in_the_form_of_a_get_sent_again() {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    static RUNS: AtomicUsize = AtomicUsize::new(0);
    let (client, url) = start(b"h2", |mut stream| async move {
        stream.read_exact(&mut [0; 24]).await.ok()?;
        stream.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.ok()?;
        let mut header = [0; 9];
        while header[3] != 1 {
            stream.read_exact(&mut header).await.ok()?;
            stream.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()]).await.ok()?;
        }
        RUNS.fetch_add(1, Relaxed);
        stream.write_all(&[&[0, 0, 8, 7][..], &[0; 13]].concat()).await.ok()?;
        stream.read_to_end(&mut Vec::new()).await.ok().map(drop)
    })
    .await;
    let request = Request::get(url + "?_method=DELETE").body(Body::empty()).unwrap();
    assert_eq!(client.send(request).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert_eq!(RUNS.load(Relaxed), 1);
}

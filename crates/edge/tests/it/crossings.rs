//! Every protocol of a client against every protocol of a backend, for each way in which a body can come.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::Response;
use http_body::Frame;
use larkwire::{Body, BoxError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::http2;
use crate::support::{Mock, Site, channel, request, soon};
use crate::tcp_clients::{dial, http2 as http2_client};

const LATER: Duration = Duration::from_millis(400);
const LARGE: usize = 300_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Version {
    Http1,
    Http2,
    Http3,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Whole,
    /// The backend answers with this body before it reads.
    Early(&'static str),
    /// It has this many bytes but no length, and comes in two parts long after its head.
    Late(usize),
    /// The client leaves in the middle.
    Cut,
    /// The backend answers early with this body, and the client stops in the middle.
    EarlyAndStalled(&'static str),
}

enum Backend {
    Http1(Mock),
    Http2(http2::Backend),
}

impl Way {
    fn length(self) -> usize {
        if let Self::Late(length) = self { length } else { LARGE }
    }

    fn early_answer(self) -> Option<&'static str> {
        match self {
            Self::Early(text) | Self::EarlyAndStalled(text) => Some(text),
            _ => None,
        }
    }

    /// What the client sends. It ends only if all of it comes.
    fn body(self) -> Body {
        let (sender, body) = channel();
        let half = move || Frame::data(Bytes::from(vec![b'u'; self.length() / 2]));
        tokio::spawn(async move {
            for is_second in [false, true] {
                match self {
                    Self::Late(_) => sleep(LATER).await,
                    Self::Cut | Self::EarlyAndStalled(_) if is_second => return sender.closed().await,
                    _ => {}
                }
                sender.send(half()).ok();
            }
        });
        body
    }
}

impl Backend {
    /// Returns how much of the body it read, if that ended well. Over HTTP/1.1 it goes by the length, as Django does.
    async fn serve(&mut self, way: Way, has_head: oneshot::Sender<()>) -> Option<usize> {
        let text = way.early_answer().unwrap_or("ok");
        match self {
            Self::Http1(backend) => {
                let mut exchange = backend.next().await;
                has_head.send(()).ok();
                if way.early_answer().is_some() {
                    exchange
                        .write(format!("HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{text}", text.len()))
                        .await;
                    sleep(LATER).await;
                }
                match way {
                    Way::Whole | Way::Late(_) => Some(exchange.ok(text).await.len()),
                    Way::Early(_) => Some(exchange.body().await.len()),
                    _ => Some(exchange.rest().await.len()).filter(|&length| length == LARGE),
                }
            }
            Self::Http2(backend) => {
                let (mut request, mut respond) = backend.next().await;
                has_head.send(()).ok();
                let mut answer = async || {
                    let head = Response::builder().header("content-length", text.len()).body(()).unwrap();
                    let mut stream = respond.send_response(head, false).unwrap();
                    stream.send_data(text.into(), false).unwrap();
                    // Node's end is a frame of its own too.
                    sleep(LATER).await;
                    stream.send_data(Bytes::new(), true).ok();
                };
                if way.early_answer().is_some() {
                    answer().await;
                }
                let (body, mut read) = (request.body_mut(), 0);
                while let Some(data) = soon("the body", body.data()).await {
                    let length = data.ok()?.len();
                    body.flow_control().release_capacity(length).ok();
                    read += length;
                }
                if way.early_answer().is_none() {
                    answer().await;
                }
                Some(read)
            }
        }
    }
}

/// Returns the body of a whole 200, and leaves as soon as it has one.
async fn upload(site: &Site, version: Version, way: Way) -> Result<Bytes, BoxError> {
    let length = way.length().to_string();
    let headers = Vec::from_iter((!matches!(way, Way::Late(_))).then_some(("content-length", &*length)));
    let (head, mut body) = (request("POST", "/", &headers, ()), way.body());
    let (status, text) = match version {
        Version::Http3 => {
            let response = site.phone.send(head.map(|_| body)).await?;
            let answer = (response.status().as_u16(), response.into_body().bytes(1000).await?);
            site.phone.close();
            answer
        }
        Version::Http2 => {
            let (response, mut stream) = http2_client(site).await.send_request(head.map(drop), false)?;
            let read = async {
                let mut response = response.await?;
                let mut text = Vec::new();
                while let Some(data) = response.body_mut().data().await {
                    text.extend(data?);
                }
                Ok::<_, BoxError>((response.status().as_u16(), text.into()))
            };
            while_sending(larkwire::server::send_http2_body(&mut stream, body, None), read).await?
        }
        Version::Http1 => {
            let (mut reader, mut writer) = tokio::io::split(dial(site, b"http/1.1").await);
            let is_chunked = headers.is_empty();
            let write = async {
                let framing = if is_chunked {
                    "transfer-encoding: chunked".into()
                } else {
                    format!("content-length: {length}")
                };
                writer
                    .write_all(format!("POST / HTTP/1.1\r\nhost: a\r\n{framing}\r\n\r\n").as_bytes())
                    .await?;
                while let Some(frame) = http_body_util::BodyExt::frame(&mut body).await {
                    let data = frame?.into_data().unwrap();
                    let chunk = [format!("{:x}\r\n", data.len()).as_bytes(), &data, b"\r\n"].concat();
                    writer.write_all(if is_chunked { &chunk } else { &data }).await?;
                    writer.flush().await?;
                }
                writer.write_all(if is_chunked { b"0\r\n\r\n" } else { b"" }).await?;
                Ok::<_, BoxError>(writer.flush().await?)
            };
            let read = async {
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") {
                    head.push(reader.read_u8().await?.into());
                }
                let text = match head.lines().find_map(|line| line.strip_prefix("content-length: ")) {
                    Some(length) => {
                        let mut text = vec![0; length.parse()?];
                        reader.read_exact(&mut text).await?;
                        text
                    }
                    None => {
                        let mut chunks = String::new();
                        while !chunks.ends_with("0\r\n\r\n") {
                            chunks.push(reader.read_u8().await?.into());
                        }
                        chunks.lines().skip(1).step_by(2).collect::<String>().into()
                    }
                };
                Ok::<_, BoxError>((head[9..12].parse()?, text.into()))
            };
            while_sending(write, read).await?
        }
    };
    if status == 200 { Ok(text) } else { Err(format!("status {status}").into()) }
}

async fn while_sending<T>(send: impl Future, read: impl Future<Output = T>) -> T {
    let send = async {
        send.await;
        std::future::pending().await
    };
    tokio::select! {
        never = send => never,
        read = read => read,
    }
}

/// Returns what went wrong.
async fn cross(client: Version, backend: Version, way: Way, is_stream: bool) -> Option<String> {
    let limit = if matches!(way, Way::EarlyAndStalled(_)) { "body_timeout = '5s'" } else { "" };
    let rules = &format!("streaming = {is_stream}\n{limit}");
    let (site, mut server) = match backend {
        Version::Http1 => {
            let (site, mock) = Site::with_mock(rules).await;
            (site, Backend::Http1(mock))
        }
        _ => {
            let (site, server) = http2::Backend::with_site(rules).await;
            (site, Backend::Http2(server))
        }
    };
    let (has_head, heard) = oneshot::channel();
    let answer = async {
        tokio::select! {
            answer = upload(&site, client, way) => answer.ok(),
            _ = heard, if way == Way::Cut => None,
        }
    };
    let got = soon("both ends", async { tokio::join!(answer, server.serve(way, has_head)) }).await;
    let expected = match way {
        Way::Cut | Way::EarlyAndStalled(_) => (None, None),
        _ => (Some(way.early_answer().unwrap_or("ok").into()), Some(way.length())),
    };
    (got != expected).then(|| format!("{client:?} to {backend:?}, {way:?}: {got:?}"))
}

async fn cross_all(ways: &[Way], is_stream: bool) {
    let mut wrong = Vec::new();
    for client in [Version::Http1, Version::Http2, Version::Http3] {
        let cases = ways
            .iter()
            .flat_map(|&way| [Version::Http1, Version::Http2].map(|it| cross(client, it, way, is_stream)));
        wrong.extend(join_all(cases).await.into_iter().flatten());
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_backend_gets_all_of_a_body_with_its_length() {
    cross_all(&[Way::Whole, Way::Early("ok"), Way::Early(""), Way::Late(10), Way::Late(LARGE)], false).await;
}

#[tokio::test]
async fn a_backend_gets_all_of_a_stream_or_the_client_gets_no_success() {
    let ways = [
        Way::Whole,
        Way::Early("ok"),
        Way::Early(""),
        Way::Cut,
        Way::EarlyAndStalled("ok"),
        Way::EarlyAndStalled(""),
    ];
    cross_all(&ways, true).await;
}

#[tokio::test]
async fn no_backend_hears_of_a_body_that_stops_or_is_cut() {
    let (site, backend) = Site::with_mock("body_timeout = '1s'").await;
    for client in [Version::Http1, Version::Http2, Version::Http3] {
        assert!(timeout(LATER, upload(&site, client, Way::Cut)).await.is_err());
        assert_eq!(upload(&site, client, Way::Cut).await.unwrap_err().to_string(), "status 408");
    }
    assert_eq!(backend.requests(), 0);
}

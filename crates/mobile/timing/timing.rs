//! Times requests through the Rust client, one after another. Run it with `test.sh time`.
//!
//! In every language the first half of the runs only warms up.

use std::env;
use std::time::Instant;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use http::Request;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use larkwire::client::Streaming;
use larkwire::{Body, BoxError};

const URL: &str = "https://api.test";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let client =
        larkwire::Client::builder().edge(env::var("EDGE")?).root_pem(env::var("ROOT_PEM")?).build()?;
    for (size, runs) in [(100, 10_000), (1_000_000, 200)] {
        let fetch = async || {
            let request = Request::get(format!("{URL}/bytes/{size}")).body(())?;
            Ok(client.send(request).await?.into_body().bytes(size).await?.len() == size)
        };
        measure(&format!("{size} bytes"), runs, fetch).await?;
    }
    let upload = async || {
        let pieces = stream::repeat(Bytes::from(vec![0; 62_500])).take(16);
        let request = Request::post(format!("{URL}/bytes/100")).body(streamed(pieces))?;
        Ok(client.send(request).await?.into_body().bytes(100).await?.len() == 100)
    };
    measure("upload of 1000000 bytes", 200, upload).await?;

    let (outbox, mut messages) = tokio::sync::mpsc::channel(1);
    let request = Request::post(format!("{URL}/open/echo/timing")).extension(Streaming);
    let request = request.body(streamed(stream::poll_fn(move |cx| messages.poll_recv(cx))))?;
    let mut echoes = client.send(request).await?.into_body();
    let echo = async || {
        outbox.send(Bytes::from_static(&[0; 100])).await?;
        Ok(echoes.frame().await.ok_or("the stream has ended")??.data_ref().map(Bytes::len) == Some(100))
    };
    measure("echo of 100 bytes on a stream", 10_000, echo).await
}

async fn measure(
    what: &str,
    runs: usize,
    mut is_right: impl AsyncFnMut() -> Result<bool, BoxError>,
) -> Result<(), BoxError> {
    let mut waits = Vec::new();
    for _ in 0..runs {
        let started = Instant::now();
        assert!(is_right().await?);
        waits.push(started.elapsed());
    }
    println!("Rust {what}: median {} us", waits[runs / 2..].select_nth_unstable(runs / 4).1.as_micros());
    Ok(())
}

fn streamed(pieces: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    Body::new(StreamBody::new(pieces.map(|piece| Ok::<_, BoxError>(Frame::data(piece)))))
}

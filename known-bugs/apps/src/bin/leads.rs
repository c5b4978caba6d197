//! `leads CA EDGE` makes a payment for each line of its input through one client, and prints a line for each.
//! The line is the body's length in KiB. The body is a stream.

use std::convert::Infallible;

use bytes::Bytes;
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::client::Keyed;
use larkwire::{Body, BoxError, Client};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let client = Client::builder().edge(&args[1]).root_pem(std::fs::read(&args[0])?).build()?;
    for line in std::io::stdin().lines() {
        let frames = (0..line?.parse()?)
            .map(|_: u32| Ok::<_, Infallible>(Frame::data(Bytes::from_static(&[b'x'; 1024]))));
        let body = Body::new(StreamBody::new(futures_util::stream::iter(frames)));
        let request = http::Request::post("https://localhost/pay").header("authorization", "Bearer demo");
        match client.send(request.extension(Keyed).body(body)?).await {
            Ok(response) => println!("{}", response.status().as_u16()),
            Err(error) => println!("{error}"),
        }
    }
    Ok(())
}

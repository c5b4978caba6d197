//! Keeps an event stream open, and plays a download at 100 kB/s. Arguments: CA, edge, "slow" or "fast".
use std::time::{Duration, Instant};

use http::Request;
use http_body_util::BodyExt;
use larkwire::Client;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let client = Client::builder().root_pem(std::fs::read(&args[1]).unwrap()).edge(&args[2]).build().unwrap();
    let events =
        Request::get("https://api.test/events").header("accept", "text/event-stream").body(()).unwrap();
    let (events, began) = (client.send(events).await.unwrap(), Instant::now());
    println!("over {:?}", events.version());
    let mut audio =
        client.send(Request::get("https://api.test/audio").body(()).unwrap()).await.unwrap().into_body();
    let is_slow = args[3] == "slow";
    tokio::spawn(async move {
        while let Some(Ok(frame)) = audio.frame().await {
            let bytes = frame.data_ref().map_or(0, |data| data.len() as u64);
            tokio::time::sleep(Duration::from_micros(if is_slow { bytes * 10 } else { 0 })).await;
        }
    });
    let events = events.into_body().bytes(1000).await;
    println!(
        "the event stream ended after {:.1?}: {:?}",
        began.elapsed(),
        events.as_ref().map_err(ToString::to_string)
    );
    println!("{:?}", client.stats());
    std::process::exit(events.is_err().into());
}

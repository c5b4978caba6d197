//! Starts some downloads, and reads them one after another, after one small request.
//! Arguments: CA, edge, how many downloads, their path.
use std::time::{Duration, Instant};

use http::Request;
use larkwire::{Client, Timeouts};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let mut builder = Client::builder().root_pem(std::fs::read(&args[1]).unwrap()).edge(&args[2]);
    // Only to keep the run short: with the default limits the same happens later.
    if let Some(limit) = args.get(5).map(|seconds| Duration::from_secs(seconds.parse().unwrap())) {
        builder = builder.timeouts(Timeouts { head: limit, body_stall: limit });
    }
    let client = builder.build().unwrap();
    let mut unread = Vec::new();
    for n in 0..args[3].parse().unwrap() {
        let request = Request::get(format!("https://api.test{}?{n}", args[4])).body(()).unwrap();
        unread.push(client.send(request).await.unwrap());
    }
    println!("{} responses wait unread, over {:?}", unread.len(), unread[0].version());
    tokio::time::sleep(Duration::from_secs(2)).await;

    let began = Instant::now();
    let order = async {
        let response = client.send(Request::post("https://api.test/order").body("{}").unwrap()).await?;
        response.into_body().bytes(1 << 20).await
    };
    let order = order.await;
    println!(
        "a small POST ended after {:.2?}: {:?}",
        began.elapsed(),
        order.as_ref().map_err(ToString::to_string)
    );
    let mut failed = order.is_err();
    for response in unread {
        let body = response.into_body().bytes(64 << 20).await;
        println!("a download: {:?}", body.as_ref().map(|body| body.len()).map_err(ToString::to_string));
        failed |= body.is_err();
    }
    std::process::exit(failed.into());
}

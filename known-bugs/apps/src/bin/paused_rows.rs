//! Reads the start of an export, pauses for eight seconds, and reads the rest. A POST is open meanwhile.
//! Arguments: CA, edge.
use std::time::Duration;

use http::Request;
use http_body_util::BodyExt;
use larkwire::Client;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let client = Client::builder().root_pem(std::fs::read(&args[1]).unwrap()).edge(&args[2]).build().unwrap();
    let export = client.send(Request::get("https://api.test/export.csv").body(()).unwrap()).await.unwrap();
    println!("over {:?}", export.version());
    let (mut body, mut read) = (export.into_body(), 0);
    while read < 300_000 {
        read += body.frame().await.unwrap().unwrap().into_data().unwrap().len();
    }
    let order = client.send(Request::post("https://api.test/order").body("{}").unwrap());
    let (order, ()) = tokio::join!(order, tokio::time::sleep(Duration::from_secs(8)));
    let rest = body.bytes(64 << 20).await;
    let explain = |error: &larkwire::Error| {
        format!("{error} ({:?})", std::error::Error::source(error).map(ToString::to_string))
    };
    println!("the POST: {:?}", order.as_ref().map(|response| response.status()).map_err(explain));
    println!("the export: {:?}", rest.as_ref().map(|rest| read + rest.len()).map_err(explain));
    std::process::exit((order.is_err() || rest.is_err()).into());
}

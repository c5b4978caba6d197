//! Uploads one video. From 10 s on it also works through a queue of photos, so many at a time.
use std::time::{Duration, Instant};

use larkwire::{BoxError, Client};

async fn upload(client: &Client, path: &str, bytes: usize) -> Result<u16, BoxError> {
    let response =
        client.send(http::Request::post(format!("https://localhost{path}")).body(vec![7; bytes])?).await?;
    let status = response.status().as_u16();
    response.into_body().bytes(1000).await?;
    Ok(status)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let [_, edge, ca, at_once] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("arguments".into());
    };
    let client = Client::builder().edge(edge).server_name("localhost").root_pem(std::fs::read(ca)?);
    let (client, began) = (client.bypass_proxy(true).tcp_fallback(false).build()?, Instant::now());
    for _ in 0..at_once.parse()? {
        let client = client.clone();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(10)).await;
            loop {
                if let Err(error) = upload(&client, "/photos", 300_000).await {
                    break println!("{:.0?}: a photo failed: {error}", began.elapsed());
                }
            }
        });
    }
    match tokio::time::timeout(Duration::from_secs(95), upload(&client, "/video", 30_000_000)).await {
        Ok(Ok(status)) => println!("{:.0?}: the video got status {status}", began.elapsed()),
        Ok(Err(error)) => println!("{:.0?}: the video FAILED: {error}", began.elapsed()),
        Err(_) => println!("the video is still going"),
    }
    Ok(())
}

//! Fetches a URL: `cargo run --example client -- https://localhost:4433/hello/you [ROOT_PEM]`

use larkwire::{BoxError, Client};

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let mut args = std::env::args().skip(1);
    let url = args.next().ok_or("give a URL")?;
    let client = match args.next() {
        Some(path) => Client::builder().root_pem(std::fs::read(path)?).build()?,
        None => Client::builder().build()?,
    };

    let response = client.send(http::Request::get(url).body(())?).await?;
    println!("{:?} {}", response.version(), response.status());
    let body = response.into_body().bytes(1 << 20).await?;
    println!("{}", String::from_utf8_lossy(&body));
    Ok(())
}

//! Serves an axum router over HTTP/3 and TCP: `cargo run --example axum_server -- 127.0.0.1:4433 root.pem`
//!
//! It makes a certificate for `localhost`, and writes it to the second argument for clients to trust.

use axum::extract::Path;
use axum::routing::get;
use larkwire::tls::ServerTls;
use larkwire::{BoxError, Server};

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let [_, address, root_pem] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give an address, and a file to write the certificate to".into());
    };
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    std::fs::write(root_pem, made.cert.pem())?;
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?;

    let app = axum::Router::new()
        .route("/hello/{name}", get(async |Path(name): Path<String>| format!("Hello, {name}")));
    let server = Server::builder(tls).tcp(true).bind(address.parse()?)?.serve(app)?;
    println!("listening on {}", server.local_addr());

    tokio::signal::ctrl_c().await?;
    server.drain(std::time::Duration::from_secs(30)).await;
    Ok(())
}

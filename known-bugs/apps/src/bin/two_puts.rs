//! Writes one resource twice, the second time only after the first was confirmed. It then reads it, and again later.
//! Arguments: CA, edges. It prints the edge in use, and waits for a line before each step.
use http::Request;
use larkwire::{Client, client::Meter};

const OTHER_PHONES: usize = 200;

async fn wait() {
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await.unwrap().unwrap();
}

async fn call(client: &Client, method: &str, body: &'static str) -> (String, String) {
    let request =
        Request::builder().method(method).uri("https://api.test/rides/7/destination").body(body).unwrap();
    let (head, body) = client.send(request).await.unwrap().into_parts();
    let body = body.bytes(1000).await.unwrap();
    let edge = head.extensions.get::<Meter>().unwrap().read().edge;
    (edge.to_string(), format!("{} {}", head.status.as_u16(), body.escape_ascii()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let builder = Client::builder().root_pem(std::fs::read(&args[1]).unwrap());
    // Other phones, so that the edges are not idle. Each asks for its ride ten times a second.
    for n in 0..OTHER_PHONES {
        let phone = builder.clone().edge(&args[2 + n % 2]).build().unwrap();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                let phone = phone.clone();
                tokio::spawn(async move {
                    phone.send(Request::get("https://api.test/other").body(()).unwrap()).await
                });
            }
        });
    }
    let client = args[2..].iter().fold(builder, |builder, edge| builder.edge(edge)).build().unwrap();
    println!("{}", call(&client, "GET", "").await.0);
    wait().await;
    let first = call(&client, "PUT", "airport").await.1;
    let second = call(&client, "PUT", "station").await.1;
    println!("PUT airport: {first}; PUT station: {second}; GET: {}", call(&client, "GET", "").await.1);
    wait().await;
    println!("{}", call(&client, "GET", "").await.1);
}

//! Sends so many POSTs at once, and says how they ended. Arguments: CA, edges with commas between, count.
use http::Request;
use larkwire::Client;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let builder = Client::builder().root_pem(std::fs::read(&args[1]).unwrap());
    let client = args[2].split(',').fold(builder, |builder, edge| builder.edge(edge)).build().unwrap();
    let post = |path: String| {
        let client = client.clone();
        tokio::spawn(async move {
            client.send(Request::post(format!("https://api.test/{path}")).body("{}").unwrap()).await
        })
    };
    println!("over {:?}", post("sync/0".into()).await.unwrap().unwrap().version());
    let mut failed = false;
    for (n, post) in Vec::from_iter((1..=args[3].parse().unwrap()).map(|n: u32| post(format!("sync/{n}"))))
        .into_iter()
        .enumerate()
    {
        if let Err(error) = post.await.unwrap() {
            println!("POST {}: {error}", n + 1);
            failed = true;
        }
    }
    std::process::exit(failed.into());
}

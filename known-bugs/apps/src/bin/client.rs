//! `client CA URL COUNT AT_ONCE [EDGE...]` sends COUNT reads through one client, and prints a line for each.

use std::sync::Arc;
use std::time::Instant;

use larkwire::{BoxError, Client};
use tokio::sync::Semaphore;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let builder = args[4..].iter().fold(Client::builder(), |builder, edge| builder.edge(edge));
    let client = builder.root_pem(std::fs::read(&args[0])?).build()?;
    let places = Arc::new(Semaphore::new(args[3].parse()?));
    let mut tasks = Vec::new();
    for number in 0..args[2].parse::<u32>()? {
        let place = places.clone().acquire_owned().await?;
        let (client, request) =
            (client.clone(), http::Request::get(format!("{}/{number}", args[1])).body(())?);
        tasks.push(tokio::spawn(async move {
            let began = Instant::now();
            let read = async {
                let response = client.send(request).await?;
                let status = response.status().as_u16();
                response.into_body().bytes(1 << 24).await.map(|_| status)
            };
            match read.await {
                Ok(status) => println!("{status} {:.1}", began.elapsed().as_secs_f32()),
                Err(error) => println!("failed {:.1} {error}", began.elapsed().as_secs_f32()),
            }
            drop(place);
        }));
    }
    for task in tasks {
        task.await?;
    }
    eprintln!("{:?}", client.stats());
    client.close().await;
    Ok(())
}

//! Times requests through the Rust client, one after another. Run it with `test.sh time`.
//!
//! In every language the first half of the runs only warms up.

use std::env;
use std::time::Instant;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), larkwire::BoxError> {
    let client =
        larkwire::Client::builder().edge(env::var("EDGE")?).root_pem(env::var("ROOT_PEM")?).build()?;
    for (size, runs) in [(100, 10_000), (1_000_000, 200)] {
        let mut waits = Vec::new();
        for _ in 0..runs {
            let started = Instant::now();
            let request = http::Request::get(format!("https://api.test/bytes/{size}")).body(())?;
            let body = client.send(request).await?.into_body().bytes(size).await?;
            waits.push(started.elapsed());
            assert_eq!(body.len(), size);
        }
        let median = waits[runs / 2..].select_nth_unstable(runs / 4).1;
        println!("Rust {size} bytes: median {} us", median.as_micros());
    }
    Ok(())
}

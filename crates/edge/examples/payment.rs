//! An app crashes in the middle of a payment, restarts, and gets its receipt without paying twice:
//! `cargo run --example payment`

mod local_edge;

use http::Request;
use larkwire::client::Status;
use larkwire::payment::Handle;
use larkwire::{BoxError, Client, Outcome};
use local_edge::LocalEdge;
use tokio::net::TcpListener;
use tokio::sync::watch;

/// `stored` stands for the app's own storage, which outlives a crash.
async fn pay(client: &Client, stored: &mut Option<String>) -> Result<String, BoxError> {
    let mut request = payment()?;
    let sent = match stored {
        // An earlier try may have run. Resuming never runs it a second time.
        Some(handle) => client.resume(&handle.parse()?, request).await,
        None => {
            *stored = Some(client.prepare(&mut request).await?.into());
            client.send(request).await
        }
    };
    match sent {
        // A redirect, a decline or a refused token is no receipt.
        Ok(response) if !response.status().is_success() => Err(response.status().to_string().into()),
        Ok(response) => Ok(String::from_utf8(response.into_body().bytes(1024).await?.into())?),
        Err(error) => {
            // Only "not processed" lets the app start afresh. Otherwise it keeps the handle and resumes later.
            stored.take_if(|_| error.outcome() == Outcome::NotProcessed);
            Err(error.into())
        }
    }
}

fn payment() -> http::Result<Request<&'static str>> {
    Request::post("https://api.example.com/payments").body("12.50")
}

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let (charges, mut bank_statement) = watch::channel(0);
    let charge = async move |amount: String| {
        charges.send_modify(|count| *count += 1);
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        format!("receipt for {amount}")
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let routes = format!(
        r#"pool.bank.backends = ["http://{}"]
           route = [{{ path = "/", pool = "bank" }}]"#,
        listener.local_addr()?
    );
    let bank = axum::Router::new().route("/payments", axum::routing::post(charge));
    tokio::spawn(axum::serve(listener, bank).into_future());
    let edge = LocalEdge::start(&routes).await?;

    let (app, mut stored) = (edge.new_client()?, None);
    tokio::select! {
        biased;
        _ = bank_statement.changed() => println!("the app crashes, just as the bank takes the money"),
        paid = pay(&app, &mut stored) => return Err(format!("it ended too soon: {paid:?}").into()),
    }

    let restarted = edge.new_client()?;
    println!("after a restart: {}", pay(&restarted, &mut stored).await?);
    let handle: Handle = stored.ok_or("the handle was stored")?.parse()?;
    assert!(matches!(restarted.status(&handle, payment()?).await?, Status::Answered(_)));
    assert_eq!(*bank_statement.borrow(), 1);
    println!("charged once");
    Ok(())
}

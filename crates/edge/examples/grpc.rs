//! tonic's gRPC client on a Larkwire client, through an edge, to a stock tonic server:
//! `cargo run --example grpc`
//!
//! It uses the standard health service, whose code is already generated. Any generated client takes a
//! Larkwire client in the same way.

mod local_edge;

use larkwire::BoxError;
use local_edge::LocalEdge;
use tokio::net::TcpListener;
use tonic_health::ServingStatus;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus::{NotServing, Serving};
use tonic_health::pb::health_client::HealthClient;

#[tokio::main]
async fn main() -> Result<(), BoxError> {
    let (reporter, service) = tonic_health::server::health_reporter();
    reporter.set_service_status("rides", ServingStatus::Serving).await;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    // gRPC calls are POSTs without idempotency keys, so their route must not require one.
    let routes = format!(
        r#"pool.grpc.backends = ["h2c://{}"]
           route = [{{ path = "/", pool = "grpc" }}]"#,
        listener.local_addr()?
    );
    tokio::spawn(
        axum::serve(listener, tonic::service::Routes::new(service).into_axum_router()).into_future(),
    );
    let edge = LocalEdge::start(&routes).await?;

    let mut health = HealthClient::with_origin(edge.new_client()?, "https://grpc.example.com".parse()?);
    let about = |service: &str| HealthCheckRequest { service: service.into() };

    assert_eq!(health.check(about("rides")).await?.into_inner().status(), Serving);
    assert_eq!(
        health.check(about("boats")).await.err().map(|status| status.code()),
        Some(tonic::Code::NotFound)
    );

    let mut updates = health.watch(about("rides")).await?.into_inner();
    assert_eq!(updates.message().await?.map(|update| update.status()), Some(Serving));
    reporter.set_service_status("rides", ServingStatus::NotServing).await;
    assert_eq!(updates.message().await?.map(|update| update.status()), Some(NotServing));
    println!("a unary call, an error status and a server stream all came through the edge");
    Ok(())
}

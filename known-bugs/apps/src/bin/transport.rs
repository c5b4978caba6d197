//! `transport CA EDGE` is one client with default settings. It takes a command on each line of its input:
//!
//! - `send ID METHOD URL BODY_BYTES DEADLINE_SECONDS [NAME=VALUE...]`, which ends in a line `ID SECONDS RESULT`.
//! - `networks [wifi|cell...]`. Their packets leave from 127.0.0.2 and 127.0.0.3, and the second is metered.
//! - `cap BYTES`.
//! - `crowd ID PHONES READS URL`, in which so many further clients each read URL so often, and stay connected.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire::client::{DeviceNetwork, Metering};
use larkwire::net::{Network, Socket, UdpSocket};
use larkwire::{BoxError, Client, Timeouts};

#[derive(Debug)]
struct Source(Ipv4Addr);

impl Network for Source {
    fn open(&self, _: SocketAddr) -> std::io::Result<Box<dyn Socket>> {
        Ok(Box::new(UdpSocket::new(std::net::UdpSocket::bind((self.0, 0))?)?))
    }
}

fn network(name: &str) -> DeviceNetwork {
    let (last, metering) = if name == "wifi" { (2, Metering::Unmetered) } else { (3, Metering::Metered) };
    DeviceNetwork::new(name, metering, Arc::new(Source(Ipv4Addr::new(127, 0, 0, last))))
}

/// Has each phone read `url`, twenty at a time. Returns those that were answered.
async fn read_in_turns(phones: Vec<Client>, url: &str) -> Result<Vec<Client>, BoxError> {
    let mut answered = Vec::new();
    for turn in phones.chunks(20) {
        let mut reads = tokio::task::JoinSet::new();
        for phone in turn.iter().cloned() {
            let request = http::Request::get(url).body(())?;
            reads.spawn(async move {
                let response = tokio::time::timeout(Duration::from_secs(2), phone.send(request)).await;
                matches!(response, Ok(Ok(_))).then_some(phone)
            });
        }
        answered.extend(reads.join_all().await.into_iter().flatten());
    }
    Ok(answered)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let args: Vec<String> = std::env::args().collect();
    let root = std::fs::read(&args[1])?;
    let phone = || Client::builder().edge(&args[2]).root_pem(&root);
    let client = phone().build()?;
    let mut crowd = Vec::new();
    for line in std::io::stdin().lines() {
        match Vec::from_iter(line?.split_whitespace())[..] {
            ["networks", ref names @ ..] => client.set_networks(names.iter().copied().map(network)),
            ["cap", bytes] => client.set_metered_cap(Some(bytes.parse()?)),
            ["crowd", id, phones, reads, url] => {
                for _ in 0..phones.parse()? {
                    crowd.push(phone().tcp_fallback(false).build()?);
                }
                let (began, mut answers) = (Instant::now(), 0);
                for _ in 0..reads.parse()? {
                    crowd = read_in_turns(crowd, url).await?;
                    answers += crowd.len();
                }
                println!("{id} {:.3} 200 {answers}", began.elapsed().as_secs_f32());
            }
            ["send", id, method, url, bytes, seconds, ref fields @ ..] => {
                let limit = Duration::from_secs(seconds.parse()?);
                let mut request = http::Request::builder().method(method).uri(url);
                for (name, value) in fields.iter().filter_map(|field| field.split_once('=')) {
                    request = request.header(name, value);
                }
                let request = request.extension(Timeouts { head: limit, body_stall: limit });
                let request = request.body(vec![b'x'; bytes.parse()?])?;
                let (client, id, began) = (client.clone(), id.to_owned(), Instant::now());
                tokio::spawn(async move {
                    let exchange = async {
                        let (head, body) = client.send(request).await?.into_parts();
                        body.bytes(1 << 30)
                            .await
                            .map(|body| format!("{} {}", head.status.as_u16(), body.len()))
                    };
                    let result = exchange.await.unwrap_or_else(|error| format!("failed, {error}"));
                    println!("{id} {:.3} {result}", began.elapsed().as_secs_f32());
                });
            }
            _ => return Err("unknown command".into()),
        }
    }
    Ok(())
}

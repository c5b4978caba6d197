//! An app on Larkwire's Rust client. It takes one JSON command a line, and prints one JSON event a line.
use std::collections::HashMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use larkwire::client::Meter;
use larkwire::{Body, BoxError, Client};
use serde_json::{Value, json};
use tokio::io::AsyncBufReadExt;
use tokio::sync::mpsc;

fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64()
}

fn texts(list: &Value) -> Vec<String> {
    list.as_array().into_iter().flatten().map(|it| it.as_str().unwrap().to_owned()).collect()
}

/// `steps` feeds a streamed upload (`stream`), or lets a held response be read (`hold`), so many bytes at a time.
async fn request(
    client: Client,
    c: &Value,
    steps: mpsc::UnboundedReceiver<u64>,
    out: &mut Value,
) -> Result<(), BoxError> {
    let mut head = http::Request::builder().method(c["method"].as_str().unwrap_or("GET"));
    head = head.uri(format!("https://localhost{}", c["path"].as_str().unwrap()));
    for pair in c["headers"].as_array().into_iter().flatten() {
        head = head.header(pair[0].as_str().unwrap(), pair[1].as_str().unwrap());
    }
    let mut steps = Some(steps);
    let body = if c["stream"] == true {
        Body::new(StreamBody::new(futures_util::stream::unfold(steps.take().unwrap(), async |mut steps| {
            let size = steps.recv().await.filter(|size| *size > 0)?;
            Some((Ok::<_, BoxError>(Frame::data(Bytes::from(vec![7; size as usize]))), steps))
        })))
    } else {
        Body::from(vec![7; c["body"].as_u64().unwrap_or(0) as usize])
    };
    let response = client.send(head.body(body)?).await?;
    out["head"] = now().into();
    out["status"] = response.status().as_u16().into();
    if c["show"] == true {
        let pairs =
            response.headers().iter().map(|(name, value)| json!([name.as_str(), value.to_str().ok()]));
        out["headers"] = pairs.collect();
    }
    let metrics = response.extensions().get::<Meter>().unwrap().read();
    out["edge"] = metrics.edge.to_string().into();
    out["protocol"] = format!("{:?}", metrics.protocol).into();
    out["header_bytes"] = metrics.request_header_bytes.into();
    out["attempts"] = metrics.attempts.into();
    let (mut body, mut bytes, mut allowed) =
        (response.into_body(), 0, if c["hold"] == true { 0 } else { u64::MAX });
    loop {
        while bytes >= allowed {
            allowed = allowed.saturating_add(steps.as_mut().unwrap().recv().await.unwrap_or(u64::MAX));
        }
        let Some(frame) = body.frame().await else { return Ok(()) };
        bytes += frame?.data_ref().map_or(0, |data| data.len() as u64);
        (out["bytes"], out["last_byte"]) = (bytes.into(), now().into());
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let ca = std::fs::read(std::env::args().nth(1).ok_or("give the CA's file")?)?;
    let (mut clients, mut feeds) = (HashMap::new(), HashMap::new());
    let mut lines = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let c: Value = serde_json::from_str(&line)?;
        let (name, id) = (c["client"].to_string(), c["id"].to_string());
        match c["op"].as_str().unwrap() {
            "new" => {
                let mut builder = Client::builder().server_name("localhost").root_pem(&ca).bypass_proxy(true);
                builder = builder.tcp_fallback(c["tcp"] != false).standard(c["standard"] == true);
                clients.insert(
                    name,
                    texts(&c["edges"]).into_iter().fold(builder, |it, edge| it.edge(edge)).build()?,
                );
            }
            "set_edges" => clients[&name].set_edges(texts(&c["edges"]))?,
            "network_changed" => clients[&name].network_changed(),
            "close" => {
                let client: Client = clients.remove(&name).unwrap();
                tokio::spawn(async move { client.close().await });
            }
            "stats" => {
                let (client, quic) =
                    (clients[&name].stats(), clients[&name].connection().map(|it| it.stats()));
                println!(
                    "{}",
                    json!({"id": c["id"], "client": format!("{client:?}"), "quic": format!("{quic:?}")})
                );
            }
            "step" => drop(
                feeds.get(&id).map(|it: &mpsc::UnboundedSender<u64>| it.send(c["bytes"].as_u64().unwrap())),
            ),
            "send" => {
                let (client, (feed, steps)) = (clients[&name].clone(), mpsc::unbounded_channel());
                if c["stream"] == true || c["hold"] == true {
                    feeds.insert(id, feed);
                }
                tokio::spawn(async move {
                    if let Some(wait) = c["at"].as_f64().map(|at| at - now()).filter(|wait| *wait > 0.0) {
                        tokio::time::sleep(Duration::from_secs_f64(wait)).await;
                    }
                    let mut out = json!({"id": c["id"], "start": now(), "bytes": 0});
                    let limit = Duration::from_secs_f64(c["cancel_after"].as_f64().unwrap_or(1e6));
                    match tokio::time::timeout(limit, request(client, &c, steps, &mut out)).await {
                        Ok(Ok(())) => {}
                        Ok(Err(error)) => out["error"] = error.to_string().into(),
                        Err(_) => out["cancelled"] = true.into(),
                    }
                    out["end"] = now().into();
                    println!("{out}");
                });
            }
            other => return Err(other.into()),
        }
    }
    Ok(())
}

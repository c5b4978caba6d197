//! One request for each JSON line on standard input, side by side, and one JSON line for each result.
use bytes::Bytes;
use http_body::Frame;
use http_body_util::{BodyExt, Full, StreamBody};
use larkwire::client::{Keyed, Meter, SafeToRunLate};
use larkwire::{Body, BoxError, Client, Timeouts};
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tokio::io::AsyncBufReadExt;

fn pattern(n: usize) -> Bytes {
    (0..n).map(|i| (i % 251) as u8).collect::<Vec<_>>().into()
}
async fn nap(v: &Value) {
    if let Some(s) = v.as_f64() {
        tokio::time::sleep(Duration::from_secs_f64(s)).await
    }
}

async fn one(client: Client, j: Value) -> Result<Value, BoxError> {
    match j["do"].as_str() {
        Some("close") => return Ok(json!({"closed": client.close().await})),
        Some("network") => return Ok(json!({"network": client.network_changed()})),
        Some("stats") => return Ok(json!({"stats": format!("{:?}", client.stats())})),
        Some("edges") => {
            return Ok(
                json!({"edges": format!("{:?}", client.set_edges(j["list"].as_array().unwrap().iter().map(|it| it.as_str().unwrap())))}),
            );
        }
        _ => {}
    }
    let data = j["body"]
        .as_str()
        .map_or_else(|| pattern(j["size"].as_u64().unwrap_or(0) as usize), |it| it.to_owned().into());
    let body = if let Some(piece) = j["piece"].as_u64() {
        let mut frames: Vec<Result<Frame<Bytes>, BoxError>> =
            data.chunks(piece as usize).map(|it| Ok(Frame::data(data.slice_ref(it)))).collect();
        if j["trailers"] == true {
            frames.push(Ok(Frame::trailers(
                [("x-sum".parse().unwrap(), "7".parse().unwrap())].into_iter().collect(),
            )))
        }
        if j["fails"] == true {
            frames.push(Err("the source failed".into()))
        }
        let gap = j["gap"].clone();
        Body::new(StreamBody::new(futures_util::StreamExt::then(
            futures_util::stream::iter(frames),
            move |it| {
                let gap = gap.clone();
                async move {
                    nap(&gap).await;
                    it
                }
            },
        )))
    } else if j["full"] == true {
        Body::new(Full::new(data))
    } else {
        data.into()
    };
    let mut request = http::Request::builder()
        .method(j["method"].as_str().unwrap_or("GET"))
        .uri(j["url"].as_str().unwrap());
    for pair in j["headers"].as_array().into_iter().flatten() {
        request = request.header(pair[0].as_str().unwrap(), pair[1].as_str().unwrap())
    }
    let mut request = request.body(body)?;
    if j["keyed"] == true {
        request.extensions_mut().insert(Keyed);
    }
    if j["late"] == true {
        request.extensions_mut().insert(SafeToRunLate);
    }
    if let Some(s) = j["timeout"].as_f64() {
        let limit = if s == 0.0 { Duration::MAX } else { Duration::from_secs_f64(s) };
        request.extensions_mut().insert(Timeouts { head: limit, body_stall: limit });
    }
    let failure = |e: larkwire::Error, at: &str| json!({"at": at, "outcome": format!("{:?}", e.outcome()), "kind": format!("{:?}", e.kind()), "error": e.to_string(), "handle": e.handle().cloned().map(String::from)});
    if j["prepare"] == true
        && let Err(e) = client.prepare(&mut request).await
    {
        return Ok(failure(e, "prepare"));
    }
    let sent = match j["handle"].as_str() {
        Some(h) => client.resume(&h.parse()?, request).await,
        None => client.send(request).await,
    };
    let (head, mut body) = match sent {
        Ok(it) => it.into_parts(),
        Err(e) => return Ok(failure(e, "head")),
    };
    nap(&j["pause"]).await;
    if j["then_finish"] == true {
        client.close().await;
        return Ok(json!({"status": head.status.as_u16()}));
    }
    let (mut got, mut trailers) = (Vec::new(), None);
    while let Some(frame) = if j["drop"] == true { None } else { body.frame().await } {
        match frame {
            Ok(frame) => match frame.into_data() {
                Ok(data) => got.extend(data),
                Err(it) => trailers = Some(format!("{:?}", it.trailers_ref())),
            },
            Err(e) => {
                let mut it = failure(e, "body");
                it["length"] = got.len().into();
                it["status"] = head.status.as_u16().into();
                return Ok(it);
            }
        }
        nap(&j["read_gap"]).await;
    }
    let headers: serde_json::Map<_, _> = head
        .headers
        .iter()
        .map(|(n, v)| (n.to_string(), String::from_utf8_lossy(v.as_bytes()).into()))
        .collect();
    Ok(
        json!({"status": head.status.as_u16(), "version": format!("{:?}", head.version), "length": got.len(), "headers": headers, "trailers": trailers,
        "sum": got.iter().fold(0u32, |a, b| a.wrapping_mul(31).wrapping_add(*b as u32)),
        "text": String::from_utf8_lossy(&got[..got.len().min(400)]), "attempts": head.extensions.get::<Meter>().map(|it| it.read().attempts),
        "handle": head.extensions.get::<larkwire::payment::Handle>().cloned().map(String::from)}),
    )
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let mut args = std::env::args().skip(1);
    let builder = Client::builder().root_pem(std::fs::read(args.next().unwrap())?);
    let client = args.fold(builder, |it, edge| it.edge(edge)).build()?;
    let mut lines = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let (client, j, began): (_, Value, _) =
            (client.clone(), serde_json::from_str(&line)?, Instant::now());
        tokio::spawn(async move {
            let id = j["id"].clone();
            let mut result = match tokio::spawn(one(client, j)).await {
                Ok(Ok(it)) => it,
                other => json!({"broken": format!("{other:?}")}),
            };
            (result["id"], result["seconds"]) = (id, (began.elapsed().as_millis() as f64 / 1e3).into());
            println!("{result}");
        });
    }
    Ok(())
}

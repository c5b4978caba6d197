//! An app on the client's public API. Its argument is its settings. It reads one JSON command a line, and prints
//! one JSON event a line.

use std::collections::HashMap;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use http_body_util::{BodyExt, StreamBody};
use larkwire::client::{Attempts, DeviceNetwork, Keyed, Meter, Metering, SafeToRunLate, Streaming};
use larkwire::{Body, BoxError, Client, Error, Timeouts, UploadProgress};
use serde_json::{Value, json};
use tokio::sync::mpsc;

fn seconds(value: &Value) -> Option<Duration> {
    value.as_f64().map(Duration::from_secs_f64)
}

fn texts(value: &Value) -> Vec<String> {
    value.as_array().into_iter().flatten().filter_map(Value::as_str).map(str::to_owned).collect()
}

fn client(settings: &Value) -> Result<Client, BoxError> {
    let mut builder =
        texts(&settings["edges"]).iter().fold(Client::builder(), |builder, edge| builder.edge(edge));
    if let Some(name) = settings["server_name"].as_str() {
        builder = builder.server_name(name);
    }
    if let Some(is_on) = settings["tcp"].as_bool() {
        builder = builder.tcp_fallback(is_on);
    }
    if let Some(limit) = seconds(&settings["silence_limit"]) {
        builder = builder.silence_limit(limit);
    }
    if !settings["state"].is_null() {
        builder = builder.restore(serde_json::from_value(settings["state"].clone())?);
    }
    Ok(builder.root_pem(std::fs::read(settings["ca"].as_str().ok_or("no ca")?)?).build()?)
}

/// A body that states its length, as a file's does.
struct Declared {
    body: Body,
    left: u64,
}

impl http_body::Body for Declared {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        Pin::new(&mut self.body).poll_frame(cx).map_ok(|frame| {
            self.left = self.left.saturating_sub(frame.data_ref().map_or(0, |data| data.len() as u64));
            frame
        })
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left)
    }
}

/// `pieces` is a streamed body: how many, how long each is, and the pause before each.
fn body(command: &Value) -> Body {
    if let Some([count, size, pause]) = command["pieces"].as_array().map(Vec::as_slice) {
        let (count, pause) = (count.as_u64().unwrap_or(0), seconds(pause).unwrap_or_default());
        let size = size.as_u64().unwrap_or(0) as usize;
        let pieces = futures_util::stream::unfold(0, move |number| async move {
            if number == count {
                return None;
            }
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            let piece = Bytes::from(vec![b'a' + (number % 26) as u8; size]);
            Some((Ok::<_, BoxError>(Frame::data(piece)), number + 1))
        });
        let body = Body::new(StreamBody::new(pieces));
        return match command["declared"].as_u64() {
            Some(left) => Body::new(Declared { body, left }),
            None => body,
        };
    }
    match command["size"].as_u64() {
        Some(size) => vec![b'x'; size as usize].into(),
        None => command["body"].as_str().unwrap_or_default().to_owned().into(),
    }
}

fn request(client: &Client, command: &Value) -> Result<http::Request<Body>, BoxError> {
    let mut request = http::Request::builder()
        .method(command["method"].as_str().unwrap_or("GET"))
        .uri(command["url"].as_str().ok_or("no url")?);
    for (name, value) in command["headers"].as_object().into_iter().flatten() {
        request = request.header(name, value.as_str().unwrap_or_default());
    }
    if let Some(name) = command["latest"].as_str() {
        request = request.extension(client.latest(name));
    }
    if let Some(limit) = seconds(&command["timeout"]) {
        request = request
            .extension(Timeouts { head: limit, body_stall: seconds(&command["stall"]).unwrap_or(limit) });
    }
    if command["late"] == true {
        request = request.extension(SafeToRunLate);
    }
    if command["keyed"] == true {
        request = request.extension(Keyed);
    }
    if command["streaming"] == true {
        request = request.extension(Streaming);
    }
    if command["progress"] == true {
        request = request.extension(UploadProgress::default());
    }
    Ok(request.body(body(command))?)
}

async fn exchange(
    client: Client,
    request: http::Request<Body>,
    command: &Value,
    seen: &mut Value,
) -> Result<(), Error> {
    let (head, mut body) = client.send(request).await?.into_parts();
    let headers: serde_json::Map<_, _> =
        head.headers.iter().map(|(name, value)| (name.to_string(), json!(value.to_str().ok()))).collect();
    seen["status"] = json!(head.status.as_u16());
    seen["headers"] = headers.into();
    seen["version"] = json!(format!("{:?}", head.version));
    seen["attempts"] = json!(head.extensions.get::<Attempts>().map(|it| it.0));
    seen["edge"] = json!(head.extensions.get::<Meter>().map(|it| it.read().edge.to_string()));
    if command["follow"] == true {
        println!("{}", json!({"id": command["id"], "event": "head", "head": seen}));
    }
    tokio::time::sleep(seconds(&command["hold"]).unwrap_or_default()).await;
    let (mut start, mut length, mut sum) = (Vec::new(), 0, 0);
    while let Some(frame) = body.frame().await {
        let Ok(data) = frame?.into_data() else { continue };
        start.extend(data.iter().take(200 - start.len()));
        length += data.len();
        sum += data.iter().map(|&byte| u64::from(byte)).sum::<u64>();
        (seen["length"], seen["sum"], seen["body"]) =
            (json!(length), json!(sum), json!(String::from_utf8_lossy(&start)));
        if command["follow"] == true {
            println!("{}", json!({"id": command["id"], "event": "data", "length": length}));
        }
        // As a player does, it fills a buffer and then reads `rate` bytes a second.
        let is_full = length as u64 > command["buffer"].as_u64().unwrap_or(0);
        if let Some(rate) = command["rate"].as_f64().filter(|_| is_full) {
            tokio::time::sleep(Duration::from_secs_f64(data.len() as f64 / rate)).await;
        }
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let client = client(&serde_json::from_str(&std::env::args().nth(1).ok_or("no settings")?)?)?;
    let (lines, mut commands) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| lines.send(line))
    });
    let mut open = HashMap::new();
    while let Some(line) = commands.recv().await {
        let (command, began): (Value, _) = (serde_json::from_str(&line)?, Instant::now());
        let mut seen = json!({"id": command["id"], "event": "end"});
        match command["do"].as_str().unwrap_or_default() {
            "send" => {
                let (client, request, id) =
                    (client.clone(), request(&client, &command)?, command["id"].as_u64());
                let task = tokio::spawn(async move {
                    if let Err(error) = exchange(client, request, &command, &mut seen).await {
                        seen["outcome"] = json!(format!("{:?}", error.outcome()));
                        seen["kind"] = json!(format!("{:?}", error.kind()));
                        seen["error"] = json!(error.to_string());
                    }
                    seen["took"] = json!(began.elapsed().as_millis() as f64 / 1000.0);
                    println!("{seen}");
                });
                open.insert(id, task);
                continue;
            }
            "cancel" => open.remove(&command["which"].as_u64()).iter().for_each(|task| task.abort()),
            "close" => client.close().await,
            "connect" => seen["error"] = json!(client.connect().await.err().map(|error| error.to_string())),
            "settle" => client.settle().await,
            "network_changed" => client.network_changed(),
            "set_edges" => client.set_edges(texts(&command["edges"]))?,
            "set_networks" => client.set_networks(texts(&command["names"]).iter().map(|name| {
                let metering = if name.starts_with("wwan") { Metering::Metered } else { Metering::Unmetered };
                DeviceNetwork::interface(name, metering)
            })),
            "set_cap" => client.set_metered_cap(command["bytes"].as_u64()),
            "save" => seen["state"] = serde_json::to_value(client.save())?,
            _ => {
                seen["stats"] = json!(format!("{:?}", client.stats()));
                seen["offline"] = json!(client.is_offline());
                seen["metered"] = json!(client.metered_bytes());
            }
        }
        seen["took"] = json!(began.elapsed().as_millis() as f64 / 1000.0);
        println!("{seen}");
    }
    Ok(())
}

//! Phones on the real client. Each line of standard input is an order, and each line of output its ending.

use std::collections::HashMap;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use http::{Extensions, HeaderValue, Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::client::Status;
use larkwire::proto::Config;
use larkwire::{Body, BoxError, Client, Error, HeaderBytes, Timeouts};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{Instant, sleep, timeout};

use crate::record::{Fields, bytes, fields, now, sha256};

/// See `Order` in `checks/audit/record.py`.
#[derive(Deserialize)]
struct Order {
    send: String,
    phone: u32,
    verb: String,
    method: String,
    target: String,
    headers: Fields,
    body: String,
    handle: Option<String>,
    deadline: f64,
    cancel_after: Option<f64>,
    read_after: f64,
}

/// `equip` is shown each new phone's client.
pub(crate) async fn obey(
    root: &str,
    edges: &str,
    silence_limit: Duration,
    equip: impl Fn(&Client),
) -> Result<(), BoxError> {
    let root = std::fs::read(root)?;
    let mut phones = HashMap::new();
    // A full pipe must not stop the phones' timers.
    let (endings, to_print) = channel::<Value>();
    std::thread::spawn(move || to_print.iter().for_each(|ending| println!("{ending}")));
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let order: Order = serde_json::from_str(&line)?;
        let client = phones.entry(order.phone).or_insert_with(|| {
            let builder = Client::builder().root_pem(&root).server_name("localhost");
            let builder = builder.config(Config { silence_limit, ..Config::client() });
            // A few phones do without compact blocks and repair, as a stock client does.
            let builder = builder.standard(order.phone % 5 == 4);
            let builder = edges.split(',').fold(builder, |builder, edge| builder.edge(edge));
            builder.build().inspect(&equip).expect("a client")
        });
        // Not in the task, since latest values take their order from this call.
        let marks = marks(client, &order.verb);
        tokio::spawn(carry_out(client.clone(), order, marks, endings.clone()));
    }
    Ok(())
}

fn marks(client: &Client, verb: &str) -> Extensions {
    let mut marks = Extensions::new();
    match verb {
        "keyed" => _ = marks.insert(larkwire::client::Keyed),
        "latest" => _ = marks.insert(client.latest("position")),
        _ => {}
    }
    marks
}

async fn carry_out(client: Client, order: Order, marks: Extensions, endings: Sender<Value>) {
    let mut ending = json!({ "send": order.send });
    let limit = order.cancel_after.map_or(Duration::MAX, Duration::from_secs_f64);
    match timeout(limit, exchange(&client, &order, marks, &mut ending)).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => {
            ending["outcome"] = format!("{:?}", error.outcome()).into();
            ending["error"] = error.to_string().into();
            if let Some(handle) = error.handle() {
                ending["handle"] = String::from(handle.clone()).into();
            }
        }
        Err(_) => ending["outcome"] = "Cancelled".into(),
    }
    endings.send(ending).ok();
}

async fn exchange(
    client: &Client,
    order: &Order,
    marks: Extensions,
    ending: &mut Value,
) -> Result<(), Error> {
    let mut request = request(order).expect("the workload makes valid requests");
    request.extensions_mut().extend(marks);
    let handle = || order.handle.as_ref().expect("a handle").parse().expect("a stored handle parses");
    let start = Instant::now();
    ending["started"] = now().into();
    let head = async {
        Ok::<_, Error>(match order.verb.as_str() {
            "resume" => Ok(client.resume(&handle(), request).await?),
            "status" => match client.status(&handle(), request).await? {
                Status::Answered(response) => Ok(response),
                other => Err(other),
            },
            verb => {
                if verb == "prepare" {
                    ending["handle"] = String::from(client.prepare(&mut request).await?).into();
                    ending["prepare_seconds"] = start.elapsed().as_secs_f64().into();
                }
                Ok(client.send(request).await?)
            }
        })
    }
    .await;
    ending["head_seconds"] = start.elapsed().as_secs_f64().into();
    match head? {
        Ok(response) => read(response, order, ending).await,
        Err(status) => {
            ending["outcome"] = format!("Status{status:?}").into();
            Ok(())
        }
    }
}

async fn read(response: Response<Body>, order: &Order, ending: &mut Value) -> Result<(), Error> {
    let (head, body) = response.into_parts();
    ending["status"] = head.status.as_u16().into();
    ending["headers"] = json!(fields(&head.headers));
    if let Some(handle) = head.extensions.get::<larkwire::payment::Handle>() {
        ending["handle"] = String::from(handle.clone()).into();
    }
    if let Some(size) = head.extensions.get::<HeaderBytes>() {
        ending["compression"] = (size.encoded as f64 / size.raw as f64).into();
    }
    sleep(Duration::from_secs_f64(order.read_after)).await;
    let body = body.bytes(1 << 26).await?;
    ending["body"] = sha256(&body).into();
    if head.headers.contains_key("content-encoding") {
        ending["coded"] = hex::encode(&body).into();
    }
    ending["outcome"] = "Response".into();
    Ok(())
}

fn request(order: &Order) -> Result<Request<Body>, BoxError> {
    let limit = Duration::from_secs_f64(order.deadline);
    let mut request = Request::builder()
        .method(order.method.as_str())
        .uri(format!("https://localhost{}", order.target))
        .extension(Timeouts { head: limit, body_stall: limit });
    for (name, value) in &order.headers {
        request = request.header(name, HeaderValue::from_bytes(&bytes(value))?);
    }
    let body = Bytes::from(bytes(&order.body));
    Ok(request.body(match order.verb.as_str() {
        "stream" => {
            let frame = |piece| Ok::<_, BoxError>(Frame::data(body.slice_ref(piece)));
            Body::new(StreamBody::new(stream::iter(body.chunks(3000).map(frame).collect::<Vec<_>>())))
        }
        _ => body.into(),
    })?)
}

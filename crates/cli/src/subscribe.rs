//! `larkwire request --subscribe`: a line of JSON for each server-sent event.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use http::Request;
use larkwire::client::{Event, StreamState};
use larkwire::{Body, Client};
use tokio::sync::{mpsc, watch};

use crate::process;

pub(crate) async fn follow(client: &Client, request: Request<Body>) -> Result<ExitCode> {
    let stop = process::stop_signal()?;
    let mut subscription = client.subscribe(request);
    tokio::spawn(report_trouble(subscription.state()));
    // A reader that is slow must not keep the connection from answering its edge.
    let (lines, to_print) = mpsc::channel(16);
    let printer = tokio::task::spawn_blocking(|| print(to_print));
    let pass_on = async move {
        while let Some(event) = tokio::select! {
            event = subscription.next() => event.transpose()?,
            () = lines.closed() => None,
        } {
            _ = lines.send(event).await;
        }
        Ok::<_, larkwire::Error>(())
    };
    let (followed, printed) = tokio::select! {
        ended = async { tokio::join!(pass_on, printer) } => ended,
        () = stop => return Ok(ExitCode::SUCCESS),
    };
    match printed? {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(ExitCode::SUCCESS),
        printed => printed.context("cannot write to standard output")?,
    }
    match followed {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(error) if error.status().is_some() => bail!("{}", error.cause()),
        Err(error) => Err(error.into()),
    }
}

fn print(mut events: mpsc::Receiver<Event>) -> io::Result<()> {
    let mut out = io::stdout().lock();
    while let Some(Event { id, event, data, .. }) = events.blocking_recv() {
        let [id, event, data] = [id, event, data].map(serde_json::Value::String);
        out.write_all(format!("{{\"id\": {id}, \"event\": {event}, \"data\": {data}}}\n").as_bytes())?;
        out.flush()?;
    }
    Ok(())
}

/// Says each new reason why there is no stream.
async fn report_trouble(mut state: watch::Receiver<StreamState>) {
    let mut said = String::new();
    while state.changed().await.is_ok() {
        match &*state.borrow_and_update() {
            StreamState::Opening(Some(error)) if error.cause().to_string() != said => {
                said = error.cause().to_string();
                eprintln!("larkwire: {said}; trying again");
            }
            StreamState::Opening(_) => {}
            StreamState::Open(_) => said.clear(),
        }
    }
}

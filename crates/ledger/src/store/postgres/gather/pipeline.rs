//! An edge's end of a link, on which a batch can set out before the last is answered.

use std::io;

use futures_util::FutureExt;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::link::{Link, receive, send};
use crate::Error;
use crate::store::postgres::timeout::with_timeout;
use crate::store::{Answer, Batch, Pending};

type Request = (Batch, oneshot::Sender<Answer>);

pub(in crate::store::postgres) struct Pipeline {
    requests: mpsc::UnboundedSender<Request>,
    name: String,
    /// Dropping it closes the socket.
    _task: JoinSet<io::Result<()>>,
}

impl Pipeline {
    pub(in crate::store::postgres) fn new(link: Link) -> Self {
        let ((requests, inbox), mut task) = (mpsc::unbounded_channel(), JoinSet::new());
        let name = format!("the gatherer at {}", link.peer);
        task.spawn(carry(link, inbox));
        Self { requests, name, _task: task }
    }

    pub(in crate::store::postgres) fn send(&self, batch: Batch) -> Pending {
        let ((reply, answer), name, ops) = (oneshot::channel(), self.name.clone(), batch.ops.len());
        // If the link has failed, the dropped `reply` reports it.
        let _ = self.requests.send((batch, reply));
        let answer = answer.map(move |answer| match answer {
            Ok(answer) if answer.outcomes.len() == ops => Ok(answer),
            Ok(_) => Err(Error::Damaged),
            Err(_) => Err(Error::Unavailable("the connection was lost".into())),
        });
        async move { with_timeout(&name, answer).await }.boxed()
    }
}

/// Reads while it writes, since the gatherer reads nothing until its last answer has gone out.
async fn carry(link: Link, mut inbox: mpsc::UnboundedReceiver<Request>) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(link.stream);
    let (sent, mut awaited) = mpsc::unbounded_channel();
    let write = async move {
        while let Some((batch, reply)) = inbox.recv().await {
            let _ = sent.send(reply);
            send(&mut writer, &batch).await?;
        }
        io::Result::Ok(())
    };
    let read = async move {
        while let Some(reply) = awaited.recv().await {
            let _ = reply.send(receive(&mut reader).await?);
        }
        Ok(())
    };
    tokio::try_join!(write, read).map(drop)
}

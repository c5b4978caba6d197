//! A request's body that the app writes a piece at a time.

use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::Frame;
use larkwire::{Body, UploadProgress};
use tokio::sync::{mpsc, oneshot, watch};

/// The app's end. One piece waits in it at most, so a writer goes at the pace of the link and the server.
pub(crate) struct Writer {
    open: Mutex<Option<Open>>,
    written: AtomicU64,
    /// With it, a writer is not even ahead by the connection's buffer, so that counting its writes shows progress.
    pace: Option<UploadProgress>,
    length: watch::Receiver<Option<u64>>,
}

struct Open {
    pieces: mpsc::Sender<Bytes>,
    finished: oneshot::Sender<()>,
}

/// Why a piece was not taken.
pub(crate) enum Refused {
    Finished,
    /// The request wants no more.
    Abandoned,
}

struct Reader {
    pieces: mpsc::Receiver<Bytes>,
    /// Only [`Writer::finish`] ends the body. A writer that is dropped must not pass a part off as the whole.
    finished: oneshot::Receiver<()>,
    taken: u64,
    length: watch::Sender<Option<u64>>,
}

/// A body that starts with `first`, and goes on with what is written.
pub(crate) fn open(first: Vec<u8>, pace: Option<UploadProgress>) -> (Writer, Body) {
    let written = AtomicU64::new(first.len() as u64);
    let (sender, pieces) = mpsc::channel(1);
    let (finish, finished) = oneshot::channel();
    if !first.is_empty() {
        sender.try_send(first.into()).expect("a new channel has room");
    }
    let open = Mutex::new(Some(Open { pieces: sender, finished: finish }));
    let (told_length, length) = watch::channel(None);
    let reader = Reader { pieces, finished, taken: 0, length: told_length };
    (Writer { open, written, pace, length }, Body::new(reader))
}

impl Writer {
    /// If it is cancelled, it has taken all of `piece` or none.
    pub(crate) async fn write(&self, piece: Vec<u8>) -> Result<(), Refused> {
        let pieces = match &*self.open.lock().unwrap_or_else(PoisonError::into_inner) {
            Some(open) => open.pieces.clone(),
            None => return Err(Refused::Finished),
        };
        if piece.is_empty() {
            return Ok(());
        }
        let room = pieces.reserve().await.map_err(|_| Refused::Abandoned)?;
        if let Some(pace) = &self.pace {
            tokio::select! {
                biased;
                () = pieces.closed() => return Err(Refused::Abandoned),
                () = pace.until_nearly_sent(self.written.load(Relaxed)) => {}
            }
        }
        self.written.fetch_add(piece.len() as u64, Relaxed);
        room.send(piece.into());
        Ok(())
    }

    /// Waits until the request has taken the whole body, and gives its length. There is none if it wants no more first.
    pub(crate) async fn length(&self) -> Option<u64> {
        *self.length.clone().wait_for(Option::is_some).await.ok()?
    }

    /// Ends the body, after any writes that have begun.
    pub(crate) fn finish(&self) {
        if let Some(open) = self.open.lock().unwrap_or_else(PoisonError::into_inner).take() {
            _ = open.finished.send(());
        }
    }

    /// Fails the body, unless it has been finished.
    pub(crate) fn abandon(&self) {
        self.open.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if let Some(piece) = ready!(self.pieces.poll_recv(cx)) {
            self.taken += piece.len() as u64;
            return Poll::Ready(Some(Ok(Frame::data(piece))));
        }
        match self.finished.try_recv() {
            Ok(()) => {
                self.length.send_replace(Some(self.taken));
                Poll::Ready(None)
            }
            Err(_) => Poll::Ready(Some(Err("the request was given up before it was finished"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use http_body_util::BodyExt;

    use super::*;

    #[test]
    fn a_writer_waits_for_its_reader_and_only_finish_ends_the_body() {
        for is_finished in [true, false] {
            let (writer, mut body) = open(b"a".to_vec(), None);
            let mut next = || body.frame().now_or_never().unwrap();
            assert!(writer.write(b"lost".to_vec()).now_or_never().is_none());
            assert_eq!(next().unwrap().unwrap().into_data().unwrap(), "a");
            assert!(matches!(writer.write(b"b".to_vec()).now_or_never(), Some(Ok(()))));
            if is_finished {
                writer.finish();
                assert!(matches!(writer.write(b"c".to_vec()).now_or_never(), Some(Err(Refused::Finished))));
            }
            drop(writer);
            assert_eq!(next().unwrap().unwrap().into_data().unwrap(), "b");
            assert_eq!(next().is_none(), is_finished);
        }
    }
}

//! The body of a request or a response, in either direction.

use std::any::Any;
use std::fmt;
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use http_body::{Frame, SizeHint};
use http_body_util::{BodyExt, LengthLimitError, Limited};

use crate::file::{self, Content, Snapshot};
use crate::{BoxError, Error, ErrorKind, Outcome};

/// A stream of bytes, perhaps followed by trailers.
///
/// A received body is read only as it is polled, so a slow reader slows its sender. One that is cut short
/// ends in an error, never in a short success. Dropping a response's body cancels its request.
#[derive(Default)]
pub struct Body(Source);

enum Source {
    Memory(Bytes),
    /// None of it has been read.
    File(Snapshot),
    Boxed(Pin<Box<dyn http_body::Body<Data = Bytes, Error = Error> + Send>>),
}

impl Body {
    /// A body of no bytes.
    pub fn empty() -> Self {
        Self::default()
    }

    /// Streams any other body.
    pub fn new<B>(body: B) -> Self
    where
        B: http_body::Body + Send + 'static,
        B::Error: Into<BoxError>,
    {
        let mut slot = Some(body);
        if let Some(ours) = (&mut slot as &mut dyn Any).downcast_mut::<Option<Self>>() {
            return ours.take().unwrap_or_default();
        }
        // One that ends short of the length that it declares is not empty, but cut.
        let Some(body) = slot.filter(|body| !body.is_end_stream() || body.size_hint().lower() > 0) else {
            return Self::empty();
        };
        Self(Source::Boxed(Box::pin(Adapted { body })))
    }

    /// The content of a regular file, which is read as it is sent, or at once if it has at most 256 KiB.
    ///
    /// A client can send it again at any size, if its request may be repeated. The file may be renamed or removed meanwhile.
    /// If it changes, the request fails with [`ErrorKind::Body`], and no server gets its end.
    pub fn from_file(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(match file::open(path.as_ref())? {
            Content::Short(bytes) => bytes.into(),
            Content::Long(snapshot) => Self(Source::File(snapshot)),
        })
    }

    #[doc(hidden)]
    pub fn as_file(&self) -> Option<&Snapshot> {
        match &self.0 {
            Source::File(file) => Some(file),
            _ => None,
        }
    }

    /// The whole body, if it is in memory and so can be sent more than once.
    pub fn as_bytes(&self) -> Option<&Bytes> {
        match &self.0 {
            Source::Memory(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// Reads to the end, and fails with [`ErrorKind::TooLarge`] past `limit` bytes. Trailers are dropped.
    pub async fn bytes(self, limit: usize) -> Result<Bytes, Error> {
        match Limited::new(self, limit).collect().await {
            Ok(collected) => Ok(collected.to_bytes()),
            Err(error) if error.is::<LengthLimitError>() => {
                let cause = format!("the body is longer than {limit} bytes");
                Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::TooLarge, cause))
            }
            Err(error) => Err(Error::from_body(error)),
        }
    }
}

impl http_body::Body for Body {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        match &mut self.0 {
            Source::Memory(bytes) if bytes.is_empty() => Poll::Ready(None),
            Source::Memory(bytes) => Poll::Ready(Some(Ok(Frame::data(std::mem::take(bytes))))),
            Source::File(file) => {
                *self = Self::new(file.read(drop));
                self.poll_frame(cx)
            }
            Source::Boxed(body) => body.as_mut().poll_frame(cx),
        }
    }

    fn is_end_stream(&self) -> bool {
        match &self.0 {
            Source::Memory(bytes) => bytes.is_empty(),
            Source::File(_) => false,
            Source::Boxed(body) => body.is_end_stream(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Memory(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Source::File(file) => SizeHint::with_exact(file.length()),
            Source::Boxed(body) => body.size_hint(),
        }
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Body").field("length", &http_body::Body::size_hint(self).exact()).finish()
    }
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self(Source::Memory(bytes))
    }
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl From<String> for Body {
    fn from(text: String) -> Self {
        Bytes::from(text).into()
    }
}

impl From<&'static str> for Body {
    fn from(text: &'static str) -> Self {
        Bytes::from(text).into()
    }
}

impl From<()> for Body {
    fn from((): ()) -> Self {
        Self::empty()
    }
}

impl Default for Source {
    fn default() -> Self {
        Self::Memory(Bytes::new())
    }
}

pin_project_lite::pin_project! {
    /// A foreign body with our data and error types. Unlike `BodyExt::map_frame`, it keeps the size hint.
    struct Adapted<B> {
        #[pin]
        body: B,
    }
}

impl<B: http_body::Body<Error: Into<BoxError>>> http_body::Body for Adapted<B> {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        (self.project().body.poll_frame(cx))
            .map_ok(|frame| frame.map_data(|mut data| data.copy_to_bytes(data.remaining())))
            .map_err(Error::from_body)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

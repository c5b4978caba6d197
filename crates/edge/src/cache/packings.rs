//! A stored body's compressed forms. Each is made once, when a client first asks for it.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::Shared;
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire_runtime::Body;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::room::Room;
use crate::compress::{Compressor, Effort, Packed};
use crate::offer::Coding;

/// By each coding.
#[derive(Default)]
pub(super) struct Packings([Mutex<Form>; Coding::ALL.len()]);

#[derive(Default)]
enum Form {
    #[default]
    Unmade,
    Coming(Shared<oneshot::Receiver<Bytes>>),
    /// Its memory is charged.
    Kept(Bytes),
    /// It is no shorter than the body.
    Useless,
}

impl Packings {
    pub(super) fn bytes(&self) -> usize {
        let kept =
            self.0.iter().map(|form| if let Form::Kept(bytes) = &*form.lock() { bytes.len() } else { 0 });
        kept.sum()
    }

    /// Takes a form that a neighbour has made.
    pub(super) fn adopt(&self, coding: Coding, packed: &[u8], plain_length: usize, room: &Arc<Room>) {
        *self.0[coding as usize].lock() = Form::of(&Bytes::copy_from_slice(packed), plain_length, room);
    }

    /// Takes the forms that `other` keeps.
    pub(super) fn copy(&self, other: &Self, plain_length: usize, room: &Arc<Room>) {
        for coding in Coding::ALL {
            if let Form::Kept(packed) = &*other.0[coding as usize].lock() {
                self.adopt(coding, packed, plain_length, room);
            }
        }
    }

    /// `plain` under `coding`, or `None` if it has to go as it is. `have_grown` is called once a new form is kept.
    pub(super) fn get<F: FnOnce() + Send + 'static>(
        self: &Arc<Self>,
        coding: Coding,
        plain: &Bytes,
        compressor: &Compressor,
        room: &Arc<Room>,
        have_grown: impl FnOnce() -> F,
    ) -> Option<Body> {
        let mut form = self.0[coding as usize].lock();
        match &*form {
            Form::Kept(packed) => return Some(packed.clone().into()),
            Form::Coming(packed) => return Some(awaited(packed.clone())),
            Form::Useless => return None,
            Form::Unmade => {}
        }
        let length = plain.len();
        let have_grown = have_grown();
        match compressor.pack(coding, Effort::Thorough, &mut plain.clone().into(), Some(length as u64))? {
            Packed::Whole(packed) => {
                *form = Form::of(&packed, length, room);
                drop(form);
                have_grown();
                (packed.len() < length).then(|| packed.into())
            }
            Packed::Coming(body) => {
                let (sender, receiver) = oneshot::channel();
                let receiver = receiver.shared();
                *form = Form::Coming(receiver.clone());
                let packings = self.clone();
                let room = room.clone();
                // No client's pace or leaving affects it.
                tokio::spawn(async move {
                    let packed = body.bytes(usize::MAX).await;
                    let form =
                        packed.as_ref().map_or(Form::Useless, |packed| Form::of(packed, length, &room));
                    *packings.0[coding as usize].lock() = form;
                    have_grown();
                    _ = packed.map(|packed| sender.send(packed));
                });
                Some(awaited(receiver))
            }
        }
    }
}

impl Form {
    fn of(packed: &Bytes, plain_length: usize, room: &Arc<Room>) -> Self {
        if packed.len() >= plain_length {
            return Self::Useless;
        }
        room.adopt(packed.clone()).map_or(Self::Unmade, Self::Kept)
    }
}

fn awaited(packed: Shared<oneshot::Receiver<Bytes>>) -> Body {
    Body::new(StreamBody::new(packed.map(|packed| packed.map(Frame::data)).into_stream()))
}

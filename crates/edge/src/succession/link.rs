//! The local sockets over which edges talk, and pass each other their ports.

use std::fmt::Display;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};

use super::machine::Signal;
use super::message::{Note, Pulse, Step};

/// Less than Linux's default buffer, which a message must fit.
const MOST_NOTE_BYTES: usize = 160 << 10;
const BACKLOG: i32 = 1024;

/// Where an edge waits for a new one. Its name is abstract, so it needs no folder, belongs to a network namespace as the port
/// does, and goes with the last process that holds it.
pub(crate) struct Door(UnixListener);

/// A connection that keeps the bounds of its messages.
pub(crate) struct Link(UnixStream);

impl Door {
    pub(crate) fn open(name: impl Display) -> io::Result<Self> {
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
        socket.bind(&address(name)?)?;
        socket.listen(BACKLOG)?;
        Self::from_fd(socket.into())
    }

    pub(crate) fn from_fd(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self(UnixListener::from_std(nonblocking(fd)?.into())?))
    }

    /// Callers are shown the process that listened last.
    pub(crate) fn claim(self) -> io::Result<Self> {
        socket2::SockRef::from(&self.0).listen(BACKLOG)?;
        Ok(self)
    }

    pub(crate) async fn accept(&self) -> io::Result<Link> {
        Ok(Link(self.0.accept().await?.0))
    }
}

impl Link {
    /// `None` if no edge has a door of that name open.
    pub(crate) fn dial(name: impl Display) -> io::Result<Option<Self>> {
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
        socket.set_nonblocking(true)?;
        match socket.connect(&address(name)?) {
            Ok(()) => Ok(Some(Self(UnixStream::from_std(OwnedFd::from(socket).into())?))),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Anyone can dial an abstract name, or hold one. So both ends ask the kernel who the other is, before they trust a word.
    pub(crate) fn check_user(&self) -> io::Result<()> {
        let peer = self.0.peer_cred()?;
        let own = rustix::process::geteuid().as_raw();
        if peer.uid() == own {
            return Ok(());
        }
        let text = format!(
            "process {} runs as user {} and process {} as user {own}: both edges must run as one user",
            peer.pid().unwrap_or_default(),
            peer.uid(),
            std::process::id()
        );
        Err(io::Error::new(io::ErrorKind::PermissionDenied, text))
    }

    /// The other end's, if this one can see it.
    pub(crate) fn process(&self) -> Option<u32> {
        self.0.peer_cred().ok()?.pid()?.try_into().ok().filter(|&id| id != 0)
    }

    pub(crate) async fn send(&self, note: &Note, socket: Option<BorrowedFd<'_>>) -> io::Result<()> {
        let bytes = note.to_bytes();
        self.0.async_io(Interest::WRITABLE, || self.write_leaving_room(&bytes, socket.as_slice())).await
    }

    /// It is dropped while the other end has many notes to read.
    pub(crate) fn pulse(&self, pulse: Pulse) {
        _ = self.write_leaving_room(&Note::Pulse(pulse).to_bytes(), &[]);
    }

    /// It takes the room that other notes leave, so it is not lost if the other end is paused.
    pub(super) fn signal(&self, signal: Signal, mut cache: Vec<u8>) {
        if signal != Signal::Yielded {
            cache.clear();
        }
        _ = self.write(&Note::Step(Step { signal: signal.into(), cache }).to_bytes(), &[]);
    }

    /// So does this.
    pub(super) fn sure_pulse(&self, pulse: Pulse) {
        _ = self.write(&Note::Pulse(pulse).to_bytes(), &[]);
    }

    /// And this.
    pub(crate) fn refuse(&self, cause: &str) {
        _ = self.write(&Note::Refused(cause.into()).to_bytes(), &[]);
    }

    pub(crate) async fn receive(&self) -> io::Result<Note> {
        Ok(self.receive_any().await?.0)
    }

    pub(crate) async fn receive_socket(&self) -> io::Result<OwnedFd> {
        match self.receive_any().await? {
            (Note::Socket(()), Some(socket)) => Ok(socket),
            (other, _) => Err(unexpected(other)),
        }
    }

    pub(crate) async fn receive_sockets<T: From<OwnedFd>>(&self, count: u32) -> io::Result<Vec<T>> {
        let mut sockets = Vec::new();
        for _ in 0..count {
            sockets.push(self.receive_socket().await?.into());
        }
        Ok(sockets)
    }

    /// Whether the other end has closed, whatever is left to read.
    pub(crate) fn is_closed(&self) -> bool {
        matches!(is_ready(&self.0, PollFlags::HUP), Ok(true))
    }

    async fn receive_any(&self) -> io::Result<(Note, Option<OwnedFd>)> {
        loop {
            if let (Some(note), socket) = self.0.async_io(Interest::READABLE, || self.read()).await? {
                return Ok((note, socket));
            }
        }
    }

    /// Linux calls a local socket writable until a quarter of its buffer is used, but takes messages until all is.
    fn write_leaving_room(&self, bytes: &[u8], sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        if !is_ready(&self.0, PollFlags::OUT)? {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.write(bytes, sockets)
    }

    fn write(&self, bytes: &[u8], sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        debug_assert!(bytes.len() <= MOST_NOTE_BYTES && sockets.len() <= 1);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !sockets.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(sockets));
        }
        sendmsg(&self.0, &[IoSlice::new(bytes)], &mut control, SendFlags::empty())?;
        Ok(())
    }

    fn read(&self) -> io::Result<(Option<Note>, Option<OwnedFd>)> {
        let mut bytes = vec![0; MOST_NOTE_BYTES];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let mut receive =
            || recvmsg(&self.0, &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::empty());
        let message = match receive() {
            // The other end closed with notes unread. Linux says so once, ahead of those that it had sent.
            Err(rustix::io::Errno::CONNRESET) => receive()?,
            message => message?,
        };
        let socket = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
            _ => None,
        });
        if message.bytes == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the other edge has gone"));
        }
        if message.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("no more files may be open: raise the limit"));
        }
        if let Some(socket) = &socket {
            rustix::io::fcntl_setfd(socket, rustix::io::FdFlags::CLOEXEC)?;
        }
        Ok((Note::from_bytes(&bytes[..message.bytes]).map_err(io::Error::other)?, socket))
    }
}

impl AsFd for Door {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The error for a note that came in another's place.
pub(crate) fn unexpected(note: Note) -> io::Error {
    match note {
        Note::Refused(cause) => io::Error::other(cause),
        other => io::Error::other(format!("the other edge spoke out of turn: {other:?}")),
    }
}

fn is_ready(fd: &impl AsFd, event: PollFlags) -> io::Result<bool> {
    let ask = || poll(&mut [PollFd::new(fd, event)], Some(&Timespec::default()));
    Ok(rustix::io::retry_on_intr(ask)? > 0)
}

fn address(name: impl Display) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0larkwire-edge/{name}"))
}

fn nonblocking(fd: OwnedFd) -> io::Result<OwnedFd> {
    socket2::SockRef::from(&fd).set_nonblocking(true)?;
    Ok(fd)
}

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
use rustix::process::{Pid, PidfdFlags, getpid, pidfd_open};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};

use super::message::Note;

/// Less than Linux's default buffer, which a message must fit.
const MOST_NOTE_BYTES: usize = 160 << 10;

/// Where an edge waits for an heir. Its name is abstract, so it needs no folder, belongs to a network namespace as the port
/// does, and goes with the last process that holds it.
pub(crate) struct Door(UnixListener);

/// A connection that keeps the bounds of its messages, so that one process can go on where another left off.
pub(crate) struct Line(UnixStream);

impl Door {
    pub(crate) fn open(name: impl Display) -> io::Result<Self> {
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
        socket.bind(&address(name)?)?;
        socket.listen(1024)?;
        Self::from_fd(socket.into())
    }

    pub(crate) fn from_fd(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self(UnixListener::from_std(nonblocking(fd)?.into())?))
    }

    pub(crate) async fn accept(&self) -> io::Result<Line> {
        Ok(Line(self.0.accept().await?.0))
    }
}

impl Line {
    /// `None` if no edge has a door of that name open.
    pub(crate) fn dial(name: impl Display) -> io::Result<Option<Self>> {
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
        socket.set_nonblocking(true)?;
        match socket.connect(&address(name)?) {
            Ok(()) => Self::from_fd(socket.into()).map(Some),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        Ok((Self::from_fd(ours.into())?, theirs.into()))
    }

    pub(crate) fn from_fd(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self(UnixStream::from_std(nonblocking(fd)?.into())?))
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

    pub(crate) async fn send(&self, note: &Note) -> io::Result<()> {
        let bytes = note.to_bytes();
        self.0.async_io(Interest::WRITABLE, || self.write_leaving_room(&bytes, &[])).await
    }

    /// Sends a note that may be dropped while the other end has many to read.
    pub(crate) fn try_send(&self, note: &Note) {
        _ = self.write_leaving_room(&note.to_bytes(), &[]);
    }

    /// Sends a last note, in the room that others leave. So it is not lost if the other end is paused.
    pub(crate) fn send_at_once(&self, note: &Note) {
        _ = self.write(&note.to_bytes(), &[]);
    }

    /// Gives the other end a handle on this process, by which it can end it. Linux has those since 5.3.
    ///
    /// If no handle can be sent, the note goes alone.
    pub(crate) fn introduce(&self, note: &Note) {
        let process = pidfd_open(getpid(), PidfdFlags::empty());
        if !process.is_ok_and(|process| self.write(&note.to_bytes(), &[process.as_fd()]).is_ok()) {
            self.send_at_once(note);
        }
    }

    pub(crate) async fn send_socket(&self, socket: BorrowedFd<'_>) -> io::Result<()> {
        let bytes = Note::Socket(()).to_bytes();
        self.0.async_io(Interest::WRITABLE, || self.write_leaving_room(&bytes, &[socket])).await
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

    /// Whether all that held the other end have closed it, and all that they sent has been read.
    pub(crate) fn has_ended(&self) -> bool {
        matches!(socket2::SockRef::from(&self.0).peek(&mut [MaybeUninit::uninit()]), Ok(0))
    }

    /// The same, whatever is left to read.
    pub(crate) fn is_closed(&self) -> bool {
        matches!(is_ready(self, PollFlags::HUP), Ok(true))
    }

    /// A handle on the process that made this [pair](Self::pair), if this one can see it. It may have closed its end.
    ///
    /// The maker of `later` did not start before it.
    pub(crate) fn maker(&self, later: &Self) -> Option<OwnedFd> {
        let id = self.makers_id()?;
        let process = pidfd_open(id, PidfdFlags::empty()).ok()?;
        let starts = start_of(id).zip(later.makers_id().and_then(start_of));
        let is_reused = self.is_closed() && starts.is_some_and(|(its, latest)| its > latest);
        if is_reused { None } else { Some(process) }
    }

    fn makers_id(&self) -> Option<Pid> {
        Pid::from_raw(self.0.peer_cred().ok()?.pid()?)
    }

    pub(crate) async fn receive_any(&self) -> io::Result<(Note, Option<OwnedFd>)> {
        loop {
            if let (Some(note), socket) = self.0.async_io(Interest::READABLE, || self.read()).await? {
                return Ok((note, socket));
            }
        }
    }

    /// Linux calls a local socket writable until a quarter of its buffer is used, but takes messages until all is.
    fn write_leaving_room(&self, bytes: &[u8], sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        if !is_ready(self, PollFlags::OUT)? {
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

impl AsFd for Line {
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

pub(super) fn is_ready(fd: &impl AsFd, event: PollFlags) -> io::Result<bool> {
    let ask = || poll(&mut [PollFd::new(fd, event)], Some(&Timespec::default()));
    Ok(rustix::io::retry_on_intr(ask)? > 0)
}

/// In clock ticks since boot. It is field 22 in proc_pid_stat(5), where field 2 is a name in brackets.
fn start_of(process: Pid) -> Option<u64> {
    let fields = std::fs::read_to_string(format!("/proc/{}/stat", process.as_raw_nonzero())).ok()?;
    fields.rsplit_once(')')?.1.split_whitespace().nth(22 - 3)?.parse().ok()
}

fn address(name: impl Display) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0larkwire-edge/{name}"))
}

fn nonblocking(fd: OwnedFd) -> io::Result<OwnedFd> {
    socket2::SockRef::from(&fd).set_nonblocking(true)?;
    Ok(fd)
}

//! The task that drives one client connection.

use std::io;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use larkwire_h3::quic::{Endpoint, EndpointOptions};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::binding::{Binding, LastId};
use super::options::ConnectOptions;
use super::uploads::Uploads;
use super::waiting::Waiting;
use crate::driver::{self, Driver, Notice, Phase, Router, Session, State};
use crate::net::{Network, Socket, TaggedIds};
use crate::tls::{Dial, Resumption};
use crate::{BoxError, Error, ErrorKind, Outcome};

/// What the clones of a [`Connection`](super::Connection) share. Dropping it lets the task wind down.
pub(super) struct Shared {
    pub(super) session: Arc<Session>,
    pub(super) control: Arc<Control>,
    pub(super) remote: SocketAddr,
    pub(super) runtime: tokio::runtime::Handle,
    network: Arc<dyn Network>,
}

/// What passes between a [`Shared`] and its task.
#[derive(Default)]
pub(super) struct Control {
    /// Notified when the phase changes.
    pub(super) status: Notify,
    /// Notified while the server owes an answer.
    pub(super) unanswered: Notify,
    /// Notified at each of its acknowledgements.
    pub(super) answered: Notify,
    pub(super) waiting: Waiting,
    pub(super) uploads: Uploads,
    /// Absent if the app keeps its tickets itself.
    pub(super) resumption: Option<Arc<Resumption>>,
    next_socket: Mutex<Option<(Box<dyn Socket>, LastId)>>,
    abandoned: AtomicBool,
}

impl Shared {
    /// Opens a socket and starts the handshake.
    pub(super) fn start(
        remote: SocketAddr,
        server_name: &str,
        options: &ConnectOptions,
        wants_early: bool,
    ) -> Result<Self, Error> {
        let (tls, resumption) = options.tls.dial(server_name, remote, wants_early);
        let (driver, session, binding) = dial(remote, server_name, tls, options).map_err(|cause| {
            let cause = format!("cannot connect to {server_name} at {remote}: {cause}");
            Error::new(Outcome::NotProcessed, ErrorKind::Connect, cause)
        })?;
        if let Some(server) = resumption.as_ref().and_then(|resumption| resumption.early.as_ref()) {
            session.lock().h3.send_early(driver::now(), server.settings);
        }
        let control = Arc::new(Control { resumption, ..Control::default() });
        let runtime = tokio::runtime::Handle::current();
        let announcer = Announcer { session: session.clone(), control: control.clone() };
        runtime.spawn(Task {
            driver,
            binding,
            announcer,
            answered_at: driver::now(),
            phase: discriminant(&Phase::Handshaking),
        });
        Ok(Self { session, control, remote, runtime, network: options.network.clone() })
    }

    pub(super) fn rebind(&self, last_id: LastId) -> io::Result<()> {
        // A platform's "network changed" callback comes on a thread of its own.
        let _runtime = self.runtime.enter();
        *self.control.next_socket.lock() = Some((self.network.open(self.remote)?, last_id));
        self.session.wake_driver();
        Ok(())
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.control.abandoned.store(true, Ordering::Relaxed);
        self.session.wake_driver();
    }
}

fn dial(
    remote: SocketAddr,
    name: &str,
    tls: Dial,
    options: &ConnectOptions,
) -> Result<(Driver, Arc<Session>, Binding), BoxError> {
    let (binding, socket, departure) = Binding::open(remote, options)?;
    let cid_generator = socket.tag().map(|tag| Box::new(TaggedIds(tag)) as _);
    let token_cache = Some(options.tls.tokens.clone());
    let endpoint = EndpointOptions { cid_generator, token_cache, ..EndpointOptions::default() };
    let mut endpoint = Endpoint::new(endpoint, None)?;
    let now = driver::now();
    let (handle, mut quic) = endpoint.connect(now, &options.protocol.quic, tls, remote, name)?;
    departure.tell(now, &mut quic);
    let mut h3 = larkwire_h3::Connection::new(quic, options.protocol.clone(), now);
    if let Some(minter) = &options.minter {
        h3.set_minter(minter.clone());
    }
    let mut driver = Driver::new(endpoint, socket);
    let session = driver.insert(handle, h3);
    Ok((driver, session, binding))
}

struct Task {
    driver: Driver,
    binding: Binding,
    /// Declared after the driver, whose drop closes the connection, so that waiters wake to see that.
    announcer: Announcer,
    answered_at: Instant,
    phase: Discriminant<Phase>,
}

struct Announcer {
    session: Arc<Session>,
    control: Arc<Control>,
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        larkwire_h3::prefetch(&*self);
        let Self { driver, binding, announcer, answered_at, phase } = self.get_mut();
        let Announcer { session, control } = &*announcer;
        binding.follow(cx, driver, session);
        let next_socket = control.next_socket.lock().take_if(|_| super::binding::follows_moves(session));
        if let Some((socket, last_id)) = next_socket {
            binding.rebind(socket, last_id, driver, session);
        }
        let now = driver::now();
        driver.begin(cx, now);
        let ignore_strangers = |router: &mut Router, origin, payload: &mut [u8]| {
            if let Some(incoming) = router.route(now, origin, payload) {
                router.endpoint.ignore(incoming);
            }
        };
        let mut received = 0;
        while let count @ 1.. = driver.receive(cx, ignore_strangers) {
            received += count;
            if received >= driver::DATAGRAMS_PER_TURN {
                driver::yield_turn(cx);
                break;
            }
        }
        let (mut has_news, mut gone, mut unused) = (false, false, false);
        driver.end(cx, &mut |state: &mut State, notice| match notice {
            Notice::Status => {
                has_news = true;
                // Room for another request is a status too, and a common one.
                if std::mem::replace(phase, discriminant(&state.phase)) != *phase
                    && let Some(resumption) = &control.resumption
                {
                    resumption.follow(&state.h3);
                }
            }
            Notice::Advanced => {
                control.uploads.report(&state.h3);
                if let Some(resumption) = &control.resumption {
                    has_news |= resumption.follow(&state.h3);
                }
                if state.h3.quic().awaiting_since().is_some() {
                    control.unanswered.notify_waiters();
                }
                if std::mem::replace(answered_at, state.h3.quic().answered_at()) != *answered_at {
                    control.answered.notify_waiters();
                }
                let open = !matches!(state.phase, Phase::Closed(_)) && !state.h3.is_going_away();
                unused = open && !state.has_streams() && control.abandoned.load(Ordering::Relaxed);
            }
            Notice::Gone => gone = true,
            Notice::Request(..) | Notice::Refused | Notice::Failed => {}
        });
        if has_news {
            announcer.announce();
        }
        if unused {
            // An upload that was answered early may still be on its way, so this lingers.
            session.update(|state, now| match state.phase {
                Phase::Handshaking => state.h3.close(now),
                _ => state.h3.go_away(now),
            });
        }
        if gone { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Announcer {
    /// Passes on that the phase has changed, or that there is room for another request.
    fn announce(&self) {
        self.control.status.notify_waiters();
        self.control.waiting.admit(&self.session);
    }
}

impl Drop for Announcer {
    fn drop(&mut self) {
        self.announce();
    }
}

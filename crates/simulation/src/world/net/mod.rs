//! The network: [`datagrams`] over each phone's radio, [`streams`] to the edges and the backends, and cuts in either.

pub(crate) mod copies;
pub(crate) mod datagrams;
pub(crate) mod streams;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io};

use futures_util::future::BoxFuture;
use larkwire::net::{Network, Socket, Stream};

use self::datagrams::Way;
use self::streams::Path;
use crate::kernel;
use crate::world::world;

/// A machine's place on the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    Phone(usize),
    Edge(usize),
    Backend(usize),
    Store(usize),
    Operator,
}

/// The network as the edge of this number has it.
#[derive(Debug)]
pub(crate) struct EdgeNetwork(pub(crate) usize);

#[derive(Default)]
pub(crate) struct Cuts(RefCell<Vec<Cut>>);

/// An end that is `None` stands for every node.
struct Cut {
    from: Option<Node>,
    to: Option<Node>,
    until: Duration,
}

impl Node {
    pub(crate) fn address(self) -> SocketAddr {
        match self {
            Self::Edge(index) => ([192, 0, 2, 1 + index as u8], 443).into(),
            Self::Backend(index) => ([198, 51, 100, 1 + index as u8], 80).into(),
            _ => unreachable!("nobody dials {self}"),
        }
    }

    fn index_at(address: SocketAddr) -> usize {
        let SocketAddr::V4(address) = address else { unreachable!("nobody has {address}") };
        usize::from(address.ip().octets()[3] - 1)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Phone(index) => write!(f, "phone-{index}"),
            Self::Edge(index) => write!(f, "edge-{index}"),
            Self::Backend(index) => write!(f, "backend-{index}"),
            Self::Store(index) => write!(f, "store-{index}"),
            Self::Operator => f.write_str("operator"),
        }
    }
}

impl Network for EdgeNetwork {
    fn open(&self, _: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(datagrams::EdgeSocket::open(self.0)))
    }

    fn is_taken(&self, _: SocketAddr) -> bool {
        world().edges[self.0].port.borrow().strong_count() > 0
    }

    fn connect(&self, remote: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let index = Node::index_at(remote);
        if remote == Node::Edge(index).address() {
            return connect(Path::ToNeighbour { edge: self.0, neighbour: index });
        }
        connect(Path::ToBackend { edge: self.0, backend: index })
    }
}

impl Network for Way {
    fn open(&self, _: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(datagrams::PhoneSocket::open(*self)))
    }

    fn connect(&self, remote: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        connect(Path::FromPhone {
            way: *self,
            network: self.get().network.get(),
            edge: Node::index_at(remote),
        })
    }
}

fn connect(path: Path) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
    Box::pin(async move { Ok(Box::new(streams::connect(path).await?) as _) })
}

impl Cuts {
    /// Loses what is sent in this one direction.
    pub(crate) fn add(&self, from: Option<Node>, to: Option<Node>, length: Duration) {
        self.0.borrow_mut().push(Cut { from, to, until: kernel::elapsed() + length });
    }

    pub(crate) fn add_both_ways(&self, one: Node, other: Option<Node>, length: Duration) {
        self.add(Some(one), other, length);
        self.add(other, Some(one), length);
    }

    pub(crate) fn passes(&self, from: Node, to: Node) -> bool {
        let mut cuts = self.0.borrow_mut();
        cuts.retain(|cut| cut.until > kernel::elapsed());
        !cuts.iter().any(|cut| cut.from.is_none_or(|it| it == from) && cut.to.is_none_or(|it| it == to))
    }

    pub(crate) fn joins(&self, one: Node, other: Node) -> bool {
        self.passes(one, other) && self.passes(other, one)
    }
}

//! The fleet's purge list, of which each edge reads a copy that may be late or missing, and purges at one edge.

use std::cell::{Cell, RefCell};
use std::fs;
use std::net::Ipv4Addr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

use crate::draw::{below, one_in, spell};
use crate::kernel;
use crate::story::WORLD;
use crate::world::world;

/// An edge that can read its copy serves nothing that was purged this long before the request was made.
pub(crate) const TAKES: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct PurgeList {
    /// Each line's prefix, by its number less one.
    prefixes: RefCell<Vec<String>>,
    /// How many have been removed from its top.
    trimmed: Cell<usize>,
}

/// One edge's copy.
#[derive(Default)]
pub(crate) struct Copy {
    /// When each line came.
    arrivals: RefCell<Vec<Duration>>,
    /// It could not be read at some time before this.
    troubled_until: Cell<Duration>,
    removed_until: Cell<Duration>,
}

impl PurgeList {
    /// Gives the line's number.
    pub(crate) fn add(&self, prefix: String) -> usize {
        let mut prefixes = self.prefixes.borrow_mut();
        note!(WORLD, "purge {}: {prefix}", prefixes.len() + 1);
        prefixes.push(prefix);
        if one_in(3) {
            self.trimmed.set(prefixes.len() - 1 - below(prefixes.len() - self.trimmed.get()).min(below(3)));
        }
        for edge in 0..world().edges.len() {
            write_after(edge, if one_in(4) { spell(10_000) } else { Duration::ZERO });
        }
        prefixes.len()
    }
}

impl Copy {
    /// Since when its edge could have read that line, with no break.
    pub(crate) fn has_since(&self, number: usize) -> Option<Duration> {
        Some(self.troubled_until.get().max(*self.arrivals.borrow().get(number - 1)?))
    }

    pub(crate) fn trouble_for(&self, length: Duration) {
        self.troubled_until.update(|until| until.max(kernel::elapsed() + length));
    }
}

pub(crate) fn remove_copy(edge: usize, length: Duration) {
    let copy = &world().edges[edge].purge_list;
    copy.trouble_for(length + Duration::from_millis(10));
    copy.removed_until.update(|until| until.max(kernel::elapsed() + length));
    _ = fs::remove_file(path(edge));
    write_after(edge, length);
}

/// Returns whether the edge has confirmed it.
pub(crate) async fn purge_at(edge: usize, prefix: &str) -> bool {
    let purge = async {
        let socket = TcpSocket::new_v4().ok()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).ok()?;
        let mut stream = socket.connect(world().edges[edge].admin.get()?).await.ok()?;
        stream.write_all(format!("POST /purge?prefix={prefix} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.ok()?;
        Some(answer)
    };
    timeout(Duration::from_secs(10), purge)
        .await
        .ok()
        .flatten()
        .is_some_and(|it| it.contains("\r\n\r\npurged "))
}

fn path(edge: usize) -> std::path::PathBuf {
    world().edges[edge].machine.folder.get().expect("an edge has one").join("purges")
}

fn write_after(edge: usize, delay: Duration) {
    world().runtime.spawn(async move {
        sleep(delay).await;
        let list = &world().purge_list;
        let copy = &world().edges[edge].purge_list;
        if kernel::elapsed() >= copy.removed_until.get() {
            let prefixes = list.prefixes.borrow();
            let lines = (1..).zip(&*prefixes).skip(list.trimmed.get());
            let text = String::from_iter(lines.map(|(number, prefix)| format!("{number} {prefix}\n")));
            fs::write(path(edge), text).expect("the folder can be written in");
            copy.arrivals.borrow_mut().resize(prefixes.len(), kernel::elapsed());
        }
    });
}

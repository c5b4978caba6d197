//! How requests tell the task that drives them what needs its attention.

use std::task::Waker;

use parking_lot::Mutex;

/// What has been woken since the task last looked.
pub struct WakeQueue<T>(Mutex<Inner<T>>);

struct Inner<T> {
    woken: Vec<T>,
    /// Absent while the task runs, as it will look again before it parks.
    task: Option<Waker>,
}

impl<T> Default for WakeQueue<T> {
    fn default() -> Self {
        Self(Mutex::new(Inner { woken: Vec::new(), task: None }))
    }
}

impl<T> WakeQueue<T> {
    pub fn push(&self, item: T) {
        let mut inner = self.0.lock();
        inner.woken.push(item);
        let task = inner.task.take();
        drop(inner);
        if let Some(task) = task {
            task.wake();
        }
    }

    /// Moves all to `out`, which must be empty. Nothing wakes the task until it has [parked](Self::park).
    pub fn take(&self, out: &mut Vec<T>) {
        let mut inner = self.0.lock();
        std::mem::swap(&mut inner.woken, out);
        inner.task = None;
    }

    /// Has the next push wake `task`, and says `false` if one has come already.
    pub fn park(&self, task: &Waker) -> bool {
        let mut inner = self.0.lock();
        inner.task = inner.woken.is_empty().then(|| task.clone());
        inner.task.is_some()
    }
}

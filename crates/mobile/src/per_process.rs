//! State that a forked process must make anew, as it has none of its parent's threads.

use std::mem::ManuallyDrop;
use std::sync::OnceLock;

use crate::forks;

/// A value for each process that uses it. An ancestor's is never touched: its locks may be held for ever, and its
/// sockets are still in use.
pub(crate) struct PerProcess<T>(OnceLock<Box<Generation<T>>>);

struct Generation<T> {
    depth: usize,
    value: T,
    next: PerProcess<T>,
}

impl<T> PerProcess<T> {
    pub(crate) const fn new() -> Self {
        Self(OnceLock::new())
    }

    pub(crate) fn of(value: T) -> Self {
        Self(Box::new(Generation { depth: forks::depth(), value, next: Self::new() }).into())
    }

    pub(crate) fn get(&self) -> Option<&T> {
        let first = self.0.get()?;
        if first.depth == forks::depth() { Some(&first.value) } else { first.next.get() }
    }

    /// Threads that race may each call `make`. It holds no lock meanwhile, which a fork could inherit.
    pub(crate) fn get_or_make<E>(&self, make: impl FnOnce() -> Result<T, E>) -> Result<&T, E> {
        match self.0.get() {
            Some(first) if first.depth == forks::depth() => Ok(&first.value),
            Some(first) => first.next.get_or_make(make),
            None => {
                let made = Generation { depth: forks::depth(), value: make()?, next: Self::new() };
                Ok(&self.0.get_or_init(|| Box::new(made)).value)
            }
        }
    }
}

impl<T: Default> PerProcess<T> {
    pub(crate) fn get_or_default(&self) -> &T {
        let Ok(value) = self.get_or_make(|| Ok::<_, std::convert::Infallible>(T::default()));
        value
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        if let Some(inherited) = self.0.take().filter(|first| first.depth != forks::depth()) {
            _ = ManuallyDrop::new(inherited.value);
        }
    }
}

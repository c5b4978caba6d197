//! The `Connection` and the `Server`, through their public interfaces.

mod exchange;
mod support;

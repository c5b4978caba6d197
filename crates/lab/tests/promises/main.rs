//! HTTP/3 and the promises about the header table, shown in virtual time on the real protocol code.

mod deadlines;
mod exchange;
mod harness;
mod malformed;
mod shutdown;

//! Bodies and header blocks on HTTP/2 streams, for the client and the server alike.

pub mod credit;
mod fields;
mod never_indexed;
pub mod receive;
pub mod sections;
pub mod send;
mod window;

pub use self::{
    never_indexed::{keep_out_of_table, mark_never_indexed},
    sections::check_http2_sections,
    send::{has_declined, send_http2_body},
};

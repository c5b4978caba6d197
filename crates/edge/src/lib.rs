//! An HTTP/3 reverse proxy that runs each payment at most once.

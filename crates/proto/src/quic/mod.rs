//! QUIC as HTTP/3 needs it on a lossy link.

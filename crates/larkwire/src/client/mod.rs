//! The client that retries what is safe.

//! Idempotency records on SQLite or PostgreSQL.

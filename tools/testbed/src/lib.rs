//! Throwaway Postgres, NATS and engine processes for tests and benchmarks.

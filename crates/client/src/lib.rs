//! Tidemark's client crate.

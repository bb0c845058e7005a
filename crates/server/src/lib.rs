//! Tidemark's server crate.

//! Tidemark's bench crate.

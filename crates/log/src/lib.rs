//! Tidemark's log crate.

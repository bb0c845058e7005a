//! Tidemark's wire crate.

//! Tidemark's verify crate.

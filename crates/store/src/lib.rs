//! Tidemark's store crate.

//! The core's rules, each as a short story against scripted workers.

mod blocking;
#[path = "../common/mod.rs"]
mod common;
mod doubt;
mod feed;
mod lanes;
mod late;
mod mirrors;
mod pacing;
mod readings;
mod rollback;
mod script;

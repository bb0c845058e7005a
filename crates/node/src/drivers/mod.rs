//! An event loop for each state machine, which gives it sockets, threads, files and the time.

pub mod archive;
pub mod coordinator;
pub mod gateway;
pub mod worker;

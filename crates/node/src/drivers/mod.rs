//! The event loops that give each state machine its sockets, threads, disks and clock.

pub mod coordinator;
pub mod gateway;
pub mod worker;

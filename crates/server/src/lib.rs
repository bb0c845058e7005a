//! Tidemark's processes: worker, coordinator, gateway, and the node that supervises them.

pub mod admin;
pub mod backup;
pub mod coordinator;
pub mod cores;
pub mod data_dir;
pub mod gateway;
mod http;
pub mod node;
pub mod relay;
mod signals;
mod watchdog;
pub mod worker;

//! Tidemark's processes: worker, coordinator, gateway, and the node that supervises them.

pub mod coordinator;
pub mod gateway;
mod signals;
pub mod worker;

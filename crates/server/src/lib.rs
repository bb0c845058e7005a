//! Tidemark's processes: worker, coordinator, gateway, and the node that supervises them.

pub mod coordinator;
mod signals;
pub mod worker;

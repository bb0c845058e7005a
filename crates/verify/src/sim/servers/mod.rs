//! The production state machines, each under a driver that mirrors its real one.

mod coordinator;
mod gateway;
mod worker;

pub use coordinator::CoordinatorProcess;
pub use gateway::GatewayProcess;
pub use worker::WorkerProcess;

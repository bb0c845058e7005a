//! The production state machines, each under a driver that mirrors its real one.

mod coordinator;
mod gateway;
mod relay;
mod supervisor;
mod worker;

pub use coordinator::CoordinatorProcess;
pub use gateway::GatewayProcess;
pub use relay::RelayProcess;
pub use supervisor::SupervisorProcess;
pub use worker::WorkerProcess;

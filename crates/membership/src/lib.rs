//! How a node shows the coordinators that it lives, and how its workers reach them.
//!
//! These are state machines, with no sockets, threads or clock.

mod heartbeats;
mod lapses;
mod path_probe;
mod relay;
mod routes;
mod uplink;

pub use heartbeats::{BeingFreed, Heartbeats};
pub use relay::Relay;
pub use routes::{choose_nodes, order_for};
pub use uplink::{Progress, Uplink, UplinkEvent};

/// A cluster with more workers than this is *large*. The config can lower the threshold.
pub const LARGE_CLUSTER_WORKERS: usize = 128;

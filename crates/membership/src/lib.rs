//! Who is in the cluster, who may answer, and how each reaches the coordinators.
//!
//! Two questions are kept apart. Whether a worker may still be answering is one of safety, and its
//! *lease* settles it ([`Leases`]). Whether to give up on a worker is one of policy, and there is
//! one rule for it: a worker is lost when a little over a lease passes with no message from it, and
//! no heartbeat that vouches for it ([`FailureDetector`]).
//!
//! A supervisor speaks in [`Heartbeats`], and a worker on its [`Uplink`]. Both say everything on
//! two *paths* at once, and the receiver drops repeats, so one path can stall and nobody waits. A
//! path is a link that is probed, and replaced when it brings no echo. It leads straight to a
//! coordinator or through a [`Relay`], as the process's [`Routes`] say.
//!
//! These are all state machines, with no sockets, threads or clock. Their timeouts come from one
//! [`Timing`](tidemark_proto::Timing).

mod detector;
mod heartbeats;
mod leases;
mod paths;
mod relay;
mod routes;
mod uplink;

pub use detector::FailureDetector;
pub use heartbeats::Heartbeats;
pub use leases::Leases;
pub use relay::Relay;
pub use routes::{Routes, Topology};
pub use uplink::{Progress, Uplink};

/// A cluster with more workers than this is *large*. The config can lower the threshold.
pub const LARGE_CLUSTER_WORKERS: usize = 128;

//! Distributed Prefix Recovery as pure state machines.

mod ids;
mod time;

pub use ids::{Incarnation, NodeId, Position, ShardId, Tenure, Version, WorldLine};
pub use time::{Now, Time, WallTime};

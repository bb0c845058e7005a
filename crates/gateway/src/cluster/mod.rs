//! Redis Cluster's protocol. Each worker hosts a gateway, and is listed as the master of its own slots.
//! A node's gateway process has two such ports as well. They are only *seeds*, and own no slot.
//!
//! Every one of these ports serves every key. A command for another worker's slot is *forwarded*, through
//! the gateway's client, as on any other port. So a move parts nothing that was sent on one connection.
//! `admission` has the exceptions, and `senior` says who answers for the whole cluster.

mod admission;
mod direct;
mod held_tokens;
mod hosting;
mod old_lists;
mod random_picks;
mod recorded_watches;
mod senior;
mod topology;

use std::net::SocketAddr;

pub use admission::{Applicant, ClusterClient, slot_for_clients};
pub use direct::{Call, Round};
pub use held_tokens::{HeldTokens, UnmarkedToken};
pub use hosting::{Home, Host};
pub use senior::{HANDOVER_SPAN, Rank};

/// As Redis writes one, with no brackets round an IPv6 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address(SocketAddr);

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.0.ip(), self.0.port())
    }
}

//! Redis Cluster's protocol. Each worker hosts a gateway, and is listed as the master of its own slots.
//! A node's gateway process has two such ports as well. They are only *seeds*, and own no slot.
//!
//! Every one of these ports serves every key. A command for another worker's slot is *forwarded*, through
//! the gateway's client, as on any other port. So a move parts nothing that was sent on one connection.
//! `admission` has the exceptions, and `oldest_master` says who answers for the whole cluster.

pub mod admission;
mod old_lists;
mod oldest_master;
mod random_picks;
mod recorded_watches;
mod topology;

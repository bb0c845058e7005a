//! *Plain* commands: data commands on the fast and durable ports, which belong to no session.
//!
//! A connection's unanswered commands stand in one [`queue`], in the order that they came. Each
//! also joins the [lane](lanes) for its shard. A lane has one request in flight at a time, which
//! keeps a slot's commands in order, and lanes do not wait for each other. The [`pipeline`] answers
//! from the front of the queue: on the fast port when a reply has come, and on the durable port
//! when the cut covers it too. That is all the difference between them.
//!
//! A reply is provisional until the client is given it. If a rollback undoes it before then, the
//! command goes back to its lane with all that followed it there, and they run again in order.
//!
//! A command for several shards is [`split`] into a part for each. A [`wait`] is about the writes
//! that have already left the queue.

mod lanes;
mod pipeline;
mod queue;
mod split;
mod wait;

pub use pipeline::Pipeline;
pub use split::Split;
pub use wait::Wait;

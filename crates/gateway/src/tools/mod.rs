//! What monitoring tools ask: `INFO`, `SLOWLOG` and `CLIENT LIST`. None of it is an operation.

mod client_commands;
pub mod clients;
pub mod info;
pub mod usage;

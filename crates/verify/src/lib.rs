//! Everything that tries to catch Tidemark breaking a promise.

pub mod chaos;
pub mod checker;
pub mod history;
pub mod queues;
pub mod sim;

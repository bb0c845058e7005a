//! What a command says, apart from any connection: its [`Verb`], its encoding for a shard, and why it may not start.

mod catalog;
mod encoding;
mod keyword;
mod port;
mod refusal;
mod setup;
mod shed;
mod transaction;
mod verb;

pub use self::catalog::{REDIS_VERSION, command_names, describe_commands, name_of};
pub use self::encoding::{
    changes_code, encode, library_outline, only_reads_code, runs_scripts, slot_for_clients,
};
pub use self::keyword::{Keyword, integer};
pub use self::port::{Port, Ports, WORKER_PORT_SHIFT};
pub use self::refusal::{Address, Halt, NotStarted, Refusal, Start, Wait, revoked};
pub use self::setup::{RefusedSetups, Setup};
pub use self::shed::Shed;
pub use self::transaction::{
    Transaction, Watched, is_chain_word, is_whole_word, name_words, read_whole, split_whole,
};
pub use self::verb::{Verb, Words};

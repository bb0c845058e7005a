//! Writes on any shards that all run, or are all paid back.

use std::borrow::Cow;

use tidemark_command::chain::{self, ChainError, Name};
use tidemark_command::reply::Reader;
use tidemark_command::{Command, CommandWriter, Database, Reply};

use super::{Arg, Args, Error};
use crate::{Replies, ReplyItem};

/// Up to 64 writes, for [`Session::chain`](super::Session::chain). Any debits must come first.
#[derive(Clone)]
#[must_use = "a chain does nothing until it is given to a session"]
pub struct Chain(pub(super) Vec<u8>);

impl Default for Chain {
    fn default() -> Chain {
        Chain(chain::PREFIX.into())
    }
}

impl Chain {
    pub fn new() -> Chain {
        Chain::default()
    }

    /// A chain that happens once, whichever sessions send it. Its outcome is kept in `key` for so many
    /// seconds. Until then the same steps get that outcome and change nothing, and others get `CONFLICT`.
    pub fn once(key: impl Arg, seconds: u64) -> Chain {
        let (mut chain, seconds) = (Chain::new(), seconds.to_string());
        (key,).for_each(&mut |key| {
            Name::encode(&mut chain.0, Database::SHARDED, key, seconds.as_bytes());
        });
        chain
    }

    /// Adds any simple step, as `docs/contract.md` lists them: its name, then its arguments.
    pub fn then(mut self, command: impl Args) -> Chain {
        let mut writer = CommandWriter::new(&mut self.0);
        command.for_each(&mut |arg| writer.push(arg));
        writer.finish();
        self
    }

    pub fn debit(self, key: impl Arg, amount: u64) -> Chain {
        self.then(("DEBIT", key, amount))
    }

    pub fn hdebit(self, key: impl Arg, field: impl Arg, amount: u64) -> Chain {
        self.then(("HDEBIT", key, field, amount))
    }

    pub fn incrby(self, key: impl Arg, amount: i64) -> Chain {
        self.then(("INCRBY", key, amount))
    }

    pub fn hincrby(self, key: impl Arg, field: impl Arg, amount: i64) -> Chain {
        self.then(("HINCRBY", key, field, amount))
    }

    /// Outside database 0, each command has a prefix that names its database.
    pub(super) fn request_in(&self, database: Database) -> Result<Cow<'_, [u8]>, ChainError> {
        if database.is_sharded() {
            return Ok(self.0[..].into());
        }
        let mut request = chain::PREFIX.to_vec();
        let (name, mut unread) = Name::split(&self.0[chain::PREFIX.len()..])?;
        name.inspect(|it| Name::encode(&mut request, database, it.key(), it.seconds()));
        while !unread.is_empty() {
            let command;
            (command, unread) = Command::parse(unread)?;
            database.write_prefix(&mut request);
            request.extend_from_slice(command.as_bytes());
        }
        Ok(request.into())
    }

    /// Fails with [`Error::NeedsRepair`] if a chain's encoded reply has an error among its replies.
    pub fn check_steps(encoded: Replies) -> Result<Replies, Error> {
        let mut reader = Reader::new(&encoded);
        let Ok(ReplyItem::Array(count)) = reader.next() else { return Ok(encoded) };
        let mut steps = (0..count).map_while(|_| reader.skip_value().ok());
        if steps.any(|step| matches!(Reader::new(step).next(), Ok(ReplyItem::Error(_))))
            && let Ok((Reply::Array(replies), _)) = Reply::decode(&encoded)
        {
            return Err(Error::NeedsRepair(replies));
        }
        Ok(encoded)
    }
}

//! Puts commands into requests for shards: alone, as a run of neighbours, or as a transaction.

use tidemark_command::chain::{self, Chain, Rules};
use tidemark_command::{Command, Database, Route, encode_command, shard_of};
use tidemark_dpr::ShardId;
use tidemark_proto::{MAX_REQUEST_BYTES, View};

use super::catalog::Verb;
use super::refusal::Refusal;
use super::turn::Turn;

/// Bounds a run's commands. Nothing can bound its replies beforehand, so runs start short, and
/// lengthen only while their replies stay under this too.
pub const MAX_RUN_BYTES: usize = 64 << 10;
const MAX_TRANSACTION_COMMANDS: usize = 1 << 20;
/// Leaves room for each command's length.
const MAX_TRANSACTION_BYTES: usize = MAX_REQUEST_BYTES - 8 * MAX_TRANSACTION_COMMANDS;

/// Appends a command to `out`, and checks its name and its number of arguments.
#[inline]
pub fn encode<'a>(
    out: &'a mut Vec<u8>,
    database: Database,
    args: &[&[u8]],
) -> Result<Command<'a>, Refusal> {
    let start = out.len();
    database.write_prefix(out);
    encode_command(out, args);
    Ok(Command::parse(&out[start..])?.0)
}

/// The one shard that must run a command, or `None` if they all must.
#[inline]
pub fn shard_for(route: Route, view: &View) -> Option<ShardId> {
    match route {
        Route::Slot(slot) => Some(shard_of(slot, view.settings.shards)),
        Route::Anywhere => Some(ShardId(0)),
        Route::EveryShard => None,
    }
}

/// Consecutive commands for one shard, in the turn's scratch. They run together or not at all.
pub struct Run {
    pub shard: ShardId,
    pub operations: u32,
    pub limit: u32,
    /// Whether its first command is refused at the memory limit. If not, no such command may
    /// join, so that `OOM` is always the right answer to the first.
    pub may_grow: bool,
}

impl Run {
    /// Adds the command if it belongs. If not, it is judged in its own turn.
    pub fn extend(&mut self, turn: &mut Turn, database: Database, args: &[&[u8]]) -> bool {
        let length = turn.scratch.len();
        let bytes = length + args.iter().map(|arg| arg.len() + 1).sum::<usize>();
        let is_data = args.first().is_some_and(|name| Verb::named(name).is_none());
        if self.operations == self.limit || bytes > MAX_RUN_BYTES || !is_data {
            return false;
        }
        let found =
            encode(turn.scratch, database, args).ok().filter(|c| self.may_grow || !c.may_grow());
        let route = found.and_then(|command| command.route().ok());
        let belongs = route.and_then(|route| shard_for(route, turn.view())) == Some(self.shard);
        if belongs {
            self.operations += 1;
        } else {
            turn.scratch.truncate(length);
        }
        belongs
    }
}

/// The keys that a connection has watched since its last transaction.
pub struct Watched {
    /// Each key, and then the id of its watch.
    words: Vec<Vec<u8>>,
    bytes: usize,
    /// `None` if they are not all in one database.
    database: Option<Database>,
}

impl Watched {
    pub fn new(database: Database) -> Watched {
        Watched { words: Vec::new(), bytes: 0, database: Some(database) }
    }

    /// Adds keys and their ids, which take `bytes` of memory.
    pub fn extend<'a>(
        &mut self,
        database: Database,
        words: impl Iterator<Item = &'a [u8]>,
        bytes: usize,
    ) {
        self.database.take_if(|first| *first != database);
        self.words.extend(words.map(<[u8]>::to_vec));
        self.bytes += bytes;
    }

    /// The command that makes a transaction depend on them.
    fn condition(&self) -> Vec<&[u8]> {
        [&b"unwatch"[..]].into_iter().chain(self.words.iter().map(Vec::as_slice)).collect()
    }

    fn is_in(&self, database: Database) -> bool {
        self.database == Some(database)
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }
}

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    encoded: Vec<u8>,
    ends: Vec<usize>,
    is_spoiled: bool,
    watched: Option<Box<Watched>>,
    /// Set after `MULTI CHAIN`.
    chain: Option<Rules>,
}

impl Transaction {
    pub fn new(watched: Option<Box<Watched>>) -> Transaction {
        Transaction { watched, ..Transaction::default() }
    }

    pub fn chain(watched: Option<Box<Watched>>) -> Transaction {
        Transaction { chain: Some(Rules::default()), ..Transaction::new(watched) }
    }

    pub fn chain_of(database: Database, commands: &[&[&[u8]]]) -> Result<Transaction, Refusal> {
        let mut chain = Transaction::chain(None);
        commands.iter().try_for_each(|command| chain.queue(database, command))?;
        Ok(chain)
    }

    pub fn is_conditional(&self) -> bool {
        self.watched.is_some()
    }

    pub fn is_chain(&self) -> bool {
        self.chain.is_some()
    }

    /// A command was refused, so `EXEC` will be too.
    pub fn spoil(&mut self) {
        *self = Transaction { is_spoiled: true, chain: self.chain, ..Transaction::default() };
    }

    pub fn held_bytes(&self) -> usize {
        let watched = self.watched.as_ref().map_or(0, |it| it.held_bytes());
        self.encoded.capacity() + self.ends.capacity() * size_of::<usize>() + watched
    }

    /// `database` is the connection's, which says what is refused at once.
    pub fn queue(&mut self, database: Database, args: &[&[u8]]) -> Result<(), Refusal> {
        let command = encode(&mut self.encoded, Database::SHARDED, args)?;
        if let Some(rules) = &mut self.chain {
            rules.admit(command, database)?;
        } else if command.route_in(database)? == Route::EveryShard {
            return Err(Refusal::other("a cluster-wide command is not allowed in a transaction"));
        }
        self.ends.push(self.encoded.len());
        if self.encoded.len() > MAX_TRANSACTION_BYTES || self.ends.len() > MAX_TRANSACTION_COMMANDS
        {
            return Err(Refusal::other("the transaction is too large; split it"));
        }
        Ok(())
    }

    /// Appends the whole as the one command `EXEC`.
    pub fn encode<'a>(
        &self,
        out: &'a mut Vec<u8>,
        database: Database,
    ) -> Result<Command<'a>, Refusal> {
        if self.is_spoiled {
            return Err(Refusal::ExecAbort);
        }
        let mut condition = Vec::new();
        if let Some(watched) = &self.watched {
            if !watched.is_in(database) {
                return Err(Refusal::other("a transaction cannot watch keys of another database"));
            }
            encode_command(&mut condition, &watched.condition());
        }
        let head = [&b"exec"[..], &condition].into_iter().filter(|word| !word.is_empty());
        encode(out, database, &head.chain(self.commands()).collect::<Vec<_>>())
    }

    /// Makes the turn's scratch the request for this chain, and gives its first step's shard.
    pub fn encode_chain(&self, turn: &mut Turn, database: Database) -> Result<ShardId, Refusal> {
        if self.is_spoiled {
            return Err(Refusal::ExecAbort);
        }
        if self.is_conditional() {
            return Err(Refusal::other(
                "a chain cannot follow WATCH; begin it with DEBITs instead",
            ));
        }
        chain::PREFIX[..].clone_into(turn.scratch);
        for command in self.commands() {
            database.write_prefix(turn.scratch);
            turn.scratch.extend_from_slice(command);
        }
        let slot = Chain::parse(turn.scratch)?.first().slot();
        Ok(shard_of(slot, turn.view().settings.shards))
    }

    fn commands(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.encoded[start..end])
    }
}

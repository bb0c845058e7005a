//! Transactions and chains, as they are gathered, and the watches that guard them.

use tidemark_command::chain::{Chain, ChainError, Name, Rules};
use tidemark_command::{
    Command, Database, Route, Watcher, chain, encode_command, parse_int, slot_of,
};
use tidemark_dpr::Time;
use tidemark_proto::MAX_REQUEST_BYTES;

use super::encoding::encode;
use super::refusal::Refusal;
use super::verb::Verb;

const MAX_TRANSACTION_COMMANDS: usize = 1 << 20;
/// Leaves room for each command's length.
const MAX_TRANSACTION_BYTES: usize = MAX_REQUEST_BYTES - 8 * MAX_TRANSACTION_COMMANDS;

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    pub opened_at: Time,
    pub has_write: bool,
    encoded: Vec<u8>,
    ends: Vec<usize>,
    is_spoiled: bool,
    pub watched: Option<Box<Watched>>,
    /// Set if its client may have left a watch on another connection.
    pub watcher: Option<Watcher>,
    /// A `WATCH` was to guard it, and was refused.
    is_unguarded: bool,
    /// Its commands were given up for want of room, so all the rest of it is refused too.
    pub is_shed: bool,
    /// Set after `MULTI CHAIN`.
    chain: Option<Rules>,
    /// That of a `CHAIN ONCE`, as it is sent. Otherwise it is empty.
    name: Vec<u8>,
}

impl Transaction {
    pub fn new(opened_at: Time, is_unguarded: bool) -> Transaction {
        Transaction { opened_at, is_unguarded, ..Transaction::default() }
    }

    pub fn into_chain(self) -> Transaction {
        Transaction { chain: Some(Rules::default()), ..self }
    }

    pub fn queued(&self) -> usize {
        self.ends.len()
    }

    pub fn is_chain(&self) -> bool {
        self.chain.is_some()
    }

    pub fn has_name(&self) -> bool {
        !self.name.is_empty()
    }

    /// Whether it is a `CHAIN ONCE`.
    pub fn is_order(&self) -> bool {
        matches!(Name::split(&self.name), Ok((Some(_), _)))
    }

    /// A command was refused, so `EXEC` will be too.
    pub fn spoil(&mut self) {
        (self.encoded, self.ends, self.is_spoiled) = (Vec::new(), Vec::new(), true);
        self.watched = None;
    }

    pub fn shed(&mut self) {
        self.is_shed = true;
        self.spoil();
    }

    pub fn held_bytes(&self) -> usize {
        let watched = self.watched.as_ref().map_or(0, |it| it.held_bytes());
        self.encoded.capacity() + self.ends.capacity() * size_of::<usize>() + watched
    }

    /// `database` is the connection's, which says what is refused at once.
    pub fn queue(&mut self, database: Database, args: &[&[u8]]) -> Result<(), Refusal> {
        let command = encode(&mut self.encoded, Database::SHARDED, args)?;
        self.has_write |= command.is_write();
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

    /// Makes `out` the request for this chain, and gives its home's slot.
    pub fn encode_chain(&self, out: &mut Vec<u8>, database: Database) -> Result<u16, Refusal> {
        self.check()?;
        if self.watched.is_some() {
            return Err(Refusal::other(
                "a chain cannot follow WATCH; begin it with DEBITs instead",
            ));
        }
        chain::PREFIX[..].clone_into(out);
        out.extend_from_slice(&self.name);
        for command in self.commands() {
            database.write_prefix(out);
            out.extend_from_slice(command);
        }
        Ok(Chain::parse(out)?.home_slot())
    }

    pub fn check(&self) -> Result<(), Refusal> {
        if self.is_unguarded {
            return Err(Refusal::Unguarded);
        }
        if self.is_spoiled {
            return Err(Refusal::ExecAbort);
        }
        Ok(())
    }

    /// Appends the whole as the one command `EXEC`.
    pub fn encode<'a>(
        &self,
        out: &'a mut Vec<u8>,
        database: Database,
    ) -> Result<Command<'a>, Refusal> {
        self.check()?;
        let condition = condition(self.watched.as_deref(), self.watcher, database)?;
        let head = [&b"exec"[..]].into_iter().chain(condition.as_deref());
        encode(out, database, &head.chain(self.commands()).collect::<Vec<_>>())
    }

    /// That of each command that has a key.
    pub fn slots(&self) -> impl Iterator<Item = u16> {
        self.commands()
            .filter_map(|command| Command::parse(command).ok()?.0.keys().next().map(slot_of))
    }

    fn commands(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.encoded[start..end])
    }
}

/// The keys that a connection has watched since its last transaction.
#[derive(Default)]
pub struct Watched {
    /// Each key, and then the id of its watch.
    words: Vec<Vec<u8>>,
    bytes: usize,
    /// `None` if they are not all in one.
    database: Option<Database>,
    /// How many of the connection's plain writes had been left in doubt before the first.
    pub doubts: u64,
    /// On the session port, the request in flight is a `WATCH`.
    is_unanswered: bool,
    /// The session's number for the first `WATCH` that had a result.
    first_operation: Option<u64>,
}

/// The command that makes a transaction depend on its connection's watches, and on its watcher's others.
fn condition(
    watched: Option<&Watched>,
    watcher: Option<Watcher>,
    database: Database,
) -> Result<Option<Vec<u8>>, Refusal> {
    match watched {
        None if watcher.is_none() => return Ok(None),
        Some(watched) if watched.database != Some(database) => {
            return Err(Refusal::other("a transaction cannot watch keys of another database"));
        }
        _ => {}
    }
    let (last, mut command) = (watcher.map(Watcher::to_pair), Vec::new());
    let args = watched.iter().flat_map(|it| &it.words).chain(last.iter().flatten());
    let words = [&b"unwatch"[..]].into_iter().chain(args.map(Vec::as_slice));
    encode_command(&mut command, &words.collect::<Vec<_>>());
    Ok(Some(command))
}

impl Watched {
    pub fn new(database: Database, doubts: u64) -> Watched {
        Watched { database: Some(database), doubts, ..Watched::default() }
    }

    /// A `WATCH` has started, with these keys and ids.
    pub fn add<'a>(
        &mut self,
        database: Database,
        pairs: impl Iterator<Item = &'a [u8]>,
        bytes: usize,
    ) {
        self.words.extend(pairs.map(<[u8]>::to_vec));
        self.database.take_if(|first| *first != database);
        (self.bytes, self.is_unanswered) = (self.bytes + bytes, true);
    }

    /// Fails the transaction as a change would, by naming a watch that no shard has.
    pub fn invalidate(&mut self) {
        self.words[1].clear();
    }

    /// Whether a client that is answered only after commits has had `OK` for a `WATCH`.
    pub fn is_confirmed(&self, committed: u64) -> bool {
        self.first_operation.is_some_and(|number| number <= committed)
    }

    /// A request of the connection's session has come back. A rollback takes a `WATCH`, but not its watches.
    /// `operation` is the number of its first command, if that had a result.
    pub fn note_answer(&mut self, operation: Option<u64>) {
        match (std::mem::take(&mut self.is_unanswered), operation) {
            (true, Some(number)) => _ = self.first_operation.get_or_insert(number),
            (true, None) => self.invalidate(),
            (false, _) => {}
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }
}

#[inline]
pub fn is_chain_word(word: &[u8]) -> bool {
    word.eq_ignore_ascii_case(b"CHAIN")
}

/// Whether a token's command is a whole chain or transaction.
#[inline]
pub fn is_whole_word(word: &[u8]) -> bool {
    is_chain_word(word) || word.eq_ignore_ascii_case(b"TRANSACTION")
}

/// The words between `CHAIN ONCE` and its steps: the key and the seconds, unless the command is cut short.
pub fn name_words<'a, 'w>(args: &'a [&'w [u8]]) -> Option<&'a [&'w [u8]]> {
    let [chain, once, rest @ ..] = args else { return None };
    (is_chain_word(chain) && once.eq_ignore_ascii_case(b"ONCE")).then(|| &rest[..rest.len().min(2)])
}

/// The commands inside such a command. Each follows its count of words.
pub fn split_whole<'a, 'w>(
    args: &'a [&'w [u8]],
) -> impl Iterator<Item = Result<&'a [&'w [u8]], Refusal>> {
    let mut words = &args[name_words(args).map_or(1, |name| 2 + name.len())..];
    std::iter::from_fn(move || {
        let (count, rest) = std::mem::take(&mut words).split_first()?;
        let count = parse_int(count).and_then(|it| usize::try_from(it).ok()).filter(|&it| it > 0);
        let Some((command, rest)) = count.and_then(|it| rest.split_at_checked(it)) else {
            return Some(Err(Refusal::other(
                "a chain's commands each follow their count of words, as do a transaction's: \
                 CHAIN 3 DEBIT ann 30 3 INCRBY bob 30",
            )));
        };
        words = rest;
        Some(Ok(command))
    })
}

pub fn read_whole(now: Time, database: Database, args: &[&[u8]]) -> Result<Transaction, Refusal> {
    let whole = Transaction::new(now, false);
    let mut whole = if is_chain_word(args[0]) { whole.into_chain() } else { whole };
    if let Some(words) = name_words(args) {
        let [key, seconds] = words else { return Err(ChainError::Lifetime.into()) };
        Name::encode(&mut whole.name, database, key, seconds);
        // Or a missing number would be blamed on the steps.
        Name::split(&whole.name)?;
    }
    for command in split_whole(args) {
        let command = command?;
        if !whole.is_chain() && !Verb::named(command[0]).is_queued() {
            return Err(Refusal::other("a session runs only data commands"));
        }
        whole.queue(database, command)?;
    }
    Ok(whole)
}

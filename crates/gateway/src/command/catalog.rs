//! `COMMAND`: how the gateway describes its own commands, and the shards', to tools.

use tidemark_command::reply::Item;
use tidemark_command::{CommandError, Database, SPECS, Spec};

use super::encoding::encode;
use super::keyword::{Keyword, integer};
use super::refusal::Refusal;
use super::transaction::{is_whole_word, name_words};
use super::verb::{Verb, Words};
use crate::resp::Writer;

/// The release whose replies we give. Libraries choose their dialect by it.
pub const REDIS_VERSION: &str = "7.0.0";

/// Name, arity and summary, as `COMMAND` gives them.
const OWN: &[(&str, i32, &str)] = &[
    ("session", -2, "Runs a command in a session, or asks what the session has committed"),
    (
        "chain",
        -4,
        "Runs writes on any slots, all or none. Each follows its count of words. After ONCE key seconds, a repeat gets the first outcome",
    ),
    ("multi", -1, "Starts a transaction on one slot"),
    ("exec", 1, "Runs the transaction as one operation"),
    ("discard", 1, "Drops the transaction"),
    ("watch", -2, "Makes the next transaction fail if one of these keys changes first"),
    ("unwatch", 1, "Forgets the watched keys"),
    ("subscribe", -2, "Listens to channels"),
    ("psubscribe", -2, "Listens to the channels that match patterns"),
    ("ssubscribe", -2, "Listens to the channels of SPUBLISH"),
    ("unsubscribe", -1, "Stops listening to channels"),
    ("punsubscribe", -1, "Stops listening to patterns"),
    ("sunsubscribe", -1, "Stops listening to the channels of SPUBLISH"),
    ("waitaof", 4, "On the fast and durable ports, waits for this connection's writes to commit"),
    ("ping", -1, "Checks that the gateway answers"),
    ("echo", 2, "Returns its argument"),
    ("time", 1, "Returns the gateway's clock"),
    ("hello", -1, "Chooses the protocol's version"),
    ("auth", -2, "Gives the password, or a user's name and password"),
    ("acl", -2, "Lists or changes this node's users"),
    ("select", 2, "Chooses a database: 0 is sharded, and each of 1 to 15 is on one shard"),
    ("quit", -1, "Closes the connection"),
    ("reset", 1, "Resets everything about the connection but its session"),
    ("client", -2, "Names this connection, or lists or ends connections"),
    ("command", -1, "Describes the commands"),
    ("info", -1, "Describes the gateway and the cluster"),
    ("monitor", 1, "Shows the commands that this gateway takes, as many as it can spare time for"),
    ("latency", -2, "Lists the seconds in which this gateway had slow answers or commits"),
    ("config", -2, "Reads settings"),
    ("cluster", -2, "Gives a key's slot, and on the cluster ports each slot's worker"),
    ("asking", 1, "Does nothing, since no worker sends ASK"),
    ("readonly", 1, "Changes nothing: every read goes to its shard's owner"),
    ("readwrite", 1, "Changes nothing"),
    ("tidemark", -2, "Lists the workers, for native clients"),
];

/// Cluster clients learn from these how to route a token's command.
const SESSION_SUBCOMMANDS: &[(&str, i32)] = &[
    ("session|do", -4),
    ("session|retry", -4),
    ("session|new", 2),
    ("session|begin", 2),
    ("session|reset", 2),
    ("session|info", -2),
    ("session|wait", -3),
    ("session|ack", -3),
];

/// The table's spelling of one of the gateway's own commands.
pub fn name_of(given: &[u8]) -> &'static str {
    Entry::named(given).map_or("unknown", |entry| entry.name)
}

/// Those of all commands.
pub fn command_names() -> impl Iterator<Item = &'static str> {
    Entry::all().map(|entry| entry.name)
}

#[derive(Clone, Copy)]
struct Entry {
    name: &'static str,
    arity: i32,
    summary: &'static str,
    spec: Option<&'static Spec>,
}

impl Entry {
    fn all() -> impl Iterator<Item = Entry> {
        let own =
            OWN.iter().map(|&(name, arity, summary)| Entry { name, arity, summary, spec: None });
        let data = SPECS.iter().filter(|spec| Verb::named(spec.name.as_bytes()).is_data());
        own.chain(data.map(|spec| {
            let Spec { name, arity, summary, .. } = *spec;
            Entry { name, arity, summary, spec: Some(spec) }
        }))
    }

    fn named(name: &[u8]) -> Option<Entry> {
        Entry::all().find(|entry| name.eq_ignore_ascii_case(entry.name.as_bytes()))
    }

    fn write_info(self, reply: &mut Writer) {
        let flags = match self.name {
            "ssubscribe" | "sunsubscribe" | "spublish" | "publish" => &["pubsub", "fast"],
            "subscribe" | "unsubscribe" | "psubscribe" | "punsubscribe" => &["pubsub", "fast"],
            "session" => &["fast", "movablekeys"],
            "chain" => &["write", "denyoom"],
            _ => self.spec.map_or(&["fast"][..], Spec::flags),
        };
        let (first, last, step) = match self.name {
            "watch" | "ssubscribe" | "sunsubscribe" => (1, -1, 1),
            "spublish" => (1, 1, 1),
            // Only its first step's key, or a client would refuse it for its slots.
            "chain" => (3, 3, 1),
            // The two words of `MULTI CHAIN` stand for the keys of `is_bracket`. A client then need not
            // ask for those, which it could not do just as its worker died.
            "multi" => (0, 1, 1),
            // Nearly every command's first argument is a key. Any other is forwarded.
            "session|do" | "session|retry" => (4, 4, 1),
            _ => self.spec.map_or((0, 0, 0), Spec::key_positions),
        };
        reply.array(10).bulk(self.name).int(self.arity).item(Item::Set(flags.len()));
        for flag in flags {
            reply.status(flag);
        }
        reply.int(first).int(last).int(step);
        // No access categories or tips. The one key specification saves asking for a token's keys.
        reply.item(Item::Set(0)).item(Item::Set(0)).array(usize::from(self.name == "session"));
        if self.name == "session" {
            reply.map(3).bulk("flags").item(Item::Set(1)).status("RW");
            reply.bulk("begin_search").map(2).bulk("type").bulk("index");
            reply.bulk("spec").map(1).bulk("index").int(4);
            reply.bulk("find_keys").map(2).bulk("type").bulk("range");
            reply
                .bulk("spec")
                .map(3)
                .bulk("lastkey")
                .int(0)
                .bulk("keystep")
                .int(1)
                .bulk("limit")
                .int(0);
        }
        let subcommands = if self.name == "session" { SESSION_SUBCOMMANDS } else { &[] };
        reply.array(subcommands.len());
        for &(name, arity) in subcommands {
            Entry { name, arity, ..self }.write_info(reply);
        }
    }

    fn write_docs(self, reply: &mut Writer) {
        let group = if self.spec.is_some() { "generic" } else { "connection" };
        reply.bulk(self.name).map(2).bulk("summary").bulk(self.summary).bulk("group").bulk(group);
    }
}

pub fn describe_commands(reply: &mut Writer, args: &[&[u8]]) -> Result<(), Refusal> {
    let (subcommand, names) = args.split_first().map_or((&b"INFO"[..], args), |(s, n)| (s, n));
    if subcommand.eq_ignore_ascii_case(b"GETKEYS") && !names.is_empty() {
        return write_keys(reply, names);
    }
    if names.len() > Entry::all().count() {
        return Err(Refusal::other("more names than there are commands"));
    }
    let entries: Vec<_> = match names {
        [] => Entry::all().map(Some).collect(),
        _ => names.iter().map(|name| Entry::named(name)).collect(),
    };
    match (Keyword::of(subcommand).bytes(), names) {
        (b"COUNT", []) => _ = reply.int(entries.len()),
        (b"LIST", []) => {
            reply.array(entries.len());
            entries.iter().flatten().for_each(|entry| _ = reply.bulk(entry.name));
        }
        (b"INFO", _) => {
            reply.array(entries.len());
            for entry in entries {
                match entry {
                    Some(entry) => entry.write_info(reply),
                    None => _ = reply.item(Item::Nil),
                }
            }
        }
        (b"DOCS", _) => {
            reply.map(entries.iter().flatten().count());
            entries.iter().flatten().for_each(|entry| entry.write_docs(reply));
        }
        _ => return Err(Refusal::subcommand("COMMAND", subcommand)),
    }
    Ok(())
}

/// `COMMAND GETKEYS`. A token's command has the keys that it would have without one.
fn write_keys(reply: &mut Writer, args: &[&[u8]]) -> Result<(), Refusal> {
    if is_bracket(args) {
        reply.array(2).bulk("{any slot}").bulk("{any other slot}");
        return Ok(());
    }
    let args = match args {
        [name, _, _, inner @ ..] if Verb::named(name) == Verb::Session => inner,
        _ => args,
    };
    if let Some([key, ..]) = name_words(args) {
        reply.array(1).bulk(key);
        return Ok(());
    }
    let args =
        if args.first().is_some_and(|it| is_whole_word(it)) { first_of_whole(args) } else { args };
    let mut encoded = Vec::new();
    let keys: Vec<_> = match encode(&mut encoded, Database::SHARDED, args) {
        Ok(command) => command.keys().chain(command.destination()).collect(),
        Err(Refusal::Command(CommandError::Arity(_))) => {
            return Err(Refusal::other("Invalid number of arguments specified for command"));
        }
        Err(_) if args.is_empty() || !matches!(Words::of(args).verb, Verb::Data | Verb::Script) => {
            Vec::new()
        }
        Err(_) => return Err(Refusal::other("Invalid command specified")),
    };
    if keys.is_empty() {
        return Err(Refusal::other("The command has no key arguments"));
    }
    reply.array(keys.len());
    keys.iter().for_each(|key| _ = reply.bulk(key));
    Ok(())
}

/// `MULTI CHAIN`, or a token's `EXEC`. A cluster client does not know that these enclose other commands, and
/// would send each of those to its own worker, where it would run although the bracket is refused.
/// Keys in two slots make the client refuse to route them.
fn is_bracket(args: &[&[u8]]) -> bool {
    match args {
        [name, _] => Verb::named(name) == Verb::Multi,
        [name, _, _, inner] => {
            [name, inner].map(|it| Verb::named(it)) == [Verb::Session, Verb::Exec]
        }
        _ => false,
    }
}

/// The first command of a whole chain or transaction.
fn first_of_whole<'a>(args: &'a [&'a [u8]]) -> &'a [&'a [u8]] {
    let count: Option<u32> = args.get(1).and_then(|count| integer(count).ok());
    count.and_then(|count| args.get(2..2 + count as usize)).unwrap_or_default()
}

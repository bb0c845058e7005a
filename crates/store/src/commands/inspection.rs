//! What tools ask about how a key is held.

use tidemark_command::{Args, Keys};

use super::subcommand::{self, Subcommand};
use super::{Family, Out, Outcome, SYNTAX, read};
use crate::data::{Entry, Kind, Scalar, Value};
use crate::db::Db;

pub const FAMILY: Family = Family {
    title: "Inspection",
    commands: &[
        read("memory", -2, memory)
            .keys(Keys::Second)
            .doc("USAGE key [SAMPLES n]", "Returns the bytes that a key and its value take.")
            .differs("It counts the whole value at no cost, so `SAMPLES` is ignored."),
        read("object", -2, object)
            .keys(Keys::Second)
            .doc("ENCODING|REFCOUNT|IDLETIME key", "Says how a value is held.")
            .differs(
                "The encoding is the name of Redis's nearest one. Nothing is shared or evicted, so \
                 the other two are always 1 and 0.",
            ),
    ],
};

/// A key's share of its table.
const BUCKET_BYTES: usize = 12;

fn memory(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    subcommand::run("memory", &[Subcommand("usage", -3, "key [SAMPLES n]", usage)], db, args, out)
}

fn usage(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let name = args.bytes();
    while let Some(word) = args.word() {
        if word.get() != b"samples" || args.int()? < 0 {
            return Err(SYNTAX);
        }
    }
    describe(db, name, out, |entry, out| Ok(out.count(entry.memory_bytes() + BUCKET_BYTES)))
}

fn object(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("encoding", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |entry, out| Ok(out.bulk(encoding(entry).as_bytes())))
        }),
        Subcommand("refcount", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |_, out| Ok(out.int(1)))
        }),
        Subcommand("idletime", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |_, out| Ok(out.int(0)))
        }),
    ];
    subcommand::run("object", SUBCOMMANDS, db, args, out)
}

fn describe(
    db: &mut Db,
    name: &[u8],
    out: &mut Out,
    reply: fn(&Entry, &mut Out) -> Outcome,
) -> Outcome {
    let key = db.key(name);
    match db.entry(key) {
        Some(entry) => reply(entry, out),
        None => Ok(out.nil()),
    }
}

fn encoding(entry: &Entry) -> &'static str {
    match (entry.value(), entry.kind()) {
        (Value::String(Scalar::Int(_)), _) => "int",
        (Value::String(_), _) if entry.is_pooled() => "embstr",
        (Value::Packed(..), _) => "listpack",
        (_, Kind::String) => "raw",
        (_, Kind::Hash | Kind::Set) => "hashtable",
        (_, Kind::List) => "quicklist",
        (_, Kind::Zset) => "skiplist",
        (_, Kind::Stream) => "stream",
    }
}

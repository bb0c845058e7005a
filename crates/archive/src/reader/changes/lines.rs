//! The JSON of a change. It is put together from pieces, since all lines of a cut begin alike.

use std::io::{self, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidemark_command::reply::format_double;
use tidemark_command::{Database, SLOTS, glob, shard_of};
use tidemark_dpr::ShardId;
use tidemark_store::Edit;

use crate::{CutLabel, Timestamp};

/// One rename gives a line for each member of its value.
const MAX_UNSENT_BYTES: usize = 1 << 20;

pub(super) struct Lines<W> {
    out: W,
    pattern: Option<Vec<u8>>,
    shards: usize,
    /// `{"cut":…,"time":…`
    opening: String,
    unsent: Vec<u8>,
    /// Of a write in the middle of a block. The next [`send`](Self::send) gives it.
    failure: Option<io::Error>,
    /// The keys of the last two lines, if only deletions have followed theirs.
    deleted: [Option<(Database, Vec<u8>)>; 2],
}

impl<W: Write> Lines<W> {
    pub fn new(out: W, pattern: Option<Vec<u8>>) -> Self {
        Lines {
            out,
            pattern,
            shards: 0,
            opening: String::new(),
            unsent: Vec::new(),
            failure: None,
            deleted: [None, None],
        }
    }

    pub fn is_wanted(&self, key: &[u8]) -> bool {
        self.pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, key))
    }

    pub fn begin_cut(&mut self, CutLabel { number, time }: CutLabel, shards: usize) {
        self.opening = format!(r#"{{"cut":{number},"time":"{}""#, Timestamp(time));
        (self.shards, self.deleted) = (shards, [None, None]);
    }

    pub fn add(&mut self, shard: ShardId, database: Database, key: &[u8], edit: Edit) {
        if database.is_internal() || !(matches!(edit, Edit::Flush) || self.is_wanted(key)) {
            return;
        }
        if self.unsent.len() > MAX_UNSENT_BYTES {
            self.failure = self.send().err();
        }
        // A small value that is renamed over another is logged whole, which is a deletion too.
        if !matches!(edit, Edit::Delete) {
            self.deleted = [None, None];
        } else if self.deleted.iter().flatten().any(|it| it.0 == database && it.1 == key) {
            return;
        } else {
            self.deleted = [self.deleted[1].take(), Some((database, key.to_vec()))];
        }
        let mut score = Vec::new();
        let (op, field, value, deadline) = match edit {
            Edit::Flush => return self.add_flush(shard, database),
            Edit::Set { value, deadline } => ("set", None, Some(value), deadline.map(Some)),
            Edit::Delete => ("del", None, None, None),
            Edit::Expire { field, deadline } => ("expire", field, None, Some(deadline)),
            Edit::SetField { field, value } => ("hset", Some(field), Some(value), None),
            Edit::DeleteField(field) => ("hdel", Some(field), None, None),
            Edit::AddMember(member) => ("sadd", Some(member), None, None),
            Edit::RemoveMember(member) => ("srem", Some(member), None, None),
            Edit::SetScore { member, score: number } => {
                format_double(&mut score, number);
                ("zadd", Some(member), Some(&score[..]), None)
            }
            Edit::RemoveScore(member) => ("zrem", Some(member), None, None),
            Edit::Changed => ("changed", None, None, None),
        };
        self.unsent.extend_from_slice(self.opening.as_bytes());
        self.put("db", &database.number());
        self.put_bytes("key", key);
        self.put("op", op);
        field.into_iter().for_each(|field| self.put_bytes("field", field));
        value.into_iter().for_each(|value| self.put_bytes("value", value));
        deadline.iter().for_each(|deadline| self.put("deadline", deadline));
        self.unsent.extend_from_slice(b"}\n");
    }

    /// Database 0 is spread over the shards by its keys' slots. Any other lies whole on one shard.
    fn add_flush(&mut self, shard: ShardId, database: Database) {
        let first_slot = |shard: usize| (shard * SLOTS).div_ceil(self.shards);
        let slots = match database.slot() {
            None => [first_slot(shard.index()), first_slot(shard.index() + 1) - 1],
            Some(slot) if shard_of(slot, self.shards) == shard => [0, SLOTS - 1],
            Some(_) => return,
        };
        self.unsent.extend_from_slice(self.opening.as_bytes());
        self.put("db", &database.number());
        self.put("op", "flush");
        self.put("slots", &slots);
        self.unsent.extend_from_slice(b"}\n");
    }

    pub fn send(&mut self) -> io::Result<()> {
        let sent = self.failure.take().map_or_else(|| self.out.write_all(&self.unsent), Err);
        self.unsent.clear();
        sent
    }

    pub fn end_cut(&mut self) -> io::Result<()> {
        writeln!(self.unsent, r#"{},"op":"cut"}}"#, self.opening)?;
        self.send()?;
        self.out.flush()
    }

    fn put(&mut self, name: &str, value: &(impl serde::Serialize + ?Sized)) {
        [",\"", name, "\":"].iter().for_each(|it| self.unsent.extend_from_slice(it.as_bytes()));
        serde_json::to_writer(&mut self.unsent, value).expect("plain data");
    }

    fn put_bytes(&mut self, name: &str, bytes: &[u8]) {
        match std::str::from_utf8(bytes) {
            Ok(text) => self.put(name, text),
            Err(_) => self.put(name, &serde_json::json!({ "base64": STANDARD.encode(bytes) })),
        }
    }
}

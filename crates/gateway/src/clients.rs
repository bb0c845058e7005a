//! The `CLIENT` command.
//!
//! `CLIENT LIST` has every connection of this process. Job queues find their workers in it by name, and
//! those may use any gateway. So a named connection is also [posted](tidemark_proto::Posting), and the
//! list has the other processes' too. It does not on a cluster port, where clients ask every master.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use tidemark_client_core::CLIENTS_SHARD;
use tidemark_command::reply::Item;
use tidemark_proto::{Posting, PostingId};

use super::catalog::Verb;
use super::cluster::Library;
use super::conversation::Conversation;
use super::keyword::{Keyword, integer};
use super::refusal::Refusal;
use super::turn::{Step, Turn};

const MAX_NAME_BYTES: usize = 1024;

/// A line for each of a process's connections, by its id.
#[derive(Default)]
pub struct ClientLines(Mutex<BTreeMap<u64, String>>);

impl ClientLines {
    pub fn get(&self) -> MutexGuard<'_, BTreeMap<u64, String>> {
        self.0.lock().expect("no thread panics while it holds the lines")
    }
}

/// One connection's part.
#[derive(Default)]
pub struct Listing {
    /// Unset by any command that may change its line.
    pub is_current: bool,
    pub posting: Option<PostingId>,
    /// The list that its next command waits for.
    awaited: Option<u64>,
    /// The library that it has named may have one timeout for writing a whole pipeline.
    pub times_whole_write: bool,
}

/// Their asyncio clients give the same names as their blocking ones.
const TIMED_WRITERS: [&[u8]; 2] = [b"redis-py", b"valkey-py"];

impl Conversation {
    pub fn client_command(
        &mut self,
        turn: &mut Turn,
        subcommand: &[u8],
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        match (Keyword::of(subcommand).bytes(), args) {
            (b"ID", []) => {
                let id = self.client_id;
                self.reply().int(id);
            }
            (b"GETNAME", []) => {
                let name = self.client_name.clone();
                self.reply()
                    .item(name.as_ref().map_or(Item::Nil, |name| Item::Bulk(name.as_ref())));
            }
            (b"SETNAME", [name]) => {
                self.client_name = client_name(name)?;
                self.reply().ok();
            }
            (b"INFO", []) => {
                let line = self.line();
                self.reply().text(&line);
            }
            (b"LIST", filter) => return self.list_clients(turn, filter),
            (b"SETINFO", [field, value]) => {
                self.note_client_info(field, value);
                self.reply().ok();
            }
            (b"NO-EVICT" | b"NO-TOUCH", [_]) => _ = self.reply().ok(),
            (b"REPLY", [mode]) if mode.eq_ignore_ascii_case(b"ON") => _ = self.reply().ok(),
            _ => return Err(Refusal::subcommand("CLIENT", subcommand)),
        }
        Ok(Step::Taken)
    }

    fn note_client_info(&mut self, field: &[u8], value: &[u8]) {
        self.is_go_redis |= value.starts_with(b"go-redis");
        if field.eq_ignore_ascii_case(b"LIB-NAME") {
            self.patience.note_library(value);
            self.silence.note_library(value);
        }
        self.listing.times_whole_write |=
            self.is_go_redis || TIMED_WRITERS.iter().any(|name| value.starts_with(name));
        if let (Some(client), b"LIB-NAME") = (&mut self.cluster_client, Keyword::of(field).bytes())
        {
            client.library = Library::named(value);
        }
    }

    /// A library behaves the same if its user may not run the commands by which it is known.
    #[cold]
    pub fn note_forbidden(&mut self, args: &[&[u8]]) {
        let Some((name, rest)) = args.split_first() else { return };
        if let (Some(Verb::Client), [word, field, value]) = (Verb::named(name), rest)
            && word.eq_ignore_ascii_case(b"SETINFO")
        {
            self.note_client_info(field, value);
        }
    }

    fn line(&self) -> String {
        let Conversation { client_id, peer, database, .. } = self;
        let (name, user) = (self.client_name.as_deref().unwrap_or_default(), self.user_name());
        let [sub, psub, ssub] = self.subscriber.as_ref().map_or([0; 3], |it| it.counts);
        let (flags, resp) = (if sub + psub + ssub > 0 { 'P' } else { 'N' }, self.protocol as u8);
        format!(
            "id={client_id} addr={peer} name={name} age=0 idle=0 flags={flags} db={database} \
             sub={sub} psub={psub} ssub={ssub} multi=-1 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0 \
             tot-mem=0 user={user} resp={resp}\n"
        )
    }

    #[cold]
    pub fn update_listing(&mut self, turn: &mut Turn) {
        self.listing.is_current = true;
        let line = self.line();
        if turn.shared.clients.get().insert(self.client_id, line.clone()).as_ref() != Some(&line) {
            self.listing
                .posting
                .take()
                .into_iter()
                .for_each(|id| turn.core.retract(CLIENTS_SHARD, id));
            if self.client_name.is_some() {
                self.listing.posting = Some(turn.core.post(CLIENTS_SHARD, Posting::Client(line)));
            }
        }
    }

    fn list_clients(&mut self, turn: &mut Turn, filter: &[&[u8]]) -> Result<Step, Refusal> {
        let wanted = wanted_fields(filter)?;
        let mut others = String::new();
        if self.cluster_client.is_none() {
            let number =
                self.listing.awaited.take().unwrap_or_else(|| turn.core.want_client_list());
            match turn.core.poll_client_list(number) {
                Some(lines) => others.push_str(lines),
                None if turn.is_overdue => return Err(Refusal::CannotKnow),
                None => {
                    self.listing.awaited = Some(number);
                    return Ok(Step::Soon);
                }
            }
        }
        self.update_listing(turn);
        let own = turn.shared.clients.get();
        let lines = own.values().map(String::as_str).chain(others.split_inclusive('\n'));
        let has =
            |line: &str, fields: &BTreeSet<String>| line.split(' ').any(|it| fields.contains(it));
        let list: String =
            lines.filter(|line| wanted.as_ref().is_none_or(|it| has(line, it))).collect();
        self.reply().text(&list);
        Ok(Step::Taken)
    }
}

/// A line must have one of these, if there is a filter.
fn wanted_fields(filter: &[&[u8]]) -> Result<Option<BTreeSet<String>>, Refusal> {
    let Some((kind, values)) = filter.split_first() else { return Ok(None) };
    let fields = match (Keyword::of(kind).bytes(), values) {
        (b"ID", [_, ..]) => {
            values.iter().map(|id| Ok(format!("id={}", integer::<u64>(id)?))).collect()
        }
        (b"TYPE", [kind]) => match Keyword::of(kind).bytes() {
            b"NORMAL" => Ok(["flags=N".to_owned()].into()),
            b"PUBSUB" => Ok(["flags=P".to_owned()].into()),
            b"MASTER" | b"PRIMARY" | b"REPLICA" | b"SLAVE" => Ok(BTreeSet::new()),
            _ => Err(Refusal::other("Unknown client type")),
        },
        _ => Err(Refusal::syntax()),
    };
    fields.map(Some)
}

/// An empty name is no name.
pub fn client_name(name: &[u8]) -> Result<Option<String>, Refusal> {
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        let reason = "Client names cannot contain spaces, newlines or special characters.";
        return Err(Refusal::other(reason));
    }
    Ok((!name.is_empty()).then(|| String::from_utf8_lossy(name).into_owned()))
}

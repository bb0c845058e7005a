//! The `CLIENT` command.
//!
//! `CLIENT LIST` has every connection of this process. Job queues find their workers in it by name, and
//! those may use any gateway. So a named connection is also [posted](tidemark_proto::Posting), and the
//! list has the other processes' too. It does not on a cluster port, where clients ask every master.

use tidemark_client_core::{CLIENTS_SHARD, Core};
use tidemark_command::reply::Item;
use tidemark_dpr::Time;
use tidemark_proto::{Posting, PostingId};

use super::Conversation;
use super::client_filter::Filter;
use super::dispatch::Step;
use super::kill::Kill;
use crate::buffer::Buffer;
use crate::command::{Keyword, NotStarted, Refusal, Start, Verb, Wait, Words};
use crate::thread::{Description, Shared, State, StateWriter, Tag, Turn};

const MAX_NAME_BYTES: usize = 1024;

/// One connection's part.
#[derive(Default)]
pub struct Listing {
    pub id: u64,
    pub name: Option<String>,
    /// Unset by any command that may change its line.
    pub is_current: bool,
    pub state: StateWriter,
    /// How much input it had as its turn began, and how much room for more.
    input_bytes: (usize, usize),
    posting: Option<PostingId>,
    /// The list that its next command waits for.
    awaited: Option<u64>,
    pub kill: Option<Box<Kill>>,
}

impl Listing {
    pub fn new(id: u64, opened_at: Time) -> Listing {
        let mut listing = Listing { id, ..Listing::default() };
        listing.state.opened_at = opened_at;
        listing
    }
}

impl Conversation {
    #[inline]
    pub fn note_input_buffer(&mut self, input: &Buffer) {
        self.listing.input_bytes = (input.bytes().len(), input.free_bytes());
    }

    /// Takes back what others have been told of it.
    pub fn unlist(&self, core: &mut Core<Tag>, shared: &Shared) {
        shared.clients.get().remove(&self.listing.id);
        self.listing.posting.into_iter().for_each(|id| core.retract(CLIENTS_SHARD, id));
    }

    pub fn client_command(
        &mut self,
        turn: &mut Turn,
        subcommand: &[u8],
        args: &[&[u8]],
    ) -> Start<Step> {
        match (Keyword::of(subcommand).bytes(), args) {
            (b"ID", []) => {
                let id = self.listing.id;
                self.reply().int(id);
            }
            (b"GETNAME", []) => {
                let name = self.listing.name.clone();
                self.reply()
                    .item(name.as_ref().map_or(Item::Nil, |name| Item::Bulk(name.as_ref())));
            }
            (b"SETNAME", [name]) => {
                self.listing.name = client_name(name)?;
                self.reply().ok();
            }
            (b"INFO", []) => {
                let line = self.own_line(turn);
                self.reply().text(&line);
            }
            (b"LIST", filter) => return self.list_clients(turn, filter),
            (b"KILL", filter) => return self.kill_clients(turn, filter),
            (b"SETINFO", [field, value]) => {
                self.note_client_info(field, value);
                self.reply().ok();
            }
            (b"NO-EVICT" | b"NO-TOUCH", [_]) => _ = self.reply().ok(),
            (b"REPLY", [mode]) if mode.eq_ignore_ascii_case(b"ON") => _ = self.reply().ok(),
            _ => return Err(Refusal::subcommand("CLIENT", subcommand).into()),
        }
        Ok(Step::Taken)
    }

    fn note_client_info(&mut self, field: &[u8], value: &[u8]) {
        if field.eq_ignore_ascii_case(b"LIB-NAME") {
            self.client.note_library(value);
            if let Some(client) = &mut self.cluster_client {
                client.unsteady_library =
                    (!self.client.library().is_steady).then(|| blake3::hash(value));
            }
        }
    }

    /// A library behaves the same if its user may not run the commands by which it is known.
    #[cold]
    pub fn note_forbidden(&mut self, words: Words) {
        self.client.note_command(words);
        if let (Verb::Client, [_, word, field, value]) = (words.verb, words.args)
            && word.eq_ignore_ascii_case(b"SETINFO")
        {
            self.note_client_info(field, value);
        }
    }

    fn description(&self) -> Description {
        let (client_id, peer, database) = (self.listing.id, self.peer, self.database);
        let (name, user) = (self.listing.name.as_deref().unwrap_or_default(), self.user_name());
        let [sub, psub, ssub] = self.subscriber.as_ref().map_or([0; 3], |it| it.counts);
        let resp = self.protocol as u8;
        Description {
            before: format!("id={client_id} addr={peer} name={name}"),
            after: format!(
                "db={database} sub={sub} psub={psub} ssub={ssub} user={user} resp={resp}"
            ),
        }
    }

    /// For `CLIENT INFO`. Only a connection itself knows its buffers, and redis-py insists on them.
    /// Its arguments stay in the input, and its replies are in no list.
    fn own_line(&mut self, turn: &Turn) -> String {
        self.listing.state.write(State::new(turn.now.time, None, false));
        let ((input, free), held) = (self.listing.input_bytes, self.holdings());
        let (output, replies) = (self.queue.output().len(), held.replies);
        let total = input + free + held.input + held.running + replies;
        let line = self.listing.state.line(self.description()).text(turn.now.time);
        format!(
            "{} qbuf={input} qbuf-free={free} argv-mem=0 obl={output} oll=0 omem={replies} \
             tot-mem={total}\n",
            line.trim_end()
        )
    }

    #[cold]
    pub fn update_listing(&mut self, turn: &mut Turn) {
        self.listing.is_current = true;
        self.client.note_name(self.listing.name.as_deref());
        let description = self.description();
        let line = self.listing.state.line(description.clone());
        let before = turn.shared.clients.get().insert(self.listing.id, line);
        if before.is_none_or(|line| line.description != description) {
            self.listing
                .posting
                .take()
                .into_iter()
                .for_each(|id| turn.core.retract(CLIENTS_SHARD, id));
            if self.listing.name.is_some() {
                let posting = Posting::Client(description.alone());
                self.listing.posting = Some(turn.core.post(CLIENTS_SHARD, posting));
            }
        }
    }

    fn list_clients(&mut self, turn: &mut Turn, filter: &[&[u8]]) -> Start<Step> {
        let wanted = Filter::parse(filter, false)?;
        let mut others = String::new();
        if self.cluster_client.is_none() {
            let number =
                self.listing.awaited.take().unwrap_or_else(|| turn.core.want_client_list());
            match turn.core.poll_client_list(number) {
                Some(lines) => others.push_str(lines),
                None if turn.is_overdue => return Err(Refusal::CannotKnow.into()),
                None => {
                    self.listing.awaited = Some(number);
                    return Err(NotStarted::Waits(Wait::Briefly));
                }
            }
        }
        self.update_listing(turn);
        self.listing.state.write(State::new(turn.now.time, None, false));
        let own = wanted.choose(turn, self.listing.id);
        let others = others.split_inclusive('\n').inspect(|_| turn.work += 1);
        let others = others.filter(|line| wanted.admits(line, self.listing.id));
        let list: String = own.iter().map(|(_, line)| line.as_str()).chain(others).collect();
        self.reply().text(&list);
        Ok(Step::Taken)
    }
}

/// An empty name is no name.
pub fn client_name(name: &[u8]) -> Result<Option<String>, Refusal> {
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        let reason = "Client names cannot contain spaces, newlines or special characters.";
        return Err(Refusal::other(reason));
    }
    Ok((!name.is_empty()).then(|| String::from_utf8_lossy(name).into_owned()))
}

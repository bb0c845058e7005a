//! `CLIENT LIST` and `CLIENT KILL`, which are about this gateway's connections.

use std::sync::Arc;

use tidemark_command::{SHOWN_BYTES, shown};

use super::clients::{Listing, Settings};
use crate::conversation::Conversation;
use crate::keyword::{Keyword, integer};
use crate::refusal::Refusal;
use crate::turn::Turn;

/// Keeps the clients of one of Redis's types. None here is a master or a replica.
fn keep_type(clients: &mut Vec<Arc<Listing>>, name: &[u8]) -> Result<(), Refusal> {
    match Keyword::of(name).bytes() {
        b"NORMAL" => clients.retain(|it| !it.is_subscriber()),
        b"PUBSUB" => clients.retain(|it| it.is_subscriber()),
        b"MASTER" | b"REPLICA" | b"SLAVE" => clients.clear(),
        _ => {
            let name = shown(name, SHOWN_BYTES);
            return Err(Refusal::Other(format!("Unknown client type '{name}'")));
        }
    }
    Ok(())
}

impl Conversation {
    /// Call it after any command that may have changed these.
    pub fn update_listing(&self) {
        *self.listing.settings.lock().unwrap() = Settings {
            name: self.client_name.clone().unwrap_or_default(),
            user: self.user_name().to_owned(),
            database: self.database,
            protocol: self.protocol as u8,
            port: self.ports.number(self.port),
            subscriptions: self.subscriber.as_ref().map_or([0; 3], |it| it.counts),
        };
    }

    pub fn list_clients(&mut self, turn: &Turn, args: &[&[u8]]) -> Result<(), Refusal> {
        let mut clients = turn.shared.clients.all();
        match args {
            [] => {}
            [word, name] if word.eq_ignore_ascii_case(b"TYPE") => keep_type(&mut clients, name)?,
            [word, ids @ ..] if word.eq_ignore_ascii_case(b"ID") && !ids.is_empty() => {
                let mut ids = ids.iter().map(|id| integer(id)).collect::<Result<Vec<u64>, _>>()?;
                ids.sort_unstable();
                clients.retain(|it| ids.binary_search(&it.id).is_ok());
            }
            _ => return Err(Refusal::syntax()),
        }
        let lines: String = clients.iter().map(|it| it.describe(turn.now.wall)).collect();
        self.reply().text(&lines);
        Ok(())
    }

    pub fn kill_clients(&mut self, turn: &Turn, args: &[&[u8]]) -> Result<(), Refusal> {
        const MAX_FILTERS: usize = 8;
        let is_old_form = args.len() == 1;
        let old_form = [[&b"ADDR"[..], args[0]]];
        let filters = match args.as_chunks() {
            _ if is_old_form => &old_form,
            (filters, []) if filters.len() <= MAX_FILTERS => filters,
            _ => return Err(Refusal::syntax()),
        };
        let (mut clients, mut spares_itself) = (turn.shared.clients.all(), !is_old_form);
        for &[filter, value] in filters {
            match (Keyword::of(filter).bytes(), Keyword::of(value).bytes()) {
                (b"ID", _) => integer(value).map(|id: u64| clients.retain(|it| it.id == id))?,
                (b"TYPE", _) => keep_type(&mut clients, value)?,
                (b"ADDR", _) => clients.retain(|it| it.peer.to_string().as_bytes() == value),
                (b"USER", _) => {
                    clients.retain(|it| it.settings.lock().unwrap().user.as_bytes() == value);
                }
                (b"SKIPME", answer @ (b"YES" | b"NO")) => spares_itself = answer == b"YES",
                _ => return Err(Refusal::syntax()),
            }
        }
        clients.retain(|it| !spares_itself || it.id != self.client_id);
        let count = clients.len();
        // It still gets its reply.
        clients.retain(|it| it.id != self.client_id);
        self.is_over |= clients.len() < count;
        turn.shared.clients.kill(&clients);
        match (is_old_form, count) {
            (true, 0) => return Err(Refusal::other("No such client")),
            (true, _) => self.reply().ok(),
            (false, count) => self.reply().int(count),
        };
        Ok(())
    }
}

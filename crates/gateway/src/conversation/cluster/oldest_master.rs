//! A master answers as if it were empty only once it has seen that the
//! [oldest master](crate::thread::Rank) is there.

use tidemark_command::Command;
use tidemark_dpr::ShardId;

use crate::command::{Refusal, Start, Wait};
use crate::conversation::Conversation;
use crate::thread::{Rank, Turn};

impl Conversation {
    /// What becomes of a command that a master may not yet answer as if it were empty.
    #[inline]
    pub fn await_oldest(&mut self, turn: &mut Turn, command: Command) -> Start<()> {
        match command.spec().name {
            "dbsize" | "keys" | "pubsub" => self.probe_oldest(turn),
            "scan" if command.args().next() == Some(b"0") => self.probe_oldest(turn),
            _ => Ok(()),
        }
    }

    #[cold]
    fn probe_oldest(&mut self, turn: &mut Turn) -> Start<()> {
        let probe = self.queue.take_oldest_probe();
        if matches!(turn.rank(), Rank::Oldest | Rank::Former) {
            self.note_ask(turn);
            return Ok(());
        }
        self.check_list(turn)?;
        let (view, oldest) = (turn.view(), turn.view().oldest_master());
        let is_its_shard = |shard: &ShardId| view.layout.owner(*shard) == oldest;
        match probe {
            Some((shard, true)) if is_its_shard(&shard) => return self.await_pairing(turn),
            Some((_, has_answered)) if !has_answered || turn.is_overdue => {
                return Err(Refusal::NotRun.into());
            }
            _ if self.queue.has_plain() => {}
            _ => {
                let shard = ShardId::all(view.settings.shards).find(is_its_shard);
                self.queue.probe_oldest(shard.unwrap_or(ShardId(0)), turn.deadline);
            }
        }
        Wait::ForEarlier.when(true)
    }
}

//! A junior answers as if it were empty only once it has seen that the [senior](crate::thread::Rank) is there.

use tidemark_command::Command;
use tidemark_dpr::ShardId;

use crate::command::{Refusal, Start, Wait};
use crate::conversation::Conversation;
use crate::thread::{Rank, Turn};

impl Conversation {
    /// What becomes of a command that a junior may not yet answer as if it were empty.
    #[inline]
    pub fn await_senior(&mut self, turn: &mut Turn, command: Command) -> Start<()> {
        match command.spec().name {
            "dbsize" | "keys" | "pubsub" => self.probe_senior(turn),
            "scan" if command.args().next() == Some(b"0") => self.probe_senior(turn),
            _ => Ok(()),
        }
    }

    #[cold]
    fn probe_senior(&mut self, turn: &mut Turn) -> Start<()> {
        let probe = self.queue.take_senior_probe();
        if matches!(turn.rank(), Rank::Senior | Rank::Former) {
            return Ok(());
        }
        self.check_list(turn)?;
        let (view, senior) = (turn.view(), turn.view().senior_master());
        let is_seniors = |shard: &ShardId| view.layout.owner(*shard) == senior;
        match probe {
            Some((shard, true)) if is_seniors(&shard) => return Ok(()),
            Some((_, has_answered)) if !has_answered || turn.is_overdue => {
                return Err(Refusal::NotRun.into());
            }
            _ if self.queue.has_plain() => {}
            _ => {
                let shard = ShardId::all(view.settings.shards).find(is_seniors);
                self.queue.probe_senior(shard.unwrap_or(ShardId(0)), turn.deadline);
            }
        }
        Wait::ForEarlier.when(true)
    }
}

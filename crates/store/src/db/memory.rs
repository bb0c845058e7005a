//! Holding a request to its limit on memory.
//!
//! A command that says that it grows is kept out of a full worker, and is measured when it ends. Any
//! other is let in, so that the worker can be emptied. But taking a job from a queue leaves a small
//! note of that. So such commands may add a little, up to [`Limits::memory_bytes`](crate::Limits).

use tidemark_command::Command;

use super::Db;
use crate::limits::Refusal;

/// How much a script may add to a full shard before it frees more.
const PASSING_GROWTH_BYTES: usize = 1 << 20;

/// What a script has done that was let in although no command may grow.
pub struct Draining {
    /// Whether its first change took an element or a key away.
    took_first: Option<bool>,
    has_added: bool,
    /// Whether it may add before it takes anything. An undo does not shrink every table again.
    may_add_first: bool,
}

impl Db<'_> {
    /// Fails if the data may not grow by this much.
    pub fn expect_growth(&self, bytes: usize) -> Result<(), Refusal> {
        if self.has_room_for(bytes) { Ok(()) } else { Err(self.refuse(Refusal::Memory)) }
    }

    /// For a command that is let in at the limits of memory and disk, since it may only remove data,
    /// and that turns out to add some. It is then held to them as if it had said so.
    pub fn begin_growth(&mut self) -> Result<(), Refusal> {
        self.may_grow = true;
        if self.limits.allows_growth {
            self.expect_growth(0)
        } else {
            Err(self.refuse(Refusal::Memory))
        }
    }

    /// How large its shard may become, if no other grows.
    pub fn max_memory_bytes(&self) -> usize {
        self.limits.memory_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.keyspace.memory_bytes()
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.keyspace.memory_bytes() + bytes <= self.limits.memory_bytes
    }

    /// Makes a change that is allowed at the memory limit, but that can add bytes on balance, as a
    /// deadline or a longer name does. If it has, it is held to the limit like any other.
    pub fn within_memory<T, E: From<Refusal>>(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let before = self.keyspace.memory_bytes();
        let result = change(self)?;
        if self.keyspace.memory_bytes() > before {
            self.expect_growth(0)?;
        }
        Ok(result)
    }

    /// Fails if a request that may grow has passed the limit, or has gone further past it.
    #[inline(always)]
    pub fn check_growth(&self) -> Result<(), Refusal> {
        if self.may_grow && self.keyspace.memory_bytes() > self.memory_start {
            self.expect_growth(0)?;
        }
        Ok(())
    }

    /// Runs a script. Where no command may grow, one that calls such a command is judged when it ends. It
    /// stands if it has freed more than it added, or if it began by taking something and has added little.
    pub fn judge_script<T>(&mut self, script: impl FnOnce(&mut Self) -> T) -> T {
        if self.limits.allows_growth && self.has_room_for(0) {
            return script(self);
        }
        let (before, limit) = (self.keyspace.memory_bytes(), self.limits.memory_bytes);
        let (written_before, may_grow) = (self.written_bytes(), self.may_grow);
        let may_add_first = self.has_room_for(PASSING_GROWTH_BYTES);
        self.limits.memory_bytes = limit.max(before + PASSING_GROWTH_BYTES);
        self.draining = Some(Draining { took_first: None, has_added: false, may_add_first });
        let result = script(self);
        self.limits.memory_bytes = limit;
        if let Some(Draining { took_first, has_added: true, .. }) = self.draining.take() {
            let freed_bytes = before.saturating_sub(self.keyspace.memory_bytes());
            let fits = freed_bytes > 0 || (took_first == Some(true) && self.has_room_for(0));
            if freed_bytes > self.written_bytes() - written_before {
                // It is a removal to the disks as well.
                self.may_grow = may_grow;
            } else if self.limits.is_disk_full || !fits {
                self.refuse(Refusal::Memory);
            }
        }
        result
    }

    /// Runs one of a script's commands.
    pub fn call_in_script(&mut self, command: Command, run: impl FnOnce(&mut Self)) {
        let Some(mut draining) = self.draining.take() else { return run(self) };
        let takes = !command.may_grow() || matches!(command.spec().name, "lmove" | "rpoplpush");
        if !(takes || draining.may_add_first || draining.took_first == Some(true)) {
            // Its first charge fails, so it does not run.
            self.refuse(Refusal::Memory);
        }
        let savepoint = self.changes.savepoint();
        run(self);
        draining.has_added |= command.may_grow();
        if draining.took_first.is_none()
            && command.is_write()
            && self.changes.has_changed_data(&savepoint)
        {
            draining.took_first = Some(takes);
        }
        self.draining = Some(draining);
    }

    /// How much more the scripts and functions that this shard keeps may take.
    pub fn script_room_bytes(&self) -> usize {
        self.limits.script_bytes.saturating_sub(self.keyspace.script_bytes())
    }
}

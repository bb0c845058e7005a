//! Answers a connection's plain commands in order, each as soon as its port allows.
//!
//! Each joins the [lane](super::lanes) for its shard, and one for several shards is [split](super::split) into a
//! part for each. A lane has one request in flight at a time, which keeps a slot's commands in order, and lanes
//! do not wait for each other. The fast port answers when a reply has come, and the durable port when the cut
//! covers it too. That is all the difference between them.
//!
//! A reply counts for nothing until the client is given it. If a rollback takes it before then, the
//! command goes back to its lane with all that followed it there, and they run again in order.
//!
//! Only the command at the front can be answered, and none behind it is due earlier. So a
//! connection needs one timer and watches one version, however many commands it has.

use std::ops::Range;

use tidemark_client_core::{Answer, Failure};
use tidemark_command::reply::{Malformed, Reader};
use tidemark_command::{Command, encode_command};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{RanAt, ShardId, Time, WorldLine};

use super::Queue;
use super::entries::{Entry, EntryId, Kind, Part, Role, State};
use super::lanes::{Bounds, Extension, session_after};
use super::split::{Join, Split};
use crate::buffer::Buffer;
use crate::command::Refusal;
use crate::resp::{Protocol, Writer};
use crate::thread::{BYTES_PER_COMMAND, BatchId, Forecast, Purpose, Turn};

/// The queue's notes on its plain commands.
#[derive(Default)]
pub(super) struct Plain {
    /// No part stands here or later.
    pub end: EntryId,
    /// Nor any `WATCH` here or later.
    watches_end: EntryId,
    /// How many writes have been answered while an attempt at them may still run, and how many
    /// `WATCH`es have failed.
    doubts: u64,
    /// How many reads have had an error from the gateway.
    failed_reads: u64,
    /// The shard that was last [probed](Queue::probe_oldest), and whether it answered.
    oldest_probe: Option<(ShardId, bool)>,
    /// Everything ends by then, however much time it has been given.
    cutoff: Time,
    /// The queue holds a cluster-wide command, which nothing may join.
    pub is_exclusive: bool,
    /// The parts before this one are known to be fit to answer.
    settled_until: EntryId,
    /// What the client has last been asked to wait for, and until when.
    watched: Option<(RanAt, Time)>,
    watches: usize,
    /// Whether some lane was last kept from sending because too much of replies was held.
    is_held_back: bool,
    /// Whether that was because the client had not read them.
    is_backlogged: bool,
    /// Whether the front was last kept from sending for want of room for its reply.
    lacks_room: bool,
    extension: Extension,
    alarm: Option<Time>,
}

impl Queue {
    pub fn doubts(&self) -> u64 {
        self.plain.doubts
    }

    pub fn failed_reads(&self) -> u64 {
        self.plain.failed_reads
    }

    /// A transaction has had `TRYAGAIN` before it joined the queue.
    pub fn note_failed_read(&mut self) {
        self.plain.failed_reads += 1;
    }

    pub fn take_oldest_probe(&mut self) -> Option<(ShardId, bool)> {
        self.plain.oldest_probe.take()
    }

    /// How many completions the client still owes it.
    #[inline]
    pub fn plain_requests(&self) -> usize {
        self.lanes.in_flight() + self.plain.watches
    }

    #[inline]
    pub fn awaits_workers(&self) -> bool {
        self.lanes.in_flight() > 0
    }

    #[inline]
    pub fn first_shard(&self) -> Option<ShardId> {
        let Kind::Part(part) = self.entries.kind(self.front_parts().next()?) else { return None };
        Some(part.shard)
    }

    /// Parts that wait only for a commit, or for their client, are no work for a worker.
    #[inline]
    pub fn plain_load(&self) -> usize {
        if !self.awaits_workers() {
            return 0;
        }
        let (all, bytes) = (self.entries.ids().len(), self.entries.byte_count());
        let unreplied = all - self.lanes.replied;
        unreplied + bytes / BYTES_PER_COMMAND * unreplied / all
    }

    #[inline]
    pub fn forecast(&self) -> Forecast {
        self.lanes.forecast
    }

    /// When it next needs a turn, even if nothing completes.
    #[inline]
    pub fn alarm(&self) -> Option<Time> {
        self.plain.alarm
    }

    #[inline]
    pub fn push_command(&mut self, shard: ShardId, it: Command, due: Time, protocol: Protocol) {
        self.note_arrival(due);
        self.push_part(shard, it.as_bytes(), it.is_write(), due, protocol);
    }

    pub fn push_split(&mut self, split: Split, is_write: bool, due: Time, protocol: Protocol) {
        let Split { join, parts, commands } = split;
        self.note_arrival(due);
        self.plain.is_exclusive = join.is_cluster_wide();
        self.entries.push(Kind::Join(Box::new(join)), protocol, &[]);
        for (shard, range) in parts {
            self.push_part(shard, &commands[range], is_write, due, protocol);
        }
    }

    /// Judges again every command that may yet be sent, for the first time or after a rollback.
    #[cold]
    pub fn forbid_unless(&mut self, mut is_allowed: impl FnMut(&[u8]) -> bool) {
        for id in self.entries.ids() {
            if self.entries.part_at(id).is_some() && !is_allowed(self.entries.bytes_of(id)) {
                let part = self.entries.part(id);
                (part.is_forbidden, part.travels_alone) = (true, true);
            }
        }
    }

    /// No command is due any later.
    #[cold]
    pub fn set_deadline(&mut self, due: Time) {
        self.plain.extension.front_due = self.plain.extension.front_due.min(due);
        for id in self.entries.ids() {
            self.entries.part_at(id).into_iter().for_each(|part| part.due = part.due.min(due));
        }
    }

    pub fn probe_oldest(&mut self, its_shard: ShardId, due: Time) {
        let mut ping = Vec::new();
        encode_command(&mut ping, &[&b"ping"[..]]);
        self.note_arrival(due);
        self.push_part(its_shard, &ping, false, due, Protocol::default());
        self.entries.part(self.plain.end - 1).role = Role::OldestProbe;
    }

    /// Whether a command that is still in the input waits for such a probe.
    pub fn is_probing_oldest(&self) -> bool {
        matches!(self.entries.front(), Some(Kind::Part(part)) if part.role == Role::OldestProbe)
    }

    pub fn push_removal(&mut self, shard: ShardId, command: &[u8], due: Time) {
        self.note_arrival(due);
        self.push_part(shard, command, true, due, Protocol::default());
        self.entries.part(self.plain.end - 1).role = Role::Removal;
    }

    /// No plain command stands here or later.
    pub fn plain_end(&self) -> EntryId {
        self.plain.end
    }

    pub fn has_answered_before(&self, id: EntryId) -> bool {
        self.entries.ids().start >= id
    }

    /// The only plain command past `start` is a `WATCH`.
    pub fn note_watch(&mut self, start: EntryId, is_recorded: bool) {
        let role = if is_recorded { Role::RecordedWatch } else { Role::Watch };
        for id in start.max(self.entries.ids().start)..self.plain.end {
            self.entries.part_at(id).into_iter().for_each(|part| part.role = role);
        }
        self.plain.watches_end = self.plain.end;
    }

    pub fn has_unanswered_watch(&self) -> bool {
        self.entries.ids().start < self.plain.watches_end
    }

    #[inline]
    fn note_arrival(&mut self, due: Time) {
        if !self.has_plain() {
            self.plain.extension.front_due = self.plain.extension.front_due.max(due);
        }
    }

    #[inline]
    fn push_part(&mut self, shard: ShardId, bytes: &[u8], is_write: bool, due: Time, p: Protocol) {
        let state = State::Queued;
        let part = Part {
            shard,
            is_write,
            role: Role::Command,
            travels_alone: false,
            is_forbidden: false,
            reply_bytes: 0,
            due,
            next: 0,
            state,
        };
        let id = self.entries.push(Kind::Part(part), p, bytes);
        self.lanes.push(&mut self.entries, id);
        self.plain.end = id + 1;
    }

    #[inline]
    pub fn complete_batch(
        &mut self,
        turn: &Turn,
        id: BatchId,
        worldline: WorldLine,
        result: Result<Answer, Failure>,
    ) {
        let front = self.front_parts();
        self.lanes.complete(turn, &mut self.entries, id, worldline, result, front);
    }

    /// However the watch ended, the view now shows why.
    pub fn end_watch(&mut self) {
        (self.plain.watches, self.plain.watched) = (self.plain.watches - 1, None);
    }

    /// Sends what the lanes can. No part is awaited past `cutoff`. Call it only after [`answer`](Self::answer), in the same turn.
    #[inline]
    pub fn send(&mut self, turn: &mut Turn, cutoff: Time, is_backlogged: bool) {
        self.plain.cutoff = cutoff;
        // Replies that wait for the front's can be freed only by letting the front run.
        let window_end = self.entries.ids().start + self.lanes.window(turn.room.bytes);
        let mut bounds = self.bounds();
        bounds.end = if is_backlogged { 0 } else { window_end.max(bounds.front_end) };
        let was_lacking = std::mem::take(&mut turn.lacks_room);
        self.plain.is_held_back = self.lanes.send(turn, &mut self.entries, bounds);
        (self.plain.is_backlogged, self.plain.lacks_room) = (is_backlogged, turn.lacks_room);
        turn.lacks_room |= was_lacking;
    }

    /// Those that admit only the front.
    #[inline]
    fn bounds(&self) -> Bounds {
        let (front, extension, cutoff) =
            (self.front_parts(), self.plain.extension, self.plain.cutoff);
        Bounds {
            front_end: front.end,
            is_joined: front.len() > 1,
            end: front.end,
            extension,
            cutoff,
        }
    }

    /// Writes the replies whose turn has come, up to the backlog, and returns whether there was one.
    #[inline]
    pub fn answer(
        &mut self,
        turn: &mut Turn,
        cutoff: Time,
        is_for_go_redis: bool,
    ) -> Result<bool, Malformed> {
        self.plain.cutoff = cutoff;
        let Some(view) = turn.core.view() else { return Ok(false) };
        if self.lanes.review(&mut self.entries, &view.frontier) {
            self.plain.settled_until = 0;
        }
        let whole_time = turn.now.time + turn.config.op_timeout;
        if std::mem::take(&mut self.lanes.has_run_large_write) || self.plain.is_held_back {
            self.plain.extension.earliest_due = whole_time;
        }
        if self.plain.is_backlogged {
            self.plain.extension.front_due = whole_time;
        }
        self.plain.alarm = None;
        let front = self.entries.ids().start;
        let most_bytes = turn.room.backlog_bytes;
        let mut output = std::mem::take(&mut self.output);
        while output.bytes().len() < most_bytes
            && self.answer_front(turn, &mut output, is_for_go_redis)?
        {
            (self.plain.extension.front_due, self.plain.lacks_room) = (whole_time, false);
        }
        self.output = output;
        let has_answered = self.entries.ids().start != front;
        if has_answered && !self.has_plain() {
            (self.plain.is_exclusive, self.lanes.has_timed_out) = (false, false);
            self.entries.shrink(turn.kept_depth());
            self.lanes.shrink(turn.kept_depth());
        }
        Ok(has_answered)
    }

    #[inline]
    fn answer_front(
        &mut self,
        turn: &mut Turn,
        output: &mut Buffer,
        is_for_go_redis: bool,
    ) -> Result<bool, Malformed> {
        let parts = self.front_parts();
        if parts.is_empty() {
            return Ok(self.release_front(turn, output));
        }
        for id in parts.start.max(self.plain.settled_until)..parts.end {
            if !self.settle(turn, id) {
                return Ok(false);
            }
            self.plain.settled_until = id + 1;
        }
        let Entry { kind, protocol, .. } = self.entries.pop();
        let mut reply = Writer::new(output.tail(), protocol).for_go_redis(is_for_go_redis);
        match kind {
            Kind::Part(part) if matches!(part.role, Role::OldestProbe | Role::Removal) => {
                self.retire(turn, part)
            }
            Kind::Part(part) => self.answer_part(turn, part, &mut reply)?,
            Kind::Join(join) => self.answer_join(turn, *join, &mut reply)?,
            Kind::Written(..) | Kind::Call(_) => unreachable!("it has parts"),
        }
        Ok(true)
    }

    /// The parts of the command at the front.
    #[inline]
    fn front_parts(&self) -> Range<EntryId> {
        let front = self.entries.ids().start;
        match self.entries.front() {
            Some(Kind::Part(_)) => front..front + 1,
            Some(Kind::Join(join)) => front + 1..front + 1 + join.parts(),
            Some(Kind::Written(..) | Kind::Call(_)) | None => front..front,
        }
    }

    /// Whether a part of the front's is fit to answer. If not, the connection will be woken when it
    /// may be.
    #[inline]
    fn settle(&mut self, turn: &mut Turn, id: EntryId) -> bool {
        let (now, part) = (turn.now.time, self.entries.part(id));
        let (shard, due) = (part.shard, part.due.min(self.plain.cutoff));
        let needs_commit = self.lanes.is_durable || part.role == Role::RecordedWatch;
        match part.state {
            State::Failed(_) => true,
            State::Sent => false,
            State::Queued => {
                let (bounds, timeout) = (self.bounds(), turn.config.op_timeout);
                let due =
                    due.max(self.lanes.earliest_due(id, self.entries.part(id), bounds, timeout));
                let due = due.min(self.plain.cutoff);
                if now < due {
                    self.plain.alarm = Some(due);
                    return false;
                }
                let why = if self.plain.lacks_room {
                    self.timeouts.note(turn, None);
                    Refusal::NoRoom
                } else {
                    Refusal::NotRun
                };
                self.lanes.expire(&mut self.entries, shard, why);
                true
            }
            State::Replied(..) if !needs_commit || planted("answer before the commit") => true,
            State::Replied(batch, _) => {
                let cut = &turn.view().frontier.cut;
                match self.lanes.needs(batch).filter(|at| !at.is_in(cut)) {
                    None => true,
                    Some(edge) if now < due => {
                        self.watch(turn, edge, due);
                        false
                    }
                    Some(_) if planted("hold a reply past its time") => false,
                    Some(_) => {
                        part.is_write &= !planted("call a held reply not run");
                        part.state = part.in_doubt();
                        self.lanes.release(batch);
                        true
                    }
                }
            }
        }
    }

    /// Has the connection woken once `edge` is committed, or at `until`. A rollback wakes it anyway.
    fn watch(&mut self, turn: &mut Turn, edge: RanAt, until: Time) {
        if self.plain.watched.is_some_and(|(watched, at)| watched == edge && at <= until) {
            return;
        }
        // A connection that is gone keeps its id until its watches end.
        let until = until.min(turn.now.time + turn.config.op_timeout);
        (self.plain.watches, self.plain.watched) = (self.plain.watches + 1, Some((edge, until)));
        let session = session_after(turn.view().frontier.worldline, Some(edge), turn.now.time);
        turn.core.wait_committed(turn.now, session, Some(until), turn.tag(Purpose::Watch));
    }

    #[inline]
    fn answer_part(&mut self, turn: &Turn, part: Part, out: &mut Writer) -> Result<(), Malformed> {
        match self.outcome(&part) {
            Ok(reply) => out.value(&mut Reader::new(reply))?,
            Err(refusal) => self.refuse(refusal, &part, out),
        }
        self.retire(turn, part);
        Ok(())
    }

    fn answer_join(&mut self, turn: &Turn, join: Join, out: &mut Writer) -> Result<(), Malformed> {
        let pop = |_| match self.entries.pop().kind {
            Kind::Part(part) => part,
            _ => unreachable!("a join's parts follow it"),
        };
        let parts: Vec<_> = (0..join.parts()).map(pop).collect();
        let outcomes: Vec<_> = parts.iter().map(|part| self.outcome(part)).collect();
        let whole = join.combine(&outcomes, parts[0].is_write)?;
        match &whole {
            Ok(reply) => out.value(&mut Reader::new(reply))?,
            Err(refusal) => self.refuse(refusal, &parts[0], out),
        }
        parts.into_iter().for_each(|part| self.retire(turn, part));
        Ok(())
    }

    #[cold]
    fn refuse(&self, refusal: &Refusal, part: &Part, out: &mut Writer) {
        out.error(refusal.clone().doubted_if(part.is_write));
    }

    #[inline]
    fn outcome<'a>(&'a self, part: &'a Part) -> Result<&'a [u8], &'a Refusal> {
        match &part.state {
            State::Replied(batch, range) => Ok(self.lanes.reply(*batch, range.clone())),
            State::Failed(refusal) => Err(refusal),
            State::Queued | State::Sent => unreachable!("it has been settled"),
        }
    }

    #[inline]
    fn retire(&mut self, turn: &Turn, part: Part) {
        if part.role == Role::OldestProbe {
            self.plain.oldest_probe = Some((part.shard, self.outcome(&part).is_ok()));
        }
        let State::Replied(batch, _) = part.state else {
            match part.role {
                Role::Command => {
                    self.plain.doubts += u64::from(self.outcome(&part) == Err(&Refusal::InDoubt));
                    self.plain.failed_reads += u64::from(!part.is_write);
                }
                Role::Watch | Role::RecordedWatch => self.plain.doubts += 1,
                Role::OldestProbe | Role::Removal => {}
            }
            if matches!(self.outcome(&part), Err(Refusal::NotRun | Refusal::InDoubt)) {
                self.timeouts.note(turn, Some(part.shard));
                self.lanes.has_timed_out = true;
            }
            return;
        };
        self.lanes.release(batch);
    }
}

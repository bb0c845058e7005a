//! The gateway's part in guarding a transaction whose `WATCH` came on another connection.
//!
//! Some libraries route `WATCH` and `MULTI` each by itself. The two part if the client lists the slots in
//! between, or its worker goes, or it cannot reach the listed owner and picks workers at random.
//!
//! So each watch and transaction of such a library names its [`Watcher`]. The shard logs a record of the
//! watch, and judges the transaction by the records that it has. A `WATCH` is answered only once its record
//! is committed. Only its own connection has that removed, so no fault can.

use std::collections::{BTreeSet, VecDeque};

use tidemark_command::{Watcher, encode_command, shard_of};
use tidemark_dpr::Time;

use crate::conversation::Conversation;
use crate::queue::EntryId;
use crate::thread::{Touch, Turn};

/// One connection's part.
#[derive(Default)]
pub struct RecordedWatches {
    connection: Option<u64>,
    round: u64,
    /// The records of its open watches, and when the last was made.
    open: BTreeSet<Watcher>,
    watched_at: Time,
    /// The connection's count of them when the first was made.
    failed_reads: u64,
    ending: VecDeque<Ending>,
    /// It is the gateway that ends the connection, so the client has not given up its watches.
    pub outlast_connection: bool,
}

/// Records that stay until their transaction is answered, since the client may send that again elsewhere.
struct Ending {
    records: BTreeSet<Watcher>,
    /// The transaction stands before this.
    position: EntryId,
    failed_reads: u64,
}

impl Conversation {
    /// `None` if the connection's watches need no records.
    pub fn as_watcher(&mut self, turn: &mut Turn, slot: u16) -> Option<Watcher> {
        let library = turn.home.and(self.cluster_client.as_ref())?.unsteady_library?;
        let client = self.client_digest(library.as_bytes());
        let watches = &mut self.cluster_client.as_mut()?.watches;
        let mut draw = || turn.core.new_session().id().0 as u64;
        let group = *turn.watch_group.get_or_insert_with(&mut draw);
        let connection = *watches.connection.get_or_insert_with(draw);
        Some(Watcher { slot, client, group, connection, round: watches.round })
    }

    /// A `WATCH` that names this watcher has started.
    pub fn note_record(&mut self, now: Time, watcher: Watcher) {
        if let Some(client) = &mut self.cluster_client {
            if client.watches.open.is_empty() {
                client.watches.failed_reads = self.queue.failed_reads();
            }
            client.watches.open.insert(watcher);
            client.watches.watched_at = now;
        }
    }

    /// Its transaction has started, or it has given up its watches.
    pub fn end_watch_round(&mut self) {
        let Some(client) = &mut self.cluster_client else { return };
        let RecordedWatches { round, open, ending, failed_reads, .. } = &mut client.watches;
        *round += 1;
        if !open.is_empty() {
            let (position, failed_reads) = (self.queue.plain_end(), *failed_reads);
            ending.push_back(Ending { records: std::mem::take(open), position, failed_reads });
        }
    }

    /// Call it at the end of each turn. Returns whether the connection needs another.
    #[inline]
    pub fn review_records(&mut self, turn: &mut Turn, is_abandoned: bool) -> bool {
        let watches = self.cluster_client.as_ref().map(|client| &client.watches);
        watches.is_some_and(|it| !(it.open.is_empty() && it.ending.is_empty()))
            && self.remove_or_leave_records(turn, is_abandoned).is_some()
    }

    fn remove_or_leave_records(&mut self, turn: &mut Turn, is_abandoned: bool) -> Option<()> {
        let (home, shards) = (turn.home?, turn.view().settings.shards);
        let is_over = self.is_over();
        let (is_watching, end) = (self.open_watch().is_some(), self.queue.plain_end());
        let watches = &mut self.cluster_client.as_mut()?.watches;
        // A client that hangs up on a sound owner is done with its watches. Any other may go on elsewhere.
        let has_had_gap =
            turn.gaps.touch != Touch::In || turn.gaps.suspects(watches.watched_at, turn.now.time);
        let is_unanswered = |it: &Ending| !self.queue.has_answered_before(it.position);
        let is_elsewhere =
            |it: &Watcher| turn.view().layout.owner(shard_of(it.slot, shards)) != home.worker;
        if is_abandoned
            || is_over
                && !watches.outlast_connection
                && (has_had_gap || watches.ending.iter().any(is_unanswered))
        {
            watches.ending.clear();
            watches.leave_open(turn);
        } else if is_over
            && is_watching
            && (watches.outlast_connection || watches.open.iter().any(is_elsewhere))
        {
            watches.leave_open(turn);
        } else if !watches.open.is_empty() && (is_over || !is_watching) {
            self.end_watch_round();
        }
        let watches = &mut self.cluster_client.as_mut()?.watches;
        let count =
            watches.ending.partition_point(|it| self.queue.has_answered_before(it.position));
        for ending in watches.ending.drain(..count) {
            // A transaction that only reads may have had `TRYAGAIN`. A library then sends it again by itself.
            if ending.failed_reads != self.queue.failed_reads() {
                (watches.connection, *turn.watch_group) = (None, None);
                continue;
            }
            for watcher in ending.records {
                let ([key, word], mut command) = (watcher.to_pair(), Vec::new());
                encode_command(&mut command, &[b"watch", &key, &word]);
                let due = turn.now.time + turn.config.op_timeout;
                self.queue.push_removal(shard_of(watcher.slot, shards), &command, due);
            }
        }
        (self.queue.plain_end() != end).then_some(())
    }
}

impl RecordedWatches {
    pub fn has_records(&self) -> bool {
        !self.open.is_empty()
    }

    /// Their client may come back to this very gateway, and must not then be taken for a neighbour.
    fn leave_open(&mut self, turn: &mut Turn) {
        self.open.clear();
        *turn.watch_group = None;
    }
}

//! Waits that a client may have *parted* from their writes, by sending some of them elsewhere.
//!
//! Some libraries replace a broken connection, and repeat only what was unanswered. Nothing tells that
//! from a new pipeline. So if such a library opens a connection with a wait among its first commands, that
//! wait answers for every write in the cluster. It *probes* each shard for the version to await, and is
//! refused if its host has one of the recorded [losses](super::losses). It is also refused if there has
//! just been a rollback, since its write may have gone through another process. If it fails, so do the
//! waits that came with it, which may be those of other tasks.

use std::time::Duration;

use tidemark_dpr::ShardId;

use super::{Origin, Wait};
use crate::conversation::Conversation;
use crate::port::Port;
use crate::refusal::Refusal;
use crate::turn::{Step, Turn};

/// As they name themselves in `CLIENT SETINFO`.
const LIBRARIES: [&[u8]; 3] = [b"ioredis", b"iovalkey", b"Lettuce"];
/// By default, each tries to connect again at least twice within this time.
const RECONNECT_TIME: Duration = Duration::from_secs(60);
/// Each repeats its commands without waiting for a reply, so a pause this long ends them.
const PAUSE: Duration = Duration::from_secs(1);
/// They all arrive within this time of the first wait, even if a packet is lost.
const REPEATS_SPAN: Duration = Duration::from_millis(250);

impl Conversation {
    pub fn note_library(&mut self, name: &[u8]) {
        self.is_go_redis |= name.starts_with(b"go-redis");
        self.may_be_resuming |= self.port == Port::Fast
            && self.cluster_client.is_none()
            && !self.has_sent_data
            && LIBRARIES.iter().any(|library| name.starts_with(library));
        self.repeats_unanswered |= self.may_be_resuming;
    }

    pub fn origin(&self) -> Option<Origin> {
        self.repeats_unanswered.then(|| Origin { host: self.peer.ip(), client_id: self.client_id })
    }

    /// Call it before the silence is resumed.
    #[inline]
    pub fn review_resuming(&mut self, turn: &Turn) {
        // More repeats may lie behind a blocking command, however long it waits.
        if self.blocked.is_some() {
            return;
        }
        if self.may_be_resuming && self.has_sent_data {
            self.may_be_resuming = self.silence.idle_for(turn) < PAUSE;
        }
        if self.repeats_until.is_some() && !self.silence.idle_for(turn).is_zero() {
            self.note_all_started(turn);
        }
    }

    /// Every command that has been read before now has started.
    #[inline]
    pub fn note_all_started(&mut self, turn: &Turn) {
        self.repeats_until.take_if(|until| *until <= turn.now.time);
    }

    pub fn start_wait(&mut self, turn: &mut Turn, wait: Wait) -> Result<Step, Refusal> {
        self.apply_patience(turn);
        let is_cluster_client = self.cluster_client.is_some();
        if let Some(outcome) = self.hold_plain(turn, false, Refusal::CannotKnow) {
            return outcome.map_err(|refusal| refusal.of_wait(is_cluster_client));
        }
        if self.may_resend && !self.has_sent_data {
            return Err(Refusal::NothingToAwait);
        }
        if self
            .cluster_client
            .as_mut()
            .is_some_and(|it| std::mem::take(&mut it.has_write_elsewhere))
        {
            return Err(Refusal::other(
                "a write was sent away from this connection, and a wait cannot speak for another's",
            ));
        }
        let may_be_resuming = std::mem::take(&mut self.may_be_resuming);
        let is_after_rollback =
            turn.gaps.rollback_heard_at.is_some_and(|at| turn.now.time < at + RECONNECT_TIME);
        // A wait that fails anyway claims no loss, since that may be a later client's.
        let has_own_loss = self.plain.writes.has_unreported_loss();
        let losses = &turn.shared.losses;
        if may_be_resuming && (is_after_rollback || has_own_loss || losses.claim(self.peer.ip())) {
            self.plain.doubt_others();
        } else if may_be_resuming {
            let view = turn.view();
            self.plain.push_probes(
                ShardId::all(view.settings.shards),
                &view.frontier,
                turn.deadline,
            );
        }
        if may_be_resuming {
            self.repeats_until = Some(turn.now.time + REPEATS_SPAN);
        }
        self.note_wait();
        let may_be_repeat = self.repeats_until.is_some();
        self.plain.push_wait(Wait { is_cluster_client, may_be_repeat, ..wait }, self.protocol);
        Ok(Step::Taken)
    }
}

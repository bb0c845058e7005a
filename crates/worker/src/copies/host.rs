//! A worker as a replica host: its disk does the jobs that owners send, and it passes the acks
//! back.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{
    Ack, Deletions, FromMirror, Job, Keep, Link, NodeToCoordinator, Phase, Revision, View,
    WorkerToWorker,
};

use crate::context::{Context, Timer};
use crate::disk::Work;

/// How often the shared log is tidied. Tidying also detects that something else has changed its
/// files.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// How long a stopping worker waits for its shared log to be filed. Nothing is lost if it is not.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ReplicaHost {
    /// The directories that were here at start-up, until the disk has been asked to read them.
    unread: Vec<ShardId>,
    tidy_at: Time,
    /// The shards for which the disk has a mirror's [`Keep`]. Another is refused, since a mirror's window
    /// ends with its stream, and a disk that hangs outlasts any number of streams.
    keeping: BTreeSet<ShardId>,
    /// Once the worker is stopping: how many directories are still open, and when to give up.
    closing: Option<(usize, Time)>,
}

impl ReplicaHost {
    pub fn new(on_disk: &[ShardId]) -> ReplicaHost {
        ReplicaHost { unread: on_disk.to_vec(), ..ReplicaHost::default() }
    }

    pub fn is_closing(&self) -> bool {
        self.closing.is_some()
    }

    /// Returns false if the job is not for this process. The link must then be closed.
    pub fn handle_job(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: Link,
        shard: ShardId,
        revision: Revision,
        job: Job,
    ) -> bool {
        let Some(view) = cx.view.as_ref().filter(|view| may_write(cx, view, link, shard)) else {
            return false;
        };
        if has_copy(cx, view, shard, revision) {
            for ack in cx.disk.interim_acks(now, &job).into_iter().flatten() {
                cx.links.send(link, &WorkerToWorker::Ack(shard, ack));
            }
            let work = Work::Job { origin: Some(link), job };
            cx.disk.push(view, shard, work);
            cx.disk.files.note_files(shard, revision);
        }
        true
    }

    pub fn handle_keep(&mut self, cx: &mut Context, link: Link, keep: Keep) {
        let Keep { shard, stream, revision, .. } = keep;
        let view = cx.view.as_ref().filter(|view| may_write(cx, view, link, shard));
        let view = view.filter(|view| has_copy(cx, view, shard, revision));
        let Some(view) = view.filter(|_| self.keeping.insert(shard)) else {
            return cx.links.send(link, &FromMirror::Kept(shard, stream, None));
        };
        cx.disk.push(view, shard, Work::Keep { origin: link, keep });
        cx.disk.files.note_files(shard, revision);
    }

    pub fn finish_keep(&mut self, shard: ShardId) {
        self.keeping.remove(&shard);
    }

    /// After a start, reads the copies that it keeps for others. Their owners cannot serve until it
    /// has, and they would ask only once they had loaded. It also reads those of the shards that it
    /// has adopted only to hand them to their followers.
    pub fn read_copies(&mut self, cx: &mut Context) {
        if self.unread.is_empty() || !cx.is_admitted() {
            return;
        }
        let (view, me) = (cx.view.as_ref().expect("it is admitted"), cx.config.worker);
        let is_kept = |&shard: &ShardId| {
            view.layout.shards.get(shard.index()).is_some_and(|placement| {
                (placement.owner != me.node || matches!(placement.phase, Phase::Leaving { .. }))
                    && placement.copies.contains(&me.node)
                    && view.layout.worker_on(me.node, shard) == me
            })
        };
        let kept = std::mem::take(&mut self.unread).into_iter().filter(is_kept);
        for shard in kept {
            let can_wait = !matches!(view.layout.shards[shard.index()].phase, Phase::Loading(_));
            cx.disk.push(view, shard, Work::Read { can_wait });
        }
    }

    pub fn forward_acks(
        &mut self,
        cx: &mut Context,
        now: Time,
        shard: ShardId,
        origin: Option<Link>,
        acks: Vec<Ack>,
    ) {
        for ack in acks {
            match (origin, cx.shards.get_mut(shard)) {
                (Some(link), _) => cx.links.send(link, &WorkerToWorker::Ack(shard, ack)),
                (None, Some(owned)) => owned.writer.handle_ack(cx.config.worker.node, ack, now),
                (None, None) => {}
            }
        }
    }

    /// Tidies the shared logs. A dead worker's is kept until every shard is being served, since a
    /// load may still need it.
    pub fn tidy_shared_logs(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = cx.view.as_ref().filter(|_| now >= self.tidy_at && cx.is_admitted())
        else {
            return;
        };
        self.tidy_at = now + TIDY_EVERY;
        let collect = cx.disk.files.is_all_served(view).then_some(view.settings.shards);
        cx.disk.push(view, ShardId(0), Work::Tidy { collect });
        self.ask_to_delete(cx, true);
    }

    /// Leaves each shard's directory complete in itself. Says whether the worker may now exit.
    pub fn close_copies(&mut self, cx: &mut Context, now: Time) -> bool {
        let Some(view) = &cx.view else { return true };
        let (open, give_up_at) = *self.closing.get_or_insert_with(|| {
            let shards: Vec<_> = cx.disk.files.shards().collect();
            shards.iter().for_each(|&shard| cx.disk.push(view, shard, Work::Close));
            (shards.len(), now + CLOSE_TIMEOUT)
        });
        open == 0 || now >= give_up_at
    }

    pub fn finish_close(&mut self, cx: &mut Context, now: Time) {
        if let Some((open, _)) = &mut self.closing {
            *open = open.saturating_sub(1);
            cx.timers.set_by(Timer::Chores, now);
        }
    }

    /// Notes what the view no longer wants, and if `is_due` asks the leader for permission to
    /// delete it.
    pub fn ask_to_delete(&mut self, cx: &mut Context, is_due: bool) {
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_admitted()) else { return };
        let Some(asked) = cx.disk.files.review(view, cx.config.worker) else { return };
        if planted("delete on the view's word") {
            self.handle_may_delete(cx, asked);
        } else if is_due {
            cx.links.broadcast(cx.uplink.leader(), &NodeToCoordinator::AskToDelete(asked));
        }
    }

    pub fn handle_may_delete(&mut self, cx: &mut Context, allowed: Deletions) {
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_admitted()) else { return };
        for shard in cx.disk.files.handle_allowed(allowed) {
            cx.disk.push(view, shard, Work::Discard);
        }
    }
}

/// Whether what comes on `link` for the shard's files is for this process.
fn may_write(cx: &Context, view: &View, link: Link, shard: ShardId) -> bool {
    let me = cx.config.worker;
    cx.is_admitted()
        && cx.visitor(link).and_then(|it| it.owner_in) == Some(view.cluster)
        && shard.index() < view.settings.shards
        && view.layout.worker_on(me.node, shard) == me
        && cx.shards.get(shard).is_none_or(|owned| owned.may_use_files())
}

/// The sender's view, of `revision`, may be ahead of ours. If it is behind, the copy may be gone for good.
fn has_copy(cx: &Context, view: &View, shard: ShardId, revision: Revision) -> bool {
    revision > view.revision
        || view.layout.shards[shard.index()].copies.contains(&cx.config.worker.node)
}

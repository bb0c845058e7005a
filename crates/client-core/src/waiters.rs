//! The client's part in commands that wait for data.
//!
//! Each fetch is a request of its own, which may fail with [`Failure::Blocked`]. Between those,
//! the client only says when to fetch again: the worker has said so, or may have forgotten the waiter.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_command::Command;
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{BlockingHead, Intent, Link, TrustedToWorker, WaiterId};

use super::table::{Goal, Key, Kind, Pending, Place};
use super::{Core, Failure};

/// How much longer a fetch that is in doubt is given, each time that its deadline passes.
const EXTENSION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Waiters {
    /// Each with its caller's number, and its shard once it has been blocked.
    by_id: BTreeMap<WaiterId, (usize, Option<ShardId>)>,
    blocked: BTreeSet<(ShardId, WaiterId)>,
    woken: VecDeque<WaiterId>,
    withdrawn: BTreeSet<WaiterId>,
    made: u64,
}

impl Waiters {
    /// Wakes a shard's waiters, oldest first.
    pub fn wake_all(&mut self, shard: ShardId) {
        let of_shard = self.blocked.range((shard, WaiterId(0))..=(shard, WaiterId(u64::MAX)));
        self.woken.extend(of_shard.map(|&(_, id)| id));
    }
}

impl<T> Core<T> {
    /// [`poll_woken`](Self::poll_woken) gives `caller` for it.
    pub fn add_waiter(&mut self, caller: usize) -> WaiterId {
        self.waiters.made += 1;
        self.waiters.by_id.insert(WaiterId(self.waiters.made), (caller, None));
        WaiterId(self.waiters.made)
    }

    pub fn remove_waiter(&mut self, id: WaiterId) {
        let Some((_, Some(shard))) = self.waiters.by_id.remove(&id) else { return };
        self.waiters.blocked.remove(&(shard, id));
        if let Some(route) = self.lanes[shard.index()].route {
            let link = self.peers.link(self.latest, route.peer, &mut self.links);
            self.links.send(link, &TrustedToWorker::StopWaiting(id));
        }
    }

    /// How many waiters have found nothing to take.
    pub fn blocked(&self) -> usize {
        self.waiters.blocked.len()
    }

    #[inline]
    pub fn poll_woken(&mut self) -> Option<usize> {
        let Waiters { by_id, woken, .. } = &mut self.waiters;
        std::iter::from_fn(|| woken.pop_front()).find_map(|id| Some(by_id.get(&id)?.0))
    }

    /// Keeps further attempts at the waiter's request from taking anything, from the next
    /// [`apply_withdrawals`](Self::apply_withdrawals). One that is in flight still may.
    pub fn withdraw(&mut self, id: WaiterId) {
        self.waiters.withdrawn.insert(id);
    }

    /// If there are any, it looks at every request.
    #[inline]
    pub fn apply_withdrawals(&mut self) {
        if self.waiters.withdrawn.is_empty() {
            return;
        }
        let withdrawn = std::mem::take(&mut self.waiters.withdrawn);
        for commands in self.table.all_commands() {
            withdraw_if(commands, |waiter| withdrawn.contains(&waiter));
        }
    }

    /// [Withdraws](Self::withdraw) this request at once, and returns true, if it is a fetch.
    pub(super) fn withdraw_fetch(&mut self, key: Key) -> bool {
        withdraw_if(self.table.commands_mut(key), |_| true)
    }

    /// Keeps a fetch from timing out while it may have taken something. Without a token, only its slot
    /// leads to its receipt. Returns whether it did.
    #[cold]
    pub(super) fn extends_fetch(&mut self, now: Time, key: Key) -> bool {
        let (Pending { goal, place, deadline, .. }, commands) = self.table.with_commands(key);
        let (Goal::Run(run), Some((_, command))) = (goal, BlockingHead::split(commands)) else {
            return false;
        };
        let may_have_taken = run.kind == Kind::Native
            && (run.is_doubtful() || matches!(place, Place::InFlight(..)))
            && Command::parse(command).is_ok_and(|(command, _)| command.is_write());
        if may_have_taken {
            self.deadlines.remove(deadline.replace(now + EXTENSION).expect("it has passed"), key);
            self.deadlines.insert(now + EXTENSION, key);
        }
        may_have_taken
    }

    /// Takes the outcome `Blocked` and its body.
    #[cold]
    pub(super) fn note_blocked(&mut self, key: Key, shard: ShardId, body: &[u8]) -> Failure {
        if let Some((head, _)) = BlockingHead::split(self.table.with_commands(key).1)
            && let Some((_, known)) = self.waiters.by_id.get_mut(&head.waiter)
        {
            *known = Some(shard);
            self.waiters.blocked.insert((shard, head.waiter));
        }
        Failure::Blocked(body.into())
    }

    /// A worker may have a waiter whose command ended with a request still in flight.
    #[cold]
    pub(super) fn handle_wake(&mut self, link: Link, id: WaiterId) {
        match self.waiters.by_id.contains_key(&id) {
            true => self.waiters.woken.push_back(id),
            false => self.links.send(link, &TrustedToWorker::StopWaiting(id)),
        }
    }
}

fn withdraw_if(commands: &mut [u8], is_chosen: impl Fn(WaiterId) -> bool) -> bool {
    let waiter = BlockingHead::split(commands).map(|(head, _)| head.waiter);
    let Some(waiter) = waiter.filter(|&it| is_chosen(it)) else { return false };
    let head = BlockingHead { waiter, intent: Intent::Withdraw }.to_bytes();
    commands[..head.len()].copy_from_slice(&head);
    true
}

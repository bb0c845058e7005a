//! A request whose one command may wait for data.

use tidemark_command::{Command, MAX_WAIT_BYTES};
use tidemark_dpr::{ClientId, Now, Version};
use tidemark_proto::{BlockingHead, Frames, Intent, Link, Outcome, RequestFrame};
use tidemark_store::Want;

use super::admit::admit_to_reading;
use super::gather::reject;
use super::waiters::{Standing, Waiter};
use super::{Batch, Requests};
use crate::context::Context;
use crate::run::{Blocking, Pending, Run};

impl Requests {
    /// Runs it alone, since whether it has its turn depends on all that came before it.
    #[cold]
    pub(super) fn run_blocking<'a>(
        &mut self,
        cx: &mut Context,
        now: Now,
        (link, client): (Link, ClientId),
        (BlockingHead { waiter, intent }, frame): (BlockingHead, RequestFrame<'a>),
        batch: &mut Batch<'a>,
    ) {
        let command = match Command::parse(frame.commands) {
            Ok((it, [])) if it.timeout().is_some() && it.wait_bytes() <= MAX_WAIT_BYTES => it,
            _ => return reject(cx, link, frame, "that is not one blocking command"),
        };
        self.execute(cx, now, batch);
        let (id, name, bytes) = (frame.decode().shard, (client, waiter), command.wait_bytes());
        if let Err(refusal) = admit_to_reading(&self.budget, bytes) {
            return frame.reply(cx.links.out(link), |_| refusal);
        }
        self.waiters.hear_from(cx, link);
        let (shard, mut wants) =
            (cx.shards.get_mut(id).expect("it is loaded"), Want::all_of(command));
        let standing = self.waiters.standing(shard, name, wants.iter(), now);
        let has_turn = match standing {
            _ if intent == Intent::Withdraw => false,
            Standing::First | Standing::Spare => true,
            Standing::Behind => false,
            // A newcomer runs so that its arguments and its keys' types are checked.
            Standing::Empty => !self.waiters.has(name),
        };
        let mut run = Run::of(command);
        let changed_in = if run.is_write { Version(0) } else { shard.last_change(&run) };
        run.blocking = Some(Blocking {
            has_turn,
            is_woken: standing == Standing::First,
            is_behind: standing == Standing::Behind,
            has_room: self.waiters.has_room_for(name, bytes),
            intent,
            last_change: shard.latest_seq_in(changed_in),
        });
        batch.push(Pending { link, client, frame, run }, &shard.store);
        let start = cx.links.out(link).len();
        self.execute(cx, now, batch);
        self.budget.spend(bytes);
        let reply = cx.links.out(link).get(start..).and_then(|it| Frames(it).next_reply());
        match reply.map(|reply| (reply.outcome, Command::parse(reply.body))) {
            Some((Outcome::Blocked { .. }, pinned)) if intent != Intent::Withdraw => {
                if let Ok((pinned, _)) = pinned {
                    wants = Want::all_of(pinned);
                }
                let store = &cx.shards.get(id).expect("it has just answered").store;
                let wants = wants.into_iter().map(|want| (store.key_id(&want), want)).collect();
                let (asked_at, woken_until) = (now.time, None);
                self.waiters
                    .add(cx, Waiter { name, link, shard: id, wants, bytes, asked_at, woken_until });
            }
            Some((
                Outcome::Busy(_) | Outcome::Deferred | Outcome::TooLong(_) | Outcome::Late { .. },
                _,
            )) => {}
            _ => self.waiters.remove(cx, link, name),
        }
    }
}

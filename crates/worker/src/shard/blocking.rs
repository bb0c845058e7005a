//! A blocking command on its shard: it takes something, or times out, or has not run.

use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Attempt, Now};
use tidemark_proto::{Intent, Outcome, Pinned};
use tidemark_store::Hint;

use super::Shard;
use super::execute::claim_of;
use super::refusals::RunRefusal;
use crate::budget::Budget;
use crate::run::{Blocking, Pending};

const GROUP_GONE: &str =
    "NOGROUP the stream or the consumer group that this client was blocked on no longer exists";
const NO_ROOM: &str =
    "ERR clients already wait for too many keys at this worker; wait for fewer, or try again";

impl Shard {
    /// Returns the request's outcome if it has not run. Otherwise its reply is in `out`.
    #[cold]
    pub(super) fn run_blocking(
        &mut self,
        now: Now,
        (pending, hint): (&Pending, &Hint),
        Blocking { has_turn, is_woken, is_behind, has_room, intent, last_change }: Blocking,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let (Pending { frame, run, .. }, start) = (pending, out.len());
        if has_turn
            && let Some(refusal) = self.run_commands(now, (pending, hint), None, budget, out)
        {
            return Some(refusal);
        }
        let was_reading_group = is_woken && run.first.stream_group().is_some();
        let reply = match Reader::new(&out[start..]).next() {
            Ok(Item::Error(error)) if was_reading_group && error.starts_with("WRONGTYPE") => {
                Some(Item::Error(GROUP_GONE))
            }
            Ok(Item::Nil | Item::NilArray) | Err(_) if intent == Intent::Wait && !has_room => {
                Some(Item::Error(NO_ROOM))
            }
            Ok(Item::Nil | Item::NilArray) | Err(_) => {
                (intent == Intent::Finish && !is_behind).then_some(Item::NilArray)
            }
            Ok(_) => return None,
        };
        out.truncate(start);
        if let Some(reply) = reply {
            reply.encode(out);
            return None;
        }
        let (request, claim) = (frame.decode(), run.is_write.then(|| claim_of(pending)));
        let was_first = request.attempt == Attempt::First;
        // The client will now give up this slot. An earlier attempt may still be on its way, and would
        // take something that nobody would ask for.
        if !was_first && request.token.is_none() && !planted("block without a receipt") {
            self.refuse_run(now.time, claim, RunRefusal::Blocked, out);
        }
        self.store.pin(run.first, now.wall, out);
        if out.len() > start {
            Pinned::finish(last_change, out);
        }
        Some(self.not_run(now.time, claim, Outcome::Blocked { was_first }))
    }
}

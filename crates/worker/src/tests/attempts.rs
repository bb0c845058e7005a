//! Attempts that reach a shard after another attempt at the same write has been answered.

use super::*;

impl Rig {
    fn outcome(&mut self, attempt: Attempt, number: u64, line: &str) -> Outcome {
        self.turn(Time(0), &[self.attempt(attempt, number, line)])[0].0
    }

    /// Takes the worker past its memory limit by this much.
    fn overfill(&mut self, bytes: usize) {
        let session = std::mem::replace(&mut self.session, SessionId(99));
        self.ask(1, &format!("setrange hoard {} x", 8 << 20));
        self.session = session;
        let used = self.worker.cx.shards.get(SHARD).unwrap().memory_bytes();
        self.worker.limit_memory(Some(used - bytes));
    }
}

#[test]
fn a_write_that_was_rolled_back_runs_again_only_as_a_retry() {
    let mut rig = Rig::serving(usize::MAX);
    rig.made_in = Some(WorldLine(1));
    rig.ask(1, "incr coins");
    rig.roll_back();
    for attempt in [Attempt::First, Attempt::Again] {
        assert_eq!(rig.outcome(attempt, 1, "incr coins"), Outcome::Doubted);
    }
    assert_eq!(rig.ask(1, "get coins"), Some(Reply::Nil));
    assert!(matches!(rig.outcome(Attempt::Retry, 1, "incr coins"), Outcome::Ran(_)));
    rig.session = SessionId(8);
    assert_eq!(rig.ask(1, "incr coins"), Some(Reply::Int(2)), "another session lost nothing");
}

#[test]
fn a_write_whose_tombstone_has_been_dropped_does_not_run_again() {
    let mut rig = Rig::serving(usize::MAX);
    rig.worker.cx.config.tuning.tombstones =
        TombstoneLimits { min_life: Duration::ZERO, spare_bytes: 0 };
    rig.ask(1, "incr coins");
    rig.release(WorldLine(1), 1);
    rig.worker.requests.expire(&mut rig.worker.cx, Now::default());
    assert_eq!(rig.outcome(Attempt::First, 1, "incr coins"), Outcome::Doubted);
    rig.stamp.0 += 1;
    assert_eq!(rig.ask(2, "incr coins"), Some(Reply::Int(2)));
}

#[test]
fn a_tokens_write_that_got_oom_never_runs_whether_or_not_there_was_room_for_its_receipt() {
    for past_limit in [1, 4 << 20] {
        for attempt in [Attempt::First, Attempt::Retry] {
            let mut rig = Rig::serving(usize::MAX);
            rig.overfill(past_limit);
            let refusal = rig.turn(Time(0), &[rig.attempt(attempt, 1, "incr coins")]).remove(0);
            assert!(matches!(refusal.0, Outcome::Ran(_)) && is_error(&refusal.1, "OOM"));
            rig.session = SessionId(8);
            assert_eq!(rig.ask(1, "del hoard"), Some(Reply::Int(1)));
            rig.session = SESSION;
            for late in [Attempt::First, Attempt::Again, Attempt::Retry] {
                assert_eq!(rig.turn(Time(0), &[rig.attempt(late, 1, "incr coins")])[0], refusal);
            }
            rig.stamp.0 += 1;
            assert_eq!(rig.ask(2, "incr coins"), Some(Reply::Int(1)));
        }
    }
}

#[test]
fn the_receipts_of_refusals_keep_to_their_reserve() {
    let mut rig = Rig::serving(usize::MAX);
    rig.overfill(1);
    let frames = (100..50_000).map(|id| {
        rig.session = SessionId(id);
        rig.request(id as u64, "incr coins")
    });
    let frames: Vec<_> = frames.collect();
    assert!(rig.turn(Time(0), &frames).iter().all(|(_, body)| is_error(body, "OOM")));
    let bytes = rig.worker.cx.shards.get(SHARD).unwrap().receipts.memory_bytes();
    assert!((1 << 20..3 << 20).contains(&bytes), "{bytes}");
}

#[test]
fn a_slots_repeat_that_finds_no_memory_is_refused_for_good() {
    for (past_limit, write) in [(Some(1), "incr coins"), (None, "setrange coins 60000000 x")] {
        let mut rig = Rig::serving(usize::MAX);
        rig.worker.limit_memory(Some(32 << 20));
        past_limit.into_iter().for_each(|bytes| rig.overfill(bytes));
        rig.has_token = false;
        assert_eq!(rig.outcome(Attempt::First, 1, write), Outcome::OutOfMemory);
        assert_eq!(rig.outcome(Attempt::Again, 1, write), Outcome::Refused);
        rig.worker.limit_memory(None);
        assert_eq!(rig.outcome(Attempt::First, 1, write), Outcome::Refused);
        assert_eq!(rig.ask(2, "incr coins"), Some(Reply::Int(1)));
    }
}

#[test]
fn no_receipt_gets_a_stamp_that_its_own_commit_does_not_reach() {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    rig.stamp = Stamp(u64::MAX);
    assert_eq!(rig.outcome(Attempt::First, 1, "del coins"), Outcome::Invalid);
    assert!(rig.worker.cx.shards.get(SHARD).unwrap().receipts.is_empty());
    rig.stamp = Stamp(rig.view.frontier.stamp().0 + 1000);
    assert_eq!(rig.outcome(Attempt::First, 2, "del coins"), Outcome::Ran(Version(1000)));
}

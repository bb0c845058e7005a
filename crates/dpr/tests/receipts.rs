//! Receipts, as short stories: what they refuse, what they take, and when they go.

use std::time::Duration;

use tidemark_dpr::*;

const RETENTION: Duration = Duration::from_secs(160);
const SECOND: Duration = Duration::from_secs(1);
const MIB: usize = 1 << 20;

/// Receipts, with the log that they have written and the time that they are told.
struct Shard {
    id: ShardId,
    receipts: Receipts,
    log: Vec<u8>,
    frontier: Frontier,
    now: Time,
    cluster_uptime: Time,
    is_short_of_memory: bool,
}

impl Shard {
    fn new() -> Shard {
        let (receipts, frontier) = (Receipts::default(), Frontier::new(1));
        Shard {
            id: ShardId(0),
            receipts,
            log: Vec::new(),
            frontier,
            now: Time(0),
            cluster_uptime: Time(0),
            is_short_of_memory: false,
        }
    }

    fn open(&self) -> Version {
        self.frontier.cut[self.id].next()
    }

    /// A request that is made now.
    fn claim(&self, caller: Caller, number: u64) -> Claim {
        let (stamp, attempt) = (self.frontier.stamp(), Attempt::First);
        Claim { caller, number, fingerprint: 7, stamp, attempt }
    }

    fn check(&mut self, claim: Claim) -> Verdict<'_> {
        self.receipts.check(&claim, self.open())
    }

    fn write(&mut self, caller: Caller, number: u64, replies: &[u8]) -> Claim {
        let claim = self.claim(caller, number);
        assert_eq!(self.check(claim), Verdict::New);
        self.receipts.record(&claim, self.open(), replies);
        claim
    }

    fn release(&mut self, claim: Claim) {
        self.receipts.release(claim.caller, claim.number, self.open());
    }

    /// As in a cluster, the cut moves only when there is something to log.
    fn commit(&mut self) -> ReceiptsUndo {
        if self.receipts.is_changed() {
            self.frontier.cut[self.id] = self.open();
        }
        self.receipts.seal(&mut self.log)
    }

    fn idle(&mut self, span: Duration) {
        let (end, is_short_of_memory) = (self.now + span, self.is_short_of_memory);
        while self.now < end {
            (self.now, self.cluster_uptime) = (self.now + SECOND, self.cluster_uptime + SECOND);
            let (now, stamp, tombstones) = (self.now, self.frontier.stamp(), Default::default());
            let sweep = Sweep {
                now,
                cluster_uptime: self.cluster_uptime,
                stamp,
                retention: RETENTION,
                is_short_of_memory,
                tombstones,
            };
            while self.receipts.sweep(sweep, 128) {}
            self.commit();
        }
    }

    /// The new process's monotonic clock has nothing to do with the old one's.
    fn restart(&mut self) {
        self.commit();
        (self.receipts, self.now) = (Receipts::default(), Time(self.now.0 / 3));
        self.receipts.apply(&self.log).unwrap();
    }

    /// Replaces the log with a snapshot, and returns the size of its largest step.
    fn compact(&mut self) -> usize {
        self.commit();
        self.log.clear();
        let (mut cursor, mut largest, mut is_done) = (ReceiptsCursor::default(), 0, false);
        while !is_done {
            let start = self.log.len();
            is_done = self.receipts.snapshot_step(&mut cursor, &mut self.log, 16 << 10);
            largest = largest.max(self.log.len() - start);
        }
        largest
    }
}

fn session(id: u128) -> Caller {
    Caller::Session(SessionId(id))
}

fn slot(slot: u16) -> Caller {
    Caller::Slot(ClientId(5), slot)
}

#[test]
fn a_late_first_attempt_is_refused_after_its_session_has_moved_on_and_through_restarts() {
    let mut shard = Shard::new();
    let debit = shard.write(session(1), 1, b"70");
    shard.release(debit);
    assert!(shard.receipts.is_empty());
    assert_eq!(shard.check(debit), Verdict::Stale);
    shard.restart();
    assert_eq!(shard.check(debit), Verdict::Stale);
    shard.compact();
    shard.restart();
    for _ in 0..40 {
        shard.idle(10 * SECOND);
        assert_eq!(shard.check(debit), Verdict::Stale);
    }
    assert_eq!(shard.receipts.memory_bytes(), 0);
    shard.write(session(1), 2, b"40");
}

#[test]
fn any_order_of_short_and_long_replies_in_one_version_is_logged_and_undone_exactly() {
    let replies: [Option<&[u8]>; 3] = [None, Some(b"short"), Some(&[7; 100])];
    for order in 0..replies.len().pow(4) {
        let mut shard = Shard::new();
        let mut last = shard.write(session(1), 1, &[9; 100]);
        shard.commit();
        let before = shard.receipts.clone();
        for step in 0..4 {
            match replies[order / replies.len().pow(step) % replies.len()] {
                Some(reply) => last = shard.write(session(1), last.number + 1, reply),
                None => shard.release(last),
            }
        }
        let (undo, mut replayed) = (shard.commit(), Receipts::default());
        replayed.apply(&shard.log).unwrap();
        let mut undone = shard.receipts.clone();
        undone.undo(undo);
        assert_eq!((replayed, undone), (shard.receipts, before), "order {order}");
    }
}

#[test]
fn a_rollback_takes_back_a_tombstone_and_restores_the_one_before() {
    let mut shard = Shard::new();
    let kept = shard.write(session(1), 1, b"ok");
    shard.release(kept);
    shard.commit();
    let lost = shard.write(session(1), 2, b"ok");
    shard.release(lost);
    let undo = shard.commit();
    shard.receipts.undo(undo);
    assert_eq!(shard.check(kept), Verdict::Stale);
    assert_eq!(shard.check(lost), Verdict::New);
}

#[test]
fn a_busy_shard_keeps_its_tombstones_for_half_a_minute_and_no_more_than_it_must() {
    const PER_SECOND: u128 = 20_000;
    let (mut shard, mut firsts) = (Shard::new(), Vec::new());
    for second in 0..60 {
        for id in second * PER_SECOND..(second + 1) * PER_SECOND {
            let claim = shard.write(session(id), 1, b"ok");
            shard.release(claim);
            firsts.extend((id % PER_SECOND == 0).then_some(claim));
        }
        shard.idle(SECOND);
        shard.log.clear();
    }
    let promised = MIN_TOMBSTONE_LIFE.as_secs() as usize;
    let bytes_each = shard.receipts.memory_bytes() / (promised * PER_SECOND as usize);
    assert!(bytes_each < 25, "{bytes_each}");
    assert!(shard.compact() < MIB);
    shard.restart();
    for &claim in &firsts[61 - promised..] {
        assert_eq!(shard.check(claim), Verdict::Stale);
    }
    shard.is_short_of_memory = true;
    shard.idle(MIN_TOMBSTONE_LIFE + SECOND);
    assert!(shard.receipts.memory_bytes() < 1000);
}

#[test]
fn a_follower_keeps_hardly_more_tombstones_than_its_owner() {
    const PER_SECOND: u128 = 20_000;
    let (mut shard, mut follower, mut firsts) = (Shard::new(), Receipts::default(), Vec::new());
    for second in 0..90 {
        for id in second * PER_SECOND..(second + 1) * PER_SECOND {
            let claim = shard.write(session(id), 1, b"ok");
            shard.release(claim);
            firsts.extend((id % PER_SECOND == 0).then_some((SessionId(id), claim)));
        }
        shard.idle(SECOND);
        follower.apply(&std::mem::take(&mut shard.log)).unwrap();
        follower.drop_forgotten_tombstones();
    }
    assert!(follower.memory_bytes() < shard.receipts.memory_bytes() * 5 / 4);
    for (id, claim) in firsts {
        let is_refused = follower.check(&claim, shard.open()) == Verdict::Stale;
        assert!(is_refused || follower.may_have_forgotten(id, claim.stamp));
        assert!(is_refused || shard.receipts.may_have_forgotten(id, claim.stamp));
    }
}

#[test]
fn large_replies_are_counted_until_they_have_arrived_and_never_make_a_large_step() {
    let (mut shard, large) = (Shard::new(), vec![7; MIB]);
    let callers = (0..4).flat_map(|n| [session(n.into()), slot(n)]);
    let claims: Vec<_> = callers.map(|caller| shard.write(caller, 1, &large)).collect();
    assert!(matches!(shard.check(claims[0]), Verdict::Repeat { .. }), "which pins it");
    assert_eq!(shard.compact() / MIB, 1);
    shard.restart();
    assert_eq!(shard.receipts.memory_bytes() / MIB, 8);

    claims.iter().for_each(|&claim| shard.release(claim));
    assert_eq!(shard.commit().bytes() / MIB, 4, "a session's receipt is undone exactly");
    for _ in 0..2 {
        assert!(shard.receipts.memory_bytes() < 4096);
        claims.iter().for_each(|&claim| assert_eq!(shard.check(claim), Verdict::Stale));
        shard.restart();
    }
}

#[test]
fn a_refused_request_still_frees_the_receipt_before_it() {
    let mut shard = Shard::new();
    let taken = shard.write(session(1), 1, &vec![7; MIB]);
    shard.receipts.release_before(&taken);
    assert!(shard.receipts.memory_bytes() > MIB);
    shard.receipts.release_before(&shard.claim(session(1), 2));
    assert!(shard.receipts.memory_bytes() < 4096);
}

#[test]
fn an_idle_shard_frees_its_receipts_on_time_however_often_it_restarts() {
    let mut shard = Shard::new();
    let callers = (1..10_000).flat_map(|id| [session(id), Caller::Slot(ClientId(id), 0)]);
    let claims: Vec<_> = callers.map(|caller| shard.write(caller, 1, b"ok")).collect();
    for restarts in 0..12 {
        if restarts < 8 {
            assert_eq!(shard.receipts.len(), claims.len());
        }
        shard.idle(RETENTION / 8 + 2 * SECOND);
        shard.restart();
    }
    assert_eq!(shard.receipts.memory_bytes(), 0);
    claims.iter().for_each(|&claim| assert_eq!(shard.check(claim), Verdict::Stale));

    let logged = shard.log.len();
    shard.idle(RETENTION);
    assert_eq!(shard.log.len(), logged, "a shard with no receipts logs nothing");
    shard.write(session(1), 2, b"ok");
    shard.write(slot(0), 2, b"ok");
}

#[test]
fn a_horizon_that_the_first_release_took_from_a_clock_far_ahead_refuses_only_its_own_tokens() {
    let mut shard = Shard::new();
    let horizon = (0_u8, u32::MAX);
    shard.receipts.apply(&postcard::to_stdvec(&horizon).unwrap()).unwrap();
    let stamp = Stamp::of_first_release(WallTime(1_800_000_000_000));
    assert_eq!(shard.check(Claim { stamp, ..shard.claim(session(1), 1) }), Verdict::Stale);
    shard.write(session(1), 1, b"ok");
}

#[test]
fn a_token_that_is_no_newer_than_a_dropped_tombstone_is_doubted_through_restarts() {
    let mut shard = Shard::new();
    let debit = shard.write(session(1), 1, b"70");
    shard.release(debit);
    shard.write(session(2), 1, b"ok");
    assert!(!shard.receipts.may_have_forgotten(SessionId(3), debit.stamp));
    shard.is_short_of_memory = true;
    shard.idle(MIN_TOMBSTONE_LIFE + 2 * SECOND);
    for _ in 0..2 {
        shard.restart();
        assert!(shard.receipts.may_have_forgotten(SessionId(1), debit.stamp));
        assert!(!shard.receipts.may_have_forgotten(SessionId(2), debit.stamp), "it has a receipt");
        assert!(!shard.receipts.may_have_forgotten(SessionId(1), shard.frontier.stamp()));
        shard.idle(SECOND);
        shard.compact();
    }
}

#[test]
fn a_closed_stamp_outlives_a_rollback_and_is_logged_with_each_refusal() {
    let (mut shard, stamp) = (Shard::new(), Stamp(9));
    shard.receipts.close(stamp, true);
    let undo = shard.receipts.seal(&mut Vec::new());
    shard.receipts.undo(undo);
    assert!(shard.receipts.is_closed(stamp, true));
    shard.receipts.close(Stamp(8), true);
    let (mut notes, mut from_tail) = (Vec::new(), Shard::new());
    shard.receipts.note_closed(&mut notes);
    Receipts::log_notes(&notes, shard.open(), &mut from_tail.log).unwrap();
    for mut shard in [shard, from_tail] {
        for _ in 0..2 {
            shard.restart();
            assert!(shard.receipts.is_closed(stamp, true));
            assert!(!shard.receipts.is_closed(Stamp(10), true));
            assert!(!shard.receipts.is_closed(stamp, false), "a deletion was not refused");
            shard.compact();
        }
    }
}

#[test]
fn a_shard_that_cannot_remember_whose_writes_it_undid_suspects_every_older_token() {
    let bystander = SessionId(0);
    for (sessions, suspects_all) in [(100, false), (100_000, true)] {
        let (mut shard, mut losses) = (Shard::new(), Losses::since(WorldLine(2)));
        (1..=sessions).for_each(|id| _ = shard.write(session(id), 1, b"ok"));
        losses.note(&shard.commit(), WorldLine(3));
        assert!((1..=sessions).all(|id| losses.may_include(SessionId(id), WorldLine(2))));
        assert!(!losses.may_include(SessionId(1), WorldLine(3)));
        assert!(losses.may_include(bystander, WorldLine(1)));
        assert_eq!(losses.may_include(bystander, WorldLine(2)), suspects_all);
    }
}

#[test]
fn receipts_expire_while_another_shard_commits_nothing() {
    for id in ShardId::all(2) {
        let mut shard = Shard { id, frontier: Frontier::new(2), ..Shard::new() };
        shard.write(session(1), 1, b"ok");
        shard.idle(RETENTION * 5 / 4);
        assert!(shard.receipts.is_empty(), "on shard {id}");
    }
}

/// An earlier release dated its notes by the shard's own uptime, and the cluster's begins at the upgrade.
#[test]
fn a_receipt_that_is_dated_after_the_clusters_uptime_lasts_for_one_more_retention() {
    let mut shard = Shard::new();
    shard.cluster_uptime = Time(0) + 1000 * RETENTION;
    shard.write(session(1), 1, b"ok");
    shard.idle(RETENTION / 2);
    shard.restart();
    shard.cluster_uptime = Time(0);
    shard.idle(RETENTION);
    assert_eq!(shard.receipts.len(), 1);
    shard.idle(RETENTION / 8);
    assert!(shard.receipts.is_empty());
}

#[test]
fn a_follower_may_differ_from_a_load_in_a_slot_only_where_an_undo_has_emptied_it() {
    let slot = |number| Caller::Slot(ClientId(1), number);
    let with = |numbers: &[u16]| {
        let mut shard = Shard::new();
        numbers.iter().for_each(|&number| _ = shard.write(slot(number), 1, b"ok"));
        shard.commit();
        shard
    };
    let (whole, gapped) = (with(&[0, 1]).receipts, with(&[1]).receipts);
    assert!(!gapped.has_answers_of(&whole), "it would run a write again");
    assert!(!whole.has_answers_of(&gapped), "it would answer a write that never ran");

    let mut owner = with(&[0, 1]);
    owner.write(slot(0), 2, b"ok");
    let undo = owner.commit();
    owner.receipts.undo(undo);
    let (mut snapshot, mut loaded) = (Vec::new(), Receipts::default());
    assert!(owner.receipts.snapshot_step(&mut ReceiptsCursor::default(), &mut snapshot, MIB));
    loaded.apply(&snapshot).unwrap();
    assert!(owner.receipts.has_answers_of(&whole) && whole.has_answers_of(&loaded));
}

//! What a chain's check refuses, and what it keeps for the steps.

use tidemark_command::{shard_of, slot_of};
use tidemark_dpr::{Deps, Seq, probe};

use super::*;

/// The tags `b`, `c` and `a` are on shards 0, 1 and 2.
pub(super) const LAST: ShardId = ShardId(2);
const TRADE: &str = "debit b 30;incr c;incrby a 30";

pub(super) struct Bank {
    pub rig: Rig,
    disks: Vec<ShardDisk>,
    pub now: Now,
    /// The replies of the chains that have closed or were turned away, oldest first.
    pub closed: Vec<Reply>,
}

impl Bank {
    pub fn new() -> Bank {
        let mut disks = empty_disks(3);
        let rig = Rig { has_token: true, ..Rig::limited_on(&mut disks) };
        let mut bank = Bank { rig, disks, now: Now::default(), closed: Vec::new() };
        bank.rig.view.settings.max_loss = Duration::from_secs(60);
        bank.rig.announce();
        bank.rig.worker.limit_memory(None);
        bank.call("set b 100");
        bank
    }

    /// `None` if it has to wait. A chain's reply comes in `closed`.
    pub fn call(&mut self, line: &str) -> Option<Reply> {
        self.rig.session.0 += 1;
        let (frame, mut routed) = (self.rig.request(1, line), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&frame).next() else { panic!() };
        let key = line.split([' ', ';']).find(|it| it.starts_with('{') || "abc".contains(it));
        Request { shard: shard_of(slot_of(key.unwrap_or("a").as_bytes()), 3), ..request }
            .encode(&mut routed);
        self.rig.worker.handle_event(self.now, Event::Received(self.rig.visitor, routed.into()));
        self.listen()
    }

    fn listen(&mut self) -> Option<Reply> {
        let (heard, mut answer) = (self.rig.heard(), None);
        for frame in Frames(&heard) {
            match frame.unwrap() {
                Frame::Reply(it) if matches!(it.outcome, Outcome::Ran(_)) => {
                    answer = Reply::decode(it.body).ok().map(|(reply, _)| reply);
                }
                Frame::Reply(it) if it.outcome == Outcome::Invalid => {
                    self.closed.push(Reply::Error(String::from_utf8_lossy(it.body).into()));
                }
                Frame::Message(message) => {
                    if let Some(WorkerToClient::ChainClosed(closed)) = message.decode() {
                        self.closed.push(Reply::decode(&closed.reply.unwrap()).unwrap().0);
                    }
                }
                _ => {}
            }
        }
        answer
    }

    pub fn pass_ms(&mut self, ms: u64) {
        self.now.time = self.now.time + Duration::from_millis(ms);
        let Worker { chains, cx, requests, .. } = &mut self.rig.worker;
        chains.do_chores(cx, self.now.time);
        chains.tick(cx, self.now, requests);
        self.listen();
    }

    pub fn chain(&mut self, commands: &str) -> Option<Reply> {
        self.call(&format!("chain {commands}"));
        self.closed.pop()
    }

    /// Begins a chain whose first step on the last shard finds that at its bound, and waits for time to pass.
    pub fn stall(&mut self, commands: &str) {
        self.call(&format!("set {{a}}filler {}", "x".repeat(40_000)));
        self.rig.worker.cx.config.tuning.max_uncommitted_bytes = 30_000;
        assert_eq!(self.chain(commands), None);
        self.rig.worker.cx.config.tuning.max_uncommitted_bytes = 1 << 30;
    }

    pub fn shard(&mut self, id: ShardId) -> &mut Shard {
        self.rig.worker.cx.shards.get_mut(id).unwrap()
    }

    pub fn gold(&mut self) -> Option<Reply> {
        self.call("incrby b 0")
    }
}

#[track_caller]
pub(super) fn assert_error(reply: Option<Reply>, words: &str) {
    assert!(matches!(&reply, Some(Reply::Error(it)) if it.contains(words)), "{reply:?}");
}

#[track_caller]
pub(super) fn assert_whole(reply: Option<Reply>) {
    let Some(Reply::Array(replies)) = &reply else { panic!("{reply:?}") };
    assert!(!replies.iter().any(|it| matches!(it, Reply::Error(_))), "{reply:?}");
}

#[test]
fn a_chain_is_refused_whole_if_any_step_would_fail() {
    for (setup, commands, error) in [
        ("set a 9223372036854775807", TRADE, "would overflow, in command 3 ('incrby')"),
        ("hset a f 1", TRADE, "WRONGTYPE"),
        ("set a 10.5", TRADE, "not an integer"),
        ("del a", "debit b 30;incr c;set a word;incr a", "in command 4"),
    ] {
        let mut bank = Bank::new();
        bank.call(setup);
        assert_error(bank.chain(commands), error);
        assert_eq!([bank.gold(), bank.call("exists c")], [100, 0].map(|it| Some(Reply::Int(it))));
    }
}

#[test]
fn only_a_write_that_could_fail_a_step_or_a_pay_back_waits_for_the_chain() {
    let mut bank = Bank::new();
    bank.stall("debit b 30;incr c;incrby a 30;hincrby {a}inv sword 1;rpush {a}log sold");
    assert_eq!(bank.gold(), Some(Reply::Int(70)));
    for line in [
        "incrby a 5",
        "debit a 1",
        "set a 7",
        "del a",
        "expire b 100",
        "hset {a}inv name ann sword 3",
        "lpush {a}log x",
        "lpop {a}log",
        "get a",
        "flushall",
    ] {
        assert!(bank.call(line).is_some(), "{line}");
    }
    let harmful = [
        "incrbyfloat b 0.5",
        "set a word",
        "set a 9223372036854775807",
        "incrby a 9223372036854775807",
        "rpush a x",
        "sort {a}log store a",
        "eval return(redis.pcall('set',KEYS[1],'x')) 1 a",
        "hset {a}inv sword rusty",
        "set {a}inv 1",
        "sadd {a}log x",
    ];
    harmful.iter().for_each(|line| assert_eq!(bank.call(line), None, "{line}"));
    bank.pass_ms(5);
    assert_whole(bank.closed.pop());
    harmful.iter().for_each(|line| assert!(bank.call(line).is_some(), "{line}"));
}

#[test]
fn a_debits_short_deadline_does_not_refuse_its_chain() {
    let mut bank = Bank::new();
    bank.call("set {a}quota 5 px 500");
    assert_whole(bank.chain("debit {a}quota 1;rpush {a}loot sword"));
    assert_whole(bank.chain("debit {a}quota 1;persist {a}quota"));
}

#[test]
fn nobody_uses_up_the_range_that_a_step_needs() {
    let (huge, last) = (4 * 10i64.pow(18), u64::MAX);
    for (setup, steps, rival) in [
        (format!("set a -{huge}"), format!("incrby a {}", 2 * huge), format!("set a {huge}")),
        (
            format!("set a -{huge}"),
            format!("incrby a {huge};incrby a {huge}"),
            format!("set a {huge}"),
        ),
        (
            format!("hset a f -{huge}"),
            format!("hincrby a f {}", 2 * huge),
            format!("hset a f {huge}"),
        ),
        (format!("xadd a {last}-{} f v", last - 1), "xadd a * f v".into(), "xadd a * f v".into()),
    ] {
        let mut bank = Bank::new();
        bank.call(&setup);
        bank.stall(&format!("debit b 30;incr {{a}}first;{steps}"));
        assert_eq!(bank.call(&rival), None, "{steps}");
        bank.pass_ms(5);
        assert_whole(bank.closed.pop());
    }
}

#[test]
fn small_additions_cannot_add_up_to_an_overflow_under_a_hold() {
    let mut bank = Bank::new();
    bank.stall(TRADE);
    (0..8).for_each(|_| _ = bank.call(&format!("incrby a {}", (1u64 << 60) - 1)));
    bank.pass_ms(5);
    assert_whole(bank.closed.pop());
}

#[test]
fn nor_can_additions_between_which_the_shard_is_loaded_again() {
    let mut bank = Bank::new();
    bank.stall(TRADE);
    for _ in 0..8 {
        bank.call(&format!("incrby a {}", (1u64 << 60) - 1));
        bank.shard(LAST).restore_holds();
    }
    assert!(bank.call("incrby a 1000000000").is_some());
    bank.pass_ms(5);
    assert_whole(bank.closed.pop());
}

#[test]
fn a_shard_keeps_nothing_for_long_of_the_chains_that_are_over() {
    let mut bank = Bank::new();
    assert_whole(bank.chain(TRADE));
    assert!(bank.shard(LAST).receipts.chains().memory_bytes() > 0);
    bank.commit();
    (0..3).for_each(|_| bank.pass_ms(2000));
    assert_eq!(bank.shard(LAST).receipts.chains().memory_bytes(), 0);
    assert_whole(bank.chain(TRADE));
}

#[test]
fn chains_share_a_purse_but_not_with_one_that_would_spoil_it_and_that_one_does_not_starve() {
    let mut bank = Bank::new();
    bank.stall("debit b 30;incr c;incr a");
    assert_whole(bank.chain("debit b 1;incr c"));
    assert_eq!(bank.chain("debit b 1;set c word"), None);
    assert_eq!(bank.chain("debit b 1;incr c"), None);
    (0..3).for_each(|_| bank.pass_ms(5));
    assert_error(bank.closed.pop(), "not an integer");
    assert_eq!((bank.closed.len(), bank.gold()), (2, Some(Reply::Int(68))));
}

impl Bank {
    /// Commits all that has run. A rollback keeps it.
    pub fn commit(&mut self) {
        let open = ShardId::all(3).map(|id| self.shard(id).versions.open()).max().unwrap();
        for id in ShardId::all(3) {
            self.shard(id).advance_to(open.next(), Time(0));
            self.rig.view.frontier.cut.set_end(id, Seq::whole(open));
        }
        self.rig.announce();
    }

    pub fn place(&mut self, id: ShardId, owner: NodeId, phase: Phase) {
        let placement = &mut self.rig.view.layout.shards[id.index()];
        if placement.owner != owner {
            placement.epoch.0 += 1;
        }
        (placement.owner, placement.phase) = (owner, phase);
        self.rig.announce();
    }

    fn do_disk_work(&mut self) {
        for _ in 0..5 {
            self.now.time = self.now.time + Duration::from_millis(10);
            self.rig.worker.tick(self.now);
            self.rig.run_disks(self.now, &mut self.disks);
        }
    }

    /// The shard goes to another node and comes back, so that only its log is left to load it from.
    pub fn move_away_and_back(&mut self, id: ShardId) {
        let open = self.shard(id).versions.open();
        self.shard(id).advance_to(open.next(), Time(0));
        self.do_disk_work();
        self.rig.view.frontier.cut.set_end(id, Seq::whole(open));
        let position = self.shard(id).writer.tip();
        let other = Node { workers: vec![None], is_draining: false };
        self.rig.view.layout.nodes.insert(NodeId(1), other);
        self.place(id, NodeId(1), Phase::Serving);
        assert!(self.rig.worker.cx.shards.get_mut(id).is_none());
        self.place(id, NodeId(0), Phase::Loading(position));
        self.do_disk_work();
    }
}

/// The middle shard has a hold, and is told to leave. `go_on` does the rest, before it serves again.
fn rival_waits_after_a_move(go_on: fn(&mut Bank, ShardId)) -> bool {
    let (mut bank, moved) = (Bank::new(), ShardId(1));
    bank.call("rpush {c}1 shield");
    bank.stall("debit b 30;incr {b}sales;incr a;rpush {c}1 sword");
    // A new view has the chain try again, so it must stay stalled.
    bank.rig.worker.cx.config.tuning.max_uncommitted_bytes = 30_000;
    bank.place(moved, NodeId(0), Phase::Leaving { to: NodeId(1) });
    assert!(!bank.shard(moved).is_serving(), "a hold does not delay a move");
    go_on(&mut bank, moved);
    bank.place(moved, NodeId(0), Phase::Serving);
    for harmless in ["exists {c}1", "incr {c}other"] {
        assert_eq!(bank.call(harmless), Some(Reply::Int(1)), "{harmless}");
    }
    assert_eq!(bank.closed, []);
    if bank.call("set {c}1 junk").is_some() {
        return false;
    }
    bank.rig.worker.cx.config.tuning.max_uncommitted_bytes = 1 << 30;
    (0..3).for_each(|_| bank.pass_ms(200));
    assert_whole(bank.closed.pop());
    assert_eq!([bank.gold(), bank.call("llen {c}1")], [70, 2].map(|it| Some(Reply::Int(it))));
    assert_whole(bank.chain(TRADE));
    true
}

#[test]
fn a_hold_is_loaded_with_its_shard_after_a_move() {
    let rival_waits = || rival_waits_after_a_move(Bank::move_away_and_back);
    assert!(rival_waits());
    if cfg!(debug_assertions) {
        assert!(!probe::observe(Some("chains: restore no hold"), rival_waits).0);
    }
}

#[test]
fn a_hold_stands_if_its_shards_move_is_called_off() {
    assert!(rival_waits_after_a_move(|_, _| {}));
}

#[test]
fn a_chain_that_has_begun_keeps_its_holds_through_a_rollback_and_any_wait() {
    let rival_waits = || {
        let mut bank = Bank::new();
        bank.stall("debit b 30;incr c;rpush {a}1 sword");
        // The home does not get to check the chain again.
        bank.shard(SHARD).is_paused = true;
        let version = bank.shard(LAST).versions.open();
        bank.shard(LAST).roll_back(version, WorldLine::default(), Time(0), &mut Vec::new());
        bank.now.time = Time(0) + Duration::from_secs(5);
        for _ in 0..3 {
            if bank.call("set {a}1 junk").is_some() {
                return false;
            }
            bank.pass_ms(10_000);
        }
        bank.shard(SHARD).is_paused = false;
        (0..3).for_each(|_| bank.pass_ms(200));
        assert_whole(bank.closed.pop());
        assert_eq!(bank.call("llen {a}1"), Some(Reply::Int(1)));
        assert!(bank.call("set {a}1 junk").is_some());
        true
    };
    assert!(rival_waits());
    if cfg!(debug_assertions) {
        assert!(!probe::observe(Some("chains: restore no hold"), rival_waits).0);
    }
}

#[test]
fn a_restored_hold_ends_once_its_home_says_that_the_chain_is_over() {
    let mut bank = Bank::new();
    assert_whole(bank.chain(TRADE));
    bank.commit();
    bank.rig.roll_back();
    bank.pass_ms(100);
    assert!(bank.call("set a word").is_some());
    assert_eq!(bank.shard(LAST).chain_counts().step_receipts, 0);
}

#[test]
fn a_debit_that_another_follows_is_held_until_the_closing_is_committed() {
    let mut bank = Bank::new();
    assert_whole(bank.chain("debit b 0;debit c 0;debit a 0;rpush {c}fee 1"));
    bank.pass_ms(100);
    assert_eq!(bank.call("set c word"), None);
    assert!(bank.call("set a word").is_some() && bank.call("set {c}fee word").is_some());
    bank.commit();
    bank.pass_ms(100);
    assert!(bank.call("set c word").is_some());
}

#[test]
fn a_chain_that_was_paid_back_keeps_its_holds_until_the_closing_is_committed() {
    let mut bank = Bank::new();
    bank.call("mset a 1 {a}unused 0");
    bank.stall("debit b 30;debit a 1;rpush {c}owned sword");
    bank.call("debit a 1");
    bank.pass_ms(5);
    assert_error(bank.closed.pop(), "INSUFFICIENT");
    bank.pass_ms(100);
    assert_eq!(bank.call("incr {c}owned"), None);
    bank.commit();
    bank.pass_ms(100);
    assert_eq!(bank.call("incr {c}owned"), Some(Reply::Int(1)));
}

#[test]
fn the_memory_that_a_step_will_take_is_kept_for_it() {
    let mut bank = Bank::new();
    let addition = large_addition(400_000);
    bank.call(&addition);
    let (bytes, storing) =
        (bank.shard(LAST).store.memory_bytes(), format!("debit b 30;incr c;{addition}"));
    let limited = |limit| {
        let mut bank = Bank::new();
        bank.rig.worker.limit_memory(Some(limit));
        bank
    };
    assert_error(limited(bytes * 2 / 3).chain(&storing), "OOM");
    let mut bank = limited(bytes * 5 / 3);
    bank.stall(&storing);
    assert_error(bank.call(&format!("setrange {{c}}other {bytes} x")), "OOM");
    bank.rig.worker.limit_memory(Some(0));
    // So long a chain throttles a full worker until its record is committed.
    bank.commit();
    (0..3).for_each(|_| bank.pass_ms(200));
    assert_whole(bank.closed.pop());
    assert_eq!(bank.shard(LAST).reserved_bytes(), 0);
}

/// Otherwise a cut could keep the pay-back and lose the failure, and the condition might then hold.
#[test]
fn a_pay_back_depends_on_the_condition_that_failed() {
    let depends = || {
        let mut bank = Bank::new();
        bank.call("set a 1");
        // The closing follows the pay-back on shard 1.
        bank.stall("debit b 0;debit c 0;debit a 1");
        bank.call("debit a 1");
        bank.shard(SHARD).advance_to(Version(5), Time(0));
        bank.pass_ms(5);
        assert_error(bank.closed.pop(), "INSUFFICIENT");
        bank.shard(SHARD).advance_to(Version(9), Time(0));
        let reports = bank.shard(SHARD).versions.all_reports(|_| true);
        let both = Deps::span(ShardId(1), LAST);
        assert!(reports[0].deps == both, "the first step depends on the checks");
        reports[1..].iter().any(|report| report.deps == both)
    };
    assert!(depends());
    if cfg!(debug_assertions) {
        assert!(!probe::observe(Some("chains: a pay-back has no dependency"), depends).0);
    }
}

/// How many times three waiting chains are rehearsed in 100 ms, behind a write that itself waits.
fn rehearsals_behind_a_write(bug: Option<&'static str>) -> u64 {
    let (mut bank, write) = (Bank::new(), "mset {c}1 1 {c}2 x {c}3 1 {c}4 1");
    bank.stall("debit b 30;incr {c}2;incr a");
    bank.rig.worker.cx.config.tuning.max_uncommitted_bytes = 30_000;
    assert_eq!(bank.call(write), None);
    let (_, paths) = probe::observe(bug, || {
        for key in ["{c}1", "{c}3", "{c}4"] {
            assert_eq!(bank.chain(&format!("debit b 1;sadd {key} m")), None);
        }
        (0..20).for_each(|_| bank.pass_ms(5));
    });
    paths["chains: one waits for a key"]
}

#[test]
fn a_chain_is_rehearsed_only_once_while_a_write_is_next_at_its_key() {
    assert_eq!(rehearsals_behind_a_write(None), 3);
    let without_fix = rehearsals_behind_a_write(Some("chains: rehearse behind a waiting write"));
    assert!(!cfg!(debug_assertions) || without_fix > 60, "{without_fix}");
}

#[test]
fn a_write_that_waits_is_next_at_all_its_keys_until_it_has_run() {
    let script = "redis.call('set',KEYS[1],'x')redis.call('set',KEYS[2],'x')\
                  return(redis.call('set',KEYS[3],'x'))";
    for write in ["mset {c}1 x {c}2 x {c}3 x", &format!("eval {script} 3 {{c}}1 {{c}}2 {{c}}3")] {
        let mut bank = Bank::new();
        bank.stall("debit b 30;incr {c}2;incr a");
        assert_eq!([bank.call(write), bank.call(write)], [None, None], "{write}");
        assert_eq!(bank.call("exists {c}1 {c}3"), Some(Reply::Int(0)));
        assert_eq!(bank.chain("debit b 1;incr {c}1"), None, "{write}");
        assert_eq!(bank.chain("debit b 1;incr {c}3"), None, "{write}");
        bank.pass_ms(5);
        assert_whole(bank.closed.pop());
        assert!(bank.call(write).is_some(), "{write}");
        bank.pass_ms(5);
        (0..2).for_each(|_| assert_error(bank.closed.pop(), "not an integer"));
    }
}

//! What the client tells its worker about its own requests.

use tidemark_client_core::Mode;
use tidemark_dpr::{Recovery, ShardId, Version, WallTime, WorldLine};
use tidemark_proto::{Busy, Change, ClientToWorker, Lost, Outcome, Readings};

use crate::script::{Script, ran};

fn reported(script: &mut Script) -> Readings {
    script.pass(500);
    script.drain();
    let mut sum = Readings::default();
    for (_, message) in script.messages.drain(..) {
        if let ClientToWorker::Readings(readings) = message {
            sum.add(&readings);
        }
    }
    sum
}

fn lost(script: &mut Script) -> Vec<(WorldLine, Lost)> {
    script.pass(500);
    script.drain();
    let lost = script.messages.drain(..).filter_map(|(_, message)| match message {
        ClientToWorker::Lost(ended, lost) => Some((ended, lost)),
        _ => None,
    });
    lost.collect()
}

#[test]
fn a_reply_is_timed_through_being_held_back_and_a_commit_from_the_reply() {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let first = script.one_sent();
    script.answer(first, Outcome::Busy(Busy::NotServing));
    script.pass(30);
    let second = script.one_sent();
    script.answer(second, ran(4));
    script.pass(20);
    script.commit([3, 9, 9]);
    script.pass(50);
    script.commit([4, 9, 9]);
    let Readings { reply, commit, .. } = reported(&mut script);
    assert_eq!((reply.count(), reply.sum_us), (1, 30_000));
    assert_eq!((commit.count(), commit.sum_us), (1, 70_000));
}

#[test]
fn a_withheld_reply_is_timed_until_its_commit() {
    let mut script = Script::new();
    script.start(0, Mode::Plain, None);
    script.core.note_withheld();
    let request = script.one_sent();
    script.pass(2);
    script.answer(request, ran(4));
    script.pass(90);
    script.commit([4, 9, 9]);
    let Readings { reply, execute, commit, .. } = reported(&mut script);
    let sums = [reply, execute, commit].map(|it| (it.count(), it.sum_us));
    assert_eq!(sums, [(1, 92_000), (1, 2000), (1, 90_000)]);
}

#[test]
fn a_withheld_reply_that_is_lost_is_timed_until_the_rollback() {
    let mut script = Script::new();
    script.start(0, Mode::Plain, None);
    script.core.note_withheld();
    let request = script.one_sent();
    script.answer(request, ran(4));
    script.pass(90);
    script.roll_back([3, 4, 4]);
    let Readings { reply, commit, .. } = reported(&mut script);
    assert_eq!((reply.count(), reply.sum_us, commit.count()), (1, 90_000, 0));
}

#[test]
fn a_busy_clients_few_samples_stand_for_all_its_requests() {
    let mut script = Script::new();
    (0..20_000).for_each(|_| drop(script.session_after(&[(0, 3)])));
    let count = reported(&mut script).reply.count();
    assert!(count != 20_000 && count.abs_diff(20_000) < 1000, "{count}");
}

#[test]
fn every_answer_beyond_a_rollbacks_cut_is_counted_once_though_no_session_asks() {
    let mut script = Script::new();
    script.session_after(&[(0, 3), (0, 4), (1, 4), (0, 5), (2, 5), (2, 5)]);
    script.session_after(&[(1, 3), (1, 4)]);
    script.roll_back([3, 4, 4]);
    assert_eq!(lost(&mut script), [(WorldLine(1), Lost { on_sound: 4, on_failed: 0 })]);
    script.roll_back([3, 4, 4]);
    assert_eq!(lost(&mut script), []);
}

/// The shard's worker saw the rollback alone, and counted the same operation as on a sound shard.
/// The leader adds the two kinds.
#[test]
fn a_shard_that_moved_after_a_rollback_is_not_counted_among_those_that_failed_in_it() {
    let mut script = Script::new();
    script.session_after(&[(0, 4)]);
    let recovery = Recovery::new([Version(3); 3].into_iter().collect(), WallTime(0));
    script.view.apply(&Change::RolledBack(WorldLine(1), recovery.into()));
    let moved = &mut script.view.layout.shards[0];
    moved.epoch = moved.epoch.next();
    script.view.revision.0 += 2;
    script.feed_whole();
    let [(WorldLine(1), lost)] = lost(&mut script)[..] else { panic!("it reports once") };
    assert_eq!(lost.on_sound + lost.on_failed, 1);
    assert_eq!(lost.on_failed, 0, "the operation will be counted twice");
}

#[test]
fn an_answer_counts_as_on_a_failed_shard_if_the_rollback_names_that_shard() {
    let mut script = Script::new();
    script.session_after(&[(0, 4), (1, 4), (1, 4), (2, 4), (2, 4), (2, 4), (2, 4)]);
    let recovery = Recovery::new([Version(3); 3].into_iter().collect(), WallTime(0))
        .with_failed(&[ShardId(0), ShardId(2)].into());
    script.view.apply(&Change::RolledBack(WorldLine(1), recovery.into()));
    script.view.layout.shards.iter_mut().for_each(|it| it.epoch = it.epoch.next());
    script.view.revision.0 += 2;
    script.feed_whole();
    assert_eq!(lost(&mut script), [(WorldLine(1), Lost { on_sound: 2, on_failed: 5 })]);
}

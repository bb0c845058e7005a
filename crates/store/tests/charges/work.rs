//! The work that a command is charged, against the time that it takes.
//!
//! The clock is the thread's own, so waiting for a processor does not count. A slow processor does, so the
//! scale comes from a plain command that runs just before. One quick run proves that a charge is enough.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidemark_command::Reply;
use tidemark_store::{Limits, MAX_WORK};

use crate::rows::rows;
use crate::scene::{PLAIN, STRETCHES, Scene, Stretch};

/// How many times slower than its charge a command may be.
const MAX_RATIO: f64 = 8.0;
/// For reading the clock, and for caches that are cold.
const FIXED_WORK: usize = 4000;
const MAX_RUNS: usize = 20;

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn time_per_work(scene: &mut Scene, encoded: &[u8]) -> f64 {
    let start = thread_time();
    let execution = scene.run(encoded, Limits { work: MAX_WORK / 10, ..Limits::NONE });
    let time = thread_time() - start;
    scene.undo();
    time.as_secs_f64() / (execution.work + FIXED_WORK) as f64
}

#[test]
fn no_command_takes_far_longer_than_it_is_charged_for() {
    let (mut empty, plain) =
        (Scene::empty(), Stretch { repeats: 2000, ..PLAIN }.encode("rpush L (#)", ""));
    let mut slow = Vec::new();
    for stretch in STRETCHES {
        let mut scene = Scene::new(stretch);
        for row in rows() {
            let encoded = stretch.encode(row, Scene::TAG);
            let mut ratio = f64::MAX;
            for _ in 0..MAX_RUNS {
                let scale = time_per_work(&mut empty, &plain);
                ratio = ratio.min(time_per_work(&mut scene, &encoded) / scale);
                if ratio <= MAX_RATIO {
                    break;
                }
            }
            slow.extend(
                (ratio > MAX_RATIO).then(|| format!("{row}: {ratio:.0} times, with {stretch:?}")),
            );
        }
    }
    assert!(slow.is_empty(), "{slow:#?}");
}

#[test]
fn every_row_is_a_valid_command() {
    let mut scene = Scene::new(PLAIN);
    for row in rows().filter(|row| !row.starts_with("evalsha") && !row.starts_with("fcall")) {
        scene.run(&PLAIN.encode(row, Scene::TAG), Limits::NONE);
        let (reply, _) = Reply::decode(&scene.reply).unwrap();
        assert!(!matches!(reply, Reply::Error(_)), "{row}: {reply:?}");
        scene.undo();
    }
}

#[test]
fn commands_within_the_documented_bounds_are_not_too_much_work() {
    let cases = [
        (2_000_000, "rpush L x (#) x", "lrem L 0 x", "llen L", 2_000_000),
        (5_000_000, "sadd E (#)", "spop E 1000000", "scard E", 4_000_000),
        (0, "zadd Z 0 m", "zadd Z (0.1234567890123456789012#,m)", "zcard Z", 1),
    ];
    for (repeats, filling, row, counting, count) in cases {
        let mut scene = Scene::empty();
        scene.run(&Stretch { repeats, ..PLAIN }.encode(filling, ""), Limits::NONE);
        let (encoded, limits) = (
            Stretch { repeats: 500_000, ..PLAIN }.encode(row, ""),
            Limits { work: MAX_WORK, ..Limits::NONE },
        );
        assert_eq!(scene.run(&encoded, limits).refusal, None, "{row}");
        scene.run(&PLAIN.encode(counting, ""), limits);
        assert_eq!(Reply::decode(&scene.reply).unwrap().0, Reply::Int(count), "{row}");
    }
}

#[test]
fn seventy_thousand_entries_can_be_claimed_at_once() {
    let mut scene = Scene::new(Stretch { elements: 120_000, ..PLAIN });
    let claim = PLAIN.encode("xautoclaim X read other 0 0 count 70000", Scene::TAG);
    assert_eq!(scene.run(&claim, Limits { work: MAX_WORK, ..Limits::NONE }).refusal, None);
}

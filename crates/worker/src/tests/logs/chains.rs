//! Chains on a disk that the data outgrows. The tag `b` is on the first of two shards, and `a` on the second.

use super::*;

impl Bench {
    fn begin_chain(&mut self, commands: &str) {
        self.rig.stamp = self.rig.view.frontier.stamp();
        let request = self.rig.request(1, &format!("chain {commands}"));
        self.rig.worker.handle_event(self.now, Event::Received(self.rig.visitor, request.into()));
    }

    fn keys(&self) -> Vec<usize> {
        self.rig.worker.cx.shards.iter().map(|shard| shard.store.len()).collect()
    }
}

#[test]
fn a_chain_that_has_begun_ends_although_the_disk_is_outgrown_meanwhile() {
    for growth in ["lpush a 1".into(), format!("set a {}", "x".repeat(20_000))] {
        let mut bench =
            Bench::new(2, Tuning { max_uncommitted_bytes: 30_000, ..Tuning::default() });
        // The second shard is at its bound, so it takes the check but no step.
        bench.commits = false;
        assert!(bench.set(1, 0, 150_000));
        bench.begin_chain(&format!("incr b;{growth}"));
        bench.disk.set_capacity(Some(bench.disk.bytes_used() + 7 * MIB / 4));
        bench.wait(2);
        assert_eq!(bench.keys(), [1, 1]);
        bench.commits = true;
        bench.wait(2);
        assert!(bench.rig.worker.cx.shards.iter().all(|shard| shard.files.room_bytes == 0));
        assert_eq!(bench.keys(), [1, 2], "{growth}");
    }
}

#[test]
fn a_chain_that_would_add_more_than_the_disk_has_room_for_does_not_begin() {
    let mut bench = Bench::new(2, Tuning::default());
    assert!(bench.set(1, 0, 2048 * KIB));
    bench.disk.set_capacity(Some(16 * MIB));
    bench.wait(2);
    bench.begin_chain(&format!("incr b;{}", large_addition(600_000)));
    bench.wait(1);
    assert_eq!(bench.rig.worker.cx.shards.get(SHARD).unwrap().chain_counts().unfinished, 1);
    assert_eq!(bench.keys(), [0, 1]);
}

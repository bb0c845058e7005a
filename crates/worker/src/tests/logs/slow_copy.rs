//! A shard with a second copy, on another node.

use tidemark_log::{Recipient, Replica};

use super::*;

const OTHER: NodeId = NodeId(1);

impl Bench {
    fn writer(&mut self) -> &mut Writer {
        &mut self.rig.worker.cx.shards.get_mut(SHARD).unwrap().writer
    }

    /// Returns the link to the new copy's host.
    fn add_copy(&mut self) -> Link {
        while self.rig.worker.links().poll_action().is_some() {}
        let address = SocketAddr::from(([127, 0, 0, 1], 2));
        let workers = vec![Some(Member { address, incarnation: Incarnation(2) })];
        self.rig.view.layout.nodes.insert(OTHER, Node { workers, is_draining: false });
        self.rig.view.layout.shards[0].copies.push(OTHER);
        self.wait(1);
        let link_to_it = |action| match action {
            Action::Connect(link, to) if to == address => Some(link),
            _ => None,
        };
        std::iter::from_fn(|| self.rig.worker.links().poll_action()).find_map(link_to_it).unwrap()
    }

    fn do_jobs(&mut self, link: Link, replica: &mut Replica) {
        let (sent, now) = (std::mem::take(self.rig.worker.links().out(link)), self.now.time);
        let jobs = Frames(&sent).filter_map(|frame| {
            let Ok(Frame::Message(message)) = frame else { return None };
            let WorkerToWorker::Job(_, _, job) = message.decode()? else { return None };
            Some(job)
        });
        for ack in replica.run(jobs.collect::<Vec<_>>()) {
            self.writer().handle_ack(OTHER, ack, now);
        }
    }
}

#[test]
fn a_stalled_copy_holds_up_a_snapshot_for_a_quarter_of_a_second() {
    let mut tuning = Tuning::default();
    tuning.log.snapshot_window_bytes = 16 << 10;
    let mut bench = Bench::new(1, tuning);
    let link = bench.add_copy();
    let mut replica = Replica::new(MemDisk::new().fs("shard"), bench.rig.view.cluster, SHARD);
    bench.do_jobs(link, &mut replica);
    (0..512).for_each(|key| assert!(bench.set(0, key, 16 * KIB)));
    let mut steps = 0..1000;
    while !bench.writer().takes_snapshot(Recipient::All, OTHER) {
        steps.next().expect("a snapshot is due");
        bench.do_jobs(link, &mut replica);
        bench.step();
    }
    let mut held_up = Duration::ZERO;
    while !bench.writer().takes_snapshot(Recipient::One(OTHER), OTHER) {
        steps.next().expect("the stalled copy is detached");
        held_up += STEP * bench.writer().slowest_in_snapshot().is_some().into();
        bench.step();
    }
    assert!((240..=260).contains(&held_up.as_millis()), "{held_up:?}");
    bench.wait(2);
    assert!(bench.files(0).iter().all(|(name, _)| name.ends_with(".snap")), "its own log is cut");
}

//! What a leader adds to a record that has been rewound.

use tidemark_dpr::WallTime;
use tidemark_wire::Mark;

use super::*;
use crate::coordinator::standby::tests::{config, is_refused_by_disk, upgraded_by_a_rewind};
use crate::coordinator::{CoordinatorStore, StoreRequest};

#[test]
fn the_marks_that_a_rewind_gave_up_are_not_taken_for_a_back_out_once_their_disk_has_joined() {
    let mut store = upgraded_by_a_rewind();
    let record = Record::decode(&store).unwrap();
    let given_up = Mark { count: 8, at: WallTime(12), ..record.upgraded_at.unwrap() };
    let mut rig = Rig::leading_workers(config(), record, 1);
    let (link, worker) = rig.workers[0];
    let mut join = rig.leader.roster.workers[&worker].join.clone().unwrap();
    join.disk.bare_marks = vec![given_up];
    rig.leader.handle_join(rig.now.time, link, join, &mut rig.links);
    for _ in 0..30 {
        rig.now.time = rig.now.time + TURN;
        rig.leader.handle_pulse(rig.now.time, link, worker, Pulse::default(), &mut rig.links);
        rig.leader.tick(rig.now, &[(worker, rig.now.time)].into(), &mut rig.links);
        if let Some(swap) = rig.leader.poll_swap(rig.now.time) {
            store.call(StoreRequest::Swap(swap));
            rig.leader.handle_swapped(rig.now.time, &mut rig.links);
        }
        rig.sent();
    }

    assert!(!is_refused_by_disk(store.clone(), 8, 12));
    assert!(is_refused_by_disk(store.clone(), 9, 1));
    assert!(is_refused_by_disk(store, 7, 30));
}

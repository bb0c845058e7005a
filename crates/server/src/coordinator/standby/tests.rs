use tidemark_dpr::Incarnation;
use tidemark_wire::{DiskOrigin, Member, Settings, WorkerId};

use super::*;
use crate::coordinator::CoordinatorStore;

pub(in crate::coordinator) fn config() -> CoordinatorConfig {
    let second = Duration::from_secs(1);
    let settings =
        Settings { shards: 1, copies: 1, max_loss: second, session_ttl: second, lease: second };
    CoordinatorConfig {
        node: NodeId(0),
        rank: 0,
        site: Default::default(),
        colleagues: Vec::new(),
        settings,
        founders: vec![1],
        latecomers: Vec::new(),
        is_store_shared: false,
        evict_stalled_after: None,
        balance_above: None,
        min_checkpoint: Duration::ZERO,
        crowd_above: crate::coordinator::CROWD,
        sealing_key: Default::default(),
        former_sealing_keys: Vec::new(),
        entropy: [1; 32],
    }
}

fn blank_join() -> Join {
    Join {
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address: ([10, 0, 0, 1], 1).into(), incarnation: Incarnation(1) },
        node_workers: 1,
        dead: Vec::new(),
        tails: Default::default(),
        is_blank: true,
        disk: DiskOrigin::default(),
        seen: None,
        mark: None,
    }
}

/// Whether a coordinator refuses its store, if a disk with a later mark has joined before it reads it.
fn is_refused(is_copy: bool) -> bool {
    let config = config();
    let (mut record, mut store) = (Record::found(&config), Contents::default());
    record.view.revision = Revision(1);
    store.call(StoreRequest::Swap(record.replace(&store)));
    let join = Join {
        is_blank: false,
        disk: DiskOrigin { is_copy, ..DiskOrigin::default() },
        mark: Some(Edition {
            term: Term::default(),
            mark: Mark { count: 9, ..record.marking.mark },
        }),
        ..blank_join()
    };
    let (now, mut standby) = (Now::default(), Standby::new(Time::default(), None));
    let reply = store.call(standby.poll_store(now.time, &config, [&join].into_iter()).unwrap());
    standby.handle_store(now, &config, Setbacks::default(), reply).is_err()
}

#[test]
fn the_mark_on_a_copied_disk_is_not_held_against_the_store_before_that_disk_has_been_judged() {
    assert!(is_refused(false));
    assert!(!is_refused(true));
}

#[test]
fn no_cluster_is_founded_while_a_node_in_the_config_is_away_however_long_that_is() {
    let config = CoordinatorConfig { latecomers: vec![NodeId(1)], ..config() };
    let (mut standby, mut store) = (Standby::new(Time::default(), None), Contents::default());
    for hours in 0..3 {
        let time = Time::default() + Duration::from_secs(3600 * hours);
        let reply =
            store.call(standby.poll_store(time, &config, [&blank_join()].into_iter()).unwrap());
        standby
            .handle_store(Now { time, ..Now::default() }, &config, Setbacks::default(), reply)
            .unwrap();
        assert!(standby.excuse().contains("waits for node 1"), "{}", standby.excuse());
    }
}

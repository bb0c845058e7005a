//! The last two of six nodes, which share a zone, hand over to all six.

use tidemark_proto::{Step, Zone};

use super::*;

#[test]
fn a_handover_stands_though_the_store_takes_longer_than_a_review() {
    let nodes = || (0..6).map(NodeId);
    let config =
        CoordinatorConfig { founders: vec![1; 6], nodes: nodes().collect(), ..Rig::config() };
    let mut record = Record::found(&config);
    record.view.zones = nodes().map(|node| (node, Zone((node.0 / 2).to_string()))).collect();
    record.marking.witnesses = nodes().take(2).collect();
    record.marking.stopped = nodes().skip(2).collect();
    let swap = record.replace(&Contents::default());
    let mut rig = Rig::leading_workers(config, record, 2);
    let now = rig.now;
    rig.leader.ask_witnesses(now.time, &mut rig.links);
    rig.sent();

    let (cx, marks) = (&mut rig.leader.cx, &mut rig.leader.publisher.marks);
    cx.roster.workers.values_mut().for_each(|it| it.is_stopping = true);
    marks.review(cx, now, true);
    let first = marks.next(cx, now.time, true);
    assert_eq!(first.witnesses, nodes().collect());
    marks.review(cx, now, true);
    let step = Step { revision: swap.next, changes: Vec::new(), fenced: cx.view.frontier.fenced };
    marks.hold(cx, now.time, (first, swap), step, false);
    assert_eq!(marks.next(cx, now.time, true).witnesses, nodes().collect(), "it is undone");
}

//! The talk with the witnesses, one answer at a time.

use tidemark_proto::{Run, Stamp};

use super::*;
use crate::record::Record;
use crate::standby::tests::config;

#[test]
fn a_witness_that_failed_and_has_since_gone_is_named_as_one_that_has_not_answered() {
    let (now, node, term) = (Time::default(), NodeId(0), Term::default());
    let mut links = Links::default();
    let link = links.accept();
    let (marking, mut witnesses) = (Record::found(&config()).marking, Witnesses::new(term, 1));
    let mut ask = |witnesses: &mut Witnesses, open: &[Link]| {
        witnesses.ask(now, None, marking.audience(), |_| open.to_vec(), &mut links);
    };
    ask(&mut witnesses, &[link]);
    let run = Run { incarnation: tidemark_dpr::Incarnation(1), losses: 0 };
    let answer = Answer::Failed("the sync failed".into());
    let verdict = Verdict {
        term,
        round: 0,
        writes: false,
        run,
        is_suspect: true,
        promised: term,
        disk: Default::default(),
        unasked_for: Duration::ZERO,
        answer,
    };
    witnesses.handle_verdict(now, (node, link), &verdict);
    ask(&mut witnesses, &[link]);
    assert_eq!(witnesses.excuse(node, &marking), "node 0 failed: the sync failed");
    ask(&mut witnesses, &[]);
    assert_eq!(witnesses.excuse(node, &marking), "node 0 has not answered");
}

/// D117. Both witnesses have reported before their starts were counted, so the check needs new reports.
#[test]
fn a_newcomer_is_cleared_though_the_record_never_rests() {
    let (term, nodes) = (Term { number: 1, id: 1 }, [0, 1, 2].map(NodeId));
    let (mut links, mut witnesses) = (Links::default(), Witnesses::new(term, 2));
    let peers = BTreeMap::from(nodes.map(|node| (node, links.accept())));
    let stamp = |starts| Stamp { starts, id: 1 };
    let mut marking = Record::found(&config()).marking;
    marking.witnesses = Nodes::from([nodes[0], nodes[1]]);
    marking.disks.stamps = Arc::new(nodes.map(|node| (node, stamp(2))).into());
    for step in 0..50 {
        let (now, round) = (Time(step * 25_000_000), witnesses.begin_lease_round());
        marking.mark.count += 1;
        let (expected, next, puts, deletes) = Default::default();
        witnesses.offer(&marking, Swap { expected, next, puts, deletes });
        let held = Some(marking.edition());
        witnesses.ask(now, held, nodes.into_iter(), |node| vec![peers[&node]], &mut links);
        for (&node, &link) in &peers {
            let peer = &witnesses.nodes[&node].peers[&link];
            let reply = match peer.promised_by {
                None => Answer::Promised,
                Some(_) => Answer::Report { held, record: None, later_bare: None, dispute: None },
            };
            let accepted = peer.is_writing.then_some(Answer::Accepted(marking.mark.count));
            let stamp = Some(stamp(if step < 3 { 1 } else { 2 }));
            for answer in (peer.asked == Some(round)).then_some(reply).into_iter().chain(accepted) {
                let verdict = Verdict {
                    term,
                    round,
                    writes: !matches!(answer, Answer::Report { .. }),
                    run: Run { incarnation: tidemark_dpr::Incarnation(1), losses: 0 },
                    is_suspect: node == nodes[2],
                    promised: term,
                    disk: tidemark_proto::DiskState { stamp, ..Default::default() },
                    unasked_for: Duration::ZERO,
                    answer,
                };
                witnesses.handle_verdict(now, (node, link), &verdict);
            }
        }
        if witnesses.check(&marking) {
            return assert!(step >= 3, "a report from an earlier start counted");
        }
    }
    panic!("the witnesses were never asked to report again");
}

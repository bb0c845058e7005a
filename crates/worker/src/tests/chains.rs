//! Which chains a shard lets begin.

use tidemark_dpr::{ChainNumber, TombstoneLimits};
use tidemark_proto::ONE_CHAIN_CLAIM;

use super::*;

const CHAIN: &str = "chain incr a;incr b";

/// The outcome, and whether the answer is that of a chain that is open.
fn send(rig: &mut Rig, attempt: Attempt, number: u64) -> (Outcome, bool) {
    let frame = rig.attempt(attempt, number, CHAIN);
    rig.worker.handle_event(Now::default(), Event::Received(rig.visitor, frame.into()));
    let heard = rig.heard();
    let Some(Ok(Frame::Reply(reply))) = Frames(&heard).next() else { panic!("no reply") };
    (reply.outcome, ChainNumber::in_receipt(reply.body).is_some())
}

#[test]
fn chains_that_found_the_window_full_go_before_newer_ones() {
    let mut rig = Rig::serving(1 << 20);
    rig.worker.cx.config.tuning.max_unsettled_chains = 8;
    let fill = |rig: &mut Rig, versions_waited| {
        rig.versions_waited = versions_waited;
        let begins = |_: &u32| {
            rig.session.0 += 1;
            send(rig, Attempt::First, ONE_CHAIN_CLAIM).1
        };
        (0..100).take_while(begins).count()
    };
    let commit = |rig: &mut Rig, version| {
        rig.tell(rig.coordinator, CoordinatorToNode::Highest(WorldLine(1), Version(version + 1)));
        rig.worker.tick(Now::default());
        rig.view.frontier.cut[SHARD] = Version(version);
        rig.announce();
    };
    assert_eq!(fill(&mut rig, 0), 8);
    commit(&mut rig, 1);
    assert_eq!((fill(&mut rig, 0), fill(&mut rig, 1)), (8, 0));
    commit(&mut rig, 2);
    assert_eq!((fill(&mut rig, 0), fill(&mut rig, 2)), (2, 6));
}

#[test]
fn a_chain_that_was_refused_for_memory_never_begins_later() {
    for (attempt, number) in [(Attempt::First, 1), (Attempt::Again, ONE_CHAIN_CLAIM)] {
        let mut rig = Rig::serving(1 << 20);
        rig.ask(1, "set some data");
        rig.session.0 += 1;
        rig.worker.limit_memory(Some(0));
        let refusal = send(&mut rig, attempt, number);
        assert!(matches!(refusal, (Outcome::Ran(_) | Outcome::Refused, false)), "{refusal:?}");
        rig.worker.limit_memory(None);
        assert_eq!(send(&mut rig, Attempt::First, number), refusal);
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn an_oom_with_no_receipt_is_caught() {
    tidemark_dpr::probe::observe(
        Some("chains: an OOM leaves no receipt"),
        a_chain_that_was_refused_for_memory_never_begins_later,
    );
}

#[test]
fn a_late_attempt_at_a_chain_that_was_rolled_back_begins_only_as_a_retry() {
    let mut rig = Rig::serving(1 << 20);
    assert!(send(&mut rig, Attempt::First, 1).1);
    rig.made_in = Some(WorldLine(1));
    rig.roll_back();
    assert_eq!(send(&mut rig, Attempt::First, 1), (Outcome::Doubted, false));
    assert!(send(&mut rig, Attempt::Retry, 1).1);
}

#[test]
fn a_doubted_chain_with_no_token_begins_as_a_retry_and_is_then_never_forgotten() {
    let mut rig = Rig::serving(usize::MAX);
    rig.worker.cx.config.tuning.tombstones =
        TombstoneLimits { min_life: Duration::ZERO, spare_bytes: 0 };
    let forget = |rig: &mut Rig| {
        rig.tell(rig.visitor, ClientToWorker::ChainReceived(SHARD, rig.session));
        rig.worker.requests.expire(&mut rig.worker.cx, Now::default());
    };
    assert!(send(&mut rig, Attempt::First, ONE_CHAIN_CLAIM).1);
    forget(&mut rig);
    rig.session.0 += 1;
    assert_eq!(send(&mut rig, Attempt::Again, ONE_CHAIN_CLAIM), (Outcome::Doubted, false));
    assert!(send(&mut rig, Attempt::Retry, ONE_CHAIN_CLAIM).1);
    forget(&mut rig);
    for late in [Attempt::Retry, Attempt::Again, Attempt::First] {
        assert!(!send(&mut rig, late, ONE_CHAIN_CLAIM).1);
    }
    assert_eq!(rig.worker.cx.shards.get(SHARD).unwrap().chain_counts().begun, 2);
}

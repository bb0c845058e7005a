//! When a request that is told to wait may give up its slot.

use tidemark_client_core::{Call, Failure, Mode};
use tidemark_dpr::{Attempt, ShardId};
use tidemark_proto::Outcome;

use crate::script::{Script, Sent, ran};

/// Has two attempts in flight on one link, because the same worker has been given the shard anew.
fn sent_twice(script: &mut Script) -> (Sent, Sent) {
    let (session, mode) = (script.core.new_session(), Mode::Native);
    let call = Call { shard: ShardId(1), commands: b"op", operations: 1, mode, deadline: None };
    script.core.submit(script.now, session, call, 0);
    let first = script.one_sent();
    script.place(1, |it| it.epoch.0 += 1);
    let last = script.one_sent();
    assert_eq!((last.link, last.request.attempt), (first.link, Attempt::Again));
    (first, last)
}

#[test]
fn a_first_attempt_that_must_wait_says_nothing_of_a_later_one() {
    let mut script = Script::new();
    let (first, last) = sent_twice(&mut script);
    script.answer(first, Outcome::Blocked { was_first: true });
    script.pass(20);
    let again = script.one_sent();
    assert_eq!(
        (again.request.slot, again.request.serial),
        (last.request.slot, last.request.serial)
    );
    script.answer(again, ran(1));
    assert_eq!(script.done().session.issued(), 1);
}

#[test]
fn a_later_attempt_that_must_wait_settles_them_all() {
    let mut script = Script::new();
    let (_, last) = sent_twice(&mut script);
    script.answer(last, Outcome::Blocked { was_first: false });
    assert!(matches!(script.done().result, Err(Failure::Blocked(_))));
}

//! A session's next request waits until its last is mirrored or committed.

use tidemark_client_core::Mode;
use tidemark_dpr::{Part, Seq, Session, ShardId, Version, WorldLine};
use tidemark_proto::{ClientToWorker, Link, Mirrored, Outcome, Parts};

use crate::script::Script;

/// A session whose one request ran on shard 0, in a part of version 4, and the link that it took.
fn session_in(script: &mut Script, ran: u32, mirrored: u32) -> (Session, Link) {
    script.start(0, Mode::Native, None);
    let (sent, mut body) = (script.one_sent(), b"reply".to_vec());
    Parts { ran: Part(ran), mirrored: Part(mirrored) }.append_to(&mut body);
    let link = sent.link;
    script.answer_with(sent, Outcome::Streamed(Version(4)), &body);
    let done = script.done();
    assert_eq!(&done.result.unwrap().replies[..], b"reply");
    (done.session, link)
}

fn tell_mirrored(script: &mut Script, link: Link, worldline: u32, part: u32) {
    let (through, mut frame) = (Seq { version: Version(4), part: Part(part) }, Vec::new());
    Mirrored { worldline: WorldLine(worldline), shard: ShardId(0), through }.encode(&mut frame);
    script.core.handle_received(script.now, link, &frame);
}

#[test]
fn a_session_with_an_unmarked_reply_hastens_its_commit_and_goes_on_once_its_part_is_mirrored() {
    let script = &mut Script::new();
    let (session, link) = session_in(script, 3, 1);
    script.submit(session, 1);
    tell_mirrored(script, link, 1, 2);
    assert!(script.sent().is_empty());
    assert!(
        script.messages.iter().any(|(_, it)| matches!(it, ClientToWorker::Awaited(_, Version(4))))
    );
    tell_mirrored(script, link, 1, 3);
    assert_eq!(script.one_sent().request.shard, ShardId(1));
}

#[test]
fn another_sessions_reply_or_a_commit_ends_the_wait_too() {
    let script = &mut Script::new();
    let (session, _) = session_in(script, 3, 0);
    script.submit(session, 1);
    let (later, _) = session_in(script, 5, 3);
    script.one_sent();
    script.submit(later, 2);
    assert!(script.sent().is_empty());
    script.commit([4, 4, 4]);
    assert_eq!(script.one_sent().request.shard, ShardId(2));
}

#[test]
fn what_was_mirrored_in_one_world_line_says_nothing_of_the_next() {
    let script = &mut Script::new();
    session_in(script, 9, 8);
    script.roll_back([3, 3, 3]);
    let (session, link) = session_in(script, 2, 0);
    script.submit(session, 1);
    tell_mirrored(script, link, 1, 9);
    assert!(script.sent().is_empty());
    tell_mirrored(script, link, 2, 2);
    script.one_sent();
}

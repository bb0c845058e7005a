//! How code reaches every shard.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;

/// Has both shards asked for their functions, and then a change made on shard 0, exported from there,
/// and adopted by shard 1.
fn load_on_the_fast_port(rig: &mut Rig) -> ConnectionId {
    let (id, reply) = (rig.connect_to(Port::Fast), Reply::Bulk(b"shop".into()));
    rig.send(id, "FUNCTION LOAD code; FCALL f 1 {a}");
    assert_eq!(rig.requests(), [["function"]]);
    rig.serve_all(|_| Some(&reply));
    assert_eq!((rig.ran, rig.hear(id)), (5, String::new()));
    id
}

#[test]
fn a_load_is_answered_only_once_it_is_committed_on_every_shard() {
    let mut rig = Rig::new();
    let id = load_on_the_fast_port(&mut rig);
    rig.commit();
    rig.publish();
    rig.serve();
    assert_eq!(rig.hear(id), "$4 shop :1");
}

#[test]
fn a_load_that_a_rollback_cuts_is_in_doubt_and_can_be_sent_again() {
    let mut rig = Rig::new();
    let id = load_on_the_fast_port(&mut rig);
    rig.roll_back();
    rig.publish();
    rig.serve();
    assert_eq!(rig.hear_codes(id), "-INDOUBT :1");
    rig.send(id, "FUNCTION LOAD code");
    assert_eq!(rig.requests(), [["function"]]);
}

#[test]
fn no_client_gives_shards_their_functions_itself() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Fast);
    assert_eq!(rig.say_codes(id, "FUNCTION ADOPT x; function export"), "-ERR -ERR");
    assert_eq!(rig.say_codes(id, "SCRIPT ADOPT x; SCRIPT EXPORT"), "-ERR -ERR");
}

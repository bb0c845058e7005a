//! Scripts at a worker's limits.

use super::*;

#[test]
fn a_script_that_adds_waits_for_room_on_disk_and_one_that_deletes_does_not() {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    rig.ask(1, "set k 1");
    rig.worker.cx.shards.get_mut(SHARD).unwrap().files.room_bytes = 0;
    assert_eq!(rig.ask(2, "eval redis.call('incr',KEYS[1]) 1 k"), None);
    let run = rig.request(3, "get k;eval redis.call('incr',KEYS[1]) 1 k");
    assert_eq!(rig.turn(Time(0), &[run])[0].0, Outcome::Deferred);
    assert_eq!(rig.ask(4, "eval return(redis.call('del',KEYS[1])) 1 k"), Some(Reply::Int(1)));
}

#[test]
fn only_a_peer_may_manage_code() {
    for trust in [Trust::Client, Trust::Peer] {
        let mut rig = Rig::serving(usize::MAX);
        (rig.has_token, rig.visitor) = (false, rig.worker.links().accept());
        rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, trust));
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(99), cluster: None });
        let nested = "exec \x02\x08function\x05flush";
        for (number, line) in (1..).zip(["function ADOPT x", "ping;script flush", nested]) {
            assert_eq!(rig.ask(number, line).is_some(), trust == Trust::Peer, "{line}");
        }
    }
}

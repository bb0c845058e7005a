//! Waits that have no token, on the ports where a connection is not a session.

use tidemark_gateway::Port;

use crate::rig::Rig;

const WAITS: &str = "WAITAOF 1 0 0; SESSION WAIT 100";

#[test]
fn the_fast_port_refuses_a_wait_whatever_came_before() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    assert_eq!(rig.say_codes(id, WAITS), "-ERR -ERR");
    rig.send(id, &format!("INCR {{a}}; {WAITS}"));
    rig.serve();
    assert_eq!(rig.hear_codes(id), ":1 -ERR -ERR");
    rig.commit();
    rig.publish();
    assert_eq!(rig.say_codes(id, "WAITAOF 0 0 0; SESSION WAIT 0"), "-ERR -ERR");
    assert!(rig.say(id, "WAITAOF 1 0 0").contains("send it to the durable port"));
}

#[test]
fn on_the_durable_port_a_wait_is_answered_behind_the_commit_of_its_writes() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Durable);
    assert_eq!(rig.say(id, WAITS), "*2 :1 :0 :1");
    rig.send(id, &format!("INCR {{a}}; {WAITS}"));
    rig.serve();
    rig.pass_ms(200);
    rig.roll_back();
    rig.publish();
    assert_eq!((rig.hear(id), rig.requests()), (String::new(), vec![vec!["incr"]]));
    rig.serve();
    rig.commit();
    rig.publish();
    assert_eq!(rig.hear(id), ":1 *2 :1 :0 :1");
}

#[test]
fn a_wait_is_refused_for_good_once_its_connection_has_carried_a_tokens_write() {
    for write in ["INCR {a}", "BLPOP {a} 0", "TRANSACTION 2 INCR {a}"] {
        let mut rig = Rig::new();
        let id = rig.connect_stock(Port::Durable);
        let token = rig.new_token(id);
        let token = rig.run(id, &token, "GET {a}");
        assert_eq!(rig.say(id, "SESSION WAIT 0"), ":1");
        rig.send(id, &format!("SESSION DO {token} {write}; {WAITS}"));
        rig.serve();
        assert!(rig.hear_codes(id).ends_with("-ERR -ERR"), "{write}");
        rig.commit();
        rig.publish();
        assert_eq!(rig.say_codes(id, WAITS), "-ERR -ERR", "{write}");
    }
}

#[test]
fn a_wait_with_a_wrong_argument_is_refused() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Durable);
    for wait in ["WAITAOF 2 0 0", "WAITAOF 1 x 0", "WAITAOF 1 0 -1", "WAITAOF 1", "SESSION WAIT x"]
    {
        assert_eq!(rig.say_codes(id, wait), "-ERR", "{wait}");
    }
}

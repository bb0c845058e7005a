//! Many tokens on one connection.

use tidemark_command::Reply;
use tidemark_dpr::Version;
use tidemark_gateway::Port;
use tidemark_proto::Outcome;

use crate::rig::{OP_TIMEOUT_MS, Rig};

/// What was heard, without the tokens and their framing.
fn values(heard: String) -> String {
    let is_value = |word: &&str| word.starts_with([':', '+']) || *word == "-INDOUBT";
    heard.split(' ').filter(|word| word.len() < 20).filter(is_value).collect::<Vec<_>>().join(" ")
}

#[test]
fn different_sessions_run_at_once_on_every_port_and_are_answered_in_order() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        let [ann, bob, cat] = [(); 3].map(|()| rig.new_token(id));
        rig.send(id, &format!("SESSION DO {ann} INCR {{a}}; PING; SESSION DO {bob} DECR {{a}}"));
        rig.send(id, &format!("SESSION WAIT 0 {cat}"));
        assert_eq!(rig.requests(), [["incr"], ["decr"]]);
        rig.skip_request();
        rig.respond(Outcome::Ran(Version(1)), &Reply::Int(2));
        assert_eq!(rig.hear(id), "");
        rig.serve();
        assert_eq!(values(rig.hear(id)), ":1 +PONG :2 :0");
    }
}

#[test]
fn one_sessions_commands_take_turns() {
    let mut rig = Rig::new();
    let id = rig.connect();
    let ann = rig.new_token(id);
    rig.send(id, &format!("SESSION DO {ann} INCR {{a}}; MULTI; GET {{b}}; SESSION DO {ann} EXEC"));
    assert_eq!(rig.requests(), [["incr"]]);
    rig.serve();
    assert_eq!(rig.requests(), [["exec"]]);
}

#[test]
fn a_token_command_and_one_without_never_overtake_each_other() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        let ann = rig.new_token(id);
        rig.send(id, &format!("INCR {{a}}; SESSION DO {ann} GET {{a}}; DECR {{b}}"));
        for request in ["incr", "get", "decr"] {
            assert_eq!(rig.requests(), [[request]]);
            rig.serve();
            rig.commit();
            rig.publish();
        }
        assert_eq!(values(rig.hear(id)), ":1 :1 :1");
    }
}

#[test]
fn many_sessions_on_a_dead_shard_share_one_timeout() {
    let mut rig = Rig::new();
    let id = rig.connect();
    let commands = [(); 100].map(|()| format!("SESSION DO {} INCR {{a}}", rig.new_token(id)));
    rig.send(id, &commands.join(";"));
    rig.pass_ms(OP_TIMEOUT_MS);
    assert_eq!(rig.hear_codes(id), ["-INDOUBT"; 100].join(" "));
}

//! A chain's forms, its answer and its deadline, at a gateway.

use tidemark_gateway::Port;

use crate::rig::{OP_TIMEOUT_MS, Rig};

const CHAIN: &str = "CHAIN 2 INCR {a}";

#[test]
fn pipelined_chains_do_not_time_out_for_having_waited_for_each_other() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let (id, mut heard) = (rig.connect_stock(port), String::new());
        rig.send(id, &[CHAIN; 7].join("; "));
        for answered in 0..7 {
            rig.serve();
            // More than the quarter of the timeout that a late command gets.
            for _ in 0..5 {
                rig.keep_alive();
                rig.pass_ms(OP_TIMEOUT_MS / 10);
            }
            heard += &rig.hear(id);
            assert_eq!(heard.matches(":1").count(), answered, "{heard}");
            rig.commit();
            rig.publish();
        }
        assert_eq!(rig.hear(id), ":1");
    }
}

#[test]
fn a_chain_that_has_begun_is_never_called_not_run() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        rig.send(id, CHAIN);
        rig.serve();
        rig.roll_back();
        rig.stop_serving();
        rig.pass_ms(2 * OP_TIMEOUT_MS);
        assert_eq!(rig.hear_codes(id), "-INDOUBT");
    }
}

#[test]
fn forms_that_a_client_can_part_need_a_begun_session() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        let heard = rig.say(id, "MULTI CHAIN");
        assert!(heard.starts_with("-ERR ") && heard.contains("CHAIN 3 DEBIT"), "{heard}");
        assert_eq!(rig.say_codes(id, "DEBIT a 1; INCR b; EXEC"), "-ERR -ERR -EXECABORT");
        let token = rig.new_token(id);
        for verb in ["DO", "RETRY"] {
            let heard = rig.say(id, &format!("MULTI; INCR a; SESSION {verb} {token} EXEC"));
            assert!(heard.starts_with("+OK +QUEUED -ERR ") && heard.contains("TRANSACTION"));
        }
        assert!(rig.requests().is_empty());
        rig.send(id, CHAIN);
        assert_eq!(rig.requests(), [["chain"]]);
    }
    let mut rig = Rig::new();
    let id = rig.connect();
    assert_eq!(rig.say(id, "MULTI CHAIN; INCR {a}; EXEC"), "+OK +QUEUED");
    assert_eq!(rig.requests(), [["chain"]]);
}

#[test]
fn a_malformed_chain_runs_nothing_and_leaves_the_connection_as_it_was() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        for words in [
            "",
            "0",
            "-2 INCR a",
            "INCR a",
            "3 INCR a",
            "2 INCR a 2",
            "2 INCR a 99999999999999999999 INCR b",
            "4 CHAIN 2 INCR a",
            "2 INCR a 1 EXEC",
        ] {
            assert_eq!(rig.say_codes(id, &format!("CHAIN {words}")), "-ERR", "{words}");
        }
        assert_eq!(rig.say_codes(id, &format!("MULTI; {CHAIN}; EXEC")), "+OK -ERR -EXECABORT");
        assert_eq!(rig.say_codes(id, &format!("SELECT 16; {CHAIN}; SELECT 0")), "-ERR -ERR +OK");
        assert!(rig.requests().is_empty());
        rig.send(id, CHAIN);
        assert_eq!(rig.requests(), [["chain"]]);
    }
}

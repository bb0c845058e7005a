//! A chain's answer and its deadline, at a gateway.

use tidemark_gateway::Port;

use crate::rig::{OP_TIMEOUT_MS, Rig};

const CHAIN: &str = "MULTI CHAIN; INCR {a}; EXEC";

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
        assert_eq!(rig.hear_codes(id), "+OK +QUEUED -INDOUBT");
    }
}

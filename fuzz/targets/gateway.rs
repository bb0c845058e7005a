//! Any bytes, in any pieces, to any port of a gateway: it answers in well-formed RESP and harms nobody else.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::{Cluster, assert_resp};
use tidemark_gateway::Port;

/// Stands for a good token, which the fuzzer could never guess.
const TOKEN: u8 = 0xff;

fuzz_target!(|input: &[u8]| {
    let Some((&piece, input)) = input.split_first() else { return };
    let mut cluster = Cluster::serving();
    let port = Port::ALL[usize::from(piece) % Port::ALL.len()];
    let (helper, id) = (cluster.connect(), cluster.connect_to(port));
    if port != Port::Session && piece >= 128 {
        cluster.gateway.speak_cluster(id, ([127, 0, 0, 1], 7006).into());
    }
    let reply = cluster.say(helper, b"SESSION NEW\r\n");
    let token = reply.split(|&byte| byte == b'\n').nth(1).unwrap().trim_ascii();
    let input = input.split(|&byte| byte == TOKEN).collect::<Vec<_>>().join(token);
    let mut heard = Vec::new();
    for piece in input.chunks(usize::from(piece) + 1) {
        heard.extend(cluster.say(id, piece));
    }
    cluster.assert_healthy();
    heard.extend(cluster.say(id, b""));
    assert_resp(&heard);
    cluster.gateway.handle_reset(id);
    cluster.settle();
});

//! Any bytes to a gateway from a caller with no password: it changes nothing, the replies that it
//! leaves unread are bounded, and it is let go in time.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::{Cluster, assert_resp};
use tidemark_gateway::Port;
use tidemark_proto::seeds_ticket;

const PASSWORD: &str = "no fuzzer will guess this";
/// Stands for the ticket of a native client, which anyone at a gateway's address may have been sent.
const TICKET: u8 = 0xff;
const MAX_UNREAD_BYTES: usize = 64 << 10;

fuzz_target!(|input: &[u8]| {
    let [piece, rounds, input @ ..] = input else { return };
    let mut cluster = Cluster::with_password(Some(PASSWORD));
    let id = cluster.connect_to(Port::ALL[usize::from(*piece) % Port::ALL.len()]);
    let ticket = seeds_ticket(PASSWORD).to_hex();
    let input = input.split(|&byte| byte == TICKET).collect::<Vec<_>>().join(ticket.as_bytes());
    for piece in input.repeat(usize::from(*rounds) + 1).chunks(64 * usize::from(*piece) + 1) {
        if cluster.gateway.wants_input(id) {
            cluster.gateway.handle_input(id, piece);
            cluster.settle();
        }
        assert!(cluster.gateway.unsent(id).len() <= MAX_UNREAD_BYTES);
    }
    assert_resp(cluster.gateway.unsent(id));
    assert!(cluster.gateway.is_stranger(id) || cluster.gateway.is_finished(id));

    let known = cluster.connect();
    let heard = cluster.converse(known, format!("AUTH \"{PASSWORD}\"\r\nDBSIZE\r\n").as_bytes());
    assert_eq!(heard, b"+OK\r\n:0\r\n");
    cluster.wait_ms(30_500);
    assert!(cluster.gateway.is_finished(id));
});

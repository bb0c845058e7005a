//! Slow, flooding and hostile clients.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tidemark_command::Reply;
use tidemark_dpr::Version;
use tidemark_gateway::{ConnectionId, Port};
use tidemark_proto::Outcome;

use crate::assert_starts;
use crate::rig::{OP_TIMEOUT_MS, Rig};

/// Sends `bytes` again and again, reading nothing, until the gateway stops listening.
fn flood(rig: &mut Rig, id: ConnectionId, bytes: &[u8]) -> usize {
    let mut sent = 0;
    while rig.gateway.wants_input(id) {
        rig.gateway.handle_input(id, bytes);
        rig.settle();
        sent += bytes.len();
        assert!(sent < 100 << 20, "the gateway takes input without bound");
    }
    sent
}

#[test]
fn a_client_that_reads_nothing_is_held_back_until_it_does() {
    let mut rig = Rig::new();
    let id = rig.connect();
    let echo = format!("ECHO {}\n", "x".repeat(30_000));
    let commands = flood(&mut rig, id, echo.as_bytes()) / echo.len();
    assert!(rig.gateway.unsent(id).len() < 17 << 20);
    let heard = std::iter::repeat_with(|| rig.hear(id)).take_while(|heard| !heard.is_empty());
    assert_eq!(heard.map(|heard| heard.matches('$').count()).sum::<usize>(), commands);
    assert!(rig.gateway.wants_input(id));
}

#[test]
fn reading_stays_only_a_little_ahead_of_a_slow_shard() {
    let mut rig = Rig::new();
    let id = rig.connect();
    assert!(flood(&mut rig, id, &b"INCR {a}\n".repeat(100)) < 100 << 10);
}

#[test]
fn a_flood_of_cheap_commands_takes_turns_with_others() {
    let mut rig = Rig::new();
    let (greedy, modest) = (rig.connect(), rig.connect());
    rig.gateway.handle_input(greedy, &b"PING\n".repeat(10_000));
    rig.gateway.handle_input(modest, b"PING\n");
    rig.turn();
    assert_eq!(rig.gateway.unsent(modest), b"+PONG\r\n");
    assert!(rig.gateway.unsent(greedy).len() < 100 * b"+PONG\r\n".len());
}

#[test]
fn when_all_clients_together_hold_too_much_input_the_greediest_have_it_refused() {
    let mut rig = Rig::new();
    let modest = rig.connect();
    rig.gateway.handle_input(modest, b"PI");
    let unfinished = [&b"*2\r\n$4\r\nECHO\r\n$60000000\r\n"[..], &vec![0; 30 << 20]].concat();
    let greedy: Vec<_> = (0..12).map(|_| rig.connect()).collect();
    for &id in &greedy {
        rig.gateway.handle_input(id, &unfinished);
        rig.settle();
    }
    let refused: Vec<_> = greedy.iter().filter(|&&id| rig.hear_codes(id) == "-TRYAGAIN").collect();
    assert_eq!(refused.len(), 4);
    rig.gateway.handle_input(*refused[0], &vec![0; 60_000_000 - (30 << 20)]);
    assert_eq!(rig.say(*refused[0], "\r;PING"), "+PONG");
    assert_eq!(rig.say(modest, "NG"), "+PONG");
}

#[test]
fn a_slow_shard_gets_no_connection_dropped_however_deep_the_pipelines() {
    let value = "x".repeat(60_000);
    for has_tokens in [false, true] {
        let mut rig = Rig::new();
        rig.shows_refused = true;
        let ids = [(); 60].map(|()| rig.connect_to(Port::Durable));
        let tokens = [(); 128].map(|()| format!("SESSION DO {} ", rig.new_token(ids[0])));
        for prefix in &tokens {
            let command = format!("{}SET {{a}} {value}", if has_tokens { prefix } else { "" });
            for id in ids {
                if rig.gateway.wants_input(id) {
                    rig.send(id, &command);
                }
            }
        }
        assert!(ids.iter().all(|&id| !rig.gateway.wants_input(id) && !rig.gateway.is_finished(id)));
        rig.pass_ms(OP_TIMEOUT_MS);
        ids.into_iter().for_each(|id| assert_starts(rig.hear_codes(id), "-INDOUBT"));
    }
}

#[test]
fn replies_that_turn_out_large_get_no_connection_dropped() {
    let large = Reply::Bulk(vec![b'x'; 1 << 20]);
    for has_tokens in [false, true] {
        let mut rig = Rig::new();
        let id = rig.connect_to(Port::Fast);
        let command = |n: usize| {
            let prefix = format!("SESSION DO {} ", rig.new_token(id));
            format!("{}GET {}", if has_tokens { &prefix } else { "" }, ["{a}", "{b}"][n % 2])
        };
        let pipeline = (0..300).map(command).collect::<Vec<_>>().join(";");
        // Small replies first, so that the gateway asks for many at once.
        for reply in [&Reply::Nil, &Reply::Nil, &large] {
            rig.send(id, &pipeline);
            let mut answered = 0;
            while answered < 300 {
                while !rig.requests().is_empty() {
                    rig.respond(Outcome::Ran(Version(1)), reply);
                }
                assert!(!rig.gateway.is_finished(id));
                let heard = rig.hear(id);
                answered += heard.matches("$-1").count() + heard.matches("$1048576 ").count();
                rig.settle();
            }
            assert_eq!((answered, rig.hear(id)), (300, String::new()));
        }
    }
}

#[test]
fn a_command_that_is_too_large_is_refused_and_passed_over_in_little_memory() {
    let mut rig = Rig::new();
    let id = rig.connect();
    let mib = vec![b'x'; 1 << 20];
    rig.gateway.handle_input(id, b"GET {a}\r\n*4\r\n$3\r\nSET\r\n$3\r\n{a}\r\n$314572800\r\n");
    rig.settle();
    rig.serve();
    assert_eq!(rig.hear_codes(id), ":1 -ERR");
    for _ in 0..300 {
        assert!(rig.gateway.wants_input(id));
        rig.gateway.handle_input(id, &mib);
        rig.settle();
    }
    assert_eq!(rig.say_codes(id, "\r;$2\r;NX\r;MULTI;*1048577\r;$4\r;PING\r"), "+OK -ERR");
    rig.gateway.handle_input(id, &b"$4\r\nPING\r\n".repeat(1_048_576));
    assert_eq!(rig.say_codes(id, "EXEC; PING"), "-EXECABORT +PONG");
    assert!(rig.requests().is_empty());
}

#[test]
fn large_commands_wait_while_much_is_in_flight_even_for_clients_that_have_gone() {
    let mut rig = Rig::new();
    let set =
        format!("*3\r\n$3\r\nSET\r\n$3\r\n{{a}}\r\n$50000000\r\n{}\r\n", "x".repeat(50_000_000));
    for _ in 0..3 {
        let id = rig.connect();
        rig.gateway.handle_input(id, set.as_bytes());
        rig.settle();
        rig.gateway.handle_reset(id);
    }
    let (large, modest) = (rig.connect(), rig.connect());
    let (start, rest) = set.as_bytes().split_at(1 << 20);
    rig.gateway.handle_input(large, start);
    assert_eq!(rig.say(modest, "PING"), "+PONG");
    assert!(!rig.gateway.wants_input(large));
    rig.serve();
    rig.pass_ms(5);
    assert!(rig.gateway.wants_input(large));
    rig.gateway.handle_input(large, rest);
    (0..3).for_each(|_| rig.serve());
    assert_eq!(rig.hear(large), ":1");
}

#[test]
fn a_cluster_wide_command_is_refused_if_its_copies_would_be_large() {
    let mut rig = Rig::new();
    let id = rig.connect_to(Port::Fast);
    let keys = format!("*2\r;$4\r;KEYS\r;$9000000\r;{}\r", "x".repeat(9_000_000));
    assert_starts(rig.say(id, &keys), "-ERR a cluster-wide command may have at most");
    assert!(rig.requests().is_empty());
}

#[test]
fn a_stranger_gets_little_room_and_little_time() {
    let mut rig = Rig::without_view(Some("sesame"));
    let [long, flooding, idle, known] = [(); 4].map(|()| rig.connect_stock(Port::Session));
    assert_starts(rig.say(long, "*2\r;$4\r;AUTH\r;$100000\r"), "-ERR Protocol error");
    assert!(rig.gateway.is_finished(long));
    assert!(flood(&mut rig, flooding, &b"PING\n".repeat(100)) < 100 << 10);
    assert_eq!(rig.say(known, "AUTH sesame"), "+OK");
    rig.pass_ms(30_000);
    assert_eq!([flooding, idle, known].map(|id| rig.gateway.is_finished(id)), [true, true, false]);
}

#[test]
fn strangers_that_read_nothing_take_no_room_from_a_client_with_the_password() {
    let mut rig = Rig::without_view(Some("sesame"));
    rig.publish();
    let (known, junk) = (rig.connect_stock(Port::Session), b"x      \n".repeat(4096));
    assert_eq!(rig.say(known, "AUTH sesame"), "+OK");
    for _ in 0..5000 {
        let stranger = rig.connect_stock(Port::Session);
        while rig.gateway.wants_input(stranger) {
            rig.gateway.handle_input(stranger, &junk);
            (0..8).for_each(|_| rig.turn());
        }
    }
    let value = "x".repeat(8 << 20);
    let echo = format!("*2\r\n$4\r\nECHO\r\n${}\r\n{value}\r\n", value.len());
    rig.gateway.handle_input(known, echo.as_bytes());
    rig.turn();
    assert!(rig.hear(known).contains(&value), "it was dropped or refused");
}

#[test]
fn a_request_from_a_web_page_runs_nothing() {
    let mut rig = Rig::new();
    let id = rig.connect();
    assert_eq!(rig.say(id, "POST / HTTP/1.1; Host: localhost;; FLUSHALL"), "");
    assert!(rig.gateway.is_finished(id) && rig.requests().is_empty());
}

const WORDS: &str = "SESSION DO RETRY INFO WAIT ACK NEW token MULTI EXEC DISCARD RESET HELLO AUTH \
                     CLIENT COMMAND CONFIG GET INCR MGET SCAN KEYS FLUSHALL PING {a} {b} 0 2 3 -1 \
                     MSET DEL WAITAOF";

proptest! {
    #[test]
    fn no_order_of_words_and_faults_panics_or_wedges_a_connection(
        script in vec((vec(select(WORDS.split(' ').collect::<Vec<_>>()), 0..5), 0..12u8), 0..60),
        port in select(&Port::ALL[..]),
    ) {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        let token = rig.new_token(id);
        for (words, event) in script {
            let lead = ["", "", "SESSION ", "SESSION DO token "][usize::from(event % 4)];
            rig.say(id, &(lead.to_owned() + &words.join(" ")).replace("token", &token));
            match event {
                0 => rig.roll_back(),
                1 => rig.commit(),
                2 | 3 => rig.confirm(),
                _ if !rig.requests().is_empty() => rig.serve(),
                _ => rig.pass_ms(1),
            }
        }
        rig.gateway.handle_end(id);
        for _ in 0..200 {
            rig.pass_ms(OP_TIMEOUT_MS);
            rig.hear(id);
        }
        prop_assert!(rig.gateway.is_finished(id));
    }
}

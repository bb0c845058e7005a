//! Any debits and steps as a chain, in either form. It is answered, in well-formed RESP. If its reply is an error,
//! every debit has been paid back, and otherwise each was taken once.

#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_command::SPECS;
use tidemark_fuzz::{Cluster, assert_resp, request};
use tidemark_gateway::Port;

/// They are on both shards, and no step names them.
const PURSES: [&str; 3] = ["purse{a}", "purse{b}", "purse{c}"];
const OPENING: i64 = 100;

#[derive(Arbitrary, Debug)]
struct Input<'a> {
    is_durable: bool,
    has_token: bool,
    has_name: bool,
    /// What to add to the first command's count of words.
    error_in_count: Option<i8>,
    debits: Vec<(u8, i8)>,
    steps: Vec<(u16, &'a [u8])>,
}

fuzz_target!(|input: Input| {
    let word = |text: &dyn ToString| text.to_string().into_bytes();
    let debit = |&(purse, amount): &(u8, i8)| {
        vec![word(&"DEBIT"), word(&PURSES[usize::from(purse) % 3]), word(&amount)]
    };
    let step = |&(name, words): &(u16, &[u8])| {
        let name = word(&SPECS[usize::from(name) % SPECS.len()].name);
        [name].into_iter().chain(words.split(|&byte| byte == b' ').skip(1).map(Vec::from)).collect()
    };
    let commands: Vec<Vec<Vec<u8>>> =
        input.debits.iter().map(debit).chain(input.steps.iter().map(step)).collect();
    // These end or escape the `MULTI`, or reach the purses.
    let is_apart = |word: &Vec<u8>| {
        ["exec", "discard", "flushall", "flushdb"].iter().any(|it| word == it.as_bytes())
            || word.starts_with(b"purse")
    };
    if commands[input.debits.len()..].iter().flatten().any(is_apart) {
        return;
    }

    let mut cluster = Cluster::serving();
    let helper = cluster.connect();
    for purse in PURSES {
        cluster.say(helper, format!("SET {purse} {OPENING}\r\n").as_bytes());
    }
    let id = cluster.connect_to(if input.is_durable { Port::Durable } else { Port::Fast });
    let mut words = vec![word(&"CHAIN")];
    if input.has_name {
        words.extend([word(&"ONCE"), word(&"purse:order"), word(&600)]);
    }
    if input.has_token {
        let reply = cluster.say(helper, b"SESSION NEW\r\n");
        let token = reply.split(|&byte| byte == b'\n').nth(1).unwrap().trim_ascii();
        words.splice(..0, [word(&"SESSION"), word(&"DO"), token.to_vec()]);
    }
    for (at, command) in commands.into_iter().enumerate() {
        let error = input.error_in_count.filter(|_| at == 0).unwrap_or(0);
        words.push(word(&(command.len() as i64 + i64::from(error))));
        words.extend(command);
    }
    let heard = cluster.converse(id, &request(&words));
    assert_resp(&heard);
    assert!(!heard.is_empty(), "the chain has no reply");
    cluster.assert_healthy();
    if input.error_in_count.is_some_and(|error| error != 0) {
        return;
    }

    if input.has_name && !input.has_token {
        assert_eq!(cluster.converse(id, &request(&words)), heard, "a repeat got another reply");
    }

    // A token's own error comes after the next token.
    let line = if input.has_token && heard[0] == b'*' { 3 } else { 0 };
    let has_run = heard.split(|&byte| byte == b'\n').nth(line).unwrap()[0] == b'*';
    for (at, purse) in PURSES.iter().enumerate() {
        let own = input.debits.iter().filter(|debit| has_run && usize::from(debit.0) % 3 == at);
        let left = OPENING - own.map(|debit| i64::from(debit.1)).sum::<i64>();
        let balance = cluster.converse(helper, format!("INCRBY {purse} 0\r\n").as_bytes());
        assert_eq!(balance, format!(":{left}\r\n").as_bytes(), "after {}", heard.escape_ascii());
    }
});

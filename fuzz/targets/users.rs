//! Any file of users, and any edit of it: what is written can be read, and a second edit with no rules changes nothing.
//! And any commands from a user who may use only keys that begin with `a`: they neither change another key nor show it.

#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_command::SPECS;
use tidemark_fuzz::{Cluster, assert_resp, request};
use tidemark_gateway::{Edit, Port, UserFile};

const USERS: &str = "user game on >secret ~a* &* +@all -@admin -flushall -flushdb";
const VALUE: &str = "no fuzzer will guess this";
const SCRIPT: &[u8] = b"return redis.pcall(unpack(ARGV))";

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    File { text: &'a str, name: &'a str, rules: &'a str },
    Commands(Vec<(Wrapping, u16, &'a [u8])>),
}

#[derive(Arbitrary, Debug)]
enum Wrapping {
    None,
    Script,
    Transaction,
    Chain,
}

fn edit(text: &str, name: &str, rules: &str) {
    let set = |rules| Edit::Set { name: name.to_owned(), rules };
    let Ok((edited, _)) = set(rules.split(' ').map(Into::into).collect()).apply(text) else {
        return;
    };
    assert_eq!(set(Vec::new()).apply(&edited), Ok((edited.clone(), 0)));
    assert!(edited.lines().count() <= text.lines().count() + 1, "{edited}");
    let (rest, deleted) = Edit::Delete { names: vec![name.to_owned()] }.apply(&edited).unwrap();
    assert!(deleted == 1 && UserFile::parse(&rest).is_ok());
}

fn trespass(commands: &[(Wrapping, u16, &[u8])]) {
    let mut cluster = Cluster::serving();
    cluster.shared.users.load(UserFile::parse(USERS).unwrap(), [("game".into(), 1)].into());
    // In a numbered database, no slot keeps a command from a key.
    let (owner, id) = (cluster.connect(), cluster.connect_to(Port::Fast));
    cluster.say(owner, format!("SELECT 1\r\nSET b '{VALUE}'\r\nRPUSH c '{VALUE}'\r\n").as_bytes());
    let look = b"GET b\r\nPTTL b\r\nLRANGE c 0 -1\r\nPTTL c\r\nEXISTS 0 1 2\r\n";
    let before = cluster.say(owner, look);
    assert_eq!(
        cluster.say(id, b"AUTH game secret\r\nSELECT 1\r\nRPUSH a 1\r\n"),
        b"+OK\r\n+OK\r\n:1\r\n"
    );
    let mut heard = Vec::new();
    for (wrapping, name, words) in commands {
        let mut command = vec![SPECS[usize::from(*name) % SPECS.len()].name.as_bytes()];
        command.extend(words.split(|&byte| byte == b' ').skip(1));
        let bytes = match wrapping {
            Wrapping::None => request(&command),
            Wrapping::Script => request(&[&[b"eval", SCRIPT, b"1", b"a"], &command[..]].concat()),
            Wrapping::Transaction => [b"MULTI\r\n", &request(&command)[..], b"EXEC\r\n"].concat(),
            Wrapping::Chain => {
                let count = command.len().to_string();
                request(&[&[b"chain", count.as_bytes()], &command[..]].concat())
            }
        };
        heard.extend(cluster.say(id, &bytes));
    }
    heard.extend(cluster.converse(id, b""));
    assert_resp(&heard);
    assert!(
        !heard.windows(VALUE.len()).any(|it| it == VALUE.as_bytes()),
        "{}",
        heard.escape_ascii()
    );
    assert_eq!(cluster.converse(owner, look), before);
}

fuzz_target!(|input: Input| match input {
    Input::File { text, name, rules } => edit(text, name, rules),
    Input::Commands(commands) => trespass(&commands),
});

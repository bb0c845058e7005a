//! Commands, replies and effects as bytes.

use proptest::prelude::{any, proptest};
use tidemark_command::reply::Reader;
use tidemark_command::{Command, CommandError, CrossSlot, Reply, Route, format_double, slot_of};

use super::{Shard, bulk, encode, load, words};
use crate::Store;
use crate::data::MAX_STRING_BYTES;

fn route(encoded: &[u8]) -> Result<Route, CrossSlot> {
    Command::parse(encoded).unwrap().0.route()
}

fn exec(lines: &[&str]) -> Vec<u8> {
    encode(&[vec![b"EXEC".to_vec()], lines.iter().map(|line| words(line)).collect()].concat())
}

#[test]
fn every_name_is_found_in_any_case_and_a_near_miss_is_not() {
    for spec in tidemark_command::SPECS {
        let mut args = vec![String::new(); spec.arity.unsigned_abs() as usize];
        args[0] = spec.name.to_uppercase();
        assert_eq!(Command::parse(&encode(&args)).unwrap().0.spec().name, spec.name);
        args[0].insert(1, '_');
        assert!(matches!(Command::parse(&encode(&args)), Err(CommandError::Unknown { .. })));
    }
}

#[test]
fn a_command_goes_to_the_one_slot_of_all_its_keys() {
    let here = Ok(Route::Slot(slot_of(b"a")));
    assert_eq!(route(&words("mset {a}1 b {a}2 c")), here);
    assert_eq!(route(&words("smove a {a}2 b")), here);
    assert_eq!(route(&words("zunionstore a 2 {a}1 {a}2 weights 1 2")), here);
    assert_eq!(route(&exec(&["ping", "get a", "del {a}1"])), here);
    assert_eq!(route(&words("dbsize")), Ok(Route::EveryShard));
    assert_eq!(route(&exec(&[])), Ok(Route::Anywhere));
    for line in ["del a b", "rename a b", "zunionstore b 1 a", "zunion +2 a b"] {
        assert_eq!(route(&words(line)), Err(CrossSlot), "{line}");
    }
    assert_eq!(route(&exec(&["get a", "get b"])), Err(CrossSlot));
    assert_eq!(route(&exec(&["get a", "flushall"])), Err(CrossSlot));
}

#[test]
fn a_transaction_is_checked_whole_and_writes_only_if_a_part_does() {
    let parse = |lines| Command::parse(&exec(lines)).map(|(c, _)| (c.is_write(), c.may_grow()));
    assert_eq!(parse(&["get a"]), Ok((false, false)));
    assert_eq!(parse(&["get a", "del a"]), Ok((true, false)));
    assert_eq!(parse(&["incr a", "get a"]), Ok((true, true)));
    assert_eq!(parse(&["incr a", "get"]), Err(CommandError::Arity("get")));
    assert_eq!(parse(&["exec"]), Err(CommandError::Nested));
}

#[test]
fn a_reply_comes_back_as_it_went_and_no_part_of_it_passes_for_the_whole() {
    let reply = Reply::Array(vec![
        Reply::Map(vec![(bulk("a"), Reply::Nil), (Reply::Status("OK".into()), Reply::NilArray)]),
        Reply::Pairs(vec![(Reply::Double(-3.0), Reply::Double(0.1))]),
        Reply::Set(vec![Reply::Int(i64::MIN), Reply::Error("ERR no".into())]),
    ]);
    let mut bytes = Vec::new();
    reply.encode(&mut bytes);
    assert_eq!(Reply::decode(&bytes), Ok((reply, &[][..])));
    assert_eq!(Reader::new(&bytes).skip_value(), Ok(&bytes[..]));
    assert!((0..bytes.len()).all(|len| Reader::new(&bytes[..len]).skip_value().is_err()));
}

#[test]
fn doubles_print_as_in_valkey() {
    let texts = "3 -0 0.1 61.3 -inf 100000000000000000 5e+18 123456789012345690000000 0.00005 \
                 1e-7 1.234e-5 1.2345671234567e+6 0.0012345678";
    for text in texts.split(' ') {
        let x = text.parse().unwrap();
        let mut out = Vec::new();
        format_double(&mut out, x);
        assert_eq!(out, text.as_bytes());
    }
}

#[test]
fn the_format_of_redo_does_not_change() {
    let mut shard = Shard::new(0);
    for line in
        ["set k 300 pxat 9", "append k x", "hset h f v", "zadd z 2 m", "rpush l e", "lpop l"]
    {
        shard.say(line);
    }
    let redo = b"\x02\x01k\xf9\x2c\x01\x09\x85\x04\x03\x01x\x0c\x01h\x01f\x81v\
        \x10\x01z\x01m\x04\x13\x01l\x00\x01e\x94\x00\x86";
    assert_eq!(shard.changes.seal().0, redo);
    assert!(Store::new(0).apply(&redo[..4]).is_err());
    for line in ["rpush l a c", "linsert l after a b", "lrem l 1 b", "rename l m"] {
        shard.say(line);
    }
    let redo = b"\x13\x01l\x00\x01a\x93\x02\x01c\xa2\x00\x01\x01b\xa3\x00\x01\xa1\x01m";
    assert_eq!(shard.changes.seal().0, redo);
}

#[test]
fn a_name_that_is_a_number_comes_back_as_it_went() {
    let names = (0..300).chain(9_900..10_100).chain([65_536, -1]).map(|n| n.to_string());
    let mut shard = Shard::new(0);
    for name in names.chain(["007", "-0", "1x"].map(String::from)) {
        shard.say(&format!("hset h first 1 {name} v last 2"));
        assert_eq!(shard.say(&format!("hget h {name}")), bulk("v"));
        assert_eq!(shard.say("hkeys h"), Reply::Array(["first", &name, "last"].map(bulk).into()));
        shard.say("del h");
    }
}

#[test]
fn the_longest_string_can_be_loaded_and_undone_as_an_element_of_a_list() {
    let mut shard = Shard::new(0);
    shard.say(&format!("SETRANGE {{a}}:1 {} x", MAX_STRING_BYTES - 1));
    shard.say("RPUSH {a} 1");
    assert_eq!(shard.say("SORT {a} GET {a}:* STORE {a}:list"), Reply::Int(1));
    let digest = shard.store.digest();
    assert_eq!(load(1, &[&shard.changes.seal().0]).digest(), digest);

    shard.say("LSET {a}:list 0 short");
    shard.store.undo(shard.changes.seal().1);
    assert_eq!(shard.store.digest(), digest);
}

#[test]
fn a_hash_from_before_names_could_be_numbers_still_loads() {
    let mut shard = Shard::new(0);
    shard.store.apply(b"\x03\x01h\x04\x01\x017\x05\x00").unwrap();
    assert_eq!(shard.say("hincrby h 7 1"), Reply::Int(6));
    assert_eq!(shard.say("hgetall h"), Reply::Map(vec![(bulk("7"), bulk("6"))]));
}

proptest! {
    #[test]
    fn no_bytes_make_a_decoder_panic(noise in any::<Vec<u8>>(), at in 0..40usize, byte in any::<u8>()) {
        let small: Vec<_> = noise.iter().map(|byte| byte % 24).collect();
        let mut spoilt = exec(&["zunion 2 a a", "set a 1", "getrange a 0 -1"]);
        spoilt[at] = byte;
        for bytes in [noise, small, spoilt] {
            _ = Command::parse(&bytes).map(|(command, _)| command.route());
            _ = (Reply::decode(&bytes), Reader::new(&bytes).skip_value());
            _ = (Shard::new(0).execute(&bytes), Store::new(0).apply(&bytes));
        }
    }
}

proptest::proptest! {
    #[test]
    fn a_score_is_printed_with_the_fewest_digits_that_read_back(
        digits in -99_999i32..99_999,
        exponent in -25..25,
        any in proptest::num::f64::NORMAL,
    ) {
        for x in [f64::from(digits) * 10f64.powi(exponent), any] {
            let mut out = Vec::new();
            format_double(&mut out, x);
            let text = String::from_utf8(out).unwrap();
            assert_eq!(text.parse(), Ok(x));
            let digits = text.split('e').next().unwrap().replace(['.', '-'], "");
            if let Some(decimals) = digits.trim_matches('0').len().checked_sub(2)
                && x.fract() != 0.0
            {
                assert_ne!(format!("{x:.decimals$e}").parse(), Ok(x), "{text}");
            }
        }
    }
}

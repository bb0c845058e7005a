use super::*;
use crate::{Reply, encode_command};

const TRADE: [&str; 4] = ["DEBIT a 1", "HDEBIT b f 2", "INCR c", "RPUSH d x"];
const RAN: &[Item] = &[Item::Int(9)];
const FAILED: &[Item] = &[Item::Error("WRONGTYPE")];

fn course(commands: &[&str]) -> Course {
    let mut out = Vec::new();
    for command in commands {
        encode_command(&mut out, &command.split(' ').map(str::as_bytes).collect::<Vec<_>>());
    }
    Course::new(out.into())
}

fn encoded(items: &[Item]) -> Vec<u8> {
    let mut out = Vec::new();
    items.iter().for_each(|item| item.encode(&mut out));
    out
}

/// What a shard with one receipt says.
fn found(index: u8, result: &[Item], has_command: bool) -> Findings {
    let result = encoded(result);
    Findings::of_receipts([(index, &result[..])].into_iter(), u64::from(has_command) << index)
}

/// Gives these results to the steps that are run, and names every step's key and role.
fn follow(course: &mut Course, results: &[&[Item]]) -> String {
    let (mut results, mut steps) = (results.iter(), Vec::new());
    while let Some(step) = course.next_step() {
        let key = step.command.keys().next().unwrap().escape_ascii();
        let (role, result) = match step.role {
            Role::Forward => ("", encoded(results.next().unwrap())),
            Role::PayBack(_) => ("back:", encoded(results.next().unwrap())),
            Role::Fail(error) => ("fail:", encoded(&[Item::Error(error), FAILED_UNRUN])),
        };
        steps.push(format!("{role}{key}"));
        course.advance(&result).unwrap();
    }
    assert!(results.next().is_none());
    steps.join(" ")
}

fn reply(course: &Course) -> Reply {
    let mut out = Vec::new();
    course.write_reply(&mut out);
    Reply::decode(&out).unwrap().0
}

fn error(text: &str) -> Reply {
    Reply::Error(text.into())
}

#[test]
fn a_failed_condition_pays_back_those_before_it_and_is_the_reply() {
    let mut course = course(&["DEBIT a 1", "HDEBIT b f 2", "DEBIT c 3", "INCR d"]);
    let held = Item::Int(9);
    for result in [&[held, Item::Int(-1)][..], &[held, Item::Int(77)], FAILED] {
        course.advance(&encoded(result)).unwrap();
    }
    for (name, key) in [("debit", None), ("hdebit", Some(77))] {
        let Step { command, role } = course.next_step().unwrap();
        assert_eq!(command.spec().name, name);
        assert_eq!(role, Role::PayBack(Deadlines { key, field: None }));
        course.advance(&encoded(RAN)).unwrap();
    }
    assert!(course.next_step().is_none());
    assert_eq!(
        (reply(&course), course.describe_failure()),
        (error("WRONGTYPE, in command 3 ('debit')"), None)
    );
}

#[test]
fn a_failure_that_a_check_foresees_stops_the_chain_at_its_next_step() {
    for (debits, steps, pay_backs) in [(0, "fail:a", 0), (2, "fail:c back:a back:b", 2)] {
        let mut course = course(&TRADE);
        (0..debits).for_each(|_| course.advance(&encoded(RAN)).unwrap());
        course.learn(Findings { failure: Some((3, "WRONGTYPE".into())), ..Findings::default() });
        assert_eq!(follow(&mut course, &vec![RAN; pay_backs]), steps);
        assert_eq!(reply(&course), error("WRONGTYPE, in command 4 ('rpush')"));
    }
}

#[test]
fn a_first_credit_that_fails_pays_the_debits_back() {
    let mut course = course(&TRADE);
    assert_eq!(follow(&mut course, &[RAN, RAN, FAILED, RAN, RAN]), "a b c back:a back:b");
    assert_eq!(reply(&course), error("WRONGTYPE, in command 3 ('incr')"));
    assert_eq!(course.describe_failure(), None);
}

#[test]
fn an_error_after_a_credit_stops_nothing_and_is_described_with_the_whole_chain() {
    let mut course = course(&["DEBIT a 1", "INCR b", "INCR c", "SET d x"]);
    assert_eq!(follow(&mut course, &[RAN, RAN, FAILED, &[Item::Status("OK")]]), "a b c d");
    let replies = [Reply::Int(9), Reply::Int(9), error("WRONGTYPE"), Reply::Status("OK".into())];
    assert_eq!(reply(&course), Reply::Array(replies.into()));
    let text =
        r#"DEBIT "a" "1" ran (9); INCR "b" ran (9); INCR "c" FAILED (WRONGTYPE); SET "d" "x" ran"#;
    assert_eq!(course.describe_failure().as_deref(), Some(text));
}

#[test]
fn a_pay_back_that_fails_is_in_the_reply() {
    let mut course = course(&TRADE);
    follow(&mut course, &[RAN, RAN, FAILED, FAILED, RAN]);
    let replies = [
        "ERR command 1 ran, and its pay-back failed: WRONGTYPE",
        "ERR command 2 was paid back",
        "WRONGTYPE",
        "ERR command 4 did not run",
    ];
    assert_eq!(reply(&course), Reply::Array(replies.map(error).into()));
    assert!(course.describe_failure().unwrap().contains(r#"pay-back of DEBIT "a" "1" FAILED"#));
}

#[test]
fn a_debit_that_fails_on_an_emptied_shard_pays_nothing_back_if_a_credit_has_run() {
    let mut course = course(&TRADE);
    course.learn(found(2, RAN, true));
    assert_eq!(follow(&mut course, &[RAN, FAILED, RAN, RAN]), "a b c d");
    assert!(course.describe_failure().is_some());
}

#[test]
fn a_debit_that_took_nothing_from_an_emptied_shard_is_not_paid_back() {
    let mut course = course(&TRADE);
    course.learn(found(2, FAILED, true));
    assert_eq!(follow(&mut course, &[RAN, FAILED, FAILED, RAN]), "a b c back:a");
}

#[test]
fn no_credit_follows_a_pay_back_although_the_failure_has_been_lost() {
    // The second is as 0.2.0 wrote it.
    for (receipt, has_command) in [(&[Item::Int(9), PAID_BACK][..], true), (RAN, false)] {
        let mut course = course(&TRADE);
        course.learn(found(2, receipt, has_command));
        assert_eq!(follow(&mut course, &[RAN, RAN]), "a fail:b back:a");
    }
}

#[test]
fn a_chain_that_an_earlier_release_took_past_a_failure_is_finished() {
    let mut course = course(&TRADE);
    course.learn(found(3, RAN, true));
    assert_eq!(follow(&mut course, &[RAN, RAN, FAILED, RAN]), "a b c d");
}

#[test]
fn a_chain_stops_where_it_did_although_the_shard_of_its_first_pay_back_has_been_lost() {
    let mut course = course(&["DEBIT a 1", "DEBIT b 1", "DEBIT c 1", "INCR d"]);
    let (debit, pay_back) = (encoded(RAN), encoded(&[Item::Int(9), PAID_BACK]));
    course.learn(Findings::of_receipts([(1, &debit[..]), (4, &pay_back[..])].into_iter(), 0b10));
    assert_eq!(follow(&mut course, &[RAN, RAN, RAN, RAN]), "a b fail:c back:a back:b");
}

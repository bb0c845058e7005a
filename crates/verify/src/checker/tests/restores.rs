//! Moments that are restored from the archive.

use super::*;

impl Story {
    /// A moment of now, in which one key of each operation has these values.
    fn restores(&mut self, keys: &[(OpId, &[i64])]) {
        let read = |&(op, values): &(OpId, &[i64])| FinalRead {
            key: self.history.workload.key(op),
            values: values.iter().map(|&n| Int(n)).collect(),
        };
        let reads = keys.iter().map(read).collect();
        self.history.restores.push(Restored { time: self.now, reads });
    }
}

#[test]
fn a_moment_has_what_was_committed_well_before_it() {
    guards(Rule::ExactRestore, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.run(0, push, Int(1));
        s.commit(0, 1);
        s.sleep(if broken { 1100 } else { 900 });
        s.restores(&[]);
        s.ends_with(push, &[push.value()]);
    });
}

#[test]
fn a_moment_has_nothing_that_was_sent_after_it() {
    guards(Rule::ExactRestore, &[Token], |s, broken| {
        let [push] = s.on_one_key([Push]);
        s.restores(&[(push, &[push.value()][..usize::from(broken)])]);
        s.sleep(20);
        s.run(0, push, Int(1));
        s.commit(0, 1);
        s.ends_with(push, &[push.value()]);
    });
}

#[test]
fn a_moment_has_a_prefix_of_each_session() {
    guards(Rule::ExactRestore, &[Token], |s, broken| {
        let ([credit], [push]) = (s.on_one_key([ANY_CREDIT]), s.on_one_key([Push]));
        let balance = [s.amount(credit)];
        s.run(0, credit, Int(balance[0]));
        s.run(0, push, Int(1));
        s.restores(&[(credit, &balance[..usize::from(!broken)]), (push, &[push.value()])]);
        s.commit(0, 2);
        s.ends_with(credit, &balance);
        s.ends_with(push, &[push.value()]);
    });
}

#[test]
fn a_moment_has_no_write_that_was_lost() {
    guards(Rule::ExactRestore, &[Token], |s, broken| {
        let [set] = s.on_one_key([Set]);
        s.run(0, set, Value::Ok);
        s.restores(&[(set, &[set.value()][..usize::from(broken)])]);
        s.roll_back(0, 0, 1);
        s.history.sessions[0].is_over = true;
        s.ends_with(set, &[]);
    });
}

#[test]
fn a_moment_has_the_newest_value_of_a_register() {
    guards(Rule::ExactRestore, &[Token], |s, broken| {
        let [old, new] = s.on_one_key([Set, Set]);
        s.run(0, old, Value::Ok);
        s.run(0, new, Value::Ok);
        s.commit(0, 2);
        s.sleep(1100);
        s.restores(&[(old, &[if broken { old } else { new }.value()])]);
        s.ends_with(new, &[new.value()]);
    });
}

//! A chain's steps as a store runs them, and the trial that finds a bad argument before any has run.
//!
//! Both run the ordinary commands' code, so they cannot behave differently from those commands.

use tidemark_command::chain::{MAX_STEP_REPLY_BYTES, Name, Role, Step, is_condition};
use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Command, CommandWriter, args, parse_int};
use tidemark_dpr::WallTime;

use crate::{Changes, Execution, Hint, Limits, Store, Trial};

/// Encodes a command on the first key of `like`.
fn on_key_of<'a>(like: Command, name: &str, rest: &[&[u8]], out: &'a mut Vec<u8>) -> Command<'a> {
    out.clear();
    like.database().write_prefix(out);
    let mut writer = CommandWriter::new(out);
    writer.push(name.as_bytes());
    like.keys().take(1).chain(rest.iter().copied()).for_each(|arg| writer.push(arg));
    writer.finish();
    Command::parse(out).expect("it is a command with its arguments").0
}

/// Buffers for running steps, and an empty store for trials.
#[derive(Default)]
pub struct StepRunner {
    commands: [Vec<u8>; 3],
    /// Empty between trials.
    trial: Option<Box<Store>>,
}

impl StepRunner {
    /// Runs a step and appends its result. If it passes a limit, or `accepts` refuses what it came
    /// to, it has changed nothing, and nothing is appended.
    pub fn run(
        &mut self,
        step: Step,
        (store, changes): (&mut Store, &mut Changes),
        (now, limits): (WallTime, Limits),
        mut accepts: impl FnMut(Trial) -> bool,
        out: &mut Vec<u8>,
    ) -> Execution {
        let limits = Limits { reply_bytes: MAX_STEP_REPLY_BYTES, keeps_holds: false, ..limits };
        let mut run = |first: Command, later: [Option<Command>; 2], out: &mut Vec<u8>| {
            let later = later.into_iter().flatten();
            store.execute_if((first, later), now, changes, out, limits, &mut accepts)
        };
        let (Step { command, role }, [first, second, third]) = (step, &mut self.commands);
        if let Role::Fail(error) = role {
            role.write_result(Item::Error(error), out);
            return Execution::default();
        }
        let field = command.args().nth(1).filter(|_| command.spec().name == "hdebit");
        let Role::PayBack(deadlines) = role else {
            let of_key =
                is_condition(command).then(|| on_key_of(command, "pexpiretime", &[], first));
            let of_field =
                field.map(|it| on_key_of(command, "hpexpiretime", &[b"fields", b"1", it], second));
            return run(command, [of_key, of_field], out);
        };
        let rest: Vec<_> = command.args().skip(1).collect();
        if rest.last().and_then(|amount| parse_int(amount)) == Some(0) {
            // The debit changed nothing, and may not have found a key.
            role.write_result(Item::Int(0), out);
            return Execution::default();
        }
        let start = out.len();
        let mut is_gone = |name: &str, rest: &[&[u8]]| {
            run(on_key_of(command, name, rest, first), [None; 2], out);
            let is_gone = Reader::new(&out[start..]).next() == Ok(Item::Int(0));
            out.truncate(start);
            is_gone
        };
        let of_key = (deadlines.key.filter(|_| is_gone("exists", &[])))
            .map(|at| on_key_of(command, "pexpireat", &[at.to_string().as_bytes()], second));
        let of_field = deadlines.field.zip(field).filter(|&(_, it)| is_gone("hexists", &[it]));
        let of_field = of_field.map(|(at, it)| {
            on_key_of(
                command,
                "hpexpireat",
                &[at.to_string().as_bytes(), b"fields", b"1", it],
                third,
            )
        });
        let name = if field.is_some() { "hincrby" } else { "incrby" };
        let execution = run(on_key_of(command, name, &rest, first), [of_key, of_field], out);
        let reply_bytes = Reader::new(&out[start..]).skip_value().map_or(0, <[u8]>::len);
        out.truncate(start + reply_bytes);
        if execution.refusal.is_none() {
            role.write_mark(out);
        }
        execution
    }

    /// Appends the reply to a repeat if the name's key exists, and otherwise nothing.
    pub fn read_outcome(
        &mut self,
        name: Name,
        (store, changes): (&mut Store, &mut Changes),
        (now, limits): (WallTime, Limits),
        out: &mut Vec<u8>,
    ) -> Execution {
        let [command, reply, _] = &mut self.commands;
        let mut read = |verb: &str, rest: &[&[u8]], reply: &mut Vec<u8>| {
            let command = on_key_of(name.as_step().command, verb, rest, command);
            reply.clear();
            store.execute_within((command, []), &Hint::NONE, now, changes, reply, limits)
        };
        let mut execution = read("exists", &[], reply);
        if Reader::new(reply).next() == Ok(Item::Int(1)) {
            let end = Name::MAX_OUTCOME_BYTES.to_string();
            execution = read("getrange", &[b"0", end.as_bytes()], reply);
            match Reader::new(reply).next() {
                Ok(Item::Bulk(value)) => name.write_repeat(Some(value), out),
                Ok(_) => name.write_repeat(None, out),
                Err(_) => {}
            }
        }
        execution
    }

    /// Fails with a simple step's own error if an argument is wrong. Otherwise it gives the work that
    /// the check took.
    pub fn check_arguments(&mut self, command: Command, now: WallTime) -> Result<usize, String> {
        // Most of a trade needs no trial.
        let mut amount = command.args();
        (1..amount.len()).for_each(|_| _ = amount.next());
        let checked = match command.spec().name {
            "debit" | "hdebit" => args::debit_amount(&mut amount),
            "incrby" | "hincrby" => amount.int(),
            "zincrby" if command.args().nth(1).and_then(parse_int).is_some() => Ok(0),
            _ => return self.try_on_no_data(command, now),
        };
        checked.map(|_| 0).map_err(String::from)
    }

    /// No simple step fails on a key that is absent, so any error is its arguments'.
    fn try_on_no_data(&mut self, command: Command, now: WallTime) -> Result<usize, String> {
        let store = self.trial.get_or_insert_with(|| Box::new(Store::new(0)));
        let (changes, reply) = (&mut Changes::default(), &mut self.commands[0]);
        reply.clear();
        let (execution, _) =
            store.execute_and_revert((command, []), now, changes, reply, Limits::NONE);
        while store.take_garbage().is_some() {}
        match Reader::new(reply).next() {
            Ok(Item::Error(error)) => Err(error.into()),
            _ => Ok(execution.work),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_command::chain::{Course, Deadlines};
    use tidemark_command::{Reply, encode_command};

    use super::*;

    const NOW: WallTime = WallTime(1000);

    fn encoded(line: &str) -> Vec<u8> {
        let mut out = Vec::new();
        encode_command(&mut out, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        out
    }

    fn run(store: &mut Store, line: &str, role: Role) -> Vec<Reply> {
        let (bytes, mut out, mut replies) = (encoded(line), Vec::new(), Vec::new());
        let step = Step { command: Command::parse(&bytes).unwrap().0, role };
        let on = (store, &mut Changes::default());
        StepRunner::default().run(step, on, (NOW, Limits::NONE), |_| true, &mut out);
        let mut unread = &out[..];
        while let Ok((reply, rest)) = Reply::decode(unread) {
            replies.push(reply);
            unread = rest;
        }
        replies
    }

    #[test]
    fn only_arguments_that_are_wrong_whatever_the_data_are_refused() {
        let mut runner = StepRunner::default();
        let mut check =
            |line| runner.check_arguments(Command::parse(&encoded(line)).unwrap().0, NOW);
        let wrong = [
            "INCRBY gold 28.5",
            "HINCRBY inv sword many",
            "DEBIT gold -1",
            "HDEBIT inv sword x",
            "DECRBY gold -9223372036854775808",
            "SET k v EX 0",
            "SET k v EX 5 KEEPTTL",
            "XADD k * f v g",
            "HSET k f v g",
            "ZADD k high ann",
            "ZINCRBY k nan ann",
            "EXPIRE k soon",
        ];
        wrong.iter().for_each(|line| assert!(check(line).is_err(), "{line}"));
        let sound = [
            "INCRBY gold 9223372036854775807",
            "DEBIT gold 5",
            "SREM k a",
            "DEL k",
            "EXPIRE k 5",
            "SET k v EX 5",
            "ZADD k 1 ann",
            "XADD k * f v",
            "INCR k",
        ];
        sound.iter().for_each(|line| assert!(check(line).is_ok(), "{line}"));
        assert!(runner.trial.unwrap().is_empty());
    }

    #[test]
    fn a_pay_back_makes_a_key_that_has_gone_with_the_deadline_that_its_debit_saw() {
        let until = |at| Role::PayBack(Deadlines { key: Some(at), field: None });
        let (store, back) = (&mut Store::new(0), until(5000));
        run(store, "SET gold 9 PXAT 5000", Role::Forward);
        assert_eq!(run(store, "DEBIT gold 4", Role::Forward), [5, 5000].map(Reply::Int));
        run(store, "PEXPIREAT gold 7000", Role::Forward);
        assert_eq!(run(store, "DEBIT gold 4", back), [Reply::Int(9), Reply::Nil]);
        assert_eq!(run(store, "PEXPIRETIME gold", Role::Forward), [Reply::Int(7000)]);

        assert_eq!(run(store, "HDEBIT inv sword 2", back), [Reply::Int(2), Reply::Nil]);
        assert_eq!(run(store, "PEXPIRETIME inv", Role::Forward), [Reply::Int(5000)]);
        run(store, "DEBIT expired 1", until(999));
        run(store, "DEBIT untouched 0", back);
        assert_eq!(store.len(), 2);
    }

    #[test]
    fn a_pay_back_makes_a_field_that_has_gone_with_the_deadline_that_its_debit_saw() {
        for (meanwhile, paid_at, deadline) in [
            ("HLEN inv", 6000, -2),
            ("HDEL inv sword", 2000, 5000),
            ("DEL inv", 2000, 5000),
            ("HPERSIST inv FIELDS 1 sword", 6000, -1),
        ] {
            let store = &mut Store::new(0);
            run(store, "HSET inv sword 1 shield 1", Role::Forward);
            run(store, "HPEXPIREAT inv 5000 FIELDS 1 sword", Role::Forward);
            let mut course =
                Course::new(["HDEBIT inv sword 1", "DEBIT gold 1"].map(encoded).concat().into());
            while let Some(step) = course.next_step() {
                let (mut now, mut result) = (NOW, Vec::new());
                if step.role != Role::Forward {
                    run(store, meanwhile, Role::Forward);
                    now = WallTime(paid_at);
                }
                let on = (&mut *store, &mut Changes::default());
                StepRunner::default().run(step, on, (now, Limits::NONE), |_| true, &mut result);
                course.advance(&result).unwrap();
            }
            let found = run(store, "HPEXPIRETIME inv FIELDS 1 sword", Role::Forward);
            assert_eq!(found, [Reply::Array(vec![Reply::Int(deadline)])], "{meanwhile}");
        }
    }
}

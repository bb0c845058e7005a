//! The ways to write a key. Without `--overwrite`, the shard must check that nobody else has
//! written it in the same operation that writes it.

use redis::Value;

use crate::contents::Contents;
use crate::server::{Server, Words, error, parse, words};

/// Its arguments are commands, each after its number of words.
const CREATE: &str = "\
if redis.call('EXISTS', KEYS[1]) == 1 then return false end
local at = 1
while at <= #ARGV do
  local last = at + tonumber(ARGV[at])
  local reply = redis.pcall(unpack(ARGV, at + 1, last))
  if type(reply) == 'table' and reply.err then redis.call('DEL', KEYS[1]) return reply end
  at = last + 1
end
return 1";
/// These are well within what Lua can unpack, and the work that one operation may do.
const MAX_SCRIPT_WORDS: usize = 4000;
const MAX_SCRIPT_BYTES: usize = 1 << 20;
/// A transaction ends once it has this much.
const TRANSACTION_WORDS: usize = 50_000;
const TRANSACTION_BYTES: usize = 8 << 20;

pub enum Outcome {
    Written,
    /// The key changed after it was read, so the next pass must judge it again.
    Overtaken,
    /// It changed once part of it had been written. Whoever did that may have used the part.
    Disturbed,
    Refused(String),
    /// It failed halfway, and was deleted. Part of a value would be worse than none.
    Removed(String),
}

/// Replaces whatever the keys hold.
pub fn overwrite(
    target: &mut Server,
    values: Vec<(&[u8], Contents)>,
) -> anyhow::Result<Vec<Outcome>> {
    let counts: Vec<_> = values.iter().map(|(key, it)| (*key, it.command_count())).collect();
    let commands = values.into_iter().flat_map(|(key, it)| it.into_commands(key));
    let mut replies = target.pipeline(commands)?.into_iter();
    let outcome = |(key, count): (&[u8], usize)| {
        let errors: Vec<_> = replies.by_ref().take(count).filter_map(error).collect();
        let Some(why) = errors.into_iter().next() else { return Ok(Outcome::Written) };
        target.call::<u64>(words![b"DEL", key])?;
        Ok(Outcome::Removed(why))
    };
    counts.into_iter().map(outcome).collect()
}

/// A key's name counts as work again for each element.
fn bytes(key: &[u8], command: &Words) -> usize {
    command.iter().map(|word| word.len() + key.len()).sum()
}

/// Whether [`create`] can write it.
pub fn is_small(key: &[u8], value: &Contents) -> bool {
    value.value_commands().map(Vec::len).sum::<usize>() <= MAX_SCRIPT_WORDS
        && value.value_commands().map(|it| bytes(key, it)).sum::<usize>() <= MAX_SCRIPT_BYTES
}

/// Writes those of the keys that do not exist, in one pipeline.
pub fn create(target: &mut Server, values: Vec<(&[u8], Contents)>) -> anyhow::Result<Vec<Outcome>> {
    let script = |(key, value): (&[u8], Contents)| {
        let mut script = words![b"EVAL", CREATE, b"1", key];
        for command in value.into_commands(key) {
            script.push(command.len().to_string().into_bytes());
            script.extend(command);
        }
        script
    };
    let outcome = |reply| match reply {
        Value::Nil => Outcome::Overtaken,
        reply => error(reply).map_or(Outcome::Written, Outcome::Refused),
    };
    Ok(target.pipeline(values.into_iter().map(script))?.into_iter().map(outcome).collect())
}

/// Replaces one key under a `WATCH`, if `may_replace` still agrees once that is set.
///
/// A large value takes several transactions, of which the later only add to it. A watch ends with
/// its transaction, so the value's length shows whether anybody added to it before the next began.
pub fn replace(
    target: &mut Server,
    key: &[u8],
    value: Contents,
    may_replace: impl FnOnce(&mut Server) -> anyhow::Result<bool>,
) -> anyhow::Result<Outcome> {
    let ask_length = words![value.length_command(), key];
    watch(target, key)?;
    if !may_replace(target)? {
        return Ok(Outcome::Overtaken);
    }
    let (mut commands, mut length) = (value.into_commands(key).peekable(), None);
    loop {
        let (mut part, mut word_count, mut byte_count) = (Vec::new(), 0, 0);
        while let Some(command) =
            commands.next_if(|_| word_count < TRANSACTION_WORDS && byte_count < TRANSACTION_BYTES)
        {
            word_count += command.len();
            byte_count += bytes(key, &command);
            part.push(command);
        }
        part.push(ask_length.clone());
        let failure = match transact(target, part)? {
            Ok(None) if length.is_none() => return Ok(Outcome::Overtaken),
            Ok(None) => return Ok(Outcome::Disturbed),
            Ok(Some(mut replies)) => {
                length = replies.pop();
                replies.into_iter().find_map(error)
            }
            Err(why) if length.is_none() => return Ok(Outcome::Refused(why)),
            Err(why) => Some(why),
        };
        if failure.is_none() && commands.peek().is_none() {
            return Ok(Outcome::Written);
        }
        watch(target, key)?;
        if target.pipeline([ask_length.clone()])?.pop() != length {
            return Ok(Outcome::Disturbed);
        }
        if let Some(why) = failure {
            return Ok(match transact(target, vec![words![b"DEL", key]])? {
                Ok(Some(_)) => Outcome::Removed(why),
                _ => Outcome::Refused(why),
            });
        }
    }
}

/// Watches this key alone.
fn watch(target: &mut Server, key: &[u8]) -> anyhow::Result<()> {
    let replies = target.pipeline([words![b"UNWATCH"], words![b"WATCH", key]])?;
    replies.into_iter().try_for_each(parse)
}

/// The commands' replies, `None` if the watch has failed it, or why it was refused.
fn transact(
    target: &mut Server,
    commands: Vec<Words>,
) -> anyhow::Result<Result<Option<Vec<Value>>, String>> {
    // Were `MULTI` refused within a pipeline, the commands would run unguarded.
    target.call::<()>(words![b"MULTI"])?;
    let mut replies = target.pipeline(commands.into_iter().chain([words![b"EXEC"]]))?;
    Ok(match replies.pop() {
        Some(Value::Array(replies)) => Ok(Some(replies)),
        last => replies.into_iter().chain(last).find_map(error).map_or(Ok(None), Err),
    })
}

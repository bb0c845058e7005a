//! What a blocked `XREAD` or `XREADGROUP` waits for.

use tidemark_command::{Command, CommandWriter};

use super::after;
use super::id::Id;
use super::layout::Stream;
use crate::data::Entry;

/// New entries are counted only this far.
const MAX_SUPPLY: usize = 256;

/// How many readers like this one the stream with this name could serve. A reader of a group is also
/// served, with an error, once the group is gone.
pub fn supply(command: Command, name: &[u8], entry: Option<&Entry>) -> usize {
    let stream = entry.and_then(Stream::of);
    let start = match command.stream_options().find(|(word, _)| word.get() == b"group") {
        Some((_, mut rest)) => {
            let group = stream.and_then(|stream| stream.group(rest.next()?));
            match group.filter(|_| ids(command).all(|id| id == b">")) {
                Some(group) => Some(group.last_delivered),
                None => return MAX_SUPPLY,
            }
        }
        None => {
            let own = command.keys().zip(ids(command)).filter(|&(key, _)| key == name);
            own.filter_map(|(_, id)| Id::parse(id).ok()).min()
        }
    };
    stream.zip(start).map_or(0, |(stream, id)| stream.entries(after(id)).take(MAX_SUPPLY).count())
}

/// If the command has a `$`, appends it with the id that each `$` now stands for.
pub fn pin<'s>(command: Command, find: impl Fn(&[u8]) -> Option<&'s Entry>, out: &mut Vec<u8>) {
    if ids(command).all(|id| id != b"$") {
        return;
    }
    command.database().write_prefix(out);
    let mut writer = CommandWriter::new(out);
    writer.push(command.spec().name.as_bytes());
    command.args().take(command.args().len() - ids(command).len()).for_each(|it| writer.push(it));
    for (name, id) in command.keys().zip(ids(command)) {
        let last = find(name).and_then(Stream::of).map_or(Id::MIN, |stream| stream.header().last);
        let last = format!("{}-{}", last.ms(), last.sequence());
        writer.push(if id == b"$" { last.as_bytes() } else { id });
    }
    writer.finish();
}

/// One for each of its keys.
fn ids<'a>(command: Command<'a>) -> impl ExactSizeIterator<Item = &'a [u8]> {
    command.args().skip(command.args().len() - command.keys().count())
}

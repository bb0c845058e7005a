//! What a blocked `XREAD` or `XREADGROUP` waits for.

use tidemark_command::{Command, CommandWriter};

use super::after;
use super::id::Id;
use super::layout::Stream;
use crate::data::Entry;
use crate::wants::Wanted;

/// For each of its keys. A read of a consumer's own history never waits, and so has none.
pub fn wanted(command: Command) -> Vec<Wanted> {
    match command.stream_group() {
        Some(_) if ids(command).any(|id| id != b">") => Vec::new(),
        Some(group) => ids(command).map(|_| Wanted::NewTo(group.into())).collect(),
        None => ids(command).map(|id| Wanted::After(Id::parse(id).unwrap_or(Id::MAX).0)).collect(),
    }
}

pub fn count_new_to(group: &[u8], entry: Option<&Entry>, most: usize) -> usize {
    let group = entry.and_then(Stream::of).and_then(|stream| stream.group(group));
    group.map_or(usize::MAX, |group| count_after(group.last_delivered.0, entry, most))
}

pub fn count_after(id: u128, entry: Option<&Entry>, most: usize) -> usize {
    entry.and_then(Stream::of).map_or(0, |stream| stream.entries(after(Id(id))).take(most).count())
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

//! Between the store's encodings and RESP2, so that one encoder and one checker serve both targets.

use anyhow::{Context, Result, bail};
use tidemark_store::Command;
use tidemark_store::reply::Item;

use crate::operation::text;

pub fn write_commands(mut commands: &[u8], out: &mut Vec<u8>) {
    while !commands.is_empty() {
        let (command, rest) = Command::parse(commands).expect("the generator's own command");
        write_command(command.spec().name, command.args(), out);
        commands = rest;
    }
}

#[inline]
pub fn write_command<'a>(
    name: &'a str,
    args: impl ExactSizeIterator<Item = &'a [u8]>,
    out: &mut Vec<u8>,
) {
    let line = |out: &mut Vec<u8>, kind: u8, count: usize| {
        out.push(kind);
        out.extend_from_slice(text(&mut itoa::Buffer::new(), count));
        out.extend_from_slice(b"\r\n");
    };
    line(out, b'*', 1 + args.len());
    for arg in std::iter::once(name.as_bytes()).chain(args) {
        line(out, b'$', arg.len());
        out.extend_from_slice(arg);
        out.extend_from_slice(b"\r\n");
    }
}

/// Appends the `count` replies that `input` starts with, and says how many bytes they took.
/// If they have not all arrived, it appends nothing.
pub fn read_replies(input: &[u8], count: usize, out: &mut Vec<u8>) -> Result<Option<usize>> {
    let (mut rest, mut owed, start) = (input, count, out.len());
    while owed > 0 {
        let Some(item) = read_item(&mut rest)? else {
            out.truncate(start);
            return Ok(None);
        };
        item.encode(out);
        owed = owed - 1 + item.children();
    }
    Ok(Some(input.len() - rest.len()))
}

#[inline]
fn read_item<'a>(input: &mut &'a [u8]) -> Result<Option<Item<'a>>> {
    let Some(end) = input.windows(2).position(|pair| pair == b"\r\n") else { return Ok(None) };
    let (&kind, line) = input[..end].split_first().context("an empty line from Redis")?;
    let line = str::from_utf8(line)?;
    *input = &input[end + 2..];
    Ok(Some(match (kind, line) {
        (b'+', _) => Item::Status(line),
        (b'-', _) => Item::Error(line),
        (b':', _) => Item::Int(line.parse()?),
        (b'$', "-1") => Item::Nil,
        (b'*', "-1") => Item::NilArray,
        (b'*', _) => Item::Array(line.parse::<u32>()? as usize),
        (b'$', _) => {
            let length = line.parse::<u32>()? as usize;
            let Some(bytes) = input.split_off(..length + 2) else { return Ok(None) };
            Item::Bulk(&bytes[..length])
        }
        _ => bail!("the server does not speak RESP2"),
    }))
}

#[cfg(test)]
mod tests {
    use tidemark_store::{Reply, encode_command};

    use super::*;

    #[test]
    fn a_reply_is_read_only_once_all_of_it_has_arrived() {
        let (input, mut out) = (b"*3\r\n$3\r\na\r\n\r\n:-5\r\n$-1\r\n", Vec::new());
        for cut in 0..input.len() {
            assert_eq!(read_replies(&input[..cut], 1, &mut out).unwrap(), None);
        }
        assert_eq!(read_replies(input, 1, &mut out).unwrap(), Some(input.len()));
        let expected = Reply::Array(vec![Reply::Bulk(b"a\r\n".into()), Reply::Int(-5), Reply::Nil]);
        assert_eq!(Reply::decode(&out).unwrap(), (expected, &[][..]));
    }

    #[test]
    fn a_command_keeps_its_arguments() {
        let (mut command, mut out) = (Vec::new(), Vec::new());
        encode_command(&mut command, &[b"GET", b"k"]);
        write_commands(&command, &mut out);
        assert_eq!(out, b"*2\r\n$3\r\nget\r\n$1\r\nk\r\n");
    }
}

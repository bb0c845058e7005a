//! Reads commands: arrays of bulk strings, or lines as a person types them.
//!
//! The parser copies nothing and remembers how far it has got, so a command that arrives a byte at
//! a time is still read once. A length is checked against the [`Limits`] before its bytes arrive.

use std::ops::Range;

use smallvec::SmallVec;
use tidemark_proto::MAX_REQUEST_BYTES;

/// A sign, the digits of any 64-bit number, and the line's end.
const MAX_NUMBER_BYTES: usize = 22;
const MAX_INLINE_BYTES: usize = 64 << 10;
/// Redis's own limits. Anything past them is not a command from a client that could be helped.
const MAX_SKIPPED_ARGS: usize = i32::MAX as usize;
const MAX_SKIPPED_ARG_BYTES: usize = 512 << 20;
/// What an unusually long command leaves allocated.
const KEPT_ARGS: usize = 64;

const SHORT_ARGS: usize = 24;
const MAX_SHORT_BYTES: usize = 64 << 10;

/// One command, name first. It is empty for a blank line, which gets no reply.
pub type Args<'a> = SmallVec<[&'a [u8]; 16]>;

/// The most that one command may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub args: usize,
    pub bytes: usize,
}

impl Limits {
    pub const TRUSTED: Limits = Limits { args: 1 << 20, bytes: MAX_REQUEST_BYTES };
    /// Room for `HELLO 3 AUTH user password SETNAME name`, and little else.
    pub const STRANGER: Limits = Limits { args: 10, bytes: 16 << 10 };
}

/// After any of these but the first, the next command cannot be found, so the connection must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// The command is past the [`Limits`]. Call [`Parser::finish`] and then [`Parser::skip`].
    #[error("ERR Protocol error: the command is too large")]
    TooLarge,
    #[error("ERR Protocol error: invalid multibulk length")]
    Count,
    #[error("ERR Protocol error: invalid bulk length")]
    Length,
    #[error("ERR Protocol error: expected '$', got '{}'", .0.escape_ascii())]
    NotBulk(u8),
    #[error("ERR Protocol error: too big inline request")]
    LongLine,
    #[error("ERR Protocol error: unbalanced quotes in request")]
    Quotes,
}

#[derive(Debug, Default)]
pub struct Parser {
    /// How much of the command has been read.
    at: usize,
    /// How many arguments it has, once that is known.
    count: Option<usize>,
    /// Its arguments so far: places in the input, or for a typed line in `unquoted`.
    spans: Vec<Range<u32>>,
    unquoted: Vec<u8>,
    skipping: Option<Skip>,
}

/// What has yet to arrive of a command that is too large.
#[derive(Clone, Copy, Debug)]
struct Skip {
    /// Of the current argument, with its line's end.
    bytes: usize,
    later_args: usize,
}

impl Parser {
    /// The command at the front of `input`, if it is all there. Until [`finish`](Self::finish),
    /// each call's `input` must begin with the previous call's.
    #[inline(always)]
    pub fn parse<'a>(
        &'a mut self,
        input: &'a [u8],
        limits: Limits,
    ) -> Result<Option<Args<'a>>, ProtocolError> {
        let source = match input.first() {
            Some(b'*') if self.read_array(input, limits)? => input,
            None | Some(b'*') => return Ok(None),
            Some(_) if self.read_line(input, limits)? => &self.unquoted,
            Some(_) => return Ok(None),
        };
        let arg = |span: &Range<u32>| &source[span.start as usize..span.end as usize];
        Ok(Some(self.spans.iter().map(arg).collect()))
    }

    /// Lends `reader` what [`parse`](Self::parse) would return. It is quicker for a short command.
    #[inline(always)]
    pub fn parse_for<R>(
        &mut self,
        input: &[u8],
        limits: Limits,
        reader: impl FnOnce(&[&[u8]]) -> R,
    ) -> Result<Option<R>, ProtocolError> {
        let mut room = [&[][..]; _];
        let long;
        let args = if self.count.is_none()
            && limits == Limits::TRUSTED
            && let Some((args, bytes)) = parse_short(input, &mut room)
        {
            self.at = bytes;
            Some(args)
        } else {
            long = self.parse(input, limits)?;
            long.as_deref()
        };
        Ok(args.map(reader))
    }

    /// How many bytes of the command have been read.
    pub fn parsed_bytes(&self) -> usize {
        self.at
    }

    /// The arguments so far of a command that is not all there, if it can be skipped from here.
    #[cold]
    pub fn first_args<'a>(&self, input: &'a [u8]) -> Option<Args<'a>> {
        let arg = |span: &Range<u32>| &input[span.start as usize..span.end as usize];
        self.count.map(|_| self.spans.iter().map(arg).collect())
    }

    /// Moves on from the command just parsed, and returns how many bytes of input it took. If it
    /// was too large or is not all there, the rest of it has yet to be skipped.
    #[inline]
    pub fn finish(&mut self) -> usize {
        let later_args = self.count.take().map_or(0, |count| count - self.spans.len());
        self.skipping = (later_args > 0).then_some(Skip { bytes: 0, later_args });
        self.spans.clear();
        self.spans.shrink_to(KEPT_ARGS);
        self.unquoted = Vec::new();
        std::mem::take(&mut self.at)
    }

    #[inline]
    pub fn is_skipping(&self) -> bool {
        self.skipping.is_some()
    }

    /// Passes over more of a command that is too large, and returns how many bytes of input that
    /// took. Closing the connection would be simpler, but a stock client would then send its whole
    /// pipeline again.
    #[cold]
    pub fn skip(&mut self, input: &[u8]) -> Result<usize, ProtocolError> {
        let mut at = 0;
        while let Some(skip) = &mut self.skipping {
            let passed = skip.bytes.min(input.len() - at);
            (skip.bytes, at) = (skip.bytes - passed, at + passed);
            if (skip.bytes, skip.later_args) == (0, 0) {
                self.skipping = None;
            } else if let Some(arg) = bulk_at(input, at)? {
                *skip = Skip { bytes: arg.len() + 2, later_args: skip.later_args - 1 };
                at = arg.start;
            } else {
                break;
            }
        }
        Ok(at)
    }

    pub fn held_bytes(&self) -> usize {
        self.spans.capacity() * size_of::<Range<u32>>() + self.unquoted.capacity()
    }

    #[inline]
    fn read_array(&mut self, input: &[u8], limits: Limits) -> Result<bool, ProtocolError> {
        if self.count.is_none() {
            let Some((count, end)) = number(input, 1, ProtocolError::Count)? else {
                return Ok(false);
            };
            // As in Redis, a negative count is an empty command.
            let count = usize::try_from(count).unwrap_or(0);
            if count > MAX_SKIPPED_ARGS {
                return Err(ProtocolError::Count);
            }
            (self.count, self.at) = (Some(count), end);
        }
        let count = self.count.unwrap_or_default();
        while self.spans.len() < count {
            let arg = bulk_at(input, self.at)?;
            // The name is awaited, since a refusal may bear on later commands. A stranger has none.
            let awaits_name = self.spans.is_empty() && limits == Limits::TRUSTED;
            let has_too_many = count > limits.args && !awaits_name;
            if has_too_many || arg.as_ref().is_some_and(|arg| arg.end > limits.bytes) {
                return Err(ProtocolError::TooLarge);
            }
            let Some(Range { start, end }) = arg else { return Ok(false) };
            match input.get(end..end + 2) {
                None => return Ok(false),
                Some(b"\r\n") => {}
                Some(_) => return Err(ProtocolError::Length),
            }
            self.spans.push(start as u32..end as u32);
            self.at = end + 2;
        }
        Ok(true)
    }

    fn read_line(&mut self, input: &[u8], limits: Limits) -> Result<bool, ProtocolError> {
        if self.count.is_some() {
            return Ok(true);
        }
        let most = limits.bytes.min(MAX_INLINE_BYTES);
        let window = &input[..input.len().min(most)];
        let Some(length) = window[self.at..].iter().position(|&byte| byte == b'\n') else {
            self.at = window.len();
            return if self.at == most { Err(ProtocolError::LongLine) } else { Ok(false) };
        };
        let end = self.at + length;
        self.spans.clear();
        self.unquoted.clear();
        let mut line = input[..end].trim_ascii_start();
        while !line.is_empty() {
            let start = self.unquoted.len() as u32;
            line = word(line, &mut self.unquoted)?.trim_ascii_start();
            self.spans.push(start..self.unquoted.len() as u32);
        }
        if self.spans.len() > limits.args {
            return Err(ProtocolError::Count);
        }
        (self.count, self.at) = (Some(self.spans.len()), end + 1);
        Ok(true)
    }
}

/// The array at the front of `input` and its length in bytes, if it is short, well formed and all there.
/// Its arguments are put in `room`. Anything else is for a [`Parser`].
#[inline(always)]
pub fn parse_short<'a, 'r>(
    input: &'a [u8],
    room: &'r mut [&'a [u8]; SHORT_ARGS],
) -> Option<(&'r [&'a [u8]], usize)> {
    let (count, mut rest) = short_number(b'*', &input[..input.len().min(MAX_SHORT_BYTES)])?;
    let args = room.get_mut(..count)?;
    for arg in &mut *args {
        let length;
        (length, rest) = short_number(b'$', rest)?;
        (*arg, rest) = rest.split_at_checked(length)?;
        rest = rest.strip_prefix(b"\r\n")?;
    }
    Some((args, input.len().min(MAX_SHORT_BYTES) - rest.len()))
}

/// A line of this kind with a number of up to five digits, and what follows it.
#[inline(always)]
fn short_number(kind: u8, input: &[u8]) -> Option<(usize, &[u8])> {
    let digit = |byte: u8| byte.is_ascii_digit().then(|| usize::from(byte - b'0'));
    let (&[first, high], mut rest) = input.split_first_chunk()?;
    let mut number = digit(high).filter(|_| first == kind)?;
    for _ in 0..5 {
        if let Some(rest) = rest.strip_prefix(b"\r\n") {
            return Some((number, rest));
        }
        number = 10 * number + digit(*rest.split_off_first()?)?;
    }
    None
}

/// Where the bytes will be of the bulk string whose header starts at `at`.
#[inline]
fn bulk_at(input: &[u8], at: usize) -> Result<Option<Range<usize>>, ProtocolError> {
    match input.get(at) {
        None => return Ok(None),
        Some(b'$') => {}
        Some(&other) => return Err(ProtocolError::NotBulk(other)),
    }
    let Some((length, start)) = number(input, at + 1, ProtocolError::Length)? else {
        return Ok(None);
    };
    let length = usize::try_from(length).ok().filter(|&length| length <= MAX_SKIPPED_ARG_BYTES);
    Ok(Some(start..start + length.ok_or(ProtocolError::Length)?))
}

/// The number on the line that starts at `at`, and where the next line starts.
#[inline]
fn number(
    input: &[u8],
    at: usize,
    invalid: ProtocolError,
) -> Result<Option<(i64, usize)>, ProtocolError> {
    match input[at..] {
        [one @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some(((one - b'0').into(), at + 3))),
        [ten @ b'0'..=b'9', one @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((((ten - b'0') * 10 + (one - b'0')).into(), at + 4)))
        }
        _ => any_number(input, at, invalid),
    }
}

#[inline(never)]
fn any_number(
    input: &[u8],
    at: usize,
    invalid: ProtocolError,
) -> Result<Option<(i64, usize)>, ProtocolError> {
    let is_negative = input.get(at) == Some(&b'-');
    let digits = at + usize::from(is_negative);
    let mut value = 0i64;
    for end in digits..at + MAX_NUMBER_BYTES {
        match input[end..] {
            [] | [b'\r'] => return Ok(None),
            [digit @ b'0'..=b'9', ..] => {
                let more = value.checked_mul(10).and_then(|v| v.checked_add((digit - b'0').into()));
                value = more.ok_or(invalid)?;
            }
            [b'\r', b'\n', ..] if end > digits => {
                return Ok(Some((if is_negative { -value } else { value }, end + 2)));
            }
            _ => break,
        }
    }
    Err(invalid)
}

/// Appends the first word of `line` without its quotes and escapes, and returns what follows it.
fn word<'a>(mut line: &'a [u8], out: &mut Vec<u8>) -> Result<&'a [u8], ProtocolError> {
    let mut quote = None;
    loop {
        let (byte, rest) = match (quote, line) {
            (None, []) => return Ok(line),
            (None, [space, ..]) if space.is_ascii_whitespace() => return Ok(line),
            (None, [open @ (b'"' | b'\''), rest @ ..]) => {
                (quote, line) = (Some(*open), rest);
                continue;
            }
            (Some(_), []) => return Err(ProtocolError::Quotes),
            (Some(open), [close, rest @ ..]) if open == *close => {
                let is_alone = rest.first().is_none_or(u8::is_ascii_whitespace);
                return if is_alone { Ok(rest) } else { Err(ProtocolError::Quotes) };
            }
            (Some(b'"'), [b'\\', code, rest @ ..]) => unescape(*code, rest),
            (Some(b'\''), [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) => (*byte, rest),
        };
        out.push(byte);
        line = rest;
    }
}

fn unescape(code: u8, rest: &[u8]) -> (u8, &[u8]) {
    let hex = |at: usize| char::from(*rest.get(at)?).to_digit(16);
    match (code, hex(0), hex(1)) {
        (b'x', Some(high), Some(low)) => ((high * 16 + low) as u8, &rest[2..]),
        (b'n', ..) => (b'\n', rest),
        (b'r', ..) => (b'\r', rest),
        (b't', ..) => (b'\t', rest),
        (b'b', ..) => (0x08, rest),
        (b'a', ..) => (0x07, rest),
        _ => (code, rest),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Parsed = (Vec<Vec<Vec<u8>>>, Option<ProtocolError>);

    /// Every command in `input`, which arrives `step` bytes at a time.
    fn parse_in_steps(input: &[u8], step: usize, limits: Limits) -> Parsed {
        let (mut parser, mut commands, mut start, mut end) = (Parser::default(), Vec::new(), 0, 0);
        loop {
            let parsed = parser.parse(&input[start..end], limits);
            match parsed.map(|args| args.map(|args| args.iter().map(|a| a.to_vec()).collect())) {
                Err(error) => return (commands, Some(error)),
                Ok(None) if end == input.len() => return (commands, None),
                Ok(None) => end = input.len().min(end.saturating_add(step)),
                Ok(Some(args)) => {
                    commands.push(args);
                    start += parser.finish();
                }
            }
        }
    }

    fn parse(input: &[u8]) -> Parsed {
        parse_in_steps(input, usize::MAX, Limits::TRUSTED)
    }

    #[test]
    fn a_typed_line_is_split_as_redis_splits_it() {
        let (commands, error) = parse(b"  set \"a \\x41\\n\" 'it\\'s' \"\"\r\n\nPING\n");
        assert_eq!(error, None);
        assert_eq!(commands[0], [&b"set"[..], b"a A\n", b"it's", b""]);
        assert_eq!(commands[1..], [vec![], vec![b"PING".to_vec()]]);
        assert_eq!(parse(b"get \"a\"b\n").1, Some(ProtocolError::Quotes));
        assert_eq!(parse(b"get 'a\n").1, Some(ProtocolError::Quotes));
    }

    #[test]
    fn a_size_over_the_limit_is_refused_before_its_bytes_arrive() {
        assert_eq!(parse(b"*2000000\r\n$3\r\nDEL\r\n").1, Some(ProtocolError::TooLarge));
        assert_eq!(parse(b"*3000000000\r\n").1, Some(ProtocolError::Count));
        assert_eq!(parse(b"*1\r\n$99999999999\r\n").1, Some(ProtocolError::Length));
        assert_eq!(parse(b"*1\r\n$-1\r\n").1, Some(ProtocolError::Length));
        assert_eq!(parse(b"*000000000000000000000000").1, Some(ProtocolError::Count));
        assert_eq!(parse(&[b'a'; MAX_INLINE_BYTES]).1, Some(ProtocolError::LongLine));
        let as_stranger = parse_in_steps(b"*1\r\n$20000\r\n", 1, Limits::STRANGER);
        assert_eq!(as_stranger.1, Some(ProtocolError::TooLarge));
    }

    proptest! {
        #[test]
        fn any_arguments_come_back_as_sent(
            args in prop::collection::vec(any::<Vec<u8>>(), 0..40),
            step in 1..50usize,
        ) {
            let mut input = format!("*{}\r\n", args.len()).into_bytes();
            for arg in &args {
                input.extend([format!("${}\r\n", arg.len()).as_bytes(), arg, b"\r\n"].concat());
            }
            prop_assert_eq!(parse_in_steps(&input, step, Limits::TRUSTED), (vec![args], None));
        }

        #[test]
        fn how_noise_is_split_does_not_change_what_it_means(
            input in r#"(\*[0-3]\r\n|\$[0-2]\r\n|\r\n|[-*$0-9ax \\"'\r\n]){0,30}"#,
        ) {
            let input = input.as_bytes();
            prop_assert_eq!(parse_in_steps(input, 1, Limits::TRUSTED), parse(input));
            if let Some((args, bytes)) = parse_short(input, &mut [&[]; _]) {
                let args = args.iter().map(|arg| arg.to_vec()).collect();
                prop_assert_eq!(parse(&input[..bytes]), (vec![args], None));
            }
        }
    }
}

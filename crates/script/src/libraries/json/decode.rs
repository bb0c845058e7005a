//! `cjson.decode`.

use mlua::{Error, Lua, Result, Value};

use super::JsonSettings;
use crate::context::{charge, cost, fail};

/// A text this short decodes to about 10 MiB at most.
const SHORT_TEXT_BYTES: usize = 256 << 10;

pub fn decode(lua: &Lua, text: &[u8], settings: JsonSettings) -> Result<Value> {
    charge(text.len() * cost::BYTE)?;
    let mut decoder = Decoder { lua, settings, text, at: 0, token_at: 0, string: Vec::new() };
    let first = decoder.token();
    // With no limit on memory, the binding spares each allocation a protected call. A script that
    // passes its limit here is stopped at its next one.
    let lifted = (text.len() <= SHORT_TEXT_BYTES).then(|| lua.set_memory_limit(0)).transpose()?;
    let value = decoder.value(first, 0);
    lifted.map(|limit| lua.set_memory_limit(limit)).transpose()?;
    let value = value?;
    match decoder.token() {
        Token::End => Ok(value),
        other => Err(decoder.expected("the end", other)),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Token {
    /// One of `{}[]:,`.
    Mark(u8),
    /// Its bytes are in the decoder.
    String,
    Number(f64),
    Boolean(bool),
    Null,
    End,
    Invalid(&'static str),
}

struct Decoder<'a> {
    lua: &'a Lua,
    settings: JsonSettings,
    text: &'a [u8],
    at: usize,
    token_at: usize,
    string: Vec<u8>,
}

impl Decoder<'_> {
    fn value(&mut self, token: Token, depth: usize) -> Result<Value> {
        charge(2 * cost::VALUE)?;
        match token {
            Token::String => self.lua.create_string(&self.string).map(Value::String),
            Token::Number(x) => Ok(Value::Number(x)),
            Token::Boolean(truth) => Ok(Value::Boolean(truth)),
            Token::Null => Ok(Value::NULL),
            Token::Mark(b'[' | b'{') if depth == self.settings.decode_depth => Err(self.too_deep()),
            Token::Mark(b'[') => self.table(b']', depth + 1),
            Token::Mark(b'{') => self.table(b'}', depth + 1),
            _ => Err(self.expected("value", token)),
        }
    }

    /// An array or an object, up to the mark that ends it.
    fn table(&mut self, end: u8, depth: usize) -> Result<Value> {
        let (table, mut token) = (self.lua.create_table()?, self.token());
        if token == Token::Mark(end) {
            return Ok(Value::Table(table));
        }
        for index in 1.. {
            let mut key = Value::Integer(index);
            if end == b'}' {
                key = self.key(token)?;
                token = self.token();
            }
            table.raw_set(key, self.value(token, depth)?)?;
            token = match self.token() {
                Token::Mark(b',') => self.token(),
                Token::Mark(mark) if mark == end => break,
                other if end == b'}' => return Err(self.expected("comma or object end", other)),
                other => return Err(self.expected("comma or array end", other)),
            };
        }
        Ok(Value::Table(table))
    }

    fn key(&mut self, token: Token) -> Result<Value> {
        if token != Token::String {
            return Err(self.expected("object key string", token));
        }
        let key = self.value(token, 0)?;
        match self.token() {
            Token::Mark(b':') => Ok(key),
            other => Err(self.expected("colon", other)),
        }
    }

    #[cold]
    fn too_deep(&self) -> Error {
        let (depth, at) = (self.settings.decode_depth + 1, self.at);
        fail(self.lua, format!("Found too many nested data structures ({depth}) at character {at}"))
    }

    #[cold]
    fn expected(&self, wanted: &str, token: Token) -> Error {
        let found = match token {
            Token::Mark(b'{') => "T_OBJ_BEGIN",
            Token::Mark(b'}') => "T_OBJ_END",
            Token::Mark(b'[') => "T_ARR_BEGIN",
            Token::Mark(b']') => "T_ARR_END",
            Token::Mark(b':') => "T_COLON",
            Token::Mark(_) => "T_COMMA",
            Token::String => "T_STRING",
            Token::Number(_) => "T_NUMBER",
            Token::Boolean(_) => "T_BOOLEAN",
            Token::Null => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(why) => why,
        };
        let at = self.token_at + 1;
        fail(self.lua, format!("Expected {wanted} but found {found} at character {at}"))
    }

    fn token(&mut self) -> Token {
        let is_space = |byte: &&u8| matches!(byte, b' ' | b'\t' | b'\n' | b'\r');
        self.at += self.text[self.at..].iter().take_while(is_space).count();
        self.token_at = self.at;
        let (token, len) = match self.text[self.at..] {
            [] | [0, ..] => (Token::End, 0),
            [mark @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (Token::Mark(mark), 1),
            [b't', b'r', b'u', b'e', ..] => (Token::Boolean(true), 4),
            [b'f', b'a', b'l', b's', b'e', ..] => (Token::Boolean(false), 5),
            [b'n', b'u', b'l', b'l', ..] => (Token::Null, 4),
            [b'"', ..] => {
                return self.read_string().map_or_else(Token::Invalid, |()| Token::String);
            }
            [first, ..] => match self.read_number() {
                Some((x, len)) => (Token::Number(x), len),
                None if first == b'-' => (Token::Invalid("invalid number"), 0),
                None => (Token::Invalid("invalid token"), 0),
            },
        };
        self.at += len;
        token
    }

    /// As C's `strtod`, which takes more than JSON allows.
    fn read_number(&self) -> Option<(f64, usize)> {
        let is_part = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
        let len = self.text[self.at..].iter().take_while(is_part).count();
        let word = str::from_utf8(&self.text[self.at..self.at + len]).ok()?;
        let x = match word.strip_prefix("0x") {
            Some(digits) => u64::from_str_radix(digits, 16).ok()? as f64,
            None => word.parse().ok().filter(|_| !word.starts_with('.'))?,
        };
        (x.is_finite() || self.settings.decodes_non_finite).then_some((x, len))
    }

    fn read_string(&mut self) -> std::result::Result<(), &'static str> {
        self.string.clear();
        self.at += 1;
        loop {
            let rest = &self.text[self.at..];
            let plain = memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len());
            self.string.extend_from_slice(&rest[..plain]);
            self.at += plain;
            let start = std::mem::replace(&mut self.token_at, self.at);
            let (character, len) = match rest[plain..] {
                [b'"', ..] => {
                    (self.at, self.token_at) = (self.at + 1, start);
                    return Ok(());
                }
                [b'\\', b'u', ..] => {
                    unicode(&rest[plain..]).ok_or("invalid unicode escape code")?
                }
                [b'\\', ref after @ ..] => {
                    let which = b"\"\\/bfnrt".iter().position(|code| after.first() == Some(code));
                    (b"\"\\/\x08\x0c\n\r\t"[which.ok_or("invalid escape code")?].into(), 2)
                }
                _ => return Err("unexpected end of string"),
            };
            self.string.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            (self.at, self.token_at) = (self.at + len, start);
        }
    }
}

/// The character of one `\u` escape, or of a surrogate pair of them, and the length of that.
fn unicode(text: &[u8]) -> Option<(char, usize)> {
    let units = text.chunks_exact(6).map_while(|escape| {
        let mut digits = escape.strip_prefix(b"\\u")?.iter().map(|&b| char::from(b).to_digit(16));
        digits.try_fold(0, |unit, digit| Some(unit << 4 | digit? as u16))
    });
    let character = char::decode_utf16(units).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}

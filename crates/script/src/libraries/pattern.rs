//! Lua's patterns. Its own matcher cannot be interrupted, takes exponential time on some patterns,
//! and overflows the stack on others. This one backtracks in the same order, and counts its steps.

use std::ops::Range;

use mlua::{Lua, Result};

use crate::context::{charge, fail};

const MAX_CAPTURES: usize = 32;
/// How many choices and captures may be open at once.
const MAX_DEPTH: usize = 200;
const STEP_WORK: usize = 4;
const STEPS_PER_CHARGE: usize = 4096;

#[derive(Clone)]
pub enum Capture {
    Open(usize),
    Text(Range<usize>),
    /// `()`, which captures where it is.
    Position(usize),
}

pub struct Matcher<'a> {
    lua: &'a Lua,
    text: &'a [u8],
    pattern: &'a [u8],
    pub captures: Vec<Capture>,
    unpaid_steps: usize,
}

impl<'a> Matcher<'a> {
    /// As in Lua 5.1, the pattern ends at a zero byte.
    pub fn new(lua: &'a Lua, text: &'a [u8], pattern: &'a [u8]) -> Self {
        let pattern = &pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())];
        Matcher { lua, text, pattern, captures: Vec::new(), unpaid_steps: pattern.len() / 32 }
    }

    /// Takes a leading `^` off the pattern, and returns whether there was one.
    pub fn take_anchor(&mut self) -> bool {
        let rest = self.pattern.strip_prefix(b"^");
        rest.inspect(|rest| self.pattern = rest).is_some()
    }

    /// The first match that starts in `starts`.
    pub fn find(&mut self, starts: Range<usize>) -> Result<Option<Range<usize>>> {
        let mut found = None;
        for start in starts {
            self.captures.clear();
            if let Some(end) = self.rest(start, 0, MAX_DEPTH)? {
                found = Some(start..end);
                break;
            }
        }
        charge(std::mem::take(&mut self.unpaid_steps) * STEP_WORK)?;
        Ok(found)
    }

    fn step(&mut self, steps: usize) -> Result<()> {
        self.unpaid_steps += steps;
        if self.unpaid_steps >= STEPS_PER_CHARGE {
            charge(std::mem::take(&mut self.unpaid_steps) * STEP_WORK)?;
        }
        Ok(())
    }

    /// Matches the pattern from `item` on against the text from `at` on, and gives the match's end.
    fn rest(&mut self, mut at: usize, mut item: usize, depth_left: usize) -> Result<Option<usize>> {
        let deeper = depth_left.checked_sub(1);
        let deeper = deeper.ok_or_else(|| fail(self.lua, "pattern too complex"))?;
        loop {
            self.step(2)?;
            let advanced = match self.pattern[item..] {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', ..] => return self.open(Capture::Position(at), at, item + 2, deeper),
                [b'(', ..] => return self.open(Capture::Open(at), at, item + 1, deeper),
                [b')', ..] => return self.close(at, item + 1, deeper),
                [b'%', b'b', open, close, ..] => {
                    self.balanced(at, open, close)?.zip(Some(item + 4))
                }
                [b'%', b'b', ..] => return Err(fail(self.lua, "unbalanced pattern")),
                [b'%', b'f', ..] => self.frontier(at, item + 2)?.map(|next| (at, next)),
                [b'%', digit @ b'0'..=b'9', ..] => self.repeated(at, digit)?.zip(Some(item + 2)),
                _ => {
                    let class = self.class_at(item)?;
                    let (next, is_match) = (item + class.len(), self.is_in(class, at)?);
                    match self.pattern.get(next) {
                        Some(b'*') => return self.longest(at, class, next + 1, deeper),
                        Some(b'+') if is_match => {
                            return self.longest(at + 1, class, next + 1, deeper);
                        }
                        Some(b'-') => return self.shortest(at, class, next + 1, deeper),
                        Some(b'?') => {
                            if is_match && let Some(end) = self.rest(at + 1, next + 1, deeper)? {
                                return Ok(Some(end));
                            }
                            Some((at, next + 1))
                        }
                        _ => is_match.then_some((at + 1, next)),
                    }
                }
            };
            let Some(advanced) = advanced else { return Ok(None) };
            (at, item) = advanced;
        }
    }

    fn longest(
        &mut self,
        at: usize,
        class: &[u8],
        next: usize,
        depth: usize,
    ) -> Result<Option<usize>> {
        let mut last = at;
        while self.is_in(class, last)? {
            last += 1;
        }
        (at..=last).rev().find_map(|at| self.rest(at, next, depth).transpose()).transpose()
    }

    fn shortest(
        &mut self,
        mut at: usize,
        class: &[u8],
        next: usize,
        depth: usize,
    ) -> Result<Option<usize>> {
        loop {
            let end = self.rest(at, next, depth)?;
            if end.is_some() || !self.is_in(class, at)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn open(
        &mut self,
        capture: Capture,
        at: usize,
        next: usize,
        depth: usize,
    ) -> Result<Option<usize>> {
        if self.captures.len() == MAX_CAPTURES {
            return Err(fail(self.lua, "too many captures"));
        }
        self.captures.push(capture);
        let end = self.rest(at, next, depth)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, next: usize, depth: usize) -> Result<Option<usize>> {
        let open = self.captures.iter().enumerate().rev().find_map(|capture| match capture {
            (index, &Capture::Open(start)) => Some((index, start)),
            _ => None,
        });
        let (index, start) = open.ok_or_else(|| fail(self.lua, "invalid pattern capture"))?;
        self.captures[index] = Capture::Text(start..at);
        let end = self.rest(at, next, depth)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    /// `%bxy`.
    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        let [first, rest @ ..] = &self.text[at..] else { return Ok(None) };
        if *first != open {
            return Ok(None);
        }
        let mut unclosed = 1;
        let len = rest.iter().position(|&byte| {
            unclosed += if byte == close { -1 } else { i64::from(byte == open) };
            unclosed == 0
        });
        self.step(len.unwrap_or(rest.len()))?;
        Ok(len.map(|len| at + len + 2))
    }

    /// `%f[set]`. Gives the next item if the text enters the set here.
    fn frontier(&mut self, at: usize, item: usize) -> Result<Option<usize>> {
        if self.pattern.get(item) != Some(&b'[') {
            return Err(fail(self.lua, "missing '[' after '%f' in pattern"));
        }
        let set = self.class_at(item)?;
        let has = |at: usize| class_has(set, self.text.get(at).copied().unwrap_or(0));
        Ok((!has(at.wrapping_sub(1)) && has(at)).then_some(item + set.len()))
    }

    /// `%1` to `%9`.
    fn repeated(&mut self, at: usize, digit: u8) -> Result<Option<usize>> {
        let earlier = match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(Capture::Text(range)) => &self.text[range.clone()],
            Some(Capture::Position(_)) => return Ok(None),
            _ => return Err(fail(self.lua, "invalid capture index")),
        };
        self.step(earlier.len() / 16)?;
        Ok(self.text[at..].starts_with(earlier).then_some(at + earlier.len()))
    }

    /// The part of the pattern that stands for one character.
    fn class_at(&mut self, item: usize) -> Result<&'a [u8]> {
        let rest = &self.pattern[item..];
        let len = match rest {
            [b'%'] => return Err(fail(self.lua, "malformed pattern (ends with '%')")),
            [b'%', ..] => 2,
            [b'[', ..] => {
                // The first member may be `]`.
                let mut end = if rest.get(1) == Some(&b'^') { 2 } else { 1 };
                loop {
                    end += if rest.get(end) == Some(&b'%') { 2 } else { 1 };
                    match rest.get(end) {
                        Some(b']') => break end + 1,
                        Some(_) => {}
                        None => return Err(fail(self.lua, "malformed pattern (missing ']')")),
                    }
                }
            }
            _ => 1,
        };
        self.step(len / 2)?;
        Ok(&rest[..len])
    }

    fn is_in(&mut self, class: &[u8], at: usize) -> Result<bool> {
        self.step(1 + class.len() / 2)?;
        Ok(self.text.get(at).is_some_and(|&byte| class_has(class, byte)))
    }
}

fn class_has(class: &[u8], byte: u8) -> bool {
    match class {
        [b'.'] => true,
        [b'%', letter] => named_class_has(*letter, byte),
        [b'[', b'^', members @ .., b']'] => !set_has(members, byte),
        [b'[', members @ .., b']'] => set_has(members, byte),
        literal => literal == [byte],
    }
}

fn set_has(mut members: &[u8], byte: u8) -> bool {
    loop {
        let (is_member, rest) = match members {
            [] => return false,
            [b'%', letter, rest @ ..] => (named_class_has(*letter, byte), rest),
            [first, b'-', last, rest @ ..] => ((*first..=*last).contains(&byte), rest),
            [member, rest @ ..] => (*member == byte, rest),
        };
        if is_member {
            return true;
        }
        members = rest;
    }
}

/// `%a` and its like. A capital is the complement, and any other character stands for itself.
fn named_class_has(letter: u8, byte: u8) -> bool {
    let is_member = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    is_member != letter.is_ascii_uppercase()
}

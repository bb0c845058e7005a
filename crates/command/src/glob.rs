//! Patterns over the names of keys and channels.

use std::convert::Infallible;

pub fn matches(pattern: &[u8], text: &[u8]) -> bool {
    matches_within(pattern, text, |_| Ok::<_, Infallible>(())) == Ok(true)
}

/// Redis's globs: `*`, `?`, `[a-z]`, `[^a]` and `\`. Only the latest `*` is ever retried, so no
/// pattern takes more than quadratic time, and `charge` is told of its steps as it goes.
pub fn matches_within<E>(
    mut pattern: &[u8],
    mut text: &[u8],
    charge: impl Fn(usize) -> Result<(), E>,
) -> Result<bool, E> {
    const STEPS_AT_ONCE: usize = 256;
    let (mut last_star, mut steps) = (None, 0);
    let is_match = loop {
        steps += 1;
        if steps >= STEPS_AT_ONCE {
            charge(std::mem::take(&mut steps))?;
        }
        if pattern == b"*" || (pattern.is_empty() && text.is_empty()) {
            break true;
        } else if let [b'*', rest @ ..] = pattern {
            pattern = rest;
            last_star = Some((pattern, text));
            continue;
        }
        let (is_same, rest) = text.first().map_or((false, pattern), |&b| match_one(pattern, b));
        steps += pattern.len() - rest.len();
        if is_same {
            (pattern, text) = (rest, &text[1..]);
        } else if let Some((after_star, [_, later @ ..])) = last_star {
            (pattern, text) = (after_star, later);
            last_star = Some((pattern, text));
        } else {
            break false;
        }
    };
    charge(steps).map(|()| is_match)
}

/// Whether the pattern's first element matches `byte`, and the rest of the pattern.
fn match_one(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    let (mut class, negated) = match pattern {
        [] => return (false, pattern),
        [b'?', rest @ ..] => return (true, rest),
        [b'[', b'^', class @ ..] => (class, true),
        [b'[', class @ ..] => (class, false),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => return (*literal == byte, rest),
    };
    let mut found = false;
    loop {
        let (a, b, rest) = match class {
            [b']', rest @ ..] | rest @ [] => return (found != negated, rest),
            [b'\\', a, rest @ ..] => (a, a, rest),
            [a, b'-', b, rest @ ..] => (a, b, rest),
            [a, rest @ ..] => (a, a, rest),
        };
        found |= (a.min(b)..=a.max(b)).contains(&&byte);
        class = rest;
    }
}

/// The bytes that do not stand for themselves, in order.
pub const SPECIAL: [u8; 4] = *b"*?[\\";

/// Whatever a pattern matches begins with this.
pub fn literal_prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| SPECIAL.contains(byte)).next().unwrap_or_default()
}

/// Matching takes at most about twice this many steps for each byte of the text.
///
/// After a `*`, the next elements are tried at one place after another. Two tries pass the same byte
/// only if the first element recurs, so other literals weigh nothing.
pub fn weight(mut pattern: &[u8]) -> usize {
    let (mut weight, mut is_retried, mut first) = (1, false, None);
    while !pattern.is_empty() {
        let rest = match_one(pattern, 0).1;
        let element = &pattern[..pattern.len() - rest.len()];
        let literal = element.last().filter(|_| !matches!(element[0], b'*' | b'?' | b'['));
        let may_recur =
            is_retried && first.get_or_insert(literal).is_none_or(|it| Some(it) == literal);
        weight += if literal.is_none() || may_recur { element.len() } else { 0 };
        if element == b"*" {
            (is_retried, first) = (true, None);
        }
        pattern = rest;
    }
    weight
}

//! The workers' direct path has a parser of its own. Whatever it accepts, the usual one reads alike.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_gateway::resp::{Limits, Parser, parse_short};

fuzz_target!(|input: &[u8]| {
    let mut room = [&[][..]; _];
    let Some((args, bytes)) = parse_short(input, &mut room) else { return };
    let mut parser = Parser::default();
    assert_eq!(parser.parse(input, Limits::TRUSTED).unwrap().as_deref(), Some(args));
    assert_eq!(parser.finish(), bytes);
});

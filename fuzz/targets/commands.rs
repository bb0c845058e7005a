//! Any commands into a store: each gives one reply, and redo, undo and a snapshot all agree with it.
//! Each is first tried under tight limits, and a refusal must leave no trace.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::command_from;
use tidemark_fuzz::store::assert_recoverable;

fuzz_target!(|input: &[u8]| {
    assert_recoverable(input.split(|&byte| byte == b'\n').map(command_from), input.len());
});

//! The gateway's rules that turn on an exact order of events, against a scripted worker.
//! `crates/cli/tests/gateway` tries the contract on real processes.

mod blocking;
mod bounds;
mod chains;
mod conversations;
mod dismissal;
mod flood;
mod gaps;
mod halt;
mod intake;
mod late;
mod messages;
mod operators;
mod order;
mod overlap;
mod plain;
mod refusals;
mod repeat;
mod replies;
mod resenders;
mod rig;
mod scripts;
mod setup;
mod silence;
mod stopping;
mod tokens;
mod untimed;
mod waits;
mod withheld;

#[track_caller]
fn assert_starts(heard: String, start: &str) {
    assert!(heard.starts_with(start), "heard {heard:?}, not {start:?}…");
}

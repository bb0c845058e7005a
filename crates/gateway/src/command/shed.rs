//! A command that was dropped from the input for want of room is still refused in its turn, by its kind.

use tidemark_command::{SPECS, Spec};

use super::setup::Setup;
use super::transaction::is_chain_word;
use super::verb::{Verb, Words};

/// All that is kept of a command that was shed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shed {
    /// These five still take effect, or the commands around them would mean something else.
    Multi,
    MultiChain,
    Discard,
    Reset,
    Quit,
    Data,
    /// A write that may be a repeat. Others count as `Data`, so that their runs stay long.
    RepeatedWrite,
    Exec,
    /// `SESSION DO` or `RETRY`, which may be a repeat of one that ran.
    Token,
    TokenExec,
    Setup(Setup),
    Other,
}

impl Shed {
    pub fn of(words: Words, is_whole: bool, may_be_repeat: bool) -> Shed {
        let Some((name, rest)) = words.args.split_first() else { return Shed::Data };
        match (words.verb, rest) {
            (Verb::Multi, []) if is_whole => Shed::Multi,
            (Verb::Multi, [word]) if is_whole && is_chain_word(word) => Shed::MultiChain,
            (Verb::Discard, []) if is_whole => Shed::Discard,
            (Verb::Reset, []) if is_whole => Shed::Reset,
            (Verb::Quit, _) => Shed::Quit,
            (Verb::Exec, _) => Shed::Exec,
            _ if words.verb_to_run() == Verb::Exec => Shed::TokenExec,
            _ if words.has_token() => Shed::Token,
            (verb, _) if !verb.is_data() => Setup::of(words).map_or(Shed::Other, Shed::Setup),
            _ if may_be_repeat && is_write(name) => Shed::RepeatedWrite,
            _ => Shed::Data,
        }
    }

    /// The whole command, if it still takes effect.
    pub fn words(self) -> Option<&'static [&'static [u8]]> {
        match self {
            Shed::Multi => Some(&[b"MULTI"]),
            Shed::MultiChain => Some(&[b"MULTI", b"CHAIN"]),
            Shed::Discard => Some(&[b"DISCARD"]),
            Shed::Reset => Some(&[b"RESET"]),
            Shed::Quit => Some(&[b"QUIT"]),
            Shed::Data | Shed::RepeatedWrite | Shed::Exec | Shed::Other => None,
            Shed::Token | Shed::TokenExec | Shed::Setup(_) => None,
        }
    }
}

fn is_write(name: &[u8]) -> bool {
    let spec = SPECS.iter().find(|spec| name.eq_ignore_ascii_case(spec.name.as_bytes()));
    spec.is_some_and(Spec::is_write) || is_chain_word(name)
}

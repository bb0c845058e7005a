//! A command is classified once, as it leaves the input. All that handles it then goes by its [`Words`].

use tidemark_command::TopicKind;

use super::keyword::Keyword;

/// What the gateway does with a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// It is simply passed to a shard, if any knows it.
    Data,
    /// A data command that runs or manages scripts by their source or digest.
    Script,
    Session,
    Chain,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    /// A data command that may wait.
    Blocking,
    Publish,
    Subscribe(TopicKind),
    Unsubscribe(TopicKind),
    Wait,
    WaitAof,
    Ping,
    Echo,
    Time,
    Hello,
    Auth,
    Acl,
    Select,
    Quit,
    Reset,
    Client,
    Command,
    Info,
    Monitor,
    Latency,
    Config,
    Cluster,
    Asking,
    /// `READONLY` and `READWRITE`. No replica answers reads, so neither changes anything.
    ReadMode,
    Tidemark,
    Http,
}

impl Verb {
    /// Every data command passes through here, so it is a `match` and not a search.
    #[inline]
    pub fn named(name: &[u8]) -> Verb {
        match Keyword::of(name).bytes() {
            b"SESSION" => Verb::Session,
            b"CHAIN" => Verb::Chain,
            b"MULTI" => Verb::Multi,
            b"EXEC" => Verb::Exec,
            b"DISCARD" => Verb::Discard,
            b"WATCH" => Verb::Watch,
            b"UNWATCH" => Verb::Unwatch,
            b"BLPOP" | b"BRPOP" | b"BRPOPLPUSH" | b"BLMOVE" | b"BLMPOP" | b"BZPOPMIN"
            | b"BZPOPMAX" | b"BZMPOP" | b"XREAD" | b"XREADGROUP" => Verb::Blocking,
            b"PUBLISH" | b"SPUBLISH" => Verb::Publish,
            b"SUBSCRIBE" => Verb::Subscribe(TopicKind::Channel),
            b"PSUBSCRIBE" => Verb::Subscribe(TopicKind::Pattern),
            b"SSUBSCRIBE" => Verb::Subscribe(TopicKind::ShardChannel),
            b"UNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::Channel),
            b"PUNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::Pattern),
            b"SUNSUBSCRIBE" => Verb::Unsubscribe(TopicKind::ShardChannel),
            b"WAIT" => Verb::Wait,
            b"WAITAOF" => Verb::WaitAof,
            b"PING" => Verb::Ping,
            b"ECHO" => Verb::Echo,
            b"TIME" => Verb::Time,
            b"HELLO" => Verb::Hello,
            b"AUTH" => Verb::Auth,
            b"ACL" => Verb::Acl,
            b"SELECT" => Verb::Select,
            b"QUIT" => Verb::Quit,
            b"RESET" => Verb::Reset,
            b"CLIENT" => Verb::Client,
            b"COMMAND" => Verb::Command,
            b"INFO" => Verb::Info,
            b"MONITOR" => Verb::Monitor,
            b"LATENCY" => Verb::Latency,
            b"CONFIG" => Verb::Config,
            b"CLUSTER" => Verb::Cluster,
            b"ASKING" => Verb::Asking,
            b"READONLY" | b"READWRITE" => Verb::ReadMode,
            b"TIDEMARK" => Verb::Tidemark,
            b"POST" | b"HOST:" => Verb::Http,
            b"EVAL" | b"EVAL_RO" | b"EVALSHA" | b"EVALSHA_RO" | b"SCRIPT" | b"FUNCTION" => {
                Verb::Script
            }
            _ => Verb::Data,
        }
    }

    /// Whether it ends in a shard.
    pub fn is_data(self) -> bool {
        matches!(self, Verb::Data | Verb::Script | Verb::Blocking | Verb::Publish | Verb::Chain)
    }

    /// Whether a shard runs it inside a transaction.
    pub fn is_queued(self) -> bool {
        (self.is_data() && self != Verb::Chain)
            || matches!(self, Verb::Ping | Verb::Echo | Verb::Time)
    }

    pub fn admits_strangers(self) -> bool {
        matches!(
            self,
            Verb::Auth | Verb::Hello | Verb::Quit | Verb::Reset | Verb::Http | Verb::Tidemark
        )
    }
}

/// A command, or only the start of one that is too large to keep.
#[derive(Clone, Copy)]
pub struct Words<'a> {
    pub verb: Verb,
    /// The first is its name.
    pub args: &'a [&'a [u8]],
}

impl<'a> Words<'a> {
    #[inline]
    pub fn of(args: &'a [&'a [u8]]) -> Words<'a> {
        Words { verb: args.first().map_or(Verb::Data, |name| Verb::named(name)), args }
    }

    /// It is empty if there is no such word.
    #[inline]
    pub fn keyword(self, index: usize) -> Keyword {
        Keyword::of(self.args.get(index).copied().unwrap_or_default())
    }

    /// Whether it is `SESSION DO` or `SESSION RETRY`.
    pub fn has_token(self) -> bool {
        self.verb == Verb::Session && matches!(self.keyword(1).bytes(), b"DO" | b"RETRY")
    }

    /// Its own, unless it runs another command with a token.
    pub fn verb_to_run(self) -> Verb {
        self.args.get(3).filter(|_| self.has_token()).map_or(self.verb, |name| Verb::named(name))
    }
}

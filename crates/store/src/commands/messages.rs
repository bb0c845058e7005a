//! Publishing, and asking who listens. Subscribing is a matter for the gateway.

use tidemark_command::TopicKind::{Channel, Pattern, ShardChannel};
use tidemark_command::args::Word;
use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys, Topic, TopicKind};

use super::{Fail, Family, Out, Outcome, read, scan, write};
use crate::db::Db;
use crate::limits::cost;
use crate::messages::Message;

const COUNTS: &str = "Delivered once committed. Counts only this gateway's subscribers.";

pub const FAMILY: Family = Family {
    title: "Messages",
    commands: &[
        write("publish", 3, |db, args, out| publish(db, args, out, Channel))
            .keys(Keys::Channel)
            .doc("channel message", "Sends a message to the subscribers on every gateway.")
            .differs(COUNTS),
        write("spublish", 3, |db, args, out| publish(db, args, out, ShardChannel))
            .keys(Keys::Channel)
            .doc("channel message", "The same, for those of `SSUBSCRIBE`.")
            .differs(COUNTS),
        read("pubsub", -2, pubsub).keys(Keys::None).doc(
            "CHANNELS|NUMSUB|NUMPAT|SHARDCHANNELS|SHARDNUMSUB [argument…]",
            "Describes the subscriptions on all gateways.",
        ),
    ],
};

fn publish(db: &mut Db, mut args: Args, out: &mut Out, kind: TopicKind) -> Outcome {
    let channel = Topic { kind, name: db.copy(args.bytes())? };
    let payload = db.copy(args.bytes())?;
    Ok(out.count(db.publish(Message::new(channel, payload))?))
}

fn pubsub(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (subcommand, subscriptions) = (args.bytes(), db.audience().get());
    let word = Word::new(subcommand);
    let (kind, question) = match word.get().strip_prefix(b"shard") {
        Some(question) => (ShardChannel, question),
        None => (Channel, word.get()),
    };
    match (question, args.len()) {
        (b"channels", 0 | 1) => {
            let (pattern, mut names) = (args.next().unwrap_or(b"*"), Vec::new());
            db.charge(subscriptions.names(kind).len() * cost::VISIT)?;
            for name in subscriptions.names(kind) {
                names.extend(scan::matches(db, pattern, name)?.then_some(name));
            }
            Ok(out.bulks(Item::Array, &names))
        }
        (b"numsub", count) => {
            let done = out.array(2 * count);
            for name in args {
                out.bulk(name);
                out.count(subscriptions.count(kind, name));
            }
            Ok(done)
        }
        (b"numpat", 0) if kind == Channel => Ok(out.count(subscriptions.names(Pattern).len())),
        _ => Err(Fail::from(format!(
            "ERR unknown subcommand or wrong number of arguments for '{}'",
            subcommand[..subcommand.len().min(128)].escape_ascii()
        ))),
    }
}

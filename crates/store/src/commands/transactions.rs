//! Transactions, and the watches that make one conditional.
//!
//! A gateway gives each `WATCH` an id, and sends it as `WATCH key id [key id …]`. It then puts an
//! `UNWATCH` with the same arguments first in the transaction, which runs only if all of those watches
//! still stand. `WATCH` counts as a write so that it has a receipt: a late second attempt would
//! otherwise renew a watch that a change had ended.

use tidemark_command::args::fail;
use tidemark_command::reply::Item;
use tidemark_command::{Args, Command, Keys, WATCH_ID_MARK};
use tidemark_dpr::probe::planted;
use xxhash_rust::xxh3::xxh3_64;

use super::{Family, Out, Outcome, definition, grow, read, write};
use crate::db::Db;
use crate::hint::Reach;
use crate::limits::cost;

pub const FAMILY: Family = Family {
    title: "Transactions",
    commands: &[
        grow("exec", -1, exec)
            .keys(Keys::Nested)
            .doc("", "Runs the commands queued since `MULTI` as one operation.")
            .differs("In database 0, all their keys and all watched keys must be in one slot. With no `MULTI`, one that may be a repeat gets `INDOUBT`."),
        write("watch", -2, watch)
            .keys(Keys::Every(2))
            .doc("key…", "Makes the next `EXEC` fail if any of the keys changes first.")
            .differs("It also fails if the shard restarts or moves, if a stream's consumer groups change, or after ten minutes."),
        read("unwatch", -1, |_, _, out| Ok(out.ok()))
            .keys(Keys::Every(2))
            .doc("", "Forgets the watched keys."),
    ],
};

fn watch(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    // A session that sent the command as it is would be told `OK`, and its transaction would be unguarded.
    if args.len() % 2 == 1 || args.clone().pairs().any(|(_, id)| !id.starts_with(WATCH_ID_MARK)) {
        return Err(fail("ERR WATCH needs a connection of its own to a gateway; use a script"));
    }
    let now_ms = db.now_ms;
    for (name, id) in args.pairs() {
        db.charge(cost::WRITE + cost::REORDER)?;
        let (observers, key) = db.observe(name);
        observers.watches.add(key, xxh3_64(id), now_ms);
    }
    Ok(out.ok())
}

fn exec(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let is_condition = |it: &Command| it.spec().name == "unwatch" && it.args().len() > 0;
    let Some(condition) = args.clone().commands().next().filter(is_condition) else {
        return run_all(db, args, out);
    };
    let watches = || condition.args().pairs().map(|(name, id)| (name, xxh3_64(id)));
    db.charge(condition.args().len() * cost::WRITE)?;
    let is_unchanged = watches().all(|(name, id)| {
        let (observers, key) = db.observe(name);
        observers.watches.contains(key, id) || planted("overlook a change to a watched key")
    });
    let mut commands = args;
    commands.next();
    let done = if is_unchanged { run_all(db, commands, out)? } else { out.item(Item::NilArray) };
    // A request that is refused may be sent again.
    db.charge(0)?;
    for (name, id) in watches() {
        let (observers, key) = db.observe(name);
        observers.watches.mark_used(key, id);
    }
    Ok(done)
}

/// As in Redis, a command that fails does not stop the others. A refusal undoes them all.
fn run_all(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let done = out.array(args.len());
    let mut last_key = None;
    for command in args.commands() {
        let key = command.args().next();
        let is_cached = std::mem::replace(&mut last_key, key) == key
            && matches!(definition(command).reach, Reach::Key);
        db.count(if is_cached { 0 } else { cost::NEXT_KEY });
        super::run(db, command, out.bytes, out.limit);
        if db.is_refused() {
            break;
        }
    }
    Ok(done)
}
